"""What happens to the store. A seed picks one story, and everything in it."""

from math import inf

from kvpact.membership.fence import CLOSED
from kvpact.membership.registry import DRAIN, Change
from kvpact.membership.storemap import is_even
from kvpact.membership.timing import CALL_TIMEOUT_S, LEASE_OVER_S, RESTART_S
from simulation.checks import Violation
from simulation.membership.world import World

FORMED_S = 3.0
STORM_S = 45.0
CALM_S = 40.0
FAILOVER_S = 10.0  # for a process that is gone
SILENT_FAILOVER_S = 13.5  # for a node that may only be cut off
BREAK_S = 10.0  # promise 2: a shorter one loses no block
RECOVERY_S = 8.5  # promise 6 allows 10 s, and the rest is for executors and a busy machine
FLAP_S = 4.5  # an evicted node that lives no longer than this must stay out
LOST_S = 22.0  # from a backup to its restore
FAULTS = (
    *("pause", "pause", "cut", "cut", "slow", "stale", "restart", "planned", "drain", "join"),
    *("late cut", "twin", "outage", "leases", "retire"),
)


def simulate(seed, trace=None, story=None):
    world = World(seed, trace)
    try:
        (story or (storm, storm, restore, nuisance, breaks)[seed % 5])(world)
    finally:
        for node in world.nodes:
            node.end()
    return world.counts


def storm(world):
    """Anything at any time; then all heals, and then one node dies."""
    clock, at_s, world.races_until_s = world.clock, 0.0, STORM_S
    if clock.chance(0.7):  # every probe is wrong, so evictions come as early as they ever do
        world.rejects_until_s = STORM_S
    world.traffic(STORM_S + CALM_S, writes=True)
    while (at_s := at_s + world.rng.expovariate(1 / 3)) < STORM_S:
        clock.at(at_s, _strike, world)
    clock.run(STORM_S + 20)
    twins = {node.address: node for node in world.living()}
    for node in world.living():
        node.alive = twins[node.address] is node
    snapshot = world.snapshot()
    for address in snapshot.records.keys() - twins.keys():  # one may be taken to be restarting
        world.operator.commit(Change(put={DRAIN + address: b""}))
    world.join()
    world.join()
    clock.run(STORM_S + CALM_S)
    world.give_up_on_departed()
    clock.run(STORM_S + CALM_S + 5)
    _require_fair_shares(world)
    world.rng.choice([node for node in world.living() if node.fence.leased]).alive = False
    clock.run(clock.now + FAILOVER_S)
    _require_service(world, f"a dead node's share has no home after {FAILOVER_S} s")


def _strike(world):
    rng, now, nodes = world.rng, world.clock.now, world.living()
    node, seconds = rng.choice(nodes or [None]), rng.uniform(0, 16)
    kind = rng.choice(FAULTS) if node else "join"
    world.clock.note("fault", kind, node and node.address, f"{seconds:.1f}")
    world.counts[kind] += 1
    if kind == "pause":
        node.pause(seconds)
    elif kind == "cut":
        node.cut(seconds)
    elif kind == "late cut":
        node.cut_after_next_s = seconds
    elif kind == "slow":
        for slowed in nodes:
            slowed.slow_until_s = now + seconds
    elif kind == "stale":  # its member of etcd answers reads from the past
        node.stale, node.stale_until_s = world.etcd.backup(), now + seconds
    elif kind == "restart":
        world.restart(node, seconds, world.clock.chance(0.7))
    elif kind == "planned":
        node.stop_for_restart()
        world.restart(node, seconds, with_blocks=True)
    elif kind == "drain":
        world.drain(node)
    elif kind == "twin":  # the address moves to another machine while the old one lives
        node.cut_until_s = now + seconds
        world.join(node.address)
        world.clock.after(seconds + 3, setattr, node, "alive", False)
    elif kind == "outage":
        world.etcd.down_until_s = now + seconds
    elif kind == "leases":
        world.etcd.end_leases()
    elif kind == "retire":
        world.retire()
    else:
        world.join()


def handovers(world):
    """Nodes join and drain over slow links, while blocks are written and evicted, verdicts are
    late, and anything else may happen."""
    clock, rng = world.clock, world.rng
    world.piece_s, world.verdict_s = rng.choice([0.05, 0.5]), rng.choice([1, 4, 20])
    world.write_chance, world.eviction_chance = rng.choice([(0.4, 0.2), (0.05, 0.05)])
    clock.run(FORMED_S)
    world.traffic(2 * STORM_S, writes=True)
    while clock.now < 2 * STORM_S:
        clock.run(clock.now + rng.uniform(0, 5))
        _join_or_drain(world)
        clock.run(clock.now + rng.uniform(0, 3))
        if clock.chance(0.3):
            _strike(world)
        elif clock.chance(0.3) and world.living():
            world.restart(world.living()[-1], rng.random() / 2, clock.chance(0.5))


def planned(world):
    """Nodes join and drain, one upon the other, and lose no block. Nor does a short break."""
    clock, rng = world.clock, world.rng
    world.piece_s, world.verdict_s = rng.choice([0.001, 0.1]), rng.choice([0, 4])
    world.write_chance = 0.05
    clock.run(FORMED_S)
    _require_service(world, "the store did not form")
    world.placed.everywhere(world.snapshot().map, world.snapshot().map, write=True)
    world.placed.eviction_chance = 0
    world.traffic(STORM_S, writes=True)
    while clock.now < STORM_S:
        _join_or_drain(world)
        clock.run(clock.now + rng.choice([0, rng.random(), rng.uniform(0, 5)]))
        if clock.chance(0.2):
            _silence(world, rng.choice(world.living()), rng.uniform(0, BREAK_S - 0.001))
            clock.run(clock.now + BREAK_S + 2)
    clock.run(clock.now + 3 * CALM_S)
    _require_fair_shares(world)
    current = world.snapshot().map
    if not (world.everywhere(world.read, 0) and world.placed.everywhere(current, current, False)):
        raise Violation("kept", "a join or a drain lost a block")


def _join_or_drain(world):
    staying = [node for node in world.living() if node.address not in world.snapshot().unwanted]
    if len(staying) > world.rng.randint(1, 5):
        world.drain(leaver := world.rng.choice(staying), gone=False)
        world.clock.note("fault", "drain", leaver.address)
    else:
        world.join()


def restore(world):
    """Some nodes leave after a backup, their blocks are written anew, and etcd is put back to the
    backup. Then they return, while the nodes that know better may be late, forgetful or dead."""
    clock, rng = world.clock, world.rng
    empty = world.etcd.backup()
    clock.run(FORMED_S)
    world.traffic(STORM_S + CALM_S, writes=True)
    clock.run(FORMED_S + 3)
    backup, nodes = rng.choice([empty, *[world.etcd.backup()] * 7]), world.living()
    leavers = rng.sample(nodes, rng.choice([rng.randrange(1, len(nodes)), len(nodes) - 1]))
    down_s = rng.choice([0, rng.uniform(0, 8)])
    for node in leavers:
        kind = rng.choice(["kill", "kill", "pause", "drain", "twin"])
        clock.note("fault", kind, node.address)
        if kind == "pause":
            node.pause(LOST_S + down_s)
        elif kind == "drain":
            world.drain(node)
        else:
            node.alive = False
        if kind == "twin":
            world.join(node.address)
    if clock.chance(0.3):
        world.retire()
    clock.run(clock.now + LOST_S)
    world.counts["restore"] += 1
    world.retired_s.clear()  # the operator must retire them again
    world.restore(backup, down_s)
    stayers = [node for node in world.living() if node not in leavers]
    fate = rng.choice(["run", "late", "restart", "forget", "dead"])
    clock.note("fault", "restore", f"{down_s:.1f}", "empty" * (backup is empty), fate)
    for node in stayers:
        late_s = down_s + rng.uniform(0, rng.choice([LEASE_OVER_S, 2 * BREAK_S]))
        if fate == "dead" or node.address in [leaver.address for leaver in leavers]:
            node.alive = False
        elif fate in ("restart", "forget"):
            world.restart(node, late_s, with_blocks=fate == "restart")
        elif fate == "late":
            node.cut_until_s = clock.now + late_s
    for node in leavers:
        clock.after(down_s + rng.random(), world.start, node, True)
        clock.at(STORM_S + 4, world.start, node, True)
    clock.run(STORM_S + CALM_S)
    _require_fair_shares(world)
    _require_service(world, "the store did not come back after a restore")


def undone(world, drops_given=False):
    """One node lends ranges out and regains them while the others sleep. A restore undoes that,
    and the node returns only after the others have begun a new era."""
    clock, world.drops_given = world.clock, drops_given
    clock.run(FORMED_S)
    world.traffic(STORM_S + CALM_S, writes=True)
    clock.run(FORMED_S + 3)
    knower, *sleepers = world.living()
    knower.stop_for_restart()
    backup = world.etcd.backup()
    world.start(knower, with_blocks=True)
    knower = world.nodes[-1]
    clock.run(clock.now + 1)
    for node in sleepers:
        node.pause(STORM_S - clock.now)
    clock.run(clock.now + SILENT_FAILOVER_S)
    for _ in range(2 * len(sleepers) + 3):
        world.join()
    clock.run(clock.now + 5)
    for guest in world.nodes[world.nodes.index(knower) + 1 :]:
        world.drain(guest)
    clock.run(STORM_S)
    world.restart(knower, RECOVERY_S, with_blocks=True)
    world.restore(backup, 0)
    clock.run(STORM_S + CALM_S)
    _require_service(world, "the store did not come back after a restore")


def swap(world):
    """etcd is put back to a backup at once, just after an eviction that one member has missed. That
    member was paused or restarting, and still has its lease. Those who know are dead."""
    clock, rng = world.clock, world.rng
    world.join()
    clock.run(FORMED_S)
    world.traffic(STORM_S, writes=True)
    clock.run(FORMED_S + 3)
    (victim, sleeper, *knowers), backup = world.living(), world.etcd.backup()
    victim.alive = False
    clock.run(clock.now + rng.uniform(5.5, 7.5))
    seconds = rng.uniform(2, 4)
    if clock.chance(0.5):
        sleeper.pause(seconds)
    else:
        sleeper.stop_for_restart()
        world.restart(sleeper, seconds, with_blocks=True)
    clock.run(clock.now + seconds - 0.01)
    for node in knowers:
        node.alive = False
    world.restore(backup, 0)
    world.start(victim, with_blocks=True)
    clock.run(STORM_S)
    _require_service(world, "the store did not come back after a restore")


def succession(world):
    """A newcomer takes over from all nodes of a backup, which are said to be gone for good. The
    backup is restored, and they return."""
    clock = world.clock
    clock.run(FORMED_S)
    world.traffic(STORM_S + CALM_S, writes=True)
    clock.run(FORMED_S + 3)
    founders, backup = world.living(), world.etcd.backup()
    for node in founders:
        node.alive = False
    world.join()
    clock.run(clock.now + LOST_S)
    world.give_up_on_departed()
    clock.run(clock.now + 8)
    world.restore(backup, 6)
    # They may reach etcd before the newcomer, whose first call goes to a silent member.
    late_s = world.rng.choice([1.5, 0, -1])
    world.nodes[-1].cut(6 + world.rng.choice([0, CALL_TIMEOUT_S]))
    for node in founders:
        clock.after(6 + late_s, world.start, node, True)
    clock.run(STORM_S + CALM_S)
    _require_service(world, "the store did not come back after a restore")


def usurpers(world):
    """Newcomers come as the members go, in any order. Then all who could know of that die, and the
    members return with an earlier etcd."""
    clock, rng, backups = world.clock, world.rng, []
    clock.run(FORMED_S)
    world.traffic(3 * STORM_S, writes=True)
    clock.run(FORMED_S + 3)
    for node in (*world.living(), *[None] * 2):
        backups.append((world.etcd.backup(), world.living()))
        if node := node or rng.choice(world.living() or [None]):
            rng.choice([node.lose_power, node.stop_for_restart, node.lose_power])()
        for _ in range(rng.choice([0, 0, 1])):
            world.join(rng.choice([None, node and node.address]))
        clock.run(clock.now + rng.choice([0, 0, 0, 0.5, rng.uniform(0, 15)]))
    world.join()
    clock.run(clock.now + rng.choice([LOST_S, RESTART_S + LOST_S]))
    backup, members = rng.choice([backups[0], rng.choice(backups)])
    for node in world.living():
        node.alive = False
    world.restore(backup, 6)
    for node in members:
        world.start(node, with_blocks=True)
    world.traffic(clock.now + STORM_S, writes=True)
    clock.run(clock.now + STORM_S)


def stand_in(world):
    """Another node serves at a node's socket for a while, and then the first one is back."""
    clock, rng = world.clock, world.rng
    clock.run(FORMED_S)
    world.traffic(STORM_S, writes=True)
    clock.run(FORMED_S + 3)
    first, backup = rng.choice(world.living()), world.etcd.backup()
    first.stop_for_restart()
    world.start(first, with_blocks=False)
    clock.run(clock.now + rng.uniform(2, 6))
    world.nodes[-1].stop_for_restart()
    if clock.chance(0.5):
        world.restore(backup, rng.uniform(6, 8))
    else:
        world.return_to(first)
    clock.run(clock.now + 8)
    world.return_to(first)
    clock.run(STORM_S)
    _require_service(world, "the store did not come back")


def stand_ins(world):
    """Containers take turns at one socket, while etcd comes and goes. A directory can resume until
    another node has started with its /dev/shm."""
    clock, rng = world.clock, world.rng
    clock.run(FORMED_S)
    node = rng.choice(world.living())
    owned = [rng.randbytes(16) for _ in range(200)]
    store_map = world.snapshot().map
    world.placed.blocks = [b for b in owned if world.address_of(store_map, b) == node.address][:4]
    world.traffic(STORM_S, writes=True)
    resumable = {node.applicant.shm_id: node}
    while clock.now < STORM_S:
        clock.run(clock.now + rng.uniform(1, 3))
        node.stop_for_restart() if world.etcd.down_until_s < clock.now else node.lose_power()
        if clock.chance(0.3):
            world.restore(world.etcd.backup(), rng.uniform(2, 10))
        container = rng.choice(["host", "one", "two"])
        if (earlier := resumable.pop(container, None)) and clock.chance(0.7):
            world.return_to(earlier)
        else:
            world.stand_in(node, container, keeps_blocks=clock.chance(0.6))
        node = world.nodes[-1]
        clock.note("fault", "start", node.applicant, node.directory.arena_id)
        if node.applicant.keeps_blocks:
            resumable[container] = node
    clock.run(STORM_S + CALM_S)
    _require_service(world, "the store did not come back")


def freezes(world):
    """Machines stand still with their clocks, and may wake up cut off from etcd."""
    clock, rng = world.clock, world.rng
    world.skew_s = rng.choice([0, rng.uniform(-5, 5), rng.uniform(0, 1000)])
    clock.run(FORMED_S)
    world.traffic(STORM_S + CALM_S, writes=True)
    while clock.now < STORM_S:
        clock.run(clock.now + rng.uniform(1, 10))
        node, seconds = rng.choice(world.living()), rng.uniform(0, 25)
        clock.note("fault", "freeze", node.address, f"{seconds:.1f}")
        node.freeze(seconds)
        node.cut(seconds + rng.choice([0, 6]))
        clock.run(clock.now + seconds)
    clock.run(clock.now + 2 * FAILOVER_S)
    _require_service(world, "the store did not come back")


def nuisance(world):
    """Faults that must neither change the map nor lose a block, even if every probe is refused."""
    clock, rng = world.clock, world.rng
    world.rejects_until_s = inf
    clock.run(FORMED_S)
    before = world.snapshot().map
    _require_service(world, "the store did not form")
    world.traffic(STORM_S, writes=False)
    while clock.now < STORM_S:
        node, seconds = rng.choice(world.living()), rng.choice([3, rng.uniform(0, 3)])
        kind = rng.choice(["pause", "restart", "both", "planned", "all planned", "outage"])
        clock.note("fault", kind, node.address, f"{seconds:.1f}")
        if kind == "pause":
            node.pause(seconds)
        elif kind == "restart":
            world.restart(node, seconds, with_blocks=True)
        elif kind == "both":  # the new process is paused before it has reached etcd
            node.alive = False
            clock.run(clock.now + seconds + 0.5)
            world.start(node, with_blocks=True)
            world.nodes[-1].pause(seconds)
        elif kind.endswith("planned"):
            seconds = rng.uniform(0, 55)
            for stopped in world.living() if kind == "all planned" else [node]:
                stopped.stop_for_restart()
                world.restart(stopped, rng.uniform(0, seconds), with_blocks=True)
        else:  # in which a node may be away too, and return a moment after etcd
            world.etcd.end_leases()
            node.pause(1)
            clock.run(clock.now + 1)
            seconds = rng.choice([seconds, 60])
            world.restore(world.etcd.backup(), seconds)  # nothing is lost, and leases start again
            seconds += 3 if seconds >= 3 else 1
            node.pause(seconds)
        clock.run(clock.now + seconds + rng.uniform(0.5, 2))
    clock.run(clock.now + FAILOVER_S)
    if world.snapshot().map != before or not world.everywhere(world.read, 0):
        raise Violation("steady map", "a nuisance changed the map or lost a block")


def straggler(world):
    """A node crashes as etcd goes away, and is back a few seconds after etcd."""
    clock, rng = world.clock, world.rng
    clock.run(FORMED_S)
    before, down_s = world.snapshot().map, rng.uniform(6, 20)
    _require_service(world, "the store did not form")
    early_s, late_s = rng.uniform(0, 4), rng.uniform(0, 4.5)
    world.restart(rng.choice(world.living()), early_s + down_s + late_s, with_blocks=True)
    clock.run(clock.now + early_s)
    world.restore(world.etcd.backup(), down_s)  # nothing is lost, and leases start again
    clock.run(clock.now + down_s + RECOVERY_S)
    if world.snapshot().map != before or not world.everywhere(world.read, 0):
        raise Violation("steady map", "a restart during an outage changed the map or lost a block")


def unbroken(world):
    """All nodes lose their leases, though etcd never restarts. Some die, or return empty."""
    clock, rng, world.etcd.shows_process = world.clock, world.rng, True
    clock.run(FORMED_S)
    before, nodes, away_s = world.snapshot().map, world.living(), rng.uniform(6, 50)
    _require_service(world, "the store did not form")
    losers = rng.sample(nodes, rng.randrange(1, len(nodes)))
    stopped = clock.chance(0.5)
    world.etcd.down_until_s = 0 if stopped else clock.now + away_s
    for node in nodes:
        if stopped:
            node.stop_for_restart()
        if node in losers and clock.chance(0.5):
            node.lose_power()
        elif stopped or node in losers:
            world.restart(node, away_s + rng.uniform(-3, 0), with_blocks=node not in losers)
    gone = [node.address for node in losers]
    world.blocks = [b for b in world.blocks if world.address_of(before, b) not in gone]
    for wait_s in away_s + 3, 2 * RESTART_S:
        clock.run(clock.now + wait_s)
        if not world.everywhere(world.read, 0):
            raise Violation("kept", "a node that kept its blocks does not serve them")


def new_login(world):
    """etcd locks all nodes out, and they are restarted with a login, slowly and in any order."""
    clock, rng, world.etcd.shows_process = world.clock, world.rng, True
    for _ in range(rng.choice([0, 3])):
        world.join()
    clock.run(FORMED_S)
    before, nodes = world.snapshot().map, world.living()
    _require_service(world, "the store did not form")
    for node in nodes:
        node.locked_out = True
    for node in rng.sample(nodes, len(nodes)):
        clock.run(clock.now + rng.choice([rng.uniform(0, 10), rng.uniform(0, 90)]))
        world.restart(node, down_s := rng.uniform(0, 4), with_blocks=True)
        clock.run(clock.now + down_s)
    clock.run(clock.now + FAILOVER_S)
    if world.snapshot().map != before or not world.everywhere(world.read, 0):
        raise Violation("steady map", "a new login changed the map or lost a block")


def blackout(world):
    """etcd is away for long. Placed keys notice nothing, and outlive a node that dies meanwhile."""
    clock, rng, placed = world.clock, world.rng, world.placed
    clock.run(FORMED_S)
    before, down_s = world.snapshot().map, rng.uniform(6, 120)
    world.restore(world.etcd.backup(), down_s)
    while clock.now < world.etcd.down_until_s:
        if not placed.everywhere(before, before, write=True):
            raise Violation("no etcd", "a placed key was not served")
        clock.run(min(clock.now + 1, world.etcd.down_until_s))
    dead = rng.choice(world.living())
    dead.alive = False
    placed.blocks = [b for b in placed.blocks if world.address_of(before, b) != dead.address]
    while clock.now < world.etcd.down_until_s + 2 * FAILOVER_S:
        if not placed.everywhere(before, world.snapshot().map, write=False):
            raise Violation("no etcd", "a living node lost a placed key")
        clock.run(clock.now + 0.1)
    _require_service(world, "plain keys did not come back after an outage")


def last_map(world):
    """etcd goes away just after an eviction, which not every heir has read."""
    clock, rng, placed, world.notes_are_current = world.clock, world.rng, world.placed, True
    for _ in range(rng.choice([1, 1, 12])):
        world.join()
    clock.run(FORMED_S)
    dead, placed.blocks = rng.choice(world.living()), [rng.randbytes(16) for _ in range(200)]
    dead.alive = False
    while all(node.fence.map_id == dead.fence.map_id for node in world.living()):
        clock.run(clock.now + 0.001)
    after = world.snapshot().map
    world.restore(world.etcd.backup(), 30)
    for _ in range(2):
        clock.run(clock.now + FAILOVER_S)
        if not placed.everywhere(after, after, write=True):
            raise Violation("no etcd", "an heir does not serve its placed keys")
        world.restart(rng.choice(world.living()), 1, with_blocks=True)
    clock.run(world.etcd.down_until_s + FAILOVER_S)
    if world.snapshot().map != after or not placed.everywhere(after, after, write=False):
        raise Violation("no etcd", "the map changed, or a placed key was lost")


def restart_in_blackout(world):
    """Nodes restart while etcd is away, with their blocks or without, and serve placed keys. What
    they store then outlasts the outage. Plain keys return in time, though one node is silent."""
    clock, rng, placed = world.clock, world.rng, world.placed
    world.notes_are_current = True
    clock.run(FORMED_S)
    before = world.snapshot().map
    world.restore(world.etcd.backup(), rng.choice([6, rng.uniform(6, 60)]))
    placed.everywhere(before, before, write=True)
    while clock.now < world.etcd.down_until_s - 3:
        with_blocks = clock.chance(0.5)
        world.restart(rng.choice(world.living()[1:]), rng.random(), with_blocks)
        clock.run(clock.now + 1 + CALL_TIMEOUT_S + 0.1)
        if not placed.everywhere(before, before, write=not with_blocks):
            raise Violation("no etcd", "a node that restarted did not serve its placed keys")
    silent = world.living()[-1]
    clock.at(world.etcd.down_until_s - rng.choice([0, 2 * rng.random()]), silent.lose_power)
    placed.blocks = [b for b in placed.blocks if world.address_of(before, b) != silent.address]
    clock.run(world.etcd.down_until_s)
    while not all(node.fence.leased for node in world.living()):
        if clock.now > world.etcd.down_until_s + FAILOVER_S:
            raise Violation("recovery", f"no plain keys {FAILOVER_S} s after an outage")
        clock.run(clock.now + 0.05)
    world.counts["ms until plain keys"] += int(1000 * (clock.now - world.etcd.down_until_s))
    clock.run(clock.now + FAILOVER_S)
    if not placed.everywhere(before, world.snapshot().map, write=False):
        raise Violation("no etcd", "a placed key that was stored during an outage is lost")
    _require_service(world, "plain keys did not come back after an outage")


def breaks(world):
    """Nodes are cut off or paused for under 10 s, some or all, and lose nothing. Then one dies."""
    clock, rng = world.clock, world.rng
    clock.run(FORMED_S)
    before, nodes = world.snapshot().map, world.living()
    _require_service(world, "the store did not form")
    world.traffic(STORM_S, writes=False)
    while clock.now < STORM_S:
        apart_s = rng.choice([0, 1, 8])
        for node in rng.sample(nodes, rng.choice([1, rng.randint(1, len(nodes)), len(nodes)])):
            seconds = BREAK_S - rng.choice([0.001, rng.random(), rng.uniform(0, 6)])
            clock.after(rng.uniform(0, apart_s), _silence, world, node, seconds)
        clock.run(clock.now + apart_s + BREAK_S + rng.uniform(2, 4))
    if world.snapshot().map != before or not world.everywhere(world.read, 0):
        raise Violation("steady map", "a break of under 10 s changed the map or lost a block")
    victim, kind = rng.choice(nodes), rng.choice(["kill", "power", "silence"])
    clock.note("fault", kind, victim.address)
    if kind == "kill":
        victim.alive = False
    elif kind == "power":
        victim.lose_power()
    else:
        _silence(world, victim, 2 * SILENT_FAILOVER_S)
    limit_s = FAILOVER_S if kind == "kill" else SILENT_FAILOVER_S
    clock.run(clock.now + limit_s)
    _require_service(world, f"a dead node's share has no home after {limit_s} s")


def _silence(world, node, seconds):
    action = world.rng.choice([node.pause, node.cut, node.cut])
    world.clock.note("fault", action.__name__, node.address, f"{seconds:.3f}")
    action(seconds)


def comeback(world):
    """Nodes are evicted, flap, and return for good, together or a little apart."""
    clock, rng = world.clock, world.rng
    for _ in range(rng.choice([0, 0, 3, 7])):
        world.join()
    clock.run(FORMED_S)
    usual, nodes = world.snapshot().map.shares(), world.living()
    leavers = [node.address for node in rng.sample(nodes, rng.randrange(1, len(nodes)))]
    away_s = rng.uniform(SILENT_FAILOVER_S, 2 * FAILOVER_S)
    flaps = [(rng.uniform(0, FLAP_S), rng.uniform(3, 10)) for _ in range(rng.choice([0, 0, 3]))]
    back_s = clock.now + away_s + sum(map(sum, flaps))
    apart_s = rng.choice([0, rng.uniform(0, 3)])
    lates = [rng.uniform(0, apart_s) for _ in leavers]
    healed_s = back_s + max(lates)
    world.traffic(healed_s + 2 * RECOVERY_S, writes=True)
    for address, late_s in zip(leavers, lates, strict=True):
        at_s = clock.now + away_s + late_s
        _take_away(world, address, away_s + late_s)
        for up_s, down_s in flaps:
            clock.at(at_s + up_s + 0.001, _take_away, world, address, down_s - 0.001)
            at_s += up_s + down_s
    clock.run(clock.now + SILENT_FAILOVER_S)
    without = world.snapshot().map
    clock.run(back_s + FLAP_S)
    if world.snapshot().map != without:
        raise Violation("steady map", "a node that had only just come back changed the map")
    while clock.now < healed_s + 2 * RECOVERY_S:
        clock.run(clock.now + 0.02)
        shares = world.snapshot().map.shares()
        if any(shares.get(node, 0) > 1.1 * usual[node] for node in leavers):
            raise Violation("no storm", f"shares of {shares} against the usual {usual}")
        if clock.now > healed_s + RECOVERY_S:
            _require_fair_shares(world)
            _require_open_ranges(world, shares)


def _take_away(world, address, seconds):
    (node,) = [node for node in world.living() if node.address == address]
    kind = world.rng.choice(["pause", "cut", "restart"])
    world.clock.note("fault", kind, address, f"{seconds:.1f}")
    if kind == "pause":
        node.pause(seconds)
    elif kind == "cut":
        node.cut(seconds)
    else:
        world.restart(node, seconds, world.clock.chance(0.5))


def _require_open_ranges(world, shares):
    for node in world.living():
        salts = node.fence.lease.salts
        if not node.fence.leased or len(salts) - salts.count(CLOSED) != shares[node.address]:
            raise Violation("recovery", f"{node.address} does not serve its whole share")


def _require_fair_shares(world):
    snapshot = world.snapshot()
    wanted = sorted({node.address for node in world.living()} - snapshot.unwanted)
    if not (snapshot.map and is_even(snapshot.map, snapshot.capacities(wanted))):
        raise Violation("recovery", "the living nodes have no fair shares")


def _require_service(world, failure):
    if not (world.everywhere(world.write) and world.everywhere(world.read, world.generation)):
        raise Violation("recovery", failure)


STORIES = {
    story.__name__: story
    for story in (
        *(storm, restore, undone, nuisance, breaks, comeback),
        *(straggler, blackout, restart_in_blackout, last_map, unbroken, new_login),
        *(stand_in, stand_ins, freezes, swap, succession, usurpers),
        *(handovers, planned),
    )
}
