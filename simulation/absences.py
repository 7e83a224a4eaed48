"""Blocks are offloaded again with other lives, while a node or a drive with writes of them is away.

No such call may need the absent node, and every write keeps its own time.
"""

from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.lives import Lives
from simulation.world import Setup, running
from simulation.wrong_clocks import set_date

AWAY_S = 12
FAULTS = "death", "pause", "cut", "power", "drive out", "date back", "reboot with date back"


def absences(clock, ranks):
    rng = clock.rng
    setup = Setup(min(ranks, 3), replicas=2, nodes=clock.draw("nodes", (2, 3)), durable=True)
    setup.drives = clock.draw("drives", (1, 2))
    with running(clock, setup) as world:
        lives = Lives(world)
        world.wait_healthy()
        for _ in range(3):
            chains = [world.fresh_keys(rng.randint(1, 6)) for _ in range(5)]
            for chain in chains:
                lives.store(rng.choice(world.nodes), chain, rng.choice((None, 8, 9000)))
            clock.run(clock.now + 2)
            away, fault = rng.choice(world.nodes), rng.choice(clock.given("faults", FAULTS))
            back_s = _strike(world, away, fault)
            others = [node for node in world.nodes if node is not away]
            for chain in chains[: rng.randint(1, 4)]:
                lives.store(rng.choice(others), chain, rng.choice((0, 1, 8, 30)))
                clock.run(clock.now + rng.uniform(0, 2))
            if fault == "drive out" and clock.chance(0.5):
                Faults(world).restart_now(away, 0.1)
            clock.run(back_s + RECOVERY_S)
            lives.read_all()
        for node in world.nodes:
            _strike(world, node, "power")
        clock.run(clock.now + AWAY_S + RECOVERY_S)
        lives.read_all()
        return world.history


def _strike(world, node, fault):
    """Returns when it is over."""
    faults = Faults(world)
    if fault in ("death", "pause", "cut"):
        faults.lose_nodes([node], fault, AWAY_S)
    else:
        faults.restart_now(node, 1 if fault == "drive out" else AWAY_S)
    if fault in ("power", "drive out", "reboot with date back"):
        node.lose_power()
    if fault == "drive out":
        node.drives[0].fail(["read"], AWAY_S)
    if fault.endswith("date back"):
        set_date(world, node.host, -3600)
        set_s = AWAY_S + world.clock.rng.choice((1, RECOVERY_S))
        world.clock.after(set_s, set_date, world, node.host, 0)
    return world.clock.now + AWAY_S
