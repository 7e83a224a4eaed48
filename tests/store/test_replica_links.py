"""Several nodes' turns, on a modelled network where each replica has a link of its own."""

from collections import Counter
from dataclasses import dataclass
from heapq import heappop, heappush
from itertools import count
from math import inf
from random import Random
from statistics import quantiles

import pytest

from kvpact.node.link.turns import Rank, Transfer, Turns
from kvpact.node.serve.context import OFFLOAD_STRETCH
from kvpact.protocol.messages import TICKETS, Job
from kvpact.timing import LONGEST_QUEUE_S, TICK_S

RANKS, SLICE_BYTES, ROUND_TRIP_S, FAST = 8, 32 << 10, 0.0005, 2e9


class Port:
    """First in, first out."""

    def __init__(self, rate):
        self.rate, self.free_s, self.waits_s = rate, 0.0, []
        self.busy_s = Counter()  # in each second

    def cross(self, size_bytes, now):
        self.waits_s.append(max(self.free_s - now, 0))
        self.free_s = max(self.free_s, now) + size_bytes / self.rate
        self.busy_s[int(self.free_s)] += size_bytes / self.rate
        return self.free_s


@dataclass(eq=False)
class Offload:
    replica: int
    blocks: int
    came_s: float
    arrived: int = 0  # slices
    took_s: float = inf


class Network:
    """A turn's slices cross the replica's link and then the node's, and so does an echo."""

    def __init__(self, node_rates, replica_rates, seed=0):
        self.now, self.rng, self.offloads = 0.0, Random(seed), []
        self.nodes = {Turns(OFFLOAD_STRETCH): Port(rate) for rate in node_rates}
        self.replicas = [Port(rate) for rate in replica_rates]
        self._events, self._numbers, self._ranks, self._wakes_s = [], count(), {}, {}

    def offer(self, replica, blocks, at_s):
        """It lies on two nodes."""
        self.offloads.append(offload := Offload(replica, 2 * (blocks // 2), at_s))
        name, ticket = self.rng.randbytes(16), self.rng.randint(1, TICKETS)
        size_bytes = blocks // 2 * RANKS * SLICE_BYTES
        job = Job(name, size_bytes, 60, ticket, replica=replica)
        for node in self.rng.sample(list(self.nodes), 2):
            for rank in range(RANKS):
                self._at(at_s + self.rng.uniform(0, 0.002), node, self._ask, offload, job, rank)

    def chat(self, replica, rate, seconds):
        at_s = self.rng.random()
        while at_s < seconds:
            blocks = self.rng.randint(20, 380)
            self.offer(replica, blocks, at_s + self.rng.uniform(0, 2))
            at_s += blocks * RANKS * SLICE_BYTES / rate

    def run(self):
        while self._events:
            self.now, _, node, action, arguments = heappop(self._events)
            action(node, *arguments)
            if (sleep_s := node.advance(self.now)) < inf:
                wake_s = self.now + min(sleep_s + 1e-6, TICK_S)
                if not self.now < self._wakes_s.get(node, 0) <= wake_s:
                    self._wakes_s[node] = wake_s
                    self._at(wake_s, node, lambda _: None)

    def _at(self, when_s, node, action, *arguments):
        heappush(self._events, (when_s, next(self._numbers), node, action, arguments))

    def _ask(self, node, offload, job, rank):
        transfer = Transfer(
            offload.blocks // 2,
            SLICE_BYTES,
            128,
            lambda turn: self._granted(node, offload, turn),
            lambda: node.remove(transfer, self.now),
            self._ranks.setdefault((node, offload.replica, rank), Rank()),
        )
        node.add(transfer, job, self.now)

    def _granted(self, node, offload, turn):
        ports, granted_s = [self.replicas[offload.replica], self.nodes[node]], self.now
        sent_s = granted_s + ROUND_TRIP_S * self.rng.uniform(0.5, 1.5)
        if turn.timed:
            self._at(sent_s, node, self._cross, ports, 0, self._echoed, granted_s)
        self._at(sent_s, node, self._cross, ports, turn.size_bytes, self._arrived, offload, turn)

    def _cross(self, node, ports, size_bytes, *then):
        if ports[1:]:
            then = self._cross, ports[1:], size_bytes, *then
        self._at(ports[0].cross(size_bytes, self.now), node, *then)

    def _echoed(self, node, sent_s):
        node.echoed(self.now - sent_s, self.now)

    def _arrived(self, node, offload, turn):
        node.ended(turn, self.now)
        offload.arrived += turn.slices
        if offload.arrived == offload.blocks * RANKS:
            offload.took_s = self.now - offload.came_s


def stored_share(offloads):
    stored = [offload for offload in offloads if offload.took_s < inf]
    return sum(offload.blocks for offload in stored) / sum(offload.blocks for offload in offloads)


def queue_p99_s(ports):
    return quantiles([wait_s for port in ports for wait_s in port.waits_s], n=100)[-1]


def fleet(node_rate, replica_rate, offered_rate, seconds, seed=0):
    """Six nodes and twelve replicas, as in the small rig."""
    network = Network([node_rate] * 6, [replica_rate] * 12, seed)
    for replica in range(12):
        network.chat(replica, offered_rate, seconds)
    network.run()
    return network


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("used", "node_rate"), [(0.54, FAST), (0.65, FAST), (0.81, FAST), (0.81, 200e6)]
)
def test_a_load_that_the_replicas_links_carry_is_stored_behind_short_queues(used, node_rate, seed):
    network = fleet(node_rate, 60e6 / used, 60e6, 12, seed)
    assert stored_share(network.offloads) >= 0.99
    assert queue_p99_s(network.replicas) < 8 * LONGEST_QUEUE_S


@pytest.mark.parametrize("seed", range(3))
def test_the_backlog_behind_one_slow_link_costs_other_replicas_nothing(seed):
    network = Network([150e6] * 2, [600e6] * 5 + [5e6], seed)
    for replica in range(5):
        network.chat(replica, 50e6, 12)
    others = list(network.offloads)
    for number in range(8):
        network.offer(5, 380, 2 + number)
    network.run()
    assert max(offload.took_s for offload in others) < 2


def test_a_replica_that_was_alone_for_long_behind_a_slow_link_keeps_no_other_out():
    network = Network([150e6] * 2, [600e6, 5e6])
    network.chat(0, 100e6, 3)
    for _ in range(4):
        network.offer(1, 380, 1)
    for number in range(5):
        network.offer(0, 200, 30 + number)
    network.run()
    assert all(offload.took_s < 0.5 for offload in network.offloads[-5:])


@pytest.mark.parametrize("seed", [*range(16), 27, 115, 159, 165])
def test_nor_does_one_that_is_the_first_that_the_node_serves(seed):
    network = Network([150e6] * 2, [600e6, 5e6], seed)
    for _ in range(4):
        network.offer(1, 380, 0)
    for number in range(5):
        network.offer(0, 380, 10 + number)
    network.run()
    assert stored_share(network.offloads[-5:]) == 1


@pytest.mark.parametrize("replica_rate", [FAST, 150e6])
def test_a_flood_of_the_nodes_links_is_still_shed_and_keeps_them_full(replica_rate):
    network = fleet(150e6, replica_rate, 220e6, 8)
    stored = [offload for offload in network.offloads if offload.took_s < inf]
    for port in network.nodes.values():  # the flood is at its height from the third second
        assert sum(port.busy_s[second] for second in range(3, 8)) > 0.9 * 5
    assert max(offload.took_s for offload in stored) < 6
    assert queue_p99_s(network.nodes.values()) < 4 * LONGEST_QUEUE_S
