"""One node of limited capacity flaps seven times under a fleet, and then heals.

python -m simulation.flapping
"""

import argparse
import resource
import sys
from collections import Counter
from dataclasses import dataclass
from itertools import count
from math import inf
from random import Random
from unittest.mock import patch

from msgspec import msgpack

from kvpact import Kind
from kvpact.executor.transfer import transfers
from kvpact.protocol.messages import PURPOSE, Identify, Ping, Settle
from simulation.clock import Clock
from simulation.network import Endpoint
from simulation.process import Process
from simulation.world import Setup, running

RANKS = 8
BLOCKS_PER_S = 85_000 / 48 / 240  # one replica's offloads and reloads on one node, at peak
OFFLOAD_SHARE = 60 / 85
CAPACITY = 1.3  # of the usual load
FLAPS = 7
TRAFFIC_FROM_S = 1.0
WARM_UP_S = 4.0
AFTER_HEALING_S = 10.0
BINS_A_SECOND = 10
NAIVE_RETRIES = 3
NAIVE_TIMEOUT_S = 0.5
MAX_LOAD = 1.1
MAX_RESUME_S = 5.0

# A verdict is part of its offload, and the other is part of opening a link.
_UNCOUNTED = {kind.__struct_config__.tag for kind in (Settle, Identify)}


class Client:
    """A replica's traffic to the node: evenly spaced blocks, one slice from each rank."""

    def __init__(self, world):
        self.world = world
        self.clock = world.clock
        self.stored_s = []  # when each stored block was submitted, and when it was done
        self.clock.at(TRAFFIC_FROM_S + self.clock.rng.random() / BLOCKS_PER_S, self._next_block)

    def _next_block(self):
        self.clock.after(1 / BLOCKS_PER_S, self._next_block)
        self.send(offload=self.clock.chance(OFFLOAD_SHARE))


class Shipped(Client):
    """Eight ranks of kvpact."""

    def __init__(self, world, replica):
        super().__init__(world)
        self._replica = replica
        self._keys = world.fresh_keys(1)

    def send(self, offload):
        if offload:
            self._keys = self.world.fresh_keys(1)
        kind = Kind.OFFLOAD if offload else Kind.RELOAD
        operation = self.world.start(self._replica, kind, self._keys)
        if offload and (call := operation.calls.get(0)):
            call.then = self._ended

    def _ended(self, call):
        if all(call.ok):
            self.stored_s.append((call.submitted_s, call.ended_s))


class Naive(Client):
    """No health: a block without an answer is sent again after a fixed timeout. A ping stands for
    each slice, and costs the node as much."""

    def __init__(self, world, number):
        super().__init__(world)
        self._process = Process(world.clock, f"naive{number}")
        self._process.turn = lambda: inf
        self._network = Endpoint(world.network, self._process)
        self._link = self._dial = None
        self._ids = count(1)
        self._pending = {}  # when the block was submitted if it is an offload, by its last ping

    def send(self, offload):
        self._process.post(self._attempt, self.clock.now if offload else None, NAIVE_RETRIES)

    def on_frame(self, message, sums, slice_bytes):
        if submitted_s := self._pending.pop(msgpack.decode(message)[1], None):
            self.stored_s.append((submitted_s, self.clock.now))

    def on_close(self, cause):
        self._link = self._dial = None

    def _opened(self, link, greeting):
        self._link, link.handler = link, self

    def _attempt(self, submitted_s, retries):
        if self._dial is None:
            address = self.world.nodes[0].address
            self._dial = self._network.dial(address, PURPOSE, b"", self._opened, self.on_close)
        ids = [next(self._ids) for _ in range(RANKS)]
        for number in ids if self._link else ():
            self._link.send(msgpack.encode(Ping(number)))
        self._pending[ids[-1]] = submitted_s
        self.clock.after(NAIVE_TIMEOUT_S, self._process.post, self._expire, ids[-1], retries)

    def _expire(self, number, retries):
        if number in self._pending:
            submitted_s = self._pending.pop(number)
            if retries:
                self._attempt(submitted_s, retries - 1)


@dataclass
class Result:
    peak_load: float  # over any one second, as a multiple of the usual load
    resume_s: list[float]  # for each replica, from the last healing to its first stored block

    @property
    def ok(self):
        return self.peak_load <= MAX_LOAD and max(self.resume_s) <= MAX_RESUME_S


def flap(replicas, seed, naive=False, verdicts_an_offload=RANKS):
    """A connection, a probe and a slice are each one unit of load."""
    clock, schedule, sent = Clock(seed), Random(seed), Counter()
    setup = Setup(RANKS, 0 if naive else replicas, capacity_blocks=400 * replicas, slots=32)
    setup.max_queued_blocks = setup.slots
    # Replicas that have long met no rival send a block's slices with its claim.
    with running(clock, setup) as world, patch.object(transfers, "WINS_BEFORE_OFFERS", 0):
        [node] = world.nodes

        def tally(link, frame):
            if link.other.process.host == node.name:
                sent[int(clock.now * BINS_A_SECOND)] += frame.message[1] not in _UNCOUNTED

        def load(first_bin):
            return sum(sent[first_bin + i] for i in range(BINS_A_SECOND))

        def pause(seconds):
            node.process.pause(seconds)

        def crash(seconds):
            node.crash()
            clock.after(seconds, node.start)

        world.network.spy = tally
        clients = [Naive(world, number) for number in range(replicas if naive else 0)]
        clients += [Shipped(world, replica) for replica in world.replicas]
        clock.run(WARM_UP_S)
        calm_bins = [int(WARM_UP_S - seconds) * BINS_A_SECOND for seconds in (2, 1)]
        usual = sum(map(load, calm_bins)) / len(calm_bins)
        verdicts = 0 if naive else replicas * verdicts_an_offload * BLOCKS_PER_S * OFFLOAD_SHARE
        node.limit(frames_per_s=(usual + verdicts) * CAPACITY)
        healed_s = WARM_UP_S
        for _ in range(FLAPS):
            start_s = healed_s + schedule.choice((0.3, 1, 2, 3, 6)) * schedule.uniform(0.8, 1.2)
            seconds = schedule.choice((0.02, 0.3, 0.7, 1.5, 3)) * schedule.uniform(0.8, 1.2)
            clock.at(start_s, schedule.choice((pause, crash)), seconds)
            healed_s = start_s + seconds
        clock.run(healed_s + AFTER_HEALING_S)
    peak = max(map(load, range(calm_bins[-1], int(clock.now * BINS_A_SECOND))))
    resume_s = [
        min((done_s for began_s, done_s in c.stored_s if began_s > healed_s), default=inf)
        - healed_s
        for c in clients
    ]
    return Result(peak / usual, resume_s)


def main():
    parser = argparse.ArgumentParser(prog="python -m simulation.flapping", description=__doc__)
    parser.add_argument("--replicas", type=int, default=240)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))  # each rank's pool is a file
    results = {}
    for name, naive in (("kvpact", False), ("naive retries", True)):
        result = results[name] = flap(args.replicas, args.seed, naive)
        back = [seconds for seconds in result.resume_s if seconds <= AFTER_HEALING_S]
        print(
            f"{name}: peak load {result.peak_load:.2f}x usual; {len(back)} of {args.replicas} "
            + (f"replicas store again, the last after {max(back):.1f} s" if back else "")
            + ("" if back else f"replicas store again within {AFTER_HEALING_S:g} s")
        )
    return 0 if results["kvpact"].ok else 1


if __name__ == "__main__":
    sys.exit(main())
