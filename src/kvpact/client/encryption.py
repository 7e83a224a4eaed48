"""A rank's settings for encrypted and tagged slices. See docs/security.md."""

import os
from collections.abc import Sequence

from kvpact.backends.valkey.location import TAGS_VARIABLE, tags_mode
from kvpact.ipc.records import Config
from kvpact.keys.keyring import VARIABLE, Keyring, parse_keyring
from kvpact.sizes import ENCRYPTION_BYTES, MAX_SLICE_BYTES
from kvpact.store_option.locator import ValkeyStore, parse_store


def resolve_keyring(keys: str | Sequence[str] | None, slice_bytes: int) -> Keyring | None:
    """A variable that is set but empty is an error, since its secret may have failed to load."""
    if keys is None and (keys := os.environ.get(VARIABLE)) is None:
        return None
    if slice_bytes > (most := MAX_SLICE_BYTES - ENCRYPTION_BYTES):
        raise ValueError(f"an encrypted slice has at most {most} bytes, not {slice_bytes}")
    return parse_keyring(keys)


def check_tags(config: Config) -> None:
    is_on_valkey = isinstance(parse_store(config.store), ValkeyStore)
    if is_on_valkey and tags_mode() == "required" and not (config.secret or config.keyring):
        raise ValueError(f"{TAGS_VARIABLE}=required needs KVPACT_SECRET")
