"""What an executor keeps of one store node: its batches, its verdicts and its signs of life."""

from collections import OrderedDict, deque
from dataclasses import dataclass, field
from math import inf

from kvpact.backends.base import NodeClient, Notice
from kvpact.backends.task import COPY, GET, OFFER, PUT, Batch, Step, Task
from kvpact.health.contact import Contact
from kvpact.health.pace import Pace
from kvpact.timing import NODE_SILENCE_S, PEERS_WORD_S, STILL_S


@dataclass(slots=True, eq=False)
class Line:
    """A node's batches of one kind: questions, reloads or offloads."""

    queued: OrderedDict[Task, deque[Batch]] = field(default_factory=OrderedDict)
    flying: dict[Batch, None] = field(default_factory=dict)
    flying_blocks: int = 0
    parked: set[Batch] = field(default_factory=set)  # of the flying; see `Batch.is_parked`
    moved_s: float = 0.0  # when one of them last got further
    progress: int | None = None  # the client's count, once they have been quiet for a tick
    pace: Pace | None = None  # of the frame of slices that is on its way
    withdrawn_s: float = -inf  # when a batch last was, after it had been sent

    @property
    def waiting(self) -> list[Batch]:
        return [batch for batches in self.queued.values() for batch in batches]

    @property
    def patience_s(self) -> float:
        """For which it may stand still. A second try has only what the first has left."""
        return STILL_S - NODE_SILENCE_S if next(iter(self.flying)).repeated else NODE_SILENCE_S

    def take(self) -> Batch:
        """Reloads take turns, so that a short one does not wait for all of a long one."""
        task, batches = next(iter(self.queued.items()))
        batch = batches.popleft()
        if not batches:
            del self.queued[task]
        elif batch.step is GET:
            self.queued.move_to_end(task)
        return batch

    def unqueue(self, batch: Batch) -> None:
        if batch in (batches := self.queued.get(batch.task, deque())):
            batches.remove(batch)
            if not batches:
                del self.queued[batch.task]

    def land(self, batch: Batch) -> None:
        del self.flying[batch]
        if batch.is_parked:
            batch.is_parked = False
            self.parked.discard(batch)
        self.flying_blocks -= len(batch.positions)


@dataclass(slots=True, eq=False)
class NodeState:
    address: str
    contact: Contact
    client: NodeClient
    questions: Line = field(default_factory=Line)
    reloads: Line = field(default_factory=Line)
    offloads: Line = field(default_factory=Line)
    owed: dict[Notice, None] = field(default_factory=dict)
    # Batches that should have left their slots: since when, and the grace that each has.
    unwanted: dict[Batch, tuple[float, float]] = field(default_factory=dict)
    linked: bool = False  # a probe has succeeded since a link last closed, so batches may go
    probing: bool = False
    greeting: bool = False  # its first probe has not ended
    greeted_s: float = 0.0
    cause: str = ""  # of the last failure, while it lasts
    turned_away: bool = False  # that failure was final
    shown: tuple[bool, str] = (False, "")  # `greeting` and `cause`, as last announced
    sick_s: float = inf  # since when it has been, in the replica's view
    keep_until_s: float = 0.0  # its link may be closed after this
    heard_s: float = -inf  # the last sign of life
    opened_s: float = inf  # when it first answered its present client
    peer_heard_s: float = -inf  # when a peer last said that it had heard from the node
    awaited_s: float = 0.0  # since when it has owed an answer
    silent_s: float = 0.0  # for how long this rank has listened to it in vain
    looked_s: float = -inf  # when that was last counted
    unwatched_s: float = 0.0  # the rest of that silence, which passed while the rank did not run
    pinged_s: float = -inf
    withdrawn_s: float = -inf  # the latest of its lines'
    withdrawn: int = 0  # batches since a probe was last answered; they may still fill its link
    lines: tuple[Line, Line, Line] = field(init=False)
    line_for: dict[Step, Line] = field(init=False)

    def __post_init__(self) -> None:
        self.lines = self.questions, self.reloads, self.offloads
        with_slices = {GET: self.reloads, PUT: self.offloads, OFFER: self.offloads}
        with_slices[COPY] = self.offloads  # which waits for slices too, though on other links
        self.line_for = dict.fromkeys(Step, self.questions) | with_slices

    @property
    def has_batches(self) -> bool:
        return bool(self.questions.flying or self.reloads.flying or self.offloads.flying)

    @property
    def waiting(self) -> bool:
        """Whether the node owes an answer."""
        if self.has_batches or self.probing:
            return True
        return self.linked and (bool(self.owed) or self.withdrawn_s > self.heard_s)

    @property
    def alive_s(self) -> float:
        """The last sign of life, to this rank or to a peer while frames are slow. On a link that is
        so full, one connection may lose packet after packet. But it may also be cut, so a
        peer's word counts for no longer than promise 3 allows."""
        until_s = max(self.heard_s, self.awaited_s) + PEERS_WORD_S
        return max(self.heard_s, min(self.peer_heard_s, until_s))

    def opening_s(self, batch: Batch) -> float:
        """Its last word in opening the link, by which all that waited for that got further. A
        second try has only the time that the first has left."""
        heard_s = min(self.heard_s, self.opened_s)
        return heard_s if heard_s > batch.queued_s and not batch.repeated else -inf

    def owes(self, line: Line) -> bool:
        """A withdrawn batch counts until the node has spoken, or short deadlines would keep its
        silence from being noticed."""
        return bool(line.flying) or (self.linked and line.withdrawn_s > self.heard_s)

    def keeps_slots_too_long(self, now: float) -> bool:
        harmless = len(self.unwanted) == sum(len(line.flying) for line in self.lines)
        return any(
            now - (since_s if harmless else self.line_for[batch.step].moved_s) > grace_s
            for batch, (since_s, grace_s) in self.unwanted.items()
        )
