"""What one replica's trouble may cost the others, who want the same blocks (promise 2)."""

from kvpact import Kind
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.history import Write
from simulation.success import STUCK_RIVAL_S
from simulation.world import Setup, running


def stuck_replica(clock, ranks):
    """A replica loses its majority while its write is complete, and its survivors live on."""
    rng, ranks = clock.rng, min(max(ranks, 2), 8)
    setup = Setup(ranks, replicas=2, nodes=clock.draw("nodes", (1, 2, 5)))
    with running(clock, setup) as world:
        (stuck, well), faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        chain, placed = world.fresh_keys(rng.randint(1, 40)), clock.draw("placed", (True, False))
        keys = world.match(stuck, chain).first.completion.keys if placed else chain
        offload = world.history.new(stuck, Kind.OFFLOAD, next(stuck.ids), keys)
        lost = rng.sample(stuck.ranks, rng.randint((ranks + 1) // 2, ranks - 1))
        for rank in lost:  # they send their slices and vote yes, and then their machines go silent
            rank.submit(offload)
        clock.run(clock.now + 0.1)
        silent_s = STUCK_RIVAL_S + rng.uniform(3, 10)
        for rank in lost:
            faults.strike("pause", rank, silent_s)
        for rank in stuck.ranks:
            if rank not in lost:
                rank.submit(offload)
        free_s = clock.now + STUCK_RIVAL_S

        def store():
            if placed:
                return world.store_chain(well, chain)
            return world.finish(world.run(well, Kind.OFFLOAD, chain))

        if clock.chance(0.5):  # attempts that fail must not renew the stuck write's rights
            while clock.now < free_s - 2:
                store()
                clock.run(clock.now + rng.uniform(0, 1))
        clock.run(max(clock.now, free_s))
        _require_ok(world, again := store(), "a stuck replica keeps another from storing")
        if placed:
            _require_ok(world, world.match(well, chain), "a stuck replica hides a stored prefix")
        reload = world.finish(world.run(well, Kind.RELOAD, again.keys))
        _require_ok(world, reload, "a stuck replica hides stored blocks")
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, [tuple(chain)] * placed)


def failed_rival(clock, ranks):
    """Ranks share a shard, so one alone makes a write complete. It or its executor dies at that
    moment, however late the others are, and they fail the write. The node must hear of that."""
    rng, ranks = clock.rng, min(max(ranks, 3), 8)
    setup = Setup(ranks, replicas=2, nodes=clock.draw("nodes", (1, 2)), ranks_a_shard=ranks)
    with running(clock, setup) as world:
        (writer, reader), faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        death = clock.draw("death", ("crash_executor_now", "crash_now"))
        for early in rng.choices(writer.ranks, k=3):
            keys = world.fresh_keys(3)
            rival = world.history.new(writer, Kind.OFFLOAD, next(writer.ids), keys)
            early.submit(rival)
            late_s = clock.now + rng.choice((0.02, 0.3))
            for rank in writer.ranks:
                if rank is not early:
                    clock.at(late_s, rank.submit, rival)
            while not (rival.first or world.history.deliveries.of(Write(rival, 0))):
                clock.step()
            for whole in world.history.deliveries.of(Write(rival, 0))[:1]:
                faults.strike(death, whole.delivery.shipment.sender, 0)
            world.history.counts["failed rivals"] += not world.finish(rival).ok
            clock.run(clock.now + 2)
            _require_ok(world, world.store_plain(reader, keys), "a failed rival keeps its blocks")
            world.wait_healthy()
        for pause_s in (0, 8, 9):  # the last is after a write without a verdict has expired
            clock.run(clock.now + pause_s)
            reload = world.finish(world.run(reader, Kind.RELOAD, keys))
            _require_ok(world, reload, "a failed rival hides the stored write")
        return conclude(world)


def _require_ok(world, operation, detail):
    world.checks.require(operation.ok, "saved means readable", f"{detail}: {operation}", operation)
