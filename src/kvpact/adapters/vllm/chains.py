"""What the scheduler knows of one request: its chain in the store, and its reload."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from vllm.v1.request import Request

from kvpact import ChainEnd
from kvpact.adapters.vllm.messages import Outcome, Page


@dataclass(slots=True)
class Chain:
    """A request's blocks, until it ends, is preempted, or gets other weights or another name."""

    request: Request
    weights_version: int
    preemptions: int
    admitted: bool = False  # vLLM has given it blocks, so it is too late for a reload
    local: int = 0  # leading blocks that vLLM has
    to_match: int = 0  # leading blocks to ask the store about; 0 until the asking begins
    matching: bool = False  # a match is open, or waits for room
    keys: list[bytes] = field(default_factory=list)  # placed keys of the leading blocks
    end: ChainEnd | None = None  # of `keys`; it places the blocks that follow
    hits: int = 0  # leading blocks that the store had
    offloaded: int = 0  # leading blocks that need no offload any more
    given_up: bool = False  # there is a gap that nothing will fill, so offloads would be wasted

    def note_match(self, outcome: Outcome) -> None:
        if outcome.end is None:
            self.given_up, self.matching = True, False
            return
        self.keys += outcome.keys
        self.end = outcome.end
        self.hits = self.offloaded = self.hits + outcome.leading_hits
        self.matching = self.hits == len(self.keys) < self.to_match


@dataclass(slots=True)
class Reload:
    """The blocks that a request waits for. 0 <= loaded, issued <= len(keys); loaded <= end."""

    chain: Chain
    keys: Sequence[bytes]
    pages: Sequence[Page]
    end: int  # the first miss, or len(keys)
    issued: int = 0
    loaded: int = 0  # leading blocks that are in every rank's cache
    pieces: dict[int, int] = field(default_factory=dict)  # answered out of order: start -> stop

    def note_piece(self, start: int, stop: int, outcome: Outcome) -> None:
        if start + outcome.leading_hits < stop:
            self.end = min(self.end, start + outcome.leading_hits)
        self.pieces[start] = stop
        while self.loaded in self.pieces:
            self.loaded = self.pieces.pop(self.loaded)
        self.loaded = min(self.loaded, self.end)
