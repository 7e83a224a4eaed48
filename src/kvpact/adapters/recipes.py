"""From a prompt's token ids to the hashes under which an engine's servers store it.

Each server publishes its *recipe*, so a router needs neither the engine nor its settings. A recipe
covers text prompts. Images and LoRA adapters give other hashes, which only the engine can work out.
"""

import logging
import pickle
import struct
from collections.abc import Sequence
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Literal

from msgspec import DecodeError, Meta, Struct, json

from kvpact.adapters.terms import salt_for
from kvpact.notes import write_note

Hex = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Count = Annotated[int, Meta(ge=1, le=1 << 16)]
Lookahead = Annotated[int, Meta(ge=0, le=256)]


class _Recipe(Struct, frozen=True, tag_field="engine", omit_defaults=True):
    identity: Hex  # for `Catalog`
    weights: Hex  # their fingerprint
    block_tokens: Count


class VllmRecipe(_Recipe, frozen=True, tag="vllm", forbid_unknown_fields=True):
    """`adapters/vllm/layout.py` explains periods."""

    algorithm: Literal["sha256", "sha256_cbor"]
    root: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]  # what vLLM puts before a first block
    tokens_ahead: Lookahead = 0  # that vLLM's hash of a block covers too
    period_hashes: Count = 1  # of vLLM's
    period_blocks: Annotated[int, Meta(ge=1, le=256)] = 1  # in the store
    periods_ahead: Lookahead = 0

    def hashes(
        self, tokens: Sequence[int], tenant: str | None = None, cache_salt: str | None = None
    ) -> list[bytes]:
        import cbor2

        encode = partial(pickle.dumps, protocol=5)
        if self.algorithm == "sha256_cbor":
            encode = partial(cbor2.dumps, canonical=True)
        ids, size, ahead = _checked(tokens), self.block_tokens, self.tokens_ahead
        salt, last, own = salt_for(tenant, cache_salt), bytes.fromhex(self.root), []
        for stop in range(size, len(ids) - ahead + 1, size):
            extra: object = (("cache_salt", salt),) if salt and stop == size else None
            if ahead:
                extra = (extra, *ids[stop : stop + ahead])
            own.append(last := sha256(encode((last, ids[stop - size : stop], extra))).digest())
        weights, stride = bytes.fromhex(self.weights), self.period_hashes
        return [
            weights + period + number.to_bytes(2)
            for period in own[(1 + self.periods_ahead) * stride - 1 :: stride]
            for number in range(self.period_blocks)
        ]

    def tokens_in(self, blocks: int) -> int:
        """The tokens that so many leading hits stand for."""
        return blocks // self.period_blocks * self.period_hashes * self.block_tokens


class SglangRecipe(_Recipe, frozen=True, tag="sglang", forbid_unknown_fields=True):
    def hashes(
        self, tokens: Sequence[int], tenant: str | None = None, cache_salt: str | None = None
    ) -> list[bytes]:
        ids, last, hashes = _checked(tokens), b"", []
        if (salts := (salt_for(tenant, None), cache_salt or None)) != (None, None):
            last = sha256(b"sglang-cache-namespace-v1" + b"".join(map(_optional, salts))).digest()
        data, step = struct.pack(f"<{len(ids)}I", *ids), 4 * self.block_tokens
        weights = bytes.fromhex(self.weights)
        for stop in range(step, len(data) + 1, step):
            hashes.append(weights + (last := sha256(last + data[stop - step : stop]).digest()))
        return hashes

    def tokens_in(self, blocks: int) -> int:
        """The tokens that so many leading hits stand for."""
        return blocks * self.block_tokens


Recipe = VllmRecipe | SglangRecipe


def read_recipe(text: str | bytes) -> Recipe:
    """Of the JSON that a server has published. Raises ValueError."""
    try:
        decoded = text if isinstance(text, str) else text.decode()
        recipe: Recipe = json.decode(decoded.removeprefix("\ufeff"), type=Recipe)
    except (DecodeError, UnicodeDecodeError) as error:
        raise ValueError(f"this is no server's recipe, which is JSON in UTF-8: {error}") from None
    return recipe


class Publisher:
    """Tells routers a server's recipe: in the log, and in a file if it is given one."""

    def __init__(self, path: str | None, log: logging.Logger) -> None:
        self._path, self._log = path, log

    def publish(self, recipe: Recipe) -> None:
        self._log.info("kvpact: the recipe for routers is %s", json.encode(recipe).decode())
        try:
            if self._path:
                write_note(Path(self._path).expanduser(), recipe)
        except (OSError, RuntimeError, ValueError) as error:  # an unknown home; a NUL in a name
            self._log.warning("kvpact: cannot write the recipe_file: %s", error)


def _optional(text: str | None) -> bytes:
    """As SGLang packs a request's `extra_key` and its `cache_salt`."""
    if text is None:
        return b"\0"
    return b"\1" + len(text.encode()).to_bytes(8, "little") + text.encode()


def _checked(tokens: Sequence[int]) -> tuple[int, ...]:
    """As Python's own ints, since vLLM hashes their pickle."""
    try:
        form = struct.Struct(f"<{len(tokens)}I")
        return form.unpack(form.pack(*tokens))
    except struct.error:
        raise ValueError("tokens is a flat sequence of integers from 0 to 2**32 - 1") from None
