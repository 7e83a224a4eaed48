"""More work than the store can take: a full link, or one slow node.

python -m simulation.overload
"""

import argparse
import sys
from collections import Counter
from dataclasses import dataclass
from math import inf
from random import Random
from statistics import mean

from kvpact import Kind
from kvpact.timing import LONGEST_WAIT_S
from simulation.chains import Chains, Conversations
from simulation.checks import COMPLETION_BOUND_S
from simulation.clock import Clock
from simulation.history import Fault
from simulation.places import nodes_of
from simulation.world import Setup, running

BLOCK_BYTES = 128 << 10  # whatever the count of ranks
CAPACITY_BLOCKS_PER_S = 480
CHAIN_BLOCKS = 8
RELOAD_SHARE = 0.3
REPLICAS = 4
WARM_CHAINS = 8  # of each replica, which its reloads ask for
QUEUE_BLOCKS = 256
USUAL = 0.8  # of the capacity
CALM_S, SETTLING_S, MEASURED_S, RECOVERY_S = 5.0, 3.5, 4.0, 2.0

MIN_GOODPUT = 0.9
MAX_P99_GROWTH = 2.0
AT_ONCE_S = 0.05
MIN_FAIR_SHARE = 0.75  # of the mean
NOISE = 0.05  # between two runs with different faults

_ORDERLY = {"mischief": 0, "deadlines": 0, "without_id": 1, "labels": True, "skew_s": 0.001}


@dataclass
class Window:
    """What rank 0 of each replica saw in a stretch of time."""

    goodput: float  # blocks a second, stored or in a prefix that hit
    prefix_hits: float  # blocks a second
    reload_p99_s: float  # of those that hit
    negative: int  # operations begun in it that were not wholly ok
    unexplained: int  # of those, the ones without a pressure and a time to retry
    negative_p99_s: float
    least_share: float  # of any replica's goodput, over the mean


class _Load:
    """Requests at random times and a set rate, whatever has become of earlier ones."""

    def __init__(self, world, seed):
        self._rng = Random(seed)  # its own, so that runs with different faults get the same load
        self.epochs, self.sick_nodes = set(), set()  # that any rank has shown
        self._world, self._clock = world, world.clock
        self._chains = Chains(world.clock)
        self._sources = [Conversations(replica, self._chains, 0) for replica in world.replicas]
        self._warm = {s: [self._fresh() for _ in range(WARM_CHAINS)] for s in self._sources}
        world.wait_healthy()
        for source, chains in self._warm.items():
            for chain in chains:
                source.serve(chain)
                self._clock.run(self._clock.now + 0.02)
        self._watch()

    def run(self, factor, seconds):
        clock, rng, end_s = self._clock, self._rng, self._clock.now + seconds
        start_s, rate = clock.now, factor * CAPACITY_BLOCKS_PER_S / CHAIN_BLOCKS
        while (next_s := clock.now + rng.expovariate(rate)) < end_s:
            clock.run(next_s)
            source = rng.choice(self._sources)
            warm = rng.random() < RELOAD_SHARE
            source.serve(rng.choice(self._warm[source]) if warm else self._fresh())
        clock.run(end_s)
        return start_s, end_s

    def finish(self):
        """Let all end, and judge the promises."""
        world = self._world
        self._clock.run(self._clock.now + 3)
        world.history.faults += [Fault({node.name}, 0, self._clock.now) for node in world.nodes]
        world.audit()

    def measure(self, start_s, end_s):
        calls = [o.calls[0] for o in self._world.history.operations if 0 in o.calls]
        good, prefix_hits = Counter(dict.fromkeys(self._world.replicas, 0)), 0
        for call in calls:
            kind = call.operation.kind
            if start_s <= call.ended_s < end_s and kind is not Kind.MATCH:
                blocks = call.completion.leading_hits if kind is Kind.RELOAD else sum(call.ok)
                good[call.operation.replica] += blocks
                prefix_hits += blocks * (kind is Kind.RELOAD)
        begun = [call for call in calls if start_s <= call.submitted_s < end_s]
        moving = [call for call in begun if call.operation.kind is not Kind.MATCH]
        negative = [call for call in moving if not all(call.ok)]
        done = [call.completion for call in negative]
        return Window(
            goodput=good.total() / (end_s - start_s),
            prefix_hits=prefix_hits / (end_s - start_s),
            reload_p99_s=_p99(c for c in moving if c.operation.kind is Kind.RELOAD and any(c.ok)),
            negative=len(negative),
            unexplained=sum(not (d.pressure and d.retry_after_s > 0) for d in done),
            negative_p99_s=_p99(negative),
            least_share=min(good.values()) / max(mean(good.values()), 1),
        )

    def split(self, node):
        """The calls that moved slices on this node, and all others."""
        on_node, others = [], []
        for operation in self._world.history.operations:
            moves = operation.first and operation.kind is not Kind.MATCH
            calls = on_node if moves and node.name in nodes_of(operation) else others
            calls += operation.calls.values()
        return on_node, others

    def _fresh(self):
        return self._chains.fresh(CHAIN_BLOCKS, CHAIN_BLOCKS)

    def _watch(self):
        for replica in self._world.replicas:
            stats = replica.ranks[0].api.stats()
            self.epochs.add((replica, stats.epoch))
            self.sick_nodes.update(node for node, share in stats.nodes.items() if share < 1)
        self._clock.after(0.1, self._watch)


def _p99(calls):
    waits_s = sorted(call.ended_s - call.submitted_s for call in calls)
    return waits_s[int(0.99 * len(waits_s))] if waits_s else 0.0


def _longest_s(calls, from_s):
    return max((call.ended_s - max(call.submitted_s, from_s) for call in calls), default=0.0)


def _setup(ranks, nodes):
    return Setup(
        ranks,
        REPLICAS,
        nodes=nodes,
        capacity_blocks=2000 // nodes,
        slice_sizes=(BLOCK_BYTES // ranks,),
        slots=4 * QUEUE_BLOCKS,
        max_queued_blocks=QUEUE_BLOCKS,
        delay_s=0.0002,
    )


def full_link(ranks, factor, seed=0):
    """All nodes share one link. Returns a line for each target, and whether it is met."""
    with running(Clock(seed, given=_ORDERLY), _setup(ranks, nodes=4)) as world:
        load = _Load(world, seed)
        hosts = [node.name for node in world.nodes]
        world.network.throttle(hosts, CAPACITY_BLOCKS_PER_S * BLOCK_BYTES, duplex=False)
        before = load.run(USUAL, CALM_S)
        world.checks.throttled_until_s = inf  # the targets judge the waits
        load.run(factor, SETTLING_S)
        during = load.run(factor, MEASURED_S)
        load.run(USUAL, RECOVERY_S)
        after = load.run(USUAL, RECOVERY_S)
        load.finish()
        calm, over, back = (load.measure(*span) for span in (before, during, after))
    goodput = over.goodput / CAPACITY_BLOCKS_PER_S
    return {
        f"goodput is {goodput:.0%} of the capacity": goodput >= MIN_GOODPUT,
        f"{over.prefix_hits:.0f} prefix hits a second, and {calm.prefix_hits:.0f} before": (
            over.prefix_hits >= calm.prefix_hits
        ),
        f"reload p99 is {_ms(over.reload_p99_s)}, and was {_ms(calm.reload_p99_s)}": (
            over.reload_p99_s <= MAX_P99_GROWTH * calm.reload_p99_s
        ),
        f"{over.negative} operations are turned down, p99 in {_ms(over.negative_p99_s)}": (
            over.negative_p99_s <= AT_ONCE_S
        ),
        f"{over.unexplained} of them without a pressure": not over.unexplained,
        f"{len(load.sick_nodes)} nodes were taken for sick": not load.sick_nodes,
        f"{len(load.epochs) - REPLICAS} epochs were broken": len(load.epochs) == REPLICAS,
        f"the poorest replica gets {over.least_share:.0%} of the mean": (
            over.least_share >= MIN_FAIR_SHARE
        ),
        f"{back.negative} operations fail {RECOVERY_S:g} s after the load falls": not back.negative,
    }


def _slow_and_stopped(ranks, factor, seed, untimed_s, settling_s=SETTLING_S):
    """One node of eight is slow, and for comparison stopped. Its share of the load is `factor`
    times what its link can carry. The world times no call in the slow node's first `untimed_s`."""
    slow_blocks_per_s = USUAL * CAPACITY_BLOCKS_PER_S / 8 / factor
    for stopped in (False, True):
        with running(Clock(seed, given=_ORDERLY), _setup(ranks, nodes=8)) as world:
            load, victim = _Load(world, seed), world.nodes[0]
            for node in world.nodes:
                world.network.throttle([node.name], 2 * CAPACITY_BLOCKS_PER_S * BLOCK_BYTES)
            load.run(USUAL, 1)
            if stopped:
                victim.process.pause(settling_s + 2 * MEASURED_S)
            else:
                world.network.throttle([victim.name], slow_blocks_per_s * BLOCK_BYTES)
            world.checks.throttled_until_s = world.clock.now + (
                settling_s if stopped else untimed_s
            )
            load.run(USUAL, settling_s)
            during = load.run(USUAL, 2 * MEASURED_S)
            world.network.unthrottle(victim.name)
            load.finish()
            yield load, victim, during


def slow_node(ranks, factor, seed=0, settling_s=SETTLING_S):
    windows = [
        (load.measure(*during), load.sick_nodes - {victim.address}, load.epochs)
        for load, victim, during in _slow_and_stopped(ranks, factor, seed, settling_s, settling_s)
    ]
    (slow, others_sick, epochs), (stopped, _, _) = windows
    return {
        f"goodput is {slow.goodput:.0f} blocks a second, and {stopped.goodput:.0f} if it stops": (
            slow.goodput >= (1 - NOISE) * stopped.goodput
        ),
        f"reload p99 is {_ms(slow.reload_p99_s)}, and {_ms(stopped.reload_p99_s)} if it stops": (
            slow.reload_p99_s <= stopped.reload_p99_s + AT_ONCE_S
        ),
        f"{len(others_sick)} other nodes were taken for sick": not others_sick,
        f"{len(epochs) - REPLICAS} epochs were broken": len(epochs) == REPLICAS,
    }


def work_beside_a_slow_node(ranks, factor, seed=0):
    """As `slow_node`, but a transfer in that node's own queue may take longer."""
    slow_blocks_per_s, windows = USUAL * CAPACITY_BLOCKS_PER_S / 8 / factor, []
    for load, victim, during in _slow_and_stopped(ranks, factor, seed, inf):
        queued, others = load.split(victim)
        window = load.measure(*during)
        window.reload_p99_s = _p99(
            call
            for call in others
            if call.operation.kind is Kind.RELOAD and not call.rank.index
            if during[0] <= call.submitted_s < during[1] and any(call.ok)
        )
        waits_s = [_longest_s(calls, during[0]) for calls in (queued, others)]
        windows.append((window, load.sick_nodes - {victim.address}, load.epochs, *waits_s))
    (slow, others_sick, epochs, queued_s, others_s), (stopped, *_) = windows
    return {
        f"goodput is {slow.goodput:.0f} blocks a second, and {stopped.goodput:.0f} if it stops": (
            slow.goodput >= (1 - NOISE) * stopped.goodput
        ),
        f"other reloads' p99 is {_ms(slow.reload_p99_s)}, or else {_ms(stopped.reload_p99_s)}": (
            slow.reload_p99_s <= stopped.reload_p99_s + AT_ONCE_S
        ),
        f"other calls took up to {_ms(others_s)}": others_s <= COMPLETION_BOUND_S,
        f"its own transfers took up to {_ms(queued_s)}": (
            queued_s <= LONGEST_WAIT_S + CHAIN_BLOCKS / slow_blocks_per_s
        ),
        f"{len(others_sick)} other nodes were taken for sick": not others_sick,
        f"{len(epochs) - REPLICAS} epochs were broken": len(epochs) == REPLICAS,
    }


def reloads_behind_offloads(seed=0):
    """Blocks reloaded for each block offloaded, while both always wait for the same slow link."""
    setup = Setup(ranks=1, slice_sizes=(16 << 10,), slots=2100, capacity_blocks=3000)
    with running(Clock(seed), setup) as world:
        [replica], keys = world.replicas, world.fresh_keys(64)
        world.wait_healthy()
        world.finish(world.run(replica, Kind.OFFLOAD, keys))
        world.network.throttle([world.nodes[0].name], 10e6, duplex=False)
        world.checks.throttled_until_s = world.clock.now + 60
        offload = world.start(replica, Kind.OFFLOAD, world.fresh_keys(1900))
        reloads = [world.start(replica, Kind.RELOAD, keys)]
        while not offload.first:
            reloads.append(world.start(replica, Kind.RELOAD, keys))
            world.finish(reloads[-2])
        world.finish(reloads[-1])
        assert offload.ok and all(reload.ok for reload in reloads)
        meanwhile = [each for each in reloads if each.first.ended_s <= offload.first.ended_s]
        return len(meanwhile) * len(keys) / len(offload.keys)


def reload_beside_offloads(seed=0):
    """The share of a node's outbound link that a reload gets, while the inbound one is full."""
    rate, size, blocks = 100e6, 16 << 10, 250
    shape = {"slice_sizes": (size,), "slots": 5000, "capacity_blocks": 5000}
    with running(Clock(seed), Setup(ranks=4, node_bytes_per_s=rate, **shape)) as world:
        [replica], keys = world.replicas, world.fresh_keys(blocks)
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        world.finish(world.run(replica, Kind.OFFLOAD, keys))
        world.finish(world.run(replica, Kind.RELOAD, keys))
        for _ in range(12):
            world.start(replica, Kind.OFFLOAD, world.fresh_keys(blocks))
        world.clock.run(world.clock.now + 0.8)
        began_s = world.clock.now
        assert world.finish(world.run(replica, Kind.RELOAD, keys)).ok
        return 4 * blocks * size / rate / (world.clock.now - began_s)


def _ms(seconds):
    return f"{1000 * seconds:.0f} ms"


def main():
    parser = argparse.ArgumentParser(prog="python -m simulation.overload", description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 8, 16])
    parser.add_argument("--factor", type=float, nargs="+", default=[3, 10])
    parser.add_argument("--only", choices=["full_link", "slow_node"])
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    missed = 0
    for scenario in (full_link, slow_node):
        for ranks in args.ranks if args.only in (None, scenario.__name__) else ():
            for factor in args.factor:
                print(f"{scenario.__name__}, {ranks} ranks, {factor:g} times the capacity")
                for line, met in scenario(ranks, factor, args.seed).items():
                    print(f"  {'ok    ' if met else 'MISSED'} {line}", flush=True)
                    missed += not met
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
