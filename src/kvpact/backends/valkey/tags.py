"""The tag that a slice is stored with on Valkey, which cannot prove the secret as a node does.

It is the id of a secret, a random salt, and the slice's AEGISMAC. The key and nonce for that are
derived from the secret, the salt, and the block, write and shard that the slice is of.

Whoever controls the server can remove a tag, and can feign any sign that a store is from before
tags. So only the operator's word lets a slice pass without one.
"""

import hmac
import os
from functools import lru_cache
from hashlib import blake2b, pbkdf2_hmac

from kvpact.backends.protection import UNTAGGED, outdated_slices
from kvpact.backends.slices import Slots
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import TAGS_VARIABLE, tags_mode
from kvpact.backends.valkey.server import Server
from kvpact.net._pump import tag_of
from kvpact.net.address import other_secrets
from kvpact.net.exposure import VARIABLE, is_loopback, is_network_trusted

ID_BYTES, SALT_BYTES, MAC_BYTES = 8, 16, 16
TAG_BYTES = ID_BYTES + SALT_BYTES + MAC_BYTES
_ROUNDS = 20_000  # whoever reads a tag can try guesses at the secret, so each must be slow
_NO_SECRET = (
    "beyond loopback, its slices need tags, which only a secret can make. Set KVPACT_SECRET, or "
    f"{TAGS_VARIABLE}=optional if whoever can write to that server may be trusted"
)
_OPEN_TO_ALL_USERS = (
    "any user of this machine could forge its slices. Give it a password, or set KVPACT_SECRET, or "
    f"{VARIABLE}=1 if all those users may be trusted"
)


class Demands:
    """What an executor asks of the writes that it takes."""

    def __init__(self, secret: bytes, key_ids: bytes) -> None:
        self.are_waived = tags_mode() == "optional"
        # They make a request pass over the writes that the executor cannot use.
        self.words: tuple[bytes, ...] = ()
        if key_ids:
            self.words = b"encrypted_by", key_ids
        elif secret and not self.are_waived:
            self.words = b"tagged_by", b"".join(_keys_by_id(secret))

    def check(self, server: Server) -> None:
        """Raises ServerError if the executor would have to take its slices on trust."""
        if self.words or self.are_waived:
            return
        if not is_loopback(server.sock):
            raise ServerError(_NO_SECRET, final=True)
        if not (server.has_password or is_network_trusted()):  # whoever runs it, it lets all in
            raise ServerError(_OPEN_TO_ALL_USERS, final=True)


class Tags:
    def __init__(self, secret: bytes, demands: Demands) -> None:
        self._keys = _keys_by_id(secret)
        self._own_id = next(iter(self._keys))
        self._demands = demands

    def make(self, pool: Slots, slot: int, label: bytes) -> bytes:
        return self._complete(self._own_id + os.urandom(SALT_BYTES), pool, slot, label)

    def passes(self, tag: bytes, pool: Slots, slot: int, label: bytes) -> bool:
        if len(tag) == TAG_BYTES and tag[:ID_BYTES] in self._keys:
            return hmac.compare_digest(tag, self._complete(tag[:-MAC_BYTES], pool, slot, label))
        outdated_slices[UNTAGGED] += (is_taken := self._demands.are_waived)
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
