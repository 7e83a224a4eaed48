"""Moved to `kvpact.stores.opener`."""

from kvpact.stores.opener import open_backend as open_backend
