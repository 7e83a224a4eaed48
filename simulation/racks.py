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
from simulation.places import node_of, nodes_of
from simulation.success import CLOCK_STEP_S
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
        _offload(world, late_match)
        world.store_chain(reader, last := prompt + chains.fresh(1, 5))
        for chain in (early, late, last) * 2:
            world.match(reader, chain)
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, [early, late, last])


def late_news(clock, ranks):
    """A writer matched before a prompt went viral, and stores only afterwards: in the prompt's run,
    or in one that begins inside the prompt. What the homes send to a reader of spares waits, as on
    a full link. That is no fault, so its next match must find the chain."""
    rng = clock.rng
    setup = Setup(ranks=min(ranks, 2), replicas=2, nodes=12, capacity_blocks=5000)
    with running(clock, setup) as world:
        chains, (reader, writer) = Chains(clock), world.replicas
        world.wait_healthy()
        prompt = chains.fresh(4, 12)
        if clock.draw("inner_fork", (False, True)):
            world.store_chain(writer, prompt[:2])
            whole = world.match(writer, prompt)
            world.match(writer, prompt[:2] + chains.fresh(1, 1))
        else:
            whole = world.match(writer, prompt)
        matches = [world.match(writer, prompt + chains.fresh(1, 3)) for _ in range(6)]
        _offload(world, whole)
        for _ in range(70):
            clock.run(clock.now + 0.06)
            world.match(reader, prompt + chains.fresh(1, 1))
        executors = [rank.executor for rank in reader.ranks]
        for match in matches:
            home = node_of(match.first.completion.keys[-1], match)
            for link in (link.other for executor in executors for link in executor.links):
                if link.process.host == home:
                    link.stall(rng.uniform(0.02, 0.2))
            _offload(world, match)
            clock.run(clock.now + CLOCK_STEP_S)
            world.match(reader, match.chain)
            clock.run(clock.now + 0.2)
        return conclude(world, [match.chain for match in matches])


def _offload(world, match):
    offload = world.start(match.replica, Kind.OFFLOAD, match.first.completion.keys)
    offload.chain, offload.match = match.chain, match
    world.finish(offload)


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
        partial(disable, Inventories, "_announce"),
        "saved means readable", {"scenario": viral_prompt, "strike_at": None},
    ),
    "writer hears of its block before the watchers": (
        partial(edit, Inventories, "note_put", "if place in places", "if False"),
        "saved means readable", {"scenario": late_news, "inner_fork": False},
    ),
    "runs that begin inside a prompt are not watched": (
        partial(edit, Walk, "_may_go_on_at_homes", "in heads:", "in heads[:1]:"),
        "saved means readable", {"scenario": late_news, "inner_fork": True},
    ),
}
# fmt: on
