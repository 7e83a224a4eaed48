"""From a task's blocks to batches on their nodes, and from the answers to one code a block.

It leaves out the blocks of nodes that are sick or recovering, takes an offload through its claims,
and follows blocks that are changing nodes (see `detours.py`). `Operations` decides when a task has
had long enough.

Whatever a node says, a read that wants one write gets a hit only with that write's stamp.
"""

import dataclasses
from array import array
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import compress
from math import inf

from msgspec.structs import replace

from kvpact.backends.base import Backend, Context, Notice
from kvpact.backends.positions import pick, put_at
from kvpact.backends.progress import Progress
from kvpact.backends.slices import Slots
from kvpact.backends.task import (
    CLAIM,
    COPY,
    GET,
    LOOKUP,
    OFFER,
    PUT,
    WALK,
    Batch,
    Step,
    Stretch,
    Task,
    Trip,
)
from kvpact.executor.transfer.claims import Claims
from kvpact.executor.transfer.detours import NO_NODE, Detours
from kvpact.executor.transfer.holds import Holds
from kvpact.executor.transfer.log_exchange import LogCopy
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.redirects import Redirects
from kvpact.executor.transfer.routes import first_nodes, route, routes_of
from kvpact.executor.transfer.seconds import Seconds
from kvpact.executor.transfer.shortcuts import Shortcuts
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.executor.transfer.walks import Walks
from kvpact.health.tracker import Healed, Trouble
from kvpact.ipc.table import Table
from kvpact.net.links import Network
from kvpact.protocol import codes
from kvpact.protocol.messages import (
    MAX_BATCH_BLOCKS,
    MAX_DESCRIPTION_CHARACTERS,
    Identify,
    Reach,
)
from kvpact.sizes import MAX_KEYS
from kvpact.store_option.opener import open_backend
from kvpact.timing import (
    LONGEST_WAIT_S,
    NODE_SILENCE_S,
    STILL_S,
    TICK_S,
)

WINS_BEFORE_OFFERS = 32  # so at most one offload in 33 sends slices that are not wanted
RECENT_OFFLOADS, FLOODED_SHARE = 16, 1 / 3  # if nodes shed more, the whole store is overloaded

_MOVED, _UNSENT = codes.whole(codes.MOVED), codes.whole(codes.NODE_UNHEALTHY)


class Transfers:
    def __init__(
        self,
        store: str,
        ranks: tuple[int, ...],
        size: int,
        network: Network,
        pools: Sequence[Slots],
        on_done: Callable[[Task], None],
        on_health: Callable[[Trouble | Healed], None],
        on_told: Callable[[int], object],
        offloads: Table,
        scheduler: int = 0,
        log_copy: LogCopy | None = None,
        key_ids: bytes = b"",
    ) -> None:
        """For so many `ranks` of a replica of `size`, with a pool for each shard of each."""
        self._loop, self._clock = network.loop, network.clock
        self.pools = pools
        self._on_done = on_done
        self._holds = Holds(network.clock)
        self.claims = Claims()
        self.shortcuts = Shortcuts()
        self._shed_share = 0.0  # of the recent offloads
        self._claims_won = 0  # in a row, for placed blocks
        opener, width = partial(_open_for, key_ids, store), pools[0].slice_bytes
        by_pool = sorted(ranks * (len(pools) // len(ranks)))
        self.nodes = Nodes(opener, by_pool, network, width, scheduler, log_copy, self, on_health)
        self.walks = Walks(self.nodes)
        self.backend, self._seconds = (
            self.nodes.backend,
            Seconds(self.nodes, lambda: self._loop.now),
        )
        self._detours = Detours(self.backend, self._loop, self._go_to, self._end, self._conclude)
        self._redirects = Redirects(self.backend, self._loop, self._go_to, self._end)
        self.nodes.fallbacks = self._fallbacks
        self.verdicts = Verdicts(offloads, self.nodes, self._loop, on_told, ranks, size)

    @property
    def idle(self) -> bool:
        """Whether `tick` can wait."""
        routed = self.walks.idle and self._detours.idle and self._redirects.idle
        return self.nodes.idle and self.verdicts.idle and self._holds.idle and routed

    @property
    def is_flooded(self) -> bool:
        """As `Job.flooded`."""
        return self._shed_share > FLOODED_SHARE

    def tick(self, verdicts_can_come: bool) -> None:
        """A replica that cannot reach verdicts holds no writes, so that others may write them."""
        self.verdicts.tick()
        self.nodes.tick(alone=not verdicts_can_come, owes_unsent=not self.verdicts.idle)
        self.walks.tick()
        self._detours.tick()
        self._redirects.tick()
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
        self.walks.identity = Identify(identity, generation, description, parts)

    # A task's life.

    def start(self, task: Task) -> None:
        """Ends in `on_done`, with a code for each block, once nothing writes to its slots. Where
        nothing is sent, that is NODE_UNHEALTHY."""
        positions = range(task.count)
        task.progress.moved(self._loop.now)
        if task.offload and task.offload.pair:
            if not self.backend.grants_turns:  # Valkey may lose what it has acknowledged
                task.codes[:] = codes.whole(codes.UNSUPPORTED) * task.count
                return self._on_done(task)
            self._seconds.begin_offload(task)
        if (step := task.step) is None:
            return self._only_route(task)
        task.codes[:] = _UNSENT * len(positions)
        if task.offload:
            task.stamps[:] = task.own_stamps(positions)
        else:
            task.stamps[:] = array("Q", task.wanted or bytes(8 * len(positions)))
            task = self.shortcuts.take(task)
        unrouted = Batch(task, NO_NODE, step, positions)  # until it has all batches
        task.batches[unrouted] = None
        groups, maps = first_nodes(self.backend, task, self.nodes.shares), self.backend.maps
        if task.offload:
            self._shed_share *= 1 - 1 / RECENT_OFFLOADS
            task.nodes.update(groups)
            if sum(map(len, groups.values())) < len(positions):
                task.progress.lost_blocks()
            if not self.verdicts.enter(task):
                return self.stop(task, codes.OVERLOADED)
        routes = (
            routes_of(self.backend, task, unrouted.positions) if maps and maps.is_moving else {}
        )
        trip = Trip(maps.version, routes) if maps else None
        if task.offload and task.offload.terms and task.offload.terms.expire_s is not None:
            self.backend.date_offload(task, partial(self._set_out, unrouted, groups, trip))
        else:
            self._set_out(unrouted, groups, trip)

    def _set_out(
        self, unrouted: Batch, groups: Mapping[str, Sequence[int]], trip: Trip | None
    ) -> None:
        if unrouted in (task := unrouted.task).batches:  # or it has been stopped
            self._ask(task, unrouted.step, groups, 0, trip)
            self._end(unrouted)

    def _only_route(self, task: Task) -> None:
        """For an offload that other executors send, so that this one can give the verdict too."""
        backend, maps = self.backend, self.backend.maps
        task.codes[:] = codes.whole(codes.STAGED) * task.count
        if maps and maps.is_moving:
            for nodes in routes_of(backend, task, range(task.count)).values():
                task.nodes.update(dict.fromkeys(nodes, ()))
        task.nodes.update(first_nodes(backend, task, shares={}))
        if task.nodes:
            self.verdicts.enter(task)
        self._on_done(task)

    def moved_s(self, task: Task) -> float:
        """When the task last got further, or a node last said that it will."""
        progress, batches = task.progress, [each for each in task.batches if each.step is not COPY]
        for copy in task.batches.keys() - batches if task.offload and task.offload.pair else ():
            progress.copied(copy.moved_s, copy.heartbeats)
        sent_s = [batch.queued_s for batch in batches if batch.step is PUT and batch.queued_s]
        progress.moved(
            max(map(self.nodes.moved_s, batches), default=-inf), min(sent_s, default=inf)
        )
        return max(progress.moved_s, progress.answered_s)

    def longest_still_s(self, task: Task | None) -> float:
        """For a task, or with None for a walk. A claim may queue for as long as its slices could,
        since no request waits for it."""
        claim = self.claims.current(task)
        if claim and not claim.task.progress.troubled and self.nodes.is_behind_a_slice(claim):
            return STILL_S + LONGEST_WAIT_S
        batches = task.batches if task else self.walks.batches
        late_s = max([self.nodes.unwatched_s(batch.node) for batch in batches], default=0.0)
        return (task.progress if task else Progress()).longest_still_s(late_s)

    def why_still(self, task: Task | None) -> int:
        """The code for a task that gets no further, or with None for a walk."""
        nodes, batches = self.nodes, task.batches if task else self.walks.batches
        if task and self._seconds.seeks_only_misses(task):  # so the owners' answers stand
            return codes.NODE_UNHEALTHY
        if any(nodes.is_crowded_out(b) or nodes.is_busy(b.node) for b in batches):
            return codes.OVERLOADED
        return codes.NODE_UNHEALTHY

    def stop(self, task: Task, code: int) -> None:
        """Hasten `on_done`. The blocks that have no answer yet get the code. No node is blamed."""
        if code == codes.OVERLOADED and task.offload and not task.stopped:
            self._shed_share += 1 / RECENT_OFFLOADS
        task.progress.stop(code)
        for batch in self.claims.give_up(task):
            task.fail(batch.positions, task.stopped)
        grace_s = TICK_S if code == codes.DEADLINE else NODE_SILENCE_S / 4
        for batch in list(task.batches):
            if batch in task.batches and self.nodes.withdraw(batch, grace_s):
                self._fail_rest(batch, task.stopped)

    def settle(self, task: Task, verdict: bytes) -> None:
        """The offload has ended. Give its verdict to its nodes, now or once they can be reached."""
        self._holds.forget(task)
        self.verdicts.give(task, verdict)

    def next_claims(self, task: Task) -> Sequence[Batch]:
        return self.claims.waiting(task)

    def _fallbacks(self, batch: Batch) -> Iterator[str]:
        yield from self._seconds.after(batch)
        for place in self.shortcuts.own_places(batch.task):
            yield from route(self.backend, place)
            yield from self._seconds.to_read(place, False) if self._seconds.are_in_use else ()

    def settled(self, node: str, notice: Notice) -> None:
        self.verdicts.acknowledged(node, notice)

    def replaced(self, node: str) -> None:
        self.verdicts.replaced(node)

    def passed_on(self, node: str, notice: Notice, map_version: int) -> None:
        self.verdicts.passed_on(node, notice, map_version)

    # What becomes of batches. One that is not among its task's has been given up already.

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int) -> None:
        task, step, now = batch.task, batch.step, self._loop.now
        if batch not in task.batches:
            return
        positions = batch.positions[start : start + len(block_codes)]
        if not batch.trip:  # there is nowhere else to ask
            block_codes = block_codes.replace(_MOVED, _UNSENT)
        put_at(task.codes, positions, block_codes)
        # An heir that has yet to hear of its inheritance says MOVED.
        is_heir = is_unsure = batch.is_refilling or codes.MOVED in block_codes
        if task.causes and not is_unsure:
            is_unsure = self._seconds.may_outlast_owner(task.terms, task.causes.values())
        if task.offload.pair if task.offload else is_unsure:
            self._seconds.note(batch, positions, is_heir)
        if codes.HIT in block_codes:
            _note_hits(task, positions, block_codes, array("Q", stamps))
        claims = step is CLAIM or step is OFFER
        # A node that keeps lines also keeps its answers to a claim, for the ranks that are late.
        found = claims and self.backend.grants_turns and codes.HIT in block_codes
        if found or ((step is PUT or step is OFFER) and min(block_codes) <= codes.STORED):
            # If this rank has been paused meanwhile, the answer may have lain unread that long.
            self._holds.staged(task, batch.node, now + batch.clock_lead_s)
        contested = codes.RIVAL_WRITE in block_codes
        task.progress.answered(now, batch.rival_still_s if contested else 0.0)
        if batch.final:
            task.progress.lost_blocks()
        if found:
            task.progress.outlasted_rival(now)
        if claims and contested:
            task.progress.follow_long_transfer(now - batch.rival_long_s)
            for node in self._holds.to_tell_of_progress(task):
                self._hold(node, [task])
        if contested and not claims:
            task.progress.waited_in_vain()
        if batch.answered == len(batch.positions) and not (
            claims and self._detours.holds_up(batch)
        ):
            self._conclude(batch)

    def _follow(self, batch: Batch) -> None:
        (self._detours if batch.trip else self._redirects).follow(batch)

    def _conclude(self, batch: Batch) -> None:
        self._follow(batch)
        if batch.step is CLAIM or batch.step is OFFER:
            self._after_claim(batch)
        self._end(batch)

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        self.walks.reached(batch, reach)

    def lost(self, batch: Batch, code: int) -> None:
        if batch.step is WALK:
            refusal = Reach(0, bytes(batch.task.count), jammed=True)
            self.walks.reached(batch, refusal if code == codes.OVERLOADED else None)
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
        batch.task.progress.lost_blocks()
        self._follow(batch)
        self._end(batch)

    def _end(self, batch: Batch) -> None:
        task = batch.task
        if task.offload:
            self.claims.ended(batch)
            self._claim_next(task)
        del task.batches[batch]
        if not (task.batches or self._next_round(task)):
            if task.offload:
                self.claims.forget(task)
                self._holds.withdraw_doubtful(task, self.nodes.is_busy)
            task, left = self.shortcuts.ended(task)
            if left:
                self._read_originals(task, left)
            else:
                if self._loop.now > task.progress.sure_until_s:
                    hits = _with_code(range(task.count), bytes(task.codes), codes.HIT)
                    task.fail(hits, task.stopped or codes.NODE_UNHEALTHY)
                self._on_done(task)

    # Routing.

    def _ask(
        self,
        task: Task,
        step: Step,
        groups: Mapping[str, Sequence[int]],
        hop: int,
        trip: Trip | None,
    ) -> None:
        """Claims are only lined up here. The end of any batch begins the next."""
        size = MAX_BATCH_BLOCKS
        if self.backend.grants_turns and step is not LOOKUP:
            size = MAX_KEYS
        elif step is GET or step is PUT:
            size = min(self.nodes.window_blocks // 2, size)
        batches = [
            Batch(task, node, step, positions[start : start + size], hop, trip)
            for node, positions in groups.items()
            for start in range(0, len(positions), size)
        ]
        if step is CLAIM:
            self.claims.line_up(batches)
            if len(groups) > 1:
                self.nodes.dial_ahead(groups)
        else:
            for batch in batches:
                self._submit(batch)

    def _go_to(
        self, batch: Batch, groups: dict[str, list[int]], hop: int, trip: Trip | None
    ) -> None:
        """Take up the batch's work at other nodes."""
        task = batch.task
        if not task.offload:
            return self._ask(task, batch.step, groups, hop, trip)
        for node, positions in groups.items():
            task.nodes[node] = sorted({*task.nodes.get(node, ()), *positions})
        if not groups or self.verdicts.enter(task):
            return self._ask(task, CLAIM, groups, hop, trip)
        for positions in groups.values():
            task.fail(positions, codes.OVERLOADED)

    def _read_originals(self, task: Task, stretches: list[Stretch]) -> None:
        """Of the blocks that a shortcut has not given."""
        backend, maps, step = self.backend, self.backend.maps, task.step
        assert step
        task.batches[unrouted := Batch(task, NO_NODE, step, ())] = None
        task.progress.moved(self._loop.now)
        groups = first_nodes(backend, replace(task, stretches=stretches), self.nodes.shares)
        routes = routes_of(backend, task, range(task.count)) if maps and maps.is_moving else {}
        self._ask(task, step, groups, 0, Trip(maps.version, routes) if maps else None)
        self._end(unrouted)

    def _next_round(self, task: Task) -> bool:
        """False if the task is done."""
        batches = self._seconds.next_round(task)
        if batches:
            self._submit_all(task, batches if not task.offload or self.verdicts.enter(task) else ())
        return bool(batches)

    def _submit_all(self, task: Task, batches: Sequence[Batch]) -> None:
        task.batches[unrouted := Batch(task, NO_NODE, COPY, ())] = None
        for batch in batches:
            self._submit(batch)
        self._end(unrouted)

    def _submit(self, batch: Batch) -> None:
        batch.task.batches[batch] = None
        batch.clock_lead_s = self._clock() - self._loop.now
        if self.nodes.is_up(batch.node):
            self.nodes.submit(batch)
        else:
            self.lost(batch, codes.NODE_UNHEALTHY)

    # Claims.

    def _worth_offering(self, batch: Batch) -> bool:
        """A rank whose recent claims were all won will likely win the next. That can then go with
        the slices, which saves a round trip."""
        expected = self._claims_won >= WINS_BEFORE_OFFERS
        fresh = batch.task.codes[batch.positions[0]] != codes.RIVAL_WRITE
        # Only a claim tells the node how little patience is left.
        fresh = fresh and self._loop.now < batch.task.progress.patient_until_s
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
                self._ask(task, PUT, {node: wanted}, batch.hop, batch.trip)
        won = not contested and codes.HIT not in block_codes
        self._claims_won = self._claims_won + 1 if won else 0
        # An offer overtakes nobody, so even an offload that is out of time makes one claim.
        out_of_time = batch.step is CLAIM and batch.queued_s > task.progress.patient_until_s
        # A node that keeps lines knows how long the offload can wait, and says when that is over.
        was_last = batch.final or (out_of_time and not self.backend.grants_turns)
        if contested and not (was_last or task.stopped):
            again = _with_code(positions, block_codes, codes.RIVAL_WRITE)
            self.claims.repeat(batch, again)

    def _claim_next(self, task: Task) -> None:
        """Those of nodes that have gone fail at once."""
        while batch := self.claims.begin_next(task):
            if self.nodes.is_up(batch.node):
                batch.step = OFFER if self._worth_offering(batch) else CLAIM
                return self._submit(batch)
            task.fail(batch.positions, codes.NODE_UNHEALTHY)
            task.progress.lost_blocks()
            self._follow(batch)
            self.claims.ended(batch)


def _open_for(key_ids: bytes, store: str, context: Context) -> Backend:
    return open_backend(store, dataclasses.replace(context, key_ids=key_ids))


def _note_hits(task: Task, positions: Sequence[int], found: bytes, stamps: "array[int]") -> None:
    """Keep the stamps of the hits among an answer's codes, unless another write is wanted."""
    wanted = array("Q", pick(task.wanted, positions)) if task.wanted and not task.offload else None
    if wanted == stamps:  # which `start` has filled in
        return
    if wanted is None and (not task.offload or found.count(codes.HIT) == len(found)):
        return put_at(task.stamps, positions, stamps)
    for n in compress(range(len(found)), map(codes.HIT.__eq__, found)):
        if wanted and wanted[n] not in (0, stamps[n]):
            task.codes[positions[n]] = codes.ABSENT
        else:
            task.stamps[positions[n]] = stamps[n]


def _with_code(positions: Sequence[int], block_codes: bytes, code: int) -> Sequence[int]:
    if block_codes.count(code) == len(block_codes):
        return positions
    return list(compress(positions, map(code.__eq__, block_codes)))
