"""The queues between operations and store nodes.

Each node has its own queues and windows, so a sick node delays only its own blocks, and only
until its first timeout. Nothing is retried.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from kvpact import codes
from kvpact.backends.base import (
    CLAIM,
    GET,
    LOOKUP,
    NOTES_BYTES,
    PUT,
    Batch,
    Context,
    Slots,
    Step,
    Task,
)
from kvpact.backends.opener import open_backend
from kvpact.health.tracker import FULL_SHARE, Contact, Healed, Trouble, View
from kvpact.wire.handshake import Network
from kvpact.wire.store_messages import MAX_BATCH_BLOCKS
from kvpact.wire.transfer import ZERO_COPY_BYTES

TIMEOUT_S = 0.5  # without progress
PROGRESS_BYTES = 64 << 10  # less than this is a trickle, and no progress
BATCH_BYTES = 16 << 20
COPIED_BATCH_BYTES = 1 << 20  # a node's loop copies small slices, while its other clients wait
MAX_BATCH_EXTENTS = 4096
WINDOW_BATCHES = 2
MAX_BATCHES_IN_FLIGHT = 256
MAX_CLAIM_ATTEMPTS = 50
MAX_OWED_VERDICTS = 64  # for one node; past that its oldest writes expire, and miss


@dataclass(slots=True)
class NodeState:
    contact: Contact
    reads: deque[deque[Batch]] = field(default_factory=deque)  # operations take turns
    writes: deque[Batch] = field(default_factory=deque)  # in order, so a later write wins
    flying: set[Batch] = field(default_factory=set)
    owed: deque[tuple[Task, bytes]] = field(default_factory=lambda: deque(maxlen=MAX_OWED_VERDICTS))
    blocks_reading: int = 0
    blocks_writing: int = 0
    crowded: bool = False  # the node had no room, so it gets one batch at a time
    probing: bool = False
    waited_from_s: float = 0.0
    progress: int | None = None
    cause: str = ""  # of the last failure, while it lasts
    turned_away: bool = False


class NodeTrouble(NamedTuple):
    share: float  # of its offloads that the node is sent
    cause: str  # empty while it is coming up
    final: bool  # trying again cannot help


class Dispatcher:
    def __init__(
        self,
        store: str,
        rank: int,
        network: Network,
        slots: Slots,
        on_done: Callable[[Task], None],
        on_health: Callable[[Trouble | Healed], None],
        notes: memoryview | None = None,
    ) -> None:
        self.nodes: dict[str, NodeState] = {}
        self.changed = True  # some node's standing has, since the owner last cleared this
        self._rank = rank
        self._loop = network.loop
        self._on_done = on_done
        self._on_health = on_health
        self._rng = Random()
        self._view = View({})
        self._all_well = False
        batch_bytes = COPIED_BATCH_BYTES if slots.slice_bytes < ZERO_COPY_BYTES else BATCH_BYTES
        fit = min(batch_bytes // slots.slice_bytes, MAX_BATCH_EXTENTS // len(slots.spans))
        self._batch_blocks = max(1, min(fit, MAX_BATCH_BLOCKS))
        self._window_blocks = WINDOW_BATCHES * self._batch_blocks
        self._cancelled: dict[Task, float] = {}
        notes = memoryview(bytearray(NOTES_BYTES)) if notes is None else notes
        self.backend = open_backend(store, Context(network, slots, self, notes))
        self.nodes_changed()

    @property
    def idle(self) -> bool:
        return self._all_well and not any(n.flying or n.probing for n in self.nodes.values())

    @property
    def owes(self) -> bool:
        """Whether a node that is reachable has yet to acknowledge a verdict."""
        return any(n.probing and n.contact.connected for n in self.nodes.values())

    def troubles(self) -> dict[str, NodeTrouble]:
        """The nodes that are not sent all their blocks."""
        return {
            node: NodeTrouble(share, state.cause, state.turned_away)
            for node, state in self.nodes.items()
            if (share := state.contact.connected * state.contact.share / FULL_SHARE) < 1
        }

    def decided(self, task: Task) -> None:
        """The task's operation has ended, with a verdict or without."""

    def start(self, task: Task, step: Step) -> None:
        """Ends in `on_done`, with a code for each block, once nothing touches the task's slots."""
        groups: defaultdict[str, list[int]] = defaultdict(list)
        if self.nodes:
            for position, node in enumerate(self.backend.route(task)):
                groups[node].append(position)
        if step is CLAIM:
            # Rivals meet on the first block's node, so that they do not each win some nodes.
            task.unclaimed = {node: groups.pop(node) for node in list(groups)[1:]}
        self._start_groups(task, step, groups)

    def _start_groups(self, task: Task, step: Step, groups: dict[str, list[int]]) -> None:
        task.batches += 1
        for node, positions in groups.items():
            if (state := self.nodes.get(node)) is None:
                continue
            if not self._all_well:
                share = state.contact.share if state.contact.connected else 0
                positions = [p for p in positions if task.hashes[p] >> 56 < share]
            self._enqueue(state, task, node, step, positions)
            self._feed(state)
        self._retire(task)

    def cancel(self, task: Task) -> None:
        task.cancelled = True
        self._cancelled[task] = self._loop.now
        for state in self.nodes.values():
            dropped = [batch for batch in state.writes if batch.task is task]
            if dropped:
                state.writes = deque(batch for batch in state.writes if batch.task is not task)
            for turn in [turn for turn in state.reads if turn[0].task is task]:
                state.reads.remove(turn)
                dropped += turn
            for _ in dropped:
                self._retire(task)

    def settle(self, task: Task, verdict: bytes) -> None:
        """A node whose link is down is told when it next answers."""
        for node in task.nodes:
            if (state := self.nodes.get(node)) is None:
                continue
            if state.contact.connected:
                self.backend.settle(node, task, verdict)
            else:
                state.owed.append((task, verdict))

    def flush_nodes(self) -> None:
        """Ask every node for a round trip, after which `probing` is false."""
        for node, state in self.nodes.items():
            if state.contact.connected:
                self._probe(node, state)

    def see(self, view: View) -> None:
        if view != self._view:
            self._view = view
            for node, state in self.nodes.items():
                state.contact.see(view.nodes.get(node), self._loop.now)
                if not state.contact.share:
                    self._fail(self._unqueue(state))
            self._note_change()

    def tick(self) -> None:
        now = self._loop.now
        for node, state in list(self.nodes.items()):
            if state.flying or state.probing:
                self._check_progress(node, state, now)
            elif not self._all_well and state.contact.due(now):
                self._probe(node, state)

    def nodes_changed(self) -> None:
        current = set(self.backend.nodes)
        for node in self.nodes.keys() - current:
            self._drop_links(node, self.nodes.pop(node))
        for node in current - self.nodes.keys():
            state = self.nodes[node] = NodeState(Contact(self._rank, self._rng))
            state.contact.see(self._view.nodes.get(node), self._loop.now)
        self._note_change()

    def answered(self, node: str) -> None:
        state = self.nodes[node]
        state.probing, state.cause, state.turned_away = False, "", False
        if state.contact.answered(self._loop.now):
            self._on_health(Healed(node))
        while state.owed:
            self.backend.settle(node, *state.owed.popleft())
        self._note_change()

    def failed(self, node: str, cause: str, final: bool) -> None:
        state = self.nodes[node]
        state.cause, state.turned_away = cause, final
        state.contact.failed(self._loop.now)
        self._note_change()
        self._drop_links(node, state)
        self._on_health(Trouble(node, cause))

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None:
        state, task, step = self.nodes[batch.node], batch.task, batch.step
        state.flying.remove(batch)
        state.waited_from_s, state.progress = self._loop.now, None
        task_codes = task.codes
        for position, code in zip(batch.positions, block_codes, strict=True):
            task_codes[position] = code
        if step is PUT:
            state.blocks_writing -= len(block_codes)
            state.crowded = codes.STORE_FULL in block_codes
        elif step is not LOOKUP:
            task_stamps = task.stamps
            for position, stamp in zip(batch.positions, stamps, strict=True):
                task_stamps[position] = stamp
        if step is GET:
            state.blocks_reading -= len(block_codes)
        if step is CLAIM:
            self._after_claim(state, batch, block_codes)
        elif codes.RIVAL_WRITE in block_codes:
            task.patient = False  # one wait for each operation, not one for each batch
        self._retire(task)
        self._feed(state)

    def _after_claim(self, state: NodeState, batch: Batch, block_codes: bytes) -> None:
        task, answers = batch.task, list(zip(batch.positions, block_codes, strict=True))
        if task.cancelled:
            return
        wanted = [position for position, code in answers if code == codes.STAGED]
        self._enqueue(state, task, batch.node, PUT, wanted)
        if task.unclaimed and codes.RIVAL_WRITE not in block_codes:
            self._claim_rest(task)
        if batch.attempts < MAX_CLAIM_ATTEMPTS:
            contested = [position for position, code in answers if code == codes.RIVAL_WRITE]
            self._enqueue(state, task, batch.node, CLAIM, contested, batch.attempts + 1)

    def _claim_rest(self, task: Task) -> None:
        groups, task.unclaimed = task.unclaimed, {}
        self._start_groups(task, CLAIM, groups)

    def _enqueue(
        self,
        state: NodeState,
        task: Task,
        node: str,
        step: Step,
        positions: list[int],
        attempts: int = 0,
    ) -> None:
        size = self._batch_blocks if step in (PUT, GET) else MAX_BATCH_BLOCKS
        batches = [
            Batch(task, node, step, positions[start : start + size], attempts)
            for start in range(0, len(positions), size)
        ]
        task.batches += len(batches)
        if step is PUT:
            state.writes += batches
        elif batches and step is GET:
            state.reads.append(deque(batches))
        elif batches:
            state.reads.appendleft(deque(batches))

    def _feed(self, state: NodeState) -> None:
        reads, writes, window = state.reads, state.writes, self._window_blocks
        flying = state.flying
        while reads and len(flying) < MAX_BATCHES_IN_FLIGHT:
            turn = reads[0]
            if turn[0].step is GET:
                if state.blocks_reading >= window:
                    break
                state.blocks_reading += len(turn[0].positions)
            self._send(state, turn.popleft())
            if turn:
                reads.rotate(-1)
            else:
                reads.popleft()
        if state.blocks_reading or state.crowded:
            window = 1  # reloads go first
        while writes and state.blocks_writing < window and len(flying) < MAX_BATCHES_IN_FLIGHT:
            state.blocks_writing += len(writes[0].positions)
            self._send(state, writes.popleft())

    def _send(self, state: NodeState, batch: Batch) -> None:
        if not state.flying:
            state.waited_from_s, state.progress = self._loop.now, None
        state.flying.add(batch)
        if batch.task.offload:
            batch.task.nodes.add(batch.node)
        self.backend.send(batch)

    def _probe(self, node: str, state: NodeState) -> None:
        state.probing, state.waited_from_s, state.progress = True, self._loop.now, None
        self.backend.probe(node)

    def _check_progress(self, node: str, state: NodeState, now: float) -> None:
        waited_s = now - state.waited_from_s
        if state.flying and waited_s > TIMEOUT_S / 10:
            progress = self.backend.progress(node)
            if state.progress is None:
                state.progress = progress
            elif progress - state.progress >= PROGRESS_BYTES:
                state.waited_from_s, state.progress, waited_s = now, progress, 0
        if waited_s > TIMEOUT_S:
            self.failed(node, f"no answer for {TIMEOUT_S:g} s", final=False)
        elif self._cancelled and any(
            now - self._cancelled.get(batch.task, now) > TIMEOUT_S for batch in state.flying
        ):
            self.failed(node, "too slow to give back a cancelled operation's slots", final=False)

    def _drop_links(self, node: str, state: NodeState) -> None:
        self.backend.reset(node)
        batches = [*state.flying, *self._unqueue(state)]
        state.flying.clear()
        state.blocks_reading = state.blocks_writing = 0
        state.probing = False
        self._fail(batches)

    @staticmethod
    def _unqueue(state: NodeState) -> list[Batch]:
        batches = [*state.writes, *(batch for turn in state.reads for batch in turn)]
        state.writes.clear()
        state.reads.clear()
        return batches

    def _fail(self, batches: list[Batch]) -> None:
        for batch in batches:
            for position in batch.positions:
                batch.task.codes[position] = codes.NODE_UNHEALTHY
            self._retire(batch.task)

    def _retire(self, task: Task) -> None:
        task.batches -= 1
        if not task.batches and task.unclaimed and not task.cancelled:
            self._claim_rest(task)
        elif not task.batches:
            self._cancelled.pop(task, None)
            self._on_done(task)

    def _note_change(self) -> None:
        self.changed = True
        contacts = [state.contact for state in self.nodes.values()]
        self._all_well = all(c.connected and c.share == FULL_SHARE for c in contacts)
