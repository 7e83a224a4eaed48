"""The real steward, map, fence and index, with a stand-in for etcd, under membership faults.

python -m simulation.membership --seeds 1000
"""

import argparse
import os
import sys
from array import array
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from math import inf

from kvpact import codes
from kvpact.identity import generation_id
from kvpact.membership.agent import BUSY_GAP_S, IDLE_GAP_S
from kvpact.membership.etcd import ALIVE_TTL_S, TIMEOUT_S
from kvpact.membership.fence import Fence
from kvpact.membership.registry import ALIVE, DRAIN, RETIRED, Change, read_snapshot
from kvpact.membership.steward import LEASE_OVER_S, Steward
from kvpact.membership.storemap import RANGES, is_even
from kvpact.store.index import Index
from kvpact.wire.store_messages import Offload
from simulation.checks import Violation
from simulation.clock import Clock

BLOCKS = 24
CAPACITY_BYTES = 1 << 20
CLOCK_DRIFT = 0.02
STORM_S = 45.0
CALM_S = 35.0
FAILOVER_S = 10.0


class Etcd:
    """Linearizable keys. Its leases are not to be trusted: an outage may end them all."""

    def __init__(self, clock):
        self.clock, self.down_until_s = clock, 0.0
        self._entries, self._expiries, self._revision, self._snapshot = {}, {}, 0, None

    def snapshot(self):
        if expired := [key for key, at_s in self._expiries.items() if at_s <= self.clock.now]:
            self._apply(Change(delete=tuple(expired)))
        self._snapshot = self._snapshot or read_snapshot(self._entries)
        return self._snapshot

    def commit(self, change):
        if self.snapshot().unchanged(*change.expect) == change.expect:
            self.clock.note("etcd", change.cause or [*change.put, *change.delete])
            self._apply(change)

    def keep_alive(self, key):
        if key in self.snapshot().revisions:
            self._expiries[key] = self.clock.now + ALIVE_TTL_S + self.clock.rng.uniform(0, 0.5)

    def end_leases(self):
        self._expiries = dict.fromkeys(self._expiries, 0.0)

    def _apply(self, change):
        self._revision, self._snapshot = self._revision + 1, None
        for key in change.delete:
            self._entries.pop(key, None)
            self._expiries.pop(key, None)
        for key, value in change.put.items():
            self._entries[key] = (value, self._revision)
            if key.startswith(ALIVE):
                self.keep_alive(key)


class Node:
    """One process. It can be paused between any two steps of its round."""

    def __init__(self, world, address, seat, index=None):
        self.world, self.address, self.seat = world, address, seat
        self.index = index or Index(CAPACITY_BYTES)
        self.alive, self.paused_until_s, self.cut_until_s, self.slow_until_s = True, 0.0, 0.0, 0.0
        self._rate = 1 + world.rng.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        self.fence = Fence(self.index, self.now)
        self._steward = Steward(address, seat, world.rng)
        self._step(self._rounds())

    def now(self):
        return self.world.clock.now * self._rate

    def pause(self, seconds):
        self.paused_until_s = max(self.paused_until_s, self.world.clock.now + seconds)

    def soon(self, delay_s, action, *args):
        self.world.clock.after(delay_s, self._wake, action, args)

    def _wake(self, action, args):
        clock = self.world.clock
        if clock.now < self.paused_until_s:
            clock.at(self.paused_until_s + self.world.rng.random() / 1000, self._wake, action, args)
        elif self.alive:
            action(*args)

    def _step(self, rounds):
        if (delay_s := next(rounds, None)) is None:
            self.alive = False
        else:
            self.soon(delay_s, self._step, rounds)

    def _rounds(self):
        steward, etcd = self._steward, self.world.etcd
        while not steward.drained:
            asked_s, change = self.now(), None
            if snapshot := (yield from self._call(etcd.snapshot)):
                change = steward.observe(snapshot, asked_s, self.now())
                yield 0.001
                self.fence.apply(steward.tenure, snapshot.retired)
                self.index.expire(self.world.clock.now)
                if not steward.obstacle:
                    yield from self._call(partial(etcd.keep_alive, ALIVE + self.address))
                if change:
                    yield from self._call(partial(etcd.commit, change), self.world.race(change))
            yield BUSY_GAP_S if change or steward.busy else IDLE_GAP_S

    def _call(self, action, held_s=0):
        """A call that timed out may still take effect, much later."""
        clock, rng, results = self.world.clock, self.world.rng, []
        there_s, back_s = rng.uniform(0, 0.005), rng.uniform(0, 0.005)
        if clock.now < self.slow_until_s:
            there_s, back_s = 4 * rng.random() ** 4, rng.random() ** 2
        away_until_s = max(self.cut_until_s, self.world.etcd.down_until_s)
        there_s += max(held_s, away_until_s - clock.now)
        if there_s < TIMEOUT_S or clock.chance(0.3):
            clock.after(there_s, lambda: results.append(action()))
        yield min(there_s + back_s, TIMEOUT_S)
        return results[0] if results and there_s + back_s < TIMEOUT_S else None


@dataclass
class Written:
    begun_s: float
    reported_s: float


class World:
    def __init__(self, seed, trace=None):
        self.clock = Clock(seed, trace)
        self.rng, self.etcd, self.counts = self.clock.rng, Etcd(self.clock), Counter()
        self.blocks = [self.rng.randbytes(16) for _ in range(BLOCKS)]
        self.nodes, self.maps, self.held_until_s = [], [], 0.0
        self.generation, self.retired_s = 0, {}
        self.writes, self.history = {}, defaultdict(list)
        for _ in range(self.rng.randint(2, 4)):
            self.join()

    def living(self):
        return [node for node in self.nodes if node.alive]

    def join(self):
        self.nodes.append(Node(self, f"n{len(self.nodes)}", f"seat{len(self.nodes)}"))

    def restart(self, node, down_s, with_blocks):
        node.alive = False
        index = node.index if with_blocks else None
        self.clock.after(
            down_s, lambda: self.nodes.append(Node(self, node.address, node.seat, index))
        )

    def owner(self, store_map, block):
        """Any process that has the address, as a client's link may be an old one."""
        address = store_map.nodes[store_map.owners[int.from_bytes(block, "little") % RANGES]]
        return self.rng.choice([n for n in self.living() if n.address == address] or [None])

    def traffic(self, until_s, writes):
        """Some clients have the current map, and some any older one."""
        rng, current = self.rng, self.etcd.snapshot().map
        if current and current not in self.maps[-1:]:
            self.maps.append(current)
            self.counts["maps"] += 1
        for block in rng.sample(self.blocks, 4) if self.maps else ():
            self.check_one_server(block)
            store_map = rng.choice([self.maps[-1], rng.choice(self.maps)])
            if node := self.owner(store_map, block):
                action = self.write if writes and self.clock.chance(0.4) else self.read
                node.soon(rng.random() / 100, action, node, block, self.clock.now)
        if self.clock.now < until_s:
            self.clock.after(0.03, self.traffic, until_s, writes)

    def check_one_server(self, block):
        servers = [n for n in self.living() if n.fence.name(block)]
        if len(servers) > 1:
            raise Violation("one owner", f"{[n.address for n in servers]} serve one block")

    def write(self, node, block, begun_s):
        """A block's name covers its generation, as in an executor."""
        generation, now = self.generation, self.clock.now
        name = block[:-1] + bytes([generation])
        offload = Offload(self.rng.randbytes(16), generation_id(str(generation)), 1, 1, 8)
        staging = node.index.begin(offload, now)
        if isinstance(staging, int):
            return False
        arrival = node.index.stage(staging, [0], node.fence.names([name]), 0, now)
        if node.index.staged(arrival, array("Q", [0]))[0] != codes.STORED:
            return False
        self.writes[staging.stamp] = Written(begun_s, now)
        self.history[name].append(self.writes[staging.stamp])
        node.index.settle(offload.tag, bytes([codes.STORED]))
        self.counts["stored"] += 1
        return True

    def read(self, node, block, begun_s, generation=None):
        generation = self.rng.randint(0, self.generation) if generation is None else generation
        name = block[:-1] + bytes([generation])
        _, found = node.index.find(node.fence.names([name]), node.index.order)
        if not found:
            return False
        served_s = self.writes[found[0][1].stamps[0]].reported_s
        if any(served_s < w.begun_s and w.reported_s < begun_s for w in self.history[name]):
            raise Violation("one write", f"{node.address} served a replaced write")
        if begun_s > self.retired_s.get(generation, inf):
            raise Violation("retired", f"{node.address} served generation {generation}")
        self.counts["hit"] += 1
        return True

    def everywhere(self, action, *args):
        """Whether the action succeeds now for every block, by the current map."""
        store_map = self.etcd.snapshot().map
        owners = [(self.owner(store_map, block), block) for block in self.blocks]
        return all(node and action(node, block, self.clock.now, *args) for node, block in owners)

    def strike(self):
        rng, now, nodes = self.rng, self.clock.now, self.living()
        node, seconds = rng.choice(nodes or [None]), rng.uniform(0, 16)
        kinds = ["pause", "cut", "slow", "restart", "drain", "twin", "outage", "leases", "retire"]
        kind = rng.choice([*kinds, "pause", "cut", "join"]) if node else "join"
        self.clock.note("fault", kind, node and node.address, f"{seconds:.1f}")
        self.counts[kind] += 1
        if kind == "pause":
            node.pause(seconds)
        elif kind == "cut":
            node.cut_until_s = now + seconds
        elif kind == "slow":
            for slowed in nodes:
                slowed.slow_until_s = now + seconds
        elif kind == "restart":
            self.restart(node, seconds, self.clock.chance(0.7))
        elif kind == "drain":
            self.etcd.commit(Change(put={DRAIN + node.address: b""}))
        elif kind == "twin":  # the address moves to another machine while the old one lives
            node.cut_until_s = now + seconds
            self.nodes.append(Node(self, node.address, f"seat{len(self.nodes)}"))
            self.clock.after(seconds + 3, setattr, node, "alive", False)
        elif kind == "outage":
            self.etcd.down_until_s = now + seconds
        elif kind == "leases":
            self.etcd.end_leases()
        elif kind == "retire":
            retired = generation_id(str(self.generation)).hex()
            self.etcd.commit(Change(put={RETIRED + retired: b""}))
            self.retired_s[self.generation] = now + LEASE_OVER_S
            self.generation += 1
        else:
            self.join()

    def race(self, change):
        """An aimed fault: evictions are held on their way while the victim gets through again.
        Returns how long this change is held."""
        now = self.clock.now
        victims = [node for node in self.living() if DRAIN + node.address in change.delete]
        if victims and self.held_until_s < now < STORM_S and self.clock.chance(0.3):
            self.counts["race"] += 1
            self.held_until_s = now + self.rng.uniform(0, 3)
            for victim in victims:
                victim.slow_until_s = victim.cut_until_s = 0.0
        return max(0, self.held_until_s - now) if victims else 0

    def storm(self):
        """Anything at any time; then all heals, and then one node dies."""
        clock, at_s = self.clock, 0.0
        self.traffic(STORM_S + CALM_S, writes=True)
        while (at_s := at_s + self.rng.expovariate(1 / 3)) < STORM_S:
            clock.at(at_s, self.strike)
        clock.run(STORM_S + 20)
        twins = {node.address: node for node in self.living()}
        for node in self.living():
            node.alive = twins[node.address] is node
        self.join()
        self.join()
        clock.run(STORM_S + CALM_S + 5)
        if not is_even(self.etcd.snapshot().map, [node.address for node in self.living()]):
            raise Violation("recovery", "the living nodes have no equal shares")
        self.rng.choice(self.living()).alive = False
        clock.run(clock.now + FAILOVER_S)
        if not (self.everywhere(self.write) and self.everywhere(self.read, self.generation)):
            raise Violation("recovery", f"a dead node's share has no home after {FAILOVER_S} s")

    def nuisance(self):
        """Faults that must neither change the map nor lose a block."""
        clock, rng = self.clock, self.rng
        clock.run(3)
        before = self.etcd.snapshot().map
        assert self.everywhere(self.write)
        self.traffic(STORM_S, writes=False)
        while clock.now < STORM_S:
            node, seconds = rng.choice(self.living()), rng.choice([3, rng.uniform(0, 3)])
            kind = rng.choice(["pause", "restart", "outage"])
            if kind == "pause":
                node.pause(seconds)
            elif kind == "restart":
                self.restart(node, seconds, with_blocks=True)
            else:  # in which a node may be away too, and return a moment after etcd
                self.etcd.end_leases()
                node.pause(1)
                clock.run(clock.now + 1)
                seconds = rng.choice([seconds, 60])
                self.etcd.down_until_s = clock.now + seconds
                node.pause(seconds + 1)
                seconds += 1
            clock.run(clock.now + seconds + rng.uniform(0.5, 2))
        clock.run(clock.now + FAILOVER_S)
        if self.etcd.snapshot().map != before or not self.everywhere(self.read, 0):
            raise Violation("steady map", "a nuisance changed the map or lost a block")


def simulate(seed, trace=None):
    world = World(seed, trace)
    world.nuisance() if seed % 4 == 3 else world.storm()
    return world.counts


def _outcome(seed):
    try:
        return None, simulate(seed)
    except Violation as violation:
        return f"seed {seed}: {violation}", {}


def main():
    parser = argparse.ArgumentParser(prog="python -m simulation.membership", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to run")
    parser.add_argument("--trace", action="store_true", help="print the faults and maps of --seed")
    args = parser.parse_args()
    if args.trace:
        return not simulate(args.seed, print)
    failures, counts = 0, Counter()
    with ProcessPoolExecutor(min(args.seeds, len(os.sched_getaffinity(0)))) as pool:
        for failure, run in pool.map(_outcome, range(args.seed, args.seed + args.seeds)):
            counts.update(run)
            if failure:
                failures += 1
                print(failure, flush=True)
    print(", ".join(f"{number:,} {name}" for name, number in sorted(counts.items())))
    print(f"{args.seeds:,} seeds, {failures:,} failed")
    return failures > 0


if __name__ == "__main__":
    sys.exit(main())
