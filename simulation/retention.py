"""Retained blocks outlast floods and faults, and expired ones are never served."""

from math import inf

from kvpact import Kind, Reason, Verdict
from kvpact.keys.forms import hash_of, stamp_of
from simulation.checks import showing
from simulation.ending import AFTERSHOCK_S
from simulation.faults import DURATIONS_S, Faults
from simulation.terms import TICK_S, Terms, least_life_s, life_s
from simulation.world import Setup, running

MEMORY_BLOCKS, FLOOD_BLOCKS = 60, 20
SMALL_DRIVE_BYTES = 1200 << 10  # is overwritten several times in a run
TIMES_S = (0.3, 2.0, 6.0, 60.0)
AHEAD_S = (0, 0, 30, 10**6)
FAULTS = (
    *("pause", "pause_node", "restart_node", "restart_node", "reset_link", "cut_from_node"),
    *("crash_executor", "crash_at_verdict", "cut_at_verdict", "reset_at_verdict"),
)


def retention(clock, ranks):
    rng = clock.rng
    setup = Setup(min(ranks, 3), replicas=2, nodes=clock.draw("nodes", (1, 2)), durable=True)
    setup.capacity_blocks, setup.slice_sizes = MEMORY_BLOCKS, (12_000 // setup.ranks,) * setup.ranks
    setup.drives, setup.drive_bytes = clock.draw("drives", (0, 1)), SMALL_DRIVE_BYTES
    fault_share = clock.draw("fault_share", (0, 0.15, 0.4))
    with running(clock, setup) as world:
        faults = Faults(world)
        chains = [tuple(world.fresh_keys(rng.randint(1, 8))) for _ in range(rng.randint(2, 10))]
        if ahead_s := clock.given("ahead_s", AHEAD_S[len(chains[0]) % len(AHEAD_S)]):
            _set_ahead(world, faults, ahead_s)
        world.wait_healthy()
        first = _call(world, Kind.OFFLOAD, world.fresh_keys(2), retain_s=min(TIMES_S))
        is_retained = all(first.first.completion.retained)
        world.checks.require(is_retained, "retained", "an empty store refuses to retain", first)
        for _ in range(rng.randint(8, 16)):
            if clock.chance(fault_share):
                faults.strike(rng.choice(FAULTS), rng.choice(world.ranks), rng.choice(DURATIONS_S))
            _ask_for_terms(world, rng.choice(chains))
            _flood(world, rng.choice((0, 1, 4)))
            _read(world, rng.choice(chains))
            clock.run(clock.now + rng.choice((0, 0.2, 1.5)))
        faults.disarm()
        clock.run(max(clock.now, faults.end_s) + AFTERSHOCK_S)
        world.wait_healthy()
        _flood(world, 4 * setup.nodes)
        for chain in chains:
            _read(world, chain)
        _judge(world)
        clock.run(clock.now + max(TIMES_S) + 5)
        for stats in [node.stats() for node in world.nodes]:
            left = stats.retained_bytes + stats.disk_retained_bytes
            world.checks.require(not left, "bounded state", f"{left} bytes are retained for ever")
        return world.history


def _set_ahead(world, faults, ahead_s):
    """The dates of one node and of all executors."""
    for host in [world.nodes[0].host, *(rank.host for rank in world.ranks)]:
        world.network.ahead_s[host] = ahead_s
    faults.restart_now(world.nodes[0], 0.01)
    world.clock.run(world.clock.now + 0.1)


def _call(world, kind, keys, replica=None, tenant=None, **terms):
    replica = replica or world.clock.rng.choice(world.replicas)
    operation = world.history.new(replica, kind, next(replica.ids), keys, tenant)
    operation.terms = terms
    for rank in replica.ranks:
        rank.submit(operation)
    return world.finish(operation)


def _ask_for_terms(world, chain):
    rng, times_s = world.clock.rng, world.clock.given("times_s", TIMES_S)
    match = _call(world, Kind.MATCH, chain, retain_s=rng.choice((None, None, *TIMES_S)))
    if match.first and match.first.completion.end.placed and world.clock.chance(0.8):
        terms = {"retain_s": rng.choice((None, *TIMES_S, max(TIMES_S)))}
        terms["expire_s"] = rng.choice(times_s) if world.clock.chance(0.4) else None
        _call(world, Kind.OFFLOAD, match.first.completion.keys, match.replica, **terms)
        if terms["expire_s"] and world.clock.chance(0.5):
            earlier_s = terms["expire_s"] * rng.choice((0.02, 0.3, 0.999))
            _call(world, Kind.OFFLOAD, match.first.completion.keys, expire_s=earlier_s)


def _flood(world, offloads):
    """Its blocks are read too, so the nodes think no less of them than of the others."""
    for _ in range(offloads):
        _call(world, Kind.OFFLOAD, keys := world.fresh_keys(FLOOD_BLOCKS))
        _call(world, Kind.OFFLOAD, keys)


def _read(world, chain):
    _call(world, Kind.MATCH, chain)
    known = world.history.exact_keys.items()
    if keys := [key for (_, block), keys in known if block[0] in chain for key in keys]:
        _call(world, world.clock.rng.choice((Kind.RELOAD, Kind.LOOKUP)), keys[-world.setup.slots :])


def _judge(world):
    """The calls were made one after another. A time counts from some moment during its call."""
    require, counts = world.checks.require, world.history.counts
    promised_s = {}  # by exact key
    gone_s, may_go_s = {}, {}  # by stamp
    unreported_s = {}  # by hash: the earliest end of a write whose ranks all died first
    terms = Terms(world.history)
    for operation in world.history.operations:
        retain_s, expire_s = operation.terms.get("retain_s"), life_s(operation)
        soonest_s = operation.began_s + max(least_life_s(expire_s) - TICK_S, 0)
        if not operation.first:
            for name in map(hash_of, operation.keys):
                unreported_s[name] = min(unreported_s.get(name, inf), soonest_s)
            continue
        with showing(operation):
            terms.check(operation)
        done = operation.first.completion
        ended = [call for call in operation.calls.values() if call.verdicts == done.verdicts]
        agreed = all(call.completion.retained == done.retained for call in ended)
        require(agreed, "one outcome", f"ranks differ in what {operation} retained", operation)
        blocks = zip(operation.keys, done.exact_keys, done.verdicts, done.reasons, strict=True)
        for (key, exact, verdict, reason), is_retained in zip(blocks, done.retained, strict=True):
            if verdict is Verdict.HIT:
                is_late = operation.began_s > gone_s.get(stamp_of(exact), inf)
                require(not is_late, "expired", f"{operation} hits an expired block", operation)
            counts["reads of expired blocks"] += operation.began_s > gone_s.get(stamp_of(key), inf)
            if operation.ended_s < min(promised_s.get(key, 0), may_go_s.get(stamp_of(key), inf)):
                counts["reads of retained blocks"] += 1
                require(reason is not Reason.ABSENT, "retained", f"{operation} misses", operation)
            if verdict is Verdict.STORED:
                may_go_s[stamp_of(exact)] = soonest_s
            elif exact:
                may_go_s.setdefault(stamp_of(exact), unreported_s.get(hash_of(key), inf))
            if exact and is_retained:
                promised_s[exact] = max(promised_s.get(exact, 0), operation.began_s + retain_s)
            if exact:
                stamp = stamp_of(exact)
                gone_s[stamp] = min(gone_s.get(stamp, inf), operation.ended_s + expire_s)
