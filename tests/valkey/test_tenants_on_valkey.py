"""Tenants and erasures on real Valkey servers."""

import time
from itertools import count

import pytest
from cluster import eventually
from retention.prompts import Prompt, replica_of, run
from tenants.test_age_of_an_offload import check_erasure_covers_earlier_requests

from kvpact.backends.valkey import log, retire
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import parse_location
from kvpact.cli import main
from kvpact.keys.identity import tenant_id
from kvpact.protocol import codes
from kvpact.protocol.revocations import EVERY_TENANT, erasure, new_era
from tests.valkey.steps import call, restart

pytestmark = pytest.mark.valkey

KEYS = [b"%d" % number for number in range(12)]


def write(replica, tenant, label):
    replica.fill(0, label)
    placed = replica.run("match", KEYS, tenant=tenant).keys
    done = [replica.run("offload", keys, [0] * 12, tenant=tenant) for keys in (KEYS, placed)]
    assert {verdict for each in done for verdict in each.verdicts} == {"stored"}
    return [each.exact_keys for each in done]


def hits(replica, written):
    return sum(sum(replica.run("reload", keys, range(1, 13)).ok) for keys in written)


@pytest.mark.parametrize(("servers", "sweeps"), [(1, True), (1, False), (3, True)])
def test_an_erasure_takes_one_tenants_earlier_blocks(
    cluster, start, capsys, monkeypatch, servers, sweeps
):
    """Without the sweep the blocks are still there, as after the return to an old file."""
    store = start(servers)
    replica = cluster.replica(2, store=store.url)
    kept = write(replica, None, "nobody") + write(replica, "other", "other")
    before, old = len(store.held()), write(replica, "acme", "old")
    if not sweeps:
        monkeypatch.setattr(retire, "_sweep", lambda *_: None)
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    assert "cannot overwrite" in capsys.readouterr().err
    assert len(store.held()) == before + 24 * (not sweeps)
    assert (hits(replica, old), hits(replica, kept)) == (0, 48)
    new = write(replica, "acme", "new")
    assert (hits(replica, old), hits(replica, new)) == (0, 24)
    assert replica.holds(1, "new")
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    assert not hits(replica, new)


def test_an_erasure_covers_the_offloads_of_earlier_requests_before_it_is_heard_of(
    cluster, start, stalls
):
    store = start()
    check_erasure_covers_earlier_requests(cluster.replica(2, store=store.url), store.url, stalls)


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_an_erasure_that_the_server_had_lost_spares_later_blocks(cluster, start, has_snapshot):
    """K930. The snapshot has an era for all tenants, which is older than the erasure."""
    store = (server,) = start()
    if has_snapshot:
        server.connect()
        call(server, "revoke", log.with_sums([new_era(EVERY_TENANT, 1000)]))
        server.connect()
        server.ask("SAVE")
    lost = erasure(tenant_id("acme"), int(time.time()) - 60)
    restart(server)
    new = write(replica := cluster.replica(2, store=store.url), "acme", "new")
    call(server, "revoke", log.with_sums([lost]))
    eventually(lambda: hits(replica, new) == 24)  # a read that overlaps its arrival has no hits
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    assert not hits(replica, new)


def test_an_erasure_exceeds_an_era_that_a_fast_clock_has_begun(cluster, start):
    store = (server,) = start()
    server.connect()
    call(server, "revoke", log.with_sums([new_era(EVERY_TENANT, int(time.time()) + 3600)]))
    old = write(replica := cluster.replica(2, store=store.url), "acme", "old")
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    assert not hits(replica, old)


def test_an_erasure_takes_a_write_that_is_half_staged(cluster, start):
    store = start()
    first, second = cluster.replica(2, store=store.url, machines=2, peer_timeout_s=60).ranks
    sets, options = store[0].calls("hset"), {"if_absent": True, "tenant": "acme"}
    early = first.offload(1, [b"k"], [0], **options)
    eventually(lambda: store[0].calls("hset") >= sets + 2)
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    assert not store[0].ask("KEYS", "kvpact:{*")
    assert (
        second.offload(1, [b"k"], [0], **options).result(20).ok == early.result(20).ok == (False,)
    )


@pytest.mark.parametrize("words", [["quota", "acme", "1GiB"], ["retire", "g1", "--model", "m"]])
def test_what_valkey_cannot_do_is_refused(start, capsys, words):
    assert main([*words, "--store", start().url]) == 2
    assert "Valkey" in capsys.readouterr().err


def test_a_copy_keeps_the_era_of_its_original(start):
    (server,) = store = start()
    server.connect()
    retire.erase(parse_location(store.url), tenant := tenant_id("acme"), 5)
    for era, code in ((4, codes.CANCELLED), (5, codes.STORED)):
        block, ticket = b"kvpact:{%d}:" % era, b"%016x" % era
        server.ask("HSET", block + ticket, "a slice", "")
        details = bytes(16), 1, ticket, "", "", tenant.hex(), era
        assert server.ask("FCALL", FUNCTION, 0, "put", block, ticket, *details)[0] == code
        assert server.ask("EXISTS", block + ticket) == (code == codes.STORED)


@pytest.mark.slow
def test_an_erasure_takes_the_copies_of_a_shared_prompt(cluster, start):
    replica = replica_of(cluster, store=(store := start(2)).url)
    prompts, chats = [Prompt(replica, tenant="acme") for _ in range(16)], count()

    def has_a_copy():
        for prompt in prompts:  # half of all have only one home
            run(replica, "match", [*prompt.hashes, b"%d" % next(chats)], tenant="acme")
        return len(store.held()) > 4 * len(prompts)

    eventually(has_a_copy, 40)
    assert main(["erase", "acme", "--store", store.url, "--yes"]) == 0
    eventually(lambda: not store.held())


def test_a_server_that_could_not_tell_its_era_confirms_no_erasure(start, monkeypatch, capsys):
    def silent(tenant, server):
        raise retire.ServerError("timed out")

    monkeypatch.setattr(retire, "_era", silent)
    assert main(["erase", "acme", "--store", start().url, "--yes"]) == 1
    assert "timed out" in capsys.readouterr().err
