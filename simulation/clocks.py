"""One machine at a time has a wrong date or a frozen clock, while any node may reboot.

No write may be served late. One may be hidden while the store date is in doubt, but is back after.
"""

from kvpact.timing import RECOVERY_S
from simulation.disks import SAFE_S
from simulation.faults import Faults
from simulation.lives import Lives
from simulation.world import LARGE_STORE, Setup, running
from simulation.wrong_clocks import NOTICE_S, set_date, slew

ERRORS_S = (0.6, 3, 40, 3600, 10**8)
AWAY_S = (0.3, 3, 12, 40)
LIVES_S = (None, 4, 4, 15, 15, 50, 9000)
EVENTS = ("step", "step", "slew", "freeze", "freeze and set")
EVENTS += ("reboot wrong", "reboot", "restart rank")


def clocks(clock, ranks):
    rng = clock.rng
    setup = Setup(
        min(ranks, 2),
        replicas=2,
        nodes=clock.draw("nodes", (1, 2, 3, 5, LARGE_STORE)),
        durable=True,
    )
    setup.drives = clock.draw("drives", (0, 0, 1))
    setup.hasty = clock.draw("hasty", (False, False, True))  # so links open only when needed
    with running(clock, setup) as world:
        lives, faults = Lives(world), Faults(world)
        faults.disarm()
        chains = [world.fresh_keys(rng.randint(1, 3)) for _ in range(6)]
        world.wait_healthy()
        _work(world, lives, chains)
        for _ in range(2):
            whose = clock.draw("whose", ("node", "rank"))
            wrong = rng.choice(world.nodes if whose == "node" else world.ranks)
            for _ in range(rng.randint(1, 3)):
                _strike(world, faults, wrong, rng.choice(clock.given("events", EVENTS)))
                for gap_s in rng.choice((0, 0, 0.01)), rng.choice((0, 1.1, 3)):
                    clock.run(clock.now + gap_s)
                    _work(world, lives, chains, wrong.replica if whose == "rank" else None)
            set_date(world, wrong.host, 0)
            clock.run(clock.now + 2 * NOTICE_S)
            _work(world, lives, chains)
        clock.run(clock.now + rng.choice(LIVES_S[1:-1]))
        lives.read_all()
        return world.history


def _work(world, lives, chains, replica=None):
    """Either may be the first call to meet a clock that has changed."""
    rng = world.clock.rng
    world.wait_healthy()
    if world.clock.chance(0.5):
        lives.read_all(replica)
    for chain in rng.sample(chains, 2):
        lives.store(rng.choice(world.nodes), chain, rng.choice(LIVES_S), replica)
    lives.read_all()


def _strike(world, faults, wrong, event):
    """Returns once the machine runs again."""
    clock, rng = world.clock, world.clock.rng
    seconds, error_s = rng.choice(AWAY_S), rng.choice(ERRORS_S) * rng.choice((-1, 1))
    clock.note("FAULT", event, wrong.host, seconds, error_s)
    if event == "step":
        set_date(world, wrong.host, error_s)
    elif event == "slew":
        slew(world, wrong.host, seconds)
        clock.run(clock.now + seconds)
    elif event.startswith("freeze"):
        faults.freeze(wrong, seconds)
        clock.run(clock.now + seconds)
        if event == "freeze and set":
            set_date(world, wrong.host, 0)
    elif event == "restart rank":
        faults.strike("crash_now", rng.choice(world.ranks), 0)
        clock.run(clock.now + RECOVERY_S)
    else:
        is_own = event == "reboot wrong" and wrong in world.nodes
        node = wrong if is_own else rng.choice(world.nodes)
        if loses_power := world.setup.drives and clock.chance(0.5):
            clock.run(clock.now + SAFE_S)
        faults.reboot(node, seconds)
        if loses_power:
            node.lose_power()
        if event == "reboot wrong":
            set_date(world, wrong.host, error_s)
        clock.run(clock.now + seconds + 2 * loses_power)
