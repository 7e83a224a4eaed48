"""What executors tell the nodes of a fixed list: the date, and which generations are retired."""

import os
import random
import signal
import time

import pytest
from cluster import eventually
from durable import remove_files_of, restart
from proxy import Proxy
from raw import RawClient, block_id

from kvpact import codes
from kvpact.identity import generation_id
from kvpact.linux import own_network
from kvpact.timing import TERM_S
from kvpact.wire.store_messages import (
    RETIRED_A_PAGE,
    AskState,
    Displaced,
    ExecutorGreeting,
    Retire,
    Retired,
    Serial,
)

A = block_id("a")


def is_retired(node, generation):
    with RawClient(node.address) as client:
        client.put(A, b"old", generation=generation)
        return client.last.codes == bytes([codes.RETIRED])


def lose_all_files(node):
    node.kill()
    remove_files_of(node.address)
    node.start()


@pytest.mark.parametrize("lost", [1, 3])
def test_nodes_that_have_lost_their_files_take_no_retired_generation(cluster, lost):
    nodes = [cluster.node() for _ in range(4)]
    for node in nodes:
        with RawClient(node.address) as client:
            client.ask(Retire(1, generation_id("old")))
    for node in nodes[:lost]:
        lose_all_files(node)
    straggler = cluster.replica(ranks=1, slots=64, generation="old")
    assert not any(straggler.run("offload", [b"%d" % n for n in range(64)], range(64)).ok)
    assert all(is_retired(node, generation_id("old")) for node in nodes)


def test_an_executor_gives_a_lone_node_its_long_list_of_retirements_back(cluster):
    node, rng = cluster.node(), random.Random(0)
    generations = [rng.randbytes(16) for _ in range(2 * RETIRED_A_PAGE + 1)]
    with RawClient(node.address) as client:
        for at in range(0, len(generations), RETIRED_A_PAGE):
            client.send(Retired(b"".join(generations[at : at + RETIRED_A_PAGE])))
        retired_sum = client.ask(AskState(1, time.time())).state.retired_sum
    replica = cluster.replica(ranks=1)
    for _ in range(3):  # each is a round trip, as each page is
        assert all(replica.run("offload", [b"key"], [0]).ok)
    lose_all_files(node)
    eventually(lambda: all(replica.run("offload", [b"key"], [0]).ok))
    with RawClient(node.address) as client:
        assert client.ask(AskState(1, time.time())).state.retired_sum == retired_sum
    assert is_retired(node, generations[-1])


@pytest.mark.slow
def test_a_date_that_shows_a_freeze_of_over_a_term_ends_it(cluster):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    cluster.replica(ranks=1, store=proxy.address).close()  # it has waited for the term
    greeting = ExecutorGreeting(Serial(bytes(16), 1), address=proxy.address, network=own_network())
    with RawClient(proxy.address, greeting=greeting.encode()) as client:
        client.store(A, b"old")
        for ahead_s, found in [(-60, b"old"), (2, b"old"), (2, b"old"), (3 + TERM_S, None)]:
            client.ask(AskState(1, time.time() + ahead_s))
            assert client.get(A, 3) == found


def test_news_from_during_a_freeze_covers_the_writes_just_before_it(cluster):
    with RawClient(cluster.node().address) as client:
        client.store(block_id("first"), b"one")
        time.sleep(0.2)
        client.store(A, b"old")
        thawed_s = client.ask(AskState(1, time.time() + 60)).state.clock_s
        client.ask(Displaced(1, thawed_s - 0.1))
        assert client.get(A, 3) is None


@pytest.mark.slow
def test_a_reply_that_waits_for_a_paused_rank_on_an_old_link_costs_no_block(cluster):
    node, neighbour = cluster.node(), cluster.node()
    late, keys = cluster.replica(ranks=1, slots=64), [b"%d" % n for n in range(64)]
    pid = late.ranks[0].stats().executor_pid
    cluster.callback(os.kill, pid, signal.SIGCONT)
    time.sleep(65)  # clocks may drift apart by seconds in this time
    cluster.replica(ranks=1).close()  # so the neighbour has just heard of the first server
    os.kill(pid, signal.SIGSTOP)
    restart(node)
    writer = cluster.replica(ranks=1, slots=64)
    neighbour.pause()
    os.kill(pid, signal.SIGCONT)
    late.run("lookup", keys, deadline_s=0.2)  # it dials the node, and asks the neighbour
    os.kill(pid, signal.SIGSTOP)
    neighbour.resume()
    eventually(lambda: all(writer.run("offload", keys, range(64)).ok))
    time.sleep(3)
    os.kill(pid, signal.SIGCONT)
    time.sleep(2)
    assert all(writer.run("lookup", keys).ok)
