"""An address of a fixed list leads to server A, then B, then A again. A has missed B's writes."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import Cluster, eventually
from durable import durable_node, put_header, remove_files_of, restart, unseal, witness_of
from proxy import Proxy
from raw import RawClient, block_id

from kvpact import Reason, codes
from kvpact.linux import own_network
from kvpact.store import directory
from kvpact.store.witness import witness_path
from kvpact.timing import RECOVERY_S, SUSPECT_S, TERM_S
from kvpact.wire.store_messages import PLACED_IN_LIST, ExecutorGreeting, Lookup, Serial

KEYS = [b"%d" % n for n in range(24)]
SLOTS = range(len(KEYS))


def store(replica, label):
    for slot in SLOTS:
        replica.fill(slot, label)
    eventually(lambda: all(replica.run("offload", KEYS, SLOTS).ok))


def reload(replica):
    """Which keys hit, once every node answers."""

    def attempt():
        done = replica.run("reload", KEYS, SLOTS)
        return set(done.reasons) <= {None, Reason.ABSENT} and [list(done.ok)]

    return eventually(attempt)[0]


def move(proxy, node):
    proxy.target = node.address
    proxy.cut()


@pytest.mark.parametrize("witness", ["the rank", "the neighbour"])
def test_a_server_that_comes_back_serves_nothing_that_was_replaced(cluster, witness):
    """Where the nodes cannot see the move, executors do. Here the nodes are told not to look."""
    a, b = (cluster.node("64MiB", "--fixed-address") for _ in range(2))
    proxy = cluster.enter_context(Proxy(a.address))
    nodes = [proxy.address] + [cluster.node().address] * (witness == "the neighbour")
    options = {"ranks": 1, "slots": len(KEYS), "store": ",".join(nodes)}
    reader = writer = cluster.replica(**options)
    store(writer, "old")
    eventually(lambda: a.stats().blocks)
    move(proxy, b)
    store(writer, "new")
    if witness == "the rank":  # whose executor does not live to see the return
        pid = writer.ranks[0].stats().executor_pid
        os.kill(pid, signal.SIGSTOP)
        move(proxy, a)
        os.kill(pid, signal.SIGKILL)
    else:
        writer.close()
        move(proxy, a)
        reader = cluster.replica(**options)
    hits = reload(reader)
    assert not all(hits)
    assert all(reader.holds(slot, "new") for slot in SLOTS if hits[slot])
    store(reader, "newest")
    assert all(reload(reader))


@pytest.mark.parametrize("neighbour_misses", ["the reader", "the writer"])
def test_a_neighbour_that_was_away_still_hears_of_two_servers(cluster, neighbour_misses):
    """The address leads the reader to one, and the writer to the other."""
    a, b, neighbour = (cluster.node("64MiB", "--fixed-address") for _ in range(3))
    proxy = cluster.enter_context(Proxy(a.address))
    options = {"ranks": 1, "slots": len(KEYS), "store": f"{proxy.address},{neighbour.address}"}
    store(reader := cluster.replica(**options), "old")
    neighbour.kill()
    proxy.target = b.address
    if neighbour_misses == "the reader":
        neighbour.start()
        reload(reader)
    writer = cluster.replica(**options, ready=False)
    if neighbour_misses == "the writer":
        eventually(lambda: Reason.ABSENT in writer.run("lookup", KEYS).reasons)
        neighbour.start()
    store(writer.wait_ready(), "new")
    eventually(lambda: all(reload(reader)) and all(reader.holds(slot, "new") for slot in SLOTS))


def test_a_link_that_breaks_after_a_restart_costs_no_block(cluster):
    node, other = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    options = {"ranks": 2, "slots": len(KEYS), "store": f"{proxy.address},{other.address}"}
    replica = cluster.replica(**options)
    node.kill()
    node.start()
    store(replica, "kept")
    proxy.cut()
    assert all(reload(replica)) and all(reload(cluster.replica(**options)))


def visit(cluster, address, label=None):
    """A new replica, which knows nothing of the others, writes or reads one key and closes."""
    replica = cluster.replica(ranks=1, slots=1, store=address)
    replica.fill(0, label or "nothing")
    done = replica.run("offload" if label else "reload", [b"key"], [0])
    found = next((name for name in ("old", "new") if done.ok[0] and replica.holds(0, name)), None)
    replica.close()
    return found


@pytest.mark.slow
@pytest.mark.parametrize("meanwhile", ["runs", "is paused", "is down"])
def test_a_node_notices_a_move_that_nobody_is_left_to_tell_of(cluster, tmp_path, meanwhile):
    a, b = durable_node(cluster, tmp_path), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    assert visit(cluster, proxy.address, "old") == visit(cluster, proxy.address) == "old"
    leave, come_back = {"is paused": (a.pause, a.resume), "is down": (a.kill, a.start)}.get(
        meanwhile, (lambda: None, lambda: None)
    )
    leave()
    move(proxy, b)
    assert visit(cluster, proxy.address, "new") == "new"
    move(proxy, a)
    come_back()
    assert visit(cluster, proxy.address) is None
    assert visit(cluster, proxy.address, "new") == visit(cluster, proxy.address) == "new"


@pytest.mark.slow
def test_a_short_pause_or_restart_behind_a_proxy_loses_no_plain_key(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    proxy = cluster.enter_context(Proxy(node.address))
    assert visit(cluster, proxy.address, "old") == "old"
    node.pause()
    time.sleep(TERM_S / 2)
    node.resume()
    time.sleep(SUSPECT_S)
    restart(node)
    assert visit(cluster, proxy.address) == "old"


@pytest.mark.slow
def test_a_pause_of_five_seconds_behind_a_proxy_loses_no_plain_key(cluster):
    node = cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    assert visit(cluster, proxy.address, "old") == "old"
    node.pause()
    time.sleep(5)
    node.resume()
    time.sleep(TERM_S)
    assert visit(cluster, proxy.address) == "old"


@pytest.mark.slow
@pytest.mark.parametrize(("away", "away_s"), [("paused", 9.5), ("down", 7)])
def test_under_ten_seconds_away_behind_a_proxy_lose_no_plain_key(cluster, tmp_path, away, away_s):
    node = durable_node(cluster, tmp_path)
    proxy = cluster.enter_context(Proxy(node.address))
    assert visit(cluster, proxy.address, "old") == "old"
    node.pause() if away == "paused" else node.kill()
    time.sleep(away_s)
    node.resume() if away == "paused" else node.start()
    time.sleep(2 * SUSPECT_S)
    assert visit(cluster, proxy.address) == "old"


@pytest.mark.slow
@pytest.mark.parametrize("durable", [False, True])
def test_a_node_that_is_back_empty_at_once_waits_for_no_term(cluster, tmp_path, durable):
    node = durable_node(cluster, tmp_path) if durable else cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    replica = cluster.replica(ranks=1, slots=len(KEYS), store=proxy.address)
    node.kill()
    for path in tmp_path.iterdir():
        path.unlink()
    node.start()
    eventually(lambda: all(replica.run("offload", KEYS, SLOTS).ok), RECOVERY_S)


@pytest.mark.slow
@pytest.mark.parametrize("moved", [False, True])
def test_plain_keys_from_before_terms_are_kept_only_on_the_operators_word(cluster, tmp_path, moved):
    """With --fixed-address a node names its plain keys as release 0.2 did."""
    node = cluster.node("1MiB", "--data-dir", tmp_path, "--fixed-address")
    cluster.callback(remove_files_of, node.address)
    proxy = cluster.enter_context(Proxy(node.address))
    assert visit(cluster, proxy.address, "old") == "old"
    node.kill()
    header = json.loads((tmp_path / "kvpact.json").read_text()) | {"kvpact_data_version": 2}
    del header["first_stamps"], header["fixed_address"]
    put_header(tmp_path, text := json.dumps(header).encode())
    witness = witness_of(node.address)
    unseal(witness, text)
    if moved:
        node.command.remove("--fixed-address")
        move(proxy, cluster.node())
        assert visit(cluster, proxy.address, "new") == "new"
        move(proxy, node)
    node.start()
    assert visit(cluster, proxy.address) == (None if moved else "old")


def test_an_address_that_came_after_a_directory_of_0_2_was_made_counts_as_moved(
    tmp_path, monkeypatch
):
    now = round(100 * time.monotonic())  # as the kernel stamps an address
    monkeypatch.setattr(directory, "first_stamps", lambda _: [now - 500, now + 500])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        directory.DataDirectory(tmp_path, 4096, listener).close()
        header = json.loads((tmp_path / "kvpact.json").read_text()) | {"kvpact_data_version": 2}
        put_header(tmp_path, text := json.dumps(header).encode())
        witness = witness_path(listener)
        unseal(witness, text)
        with directory.DataDirectory(tmp_path, 4096, listener) as opened:
            witness.unlink()
            assert opened.resumed and opened.first_stamps == [now - 500]


def test_a_link_that_outlives_a_move_gets_no_replaced_write_and_is_closed(cluster):
    a, b = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    reader = cluster.replica(ranks=1, slots=1, store=proxy.address)
    assert visit(cluster, proxy.address, "old") == "old"
    assert reader.run("reload", [b"key"], [0]).ok == (True,)
    proxy.target = b.address
    assert visit(cluster, proxy.address, "new") == "new"

    def hits():
        ok = reader.run("reload", [b"key"], [0]).ok[0]
        assert not ok or reader.holds(0, "new")
        return ok

    eventually(hits, 10)  # so it has dialled again


def test_placed_keys_need_no_term(cluster):
    node = cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    replica = cluster.replica(ranks=1, slots=1, store=proxy.address)
    keys = replica.run("match", [b"hash"]).keys
    assert all(replica.run("offload", keys, [0]).ok + replica.run("offload", [b"key"], [0]).ok)
    node.pause()
    time.sleep(TERM_S)
    node.resume()
    eventually(lambda: all(replica.run("reload", keys, [0]).ok))
    assert not any(replica.run("reload", [b"key"], [0]).ok)


def test_a_node_that_cannot_dial_its_address_takes_no_plain_key(cluster):
    node = cluster.node()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        greeting = ExecutorGreeting(
            Serial(bytes(16), 1), address=address, network=own_network()
        ).encode()
        with RawClient(node.address, greeting=greeting) as client:
            time.sleep(1.5 * TERM_S)
            client.put(block_id("a"), b"plain")
            assert client.last.codes == bytes([codes.NODE_UNHEALTHY])
            placed = client.ask(Lookup(1, PLACED_IN_LIST, block_id("a"), False))
            assert placed.codes == bytes([codes.ABSENT])


@pytest.mark.slow
def test_a_break_behind_a_proxy_for_under_ten_seconds_loses_no_plain_key(cluster):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    assert visit(cluster, proxy.address, "old") == "old"
    proxy.swallowing = True
    time.sleep(9.5)
    proxy.swallowing = False
    assert visit(cluster, proxy.address) == "old"


def test_a_floating_ip_that_was_away_starts_empty(own_network, tmp_path):
    """It runs `float_an_ip` in a network of its own."""
    script = f"import test_address_moves as t; t.float_an_ip({str(tmp_path)!r})"
    folders = os.pathsep.join(map(str, Path(__file__).parents[:2]))
    env = os.environ | {"PYTHONPATH": folders, "KVPACT_SECRET": "secret"}
    subprocess.run(["unshare", "-rn", sys.executable, "-c", script], env=env, check=True)


def float_an_ip(folder):
    def ip(command):
        subprocess.run(["ip", *command.split()], check=True)

    def float_away_and_back():
        ip("address delete 192.0.2.1/32 dev lo")
        time.sleep(0.05)
        ip("address add 192.0.2.1/32 dev lo")

    ip("link set lo up")
    ip("address add 192.0.2.1/32 dev lo")
    port = os.getpid() % 10_000 + 20_000  # names files in /dev/shm, which other networks share
    address = f"192.0.2.1:{port}"
    with Cluster() as cluster:
        node = cluster.add_node("64MiB", "--data-dir", folder, address=f"0.0.0.0:{port}")
        cluster.callback(remove_files_of, node.address)
        node.start()
        for leave, come_back in ((node.pause, node.resume), (node.kill, node.start)):
            for moved, found in ((False, "old"), (True, None)):
                assert visit(cluster, address, "old") == "old"
                leave()
                float_away_and_back() if moved else ip("address replace 192.0.2.1/32 dev lo")
                come_back()
                assert visit(cluster, address) == found


@pytest.mark.slow
def test_a_node_that_is_given_a_fixed_address_inherits_no_term(cluster):
    proxy = cluster.enter_context(Proxy((node := cluster.node()).address))
    assert visit(cluster, proxy.address, "old") == "old"
    node.command.append("--fixed-address")
    restart(node)
    assert visit(cluster, proxy.address, "new") == "new"
    node.pause()
    time.sleep(TERM_S)
    node.resume()
    assert visit(cluster, proxy.address) == "new"
