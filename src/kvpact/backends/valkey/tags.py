"""The tag that a slice is stored with on Valkey, which cannot prove the secret as a node does.

It is the id of a secret, a random salt, and the slice's AEGISMAC. The key and nonce for that are
derived from the secret, the salt, and the block, write and shard that the slice is of.

Releases up to 0.9 stored no tags, and whoever is on the path can make any slice look like one of
theirs. Only the operator knows when the last has gone, so it is a setting that refuses them.
"""

import hmac
import os
from functools import lru_cache
from hashlib import blake2b, pbkdf2_hmac

from kvpact.backends.protection import UNTAGGED, outdated_slices
from kvpact.backends.slices import Slots
from kvpact.backends.valkey.location import requires_tags
from kvpact.net._pump import tag_of
from kvpact.net.address import other_secrets

ID_BYTES, SALT_BYTES, MAC_BYTES = 8, 16, 16
TAG_BYTES = ID_BYTES + SALT_BYTES + MAC_BYTES
_ROUNDS = 20_000  # whoever reads a tag can try guesses at the secret, so each must be slow


class Tags:
    def __init__(self, secret: bytes) -> None:
        self._keys = dict(map(_id_and_key, (secret, *other_secrets())))
        self._own_id = next(iter(self._keys))
        self._are_required = requires_tags()

    def make(self, pool: Slots, slot: int, label: bytes) -> bytes:
        return self._complete(self._own_id + os.urandom(SALT_BYTES), pool, slot, label)

    def passes(self, tag: bytes, pool: Slots, slot: int, label: bytes) -> bool:
        if len(tag) == TAG_BYTES and tag[:ID_BYTES] in self._keys:
            return hmac.compare_digest(tag, self._complete(tag[:-MAC_BYTES], pool, slot, label))
        outdated_slices[UNTAGGED] += not self._are_required
        return not self._are_required

    def _complete(self, start: bytes, pool: Slots, slot: int, label: bytes) -> bytes:
        derived = blake2b(start + label, key=self._keys[start[:ID_BYTES]], digest_size=32).digest()
        extents = pool.packed_spans, [slot]
        return start + tag_of(pool.region.view, extents, derived[:16], derived[16:])


@lru_cache(4)
def _id_and_key(secret: bytes) -> tuple[bytes, bytes]:
    derived = pbkdf2_hmac("sha512", secret, b"kvpact tags on valkey", _ROUNDS)
    return derived[:ID_BYTES], derived[-32:]
