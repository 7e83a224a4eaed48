"""A fixed list in racks: one is lost, and a prompt goes viral. With the bugs that each catches."""

from functools import partial

from kvpact import Kind
from kvpact.executor.matching.past_homes import ListedHomes
from kvpact.executor.matching.walk import Walk
from kvpact.executor.transfer.listed_racks import ListedRacks
from kvpact.keys.chains import Groups
from kvpact.node.serve.inventories import Inventories
from simulation.bugs import _disable as disable
from simulation.bugs import _edit as edit
from simulation.chains import Chains, Conversations
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.places import nodes_of
from simulation.world import Setup, running

DETOUR_S = 2.0  # after a rack is lost, until new chains are stored whole
LOST_S = 5.0


def lost_rack(clock, ranks):
    """The store may begin without racks, and gain them by a restart."""
    rng, setup = clock.rng, _draw_setup(clock, ranks)
    gains_racks = clock.draw("gains_racks", (False, True))
    clock.prefer({"switching": 0})  # new weights would make every earlier chain miss
    setup.durable = gains_racks or clock.chance(0.5)
    with running(clock, setup) as world:
        faults, chains = Faults(world), Chains(clock)

        def store():
            chains.asked.append(chain := chains.fresh(20, 50))
            return world.store_chain(rng.choice(world.replicas), chain)

        if gains_racks:
            world.wait_healthy()
            store(), store()
        _name_racks(world, faults if gains_racks else None)
        before = [store() for _ in range(5)]
        lost = [node for node in world.nodes if node.rack == world.nodes[0].rack]
        until_s = clock.now + DETOUR_S
        for replica in world.replicas:
            Conversations(replica, chains, clock.now + rng.uniform(0.1, 0.6))
        faults.lose_nodes(lost, clock.draw("loss", ("death", "pause", "cut")), LOST_S)
        clock.run(until_s)
        for _ in range(4):
            if clock.now < until_s + 1:
                world.checks.require(store().ok, "racks", "a new chain was not stored whole")
        for offload in before:
            racks = {node.rack for node in world.nodes if node.name in nodes_of(offload)}
            world.checks.require(len(racks) == 1, "racks", f"a run lies in {sorted(racks)}")
            if lost[0].rack not in racks:
                found = world.match(rng.choice(world.replicas), offload.chain)
                world.checks.require(found.ok, "racks", "a chain in another rack has missed")
        faults.disarm()
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, chains.asked)


def viral_prompt(clock, ranks):
    """Its first chains are in its own run, and one of them is stored only after it has gone viral.
    Nodes fail meanwhile."""
    rng = clock.rng
    with running(clock, _draw_setup(clock, min(ranks, 2))) as world:
        faults, chains, (reader, writer) = Faults(world), Chains(clock), world.replicas
        _name_racks(world, None)
        prompt = chains.fresh(2, 20)
        early, late = prompt + chains.fresh(1, 5), prompt + chains.fresh(1, 5)
        late_match = world.match(writer, late)
        world.store_chain(writer, early)
        strike_at = clock.draw("strike_at", (None, 30, 60))
        for number in range(70):
            clock.run(clock.now + 0.06)
            world.match(reader, prompt + chains.fresh(1, 1))
            if number == strike_at:
                kind = rng.choice(("pause_node", "restart_node", "cut_from_node", "reset_link"))
                faults.strike(kind, reader.ranks[0], rng.uniform(0.1, 2))
        faults.disarm()
        offload = world.start(writer, Kind.OFFLOAD, late_match.first.completion.keys)
        offload.chain, offload.match = late, late_match
        world.finish(offload)
        world.store_chain(reader, last := prompt + chains.fresh(1, 5))
        for chain in (early, late, last) * 2:
            world.match(reader, chain)
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, [early, late, last])


def _draw_setup(clock, ranks):
    nodes = clock.draw("nodes", (5, 6, 8))
    return Setup(ranks=min(ranks, 3), replicas=2, nodes=nodes, capacity_blocks=5000, slots=400)


def _name_racks(world, faults):
    """With `faults`, by a restart of each node."""
    count = world.clock.draw("racks", (2, 3))
    for number, node in enumerate(world.clock.rng.sample(world.nodes, len(world.nodes))):
        if faults:
            faults.restart_now(node, 0.01)
        node.put_in(f"rack{number % count}")
    world.clock.run(world.clock.now + 0.1)
    world.wait(world.stores_everywhere, world.clock.now + 10, "recovery", "it did not form")


# Each with the promise that it breaks, and the runs that must show that.
# fmt: off
BUGS = {
    "groups span racks": (
        partial(edit, Groups, "lanes", "if self.racks:", "if False:"),
        "racks", {"scenario": lost_rack},
    ),
    "homes may share a rack": (
        partial(edit, Groups, "homes", "if self.racks and", "if False and"),
        "racks", {"scenario": lost_rack},
    ),
    "racks are not written to the log": (
        partial(disable, ListedRacks, "_enter"), "racks", {"scenario": lost_rack},
    ),
    "earlier groups are not asked": (
        partial(edit, ListedHomes, "deep_lanes", "in self._all", "in ()"),
        "saved means readable", {"scenario": lost_rack, "gains_racks": True},
    ),
    "a spare stands for the chains in its prompt's run": (
        partial(disable, Walk, "_may_go_on_at_homes"),
        "saved means readable", {"scenario": viral_prompt, "strike_at": None},
    ),
    "node does not tell of additions": (
        partial(disable, Inventories, "_listed"),
        "saved means readable", {"scenario": viral_prompt, "strike_at": None},
    ),
}
# fmt: on
