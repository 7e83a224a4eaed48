"""From an operation's blocks to batches on their nodes, and from the answers to one vote.

The dispatcher routes whole runs, admits them by their node's health, and takes an `if_absent`
offload through its claim. `Nodes` queues, sends and times out the batches.
"""

from array import array
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import compress

from kvpact import codes
from kvpact.backends.base import (
    CLAIM,
    GET,
    LOOKUP,
    MAX_CLAIM_ATTEMPTS,
    NOTES_BYTES,
    OFFER,
    PUT,
    WALK,
    Batch,
    Slots,
    Step,
    Task,
)
from kvpact.chains import owner
from kvpact.executor.holds import Holds
from kvpact.executor.nodes import Nodes, NodeTrouble
from kvpact.executor.offload_order import OffloadOrder
from kvpact.executor.stalls import STILL_S, grace_s
from kvpact.health.tracker import Healed, Trouble, View, admits
from kvpact.identity import ID_BYTES
from kvpact.store_option.opener import open_backend
from kvpact.wire.links import Network
from kvpact.wire.store_messages import (
    MAX_BATCH_BLOCKS,
    MAX_DESCRIPTION_CHARACTERS,
    Identify,
    Part,
    Reach,
)

RIVAL_PATIENCE_S = 1.5  # from an offload's start; one rival after another could hold it for ever
STALLED_S = 0.05
REVIEW_S = 0.25  # between looks at all open offloads
OFFER_BYTES = 1 << 20  # more than this takes longer to send than a claim does to answer
WINS_BEFORE_OFFERS = 32  # so at most one offload in 33 sends slices that are not wanted

_NO_PART = Part(0, 0, 1)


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
        self._loop = network.loop
        self._pool = slots
        self._on_done = on_done
        self._order = OffloadOrder()
        self._holds = Holds()
        self._walks: dict[Batch, Callable[[Reach | None], None]] = {}
        self._identity: Identify | None = None
        self._review_s = 0.0
        self._claims_won = 0  # in a row, for placed blocks
        notes = memoryview(bytearray(NOTES_BYTES)) if notes is None else notes
        self._nodes = Nodes(
            partial(open_backend, store), rank, network, slots, notes, self, on_health
        )
        self.backend = self._nodes.backend
        self._offer_blocks = min(OFFER_BYTES // slots.slice_bytes, self._nodes.most_blocks)

    # The store's state.

    @property
    def members(self) -> frozenset[str]:
        return self._nodes.members

    @property
    def changed(self) -> bool:
        """Whether `troubles` or `members` has, since the caller last cleared this."""
        return self._nodes.changed

    @changed.setter
    def changed(self, changed: bool) -> None:
        self._nodes.changed = changed

    @property
    def idle(self) -> bool:
        """Whether `tick` can wait."""
        return self._nodes.idle and not self._holds.tasks

    @property
    def owes(self) -> bool:
        """Whether a node that is reachable has yet to acknowledge a verdict."""
        return self._nodes.owes

    def troubles(self) -> dict[str, NodeTrouble]:
        """The nodes that are not sent all their blocks, or are still being greeted."""
        return self._nodes.troubles()

    def usable(self, place: int) -> bool:
        """Whether an offload to the place would be sent now."""
        return self._home(place, offload=True) is not None

    def defers(self, place: int) -> bool:
        """Whether the place's node is being dialled, or has put off a walk for a verdict."""
        node = self._home(place, offload=False)
        return node is not None and self._nodes.defers(node)

    def see(self, view: View) -> None:
        self._nodes.see(view)

    def tick(self) -> None:
        now = self._loop.now
        self._nodes.tick()
        if now >= self._review_s:
            self._review_s = now + REVIEW_S
            for node, tasks in self._holds.due(now).items():
                self._nodes.hold(node, tasks, partial(self._holds.answered, node, tasks, now))

    # A task's life.

    def identify(self, identity: bytes, generation: bytes, description: str) -> None:
        """What the nodes are told of the tasks and walks that start from now on."""
        self._identity = Identify(identity, generation, description[:MAX_DESCRIPTION_CHARACTERS])

    def start(self, task: Task, step: Step) -> None:
        """Ends in `on_done`, with a code for each block, once nothing touches the task's slots."""
        task.pool, task.identity = task.pool or self._pool, self._identity
        task.started_s, task.if_absent = self._loop.now, step is CLAIM
        unrouted = Batch(task, "", step, ())  # stands for the task's batches until it has them
        task.batches[unrouted] = None
        if task.offload and not task.placed:
            self._order.enter(task, partial(self._route, unrouted))
        else:
            self._route(unrouted)

    def follow(self, task: Task) -> None:
        """In place of `start`, where another rank sends an offload's slices. This rank moves
        nothing, but can give the nodes the verdict."""
        if self.backend.owners:
            task.nodes = self._group(task, shares={})

    def cancel(self, task: Task, age_s: float = 0.0) -> None:
        """Hasten `on_done`. The blocks that have no answer yet fail, and no node is blamed."""
        task.cancelled = True
        task.unclaimed.clear()
        for batch in list(task.batches):
            if not batch.node:  # it has been waiting for an earlier offload of one of its keys
                task.codes[:] = codes.whole(codes.RIVAL_WRITE) * len(task.codes)
            if self._nodes.withdraw(batch, grace_s(age_s)):
                self.lost(batch)

    def stalled(self, task: Task) -> bool:
        """Whether all that is left of the task waits on nodes that have lately sent nothing."""
        in_use = self._nodes.in_use
        since_s = self._loop.now - (STILL_S if task.offload else STALLED_S)
        states = [in_use.get(batch.node) for batch in task.batches if batch not in task.unclaimed]
        return bool(states) and all(s and s.waiting and s.heard_s < since_s for s in states)

    def standing_still(self, tasks: Iterable[Task]) -> list[Task]:
        """Those whose lanes have all stopped moving, or that wait for an offload which has."""
        still = [task for task in tasks if self._is_still(task)]
        return still + self._order.held_up(self._is_still)

    def _is_still(self, task: Task) -> bool:
        sent = [batch for batch in task.batches if batch.node and batch not in task.unclaimed]
        since_s = self._loop.now - STILL_S
        # A claim that is being made again waits for a rival, however briskly its node answers.
        return bool(sent) and all(b.attempts or self._nodes.moved_s(b) < since_s for b in sent)

    def settle(self, task: Task, verdict: bytes) -> None:
        """Give an offload's verdict to its nodes, now or once they can be reached."""
        for node in task.nodes:
            self._nodes.settle(node, task, verdict)

    def decided(self, task: Task) -> None:
        """The task's operation has ended, with a verdict or without."""
        if task.offload:
            self._holds.tasks.pop(task, None)
            self._order.decided(task)

    def walk(self, place: int, ids: bytes, done: Callable[[Reach | None], None]) -> None:
        """Ask the place's node how far the chain goes there. None means that it cannot say."""
        node = self._home(place, offload=False)
        if node is None:
            return done(None)
        count = len(ids) // ID_BYTES
        task = Task(0, _NO_PART, ids, array("Q"), (), None, bytearray(), array("Q"), placed=True)
        task.runs, task.map_version = [(place, 0, count)], self.backend.version
        task.identity = self._identity
        batch = Batch(task, node, WALK, range(count))
        task.batches[batch] = None
        self._walks[batch] = done
        self._nodes.submit(batch)

    # How batches end. One that is not among its task's batches has been given up already.

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None:
        task, step = batch.task, batch.step
        if batch not in task.batches:
            return
        _put_at(task.codes, batch.positions, block_codes)
        if step is not PUT and step is not LOOKUP:
            _put_at(task.stamps, batch.positions, array("Q", stamps))
        if (step is PUT or step is OFFER) and (
            codes.STAGED in block_codes or codes.STORED in block_codes
        ):
            self._holds.staged(task, batch.node, self._loop.now)
        if step is CLAIM or step is OFFER:
            self._after_claim(batch, block_codes)
        elif codes.RIVAL_WRITE in block_codes:
            task.patient = False  # one wait for each operation, not one for each batch
        self._end(batch)

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        if done := self._walks.pop(batch, None):
            batch.task.batches.clear()
            done(reach)

    def lost(self, batch: Batch) -> None:
        if batch.step is WALK:
            self.reached(batch, None)
        elif batch in batch.task.batches:
            failed = codes.whole(codes.NODE_UNHEALTHY) * len(batch.positions)
            _put_at(batch.task.codes, batch.positions, failed)
            self._end(batch)

    def _end(self, batch: Batch) -> None:
        task = batch.task
        del task.batches[batch]
        if not task.batches:
            if task.held_s:
                self._holds.withdraw_doubtful(task, self._loop.now)
            self._on_done(task)
        elif len(task.batches) == len(task.unclaimed):  # the first node will say no more
            self._claim_rest(task)

    # Routing.

    def _home(self, place: int, offload: bool) -> str | None:
        if not (owners := self.backend.owners):
            return None
        node = owner(owners, place)
        shares = self._nodes.shares.get(node)
        return node if shares is None or admits(shares[offload], place) else None

    def _route(self, unrouted: Batch) -> None:
        task, step = unrouted.task, unrouted.step
        if task.cancelled:
            return
        task.map_version = self.backend.version
        groups = self._group(task, self._nodes.shares) if self.backend.owners else {}
        if step is CLAIM and self._worth_offering(task):
            step = OFFER
        if task.offload:
            task.nodes = groups
        for index, (node, positions) in enumerate(groups.items()):
            # Rivals meet on the first block's node, so that they do not each win some nodes.
            self._add(task, node, step, positions, later=unrouted.step is CLAIM and index > 0)
        self._end(unrouted)

    def _group(self, task: Task, shares: dict[str, tuple[int, int]]) -> dict[str, Sequence[int]]:
        """The positions that each node is to get. Those that its share leaves out are in none."""
        owners, offload = self.backend.owners, task.offload is not None
        count = len(owners)
        groups: dict[str, Sequence[int]] = {}
        if not task.runs:
            lists = defaultdict[str, list[int]](list)
            for position, place in enumerate(self.backend.places(task)):
                lists[owners[place % count]].append(position)
            for node, positions in lists.items():
                if share := shares.get(node):
                    positions = [p for p in positions if admits(share[offload], task.hashes[p])]
                if positions:
                    groups[node] = positions
        for place, start, stop in task.runs:
            node = owner(owners, place)
            if (share := shares.get(node)) and not admits(share[offload], place):
                continue
            earlier = groups.get(node)
            if earlier is None:
                groups[node] = range(start, stop)
            elif isinstance(earlier, list):
                earlier += range(start, stop)
            else:
                groups[node] = [*earlier, *range(start, stop)]
        return groups

    def _add(
        self,
        task: Task,
        node: str,
        step: Step,
        positions: Sequence[int],
        attempts: int = 0,
        later: bool = False,
    ) -> None:
        # A lane cuts slices into batches when it sends them, by its speed then.
        size = len(task.codes) if step is GET or step is PUT else MAX_BATCH_BLOCKS
        for start in range(0, len(positions), size):
            batch = Batch(task, node, step, positions[start : start + size], attempts)
            task.batches[batch] = None
            if later:
                task.unclaimed.append(batch)
            else:
                self._submit(batch)

    def _submit(self, batch: Batch) -> None:
        """Its node may have left, or fallen sick, since the task was routed."""
        node, shares = batch.node, self._nodes.shares
        if node in self._nodes.members and (node not in shares or shares[node][0]):
            self._nodes.submit(batch)
        else:
            self.lost(batch)

    # Claims.

    def _worth_offering(self, task: Task) -> bool:
        """A match has just found placed blocks absent, so unless replicas are racing for them,
        their claim is won. It can then go with the slices, which saves a round trip."""
        small = task.placed and len(task.codes) <= self._offer_blocks
        return small and self.backend.offers and self._claims_won >= WINS_BEFORE_OFFERS

    def _after_claim(self, batch: Batch, block_codes: bytes) -> None:
        task, node, contested = batch.task, batch.node, codes.RIVAL_WRITE in block_codes
        if batch.step is CLAIM and codes.STAGED in block_codes:
            wanted = _with_code(batch, block_codes, codes.STAGED)
            if task.cancelled:
                _put_at(task.codes, wanted, codes.whole(codes.CANCELLED) * len(wanted))
            else:
                self._add(task, node, PUT, wanted)
        if task.placed:
            won = not contested and codes.HIT not in block_codes
            self._claims_won = self._claims_won + 1 if won else 0
        in_time = self._loop.now - task.started_s < RIVAL_PATIENCE_S
        if not contested:
            self._claim_rest(task)
        elif in_time and batch.attempts < MAX_CLAIM_ATTEMPTS and not task.cancelled:
            again = _with_code(batch, block_codes, codes.RIVAL_WRITE)
            self._add(task, node, CLAIM, again, batch.attempts + 1)

    def _claim_rest(self, task: Task) -> None:
        batches, task.unclaimed = task.unclaimed, []
        for batch in batches:
            if batch in task.batches:
                self._submit(batch)


def _with_code(batch: Batch, block_codes: bytes, code: int) -> Sequence[int]:
    if block_codes.count(code) == len(block_codes):
        return batch.positions
    return list(compress(batch.positions, map(code.__eq__, block_codes)))


def _put_at(
    target: "bytearray | array[int]", positions: Sequence[int], values: "bytes | array[int]"
) -> None:
    if positions and positions[-1] - positions[0] + 1 == len(positions):
        target[positions[0] : positions[-1] + 1] = values  # type: ignore[assignment]
    else:
        deque(map(target.__setitem__, positions, values), maxlen=0)
