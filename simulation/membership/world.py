"""A store, its replicas, its operator, and the faults that concern more than one node."""

import gc
import logging
from collections import Counter, defaultdict
from contextlib import ExitStack
from itertools import count
from math import inf
from types import SimpleNamespace
from unittest.mock import patch

from kvpact.cluster.errands import Errands
from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map import registry
from kvpact.cluster.map.registry import RESTARTING, Change, publish
from kvpact.cluster.map.shares import Draft, is_even
from kvpact.cluster.map.storemap import names
from kvpact.cluster.node import attendance
from kvpact.cluster.operator.confirmations import confirm, who_must_confirm
from kvpact.cluster.rank import finder
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import retirement
from kvpact.timing import RECOVERY_S, TICK_S
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.drive import ROOMY_BYTES, Drive
from simulation.membership.etcd import Direct, Server
from simulation.membership.node import (
    CAPACITY_BYTES,
    CAPACITY_OVER_A_DRIVE_BYTES,
    NAME,
    STORE_ID,
    Directory,
    Node,
)
from simulation.membership.replica import Finder, Replica
from simulation.membership.traffic import Traffic
from simulation.network import Endpoint, Network
from simulation.process import Process

WATCH_S = 0.05
GENERATION = "current"
_NO_TAP = SimpleNamespace(sent=lambda *_: None, read=lambda *_: None)


class _ToTrace(logging.Handler):
    def __init__(self, clock):
        super().__init__()
        self._clock = clock

    def emit(self, record):
        self._clock.note("LOG", record.getMessage())


class World(ExitStack):
    """It begins with no node."""

    def __init__(self, seed, trace=None, shape="apart"):
        super().__init__()
        self.shape = shape
        self.has_drives = False  # nodes that join have little memory, a directory and a drive
        self.over_a_drive_bytes, self.drive_bytes = CAPACITY_OVER_A_DRIVE_BYTES, ROOMY_BYTES
        self.store, self.copies = f"etcd://etcd:2379/{NAME}", 1  # as replicas are told
        self.capacity_bytes, self.is_encrypted = CAPACITY_BYTES, False
        self.racks = 0  # nodes are dealt to so many, in turn
        self._numbers = {}  # of the nodes, by name
        self.sizes = 2, 5  # the fewest and the most nodes that a story begins with, by default
        self.clock = Clock(seed, trace)
        self.rng, self.etcd, self.counts = self.clock.rng, Server(self.clock), Counter()
        self.network = Network(self.clock, _NO_TAP, delay_s=0.001, backs_off=False)
        self.nodes, self.replicas, self.traffic = [], [], Traffic(self)
        self.cached_maps, self.noted_nodes, self.seeds = {}, [], []  # by host; for ranks; for both
        self.ranks_cut_until_s = 0.0  # from etcd
        self.rejects_until_s = 0.0  # a firewall refuses nodes' connections to living nodes too
        self.races_until_s = 0.0  # changes are held up on their way to etcd
        self.excused = set()  # the stamps of writes that a fault has destroyed
        self.losses_s = defaultdict(list)  # when it did so, by stamp
        self.retired_s = {}  # when each generation's retirement was confirmed
        self.calm_from_s = inf
        self._hosts, self._last_map = count(), None
        gc.disable()
        self.callback(gc.enable)
        log = logging.getLogger("kvpact")
        self.enter_context(patch.multiple(log, handlers=[_ToTrace(self.clock)], propagate=False))
        self.callback(log.setLevel, log.level)
        log.setLevel(logging.INFO if trace else logging.CRITICAL)
        self.enter_context(patch.object(finder, "Finder", lambda *how: Finder(self, *how)))
        self._watch()

    def make_large(self):
        """A dozen nodes stand for a thousand: most keep no record in etcd, and are polled."""
        self.sizes = 10, 12
        # As in a real store, the regulars alone (up to 7 here) must not count as a crowd.
        self.enter_context(patch.object(registry, "SMALL_STORE", 7))
        self.enter_context(patch.object(attendance, "FEWEST_REGULARS", 4))

    def wait(self, seconds):
        self.clock.run(self.clock.now + seconds)

    def until(self, condition, limit_s, promise, failure):
        end_s = self.clock.now + limit_s
        while not condition():
            if self.clock.now > end_s:
                raise Violation(promise, f"after {limit_s:g} s, {failure}")
            self.wait(WATCH_S)

    # Nodes.

    def living(self):
        return [node for node in self.nodes if node.alive]

    def new_host(self):
        return f"n{next(self._hosts)}"

    def rack_of(self, name):
        number = self._numbers.setdefault(name, len(self._numbers))
        return f"rack{number % self.racks}" if self.racks else ""

    def join(self, durable=True, host=None, weight=1):
        size = weight * (self.over_a_drive_bytes if self.has_drives else self.capacity_bytes)
        drives = [Drive(self.clock, "drive", self.drive_bytes)] if self.has_drives else []
        directory = (durable or drives) and Directory(self.rng, size, drives)
        return self._run(host or self.new_host(), directory, size)

    def start(self, node, host=None, directory=None):
        """The next process of one that has ended."""
        return self._run(host or node.host, directory or node.directory, node.capacity_bytes)

    def destroy(self, node):
        """With its directory."""
        node.kill()
        self.excuse(node.directory.stamps)
        node.directory = None

    def excuse(self, stamps):
        self.excused |= stamps
        for stamp in stamps:
            self.losses_s[stamp].append(self.clock.now)

    def _run(self, host, directory, capacity_bytes):
        self.nodes.append(node := Node(self, host, directory or None, capacity_bytes))
        self.callback(node.end)
        self.clock.note("start", node.address, node.name)
        return node

    # Faults.

    def disturb(self, seconds=inf):
        """Misses and failures are allowed until RECOVERY_S after that, or until `settle`."""
        self.calm_from_s = max(self.calm_from_s, self.clock.now + seconds + RECOVERY_S)

    def was_calm_since(self, began_s):
        return began_s >= self.calm_from_s

    def part(self, one, other, seconds):
        """Two sides of hosts cannot reach each other."""
        for near in one:
            for far in set(other) - {near}:
                self.network.cut(near, far, seconds)
                self.network.cut(far, near, seconds)

    def cut(self, node, seconds, from_ranks=False):
        """From etcd and from the other nodes."""
        node.isolate(seconds)
        ranks = self.rank_hosts() if from_ranks else []
        self.part([node.host], [*(other.host for other in self.nodes), *ranks], seconds)

    def rank_hosts(self):
        return [rank.name for replica in self.replicas for rank in replica.ranks]

    def restore(self, backup, down_s):
        self.etcd.down_until_s = self.clock.now + down_s
        self.etcd.restore(backup)

    # The operator.

    def direct(self):
        return Etcd(Direct(self.etcd), NAME)

    @property
    def map(self):
        return self.direct().snapshot().map

    def edit(self, edit):
        snapshot = self.direct().snapshot()
        edit(draft := Draft(snapshot.map))
        if new := draft.finish(self.rng):
            self.direct().commit(publish(snapshot, new))

    def drain(self, node):
        self.clock.note("drain", node.address)
        self.edit(lambda draft: draft.drained.update({node.name: node.record.volume}))
        self.direct().commit(Change(delete=(RESTARTING + node.name,)))

    def undo_drain(self, node):
        self.clock.note("undo", node.address)
        self.edit(lambda draft: draft.drained.pop(node.name, None))

    def is_drained(self, node):
        return node.name in names(self.map.drained)

    def retire(self, generation):
        """Returns whether every node has confirmed."""
        self.clock.note("retire", generation)
        if is_confirmed := self.revoke(retirement(generation_id(generation))):
            self.retired_s.setdefault(generation, self.clock.now)
        return is_confirmed

    def revoke(self, entry):
        """Likewise."""
        outcomes = {}
        assert EtcdLog(self.direct()).append([entry])
        snapshot, process = self.direct().snapshot(), Process(self.clock, "operator")
        errands = Errands(Endpoint(self.network, process), STORE_ID)
        process.turn = lambda: errands.turn() or TICK_S
        for volume in who_must_confirm(snapshot):
            errands.start(confirm(volume, entry, snapshot, outcomes))
        self.until(lambda: not errands, 60, "retire", "it has not ended")
        process.kill()
        self.clock.note("unconfirmed", [why for why in outcomes.values() if why])
        return not any(outcomes.values())

    # Replicas.

    def replica(self, generation=GENERATION):
        """All replicas of a world have one size, so they share blocks."""
        size = len(self.replicas[0].ranks) if self.replicas else self.rng.choice([1, 2])
        replica = Replica(self, f"r{next(self._hosts)}", size, generation)
        self.callback(replica.end)
        if generation == GENERATION:
            self.replicas.append(replica)
        return replica

    def finish(self, replica, script):
        """Runs it, and returns what it does."""
        results = []

        def noting():
            results.append((yield from script))

        replica.start(noting())
        self.until(lambda: results, 600, "one completion", "a script has not ended")
        return results[0]

    def load(self, seconds, write_chance=0.2):
        for replica in self.replicas:
            replica.start(self.traffic.mixed(replica, self.clock.now + seconds, write_chance))

    def visit(self, generation, script):
        """A new replica runs `script(replica)`, and ends."""
        replica = self.replica(generation)
        self.until(lambda: replica.is_ready, RECOVERY_S, "recovery", "a new replica is not ready")
        result = self.finish(replica, script(replica))
        replica.end()
        if replica in self.replicas:
            self.replicas.remove(replica)
        return result

    # Checks.

    def is_settled(self):
        """Whether the living nodes that are not drained have fair shares, and only their blocks."""
        if (current := self.map) is None or current.holders():
            return False
        if any(node.name in names(current.absent) for node in self.living()):
            return False
        wanted = [node for node in self.living() if node.name not in names(current.drained)]
        ready = all(node.serving and node.member.map_version == current.version for node in wanted)
        done = all(node.member.view().record.report.clean_at for node in wanted)
        volumes = {node.record.volume for node in wanted}
        return ready and done and volumes == set(current.members) and is_even(current)

    def settle(self, limit_s=RECOVERY_S):
        """Once the faults are over. From its return on, nothing may miss or fail."""

        def is_well():
            stats = [rank.api.stats() for replica in self.replicas for rank in replica.ranks]
            shares = dict.fromkeys(self.map.nodes, 1)
            return all(each.ready and each.nodes == shares for each in stats)

        self.until(self.is_settled, limit_s, "recovery", "the store has not settled")
        self.until(is_well, RECOVERY_S, "recovery", "the ranks do not use all nodes")
        self.calm_from_s = self.clock.now

    def require_all_blocks(self):
        assert self.was_calm_since(self.clock.now)
        self.finish(self.replicas[0], self.traffic.read_all(self.replicas[0]))

    def require_one_copy_of_each(self):
        copies = Counter(write for node in self.living() for write in node.writes())
        if max(copies.values()) > 1:
            raise Violation("one copy", "a handover has left a block on two nodes")

    def _watch(self):
        for node in self.nodes:
            published = node.index.published
            for name in self.retired_s if node.serving else ():
                held = {generation for generation, _ in published.holdings}
                if generation_id(name) in held - published.revoked.retired:
                    raise Violation("revoked", f"{node.address} would serve {name}")
        latest = max([node.member.map_version for node in self.nodes], default=0)
        self.counts["maps"] += latest != self._last_map
        self._last_map = latest
        self.clock.after(WATCH_S, self._watch)
