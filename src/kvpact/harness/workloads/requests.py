"""What each replica is asked to do, and when.

A workload is a pure function of its fields. So the ranks of a replica submit the same operations
without talking to each other, and a restarted rank finds its place from the clock alone.
"""

import itertools
import math
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from kvpact.sizes import MAX_KEYS

POSITION_BITS = (MAX_KEYS - 1).bit_length()
PROMPT_BLOCKS = 4
FIRST_PROMPT_KEY = 1 << 50
MIN_THINK_S = 0.1
LONGEST_CHAIN_IN_MEANS = 5

_PLACE = struct.Struct("<qq")
_DRAWS = struct.Struct("<8H")


class Request(NamedTuple):
    """One arrival. Its number is the id of all its operations; keys are block numbers."""

    number: int
    due_s: float
    reload: Sequence[int] = ()
    offload: Sequence[int] = ()
    # Looked up first. The stored prefix is then reloaded and the rest offloaded.
    chain: Sequence[int] = ()


class _Draws(NamedTuple):
    """The chances that shape one turn, each uniform between 0 and 1."""

    arrival: float
    size: float
    rounding: float
    returning: float
    think: float
    replica: float
    prompt: float
    rewrite: float


class Chat(msgspec.Struct, frozen=True, tag=True):
    """Multi-turn chat. A turn reloads its conversation so far and offloads its new blocks.

    Each turn either opens a conversation or continues a turn that some replica served a little
    earlier. Following those links back gives its prefix, so no replica needs the others' state.
    A share of conversations open with a system prompt, of Zipf popularity. A few turns offload
    their prefix again, which gives rival writes and replacements.
    """

    seed: int
    blocks_per_s: float  # for one replica, offloads and reloads together
    reload_share: float = 25 / 85
    request_blocks: int = 24
    think_s: float = 0.5
    prompts: int = 16
    prompt_share: float = 0.25
    rewrite_share: float = 0.02
    steady: bool = False  # turns of one size at even gaps

    @property
    def largest_operation(self) -> int:
        longest = LONGEST_CHAIN_IN_MEANS * max(self.request_blocks, round(self._mean_blocks()))
        return min(max(longest, 2 * PROMPT_BLOCKS), MAX_KEYS)

    def _mean_blocks(self) -> float:
        """Raised where the mix would leave a turn less than one new block."""
        return max(self.request_blocks, 1 / (1 - self.reload_share))

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        turns = _Turns(self, replicas, self._mean_blocks())
        for number in itertools.count(max(0, math.floor(from_s / turns.gap_s) - 1)):
            request = turns.request(number, replica)
            if request.due_s >= from_s:
                yield request


class _Turns:
    """A chat's turns, numbered across the fleet as `number * replicas + replica`."""

    def __init__(self, chat: Chat, replicas: int, mean_blocks: float) -> None:
        self._chat, self._replicas, self._largest = chat, replicas, chat.largest_operation
        self.gap_s = mean_blocks / chat.blocks_per_s
        reloaded = mean_blocks * chat.reload_share
        self._new_blocks = max(1.0, mean_blocks - reloaded * (1 + chat.rewrite_share))
        self._prompt_share = min(chat.prompt_share, reloaded / 2 / PROMPT_BLOCKS)
        # A chain of earlier turns is p / (1 - p) long on average; choose p to meet the mix.
        earlier_turns = (reloaded - self._prompt_share * PROMPT_BLOCKS) / self._new_blocks
        self._returning_share = earlier_turns / (1 + earlier_turns)

    def request(self, number: int, replica: int) -> Request:
        turn = number * self._replicas + replica
        draws = self._draws(turn)
        prefix, new = self._prefix(turn, draws), list(self._new_keys(turn, draws))
        if draws.rewrite < self._chat.rewrite_share:
            new = prefix + new
        elif turn < self._chat.prompts and self._prompt_share:
            new = [*_prompt_keys(turn), *new]
        phase = replica / self._replicas if self._chat.steady else draws.arrival
        return Request(number, (number + phase) * self.gap_s, prefix, new[: self._largest])

    def _draws(self, turn: int) -> _Draws:
        digest = xxhash.xxh3_128_digest(_PLACE.pack(self._chat.seed, turn))
        return _Draws(*[(word + 0.5) / 65536 for word in _DRAWS.unpack(digest)])

    def _new_keys(self, turn: int, draws: _Draws) -> range:
        # Half of the mean is fixed and half exponential, so that some turns are long.
        spread = 1.0 if self._chat.steady else 0.5 - 0.5 * math.log(draws.size)
        count = 1 + int((self._new_blocks - 1) * spread + draws.rounding)
        first = turn << POSITION_BITS
        return range(first, first + min(count, self._largest))

    def _prefix(self, turn: int, draws: _Draws) -> list[int]:
        parts = []
        while (earlier := self._earlier_turn(turn, draws)) is not None:
            turn, draws = earlier, self._draws(earlier)
            parts.append(self._new_keys(turn, draws))
        if draws.prompt < self._prompt_share:
            zipf = (self._chat.prompts + 1) ** (draws.prompt / self._prompt_share)
            parts.append(_prompt_keys(int(zipf) - 1))
        return list(itertools.chain.from_iterable(reversed(parts)))[: self._largest]

    def _earlier_turn(self, turn: int, draws: _Draws) -> int | None:
        latest = turn // self._replicas - 1 - math.ceil(MIN_THINK_S / self.gap_s)
        if draws.returning >= self._returning_share or latest < 0:
            return None
        back = int(-math.log(draws.think) * self._chat.think_s / self.gap_s)
        number = latest - back % (latest + 1)  # a pause longer than the run folds back into it
        return number * self._replicas + int(draws.replica * self._replicas)


def _prompt_keys(prompt: int) -> range:
    first = FIRST_PROMPT_KEY + (prompt << POSITION_BITS)
    return range(first, first + PROMPT_BLOCKS)


class Script(msgspec.Struct, frozen=True, tag=True):
    """Requests given one by one, in time order, and dealt to the replicas in turn."""

    listed: list[Request]

    @property
    def largest_operation(self) -> int:
        return max(max(len(r.reload), len(r.offload), len(r.chain)) for r in self.listed)

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        for number, request in enumerate(self.listed[replica::replicas]):
            if request.due_s >= from_s:
                yield request._replace(number=number)


Workload = Chat | Script
