"""One process of the shipped store node, as a member of the store."""

from copy import copy

from greenlet import greenlet

from kvpact.cli.node_start import start_node
from kvpact.cluster.etcd.client import LOCKED_OUT, EtcdError
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.member import Member
from kvpact.cluster.node.rounds import Rounds, TwinError, step_aside
from kvpact.cluster.node.weight import Standing
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.protocol.revocations import store_id
from simulation.files import NodeFiles
from simulation.network import Endpoint, Listener, address_of
from simulation.process import Process

NAME = "store"
STORE_ID = store_id(f"etcd/{NAME}")
CAPACITY_BYTES = 4 << 20
CAPACITY_OVER_A_DRIVE_BYTES = 128 << 10
LEDGER_CELLS = 1 << 13
CLOCK_DRIFT = 0.02
CUTS = ("held", "lost", "reset")  # what becomes of a call to etcd that is made during a cut


class Directory(NodeFiles):
    """All that outlives a process."""

    def __init__(self, rng, capacity_bytes, drives=()):
        super().__init__(rng, capacity_bytes, LEDGER_CELLS, drives)
        self.packed_map, self.standing = b"", Standing()
        self.stamps = set()  # of the writes that it had when its last process ended

    def lose_power(self):
        """All but its drives was in memory."""
        super().lose_power()
        self.lose_log()
        self.packed_map = b""

    def copy(self, rng):
        """On the same machine, without the drives."""
        other = copy(self)
        other.drives, other.stamps = (), set(self.stamps)
        other.renew_regions()
        other.restore(self.back_up(), is_snapshot=rng.random() < 0.5)
        return other


class _BehindFirewall(Endpoint):
    def __init__(self, world, process):
        super().__init__(world.network, process)
        self._world = world

    def dial(self, address, *rest):
        is_rejected = self._world.clock.now < self._world.rejects_until_s
        return super().dial(address_of("nowhere") if is_rejected else address, *rest)


class Node:
    """It is also the `Host` of its rounds and their gateway, which run in a greenlet."""

    def __init__(self, world, host, directory, capacity_bytes=CAPACITY_BYTES):
        self.world, self.host, self.address = world, host, address_of(host)
        self.directory, self.capacity_bytes = directory, capacity_bytes
        self.cut_until_s = self.slow_until_s = self.stale_until_s = 0.0
        self.cut_kind, self.stale, self.delay_s = "held", None, 0.0
        self.locked_out = False  # etcd turns its login down
        self.has_left = self.was_refused = False
        self._rate = 1 + world.rng.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        self._frozen_s = 0.0
        self.process = Process(world.clock, host)
        self._listener = Listener(world.network, host)
        network = _BehindFirewall(world, self.process)
        own = directory or NodeFiles(network.rng, capacity_bytes, ledger_cells=0)
        files = own.open(self.process, is_listed=False)
        self.index, volume, disks = files.index, files.volume, files.disks
        standing = directory.standing if directory else Standing()
        name = (standing.name or volume.id.hex()) if directory else self.address
        self.rack = world.rack_of(name)
        record = Record(
            Volume(name, self.address, capacity_bytes, bool(directory)),
            network.rng.randbytes(12).hex(),
            rack=self.rack,
            memory_bytes=capacity_bytes,
            drives_bytes=len(disks.ports) * disks.capacity_bytes if disks else 0,
        )
        self.node = start_node(network, self._listener, files, self.rack, STORE_ID)
        copying = self.node.copying
        saved = directory.packed_map if directory else world.cached_maps.get(host, b"")
        logs = self.node.logs
        self.member = Member(network, STORE_ID, record, logs, copying, saved, world.seeds)
        self.node.join(self.member)
        self.process.turn = self._turn
        self.process.rouse()
        self._rounds = Rounds(Etcd(self, NAME), self.member, self, network.rng, standing)
        self._thread = greenlet(self._run)
        self._soon(0)

    @property
    def record(self):
        return self.member.record

    @property
    def name(self):
        return self.member.name

    @property
    def alive(self):
        return self.process.alive

    @property
    def serving(self):
        return self.alive and not self.member.obstacle

    def writes(self):
        """Each block's id and stamp. None are known while its drives are being opened."""
        if (tier := self.node.context.tier) and tier.is_starting:
            return []
        found = [held for some in self.node.copying.copier.shelf.scan() for held in some]
        return [write for held in found for write in zip(held.blocks, held.stamps, strict=True)]

    def stamps(self):
        """Those that await their verdicts too."""
        stagings = self.index._by_tag.values()
        staged = {each.stamp + position for each in stagings for position in each.writes}
        return staged | {stamp for _, stamp in self.writes()}

    # Faults.

    def pause(self, seconds):
        self.process.pause(seconds)

    def freeze(self, seconds):
        """Its machine stands still, clocks and all."""
        self.pause(seconds)
        self._frozen_s += seconds

    def isolate(self, seconds):
        """From etcd alone."""
        self.cut_until_s = max(self.cut_until_s, self.world.clock.now + seconds)
        self.cut_kind = self.world.rng.choice(CUTS)

    def kill(self, loses_power=False, silent_s=30.0):
        """Without power its address is silent, and otherwise it refuses connections."""
        if not self.alive:
            return
        if self.directory:
            self.directory.stamps = self.stamps()
            for drive in self.directory.drives:
                drive.interrupt()
        elif not self.has_left:
            self.world.excuse(self.stamps())
        self.process.kill(silent_s=silent_s * loses_power)
        if not loses_power:
            self._listener.close()

    def stop(self):
        """As on SIGTERM."""
        self.kill()
        if self.world.clock.now >= max(self.cut_until_s, self.world.etcd.down_until_s):
            step_aside(self.world.direct(), self.record, self.has_left)

    def end(self):
        self._thread.throw()

    # As `rounds.Host`.

    def now(self):
        return (self.world.clock.now - self._frozen_s) * self._rate

    def on_loop(self, call):
        results = []

        def run():
            results.append(call())
            self._soon(0)

        self.process.post(run)
        self._thread.parent.switch()
        return results[0]

    def save_map(self, packed_map):
        if self.directory:
            self.directory.packed_map = packed_map
        else:
            self.world.cached_maps[self.host] = packed_map
        return True

    def save_standing(self, standing):
        if self.directory:
            self.directory.standing = standing
        return bool(self.directory)

    def prepare(self, etcd):
        """No earlier release has been here."""

    def call(self, path, request, _):
        """To etcd. A call that timed out may still take effect, much later."""
        world, clock, rng, replies = self.world, self.world.clock, self.world.rng, []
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
        there_s += max(0, max(self.cut_until_s, world.etcd.down_until_s) - clock.now)
        if clock.now < world.races_until_s and "compare" in request and clock.chance(0.3):
            there_s += rng.uniform(0, 3)  # so an eviction may arrive after its victim is back
        stale = self.stale if clock.now < self.stale_until_s else None

        def arrive():
            try:
                replies.append(world.etcd.call(path, request, stale))
            except EtcdError as error:
                replies.append(error)

        if there_s < CALL_TIMEOUT_S or clock.chance(0.3):
            clock.after(there_s, arrive)
        self._sleep(min(there_s + back_s, CALL_TIMEOUT_S))
        if not replies or there_s + back_s >= CALL_TIMEOUT_S:
            raise EtcdError("no answer")
        if isinstance(replies[0], EtcdError):
            raise replies[0]
        return replies[0]

    def _turn(self):
        if self.member.has_left and not self.has_left:
            self.has_left = True
            self.world.clock.after(0, self.stop)
        return self.node.turn()

    def _run(self):
        try:
            while True:
                self._sleep(self._rounds.run_one())
        except TwinError:
            self.was_refused = True
            self.world.clock.after(0, self.kill)

    def _sleep(self, seconds):
        self._soon(seconds)
        self._thread.parent.switch()

    def _soon(self, delay_s):
        self.world.clock.after(delay_s, self._wake)

    def _wake(self):
        clock = self.world.clock
        if clock.now < self.process.paused_until_s:
            clock.at(self.process.paused_until_s + self.world.rng.random() / 1000, self._wake)
        elif self.alive:
            self._thread.switch()
