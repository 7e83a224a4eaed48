"""`match(wait_s=)` on nodes."""

from functools import partial

import pytest
from cluster import agreed, eventually
from waits import LONG_S, WaitingMatches, chain, is_open, store

from kvpact import Reason


@pytest.fixture
def open_replica(cluster):
    cluster.node(), cluster.node()
    return partial(cluster.replica, slice_bytes=64)


class TestOnNodes(WaitingMatches):
    pass


def test_it_outlasts_a_restart_of_the_store(cluster):
    node = cluster.node()
    writer, reader = cluster.replica(1), cluster.replica(1)
    waiting = reader.submit("match", hashes := chain("prompt", 10), wait_s=LONG_S)
    assert is_open(reader, waiting)
    node.kill()
    node.start()
    eventually(lambda: all(writer.run("offload", writer.run("match", hashes).keys, range(10)).ok))
    assert agreed(waiting).leading_hits == 10


def test_a_node_that_falls_silent_does_not_prolong_it(cluster):
    node, replica = cluster.node(), cluster.replica(1)
    store(replica, hashes := chain("prompt", 10), stop=4)
    waiting = replica.submit("match", hashes, wait_s=0.2)
    replica.run("match", hashes)
    node.pause()
    assert agreed(waiting).leading_hits == 4  # and none, if it had waited until it gave the node up


def test_hundreds_of_them_hold_up_no_other_call_and_all_end(open_replica):
    writer, reader = open_replica(2), open_replica(2)
    chains = [chain(f"prompt {number}", 4) for number in range(300)]
    waiting = [reader.submit("match", hashes, wait_s=LONG_S) for hashes in chains]
    store(reader, own := chain("own", 10))
    assert all(reader.run("reload", reader.run("match", own).keys, range(10)).ok)
    for hashes in chains[1:]:
        store(writer, hashes)
    assert {agreed(each).leading_hits for each in waiting[1:]} == {4}
    for executor in reader.ranks:
        (done,) = executor.switch_generation("g2")
        assert set(done.reasons) == {Reason.CANCELLED}


@pytest.mark.parametrize("absent", [0, 1])
def test_it_does_not_wait_for_a_rank_that_never_calls(cluster, absent):
    replica = cluster.replica(2, peer_timeout_s=0.2)
    done = replica.ranks[1 - absent].match(1, chain("prompt", 3), wait_s=LONG_S).result(20)
    assert set(done.reasons) == {Reason.PEER_LATE}
