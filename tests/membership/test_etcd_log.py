"""The log of revocations in etcd, against a stand-in for its gateway."""

from random import Random

import pytest

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.etcd.log import PAGE_ENTRIES, EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import LOG_HEAD, LOG_PAGES, Change
from kvpact.keys.identity import digest
from kvpact.protocol.revocations import retirement
from simulation.clock import Clock
from simulation.membership.etcd import Server


def entries(numbers):
    return [retirement(digest(number)) for number in numbers]


class Link:
    """It counts the bytes that it carries, and lets something happen before each call."""

    def __init__(self, server, before=lambda: None):
        self.sent_bytes, self._server, self._before = 0, server, before
        self.etcd = Etcd(self, "s")
        self.log = EtcdLog(self.etcd)

    def call(self, path, request, _):
        self._before()
        reply = self._server.call(path, request)
        ranges = [result.response_range for result in reply.responses if result.response_range]
        self.sent_bytes += sum(len(pair.value) for found in ranges for pair in found.kvs)
        return reply

    def add(self, new):
        while not self.log.append(new):
            pass

    def read(self):
        self.log.read(self.etcd.snapshot().log_head)
        return set(self.log.copy.entries)


@pytest.mark.parametrize("seed", range(30))
def test_writers_that_race_fail_and_outlive_restores_end_with_the_union(seed):
    rng, server = Random(seed), Server(Clock(0))
    rival, backups, known = Link(server), [server.backup()], set()

    def interfere():
        if rng.random() < 0.05:
            raise EtcdError("timed out")
        if rng.random() < 0.1:
            rival.add(entries([rng.getrandbits(32)]))

    writer = Link(server, interfere)
    for _ in range(30):
        known.update(entries(rng.sample(range(2000), rng.choice([1, 3, 2 * PAGE_ENTRIES]))))
        while True:
            try:
                writer.add(sorted(known))
                assert writer.read() >= known
                break
            except EtcdError:
                continue
        reader = Link(server)
        assert reader.read() >= known and reader.log.copy.sum == reader.etcd.snapshot().log_head
        backups.append(server.backup())
        if rng.random() < 0.2:
            server.restore(rng.choice(backups))


def test_a_new_entry_makes_nobody_read_all_the_others_again():
    server = Server(Clock(0))
    (writer := Link(server)).add(entries(range(20_000)))
    reader = Link(server)
    assert len(reader.read()) == 20_000
    reader.sent_bytes = 0
    writer.add(entries([-1]))
    assert len(reader.read()) == 20_001 and reader.sent_bytes < 10_000


def test_a_long_log_is_read_though_calls_keep_failing():
    server, calls = Server(Clock(0)), iter(range(1, 100))
    Link(server).add(entries(range(60_000)))

    def fail_often():
        if next(calls) % 5 == 0:
            raise EtcdError("timed out")

    reader = Link(server, fail_often)
    while len(reader.log.copy.entries) < 60_000:
        with pytest.raises(EtcdError):
            while True:
                reader.read()


def test_a_page_that_is_no_log_is_an_error():
    link = Link(Server(Clock(0)))
    link.etcd.commit(Change(put={LOG_HEAD: b"x", LOG_PAGES + "00000000": b"somebody else's"}))
    with pytest.raises(EtcdError, match="not a kvpact store's"):
        link.read()
