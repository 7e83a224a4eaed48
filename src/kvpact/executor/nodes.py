"""The store nodes that an executor is using: their links, their queues and their standing.

Each node has its own queues and windows, so a sick node delays only its own blocks. A node that
is not in use has no record, no link and no timer here, and is taken to be well. Nothing is
retried but verdicts.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from math import inf
from typing import NamedTuple, Protocol

from kvpact import codes
from kvpact.backends.base import GET, OFFER, PUT, Backend, Batch, Context, Slots, Task
from kvpact.executor.lanes import WINDOW_BATCHES, Lane
from kvpact.executor.watch import NodeState, Watch
from kvpact.health.contact import Contact
from kvpact.health.patience import SHORTEST_TIMEOUT_S
from kvpact.health.tracker import FULL_SHARE, Healed, Trouble, View
from kvpact.wire.links import Network
from kvpact.wire.store_messages import MAX_BATCH_BLOCKS, Reach
from kvpact.wire.transfer import ZERO_COPY_BYTES

BATCH_BYTES = 64 << 20
COPIED_BATCH_BYTES = 1 << 20  # a node's loop copies small slices, while its other clients wait
MAX_BATCH_EXTENTS = 1 << 16
MAX_BATCHES_IN_FLIGHT = 128  # on a lane
VERDICT_RETRY_S = 20.0  # by then the node has dropped the write
SMALL_STORE_NODES = 16  # links to so few are never closed, and a sample of a large store is this
GREETED_NODES = 64  # a store of up to this many is greeted whole
IDLE_LINK_S = 120.0  # at the peak, a rank comes to each of 48 nodes about every 20 s
GREETED_LINK_S = 20.0  # for a link that has carried no work

log = logging.getLogger(__name__)


class NodeTrouble(NamedTuple):
    share: float  # of its offloads that the node is sent
    cause: str  # empty while it is coming up
    final: bool  # trying again cannot help


class Owner(Protocol):
    """Is told how each submitted batch, or each piece that was cut from it, has ended."""

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None: ...

    def reached(self, batch: Batch, reach: Reach | None) -> None: ...

    def lost(self, batch: Batch) -> None:
        """It will get no answer in time, and touches no slot any more."""


class Nodes:
    def __init__(
        self,
        open_backend: Callable[[Context], Backend],
        rank: int,
        network: Network,
        slots: Slots,
        notes: memoryview,
        owner: Owner,
        report: Callable[[Trouble | Healed], None],
    ) -> None:
        self.members: frozenset[str] = frozenset()
        self.in_use: dict[str, NodeState] = {}
        self.shares: dict[str, tuple[int, int]] = {}  # of reads and of offloads, where not full
        self.changed = True  # `troubles` or `members` has, since the owner last cleared this
        self._watched: dict[str, NodeState] = {}  # all in use but the idle and well
        self._rank = rank
        self._loop, self._rng = network.loop, network.rng
        self._owner = owner
        self._report = report
        self._view = View({})
        self._sweep_s = 0.0
        self._ungreeted: list[str] = []  # of a large store, in random order
        self._slice_bytes = size = slots.slice_bytes
        batch_bytes = COPIED_BATCH_BYTES if size < ZERO_COPY_BYTES else BATCH_BYTES
        fit = min(batch_bytes // size, MAX_BATCH_EXTENTS // len(slots.spans), MAX_BATCH_BLOCKS)
        self.most_blocks = max(1, fit)  # in a batch that moves slices
        self.backend = open_backend(Context(network, slots, self, notes))
        self._watch = Watch(self.backend, self.in_use)
        self.nodes_changed()

    @property
    def idle(self) -> bool:
        return not self._watched

    @property
    def owes(self) -> bool:
        return any(state.owed and state.contact.connected for state in self._watched.values())

    def troubles(self) -> dict[str, NodeTrouble]:
        troubles = {}
        for node, state in self._watched.items():
            if state.greeting or node in self.shares:
                share = 0 if state.greeting else self.shares[node][1] / FULL_SHARE
                standing, cause = self._view.nodes.get(node), state.cause
                if standing and (standing.prober is not None or standing.slow):
                    cause = standing.cause  # the prober's is the latest
                troubles[node] = NodeTrouble(share, cause, state.turned_away)
        return troubles

    # What the dispatcher asks for.

    def submit(self, batch: Batch) -> None:
        state, step = self._use(batch.node), batch.step
        batch.queued_s = self._loop.now
        if step is GET:
            state.reads.add(batch)
        elif step is PUT or step is OFFER:
            state.writes.add(batch)
        else:
            state.questions[batch] = None
        self._feed(state)

    def withdraw(self, batch: Batch, grace_s: float) -> bool:
        """Whether the batch is out of its slots now. If not, its lane takes nothing new until
        it has ended. After the grace its link is closed, unless that would cost other work."""
        state = self.in_use.get(batch.node)
        if state is None:
            return True
        for lane in (state.reads, state.writes):
            if batch in lane.flying and not self.backend.abandon(batch):
                lane.unwanted.setdefault(batch, self._loop.now + grace_s)
                return False
        for queue in state.queues:
            queue.pop(batch, None)
        return True

    def defers(self, node: str) -> bool:
        """Whether its walks are late for a reason that says nothing against the node."""
        if (state := self.in_use.get(node)) is None:
            return False
        return not state.linked or any(batch.deferred for batch in state.reads.flying)

    def moved_s(self, batch: Batch) -> float:
        """When the batch, or those ahead of it, last got any further."""
        state = self.in_use[batch.node]
        lane = state.writes if batch.step is PUT or batch.step is OFFER else state.reads
        if lane.flying:
            return lane.moved_s
        return batch.queued_s if state.linked else -inf

    def settle(self, node: str, task: Task, verdict: bytes) -> None:
        """The verdict is sent again on each new link, until the node acknowledges it.

        A node that cannot be reached stages nothing new, so what it is owed is bounded by the
        offloads that were open when it went away.
        """
        if node in self.members:
            state = self._use(node)
            self._expect_answer(state)
            state.owed[task] = (verdict, self._loop.now + VERDICT_RETRY_S)
            if state.linked:
                self._send_verdict(state, task, verdict)
            else:
                self._feed(state)

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        if node in self.members:
            state = self._use(node)
            if state.linked:
                self.backend.hold(node, tasks, done)
            self.written_to(node)

    def see(self, view: View) -> None:
        before, self._view = self._view.nodes, view
        for node in before | view.nodes:
            standing = view.nodes.get(node)
            if node in self.members and standing != before.get(node):
                state = self._use(node)
                state.contact.see(standing, self._loop.now)
                self._note_standing(state)
                self.changed = True
                if standing and not standing.share:
                    self._give_up_work(state)

    def tick(self) -> None:
        now = self._loop.now
        self.backend.tick()
        self._watch.tick(now)
        for state in list(self._watched.values()):
            while state.owed and now > next(iter(state.owed.values()))[1]:
                state.owed.popitem(last=False)
            if state.waiting:
                self._check(state, now)
            elif state.contact.due(now):
                self._probe(state)
            elif state.node not in self.shares:
                del self._watched[state.node]
        if self.idle:
            self._watch.rest()
        if now >= self._sweep_s and len(self.members) > SMALL_STORE_NODES:
            self._sweep_s = now + min(IDLE_LINK_S, GREETED_LINK_S) / 4
            for node, state in list(self.in_use.items()):
                if now > state.keep_until_s and node not in self._watched:
                    self._forget(state)

    # What the backend reports.

    def nodes_changed(self) -> None:
        nodes, known = self.backend.nodes, self.members
        self.members, self.changed = frozenset(nodes), True
        for state in [state for node, state in self.in_use.items() if node not in self.members]:
            self._forget(state)
        if len(nodes) <= GREETED_NODES:
            self._greet(node for node in nodes if node not in known)
        elif not known:
            self._ungreeted = self._rng.sample(nodes, len(nodes))
            self._greet_sample(SMALL_STORE_NODES)
        for node in self._view.nodes:
            if node in self.members:
                self._use(node)

    def written_to(self, node: str) -> None:
        state = self._watched[node] = self.in_use[node]
        if state.contact.connected and not state.probing:
            self._probe(state)

    def answered(self, node: str) -> None:
        state, now = self.in_use[node], self._loop.now
        self._watch.heard(state, now)
        state.probing = False
        if state.contact.answered(now):
            self._report(Healed(node))
        if not state.linked:
            state.linked, state.greeting, state.cause, state.turned_away = True, False, "", False
            self._note_standing(state)
            for task, (verdict, _) in state.owed.items():
                self._send_verdict(state, task, verdict)
            self._feed(state)

    def failed(self, node: str, cause: str, final: bool) -> None:
        self._fail(self.in_use[node], cause, final)
        self._report(Trouble(node, cause))

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None:
        state, step, now = self.in_use[batch.node], batch.step, self._loop.now
        self._watch.heard(state, now)
        if step is PUT or step is OFFER:
            state.writes.finished(batch, len(block_codes), now)
            state.crowded = codes.STORE_FULL in block_codes
        else:
            state.reads.finished(batch, block_codes.count(codes.HIT) if step is GET else 0, now)
        self._owner.finished(batch, block_codes, stamps)
        self._feed(state)

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        state, now = self.in_use[batch.node], self._loop.now
        self._watch.heard(state, now)
        state.reads.finished(batch, 0, now)
        self._owner.reached(batch, reach)
        self._feed(state)

    # Sending.

    def _use(self, node: str) -> NodeState:
        state = self.in_use.get(node)
        if state is None:
            reads, writes = (Lane(w, self._slice_bytes, self.most_blocks) for w in (False, True))
            contact = Contact(self._rank, self._rng)
            contact.see(self._view.nodes.get(node), self._loop.now)
            state = self.in_use[node] = NodeState(node, contact, reads, writes)
            self._note_standing(state)
        state.keep_until_s = self._loop.now + IDLE_LINK_S
        self._watched[node] = state
        return state

    def _greet(self, nodes: Iterable[str]) -> None:
        """Their answers tell `wait_ready` whether the store is up."""
        for node in nodes:
            if node in self.members and node not in self.in_use:
                state = self._use(node)
                state.greeting, state.keep_until_s = True, self._loop.now + GREETED_LINK_S
                state.contact.greet()
                self._note_standing(state)

    def _greet_sample(self, count: int) -> None:
        """Two more follow each that fails, so the sample grows only if half the store is down."""
        sample, self._ungreeted[-count:] = self._ungreeted[-count:], []
        self._greet(sample)

    def _feed(self, state: NodeState) -> None:
        reads, writes, questions = state.reads, state.writes, state.questions
        if not state.linked:
            wanted = state.owed or any(state.queues)
            if wanted and state.contact.connected and not state.probing:
                self._probe(state)
            return
        while questions and len(reads.flying) < MAX_BATCHES_IN_FLIGHT and not reads.unwanted:
            self._send(state, reads, questions.popitem(last=False)[0], moves=False)
        if reads.queued and not reads.unwanted:
            self._fill(state, reads, WINDOW_BATCHES * reads.batch_blocks)
        if writes.queued and not writes.unwanted:
            # Reloads go first, but offloads are never stopped altogether.
            yields = reads.flying_slices or state.crowded
            window = writes.batch_blocks // 4 if yields else WINDOW_BATCHES * writes.batch_blocks
            self._fill(state, writes, window or 1)

    def _fill(self, state: NodeState, lane: Lane, window: int) -> None:
        while (
            lane.queued and lane.flying_slices < window and len(lane.flying) < MAX_BATCHES_IN_FLIGHT
        ):
            self._send(state, lane, lane.take(), moves=True)

    def _send(self, state: NodeState, lane: Lane, batch: Batch, moves: bool) -> None:
        self._expect_answer(state)
        state.sent_s = self._loop.now
        lane.sent(batch, len(batch.positions) if moves else 0, self._loop.now)
        self.backend.send(batch)

    def _send_verdict(self, state: NodeState, task: Task, verdict: bytes) -> None:
        self.backend.settle(state.node, task, verdict, partial(self._acknowledged, state, task))

    def _acknowledged(self, state: NodeState, task: Task) -> None:
        self._watch.heard(state, self._loop.now)
        state.owed.pop(task, None)

    def _probe(self, state: NodeState) -> None:
        self._expect_answer(state)
        state.probing, state.pinged_s = True, self._loop.now
        self.backend.probe(state.node)

    def _expect_answer(self, state: NodeState) -> None:
        if not state.waiting:
            state.heard_s = self._loop.now

    # Giving up.

    def _check(self, state: NodeState, now: float) -> None:
        dialling = not (state.linked or state.reads.flying or state.writes.flying)
        if dialling and self.backend.looking_up(state.node):
            return self._wait_for_name(state, now)
        diagnosis = self._watch.examine(state, now)
        if diagnosis.silence:
            # Where all is slow, one silence may be bad luck. The next probe will tell.
            doubtful = diagnosis.congested and state.contact.connected
            self._fail(state, diagnosis.silence, final=False)
            if not doubtful:
                self._report(Trouble(state.node, diagnosis.silence))
            return
        if diagnosis.ping:
            self._probe(state)
        if stalled := diagnosis.stalled:
            log.info("a link to store node %s has stopped moving, and is closed", state.node)
            self._lose(
                self._unqueue([stalled.queued]) + self._cut(state, next(iter(stalled.flying)))
            )
        for lane in (state.reads, state.writes):
            if lane.overdue(now):
                self._lose(self._cut(state, next(iter(lane.flying))))
        if diagnosis.slowness:
            self._report(Trouble(state.node, diagnosis.slowness, slow=True))
        self._feed(state)

    def _wait_for_name(self, state: NodeState, now: float) -> None:
        """A look-up may take as long as it does for any program, but no operation waits it out."""
        state.heard_s = now
        if state.contact.connected and now - state.pinged_s > SHORTEST_TIMEOUT_S:
            state.contact.failed(now)
            self._note_standing(state)
            self._lose(self._unqueue(state.queues))

    def _cut(self, state: NodeState, batch: Batch) -> list[Batch]:
        """Close one link, for which the node is not blamed."""
        batches = self.backend.cut(batch)
        state.linked = False
        if state.probing:
            self._probe(state)
        for lost in batches:
            (state.writes if lost in state.writes.flying else state.reads).lost(lost)
        return batches

    def _give_up_work(self, state: NodeState) -> None:
        """The replica has stopped using the node, so no operation waits for it any longer."""
        flying = [*state.reads.flying, *state.writes.flying]
        self._lose(self._unqueue(state.queues) + [b for b in flying if self.withdraw(b, 0.05)])

    def _fail(self, state: NodeState, cause: str, final: bool) -> None:
        if state.linked:
            log.info("the links to store node %s are closed: %s", state.node, cause)
        if state.greeting:
            self._greet_sample(2)
        state.cause, state.turned_away, state.greeting = cause, final, False
        state.contact.failed(self._loop.now)
        self._watched[state.node] = state
        self._note_standing(state)
        self._drop_links(state)

    def _forget(self, state: NodeState) -> None:
        del self.in_use[state.node]
        self._watched.pop(state.node, None)
        self.shares.pop(state.node, None)
        self._drop_links(state)

    def _drop_links(self, state: NodeState) -> None:
        self.backend.reset(state.node)
        state.linked = state.probing = False
        batches = self._unqueue(state.queues)
        for lane in (state.reads, state.writes):
            for batch in list(lane.flying):
                lane.lost(batch)
                batches.append(batch)
        self._lose(batches)

    @staticmethod
    def _unqueue(queues: Iterable[dict[Batch, None]]) -> list[Batch]:
        batches: list[Batch] = []
        for queue in queues:
            batches += queue
            queue.clear()
        return batches

    def _lose(self, batches: list[Batch]) -> None:
        for batch in batches:
            self._owner.lost(batch)

    def _note_standing(self, state: NodeState) -> None:
        contact, before = state.contact, (self.shares.get(state.node), state.shown)
        if contact.connected and contact.share == FULL_SHARE:
            self.shares.pop(state.node, None)
        else:
            shares = (contact.read_share, contact.share)
            self.shares[state.node] = shares if contact.connected else (0, 0)
        state.shown = (state.greeting, state.cause)
        self.changed |= before != (self.shares.get(state.node), state.shown)
