"""Blocks with two copies, in etcd and on a fixed list. No miss of one is excused once the ranks
have had time to notice a fault."""

from collections import Counter, defaultdict
from functools import partial
from math import inf

from kvpact.cluster.node import layout
from kvpact.executor.transfer.seconds import Seconds
from kvpact.executor.transfer.walks import Walks
from kvpact.node.copy.layouts import Listed
from kvpact.node.copy.pairs import Pairs
from kvpact.node.copy.shelf import Shelf
from kvpact.timing import RAMP_S, RECOVERY_S, SWEEP_S, VERDICT_S
from simulation.bugs import _disable as disable
from simulation.bugs import _edit as edit
from simulation.checks import Violation
from simulation.membership.node import CAPACITY_BYTES
from simulation.membership.replica import SLOTS
from simulation.membership.stories import SILENT_FAILOVER_S, form
from simulation.membership.world import GENERATION
from simulation.node import NodeHost

REPAIR_S = SILENT_FAILOVER_S + 5


class _InEtcd:
    def __init__(self, world, count):
        self.world = world
        form(world, count, durable=False)

    def living(self):
        """Each host, with its shipped node."""
        return {host: host.node for host in self.world.living()}

    def kill(self, host, is_silent):
        host.kill(loses_power=is_silent)

    def start_empty(self, host):
        self.world.start(host)


class _OnAList:
    def __init__(self, world, count):
        self.world = world
        self._hosts = [
            NodeHost(world.network, world.new_host(), CAPACITY_BYTES, durable=False)
            for _ in range(count)
        ]
        for host in world.rng.sample(self._hosts, count):
            host.put_in(world.rack_of(host.name))
        world.store = ",".join(host.address for host in self._hosts)
        replicas = world.replica(), world.replica()
        world.until(lambda: all(r.is_ready for r in replicas), RECOVERY_S, "recovery", "not ready")
        world.wait(SWEEP_S)
        world.calm_from_s = 0
        for kind in ("plain", "chain") * 2:
            world.finish(replicas[0], world.traffic.write(replicas[0], kind, SLOTS))

    def living(self):
        return {host: host._node for host in self._hosts if host.process.alive}

    def kill(self, host, is_silent):
        host.process.kill(silent_s=30.0) if is_silent else host.crash()

    def start_empty(self, host):
        host.lose_log()
        host.start()


def one_rack_after_another(kind, world):
    """Each dies under load, with its blocks. The first stays away, or soon comes back empty."""
    rng, clock = world.rng, world.clock
    world.racks, world.copies = rng.choice([0, 3, 3, 4]), 2
    store = kind(world, rng.randint(4, 7))
    _store_once_and_then_twice(world)
    for comes_back in (clock.chance(0.5), False):
        world.load(0.6, write_chance=0.7)
        world.wait(rng.uniform(0.1, 0.5))
        world.disturb()
        first, is_silent = rng.choice(hosts := list(store.living())), clock.chance(0.5)
        lost = [host for host in hosts if _rack(host) == _rack(first)]
        clock.note("fault", "rack", *[host.address for host in lost], is_silent, comes_back)
        for host in lost:
            store.kill(host, is_silent)
        world.wait(VERDICT_S)
        for host in hosts:  # so that readers meet a refill
            for other in hosts:
                world.network.path_delays_s[host.host, other.host] = rng.uniform(0, 0.08)
        for host in lost if comes_back else ():
            store.start_empty(host)
        _read_until_repaired(store)
        world.network.path_delays_s.clear()
        world.wait(RAMP_S)


def changes_of_the_map(world):
    """Joins and drains leave exactly two copies of each block, and never fewer meanwhile."""
    world.racks, world.copies = world.rng.choice([0, 2, 3]), 2
    world.has_drives = world.clock.chance(0.3)
    store = _InEtcd(world, 5)
    written = set(_racks_by_write(store))
    world.load(3)
    for _ in range(world.rng.randint(0, 2)):
        world.join()
    world.drain(leaver := world.rng.choice(world.nodes[:5]))

    def has_left():
        racks = _racks_by_write(store)
        if any(len(set(racks[write])) < 2 for write in written):
            raise Violation("two copies", "a change of the map has left a block in one rack")
        return not leaver.alive

    world.until(has_left, 30, "recovery", "the drain has not ended")
    world.settle(30)
    _read_until_repaired(store)


def _store_once_and_then_twice(world):
    """The second offload ends as `hit`, and has other bytes."""
    writer, traffic, world.copies = world.replicas[0], world.traffic, 1
    world.finish(writer, traffic.write(writer, "plain"))
    world.copies = 2
    world.finish(writer, traffic.write(writer, "rival"))


def _read_until_repaired(store):
    world, until_s = store.world, store.world.clock.now + REPAIR_S
    world.until(lambda: all(r.is_idle for r in world.replicas), 10, "recovery", "the load goes on")
    world.calm_from_s, world.excused = 0, set()
    world.visit(GENERATION, world.traffic.read_all)
    while not _is_repaired(store):
        if world.clock.now > until_s:
            found = Counter(map(tuple, _racks_by_write(store).values()))
            raise Violation("two copies", f"blocks are short, or lie in {dict(found)}")
        world.require_all_blocks()
        world.wait(world.rng.uniform(0, 0.6))
    world.require_all_blocks()
    world.visit(GENERATION, world.traffic.read_all)
    world.calm_from_s = inf


def _is_repaired(store):
    """With one rack left, whether every block counts as short."""
    short = sum(node.stats().short_blocks for node in store.living().values())
    if len(set(map(_rack, store.living()))) == 1:
        return short >= len(_racks_by_write(store))
    return not short and all(len(r) == len(set(r)) == 2 for r in _racks_by_write(store).values())


def _racks_by_write(store):
    racks = defaultdict(list)
    for host, node in store.living().items():
        if not (node.context.tier and node.context.tier.is_starting):
            found = [held for some in node.copying.copier.shelf.scan() for held in some]
            for write in {w for held in found for w in zip(held.blocks, held.stamps, strict=True)}:
                racks[write].append(_rack(host))
    return racks


def _rack(host):
    return host.rack or host.address


STORIES = {
    "copies_in_etcd": partial(one_rack_after_another, _InEtcd),
    "copies_on_a_list": partial(one_rack_after_another, _OnAList),
    "copies_in_a_drain": changes_of_the_map,
}

# Each with the promise that it breaks, and the story that must show that.
# fmt: off
BUGS = {
    "reload asks no second": (
        partial(edit, Seconds, "_read", "if task.stopped", "if True"), "hidden", "copies_in_etcd",
    ),
    "match asks no second": (
        partial(edit, Walks, "_go_on", "if is_whole or is_sure or", "if True or"),
        "hidden", "copies_in_etcd",
    ),
    "owner does not say that it refills": (
        partial(edit, Pairs, "_review", "unasked | self._owing", "set()"),
        "hidden", "copies_in_etcd",
    ),
    "hit stays a block with one copy": (
        partial(disable, Shelf, "pair_up"), "two copies", "copies_on_a_list",
    ),
    "nobody stands in on a list": (
        partial(edit, Listed, "keepers", "if node not in gone", ""),
        "two copies", "copies_on_a_list",
    ),
    "second may be in the owner's rack": (
        partial(edit, layout.Mapped, "keepers", "self._racks", "{}"),
        "two copies", "copies_in_a_drain",
    ),
    "stray goes once one keeper has it": (
        partial(edit, Pairs, "_offer", "in route.takers:", "in route.takers[:1]:"),
        "two copies", "copies_in_a_drain",
    ),
}
# fmt: on
