"""A server that stands alone loses its address and gets it back, with nobody left to tell it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import eventually
from proxy import Proxy

from kvpact import codes
from kvpact.backends.valkey import upgrade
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


class Earlier:
    """A server on which an earlier release has stored one plain key."""

    def __init__(self, cluster, start, release):
        (self.server,), (self.key,) = start(), block_keys([b"plain"], placed=False)
        self.proxy = cluster.enter_context(Proxy(self.server.address))
        self.function = load(self.server, release)
        write_through(self.server, self.function, self.key, 1)

    def dial(self, term_ms=1000 * TERM_S):
        """As a replica of 0.6 does, but with no wait for the first term."""
        now_ms = 1000 * time.time()
        self.server.ask("FCALL", self.function, 0, "dialled", now_ms, 1, term_ms, 0)

    def hits(self):
        return self.server.ask("FCALL", FUNCTION, 0, "get", self.key, "")[0] == codes.HIT


@pytest.mark.parametrize("release", ["0.2", "0.5", "0.6"])
def test_what_an_earlier_release_stored_opens_long_after_it_has_stopped(
    cluster, start, join, release
):
    own, fixed = (Earlier(cluster, start, release) for _ in range(2))
    time.sleep(TERM_S + 0.5)
    join(own.server.address)
    join(f"{fixed.proxy.address}?fixed-address")
    assert own.hits() and fixed.hits()


@pytest.mark.parametrize("release", ["0.2", "0.3", "0.4", "0.5"])
def test_behind_a_proxy_it_opens_just_after_its_last_write(cluster, start, join, release):
    earlier, began_s = Earlier(cluster, start, release), time.monotonic()
    join(earlier.proxy.address)
    assert earlier.hits()
    assert time.monotonic() - began_s < TERM_S


@pytest.mark.parametrize("call", [("retired", 0), ("get", "kvpact:{ab}", "")], ids=["idle", "busy"])
def test_behind_a_proxy_it_opens_while_its_replicas_run(cluster, start, call):
    earlier = Earlier(cluster, start, "0.5")
    time.sleep(TERM_S + 0.5)
    replica = cluster.replica(ranks=1, store=f"valkey://{earlier.proxy.address}", ready=False)
    eventually(lambda: earlier.server.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION))
    earlier.server.ask("FCALL", earlier.function, 0, *call)
    replica.ranks[0].wait_ready(TERM_S / 2)
    assert earlier.hits()


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_server_that_is_upgraded_only_on_its_return_serves_no_replaced_write(
    cluster, start, join, release
):
    earlier = Earlier(cluster, start, release)
    if release == "0.6":
        earlier.dial()
    earlier.proxy.target = start()[0].address
    second = join(earlier.proxy.address)
    assert second.run("offload", [b"plain"], [0]).ok == (True,)
    second.close()
    earlier.proxy.target = earlier.server.address
    join(earlier.proxy.address)
    assert not earlier.hits()
    earlier.server.ask("FCALL", earlier.function, 0, "retired", 0)
    assert not earlier.hits()


def test_a_swap_that_comes_second_does_not_pass_for_an_earlier_replica(cluster, start, monkeypatch):
    earlier = Earlier(cluster, start, "0.5")
    time.sleep(TERM_S + 0.5)
    with Server(parse_location(f"valkey://{earlier.proxy.address}"), earlier.proxy.address) as link:
        link.load_library()
        monkeypatch.setattr(upgrade, "earlier_libraries", lambda _: [earlier.function])
        upgrade.replace_earlier_libraries(link)
    assert not earlier.hits()


def test_a_later_term_of_0_6_goes_on_through_the_upgrade(cluster, start, join):
    earlier, replaced = Earlier(cluster, start, "0.6"), block_keys([b"replaced"], placed=False)[0]
    write_through(earlier.server, earlier.function, replaced, 1)
    earlier.dial(term_ms=10)
    time.sleep(0.1)
    earlier.server.ask("FCALL", earlier.function, 0, "check")
    earlier.dial()
    write_through(earlier.server, earlier.function, earlier.key, 2)
    began_s = time.monotonic()
    join(earlier.proxy.address)
    assert earlier.hits()
    assert time.monotonic() - began_s < TERM_S
    assert earlier.server.ask("FCALL", FUNCTION, 0, "get", replaced, "")[0] == codes.ABSENT
    assert sorted(earlier.server.ask("KEYS", "*")) == sorted([earlier.key, replaced])


def test_a_standby_that_is_in_use_at_its_own_address_waits_like_any_other(start, proxy, join):
    home, (standby,) = proxy.target, start()
    write(first := join(proxy.address), "replaced")
    direct = join(standby.address)
    first.close()
    proxy.target = standby.address
    with ThreadPoolExecutor() as threads:
        joining = threads.submit(join, proxy.address)
        while not joining.done():
            assert direct.run("offload", [b"direct"], [0]).ok == (True,)
    write(second := joining.result(), "newer")
    second.close()
    proxy.target = home
    assert found(join(proxy.address), "replaced") == {None}


def test_dials_of_a_servers_own_address_keep_no_term_going_for_a_proxy(start, proxy, join):
    home = proxy.target
    write(first := join(proxy.address), "replaced")
    join(home)
    first.close()
    proxy.target = start()[0].address
    write(second := join(proxy.address), "newer")
    second.close()
    proxy.target = home
    assert found(join(proxy.address), "replaced") == {None}


def test_a_fleet_that_has_rolled_over_to_the_servers_own_address_keeps_its_keys(proxy, join):
    write(old := join(proxy.address), "kept")
    new = join(proxy.target)
    old.close()
    time.sleep(TERM_S + 4)
    assert found(new, "kept") == {"kept"}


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
