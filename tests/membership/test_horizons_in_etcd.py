"""K486: the entries of shortened expiries leave etcd too."""

from random import Random

import pytest
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import real
from membership.test_etcd_log import Link, entries
from retention.prompts import Prompt, replica_of
from retention.test_horizons import passing

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.map.registry import PASSING_PAGES
from kvpact.node.volume.saved_logs import RECORD_BYTES
from kvpact.protocol.horizons import horizon, horizon_of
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


@real
def test_two_tiers_of_expiry_leave_nothing_behind(store, cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import expiries\nexpiries.ROUND_S, expiries.SKEW_S = 1, 0\n"
    )
    folders = [quiet_folder(cluster) for _ in range(2)]
    for folder in folders:
        flags = "--join", store.url, "--data-dir", folder, *disk_flags(folder, capacity="8MiB")
        cluster.node("4MiB", *flags, env={"PYTHONPATH": str(tmp_path)})
    store.admin.wait_even(2, 30)
    etcd, replica = store.admin._etcd, replica_of(cluster, store=store.url, machines=1)
    spared, ended = Prompt(replica, expire_s=300), Prompt(replica, 1, expire_s=300)
    assert all(ended.offload(expire_s=0).ok)
    for _ in range(20):
        (prompt := Prompt(replica, expire_s=5)).offload(expire_s=1)
    eventually(lambda: len(passing_in(etcd)) > 2)
    eventually(lambda: len(left := passing_in(etcd)) == 2 and horizon_of(left), 30)
    for path in [folder / name for folder in folders for name in ("kvpact.log", "kvpact.disk-log")]:
        eventually(lambda p=path: len(p.read_bytes().rstrip(b"\0")) < 6 * RECORD_BYTES)
    assert (spared.hits(), ended.hits(), prompt.hits()) == (4, 0, 0)
