"""K929: a call that the server has answered before a ban reports no hit once that has succeeded."""

import time
from functools import partial
from math import inf

import pytest
from cluster import eventually
from proxy import DOWN, UP, Proxy

from kvpact import Reason
from kvpact.backends.valkey import retire
from kvpact.backends.valkey.location import parse_location
from kvpact.keys.identity import tenant_id
from kvpact.timing import STILL_S

pytestmark = [pytest.mark.valkey, pytest.mark.slow]

BANS = {
    "its generation": lambda location: retire.retire(location, "old"),
    "its tenant": lambda location: retire.erase(location, tenant_id("acme"), int(time.time()) + 1),
    "another tenant": lambda location: retire.erase(location, tenant_id("other"), 1),
}


@pytest.mark.parametrize("banned", BANS)
def test_a_long_reload_hears_of_a_ban_before_it_ends(cluster, start, banned):
    store = (server,) = start()
    with Proxy(server.address) as proxy:
        url = f"valkey://{proxy.address}"
        replica = cluster.replica(1, 1, 8 << 20, store=url, generation="old")
        assert replica.run("offload", [b"key"], [0], tenant="acme").ok[0]
        proxy.bytes_per_s, before = 500_000, server.calls("hmget")
        (call,) = replica.submit("reload", [b"key"], [0], tenant="acme")
        eventually(lambda: server.calls("hmget") >= before + 2)  # the library's, and the slice's
        assert BANS[banned](parse_location(store.url)) == [None]
        proxy.bytes_per_s = inf
        assert call.result(20).ok == (banned == "another tenant",)


def test_a_ban_succeeds_only_after_the_reads_that_are_too_short_to_ask(start, monkeypatch):
    confirmed_s = []
    monkeypatch.setattr(retire, "make_lasting", lambda _: confirmed_s.append(time.monotonic()))
    assert retire.retire(parse_location(start().url), "old") == [None]
    assert time.monotonic() - max(confirmed_s) > STILL_S


def test_a_reload_that_is_stopped_before_it_hears_of_a_ban_has_no_hit(cluster, start):
    """Its first block has come, and every question waits behind the second."""
    store, keys = start(), [b"first", b"second"]
    with Proxy(store[0].address) as proxy:
        replica = cluster.replica(
            1, 2, 4 << 20, store=f"valkey://{proxy.address}", generation="old"
        )
        assert all(replica.run("offload", keys, [0, 1]).ok)
        proxy.hold(DOWN, after_bytes=(4 << 20) + (512 << 10))
        (call,) = replica.submit("reload", keys, [0, 1], deadline_s=6)
        eventually(lambda: proxy.held_bytes)
        proxy.bytes_per_s = 300_000
        proxy.release()
        assert retire.retire(parse_location(store.url), "old") == [None]
        assert not any(call.result(20).ok)
        proxy.bytes_per_s = inf


@pytest.mark.parametrize("banned", BANS)
def test_a_long_offload_reports_no_hit_once_a_ban_has_succeeded(cluster, start, banned):
    """It has found its first block, and its second is on its way for as long as the ban takes."""
    store, keys = start(), [b"found", b"new"]
    with Proxy(store[0].address) as proxy:
        url = f"valkey://{proxy.address}"
        replica = cluster.replica(1, 1, 16 << 20, store=url, generation="old")
        offload = partial(replica.submit, "offload", if_absent=True, tenant="acme")
        eventually(lambda: offload(keys[:1], [0])[0].result(60).ok[0])
        proxy.hold(UP, after_bytes=1 << 20)
        (call,) = offload(keys, [0, 0])
        eventually(lambda: proxy.held_bytes)
        proxy.bytes_per_s = 500_000
        proxy.release()
        assert BANS[banned](parse_location(store.url)) == [None]
        was_open, proxy.bytes_per_s = not call.done(), inf
        done = call.result(60)
    if banned == "another tenant":
        assert done.reasons[0] in (None, Reason.NODE_UNHEALTHY)  # the latter if the machine stalls
    else:
        assert not (was_open and done.ok[0])
