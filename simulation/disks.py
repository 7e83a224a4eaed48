"""Nodes with little memory and a disk tier, whose drives fail and whose power is cut."""

from kvpact import Kind
from simulation.chains import Chains, Conversations
from simulation.ending import AFTERSHOCK_S, conclude
from simulation.faults import DURATIONS_S, HARMLESS_TO_DISKS, Faults
from simulation.world import RECOVERY_BOUND_S, WATCH_S, Setup, running

SAFE_S = 5.0  # in which a drive with budget to spare has every block
MEMORY_BLOCKS = 100
SMALL_DRIVE_BYTES = 600 << 10  # is overwritten many times in a run

_ORDERLY = {"mischief": 0, "switching": 0, "seal_ambushes": 0}


def disks(clock, ranks):
    """A block that was safe on a drive outlasts evictions, kills and power cuts, and all trouble of
    that drive but damage. No drive makes its node sick, or fails an offload."""
    rng = clock.rng
    clock.prefer(_ORDERLY)
    sizes = clock.draw("slice_sizes", ((24,), (2048,), (2048, 4096, 700)))
    setup = Setup(min(ranks, 3), nodes=clock.draw("nodes", (1, 1, 2)), slice_sizes=sizes, slots=400)
    setup.capacity_blocks, setup.drives = MEMORY_BLOCKS, clock.draw("drives", (1, 1, 2))
    setup.compressible = clock.draw("compressible", (0, 0.5, 1))
    setup.durable = clock.draw("durable", (False, True))
    troubles = clock.draw("troubles", (HARMLESS_TO_DISKS, [rng.choice(HARMLESS_TO_DISKS)]))
    if lossy := clock.draw("lossy", (False, False, True)):
        setup.drive_bytes = clock.draw("drive_bytes", (SMALL_DRIVE_BYTES, setup.drive_bytes))
        troubles = (*troubles, *["damage_drive"] * 3)
    with running(clock, setup) as world:
        [replica], faults, chains, safe = world.replicas, Faults(world), Chains(clock), []
        for _ in range(rng.randint(1, 3)):
            world.wait_healthy()
            chain = tuple(world.fresh_keys(rng.randint(1, 5)))
            safe += [world.store_chain(replica, chain), world.store_plain(replica, chain)]
            clock.run(clock.now + SAFE_S)
            if clock.chance(0.7):
                _trouble_drives(world, faults, troubles, safe)
            Conversations(replica, chains, clock.now + 1)
            for _ in range(rng.randint(0, 3)):
                clock.run(clock.now + rng.expovariate(rng.choice((2, 100))))
                faults.strike(rng.choice(("cut_power", "cut_power", "reboot_node")), *_any(world))
            clock.run(max(clock.now, faults.end_s) + RECOVERY_BOUND_S)
            for read in _read(world, safe):
                world.checks.require(lossy or read.ok, "safe on disk", f"{read} misses", read)
                world.history.counts["reads of blocks that were safe on disk"] += not lossy
        faults.disarm()
        return conclude(world, chains.asked)


def _trouble_drives(world, faults, troubles, safe):
    """Meanwhile new blocks push the old ones out of memory, and those are read."""
    clock, [replica] = world.clock, world.replicas
    for _ in range(3 * len(world.nodes) * MEMORY_BLOCKS // 20):
        if clock.chance(0.2):
            faults.strike(clock.rng.choice(troubles), *_any(world))
        offload = world.store_plain(replica, world.fresh_keys(20))
        world.checks.require(offload.ok, "work succeeds", f"a drive fails {offload}", offload)
        _read(world, [offload, *safe * clock.chance(0.1)])
        clock.run(clock.now + WATCH_S)
        world.checks.require(world.healthy(), "work succeeds", "a drive has made its node sick")
    _read(world, safe[:1])
    if clock.chance(0.5):
        clock.run(max(clock.now, faults.end_s) + AFTERSHOCK_S)
    faults.strike(clock.rng.choice(troubles), *_any(world))
    _read(world, safe)


def _read(world, offloads):
    reads = []
    for offload in offloads:
        if offload.chain:
            reads.append(world.match(offload.replica, offload.chain))
        for keys in (offload.keys, offload.first.completion.exact_keys):
            reads.append(world.finish(world.start(offload.replica, Kind.RELOAD, keys)))
    return reads


def _any(world):
    return world.ranks[0], world.clock.rng.choice(DURATIONS_S)
