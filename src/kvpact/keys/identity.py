"""The names that decide which blocks are shared. Fields are length-prefixed, so none can collide
by moving bytes from one to the next."""

import operator
import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from hashlib import blake2b
from typing import NamedTuple

ID_BYTES = 16
TENANT_BYTES = 12
MAX_TENANT_CHARS = 256

Part = bytes | str | int


def digest(*parts: Part | None, size: int = ID_BYTES) -> bytes:
    state = blake2b(digest_size=size)
    for part in parts:
        if isinstance(part, str):
            data = b"s" + part.encode(errors="surrogatepass")
        elif isinstance(part, int):
            data = b"i%d" % part
        elif part is None:
            data = b"n"
        else:
            data = b"b" + part
        state.update(len(data).to_bytes(8) + data)
    return state.digest()


def derive_key(key: bytes, *parts: Part) -> bytes:
    """A 32-byte key for `key` under `parts`, such as an adapter's name or a tenant's salt."""
    _check_parts((key, *parts))
    return digest("key", key, *parts, size=32)


def _check_parts(parts: Iterable[object]) -> None:
    for part in parts:
        if not isinstance(part, bytes | bytearray | memoryview | str | int):
            raise TypeError(f"a key's parts are bytes, str or int, not {type(part).__name__}")


def block_hashes(
    tokens: Sequence[int],
    block_tokens: int,
    adapter: Part | None = None,
    salt: Part | None = None,
    *more: Part | None,
    after: bytes = b"",
) -> list[bytes]:
    """A hash for each whole block of `tokens`. It covers all tokens up to the block's end, the
    adapter's name, a tenant's salt and whatever `more` shapes the block. `after` is the hash of the
    block before the first, for a sequence that has grown."""
    parts = [adapter, salt, *more]
    _check_parts(part for part in (block_tokens, *parts) if part is not None)
    while parts and parts[-1] is None:  # any other holds its place, or a salt could be an adapter
        parts.pop()
    if operator.index(block_tokens) < 1:
        raise ValueError(f"a block has at least one token, not {block_tokens}")
    try:
        numbers = tokens.tolist() if hasattr(tokens, "tolist") else tokens
        data = struct.pack(f"<{len(numbers)}q", *numbers)
    except struct.error:
        raise TypeError("tokens is a flat sequence of integers") from None
    fresh = blake2b(digest("key", b"blocks", block_tokens, *parts, size=32), digest_size=32).copy
    hashes, step = [], 8 * block_tokens
    for start in range(0, len(data) - step + 1, step):
        state = fresh()
        state.update(data[start : start + step] + after)
        hashes.append(after := state.digest())
    return hashes


@lru_cache(16)
def generation_id(name: str) -> bytes:
    return digest("generation", name)


def tenant_id(name: str | None) -> bytes:
    """What keys and nodes know a tenant by. Empty for None. Raises for what is no name."""
    if name is None:
        return b""
    if not isinstance(name, str):
        raise TypeError(f"a tenant is a str or None, not {type(name).__name__}")
    if not 0 < len(name) <= MAX_TENANT_CHARS:
        raise ValueError(f"a tenant's name has 1 to {MAX_TENANT_CHARS} characters, not {len(name)}")
    try:
        return blake2b(name.encode(), digest_size=TENANT_BYTES, person=b"kvpact tenant").digest()
    except UnicodeEncodeError:
        raise ValueError(f"a tenant's name must be valid Unicode, unlike {name!r}") from None


def tenant_scope(scope: bytes, tenant: bytes) -> bytes:
    """What the ids of a tenant's blocks are derived from, given the digest of their identity."""
    if not tenant:
        return scope
    return blake2b(scope + tenant, digest_size=ID_BYTES, person=b"kvpact scope").digest()


def split_ids(packed: bytes) -> list[bytes]:
    """Ids that lie end to end, one by one."""
    return list(struct.unpack(f"{ID_BYTES}s" * (len(packed) // ID_BYTES), packed))


class Shape(NamedTuple):
    """How a replica's ranks make up a block."""

    sizes: tuple[int, ...]  # of each shard's slice
    shards: tuple[int, ...]  # of each rank, as it gave it

    def scope(self, namespace: Sequence[str], generation: bytes, store: str) -> bytes:
        """A digest of the whole identity, from which every block's id is derived."""
        scope = digest("blocks", *namespace, generation, store, *self.sizes)
        is_default = self.shards == tuple(range(len(self.shards)))
        return scope if is_default else digest("shards", scope, *self.shards)


@dataclass(frozen=True)
class Namespace:
    """What shapes a block's bytes, apart from the generation and the slice sizes."""

    model: str
    dtype: str
    revision: str | None = ""
    layout: str | None = ""
    # If `layout` is a digest, the settings behind it, so that `kvpact status --identities` can name
    # those that differ. They go to the store's nodes, and are no part of the identity.
    layout_parts: Mapping[str, str] = field(default_factory=dict, compare=False, repr=False)

    def __post_init__(self) -> None:
        for name, value in zip(
            ("model", "dtype", "revision", "layout"), self.fields(), strict=True
        ):
            if not isinstance(value, str):
                raise TypeError(f"{name} must be a str, not {type(value).__name__}")
        parts = self.layout_parts
        if not isinstance(parts, Mapping) or not all(
            isinstance(text, str) for part in parts.items() for text in part
        ):
            raise TypeError("layout_parts must map str to str")
        if not self.model:
            raise ValueError("model must name the model")
        if self.dtype.strip().lower() in ("", "auto", "none", "default"):
            raise ValueError(
                f"dtype {self.dtype!r} is unresolved; give the real type, such as 'bfloat16'"
            )

    def fields(self) -> tuple[str, str, str, str]:
        return self.model, self.dtype, self.revision or "", self.layout or ""
