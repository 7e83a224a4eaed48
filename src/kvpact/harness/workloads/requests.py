"""A request, and the workload that simply lists its requests."""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from kvpact.sizes import MAX_KEYS

POSITION_BITS = (MAX_KEYS - 1).bit_length()
FIRST_PROMPT_KEY = 1 << 50
PEAK_BLOCKS_PER_S = 85_000 / 240  # one replica's share of the fleet's offloads and reloads

_PLACE = struct.Struct("<qq")
_DRAWS = struct.Struct("<8H")


class Request(NamedTuple):
    """One arrival. Blocks are named by numbers, each of which always follows the same one.

    A `chain` is matched first; then its stored prefix is reloaded and the rest is offloaded.
    `reload` and `offload` are instead submitted as they are, under plain keys.
    """

    number: int
    due_s: float
    reload: Sequence[int] = ()
    offload: Sequence[int] = ()
    chain: Sequence[int] = ()
    shared: int = 0  # the chain's first blocks, which are a prompt that many conversations have
    fresh: int = 0  # its last blocks, which are new by design and do not count in the hit ratio
    rewrite: bool = False  # offload the stored prefix too
    tenant: str | None = None
    # What the chain's blocks are called in the API, if not by their numbers. Tenants may have these
    # in common, so a block that one got from another would show.
    hashes: Sequence[int] = ()


def draw(seed: int, turn: int) -> list[float]:
    """Eight chances for this turn, each uniform between 0 and 1."""
    digest = xxhash.xxh3_128_digest(_PLACE.pack(seed, turn))
    return [(word + 0.5) / 65536 for word in _DRAWS.unpack(digest)]


def is_chosen(number: int, share: float) -> bool:
    """True of this share of the numbers, spread evenly."""
    return int((number + 1) * share) > int(number * share)


def prompt_keys(prompt: int, blocks: int) -> range:
    first = FIRST_PROMPT_KEY + (prompt << POSITION_BITS)
    return range(first, first + blocks)


def turn_keys(turn: int, blocks: int) -> range:
    first = turn << POSITION_BITS
    return range(first, first + blocks)


class Script(msgspec.Struct, frozen=True, tag=True):
    """Requests given one by one, in time order, and dealt to the replicas in turn."""

    listed: list[Request]

    @property
    def longest_request(self) -> int:
        return max(max(len(r.reload), len(r.offload), len(r.chain)) for r in self.listed)

    @property
    def least_slots(self) -> int:
        return min(self.longest_request, MAX_KEYS)

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        for number, request in enumerate(self.listed[replica::replicas]):
            if request.due_s >= from_s:
                yield request._replace(number=number)
