"""The tag that a slice is stored with on Valkey, which cannot prove the secret as a node does.

It is the id of a secret, a random salt, and the slice's AEGISMAC. The key and nonce for that are
derived from the secret, the salt, and the block, write and shard that the slice is of.

Releases up to 0.9 stored no tags, and whoever is on the path can make any slice look like one of
theirs. `Leniency` says when such slices pass.
"""

import hmac
import os
from functools import lru_cache
from hashlib import blake2b, pbkdf2_hmac

from kvpact.backends.protection import UNTAGGED, outdated_slices
from kvpact.backends.slices import Slots
from kvpact.backends.valkey.location import tags_mode
from kvpact.net._pump import tag_of
from kvpact.net.address import other_secrets
from kvpact.protocol.revocations import Log, upgrade_to
from kvpact.protocol.version import TERMS_LEVEL

ID_BYTES, SALT_BYTES, MAC_BYTES = 8, 16, 16
TAG_BYTES = ID_BYTES + SALT_BYTES + MAC_BYTES
_ROUNDS = 20_000  # whoever reads a tag can try guesses at the secret, so each must be slow
TAGS_REQUIRED = upgrade_to(TERMS_LEVEL)  # the entry of `kvpact upgrade`


class Leniency:
    """Whether an executor takes slices that have no tag of its secrets.

    It does so only in a store that an earlier release has used, until the upgrade is finished. A
    forger could feign such use, so an executor that has seen no sign of it by its first request
    finishes that upgrade itself. That is an entry of the log, which no machine ever forgets."""

    def __init__(self, log: Log, secret: bytes, key_ids: bytes) -> None:
        self._key_ids = key_ids
        self._log, mode = log, tags_mode() if secret else "optional"
        self._is_ordered = mode == "optional"
        self._ids = b"".join(_keys_by_id(secret)) if secret else b""
        self._has_earlier_blocks = False
        self.is_settled = mode != "auto"

    def note(self, has_earlier_blocks: bool) -> None:
        """What one server says."""
        if has_earlier_blocks and not self.is_settled:
            self._has_earlier_blocks = True

    def settle(self) -> list[bytes]:
        """Returns entries for the log."""
        self.is_settled = True
        return [] if self._has_earlier_blocks else [TAGS_REQUIRED]

    @property
    def demand(self) -> tuple[bytes, ...]:
        """The words that make a request pass over writes which the executor cannot use."""
        if self._key_ids:
            return b"encrypted_by", self._key_ids
        return (b"tagged_by", self._ids) if self._ids and not self.applies else ()

    @property
    def applies(self) -> bool:
        return self._is_ordered or (self._has_earlier_blocks and TAGS_REQUIRED not in self._log)


class Tags:
    def __init__(self, secret: bytes, leniency: Leniency) -> None:
        self._keys = _keys_by_id(secret)
        self._own_id = next(iter(self._keys))
        self._leniency = leniency

    def make(self, pool: Slots, slot: int, label: bytes) -> bytes:
        return self._complete(self._own_id + os.urandom(SALT_BYTES), pool, slot, label)

    def passes(self, tag: bytes, pool: Slots, slot: int, label: bytes) -> bool:
        if len(tag) == TAG_BYTES and tag[:ID_BYTES] in self._keys:
            return hmac.compare_digest(tag, self._complete(tag[:-MAC_BYTES], pool, slot, label))
        outdated_slices[UNTAGGED] += (is_taken := self._leniency.applies)
        return is_taken

    def _complete(self, start: bytes, pool: Slots, slot: int, label: bytes) -> bytes:
        derived = blake2b(start + label, key=self._keys[start[:ID_BYTES]], digest_size=32).digest()
        extents = pool.packed_spans, [slot]
        return start + tag_of(pool.region.view, extents, derived[:16], derived[16:])


def _keys_by_id(secret: bytes) -> dict[bytes, bytes]:
    return dict(map(_id_and_key, (secret, *other_secrets())))


@lru_cache(4)
def _id_and_key(secret: bytes) -> tuple[bytes, bytes]:
    derived = pbkdf2_hmac("sha512", secret, b"kvpact tags on valkey", _ROUNDS)
    return derived[:ID_BYTES], derived[-32:]
