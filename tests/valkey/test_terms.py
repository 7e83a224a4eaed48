"""A server that stands alone loses its address and gets it back, with nobody left to tell it."""

import time

import pytest
from cluster import eventually
from proxy import Proxy

from kvpact import codes
from kvpact.backends.valkey.keys import block_keys
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.term import address_may_move
from kvpact.timing import NEWCOMER_S, TERM_S
from tests.valkey.test_moves import KEYS, found, write
from tests.valkey.test_upgrade import load
from tests.valkey.test_upgrade import write as write_through

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.fixture
def proxy(cluster, start):
    return cluster.enter_context(Proxy(start()[0].address))


@pytest.fixture
def join(cluster):
    return lambda address: cluster.replica(ranks=1, store=f"valkey://{address}", slots=32)


def test_a_server_whose_address_returns_unseen_keeps_only_its_placed_keys(start, proxy, join):
    home, first = proxy.target, join(proxy.address)
    write(first, "replaced")
    assert first.run("offload", first.run("match", [b"prompt"]).keys, [0]).ok == (True,)
    first.close()
    proxy.target = start()[0].address
    write(second := join(proxy.address), "newer")
    second.close()
    proxy.target = home
    third = join(proxy.address)
    assert found(third, "replaced") == {None}
    assert third.run("match", [b"prompt"]).leading_hits == 1
    assert all(third.run("offload", KEYS, [0] * len(KEYS)).ok)


@pytest.mark.parametrize("new_links", ["lead to another", "are refused"])
def test_old_links_serve_nothing_that_another_server_has_replaced(
    cluster, start, proxy, join, new_links
):
    write(old := join(proxy.address), "replaced")
    other = cluster.enter_context(Proxy(start()[0].address))
    if new_links == "are refused":  # to this replica, while others' lead to the other server
        proxy.target = cluster.address()
    else:
        other, proxy.target = proxy, other.target
    write(join(other.address), "newer")
    if all(old.run("reload", KEYS[:1], [1]).ok):
        assert old.holds(1, "newer")


def test_a_restarted_server_takes_placed_keys_at_once_and_plain_ones_later(cluster, start, join):
    (server,) = start()
    replica = join(cluster.enter_context(Proxy(server.address)).address)
    server.kill()
    server.start()
    began_s = time.monotonic()
    eventually(lambda: all(replica.run("offload", replica.run("match", [b"a"]).keys, [0]).ok))
    assert time.monotonic() - began_s < TERM_S
    eventually(lambda: all(replica.run("offload", KEYS, [0] * len(KEYS)).ok), 2 * NEWCOMER_S)
    assert TERM_S < time.monotonic() - began_s < NEWCOMER_S + 2.5


def test_an_idle_replica_keeps_plain_keys_through_a_short_pause(cluster, start, join):
    (server,) = start()
    replica = join(cluster.enter_context(Proxy(server.address)).address)
    write(replica, "kept")
    time.sleep(TERM_S + 1)
    server.pause()
    time.sleep(4)
    server.resume()
    assert found(replica, "kept") == {"kept"}


@pytest.mark.parametrize("form", ["{host}:{port}", "localhost:{port}", "{proxy}?fixed-address"])
def test_a_servers_own_or_a_fixed_address_needs_no_term(cluster, start, join, form):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    address = form.format(host=server.host, port=server.port, proxy=proxy.address)
    began_s = time.monotonic()
    write(first := join(address), "kept")
    assert time.monotonic() - began_s < TERM_S
    first.close()
    time.sleep(TERM_S + 0.5)
    assert found(join(address), "kept") == {"kept"}


def test_replicas_of_an_earlier_release_keep_a_term_going(cluster, start, join):
    (server,) = start()
    old, address = load(server, "0.5"), cluster.enter_context(Proxy(server.address)).address
    write(first := join(address), "kept")
    first.close()
    for _ in range(int(TERM_S) + 2):
        server.ask("FCALL", old, 0, "retired", 0)  # all that an idle one asks
        time.sleep(1)
    assert found(join(address), "kept") == {"kept"}


def test_what_an_earlier_release_stored_opens_long_after_it_has_stopped(cluster, start):
    (server,) = start()
    old, (key,) = load(server, "0.5"), block_keys([b"plain"], placed=False)
    write_through(server, old, key, 1)
    time.sleep(TERM_S + 0.5)
    cluster.replica(store=f"valkey://{cluster.enter_context(Proxy(server.address)).address}")
    assert server.ask("FCALL", FUNCTION, 0, "get", key, "")[0] == codes.HIT


def test_a_fleet_that_has_rolled_over_to_a_fixed_address_needs_no_term(proxy, join):
    old, new = join(proxy.address), join(f"{proxy.address}?fixed-address")
    write(new, "kept")
    old.close()
    time.sleep(TERM_S + 4)
    new.close()
    time.sleep(TERM_S + 0.5)
    assert found(join(f"{proxy.address}?fixed-address"), "kept") == {"kept"}


def test_a_user_that_may_not_ask_for_its_links_ends_goes_by_the_port(start, proxy):
    (server,) = start()
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all", "-client")
    assert not server.connect("ranks:word@").may_move
    proxy.target = server.address
    with Server(parse_location(f"valkey://ranks:word@{proxy.address}"), proxy.address) as client:
        assert address_may_move(client)
