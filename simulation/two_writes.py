"""Two writes of one block are both `stored`. Each stays readable by its exact key."""

from kvpact import Kind, Verdict
from simulation.deliveries import SETTLE_TAG
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.success import STUCK_RIVAL_S
from simulation.world import Setup, running


def two_writes(clock, ranks):
    """A replica reports its write `stored`, and is cut off or dies before the node hears of that.
    A rival waits in vain, and stores the blocks again. Then the node may restart."""
    rng = clock.rng
    clock.prefer({"seal_ambushes": 0})
    setup = Setup(min(ranks, 3), replicas=2, nodes=clock.draw("nodes", (1, 1, 2)), durable=True)
    with running(clock, setup) as world:
        (silent, rival), faults = world.replicas, Faults(world)
        world.wait_healthy()
        chain, placed = world.fresh_keys(rng.randint(1, 20)), clock.draw("placed", (False, True))
        keys = world.match(silent, chain).first.completion.keys if placed else chain
        silent_s = STUCK_RIVAL_S + rng.uniform(2, 8)

        def cut_at_verdict(link, frame):
            if frame.tag == SETTLE_TAG and link.other.process in [n.process for n in world.nodes]:
                faults.disarm()
                faults.cut_from_store(silent, silent_s)

        world.network.spy = cut_at_verdict
        offloads = [world.finish(world.start(silent, Kind.OFFLOAD, keys))]
        for rank in silent.ranks if clock.draw("dies", (False, True)) else ():
            faults.strike("crash_now", rank, 0)
            for link in list(rank.executor.links):
                link.reset()
        healed_s = faults.end_s
        while clock.now < healed_s + 2:
            offloads.append(world.finish(world.start(rival, Kind.OFFLOAD, _some(rng, keys))))
            if clock.chance(0.05):
                faults.restart_now(rng.choice(world.nodes), 0.05)
            stored = [o for o in offloads if o.first and Verdict.STORED in o.first.verdicts]
            mixed = [rng.choice(stored).first.completion.exact_keys for _ in range(2)]
            for wanted in (keys, {*mixed[0], *mixed[1]} - {None}):
                world.start(rival, rng.choice((Kind.RELOAD, Kind.LOOKUP)), sorted(wanted))
            clock.run(clock.now + rng.uniform(0.2, 1.5))
        return conclude(world, [tuple(chain)] * placed)


def written_between_reads(clock, ranks):
    """Some ranks of a reload read a block. It is evicted and stored again, and then the rest do."""
    rng = clock.rng
    with running(clock, Setup(min(max(ranks, 2), 8), replicas=2, capacity_blocks=3)) as world:
        (writer, reader), keys = world.replicas, world.fresh_keys(1)
        world.wait_healthy()
        first = world.store_plain(writer, keys)
        wanted = first.first.completion.exact_keys if clock.draw("exact", (False, True)) else keys
        reload = world.history.new(reader, Kind.RELOAD, next(reader.ids), wanted)
        early = rng.sample(reader.ranks, rng.randrange(1, reader.size))
        for rank in early:
            rank.submit(reload)
        clock.run(clock.now + 0.1)
        for key in world.fresh_keys(12):
            world.store_plain(writer, [key])
            world.finish(world.start(writer, Kind.RELOAD, [key]))
        world.store_plain(writer, keys)
        for rank in reader.ranks:
            if rank not in early:
                rank.submit(reload)
        world.finish(reload)
        return conclude(world)


def _some(rng, keys):
    return keys[: rng.randint(1, len(keys))]
