"""An address of a fixed list leads to server A, then B, then A again. A has missed B's writes."""

import os
import signal

import pytest
from cluster import eventually
from proxy import Proxy

from kvpact import Reason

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
    a, b = cluster.node(), cluster.node()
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
