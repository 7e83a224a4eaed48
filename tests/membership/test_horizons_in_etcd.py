"""K486: the entries of shortened expiries leave etcd too."""

from random import Random

import pytest
from membership.test_etcd_log import Link, entries
from retention.test_horizons import passing

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.map.registry import PASSING_PAGES
from kvpact.protocol.horizons import horizon
from kvpact.protocol.revocations import Log, split_entries
from simulation.clock import Clock
from simulation.membership.etcd import Server


def passing_in(etcd):
    return [entry for _, page in etcd.scan(PASSING_PAGES) for entry in split_entries(page)]


@pytest.mark.parametrize("seed", range(12))
def test_writers_that_race_fail_and_outlive_restores_lose_only_what_a_horizon_implies(seed):
    rng, server = Random(seed), Server(Clock(0))
    rival, follower, backups, known = Link(server), Link(server), [server.backup()], Log()

    def news(now):
        numbers = rng.sample(range(1 << 30), rng.choice([1, 3, 200]))
        own_s, lasting = now + rng.choice((100, 900, 3000)), entries(numbers[: rng.choice((0, 70))])
        return [*passing(numbers, own_s), *lasting, *[horizon(now)] * (rng.random() < 0.3)]

    def interfere():
        if rng.random() < 0.05:
            raise EtcdError("timed out")
        if rng.random() < 0.05:
            rival.add(news(now))

    writer = Link(server, interfere)
    for now in range(1, 6000, 300):
        known.merge(news(now))
        while True:
            try:
                writer.add(known.entries)
                break
            except EtcdError:
                pass
        found = Log(Link(server).read())
        assert not found.lacks(known.entries) and found.sum == rival.etcd.snapshot().log_head
        assert follower.read() == set(found.entries)
        backups.append(server.backup())
        if rng.random() < 0.15:
            server.restore(rng.choice(backups))
            rival.etcd.forget(), follower.etcd.forget()
    rival.add([horizon(10_000)])
    assert passing_in(rival.etcd) == [horizon(10_000)]


def test_a_reader_of_a_new_entry_does_not_read_the_others_again():
    writer, reader = Link(server := Server(Clock(0))), Link(server)
    writer.add(passing(range(9000), 900) + passing(range(1000)))
    reader.read()
    before = reader.sent_bytes
    writer.add([*passing([9000], 900), horizon(600)])
    assert len(reader.read()) == 9002 and reader.sent_bytes - before < 8192
