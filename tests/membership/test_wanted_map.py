"""A rank that hears of a later map learns it in time, past nodes that do not answer."""

from math import inf
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import msgpack

from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.map.shares import first_map, renumbered
from kvpact.cluster.map.storemap import Volume, encode_map
from kvpact.cluster.rank import follower
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.protocol.messages import MapNews
from kvpact.timing import TICK_S

REFUSES = -1


class Network:
    """The nodes answer after these times, in the order in which they are first called."""

    def __init__(self, answer_times, latest):
        self.loop, self.rng = SimpleNamespace(now=0.0), Random(0)
        self.open = {}  # by attempt: when it ends, and how
        self._times, self._by_node = iter(answer_times), {}
        self._news = msgpack.encode(MapNews(True, latest.id.pack(), encode_map(latest), b""))

    def dial(self, address, purpose, greeting, opened, failed):
        if address not in self._by_node:
            self._by_node[address] = next(self._times)
        wait_s, attempt = self._by_node[address], mock.Mock(started_s=self.loop.now)
        attempt.abandon = lambda: self.open.pop(attempt, None)

        def answer():
            if wait_s == REFUSES:
                return failed(SimpleNamespace(reason="refused"))
            opened(link := mock.Mock(), b"")
            return link.handler.on_frame(self._news, None, 0)

        self.open[attempt] = self.loop.now + wait_s, answer
        return attempt

    def tick(self):
        self.loop.now += TICK_S
        for attempt, (due_s, answer) in list(self.open.items()):
            if due_s <= self.loop.now and attempt in self.open:
                self.open[attempt] = inf, None
                answer()


@pytest.mark.parametrize(
    ("answer_times", "within_s"),
    [
        ([inf, 0], 0.2),
        ([inf, inf, inf, 0], 0.5),
        ([REFUSES, REFUSES, REFUSES, 0], 0.2),
        ([0.7] * 10, 0.8),
        ([0.7], 0.8),
    ],
)
def test_a_wanted_map_comes_from_the_first_node_that_answers(answer_times, within_s):
    old = first_map([Volume(f"n{n}", f"n{n}:1") for n in range(len(answer_times))], Random(0))
    new = renumbered(old, 0, Random(1))
    network, finder = Network(answer_times, new), mock.Mock()
    maps = follower.Follower(parse_location("etcd://127.0.0.1:1/a"), network, lambda: None, finder)
    _, _, found, _ = finder.call_args.args
    found(old)
    while maps.awaits(new.version):
        network.tick()
        maps.tick()
    assert maps.version == new.version and network.loop.now <= within_s < CALL_TIMEOUT_S
    assert len(network.open) == 1
