"""The built-in chat."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from kvpact.harness.workloads.requests import Request, draw, prompt_keys, turn_keys
from kvpact.sizes import MAX_KEYS

MIN_THINK_S = 0.1
LONGEST_CHAIN_IN_MEANS = 5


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
    """Multi-turn chat. A turn reloads what is stored of its conversation, and offloads the rest.

    Each turn either opens a conversation or continues a turn that some replica served a little
    earlier. Following those links back gives its prefix, so no replica needs the others' state.
    A share of conversations open with a system prompt, of Zipf popularity. A few turns offload
    their prefix again, which must leave the stored writes as they are.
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
    prompt_blocks: int = 4
    # Match nothing and store nothing again, so that the load is the same whatever the store does.
    fixed_load: bool = False

    @property
    def longest_request(self) -> int:
        """The prefix and the new blocks are each cut to `least_slots`."""
        return self.least_slots * (1 if self.fixed_load else 2)

    @property
    def least_slots(self) -> int:
        longest = LONGEST_CHAIN_IN_MEANS * max(self.request_blocks, round(self._mean_blocks()))
        return min(max(longest, 2 * self.prompt_blocks), MAX_KEYS)

    @property
    def most_prompt_share(self) -> float:
        """Prompts make up at most half of the reloads."""
        return self._mean_blocks() * self.reload_share / 2 / self.prompt_blocks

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
        self._chat, self._replicas, self._largest = chat, replicas, chat.least_slots
        self.gap_s = mean_blocks / chat.blocks_per_s
        reloaded = mean_blocks * chat.reload_share
        self._new_blocks = max(1.0, mean_blocks - reloaded * (1 + chat.rewrite_share))
        self._prompt_share = min(chat.prompt_share, chat.most_prompt_share)
        # A chain of earlier turns is p / (1 - p) long on average; choose p to meet the mix.
        earlier_turns = (reloaded - self._prompt_share * chat.prompt_blocks) / self._new_blocks
        self._returning_share = earlier_turns / (1 + earlier_turns)

    def request(self, number: int, replica: int) -> Request:
        turn = number * self._replicas + replica
        draws = self._draws(turn)
        chat, (prefix, shared) = self._chat, self._prefix(turn, draws)
        new, rewrite = list(self._new_keys(turn, draws)), draws.rewrite < chat.rewrite_share
        phase = replica / self._replicas if chat.steady else draws.arrival
        due_s = (number + phase) * self.gap_s
        if not chat.fixed_load:
            return Request(number, due_s, (), (), prefix + new, shared, len(new), rewrite)
        if rewrite:
            new = prefix + new
        elif turn < chat.prompts and self._prompt_share:
            new = [*prompt_keys(turn, chat.prompt_blocks), *new]
        return Request(number, due_s, prefix, new[: self._largest])

    def _draws(self, turn: int) -> _Draws:
        return _Draws(*draw(self._chat.seed, turn))

    def _new_keys(self, turn: int, draws: _Draws) -> range:
        # Half of the mean is fixed and half exponential, so that some turns are long.
        spread = 1.0 if self._chat.steady else 0.5 - 0.5 * math.log(draws.size)
        count = 1 + int((self._new_blocks - 1) * spread + draws.rounding)
        return turn_keys(turn, min(count, self._largest))

    def _prefix(self, turn: int, draws: _Draws) -> tuple[list[int], int]:
        """The conversation so far, and the length of its prompt."""
        parts, shared = [], 0
        while (earlier := self._earlier_turn(turn, draws)) is not None:
            turn, draws = earlier, self._draws(earlier)
            parts.append(self._new_keys(turn, draws))
        if draws.prompt < self._prompt_share:
            zipf = (self._chat.prompts + 1) ** (draws.prompt / self._prompt_share)
            shared = self._chat.prompt_blocks
            parts.append(prompt_keys(int(zipf) - 1, shared))
        return list(itertools.chain.from_iterable(reversed(parts)))[: self._largest], shared

    def _earlier_turn(self, turn: int, draws: _Draws) -> int | None:
        latest = turn // self._replicas - 1 - math.ceil(MIN_THINK_S / self.gap_s)
        if draws.returning >= self._returning_share or latest < 0:
            return None
        back = int(-math.log(draws.think) * self._chat.think_s / self.gap_s)
        number = latest - back % (latest + 1)  # a pause longer than the run folds back into it
        return number * self._replicas + int(draws.replica * self._replicas)
