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
link's path cannot add, change or repeat one. Its slices have a tag (`native/tags.c`), if both
sides know tags. Each says so by the end of its nonce, which release 0.9 takes for random bytes. The
proofs cover the nonces, so nobody on the path can make a side seem older than it is.
"""

import hmac
import os
from collections.abc import Sequence
from hashlib import blake2b
from typing import Annotated, Literal

from msgspec import Meta, Struct, msgpack

from kvpact.net._pump import Framer
from kvpact.net.links import Refusal

NONCE_BYTES = 16
KNOWS_TAGS = b"tags"
FRAME_MAC_BYTES = 16
TAG_KEY_BYTES = 16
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


def new_nonce() -> bytes:
    return os.urandom(NONCE_BYTES - len(KNOWS_TAGS)) + KNOWS_TAGS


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


def authenticate(
    link: Framer, role: Role, secret: bytes, hello: Hello, challenge: Challenge
) -> None:
    """Have the link authenticate all later frames. `role` is ours."""
    own = role == "listener"
    hashes = frame_hashes(secret, hello, challenge)
    link.sent_hash, link.received_hash = hashes[own], hashes[not own]
    if hello.nonce.endswith(KNOWS_TAGS) and challenge.nonce.endswith(KNOWS_TAGS):
        both = hmac.digest(secret, msgpack.encode(("tags", hello, challenge)), "sha256")
        keys = both[:TAG_KEY_BYTES], both[TAG_KEY_BYTES:]
        link.sent_tag_key, link.received_tag_key = keys[own], keys[not own]
