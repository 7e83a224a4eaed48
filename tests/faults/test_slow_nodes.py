"""Which nodes a real replica blames when its work is late or cannot be sent."""

import errno
import math
import resource
import socket
import time
from unittest.mock import patch

import pytest
from cluster import eventually
from proxy import Proxy
from raw import RawClient, block_id, encode_frame
from writes import new_keys

from kvpact import Reason
from kvpact.net import same_user
from kvpact.net.links import OWN_SHORTAGE
from kvpact.net.loop import MAX_EVENTS
from kvpact.protocol.messages import Reach, Walk
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S


@pytest.mark.slow
@pytest.mark.cores(2)
def test_a_slow_node_is_out_of_use_until_it_is_fast_again(cluster):
    slow, *others = (cluster.node() for _ in range(3))
    proxy = cluster.enter_context(Proxy(slow.address))
    store = ",".join([proxy.address, *(node.address for node in others)])
    replica = cluster.replica(ranks=1, slice_bytes=64 << 10, store=store)
    [rank] = replica.ranks

    def work():
        replica.run("offload", new_keys(8), range(8))
        return rank.stats().nodes[proxy.address]

    proxy.piece_bytes, proxy.bytes_per_s = 10_000, 1e6
    eventually(lambda: work() == 0, 30)
    failed = slow.stats().failed_trials
    while slow.stats().failed_trials < failed + 2:  # though it answers every probe
        assert work() == 0
        time.sleep(0.05)
    proxy.bytes_per_s = math.inf
    eventually(lambda: set(rank.stats().nodes.values()) == {1})


def test_an_executor_without_a_free_descriptor_blames_no_node(cluster):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(ranks=1, store=proxy.address)
    [rank] = replica.ranks
    pid = rank.stats().executor_pid
    _, most = limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)

    def is_shed():
        """If its link was idle for too short a time, the cut counts against the node."""
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        time.sleep(2 * NODE_SILENCE_S)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, most))
        proxy.cut()
        return replica.run("lookup", [b"key"]).reasons == (Reason.OVERLOADED,)

    eventually(is_shed, 30)
    for _ in range(4):
        time.sleep(OVERDUE_S)
        assert replica.run("match", [b"key"]).reasons == (Reason.OVERLOADED,)
        assert rank.stats().nodes[proxy.address] == 1
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    eventually(lambda: replica.run("lookup", [b"key"]).reasons == (Reason.ABSENT,))


def test_nor_if_it_has_none_left_to_ask_whose_process_the_node_is():
    shortage = OSError(errno.EMFILE, "Too many open files")
    with patch.object(same_user, "_user_at", side_effect=shortage), socket.socket() as sock:
        assert same_user.refuse_other_users(sock).reason.startswith(OWN_SHORTAGE)


@pytest.mark.slow
def test_a_node_that_is_behind_on_many_links_turns_walks_away_until_it_has_caught_up(cluster):
    node, walk = cluster.node(), Walk(1, block_id("a") * 256, b"next" * 256)
    flooders = [cluster.enter_context(RawClient(node.address)) for _ in range(2 * MAX_EVENTS)]
    walks = 0

    def flood():
        nonlocal walks
        walks += 4
        node.pause()
        for each in flooders:
            each.sock.sendall(encode_frame(walk) * walks)
        node.resume()
        return sum(each.receive(Reach).jammed for each in flooders for _ in range(walks))

    assert eventually(flood, 60) == node.stats().shed_walks
    flooders[0].sock.sendall(encode_frame(walk))
    assert not flooders[0].receive(Reach).jammed
