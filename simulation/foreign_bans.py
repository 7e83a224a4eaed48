"""A node gets a ban under another fixed list. This list's readers then miss what it names, on every
node and through faults. Nothing is deleted, so those blocks are back once that node is emptied."""

from kvpact import Kind
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import retirement
from simulation.disks import SAFE_S
from simulation.eras import next_erasure
from simulation.faults import DURATIONS_S, Faults
from simulation.places import moved_to
from simulation.retention import _call
from simulation.revocations import SPREAD_S, Operator
from simulation.world import RECOVERY_BOUND_S, Setup, running

BANNED, SPARED = "acme", "other"
FAULTS = ("restart_node", "reboot_node", "lose_log", "pause_node", "cut_from_node", "crash_now")


def foreign_bans(clock, ranks):
    rng = clock.rng
    clock.prefer({"seal_ambushes": 0})
    setup = Setup(min(ranks, 2), replicas=2, nodes=clock.draw("nodes", (2, 3, 5)), durable=True)
    setup.drives = clock.draw("drives", (0, 0, 1))
    with running(clock, setup) as world:
        faults, (lent, *others) = Faults(world), rng.sample(world.nodes, setup.nodes)
        world.wait_healthy()
        stored = {
            (node, tenant): _store(world, node, tenant)
            for node in world.nodes
            for tenant in (BANNED, SPARED)
        }
        clock.run(clock.now + SAFE_S * setup.drives)
        retires = clock.draw("retires", (False, True))
        hidden = [call for (_, tenant), call in stored.items() if retires or tenant == BANNED]
        generation = generation_id(world.ranks[0].generation)
        ban = retirement(generation) if retires else next_erasure(clock, BANNED, [lent])
        operator = Operator(world, ban, nodes=[lent])
        world.wait(lambda: not operator.waiting, clock.now + 1, "revoked", "it is unconfirmed")
        clock.run(clock.now + SPREAD_S)
        for _ in range(rng.randint(2, 6)):
            faults.strike(rng.choice(FAULTS), rng.choice(world.ranks), rng.choice(DURATIONS_S))
            clock.run(clock.now + rng.choice((0, 0.1, 2)))
            _require_misses(world, hidden)
        _heal(world, faults)
        _require_misses(world, hidden)
        kept = [call for (node, _), call in stored.items() if node is not lent]
        if not retires:
            kept += [_store(world, node, BANNED) for node in others]
        _require_hits(world, [call for call in kept if call not in hidden])
        faults.restart_now(lent, rng.choice(DURATIONS_S))
        lent.empty()
        _heal(world, faults)
        for replica in world.replicas:  # a node learns its place in the list from its work
            _call(world, Kind.LOOKUP, stored[lent, SPARED].keys, replica, SPARED)
        clock.run(clock.now + SPREAD_S)
        _require_hits(world, kept)
        return world.history


def _store(world, node, tenant):
    match = _call(world, Kind.MATCH, chain := world.fresh_keys(3), tenant=tenant)
    keys = moved_to(node, match.first.completion.keys, match)
    offload = _call(world, Kind.OFFLOAD, keys, match.replica, tenant)
    world.checks.require(offload.ok, "work succeeds", offload.first.completion, offload)
    offload.chain = chain
    return offload


def _heal(world, faults):
    faults.disarm()
    world.clock.run(max(world.clock.now, faults.end_s) + RECOVERY_BOUND_S)
    world.wait_healthy()


def _require_misses(world, offloads):
    for offload in offloads:
        exact_keys = offload.first.completion.exact_keys
        ways = [(Kind.RELOAD, exact_keys), (Kind.LOOKUP, offload.keys), (Kind.MATCH, offload.chain)]
        read = _call(world, *world.clock.rng.choice(ways), tenant=offload.tenant)
        world.history.counts["reads of hidden blocks"] += 1
        is_served = read.first and any(read.first.ok)
        world.checks.require(not is_served, "revoked", f"{read} hits", read)


def _require_hits(world, offloads):
    for offload in offloads:
        read = _call(world, Kind.RELOAD, offload.first.completion.exact_keys, tenant=offload.tenant)
        world.history.counts["reads of spared blocks"] += 1
        world.checks.require(read.ok, "saved means readable", f"{read} misses", read)
