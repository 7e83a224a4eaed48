"""Whether a rank encrypts its slices, and with what."""

import os
from collections.abc import Sequence

from kvpact.keys.keyring import VARIABLE, Keyring, parse_keyring
from kvpact.sizes import ENCRYPTION_BYTES, MAX_SLICE_BYTES


def resolve_keyring(keys: str | Sequence[str] | None, slice_bytes: int) -> Keyring | None:
    """A variable that is set but empty is an error, since its secret may have failed to load."""
    if keys is None and (keys := os.environ.get(VARIABLE)) is None:
        return None
    if slice_bytes > (most := MAX_SLICE_BYTES - ENCRYPTION_BYTES):
        raise ValueError(f"an encrypted slice has at most {most} bytes, not {slice_bytes}")
    return parse_keyring(keys)
