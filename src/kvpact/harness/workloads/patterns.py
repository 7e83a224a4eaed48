"""Traffic of one plain shape each: agents, a race for a new prompt, and a load that steps."""

import itertools
import math
from collections.abc import Iterator

import msgspec

from kvpact.harness.workloads.requests import Request, draw, is_chosen, prompt_keys, turn_keys


def _numbers_from(from_s: float, gap_s: float) -> Iterator[int]:
    return itertools.count(max(0, math.floor(from_s / gap_s) - 1))


class Agents(msgspec.Struct, frozen=True, tag=True):
    """Sessions with a long prefix and many short turns, which take their turns in rotation.

    All open with the same prompt. A turn ends in a partly filled block, which the next one drops.
    """

    seed: int
    blocks_per_s: float  # for one replica
    sessions: int = 61  # at a time; a prime, so that each moves from replica to replica
    prefix_blocks: int = 1000  # at a session's first turn, the prompt included
    prompt_blocks: int = 100
    turns: int = 40
    turn_blocks: int = 4

    @property
    def longest_request(self) -> int:
        return self.prefix_blocks + self.turns * self.turn_blocks

    least_slots = longest_request

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        gap_s = (self.prefix_blocks + self.longest_request) / 2 / self.blocks_per_s
        for number in _numbers_from(from_s, gap_s):
            turn = number * replicas + replica
            if (due_s := (number + draw(self.seed, turn)[0]) * gap_s) >= from_s:
                yield self._request(number, due_s, turn)

    def _request(self, number: int, due_s: float, turn: int) -> Request:
        rotation, seat = divmod(turn, self.sessions)
        # The seats start at different ages, so that their sessions do not all end together.
        earlier, age = divmod(rotation + seat * self.turns // self.sessions, self.turns)
        own = self.prefix_blocks - self.prompt_blocks + age * self.turn_blocks
        session = turn_keys(2 * (earlier * self.sessions + seat), own)
        chain = [*prompt_keys(0, self.prompt_blocks), *session, *turn_keys(2 * turn + 1, 1)]
        fresh = 1 + (self.turn_blocks if age and rotation else own)
        return Request(number, due_s, chain=chain, shared=self.prompt_blocks, fresh=fresh)


class Race(msgspec.Struct, frozen=True, tag=True):
    """Rounds, in which every replica at the same instant opens a chat with the same new prompt.

    Each later turn of the round goes on with the chat that the next replica served last, so it
    must find the whole prefix however the writers raced.
    """

    seed: int
    blocks_per_s: float  # for one replica
    prompt_blocks: int = 200
    turns: int = 4  # in a round
    turn_blocks: int = 24

    @property
    def longest_request(self) -> int:
        return self.prompt_blocks + self.turns * self.turn_blocks

    least_slots = longest_request

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        gap_s = (self.prompt_blocks + (self.turns + 1) / 2 * self.turn_blocks) / self.blocks_per_s
        for number in _numbers_from(from_s, gap_s):
            prompt, age = divmod(number, self.turns)
            chat = prompt * replicas + (replica + age) % replicas
            own = turn_keys(chat, (age + 1) * self.turn_blocks)
            chain = [*prompt_keys(prompt, self.prompt_blocks), *own]
            late = draw(self.seed, number * replicas + replica)[0] / 4 if age else 0.0
            shared, fresh = (self.prompt_blocks, self.turn_blocks) if age else (0, len(chain))
            if (due_s := (number + late) * gap_s) >= from_s:
                yield Request(number, due_s, chain=chain, shared=shared, fresh=fresh)


class Steps(msgspec.Struct, frozen=True, tag=True):
    """A rate that changes in steps, of requests that each want one whole chain or bring a new one.

    A replica's first requests bring the `kept` chains that its later ones want. What is wanted
    thus does not depend on what an overloaded store took, and every miss is a loss.
    """

    seed: int
    steps: list[tuple[float, float]]  # seconds, and blocks a second for one replica
    chain_blocks: int = 16
    reload_share: float = 0.3
    kept: int = 16

    @property
    def longest_request(self) -> int:
        return self.chain_blocks

    least_slots = longest_request

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        for number, (begin_s, gap_s) in enumerate(self._intervals()):
            arrival, which, *_ = draw(self.seed, number * replicas + replica)
            # By rule and not by chance, so that every step has the same mix.
            wants = number >= self.kept and is_chosen(number, self.reload_share)
            first_seen = int(which * self.kept) if wants else number
            chain = turn_keys(first_seen * replicas + replica, self.chain_blocks)
            if (due_s := begin_s + arrival * gap_s) >= from_s:
                yield Request(number, due_s, chain=chain, fresh=0 if wants else len(chain))

    def _intervals(self) -> Iterator[tuple[float, float]]:
        """The start and the length of each request's stretch of time."""
        begin_s = 0.0
        for seconds, blocks_per_s in self.steps:
            count = round(seconds * blocks_per_s / self.chain_blocks)
            yield from ((begin_s + n * seconds / count, seconds / count) for n in range(count))
            begin_s += seconds
