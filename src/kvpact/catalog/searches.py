"""Finds chains by an executor's own walks, but leaves no trace in the store.

Like an executor's service, this has no loop, clock or socket of its own.
"""

import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from kvpact.backends.base import Backend, Context, Notice
from kvpact.backends.task import Batch, Task
from kvpact.catalog.peeks import Peek, Question
from kvpact.client.results import REASONS
from kvpact.executor.matching.placing import MatchResult
from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.matching.walk import Walk
from kvpact.executor.operations.tasks import name_chain
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.walks import Walks
from kvpact.health.tracker import Healed, Tracker, Trouble
from kvpact.net.links import Network
from kvpact.protocol import codes
from kvpact.protocol.messages import Reach
from kvpact.protocol.terms import Terms
from kvpact.store_option.opener import open_backend
from kvpact.timing import HEARTBEAT_S, TICK_S

PING_GAP_S = 1.0

Answered = Callable[[Peek], None]


@dataclass(slots=True, eq=False)
class _Search:
    question: Question
    answered: Answered
    due_s: float
    walk: Walk | None = None  # once the store's nodes are known


class _QuietWalks(Walks):
    def __init__(self, nodes: Nodes, prefetches: bool) -> None:
        super().__init__(nodes)
        self._prefetches = prefetches

    def mark_fork(self, place: int, block: bytes) -> None:
        """That is left to the replicas."""

    def note_head(self, place: int, heads: list[bytes]) -> bool:
        """Likewise."""
        return True

    def prefetch(self, place: int, ids: bytes) -> None:
        if self._prefetches:
            super().prefetch(place, ids)


class Searches:
    def __init__(self, network: Network, store: str) -> None:
        self.obstacle = "the store has not answered yet"  # or why most of it does not
        self._loop, self._tick_s = network.loop, 0.0
        self._rng, self._ping_s = network.rng, 0.0
        self._tracker, self._prompts = Tracker(), Prompts()
        self._has_opened = False  # until then it may not know where blocks lie
        self._open: dict[_Search, None] = {}
        opener, name = partial(_open_without_slices, store), network.rng.getrandbits(56)
        self._nodes = Nodes(opener, (0,), network, 1, name, None, self, self._note_health)
        self._walks = [_QuietWalks(self._nodes, prefetches) for prefetches in (False, True)]

    def ask(self, question: Question, answered: Answered) -> None:
        if not question.hashes:
            return answered(Peek(0, None))
        search = _Search(question, answered, self._loop.now + question.timeout_s)
        self._open[search] = None
        self._tick_s = min(self._tick_s, search.due_s)
        self._begin(search)

    def turn(self) -> float:
        """Returns how long the caller may wait for input."""
        if (now := self._loop.now) >= self._tick_s:
            self._tick(now)
            self._tick_s = min([now + TICK_S, *[search.due_s for search in self._open]])
        self._loop.flush()
        return HEARTBEAT_S if self._nodes.idle and not self._open else self._tick_s - now

    def close(self) -> None:
        for search in list(self._open):
            self._stop(search, codes.CANCELLED)
        self._nodes.close()

    def _tick(self, now: float) -> None:
        nodes = self._nodes
        nodes.tick(alone=False, owes_unsent=False)
        self._tracker.keep_only(nodes.members)
        nodes.see(self._tracker.view(now))
        if nodes.changed or not self._has_opened:
            nodes.changed, self.obstacle = False, _obstacle(nodes)
            has_tried_all = all(trouble.cause for trouble in nodes.troubles().values())
            self._has_opened |= bool(nodes.members) and (has_tried_all or not self.obstacle)
        if self._has_opened and now >= self._ping_s:
            self._ping(now)
        for walks in self._walks:
            walks.tick()
        for search in list(self._open):
            if now >= search.due_s:
                self._stop(search, codes.DEADLINE)
            elif search.walk:
                search.walk.tick(now)
            else:
                self._begin(search)

    def _ping(self, now: float) -> None:
        """So that `obstacle` is true while nobody asks. The more nodes fail, the more are tried."""
        self._ping_s, troubled = now + PING_GAP_S, self._nodes.troubles()
        others = [node for node in self._nodes.backend.nodes if node not in troubled]
        self._nodes.ping(self._rng.sample(others, min(1 + len(troubled), len(others))))

    def _begin(self, search: _Search) -> None:
        if self._has_opened and self._nodes.backend.owners:
            identity, tenant, hashes, prefetches, _ = search.question
            chain = name_chain(identity, tenant, bytes(map(len, hashes)), b"".join(hashes))
            walked, terms = partial(self._walked, search), Terms(tenant, is_peek=True)
            search.walk = Walk(self._walks[prefetches], self._prompts, *chain, None, walked, terms)
            search.walk.start()

    def _stop(self, search: _Search, code: int) -> None:
        if search.walk:
            search.walk.stop(code)
        else:
            self._end(search, 0, code)

    def _walked(self, search: _Search, result: MatchResult) -> None:
        self._end(search, result.plan.hits, result.plan.miss)

    def _end(self, search: _Search, hits: int, code: int) -> None:
        del self._open[search]
        search.answered(Peek(hits, REASONS[code] if hits < len(search.question.hashes) else None))

    def _note_health(self, report: Trouble | Healed) -> None:
        if isinstance(report, Trouble):
            self._tracker.trouble(0, report, self._loop.now)
        else:
            self._tracker.healed(report.node, self._loop.now)

    # As the `Owner` of its nodes.

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        for walks in self._walks:
            walks.reached(batch, reach)

    def lost(self, batch: Batch, code: int) -> None:
        self.reached(batch, None)

    # It moves no slices, and so owes no verdicts.

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int) -> None:
        pass

    def next_claims(self, task: Task) -> Sequence[Batch]:
        return ()

    def settled(self, node: str, notice: Notice) -> None:
        pass

    def replaced(self, node: str) -> None:
        pass

    def passed_on(self, node: str, notice: Notice, map_version: int) -> None:
        pass


def _obstacle(nodes: Nodes) -> str:
    if not nodes.members:
        return nodes.backend.obstacle
    sick = {node: trouble.cause for node, trouble in nodes.troubles().items() if not trouble.share}
    if 2 * len(sick) <= len(nodes.members):
        return ""
    node = max(sick, key=sick.__getitem__)
    return f"store node {node}: {sick[node] or 'it has not answered yet'}"


def _open_without_slices(store: str, context: Context) -> Backend:
    return open_backend(store, dataclasses.replace(context, slice_bytes=0))
