"""Links with a rate and a buffer, and chats that fill them. All times are simulated."""

from types import SimpleNamespace

import pytest

from kvpact import Kind
from simulation.busy import busy, flooded
from simulation.clock import Clock
from simulation.link import Link
from simulation.network import Network
from simulation.process import Process
from simulation.scenarios import simulate
from simulation.world import Setup, running

RATE = 10e6
BUFFER_S = 0.02


class Switch:
    def __init__(self, *capped):
        self.clock = Clock(0)
        self.arrivals = []
        tap = SimpleNamespace(sent=lambda *_: None, read=lambda *_: None)
        self._network = Network(self.clock, tap, delay_s=0)
        for host in capped:
            self._network.cap([host], RATE, BUFFER_S)

    def send(self, source, target, size):
        """Over a connection of its own."""
        near, far = (Link(self._network, Process(self.clock, h), "") for h in (source, target))
        near.other, far.other, far.handler, far.process.turn = far, near, self, lambda: 99
        near.send(bytes(size))
        near.flush()

    def on_frame(self, message, sums, slice_bytes):
        self.arrivals.append(self.clock.now)

    def run(self):
        self.clock.run(10)
        return self.arrivals


@pytest.mark.parametrize(
    ("capped", "paths", "seconds"),
    [
        ("n", ["an", "bn", "cn"], 0.6),
        ("n", ["na", "nb", "nc"], 0.6),
        ("n", ["an", "na"], 0.2),  # each way has the whole rate
        ("nm", ["an", "am"], 0.2),
        ("anm", ["an", "am"], 0.4),
        ("abnm", ["an", "am", "bn", "bm"], 0.4),
    ],
)
def test_connections_share_the_rate_of_each_link_on_their_way(capped, paths, seconds):
    switch = Switch(*capped)
    for source, target in paths:
        switch.send(source, target, int(RATE / 5))
    first, *_, last = switch.run()
    assert 0.85 * seconds < first <= last == pytest.approx(seconds, rel=0.03)


@pytest.mark.parametrize(("senders", "wait_s"), [(0, 0), (1, BUFFER_S), (30, BUFFER_S)])
def test_a_short_message_waits_for_the_buffer_that_others_keep_full(senders, wait_s):
    switch = Switch("n")
    for _ in range(senders):
        switch.send("a", "n", int(RATE / 5))
    switch.clock.after(0.1, switch.send, "b", "n", 100)
    assert switch.run()[0] - 0.1 == pytest.approx(wait_s, abs=0.003)


@pytest.mark.slow
def test_chats_succeed_where_links_are_no_limit():
    uncapped = {"node_bytes_per_s": None, "replica_bytes_per_s": None}
    counts = simulate(0, scenario=busy, ranks=1, load=0.5, **uncapped).counts
    assert counts["stored"] > 8000 and counts["hit"] > 8000


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "buffer_s"), [(1, 0.002), (2, 0.02)])
def test_chats_that_nearly_fill_the_links_succeed(ranks, buffer_s):
    simulate(0, scenario=busy, ranks=ranks, load=0.89, buffer_s=buffer_s)


@pytest.mark.slow
@pytest.mark.parametrize("load", [3, 10])
def test_a_flood_of_chats_keeps_the_links_full_of_useful_work(load):
    simulate(0, scenario=flooded, ranks=2, load=load)


@pytest.mark.parametrize("ahead", [Kind.RELOAD, Kind.OFFLOAD])
@pytest.mark.parametrize("kind", [Kind.OFFLOAD, Kind.LOOKUP])
def test_a_question_outlasts_a_long_slice_on_its_connection(ahead, kind):
    with running(Clock(0), Setup(ranks=2, slice_sizes=(128 << 10,))) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(2)
        world.store_plain(replica, keys[ahead is Kind.OFFLOAD :])
        world.checks.throttled_until_s = 60
        world.network.throttle([world.nodes[0].name], 140e3)
        slow = world.start(replica, ahead, keys[:1])
        world.clock.run(world.clock.now + 0.1)
        behind = world.start(replica, kind, keys[1:])
        assert world.finish(slow).ok and world.finish(behind).ok
