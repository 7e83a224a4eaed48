"""From a task's blocks to batches on their nodes, and from the answers to one code a block.

It leaves out the blocks of nodes that are sick or recovering, and takes an `if_absent` offload
through its claims. It keeps no time: `Operations` decides when a task has had long enough.

An offload that meets a rival waits for the rival's verdict. So that no two wait for each other,
all claim one node after another, in the order of the nodes' addresses.
"""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import compress

from kvpact import codes
from kvpact.backends.base import (
    CLAIM,
    GET,
    LOOKUP,
    NOTES_BYTES,
    OFFER,
    PUT,
    WALK,
    Batch,
    Slots,
    Step,
    Stretch,
    Task,
    pick,
    put_at,
)
from kvpact.chains import NO_MAP, Groups, owner
from kvpact.executor.matching.past_homes import PastHomes
from kvpact.executor.transfer.holds import Holds
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.health.tracker import Healed, Trouble, admits
from kvpact.identity import ID_BYTES
from kvpact.ipc.table import Table
from kvpact.sizes import MAX_KEYS
from kvpact.store_option.opener import open_backend
from kvpact.timing import (
    HEARTBEAT_S,
    LONGEST_WAIT_S,
    NODE_SILENCE_S,
    QUIET_S,
    SHORT_WAIT_S,
    STILL_S,
    TICK_S,
)
from kvpact.wire.links import Network
from kvpact.wire.store_messages import (
    MAX_BATCH_BLOCKS,
    MAX_DESCRIPTION_CHARACTERS,
    Identify,
    Part,
    Reach,
)

WINS_BEFORE_OFFERS = 32  # so at most one offload in 33 sends slices that are not wanted
RECENT_OFFLOADS, FLOODED_SHARE = 16, 1 / 3  # if nodes shed more, the whole store is overloaded
MAX_AWAY = 8  # nodes that a match names to its scheduler

_NO_PART = Part(0, 0, 1)
_Answered = Callable[[Reach | None], None]


class Transfers:
    def __init__(
        self,
        store: str,
        rank: int,
        network: Network,
        slots: Slots,
        on_done: Callable[[Task], None],
        on_health: Callable[[Trouble | Healed], None],
        on_told: Callable[[int], object],
        offloads: Table,
        notes: memoryview | None = None,
        scheduler: int = 0,
    ) -> None:
        self._loop, self._clock = network.loop, network.clock
        self._pool = slots
        self._on_done = on_done
        self._holds = Holds(network.clock)
        self._walks: dict[Batch, _Answered] = {}
        self._questions: dict[_Answered, Batch] = {}  # the reverse
        self._awaiting_map: list[Batch] = []
        self._past_homes: PastHomes | None = None
        self._identity: Identify | None = None
        self._shed_share = 0.0  # of the recent offloads
        self._claims_won = 0  # in a row, for placed blocks
        notes = memoryview(bytearray(NOTES_BYTES)) if notes is None else notes
        self.nodes = Nodes(
            partial(open_backend, store), rank, network, slots, notes, scheduler, self, on_health
        )
        self.backend = self.nodes.backend
        self.verdicts = Verdicts(offloads, self.nodes, self._loop, on_told)

    @property
    def idle(self) -> bool:
        """Whether `tick` can wait."""
        busy = self._holds.tasks or self._awaiting_map
        return self.nodes.idle and self.verdicts.idle and not busy

    def tick(self, verdicts_can_come: bool) -> None:
        """A replica that cannot reach verdicts holds no writes, so that others may write them."""
        self.verdicts.tick()
        self.nodes.tick(alone=not verdicts_can_come, owes_unsent=not self.verdicts.idle)
        waiting, self._awaiting_map = self._awaiting_map, []
        for unrouted in waiting:
            if unrouted in unrouted.task.batches:
                self._start_batches(unrouted)
        if verdicts_can_come:
            for node, tasks in self._holds.due().items():
                self._hold(node, tasks)

    def _hold(self, node: str, tasks: list[Task]) -> None:
        for task in tasks:
            self.moved_s(task)
        self.nodes.hold(node, tasks, partial(self._holds.answered, node, tasks, self._clock()))

    def identify(self, identity: bytes, generation: bytes, description: str, parts: bytes) -> None:
        """What the nodes are told of the tasks and walks that start from now on."""
        description = description[:MAX_DESCRIPTION_CHARACTERS]
        self._identity = Identify(identity, generation, description, parts)

    # The store as a walk sees it.

    @property
    def owners(self) -> Sequence[str]:
        return self.backend.owners

    @property
    def groups(self) -> Groups:
        return self.backend.groups

    @property
    def past_homes(self) -> PastHomes | None:
        maps, known = self.backend.maps, self._past_homes
        if maps and not (known and known.owners is self.owners):
            self._past_homes = PastHomes(self.owners, maps.since, self.groups)
        return self._past_homes

    @property
    def node_count(self) -> int:
        return len(self.nodes.members)

    @property
    def away(self) -> tuple[int, ...]:
        """The value of `Tail.away`.

        A scheduler can work out a run's second home only if it knows which entries of the table
        belong to one node. So this is empty unless each node has a single entry, as in a fixed
        list.
        """
        owners, troubled = self.backend.owners, self.nodes.shares
        if not troubled or not len(owners) == self.node_count == self.groups.entries:
            return ()
        away = [entry for entry, node in enumerate(owners) if node in troubled]
        return tuple(away) if len(away) <= MAX_AWAY else ()

    @property
    def stops_at_gaps(self) -> bool:
        return not self.backend.grants_turns

    def usable(self, place: int) -> bool:
        """Whether an offload to the place would be sent now."""
        return self._home(place, offload=True) is not None

    def walk(self, place: int, ids: bytes, successors: bytes, answered: _Answered) -> None:
        """Ask the place's node which of the blocks it holds. None means that it cannot say."""
        if (node := self._home(place, offload=False)) is None:
            return answered(None)
        task = Task(0, _NO_PART, ids, array("Q"), (), None, bytearray(), array("Q"), placed=True)
        task.successors, task.identity = successors, self._identity
        self._note_tenures(task, [node])
        batch = Batch(task, node, WALK, range(len(ids) // ID_BYTES))
        self._walks[batch], self._questions[answered] = answered, batch
        self.nodes.submit(batch)

    def withdraw(self, answered: _Answered) -> None:
        """A question that has been sent goes on counting towards its node's limit."""
        if batch := self._questions.pop(answered, None):
            del self._walks[batch]
            self.nodes.unqueue(batch)

    # A task's life.

    def route(self, task: Task) -> None:
        """For an offload that another rank sends, so that this one can give the verdict too."""
        if self.backend.owners:
            task.nodes, task.sent_by_twin = self._group(task, shares={}), True
            self.verdicts.enter(task)

    def start(self, task: Task, step: Step) -> None:
        """Ends in `on_done`, with a code for each block, once nothing writes to its slots."""
        task.pool, task.identity = task.pool or self._pool, self._identity
        task.if_absent, task.flooded = step is CLAIM, self._shed_share > FLOODED_SHARE
        if task.offload:
            self._shed_share *= 1 - 1 / RECENT_OFFLOADS
        unrouted = Batch(task, "", step, range(len(task.codes)))  # until it has all its batches
        task.batches[unrouted] = None
        self._start_batches(unrouted)

    def _start_batches(self, unrouted: Batch) -> None:
        task, step, maps = unrouted.task, unrouted.step, self.backend.maps
        if maps and task.map_ids and maps.awaits(task.map_ids):  # the match's rank was ahead
            return self._awaiting_map.append(unrouted)
        groups = self._group(task, self.nodes.shares) if self.backend.owners else {}
        self._note_tenures(task, groups)
        if task.offload:
            task.nodes = groups
            if not self.verdicts.enter(task):
                return self.stop(task, codes.OVERLOADED)
        if step is CLAIM:
            task.troubled = sum(map(len, groups.values())) < len(task.codes)
            for node in sorted(groups):
                task.unclaimed += self._batches(task, node, step, groups[node])
            self._claim_next(task)
        else:
            for node, positions in groups.items():
                self._add(task, node, step, positions)
        self._end(unrouted)

    def moved_s(self, task: Task) -> float:
        """When the task last got further, or a node last said that it will."""
        task.moved_s = max([task.moved_s, *map(self.nodes.moved_s, task.batches)])
        long_from_s = task.moved_s - SHORT_WAIT_S
        if any(batch.step is PUT and 0 < batch.queued_s < long_from_s for batch in task.batches):
            task.long_transfer_s = task.moved_s
        return task.moved_s

    def longest_still_s(self, task: Task | None) -> float:
        """For a task, or with None for a walk. A starved rank is slow to find a node silent, and
        must not give up first: it would blame the node, and never get to those that are well.

        A claim may queue for as long as its slices could, since no request waits for it."""
        if task and task.claim and not task.troubled and self.nodes.is_behind_a_slice(task.claim):
            return STILL_S + LONGEST_WAIT_S
        batches = task.batches if task else self._walks
        late_s = max([self.nodes.unwatched_s(batch.node) for batch in batches], default=0.0)
        if task:
            late_s = task.unwatched_s = max(task.unwatched_s, late_s)
        return STILL_S + max(late_s - HEARTBEAT_S, 0.0)

    def why_still(self, task: Task | None) -> int:
        """The code for a task that gets no further, or with None for a walk."""
        nodes, batches = self.nodes, task.batches if task else self._walks
        if any(nodes.is_crowded_out(b) or nodes.is_busy(b.node) for b in batches):
            return codes.OVERLOADED
        return codes.NODE_UNHEALTHY

    def stop(self, task: Task, code: int) -> None:
        """Hasten `on_done`. The blocks that have no answer yet get the code. No node is blamed."""
        if code == codes.OVERLOADED and task.offload and not task.stopped:
            self._shed_share += 1 / RECENT_OFFLOADS
        task.stopped = task.stopped or code
        while task.unclaimed:
            task.fail(task.unclaimed.pop().positions, task.stopped)
        grace_s = TICK_S if code == codes.DEADLINE else NODE_SILENCE_S / 4
        for batch in list(task.batches):
            if batch in task.batches and self.nodes.withdraw(batch, grace_s):
                self._fail_rest(batch, task.stopped)

    def settle(self, task: Task, verdict: bytes) -> None:
        """The offload has ended. Give its verdict to its nodes, now or once they can be reached."""
        self._holds.tasks.pop(task, None)
        self.verdicts.give(task, verdict)

    def settled(self, node: str, task: Task) -> None:
        self.verdicts.acknowledged(node, task)

    # What becomes of batches. One that is not among its task's has been given up already.

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int) -> None:
        task, step, now = batch.task, batch.step, self._loop.now
        if batch not in task.batches:
            return
        positions = batch.positions[start : start + len(block_codes)]
        put_at(task.codes, positions, block_codes)
        if step is not PUT and step is not LOOKUP:
            put_at(task.stamps, positions, array("Q", stamps))
        claims = step is CLAIM or step is OFFER
        # A node that keeps lines also keeps its answers to a claim, for the ranks that are late.
        found = claims and self.backend.grants_turns and codes.HIT in block_codes
        if found or ((step is PUT or step is OFFER) and min(block_codes) <= codes.STORED):
            # If this rank has been paused meanwhile, the answer may have lain unread that long.
            self._holds.staged(task, batch.node, now + batch.clock_lead_s)
        contested = codes.RIVAL_WRITE in block_codes
        task.troubled |= batch.final or now - task.moved_s > QUIET_S
        task.moved_s = max(task.moved_s, now - batch.rival_still_s if contested else now)
        task.answered_s = now
        if claims and contested:
            task.long_transfer_s = max(task.long_transfer_s, now - batch.rival_long_s)
            self._pass_on_progress(task)
        if contested and not claims:
            task.patient = False  # one wait for each operation, not one for each batch
        if batch.answered == len(batch.positions):
            if claims:
                self._after_claim(batch)
            self._end(batch)

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        if answered := self._walks.get(batch):
            if not (reach and reach.pending):  # or else more follows
                del self._walks[batch], self._questions[answered]
            answered(reach)

    def lost(self, batch: Batch, code: int) -> None:
        if batch.step is WALK:
            self.reached(batch, None)
        elif batch in batch.task.batches:
            task = batch.task
            if code == codes.OVERLOADED or (code == codes.DEADLINE and task.offload):
                self.stop(task, code)  # shed by one node, and so as a whole
            else:
                self._fail_rest(batch, task.stopped or code)

    def _fail_rest(self, batch: Batch, code: int) -> None:
        """A reload keeps what has come. An offload's answers may come in any order, and a node must
        be sure that none of a batch counts before all of it has arrived."""
        batch.task.fail(batch.positions[batch.answered if batch.step is GET else 0 :], code)
        batch.task.troubled = True
        self._end(batch)

    def _end(self, batch: Batch) -> None:
        task = batch.task
        if batch is task.claim:
            task.claim = None
            self._claim_next(task)
        del task.batches[batch]
        if not task.batches:
            if task.held_s:
                self._holds.withdraw_doubtful(task, self.nodes.is_busy)
            self._on_done(task)

    # Routing.

    def _home(self, place: int, offload: bool) -> str | None:
        if not (owners := self.backend.owners):
            return None
        node = owner(owners, place)
        shares = self.nodes.shares.get(node)
        return node if shares is None or admits(shares[offload], place) else None

    def _group(self, task: Task, shares: dict[str, tuple[int, int]]) -> dict[str, Sequence[int]]:
        """The positions that each node is to get. Those that its share leaves out are in none."""
        owners, offload = self.backend.owners, task.offload is not None
        count = len(owners)
        groups: dict[str, Sequence[int]] = {}
        if not task.stretches:
            lists = defaultdict[str, list[int]](list)
            for position, place in enumerate(self.backend.places(task)):
                lists[owners[place % count]].append(position)
            for node, positions in lists.items():
                if share := shares.get(node):
                    positions = [p for p in positions if admits(share[offload], task.hashes[p])]
                if positions:
                    groups[node] = positions
        for place, start, stop in self._reachable(task):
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

    def _batches(self, task: Task, node: str, step: Step, positions: Sequence[int]) -> list[Batch]:
        size = MAX_BATCH_BLOCKS
        if self.backend.grants_turns and step is not LOOKUP:
            size = MAX_KEYS
        elif step is GET or step is PUT:
            size = min(self.nodes.window_blocks // 2, size)
        starts = range(0, len(positions), size)
        return [Batch(task, node, step, positions[start : start + size]) for start in starts]

    def _reachable(self, task: Task) -> Sequence[Stretch]:
        """A placed key never follows its range to another node, which would give it two homes."""
        maps = self.backend.maps
        if not maps or task.map_ids in (b"", NO_MAP, maps.id):
            return task.stretches
        size = len(NO_MAP)
        ids = task.map_ids * len(task.stretches) if len(task.map_ids) == size else task.map_ids
        reachable = []
        for n, (place, start, stop) in enumerate(task.stretches):
            map_id = ids[size * n : size * (n + 1)]
            if maps.unmoved(map_id, [place])[0]:
                reachable.append((place, start, stop))
            elif not task.offload:  # without that map, this rank cannot say that the block is gone
                unknown = maps.lacks(map_id)
                task.fail(range(start, stop), codes.NODE_UNHEALTHY if unknown else codes.ABSENT)
        return reachable

    def _note_tenures(self, task: Task, nodes: Iterable[str]) -> None:
        """A placed key that names no map needs the node's lease, as a plain key does."""
        if maps := self.backend.maps:
            needs_lease = not task.placed or task.map_ids == NO_MAP
            task.tenures = {n: maps.leased() if needs_lease else maps.tenure(n) for n in nodes}

    def _add(self, task: Task, node: str, step: Step, positions: Sequence[int]) -> None:
        for batch in self._batches(task, node, step, positions):
            self._submit(batch)

    def _submit(self, batch: Batch) -> None:
        batch.task.batches[batch] = None
        batch.clock_lead_s = self._clock() - self._loop.now
        if self.nodes.is_up(batch.node):
            self.nodes.submit(batch)
        else:
            self.lost(batch, codes.NODE_UNHEALTHY)

    # Claims.

    def _worth_offering(self, batch: Batch) -> bool:
        """A match has just found placed blocks absent, so unless replicas are racing for them,
        their claim is won. It can then go with the slices, which saves a round trip."""
        expected = batch.task.placed and self._claims_won >= WINS_BEFORE_OFFERS
        fresh = batch.task.codes[batch.positions[0]] != codes.RIVAL_WRITE
        # Only a claim tells the node how little patience is left.
        fresh = fresh and self._loop.now < batch.task.patient_until_s
        return expected and fresh and self.nodes.takes_offer(batch)

    def _after_claim(self, batch: Batch) -> None:
        task, node, positions = batch.task, batch.node, batch.positions
        block_codes = bytes(pick(task.codes, positions))
        contested = codes.RIVAL_WRITE in block_codes
        if batch.step is CLAIM and codes.STAGED in block_codes:
            wanted = _with_code(positions, block_codes, codes.STAGED)
            if task.stopped:
                task.fail(wanted, task.stopped)
            else:
                self._add(task, node, PUT, wanted)
        if task.placed:
            won = not contested and codes.HIT not in block_codes
            self._claims_won = self._claims_won + 1 if won else 0
        # An offer overtakes nobody, so even an offload that is out of time makes one claim.
        out_of_time = batch.step is CLAIM and batch.queued_s > task.patient_until_s
        # A node that keeps lines knows how long the offload can wait, and says when that is over.
        was_last = batch.final or (out_of_time and not self.backend.grants_turns)
        if contested and not (was_last or task.stopped):
            again = _with_code(positions, block_codes, codes.RIVAL_WRITE)
            task.unclaimed.appendleft(Batch(task, node, CLAIM, again))

    def _pass_on_progress(self, task: Task) -> None:
        """This offload waits for a rival that has got further. Tell the nodes on which it has
        staged writes, so that offloads which wait for it there go on waiting."""
        if task.moved_s > task.told_s + HEARTBEAT_S / 2:
            task.told_s = task.moved_s
            for node in task.held_s:
                self._hold(node, [task])

    def _claim_next(self, task: Task) -> None:
        """Those of nodes that have gone fail at once."""
        while task.unclaimed:
            batch = task.unclaimed.popleft()
            if self.nodes.is_up(batch.node):
                task.claim, batch.step = batch, OFFER if self._worth_offering(batch) else CLAIM
                return self._submit(batch)
            task.fail(batch.positions, codes.NODE_UNHEALTHY)
            task.troubled = True


def _with_code(positions: Sequence[int], block_codes: bytes, code: int) -> Sequence[int]:
    if block_codes.count(code) == len(block_codes):
        return positions
    return list(compress(positions, map(code.__eq__, block_codes)))
