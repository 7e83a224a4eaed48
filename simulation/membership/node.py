"""One node's process. Its blocks are a dictionary, since membership sees only their names."""

from greenlet import greenlet
from msgspec import structs

from kvpact.membership.client import LOCKED_OUT, EtcdError
from kvpact.membership.etcd import Etcd
from kvpact.membership.fence import MapFence
from kvpact.membership.handover import Handover
from kvpact.membership.history import Memory
from kvpact.membership.lease import Applicant, LeaseKeeper, keep_ranges
from kvpact.membership.probes import Finding
from kvpact.membership.rounds import Rounds
from kvpact.membership.timing import CALL_TIMEOUT_S, PIECE_S, RESTART_S, ROUND_S
from kvpact.wire.links import Refusal
from simulation.membership.shelf import Blocks, Shelf

CLOCK_DRIFT = 0.02
NAME = "store"
UNIX_S = 1.8e9  # when a run begins
CUTS = ("held", "lost", "reset")  # what becomes of a call that is made during a cut


class DataDirectory:
    def __init__(self, arena_id):
        self.blocks, self.retired, self.memory = Blocks(), set(), Memory()
        self.in_doubt = {}  # by name, the write that awaits its verdict
        self.suspected_until_s = 0.0  # of a snapshot, as after a step of all dates
        self.arena_id, self.clock_rate = arena_id, 0  # a machine's processes share a clock

    def retire(self, generation, most):
        self.retired.add(generation)


class Node:
    """It can be paused or killed at any call to etcd, and between a snapshot and its lease."""

    def __init__(self, world, applicant: Applicant, directory=None, note=None):
        """`note` is a `Memory` that a process without the blocks finds."""
        self.world, self.applicant, self.address = world, applicant, applicant.address
        self.directory = directory or DataDirectory(f"arena {len(world.nodes)}")
        self.alive, self.paused_until_s, self.cut_until_s, self.slow_until_s = True, 0.0, 0.0, 0.0
        self.stale, self.stale_until_s = None, 0.0
        self.cut_kind, self.delay_s = "held", 0.0  # of every call
        self.locked_out = False  # etcd turns its login down
        self.machine_is_up = True  # and so refuses connections once the process is gone
        self.cut_after_next_s = 0.0  # one more snapshot reaches it, as late as can be
        rate = 1 + world.rng.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        self._rate = self.directory.clock_rate = self.directory.clock_rate or rate
        self._frozen_s = self._thaws_s = 0.0  # in all, and when the last freeze ends
        self.fence = MapFence(self.directory, self.now, lambda: UNIX_S + self.now() / self._rate)
        self.fence.on_trail = lambda trail: self.keeper.hear(trail, self.now())
        memory = note or self.directory.memory
        applicant = applicant._replace(arena_id=self.directory.arena_id)
        self.keeper = LeaseKeeper(applicant, memory, bool(directory), world.rng)
        self.directory.memory = self.keeper.memory
        shelf, rng = Shelf(world, self.directory), world.copy_rng
        self.handover = Handover(NAME, self.address, shelf, self, self.now, rng)
        self.keeper.copied = lambda: self.handover.copied
        self.keeper.misses_giver = lambda: self.handover.misses_giver
        if last := self.keeper.remembered:
            held = self.keeper.permit, last.retired, last.map.store_id(NAME)
            self.keeper.resumes_s = self.now() + ROUND_S
            self.soon(ROUND_S, self.fence.resume, *held)
        self._thread = greenlet(self._run)
        self.soon(0, self._thread.switch)

    def now(self):
        return (max(self.world.clock.now, self._thaws_s) - self._frozen_s) * self._rate

    @property
    def was_frozen(self):
        return self._frozen_s > 0

    def freeze(self, seconds):
        """Its machine stands still, clocks and all."""
        self.pause(seconds)
        self._frozen_s, self._thaws_s = self._frozen_s + seconds, self.world.clock.now + seconds

    def pause(self, seconds):
        self.paused_until_s = max(self.paused_until_s, self.world.clock.now + seconds)

    def cut(self, seconds):
        """From etcd and from the other nodes, but not from clients."""
        self.cut_until_s = self.world.clock.now + seconds
        self.cut_kind = self.world.rng.choice(CUTS)

    def lose_power(self):
        self.alive = self.machine_is_up = False

    def stop_for_restart(self):
        self.alive, until_s = False, max(self.fence.lease.until_s, 0)
        self.directory.memory = structs.replace(self.directory.memory, leased_until_s=until_s)
        if change := keep_ranges(self.world.snapshot(), self.applicant, RESTART_S):
            self.world.operator.commit(change)

    def end(self):
        self._thread.throw()

    def soon(self, delay_s, action, *args):
        self.world.clock.after(delay_s, self._wake, action, args)

    def _wake(self, action, args):
        clock = self.world.clock
        if clock.now < self.paused_until_s:
            clock.at(self.paused_until_s + self.world.rng.random() / 1000, self._wake, action, args)
        elif self.alive:
            action(*args)

    def _sleep(self, seconds):
        self.soon(seconds, self._thread.switch)
        self._thread.parent.switch()

    def _run(self):
        etcd = Etcd(self, NAME, self.now)
        rounds = Rounds(
            etcd,
            self.keeper,
            self.address,
            self.now,
            self._enforce,
            self._connect,
            self._look,
            self._fetch,
        )
        while not self.keeper.drained:
            self._sleep(rounds.run_one())
        self.alive = False

    def _enforce(self, snapshot):
        if self.directory.memory != self.keeper.memory:
            self.world.notes[self.address].append(self.keeper.memory)
        self.directory.memory = self.keeper.memory
        self._sleep(0.001)
        store_id = snapshot.map.store_id(NAME) if snapshot.map else b""
        self.handover.follow(snapshot, snapshot.is_from_etcd and not self.keeper.obstacle)
        self.fence.apply(self.keeper.lease, self.keeper.permit, snapshot.retired, store_id)

    def _connect(self, address, done):
        refused = self.world.refuses(address)
        slowest_s = CALL_TIMEOUT_S if not refused or self.world.clock.chance(0.1) else 0.003
        self.world.counts["probe"] += 1
        finding = Finding.REFUSED if refused else Finding.NOTHING
        if any(node.locked_out for node in self.world.living() if node.address == address):
            finding, slowest_s = Finding.LOCKED_OUT, 0.003
        self.soon(self.world.rng.uniform(0, slowest_s), done, finding)

    def _fetch(self, address, store_id, known_map_id, done):
        now = self.world.clock.now
        maps = [
            node.fence.news(known_map_id).packed_map
            for node in self.world.living()
            if (node.address, node.fence.store_id) == (address, store_id)
            and now >= max(self.cut_until_s, node.cut_until_s, node.paused_until_s)
        ]
        self.soon(0.003 if maps else CALL_TIMEOUT_S, done, maps[-1] if maps else b"")

    def ask(self, giver, store_id, ask, done):
        """For copies. Any process that has the address may answer, and either may be paused."""
        world, rng, waiting = self.world, self.world.copy_rng, [done]

        def finish(answer):
            if waiting:
                waiting.pop()(answer)

        def answer(node):
            if world.clock.now >= max(self.cut_until_s, node.cut_until_s):
                self.soon(rng.uniform(0, world.piece_s), finish, node.handover.answer(ask))

        nodes = [n for n in world.living() if (n.address, n.fence.store_id) == (giver, store_id)]
        if node := rng.choice(nodes or [None]):
            node.soon(rng.uniform(0, world.piece_s), answer, node)
        self.soon(PIECE_S if node else 0.001, finish, Refusal("no answer", final=False))

    def hang_up(self):
        """An answer that is on its way still comes."""

    def later(self, delay_s, call):
        self.soon(delay_s, call)

    def _look(self, found):
        etcd, now = self.world.etcd, self.world.clock.now
        answers = etcd.shows_process and now >= max(self.cut_until_s, etcd.down_until_s)
        delay_s = CALL_TIMEOUT_S if now < self.slow_until_s or not answers else 0.02
        self.soon(delay_s, found, f"start-{etcd.starts}" if answers else "")

    def call(self, path, request, _):
        """A call that timed out may still take effect, much later."""
        world, clock, rng, replies = self.world, self.world.clock, self.world.rng, [None]
        world.counts["calls to etcd"] += 1
        there_s, back_s = self.delay_s + rng.uniform(0, 0.003), rng.uniform(0, 0.003)
        if self.locked_out:
            self._sleep(there_s)
            raise EtcdError(LOCKED_OUT)
        if clock.now < self.cut_until_s and self.cut_kind != "held":
            self._sleep(CALL_TIMEOUT_S if self.cut_kind == "lost" else there_s)
            raise EtcdError("no answer")
        if clock.now < self.slow_until_s:
            there_s, back_s = 4 * rng.random() ** 8, rng.random() ** 4
        if self.cut_after_next_s and "compare" not in request and path == "kv/txn":
            clock.after(0.01, world.etcd.end_leases, self.address)
            clock.after(0.01, setattr, self, "cut_until_s", clock.now + self.cut_after_next_s)
            back_s, self.cut_after_next_s = 0.98 * CALL_TIMEOUT_S, 0.0
        away_until_s = max(self.cut_until_s, world.etcd.down_until_s)
        there_s += max(world.race(request), away_until_s - clock.now)
        stale = self.stale if clock.now < self.stale_until_s else None
        if there_s < CALL_TIMEOUT_S or clock.chance(0.3):
            clock.after(there_s, lambda: replies.append(world.etcd.call(path, request, stale)))
        self._sleep(min(there_s + back_s, CALL_TIMEOUT_S))
        if replies[-1] is None or there_s + back_s >= CALL_TIMEOUT_S:
            raise EtcdError("no answer")
        return replies[-1]
