"""Calls with a deadline, while one node is in trouble. `success.py` times them."""

from itertools import takewhile

from kvpact import Kind, Reason
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.history import Fault
from simulation.places import node_of
from simulation.world import Setup, running

DEADLINE_S = 0.05
STUTTER_S = 0.1  # longer than the deadline, and too short to take a node for sick


def deadlines(clock, ranks):
    """They get the blocks that come before that node's first, and blame nobody for the rest."""
    rng, ranks = clock.rng, min(ranks, 8)
    slice_sizes = clock.draw("slice_sizes", ((24,), (32 << 10,), (128 << 10,)))
    nodes = clock.draw("nodes", (2, 5))
    setup = Setup(ranks, nodes=nodes, slice_sizes=slice_sizes, slots=100, delay_s=0.0005)
    with running(clock, setup) as world:
        [replica], faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        chain = tuple(world.fresh_keys(rng.randint(20, 80)))
        placed = clock.draw("placed", (True, False), (3, 1))
        offload = (world.store_chain if placed else world.store_plain)(replica, chain)
        for _ in range(rng.randint(2, 5)):
            clock.run(clock.now + 1)
            _stutter(world, offload, chain * placed)
        for _ in range(rng.randint(1, 3)):
            trouble = rng.choice(("pause_node", "stall_link", "throttle_node", "cut_from_node"))
            faults.strike(trouble, rng.choice(replica.ranks), rng.uniform(0.1, 2))
            for kind in rng.choices(list(Kind), k=8):
                keys = {Kind.MATCH: chain, Kind.OFFLOAD: world.fresh_keys(3)}.get(
                    kind, offload.keys
                )
                world.finish(world.start(replica, kind, keys, deadline_s=DEADLINE_S))
                clock.run(clock.now + rng.uniform(0, 0.1))
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, [chain] * placed)


def _stutter(world, offload, chain):
    clock, replica, node = world.clock, offload.replica, world.clock.rng.choice(world.nodes)
    clock.note("FAULT", node.name, f"pauses for {STUTTER_S} s")
    node.process.pause(STUTTER_S)
    world.history.faults.append(Fault({node.name}, clock.now, clock.now + STUTTER_S))
    reload = world.start(replica, Kind.RELOAD, offload.keys, deadline_s=DEADLINE_S)
    match = world.start(replica, Kind.MATCH, chain, deadline_s=DEADLINE_S) if chain else None

    def require(condition, detail, operation):
        world.checks.require(condition, "deadline", f"{detail}: {operation}", operation)

    for operation in filter(None, (reload, match)):
        reasons = set(world.finish(operation).first.completion.reasons)
        require(reasons <= {None, Reason.DEADLINE}, f"the reasons are {reasons}", operation)
    homes = (node_of(key, offload) for key in offload.keys)
    before = len(list(takewhile(node.name.__ne__, homes)))
    hits = reload.first.completion.leading_hits
    require(hits == before, f"{hits} hits, and {before} blocks come before {node.name}'s", reload)
    require(not match or match.first.completion.end.placed, "its keys cannot be used", match)
    for _ in range(5):
        clock.run(clock.now + STUTTER_S)
        require(world.healthy(), "a node is taken for sick after it", reload)
