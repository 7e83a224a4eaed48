"""What happens to the store. A seed picks one story, and everything in it.

Each ends with the faults over and every block read, but for those on a volume that a fault has
destroyed. `traffic.py` has the checks on the way.
"""

from functools import partial
from math import inf
from unittest.mock import patch

from kvpact.cluster.timing import RESTART_S, VISIT_S
from kvpact.node.serve.entrusted import Entrusted
from kvpact.protocol.messages import PURPOSE, Settle
from kvpact.timing import EXPIRY_S
from simulation.checks import Violation
from simulation.disks import SAFE_S
from simulation.machine import SHAPES
from simulation.membership import erasures
from simulation.membership.etcd import Server
from simulation.membership.node import STORE_ID
from simulation.membership.replica import SLOTS
from simulation.membership.world import World
from simulation.network import Listener

STORM_S = 45.0
FAILOVER_S = 10.0  # for a process that is gone
SILENT_FAILOVER_S = 13.5  # for a node that may only be cut off
BREAK_S = 10.0  # promise 2: a shorter one changes nothing
RECOVERY_S = 8.5  # promise 6 allows 10 s, and the rest is for a busy machine
REBOOT_S = 5.0  # from the start of all nodes until offloads work
SUCCESSION_S = 7.0  # in a large store, until others stand in for editors that died together
LOST_S = 22.0  # from a backup to its restore
FAULTS = (
    *("pause", "freeze", "cut", "cut", "isolate", "slow", "stale", "restart", "restart", "move"),
    *("planned", "drain", "join", "take over", "outage", "leases", "restore", "rank"),
    *("late cut", "verdicts", "retire"),
)


def simulate(seed, trace=None, story=None):
    with World(seed, trace, SHAPES[seed % 2]) as world:
        (story or list(STORIES.values())[seed % len(STORIES)])(world)
    return world.counts


def form(world, count=None, durable=None, replicas=2):
    """Nodes, replicas and some blocks. By default some nodes have no directory."""
    rng = world.rng
    for _ in range(count or rng.randint(*world.sizes)):
        world.join(rng.random() < 0.8 if durable is None else durable, weight=rng.choice([1, 1, 2]))
    for _ in range(replicas):
        world.replica()
    world.settle()
    if world.direct().snapshot().is_large:
        world.wait(2 * VISIT_S)  # so that the founders have given up their records
    for kind in ("plain", "plain", "chain", "chain"):
        world.finish(world.replicas[0], world.traffic.write(world.replicas[0], kind, SLOTS))
    return world.living()


def heal(world, limit_s=RECOVERY_S):
    """Every directory that is not in use starts again. Then nothing may be missing."""
    last = {node.name: node for node in world.nodes}
    for node in last.values():
        if node.directory and not any(other.name == node.name for other in world.living()):
            is_free = all(other.host != node.host for other in world.living())
            world.start(node, None if is_free else world.new_host())
    world.settle(limit_s)
    world.require_all_blocks()


def retire_some(world, name):
    """Returns whether the retirement of a generation with blocks on every node is confirmed."""
    world.visit(name, partial(world.traffic.write, kind="plain", blocks=SLOTS))
    return world.retire(name)


def storm(world):
    """Anything at any time; then all heals, and then one node dies."""
    form(world)
    retire_some(world, "old")
    world.visit("older", partial(world.traffic.write, kind="plain", blocks=SLOTS))
    backup, end_s = world.etcd.backup(), world.clock.now + STORM_S
    world.disturb()
    world.load(STORM_S)
    world.races_until_s = end_s
    if world.clock.chance(0.5):  # every probe is wrong, so evictions come as early as they ever do
        world.rejects_until_s = end_s
    while world.clock.now < end_s:
        strike(world, backup)
        world.wait(world.rng.expovariate(1 / 3))
    world.wait(21)
    world.join(), world.join()
    heal(world, RESTART_S)
    for generation in world.retired_s:
        world.visit(generation, world.traffic.read_all)
    world.disturb()
    world.rng.choice([node for node in world.living() if not world.is_drained(node)]).kill()
    require_writes(world, FAILOVER_S)


def strike(world, backup, kinds=FAULTS):
    clock, rng, nodes = world.clock, world.rng, world.living()
    node, seconds = rng.choice(nodes or [None]), rng.uniform(0, 16)
    kind = rng.choice(kinds) if node else "join"
    clock.note("fault", kind, node and node.address, f"{seconds:.1f}")
    world.counts[kind] += 1
    if kind in ("pause", "freeze", "isolate"):
        getattr(node, kind)(seconds)
    elif kind == "cut":
        world.cut(node, seconds, from_ranks=clock.chance(0.5))
    elif kind == "late cut":  # its record ends at once
        world.etcd.end_leases()
        world.cut(node, seconds)
    elif kind == "verdicts":  # they are late, as is all else that ranks send it
        for host in world.rank_hosts():
            world.network.cut(host, node.host, seconds * 1.25)
    elif kind == "retire":
        world.retire("older")
    elif kind == "slow":
        for slowed in nodes:
            slowed.slow_until_s = clock.now + seconds
    elif kind == "stale":  # its member of etcd answers reads from the past
        node.stale, node.stale_until_s = world.etcd.backup(), clock.now + seconds
    elif kind in ("restart", "planned", "move"):
        node.stop() if kind == "planned" else node.kill(loses_power=clock.chance(0.3))
        host = world.new_host() if kind == "move" else None
        clock.after(seconds * rng.choice([0.05, 1]), _start_if_free, world, node, host)
    elif kind == "drain" and len(_staying(world)) > 1 and world.map:
        world.drain(node)
    elif kind == "take over":  # the address goes to another machine
        node.kill(loses_power=True)
        world.join(clock.chance(0.5), node.host)
    elif kind == "outage":
        world.etcd.down_until_s = clock.now + seconds
    elif kind == "leases":
        world.etcd.end_leases()
    elif kind == "restore":
        world.restore(backup, seconds / 4)
    elif kind == "rank":
        rng.choice(rng.choice(world.replicas).ranks).pause(seconds / 4)
    else:
        world.join(clock.chance(0.8))


def _start_if_free(world, node, host=None):
    if all(node.name != n.name and (host or node.host) != n.host for n in world.living()):
        world.start(node, host)


def _join_if_free(world, host):
    world.join(host=None if any(node.host == host for node in world.living()) else host)


def _staying(world):
    return [node for node in world.living() if not (world.map and world.is_drained(node))]


def require_writes(world, limit_s):
    """Offloads are stored on every node again within that time."""
    replica, end_s = world.replicas[0], world.clock.now + limit_s
    while not world.finish(replica, world.traffic.write(replica, "plain", SLOTS)):
        if world.clock.now > end_s:
            raise Violation("recovery", f"offloads still fail after {limit_s} s")
        world.wait(0.1)


def planned(world):
    """Nodes join and drain, one upon the other and over slow links. Nothing misses or fails."""
    nodes, rng = form(world), world.rng
    slow_s = rng.choice([0, 0.02, 0.1])
    world.load(STORM_S / 2)
    end_s = world.clock.now + STORM_S / 2
    while world.clock.now < end_s:
        _join_or_drain(world)
        if nodes := world.living():
            world.network.slow(rng.choice(nodes).host, 5, slow_s)
            rng.choice(nodes).delay_s = rng.choice([0, 0.1])  # so it hears of maps late
        world.wait(rng.choice([0, rng.random(), rng.uniform(0, 4)]))
    world.until(world.is_settled, 30, "recovery", "the handovers have not ended")
    world.wait(2)
    world.require_all_blocks()
    world.require_one_copy_of_each()


def on_disks(world):
    """Most blocks are only on drives. They outlast joins and drains, and then power cuts."""
    world.has_drives, rng = True, world.rng
    form(world, rng.randint(2, 3), replicas=1)
    [replica] = world.replicas
    world.visit("old", partial(world.traffic.write, kind="plain", blocks=SLOTS))
    for kind in ["plain", "chain"] * 12:
        world.finish(replica, world.traffic.write(replica, kind, SLOTS))
    world.load(5)
    for _ in range(rng.randint(1, 4)):
        _join_or_drain(world)
        world.wait(rng.uniform(0, 2))
    world.until(world.is_settled, 30, "recovery", "the handovers have not ended")
    world.wait(SAFE_S)
    world.require_all_blocks()
    world.disturb()
    if retires_first := world.clock.chance(0.5):
        world.retire("old")
    victims = rng.sample(nodes := world.living(), rng.randint(1, len(nodes)))
    for node in victims:
        node.kill(loses_power=True)
        node.directory.lose_power()
    if not retires_first:
        world.retire("old")
    world.wait(rng.uniform(0, 20))
    for node in victims:
        world.start(node)
    require_writes(world, RECOVERY_S)
    heal(world)
    for generation in world.retired_s:
        world.visit(generation, world.traffic.read_all)


def _join_or_drain(world):
    staying = _staying(world)
    leaving = [node for node in world.living() if node not in staying]
    members = world.map.shares()
    if leaving and world.clock.chance(0.3):
        world.undo_drain(world.rng.choice(leaving))
    elif sum(node.name in members for node in staying) > world.rng.randint(1, 5):
        world.drain(world.rng.choice([node for node in staying if node.name in members]))
    else:
        world.join(world.clock.chance(0.8))


def handovers(world):
    """Givers and takers restart, move and are cut off while blocks are on their way."""
    form(world, durable=True)
    rng, end_s = world.rng, world.clock.now + STORM_S / 2
    world.disturb()
    world.load(STORM_S / 2)
    world.network.spy = partial(_aim_at_pieces, world, end_s)
    while world.clock.now < end_s:
        _join_or_drain(world)
        for node in world.living():
            world.network.slow(node.host, 3, rng.choice([0, 0.05]))
        world.wait(rng.uniform(0.3, 2))
        strike(
            world,
            None,
            ("restart", "restart", "planned", "move", "pause", "cut", "outage", "verdicts"),
        )
        world.wait(rng.uniform(0, 2))
    world.wait(21)
    heal(world, RESTART_S)
    world.require_one_copy_of_each()


def _aim_at_pieces(world, until_s, link, frame):
    """Now and then the giver or the taker dies while a piece is on its way."""
    clock, ends = world.clock, (link.process, link.other.process)
    nodes = [node for node in world.living() if node.process in ends]
    if len(nodes) == 2 and len(frame.message) > 500 and clock.now < until_s and clock.chance(0.05):
        clock.after(0, (node := world.rng.choice(nodes)).kill)
        clock.after(world.rng.random(), _start_if_free, world, node)


def rollout(world):
    """All nodes stop, and come back with new or swapped addresses. Each keeps its ranges."""
    nodes, clock, rng = form(world, durable=True), world.clock, world.rng
    before, hosts = _owners(world), [node.host for node in nodes]
    world.disturb()
    world.load(10)
    hosts += [world.new_host() for _ in range(rng.choice([0, 2, 20]))]
    apart_s, down_s = rng.choice([0, 1, 15]), rng.uniform(0, 20)
    for node, host in zip(nodes, rng.sample(hosts, len(nodes)), strict=True):
        node.stop() if clock.chance(0.5) else node.kill(loses_power=clock.chance(0.5))
        clock.after(down_s + rng.uniform(0, apart_s), world.start, node, host)
    world.wait(down_s + apart_s)
    require_writes(world, RECOVERY_S)
    heal(world)
    kept = sum(old == new for old, new in zip(before, _owners(world), strict=False))
    if kept < len(before) * (1 if apart_s < 2 else 0.5):
        raise Violation("steady map", f"only {kept} of {len(before)} ranges have their owners")


def late_verdict(world):
    """No rank can tell a node a verdict, and it is drained. Others may join or leave meanwhile."""
    nodes, rng = form(world, durable=True), world.rng
    victims = []

    def cut_off(node):
        victims.append(node)
        for host in world.rank_hosts():
            world.network.cut(host, node.host, 4 * EXPIRY_S)

    _write_with_an_ambush(world, cut_off)
    world.wait(rng.uniform(0, 2 * EXPIRY_S))
    for _ in range(rng.randint(0, 2)):
        world.join()
    for node in dict.fromkeys([*victims, rng.choice(nodes)]) if len(nodes) > 2 else victims:
        world.drain(node)
    world.until(lambda: not victims[0].alive, 2 * EXPIRY_S, "recovery", "the drain has not ended")
    world.settle()
    world.require_all_blocks()


def lost_verdict(world):
    """The same, but the trustee forgets the verdict, as it does if it crashes at once."""
    with patch.object(Entrusted, "add", return_value=True):
        late_verdict(world)


def swap(world):
    """All nodes die between an offload's slices and its verdict, and return at each other's
    addresses."""
    nodes, clock = form(world, durable=True), world.clock

    def kill_all(_):
        for node, other in zip(nodes, nodes[1:] + nodes[:1], strict=True):
            clock.after(0, node.kill)
            clock.after(world.rng.uniform(1, 4), world.start, node, other.host)

    _write_with_an_ambush(world, kill_all)
    world.wait(4)
    heal(world)


def _write_with_an_ambush(world, strike_at):
    """`strike_at` is given the first node that is sent the verdict, before that arrives."""

    def spy(link, frame):
        if link.purpose == PURPOSE and frame.tag == Settle.__struct_config__.tag:
            world.network.spy = None
            strike_at(next(n for n in world.living() if n.process is link.other.process))

    world.disturb()
    world.network.spy, replica = spy, world.replicas[0]
    if not world.finish(
        replica, world.traffic.write(replica, "chain", world.rng.choice([8, SLOTS]))
    ):
        raise Violation("work", "an offload failed after its verdict")


def _owners(world):
    current = world.map
    return [current.members[number].name for number in current.owners]


def restore(world):
    """Some nodes leave after a backup, and etcd is put back to it, or emptied. Then they return,
    while the nodes that know better may be late or restarted."""
    clock, rng, empty = world.clock, world.rng, world.etcd.backup()
    nodes = form(world, durable=True)
    backup = rng.choice([empty, world.etcd.backup(), world.etcd.backup()])
    retire_some(world, "old")
    world.disturb()
    world.load(LOST_S + 10)
    leavers = rng.sample(nodes, rng.randrange(1, len(nodes)))
    for node in leavers:
        kind = rng.choice(["kill", "kill", "pause", "drain", "replace"])
        clock.note("fault", kind, node.address)
        if kind == "pause":
            node.pause(LOST_S + rng.uniform(0, 8))
        elif kind == "drain":
            world.drain(node)
        else:
            node.kill()
        if kind == "replace":
            world.join(host=node.host)
    world.wait(LOST_S)
    world.restore(backup, down_s := rng.choice([0, rng.uniform(0, 8)]))
    fate = rng.choice(["run", "late", "restart", "forget", "dead"])
    clock.note("fault", "restore", f"{down_s:.1f}", "empty" * (backup is empty), fate)
    for node in [node for node in world.living() if node not in leavers]:
        late_s = down_s + rng.uniform(0, rng.choice([5, 2 * BREAK_S]))
        if fate == "restart":
            node.kill()
            clock.after(late_s, _start_if_free, world, node)
        elif fate == "late":
            world.cut(node, late_s)
        elif fate != "run":
            world.destroy(node)
            host = node.host if fate == "forget" else world.new_host()
            clock.after(late_s, _join_if_free, world, host)
    for node in leavers:
        clock.after(down_s + rng.random(), _start_if_free, world, node)
    world.wait(down_s + 2 * BREAK_S)
    heal(world, 2 * RECOVERY_S)
    if not world.direct().snapshot().log_head:
        raise Violation("revoked", "etcd has not got its log back")
    world.visit("old", world.traffic.read_all)


def quiet_restore(world):
    """etcd goes back while all nodes run, and no rank notices."""
    empty = world.etcd.backup()
    form(world)
    backup = world.rng.choice([empty, world.etcd.backup()])
    world.load(20)
    _join_or_drain(world), world.wait(4), _join_or_drain(world), world.wait(4)
    before = _owners(world)
    world.restore(backup, world.rng.choice([0, 5]))
    world.wait(12)
    if _owners(world) != before:
        raise Violation("steady map", "the nodes have not put their map back")
    world.require_all_blocks()


def forgetful(world):
    """etcd goes back, and only the ranks remember a later map."""
    nodes = form(world, durable=False)
    backup, cached = world.etcd.backup(), dict(world.cached_maps)
    world.drain(world.join(durable=False)) if world.clock.chance(0.5) else world.join(durable=False)
    world.wait(5)
    world.disturb()
    for node in world.living():
        node.kill()
    world.restore(backup, 0)
    world.cached_maps = cached
    for node in nodes:
        world.start(node)
    require_writes(world, RECOVERY_S)
    heal(world)


def old_directory(world):
    """A directory is put back to a copy from before a retirement, with etcd or without."""
    nodes, rng = form(world, world.rng.choice([1, 3, 4]), durable=True), world.rng
    world.visit("old", partial(world.traffic.write, kind="plain", blocks=SLOTS))
    world.disturb()
    (node := rng.choice(nodes)).kill()
    copy = node.directory.copy(rng)
    node = world.start(node)
    world.join() if len(nodes) > 1 else None
    world.settle()
    if not world.retire("old"):
        raise Violation("retire", "a store with no fault has not confirmed")
    world.disturb()
    node.kill()
    world.excuse(node.directory.stamps - copy.stamps)
    for replica in world.replicas:  # or they would bring the log
        for rank in replica.ranks:
            rank.pause(8)
    if len(nodes) > 1 and world.clock.chance(0.5):
        world.etcd.down_until_s = world.clock.now + 15
    node = world.start(node, directory=copy)
    node.delay_s = 0.2
    world.until(lambda: node.serving, RECOVERY_S, "recovery", "the node does not serve")
    world.wait(15)
    heal(world)
    world.visit("old", world.traffic.read_all)
    world.require_one_copy_of_each()


def missed_retirement(world):
    """A retirement is not confirmed while a node that may hold its blocks is away."""
    node = world.rng.choice(form(world, durable=True))
    world.visit("old", partial(world.traffic.write, kind="plain", blocks=SLOTS))
    world.disturb()
    if world.clock.chance(0.5):
        node.kill()
        world.join(host=node.host if world.clock.chance(0.5) else None)
    else:
        world.cut(node, 40)
        world.part([node.host], ["operator"], 40)
    world.wait(world.rng.uniform(0, 20))
    if world.retire("old"):
        raise Violation("retire", "it was confirmed without a node that holds such blocks")
    world.wait(40)
    heal(world)
    if not world.retire("old"):
        raise Violation("retire", "it is not confirmed though all nodes are back")


def rack(world):
    """etcd's rack is cut off with a minority of the nodes and some ranks, which all go on."""
    nodes, rng = form(world, world.rng.randint(3, 7)), world.rng
    inside = rng.sample(nodes, rng.randint(1, (len(nodes) - 1) // 2))
    seconds, before = rng.uniform(14, 30), _owners(world)
    world.disturb()
    world.load(seconds + 5)
    near = [node.host for node in inside] + [rank.name for rank in world.replicas[0].ranks]
    far = {*(node.host for node in nodes), *world.rank_hosts()} - set(near)
    world.part(near, sorted(far), seconds)
    for node in set(nodes) - set(inside):
        node.cut_until_s, node.cut_kind = world.clock.now + seconds, "lost"
    world.wait(seconds)
    heal(world)
    if _owners(world) != before:
        raise Violation("steady map", "the nodes that were cut off have not got their ranges back")


def minority(world):
    """etcd's rack is cut off with a minority of the nodes, which must evict none of the others.
    Those return one by one. Ranks may reach both sides throughout, and then notice nothing."""
    nodes, rng = form(world, max(world.sizes[1], world.rng.randint(3, 8)), durable=True), world.rng
    inside = rng.sample(nodes, rng.randint(1, (len(nodes) - 1) // 2))
    seconds, before = rng.uniform(16, 30), world.map
    if world.clock.chance(0.5):
        world.disturb()
        world.part([node.host for node in inside], world.rank_hosts(), seconds)
    world.load(seconds, write_chance=0.05)
    for node in [node for node in nodes if node not in inside]:
        cut_s = seconds + rng.uniform(0, 6)
        world.part([node.host], [other.host for other in inside], cut_s)
        node.cut_until_s, node.cut_kind = world.clock.now + cut_s, "lost"
    world.wait(seconds + 6 + BREAK_S)
    heal(world)
    if world.map != before:
        raise Violation("steady map", "a minority has evicted nodes")


def power_cut(world):
    """Up to half of the nodes fall silent for good, and are evicted. If more do, the operator has
    to give up on some."""
    nodes, rng = form(world, max(world.sizes[1], world.rng.randint(3, 9)), durable=True), world.rng
    victims = rng.sample(nodes, rng.choice([len(nodes) // 3, len(nodes) // 2, len(nodes) - 2]))
    world.disturb()
    world.load(5)
    for node in victims:
        node.kill(loses_power=True)
    for node in victims[: max(2 * len(victims) - len(nodes), 0)]:
        world.drain(node)
    limit_s = SILENT_FAILOVER_S + SUCCESSION_S * _are_all_editors_in(world, victims)
    are_evicted = lambda: len(world.map.absent) == len(victims)  # noqa: E731
    world.until(are_evicted, limit_s, "recovery", "the dead nodes are not evicted")
    require_writes(world, RECOVERY_S)
    heal(world)


def _are_all_editors_in(world, nodes):
    return set(world.direct().snapshot().editors) <= {node.name for node in nodes}


def blind_editors(world):
    """In a large store, only one of the nodes at etcd can reach the others. Then it is paused."""
    world.make_large()
    nodes, before = form(world, durable=True, replicas=1), world.map
    snapshot = world.direct().snapshot()
    seeing = world.rng.choice([node for node in nodes if node.name in snapshot.editors])
    blind = [node.host for node in nodes if node.name in snapshot.records and node is not seeing]
    world.disturb()
    world.part(blind, [node.host for node in nodes if node.name not in snapshot.records][:3], 28)
    world.wait(15)
    seeing.pause(BREAK_S - 1)
    world.wait(15)
    heal(world)
    if world.map != before:
        raise Violation("steady map", "nodes that could reach etcd were evicted")


def reboot(world):
    """All nodes lose their memory together. Only those with drives still know who they are."""
    world.has_drives = world.clock.chance(0.3)
    nodes, rng = form(world, durable=world.clock.chance(0.5)), world.rng
    down_s, loses_power = rng.choice([0.5, rng.uniform(0, 12), 40]), world.clock.chance(0.5)
    world.disturb()
    world.load(down_s)
    for node in nodes:
        node.kill(loses_power, silent_s=down_s)
        if node.directory:
            world.excuse(node.directory.stamps)
            node.directory.lose_power()
    world.cached_maps.clear()
    world.wait(down_s)
    for node in nodes:
        if world.has_drives or not node.directory:
            world.start(node)
        else:
            world.join(host=node.host)
    began_s = world.clock.now
    require_writes(world, REBOOT_S)
    world.counts["ms until offloads work"] += int(1000 * (world.clock.now - began_s))
    world.settle()
    world.require_all_blocks()


def comeback(world):
    """Nodes are evicted, flap, and return. They get their very ranges back, and no more."""
    nodes, rng = form(world, world.rng.choice([2, 3, 6]), durable=True), world.rng
    usual = world.map.shares()
    before, leavers = _owners(world), rng.sample(nodes, rng.randrange(1, len(nodes)))
    world.disturb()
    for _ in range(rng.choice([1, 1, 3])):
        world.load(away_s := rng.uniform(SILENT_FAILOVER_S, 2 * FAILOVER_S))
        for node in [node for node in world.living() if node.host in {n.host for n in leavers}]:
            if (kind := rng.choice(["pause", "cut", "kill"])) == "kill":
                node.kill()
                world.clock.after(away_s, world.start, node)
            else:
                node.pause(away_s) if kind == "pause" else world.cut(node, away_s, True)
        world.wait(away_s + (up_s := rng.uniform(0.01, 4)))
    end_s = world.clock.now + RECOVERY_S - up_s
    while world.clock.now < end_s:
        if not (current := world.map).absent and world.map.shares() != usual:
            raise Violation("no storm", f"shares of {current.shares()} against the usual {usual}")
        world.wait(0.1)
    heal(world, 0)
    if _owners(world) != before:
        raise Violation("steady map", "the nodes have not got their ranges back")


def nuisance(world):
    """Faults that must not change the map."""
    form(world, durable=True)
    clock, rng, before = world.clock, world.rng, world.map
    world.disturb()
    world.load(STORM_S, write_chance=0.05)
    end_s = clock.now + STORM_S
    while clock.now < end_s:
        node, seconds = rng.choice(world.living()), rng.choice([3, rng.uniform(0, 3)])
        kind = rng.choice(
            ["pause", "restart", "both", "planned", "all planned", "outage", "isolate", "full"]
        )
        clock.note("fault", kind, node.address, f"{seconds:.1f}")
        # A node that has lost etcd is evicted if it cannot be asked either.
        world.rejects_until_s = 0 if kind in ("isolate", "full") else inf
        if kind == "pause":
            node.pause(seconds)
        elif kind == "both":  # the new process is paused before it has reached etcd
            node.kill()
            world.wait(seconds + 0.5)
            world.start(node).pause(seconds)
        elif kind == "restart":
            node.kill()
            clock.after(seconds, world.start, node)
        elif kind.endswith("planned"):
            seconds = rng.uniform(0, 55)
            for stopped in world.living() if kind == "all planned" else [node]:
                stopped.stop()
                clock.after(rng.uniform(0, seconds), world.start, stopped)
        elif kind == "isolate":
            node.isolate(seconds := rng.uniform(0, 30))
        elif kind == "full":
            world.etcd.is_full, seconds = True, 20
            clock.after(seconds, setattr, world.etcd, "is_full", False)
            node.kill()
            clock.after(1, world.start, node)
        else:  # in which a node may be away too, and return a moment after etcd
            world.etcd.end_leases()
            node.pause(1)
            world.wait(1)
            world.restore(world.etcd.backup(), seconds := rng.choice([seconds, 60]))
            node.pause(seconds := seconds + 3)
        world.wait(seconds + rng.uniform(0.5, 2))
    world.rejects_until_s = 0
    heal(world)
    if world.map != before:
        raise Violation("steady map", "a nuisance changed the map")


def breaks(world):
    """Nodes are cut off or paused for under 10 s, some or all. Then one dies."""
    nodes, clock, rng = form(world), world.clock, world.rng
    before, end_s = world.map, clock.now + STORM_S
    world.disturb()
    world.load(STORM_S, write_chance=0.05)

    def silence(node, seconds):
        node.pause(seconds) if clock.chance(0.3) else world.cut(node, seconds)

    while clock.now < end_s:
        apart_s = rng.choice([0, 1, 8])
        for node in rng.sample(nodes, rng.choice([1, rng.randint(1, len(nodes)), len(nodes)])):
            seconds = BREAK_S - rng.choice([0.001, rng.random(), rng.uniform(0, 6)])
            clock.after(rng.uniform(0, apart_s), silence, node, seconds)
        world.wait(apart_s + BREAK_S + rng.uniform(2, 4))
    heal(world)
    if world.map != before:
        raise Violation("steady map", "a break of under 10 s changed the map")
    world.disturb()
    victim, kind = rng.choice(nodes), rng.choice(["kill", "power", "silence"])
    if kind == "silence":
        world.cut(victim, 2 * SILENT_FAILOVER_S, from_ranks=True)
    else:
        victim.kill(loses_power=kind == "power")
    require_writes(world, FAILOVER_S if kind == "kill" else SILENT_FAILOVER_S)


def blackout(world):
    """etcd is away for long, or locks all nodes out. Nodes reboot and ranks start meanwhile."""
    nodes, clock, rng = form(world), world.clock, world.rng
    before, away_s = world.map, 50
    world.etcd.down_until_s = clock.now + away_s
    world.load(10)
    world.wait(10)
    world.disturb()
    for node in rng.sample(nodes, rng.choice([1, len(nodes)])):
        if node.directory and not all(other.directory for other in nodes):
            continue  # it would wait for etcd, if most others had forgotten the log
        node.kill(loses_power=clock.chance(0.5))
        if not node.directory and clock.chance(0.5) and node is not nodes[0]:
            world.seeds = [nodes[0].address]
            del world.cached_maps[node.host]
        clock.after(rng.random(), world.start, node)
    world.wait(1)
    require_writes(world, RECOVERY_S)
    world.load(RECOVERY_S)  # a link that has died shows only when it is used
    world.wait(RECOVERY_S + 1)
    world.calm_from_s = clock.now
    world.visit("current", world.traffic.read_all)
    world.load(world.etcd.down_until_s + 5 - clock.now)
    clock.run(world.etcd.down_until_s + SILENT_FAILOVER_S)
    if world.map != before:
        raise Violation("steady map", "an outage changed the map")


def last_map(world):
    """etcd goes away just after a change of the map, which not every node has read."""
    nodes, version = form(world, world.rng.choice([3, 8]), durable=True), world.map.version
    world.load(12)
    if evicts := world.clock.chance(0.5):
        world.disturb()
        nodes[0].kill()
    else:
        world.drain(nodes[0])
    changed = version + 2 - evicts
    world.until(lambda: world.map.version >= changed, FAILOVER_S, "recovery", "no map has come")
    world.wait(world.rng.random() / 10)
    read_by_s = world.clock.now + 1  # a map that no node has read is as if it had not been made
    while all(node.member.map_version < changed for node in world.living()):
        if world.clock.now > read_by_s:
            raise Violation("recovery", "the node that made the map has not learned it")
        world.clock.step()
    world.etcd.down_until_s = world.clock.now + 20
    world.wait(10)
    if len({node.member.map_version for node in world.living()}) > 1:
        raise Violation("no etcd", "the nodes have not learned the last map from each other")
    require_writes(world, 0)
    world.wait(15)
    heal(world) if evicts else world.require_all_blocks()


def new_login(world):
    """etcd locks all nodes out, and they are restarted with a login, slowly and in any order."""
    nodes, before = form(world, durable=True), world.map
    for node in nodes:
        node.locked_out = True
    for node in world.rng.sample(nodes, len(nodes)):
        world.load(5)
        world.wait(world.rng.choice([world.rng.uniform(5, 10), world.rng.uniform(5, 90)]))
        world.disturb(4)
        node.kill()
        world.wait(world.rng.uniform(0, 4))
        world.start(node)
    heal(world)
    if world.map != before:
        raise Violation("steady map", "a new login changed the map")


def replaced(world):
    """Every node dies for good, and others come. The ranks find them."""
    nodes = form(world, world.rng.choice([2, 24]), durable=False)
    world.disturb()
    for node in nodes:
        node.kill(loses_power=True)
    if world.clock.chance(0.5):
        world.restore(Server(world.clock), 0)
    for _ in range(2):
        world.join()
    world.until(world.is_settled, SILENT_FAILOVER_S + 3, "recovery", "the new nodes have no shares")
    require_writes(world, RECOVERY_S)
    heal(world)


def straggler(world):
    """A node crashes as etcd goes away, and is back a few seconds after etcd."""
    nodes, rng, before = form(world, durable=True), world.rng, world.map
    early_s, down_s, late_s = rng.uniform(0, 4), rng.uniform(6, 20), rng.uniform(0, 4.5)
    world.disturb()
    (node := rng.choice(nodes)).kill()
    world.clock.after(early_s + down_s + late_s, world.start, node)
    world.wait(early_s)
    world.restore(world.etcd.backup(), down_s)  # nothing is lost, and leases start again
    world.wait(down_s + late_s)
    heal(world)
    if world.map != before:
        raise Violation("steady map", "a restart during an outage changed the map")


def long_load(world):
    """A node takes minutes to load its directory, or fails at start after start. Offloads go on
    meanwhile, and it then has all its ranges and blocks."""
    nodes, rng = form(world, durable=True), world.rng
    before, node, is_planned = _owners(world), rng.choice(nodes), world.clock.chance(0.5)
    world.disturb()
    node.stop() if is_planned else node.kill()
    loading, end_s = Listener(world.network, node.host), world.clock.now + 100
    if world.clock.chance(0.5):
        for at_s in range(2, 98, 2):
            world.clock.after(at_s, loading.close)
            world.clock.after(at_s + 0.5, loading.__init__, world.network, node.host)
    world.wait(RESTART_S * is_planned)
    require_writes(world, 3 if is_planned else SILENT_FAILOVER_S)
    world.clock.run(end_s)
    loading.close()
    heal(world)
    if _owners(world) != before:
        raise Violation("steady map", "the node has not got its ranges back")


def crossing(world):
    """A node returns from its eviction while others join and drain over slow links. The leaver ends
    only once it has handed everything over."""
    (absent, leaver, *_), rng = form(world, world.rng.randint(3, 5), durable=True), world.rng
    world.disturb()
    world.load(20)
    absent.kill()
    world.until(lambda: world.map.absent, FAILOVER_S, "recovery", "it is not evicted")
    changes = rng.choice([["join"], ["drain"], ["join", "drain"], ["drain", "join"]])
    for change in changes:
        world.join() if change == "join" else world.drain(leaver)
        for node in world.living():
            world.network.slow(node.host, 8, 0.1)
        world.wait(rng.uniform(0.3, 2))
    world.start(absent)
    if "drain" in changes:
        world.until(lambda: not leaver.alive, 30, "recovery", "the drain has not ended")
        if leaver.writes():
            raise Violation("lost", "the leaver has ended with blocks")
    heal(world, 30)
    world.require_one_copy_of_each()


def stopped_leaver(world, lets_it_join=False):
    """A drain is not held up for long by a leaver that has stopped, a member that flaps, or a
    newcomer that reaches no other node."""
    (leaver, other, *_), clock = form(world, 4, durable=True), world.clock
    kind = world.rng.choice(["before", "after", "crash", "flapping", "newcomer"])
    clock.note("fault", kind)
    world.disturb()
    world.load(10)
    if kind == "before":  # to drain it is to end the wait for its restart
        leaver.stop()
    elif kind == "flapping":
        for at_s in range(0, 60, 6):
            clock.after(at_s, other.pause, 4)
    elif kind == "newcomer":
        new, cut_s = world.join(), clock.now
        if lets_it_join:
            world.until(lambda: new.name in world.map.shares(), 1, "recovery", "it has not joined")
        world.part([new.host], [node.host for node in world.nodes], 20)
    world.drain(leaver)
    if kind in ("after", "crash"):
        leaver.stop() if kind == "after" else leaver.kill()
    limit_s = {"after": RESTART_S + 3, "flapping": 20, "newcomer": 30}.get(kind, FAILOVER_S)
    world.until(
        lambda: leaver.name not in world.map.shares(), limit_s, "recovery", "it is a member"
    )
    world.wait(60 * (kind == "flapping") + 2)
    if kind == "newcomer":  # the drain may have ended before the cut
        world.wait(max(cut_s + 20 - clock.now, 0))
    heal(world)


def twins(world):
    """A copy of a running node's directory is started, and is refused."""
    first, before = world.rng.choice(form(world, durable=True)), world.map
    twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
    world.wait(10)
    if not twin.was_refused or not first.alive or world.map != before:
        raise Violation("one process", "two processes have had one id")
    world.require_all_blocks()


def erasure(world):
    """A node that joins is handed blocks by one that has yet to hear of their erasure."""
    clock, rng = world.clock, world.rng
    world.has_drives = clock.chance(0.5)
    form(world, rng.randint(2, 3), durable=True, replicas=1)
    acme, other = erasures.Tenant(world, "acme"), erasures.Tenant(world, "other")
    old, others, new = acme.write(erasures.OLD), other.write(erasures.OTHER), []
    world.wait(SAFE_S)
    world.disturb()
    if clock.chance(0.5):
        strike(world, None, ("pause", "cut", "isolate", "restart", "move"))
    joiner = world.join()
    world.wait(rng.uniform(0, 2))
    joiner.node.logs.add(STORE_ID, [erasures.ENTRY])  # as a rank may bring it
    world.wait(rng.uniform(0, 1))
    if world.revoke(erasures.ENTRY):
        erasures.require_erased(acme, old)
        new = acme.write(erasures.NEW)
    if clock.chance(0.5):
        strike(world, None, ("restart",))
    world.wait(17)
    heal(world, RESTART_S)
    erasures.require_wiped(world)
    erasures.require_erased(acme := erasures.Tenant(world, "acme"), old)
    erasures.require_kept(world, acme, new)
    erasures.require_kept(world, erasures.Tenant(world, "other"), others)


STORIES = {
    story.__name__: story
    for story in (
        *(storm, planned, handovers, rollout, restore, quiet_restore, forgetful, old_directory),
        *(missed_retirement, rack, comeback, nuisance, breaks, blackout, last_map, new_login),
        *(replaced, straggler, long_load, crossing, stopped_leaver, twins, late_verdict, swap),
        *(on_disks, blind_editors, minority, power_cut, reboot, erasure, lost_verdict),
    )
}


def _in_a_large_store(story, world):
    world.make_large()
    story(world)


STORIES |= {
    f"large_{story.__name__}": partial(_in_a_large_store, story)
    for story in (
        *(storm, planned, handovers, rollout, restore, quiet_restore, forgetful, missed_retirement),
        *(nuisance, breaks, blackout, straggler, twins, minority, power_cut, reboot),
    )
}
