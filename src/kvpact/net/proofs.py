"""How every link starts: a version check, then each side proves a secret by challenge.

    caller                       listener
    Hello(purpose, address) -->
                            <--  Challenge
    Proof(greeting)         -->
                            <--  Proof(greeting), or a Refusal

No secret is sent. The caller proves first, so a stranger who connects learns nothing to guess
against. A proof covers both nonces, so it cannot be replayed, and the whole hello, so whoever was
dialled cannot pass it on: another listener has another purpose or address. With no secret the key
is empty, and `same_user.py` decides.

With a secret, each later frame has a MAC of its lengths and its message, so whoever is on the
link's path cannot add, change or repeat one. Slices have only checksums. Nothing is encrypted.
"""

import hmac
from collections.abc import Sequence
from hashlib import blake2b
from typing import Annotated, Literal

from msgspec import Meta, Struct, msgpack

from kvpact.net.links import Refusal

NONCE_BYTES = 16
FRAME_MAC_BYTES = 16
MAX_HANDSHAKE_BYTES = 16 << 10
MAX_SECRETS = 2

Role = Literal["caller", "listener"]


class _Step(Struct, array_like=True, tag=True):
    pass


class Hello(_Step):
    """Later fields have defaults, so that a caller of any version can be told ours."""

    version: int
    purpose: str
    nonce: bytes
    dialled: str = ""  # the address as the caller was given it, which may be a name
    reached: str = ""  # the numeric address that the caller's socket is connected to


class Challenge(_Step):
    nonce: bytes


class Proof(_Step):
    macs: Annotated[list[bytes], Meta(max_length=MAX_SECRETS)]  # one for each secret
    greeting: bytes


decode_step = msgpack.Decoder(Hello | Challenge | Proof | Refusal).decode


def prove(
    secrets: Sequence[bytes], role: Role, hello: Hello, challenge: Challenge, greeting: bytes
) -> Proof:
    text = msgpack.encode((role, hello, challenge, greeting))
    return Proof([hmac.digest(secret, text, "sha256") for secret in secrets], greeting)


def proven_secret(
    secrets: Sequence[bytes], role: Role, hello: Hello, challenge: Challenge, proof: Proof
) -> bytes | None:
    """The first of our secrets that the other side has too."""
    expected = prove(secrets, role, hello, challenge, proof.greeting).macs
    for secret, ours in zip(secrets, expected, strict=True):
        if any(hmac.compare_digest(ours, theirs) for theirs in proof.macs):
            return secret
    return None


def frame_hashes(secret: bytes, hello: Hello, challenge: Challenge) -> tuple[blake2b, blake2b]:
    """For the MACs of the caller's frames, and of the listener's. No other link has these keys."""

    def keyed(role: Role) -> blake2b:
        key = hmac.digest(secret, msgpack.encode(("frames", role, hello, challenge)), "sha256")
        return blake2b(key=key, digest_size=FRAME_MAC_BYTES)

    return keyed("caller"), keyed("listener")
