"""Moved to `kvpact.stores.locator`."""

from kvpact.stores.locator import normalize_store as normalize_store
