"""The executor's side of handovers, copies and the log, on real processes."""

import threading
from itertools import count

import pytest
from cluster import eventually
from membership.conftest import Store, running_etcd
from prompts import BLOCKS, CopiedPrompt

from kvpact import Reason, Verdict
from kvpact.cli import main
from kvpact.executor.transfer.log_file import LogFile
from kvpact.keys.forms import place_of, stamp_of
from kvpact.sizes import MAX_KEYS

CHAIN_BLOCKS = 40


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


class Traffic:
    """Stores new chains and plain keys, and reads earlier ones by the keys that they first had."""

    def __init__(self, replica):
        self._replica, self._stored = replica, []

    def store(self):
        number, replica = len(self._stored), self._replica
        hashes = [b"%d %d" % (number, n) for n in range(CHAIN_BLOCKS)]
        keys = replica.run("match", hashes).keys if number % 2 else hashes
        replica.fill(0, number)
        done = replica.run("offload", keys, [0] * CHAIN_BLOCKS, if_absent=True)
        assert set(done.verdicts) == {Verdict.STORED}, done.reasons
        self._stored.append((hashes, keys, done.exact_keys))

    def read(self, number):
        number %= len(self._stored)
        (hashes, keys, exact), replica = self._stored[number], self._replica
        if number % 2:
            found = replica.run("match", hashes)
            assert list(map(stamp_of, found.keys)) == list(map(stamp_of, exact))
        assert replica.run("lookup", keys).exact_keys == exact
        done = replica.run("reload", exact, range(1, CHAIN_BLOCKS + 1))
        assert all(done.ok), done.reasons
        assert replica.holds(1, number) and replica.holds(CHAIN_BLOCKS, number)

    def during(self, action):
        thread = threading.Thread(target=action)
        thread.start()
        try:
            for turn in count():
                if turn % 4 == 0 and len(self._stored) < 500:
                    self.store()
                self.read(turn * 7919)
                if not thread.is_alive():
                    return
        finally:
            thread.join()


@pytest.mark.slow
@pytest.mark.etcd
def test_no_block_is_hidden_and_no_offload_fails_during_a_join_and_a_drain(cluster, tmp_path):
    with running_etcd(1, tmp_path) as members:
        store = Store(cluster, members)
        first, _ = store.nodes(2)
        traffic = Traffic(store.replica(ranks=3))
        for _ in range(60):
            traffic.store()

        def join():
            store.node()
            store.admin.wait_even(3, 60)

        def drain():
            store.admin.start_drain(first.address)
            store.admin.wait_drained(first.address, 60)

        traffic.during(join)
        assert len(store.map.nodes) == 3
        traffic.during(drain)
        assert first.address not in store.map.nodes
        for number in range(60):
            traffic.read(number)


@pytest.mark.slow
def test_a_hot_copy_is_the_same_write_and_is_withdrawn_with_it(cluster):
    for _ in range(8):
        cluster.node()
    writer, reader = cluster.replica(ranks=2), cluster.replica(ranks=2)
    for slot in range(BLOCKS):
        writer.fill(slot, slot)
    prompt = CopiedPrompt(writer, reader)
    assert len({tuple(map(place_of, keys)) for keys in prompt.found}) > 1
    assert len({tuple(map(stamp_of, keys)) for keys in prompt.found}) == 1
    for keys in prompt.found:
        reader.fill(BLOCKS - 1, "other")
        assert all(reader.run("reload", keys, range(BLOCKS)).ok)
        assert all(reader.holds(slot, slot) for slot in range(BLOCKS))
    prompt.repeat()
    eventually(prompt.is_gone)


@pytest.mark.slow
@pytest.mark.parametrize("carrier", ["a running rank", "the cache folder"])
def test_a_retirement_outlasts_the_loss_of_every_nodes_files(
    cluster, tmp_path, monkeypatch, carrier
):
    def own_folder(name):
        return {"XDG_CACHE_HOME": str(tmp_path / name)}

    node = cluster.node(env=own_folder("before"))
    replica = cluster.replica(ranks=1)
    assert all(replica.run("offload", [b"a"], [0]).ok)
    with monkeypatch.context() as elsewhere:
        elsewhere.setenv("XDG_CACHE_HOME", str(tmp_path / "operator"))
        assert not main(["retire", "g1", "--store", cluster.store, "--force"])
    eventually(LogFile(cluster.store).load)
    if carrier == "the cache folder":
        replica.close()
    else:
        LogFile(cluster.store).path.unlink()
    node.kill()
    node.env |= own_folder("after")
    node.start()
    if carrier == "the cache folder":
        replica = cluster.replica(ranks=1)

    def first_answer():
        submission = replica.ranks[0].offload(next(replica.ids), [b"b"], [0], if_absent=True)
        done = submission.result(20)
        return done.reasons[0] in (None, Reason.RETIRED) and done

    assert eventually(first_answer).reasons == (Reason.RETIRED,)


def test_the_longest_call_of_exact_keys_works_on_one_node(cluster):
    replica = cluster.replica(ranks=1, slots=MAX_KEYS, slice_bytes=64)
    keys, slots = [b"%d" % n for n in range(MAX_KEYS)], range(MAX_KEYS)
    exact = replica.run("offload", keys, slots).exact_keys
    assert replica.run("reload", exact, slots).exact_keys == exact and None not in exact
