"""The keys that a replica encrypts its slices with. No message here repeats any part of one."""

import re
from collections.abc import Sequence
from hashlib import blake2b

from msgspec import Struct

VARIABLE = "KVPACT_ENCRYPTION_KEYS"
SECRET_BYTES, KEY_ID_BYTES, MAX_RING_KEYS = 32, 8, 16  # as in net/native/cipher.c
NAME = re.compile(r"[A-Za-z0-9_.-]{1,32}")

_KEY = re.compile(rf"({NAME.pattern}):([0-9a-fA-F]{{{2 * SECRET_BYTES}}})")
_SEPARATORS = re.compile(r"[\s,\ufeff]+")


class Keyring(Struct, frozen=True):
    """The first key encrypts, and all decrypt. Their name is part of the blocks' identity, so a
    new key keeps the hits of its forerunners, and unrelated keys never meet on one block."""

    name: str
    packed: bytes  # each key's id, and then its secret

    def __repr__(self) -> str:
        return f"<Keyring {self.name}>"

    @property
    def first_id(self) -> bytes:
        return self.packed[:KEY_ID_BYTES]

    @property
    def ids(self) -> bytes:
        """End to end."""
        starts = range(0, len(self.packed), KEY_ID_BYTES + SECRET_BYTES)
        return b"".join([self.packed[at : at + KEY_ID_BYTES] for at in starts])

    def mark(self, namespace: tuple[str, str, str, str]) -> tuple[str, str, str, str]:
        """The fields of a namespace, for its encrypted blocks."""
        model, dtype, revision, layout = namespace
        return model, dtype, revision, f"(encrypted by {self.name}) {layout}"

    def conceal(self, checksums: bytes, offload_tag: bytes) -> bytes:
        """Checksums of plain slices, in a form that can be compared but not guessed at."""
        key = self.packed[KEY_ID_BYTES : KEY_ID_BYTES + SECRET_BYTES]
        keyed = blake2b(offload_tag, key=key, person=b"kvpact twins", digest_size=8)
        concealed = bytearray()
        for at in range(0, len(checksums), 8):
            (state := keyed.copy()).update(checksums[at : at + 8])
            concealed += state.digest()
        return bytes(concealed)


def parse_keyring(keys: str | Sequence[str]) -> Keyring:
    """From keys as `kvpact key` prints them: in a list, or with commas or lines between them."""
    if not (isinstance(keys, Sequence) and all(isinstance(key, str) for key in keys)):
        raise TypeError("encryption_keys is a str, or a list of them")
    text = keys if isinstance(keys, str) else ",".join(keys)
    words = [word for word in _SEPARATORS.split(text) if word]
    if not 1 <= len(words) <= MAX_RING_KEYS:
        raise ValueError(
            f"give 1 to {MAX_RING_KEYS} encryption keys, not {len(words)}. "
            f"To store plain slices, unset {VARIABLE}"
        )
    names, secrets = set(), []
    for number, word in enumerate(words, 1):
        if not (found := _KEY.fullmatch(word)):
            raise ValueError(
                f"encryption key {number} is not a name, a colon and {2 * SECRET_BYTES} hex "
                "digits; `kvpact key` makes one"
            )
        names.add(found[1])
        secrets.append(bytes.fromhex(found[2]))
    if len(names) > 1:
        raise ValueError(
            "the encryption keys must all have one name; `kvpact key --name NAME` makes another"
        )
    return Keyring(names.pop(), b"".join(_id_of(secret) + secret for secret in secrets))


def _id_of(secret: bytes) -> bytes:
    return blake2b(key=secret, person=b"kvpact key id", digest_size=KEY_ID_BYTES).digest()
