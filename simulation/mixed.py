"""All that a call or a store can ask for, drawn together, under all faults and the whole audit."""

from functools import partial
from math import inf

from kvpact import Kind
from kvpact.keys.identity import tenant_id
from kvpact.protocol.revocations import quota
from simulation.chains import Chains, Conversations
from simulation.clocks import ERRORS_S
from simulation.ending import conclude
from simulation.eras import next_erasure
from simulation.faults import DISK_KINDS, KINDS, MACHINE_KINDS, STORE_KINDS
from simulation.races import SLICE_SIZES, disturb, draw_setup
from simulation.revocations import Operator
from simulation.workload import SharedKeys, Traffic
from simulation.world import LARGE_STORE, running
from simulation.wrong_clocks import set_date

TENANTS, FLOODER = ("acme", "other", None), "flooder"
TIMES_S = (0.05, 0.5, 3.0, 600.0)
WAITS_S = (0.02, 0.3, 1.5)
FLOOD_GAP_S, FLOOD_BLOCKS = 0.05, 6
COMMAND_S = 1.0  # after which the operator tries again
STORE_FAULTS = [kind for kind in KINDS if "node" in kind] + STORE_KINDS


def mixed(clock, ranks):
    """Replicas race on plain keys or on chains. Each feature is in some of the runs."""
    rng, setup = clock.rng, _draw_setup(clock, min(ranks, 3))
    kinds = KINDS + 2 * STORE_FAULTS + 4 * MACHINE_KINDS + DISK_KINDS * bool(setup.drives)
    clock.prefer({"faults": rng.sample(kinds, rng.choice((1, 2, 3, 5, len(kinds))))})
    with running(clock, setup) as world:
        racks = clock.draw("racks", (0, 2, 3))
        for number, node in enumerate(rng.sample(world.nodes, setup.nodes)) if racks else ():
            node.put_in(f"rack{number % racks}")
        shares = {name: clock.draw(name, (0, 0.3, 0.9)) for name in ("retaining", "pairing")}
        shares |= {name: clock.draw(name, (0, 0.2)) for name in ("expiring", "waiting")}
        world.add_terms = partial(_add_terms, clock, **shares)
        until_s, chains, keys = rng.uniform(1, 3), Chains(clock), SharedKeys(clock, 3)
        source = clock.draw("traffic", (Traffic, Conversations))
        shared = keys if source is Traffic else chains
        traffic = [source(replica, shared, until_s) for replica in world.replicas]
        if clock.draw("flood", (False, True)):
            _flood(world, traffic[-1], until_s)
        if blocks := clock.draw("quota", (0, 0, 4, 20)):
            clock.at(rng.uniform(0, 1), _set_quota, world, rng.choice((FLOODER, "acme")), blocks)
        if erasures := clock.draw("erasures", (0, 1, 2)):
            clock.at(rng.uniform(0.2, until_s), _erase, world, erasures)
        _upset_a_date(world, until_s)
        disturb(world, traffic, until_s)
        return conclude(world, chains.asked)


def _draw_setup(clock, ranks):
    sizes = clock.draw("sizes", ((), (), (1, 2), (3, 2), (1, 2, 4)))
    clock.prefer({"replica_sizes": sizes, "encrypted": clock.chance(0.3)})
    [nodes] = clock.rng.choices((2, 3, 4, 6, LARGE_STORE), (2, 2, 2, 2, 1))
    clock.prefer({"nodes": nodes, "drives": clock.rng.choice((0, 0, 1, 2))})
    capacity_blocks = clock.draw("capacity", (30, 160, 4000))
    setup = draw_setup(clock, 4 if sizes else ranks, capacity_blocks, SLICE_SIZES[:4])
    setup.slots, setup.tenants = 400, TENANTS[: clock.draw("tenants", (1, 2, 3))]
    return setup


def _add_terms(clock, operation, retaining, pairing, expiring, waiting):
    rng, kind = clock.rng, operation.kind
    if kind in (Kind.OFFLOAD, Kind.MATCH) and clock.chance(retaining):
        operation.terms["retain_s"] = rng.choice((*TIMES_S, max(TIMES_S)))
    if kind is Kind.OFFLOAD and clock.chance(expiring):
        operation.terms["expire_s"] = rng.choice(TIMES_S)
    if kind is Kind.OFFLOAD and clock.chance(pairing):
        operation.terms["copies"] = 2
    if kind is Kind.MATCH and clock.chance(waiting):
        operation.wait_s = rng.choice(WAITS_S)


def _flood(world, source, until_s):
    if world.clock.now < until_s:
        keys = world.fresh_keys(FLOOD_BLOCKS)
        offload = source.new(Kind.OFFLOAD, source.next_id(), keys, tenant=FLOODER)
        source.spread(offload, slips=("skip", "refuse", "cancel"))
        world.clock.after(FLOOD_GAP_S, _flood, world, source, until_s)


def _upset_a_date(world, until_s):
    """One machine's is stepped a few times, and may stay wrong."""
    clock, rng = world.clock, world.clock.apart("dates")
    host = rng.choice(rng.choice((world.nodes, world.ranks))).host
    for _ in range(clock.given("date_steps", rng.choice((0, 0, 0, 1, 3)))):
        error_s = rng.choice((0, *ERRORS_S)) * rng.choice((-1, 1))
        clock.at(rng.choice((0, rng.uniform(0, until_s))), set_date, world, host, error_s)


def _set_quota(world, tenant, blocks):
    """For each node."""
    world.history.quotas[tenant] = world.clock.now, blocks
    _command(world, quota(tenant_id(tenant), 1, blocks * world.setup.block_bytes), lambda: None)


def _erase(world, times):
    clock, spans = world.clock, world.history.erasures["acme"]

    def confirmed():
        spans[-1] = spans[-1][0], clock.now
        if times > 1:
            clock.after(clock.rng.random(), _erase, world, times - 1)

    spans.append((clock.now, inf))
    _command(world, next_erasure(clock, "acme", world.nodes), confirmed)


def _command(world, entry, then):
    """Until every node has confirmed the entry, and no stand-in has done so in a node's place."""
    clock, began_s, confirmed = world.clock, world.clock.now, []

    def all_have():
        was_away = partial(world.history.deliveries.was_out_of_reach, to_s=clock.now)
        if not any(was_away(node.name, began_s) for node in world.nodes):
            clock.note("operator", "has had an entry confirmed")
            confirmed.append(then())

    def end():
        operator.kill()
        if not confirmed:
            _command(world, entry, then)

    clock.note("operator", "adds an entry of kind", entry[0])
    operator = Operator(world, entry, all_have)
    clock.after(COMMAND_S, end)
