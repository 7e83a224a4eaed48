"""What real replicas of earlier releases were confirmed holds once they have stopped."""

import os
import time
from functools import partial
from pathlib import Path

import pytest
from cluster import eventually
from retention.prompts import answered

from kvpact import Reason
from kvpact.backends.valkey import log
from tests.valkey.earlier_replica import EarlierReplica
from tests.valkey.entries import debt
from tests.valkey.steps import call, count_hits, restart
from tests.valkey.test_saved_log import link_to

PYTHONS = {
    each: Path(__file__).parents[2] / f".venv-{each}/bin/python" for each in ("0.10", "0.11")
}
pytestmark = [
    pytest.mark.valkey,
    pytest.mark.slow,
    pytest.mark.skipif(
        not all(map(os.path.exists, PYTHONS.values())), reason="run scripts/install-previous first"
    ),
]
DAY_S = 86_400


@pytest.fixture
def earlier(cluster, tmp_path):
    def earlier(store, release="0.11"):
        (address,) = cluster.rank_addresses(1)
        replica = EarlierReplica(PYTHONS[release], store.url, address, tmp_path / release)
        cluster.callback(replica.close)
        return replica

    return earlier


def offload(replica, hashes, tenant=None, **terms):
    """Returns the exact keys, once all blocks are confirmed."""

    def attempt():
        keys = replica.run("match", hashes, tenant=tenant).keys
        done = replica.run("offload", keys, [0] * len(keys), **terms)
        return all(done.ok) and done.exact_keys

    return eventually(attempt, 60)


@pytest.mark.parametrize("release", PYTHONS)
def test_a_store_keeps_its_times_and_its_earlier_times(cluster, start, earlier, release):
    """The snapshot is from before the times were shortened, so only the log has them."""
    old = earlier(store := start(), release)
    ended, brief, long, lasting = (offload(old, [name]) for name in (b"a", b"b", b"c", b"d"))
    own = offload(old, [b"e"], expire_s=DAY_S)
    dumps = [(key, store[0].ask("PTTL", key), store[0].ask("DUMP", key)) for _, key in store.held()]
    for name, expire_s in (b"a", 0), (b"b", 1), (b"c", DAY_S):
        offload(old, [name], expire_s=expire_s)
    time.sleep(1)
    old.close()
    for dump in dumps:
        store[0].ask("RESTORE", *dump, "REPLACE")
    store[0].ask("SAVE")
    restart(store[0])
    new, keys = cluster.replica(1, store=store.url), [*long, *own, *lasting]
    assert (count_hits(new, ended + brief), count_hits(new, keys)) == (0, 3)
    assert answered(new, "lookup", keys, expire_s=DAY_S).reasons == (
        None,
        None,
        Reason.OUTLASTS,
    )
    assert set(answered(new, "lookup", keys, expire_s=DAY_S - 600).reasons) == {Reason.OUTLASTS}


def fill_log_with_debts(store):
    entries = [debt(n.to_bytes(8), 1, 1) for n in range(1 << 16)]
    for server in store:
        with link_to(server) as link:
            log.bring(link, entries)
            log.save(link)


@pytest.mark.parametrize("owed_by", ["debts", "a blanket"])
def test_what_0_11_owed_an_absent_server_holds_after_it_has_gone(cluster, start, earlier, owed_by):
    new, names = cluster.replica(1, store=(store := start(3)).url), [b"%d" % n for n in range(16)]
    keys = {name: offload(new, [name])[0] for name in names}
    spared = [offload(new, [name], "other")[0] for name in names]
    new.close()
    if owed_by == "a blanket":
        fill_log_with_debts(store)
    offload(old := earlier(store), [b"first"], expire_s=DAY_S)
    store[1].pause()

    def is_stored_elsewhere(name):
        found = old.run("match", [name]).keys
        return old.run("offload", found, [0], expire_s=0).verdicts == ("stored",)

    away = [name for name in names if not old.run("lookup", [keys[name]]).ok[0]]
    ended = eventually(lambda: [keys[name] for name in away if is_stored_elsewhere(name)], 60)
    old.close()
    store[1].resume()
    new = cluster.replica(1, store=store.url)
    assert (count_hits(new, ended), count_hits(new, spared)) == (0, len(spared))
    entries = partial(log.saved, cluster.enter_context(link_to(store[0])))
    assert any(each[14:16] == b"\xdd\xff" for each in entries()) == (owed_by == "a blanket")
    anew = [offload(new, [b"new " + name])[0] for name in names]  # which an open blanket refuses
    assert count_hits(new, anew) == len(anew) and not call(store[1], "open_blankets")
