"""Kinds of fault that users of other cache tiers report: stalls, growth and slow recovery."""

import contextlib
import gc
import socket
import sys
import threading
import time
from contextlib import suppress

import psutil
import pytest
from cluster import agreed, eventually, pause_executor, resume_executor, together_and_apart
from proxy import DOWN, UP, Proxy
from writes import new_keys

from kvpact import Verdict
from kvpact.net.address import split_address
from kvpact.node.index.index import MAX_TOMBSTONES

RECOVERY_S = 10  # promise 6
BLOCKS = 64
KEYS = [b"%d" % n for n in range(BLOCKS)]


def stores_all(replica):
    return all(replica.run("offload", new_keys(BLOCKS), [0] * BLOCKS).ok)


def keep_failing(replica, seconds):
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        assert not stores_all(replica)
        time.sleep(0.05)


@contextlib.contextmanager
def frozen(executors):
    pids = [executor.stats().executor_pid for executor in executors]
    for pid in pids:
        pause_executor(pid)
    try:
        yield
    finally:
        for pid in pids:
            resume_executor(pid)


@pytest.mark.slow
def test_a_frozen_writer_holds_up_no_other_replica(cluster):
    node = cluster.node()
    writer, other = cluster.replica(8, peer_timeout_s=60), cluster.replica(8)
    writer.fill(0, "frozen")
    other.fill(0, "other")
    stuck = [e.offload(1, [b"a"], [0], if_absent=True) for e in writer.ranks[:7]]
    eventually(lambda: node.stats().slices_in == 7)
    with frozen(writer.ranks):
        assert other.run("offload", [b"a"], [0], if_absent=True).verdicts == (Verdict.STORED,)
        assert other.run("reload", [b"a"], [1]).ok == (True,) and other.holds(1, "other")
        assert node.stats().staged_writes == 1  # it did not wait for the frozen write to expire
    stuck[0].cancel()
    assert agreed(stuck).ok == (False,)
    assert other.run("reload", [b"a"], [2]).ok == (True,) and other.holds(2, "other")


def churn(replica, rounds):
    """Each round has 100 offloads of new keys: a fifth stored, the rest failed or refused."""
    for _ in range(rounds):
        batch = []
        for n in range(100):
            op_id = next(replica.ids)
            keys = [[b"%d %d %d" % (op_id, i, n % 5 and r) for i in range(4)] for r in range(2)]
            generation = "another" if n % 20 == 1 else None
            batch.append(
                [
                    replica.ranks[0].offload(op_id, keys[0], [0] * 4, if_absent=True),
                    replica.ranks[1].offload(
                        op_id, keys[1], [0] * 4, if_absent=True, generation=generation
                    ),
                ]
            )
        for submissions in batch:
            agreed(submissions)


@pytest.mark.slow
@pytest.mark.timeout(600)
@together_and_apart
def test_memory_and_descriptors_do_not_grow_with_operations(cluster):
    node, replica = cluster.node("1MiB"), cluster.replica(2, slice_bytes=64)
    pids = [node.process.pid, *(executor.stats().executor_pid for executor in replica.ranks)]

    def usage():
        gc.collect()
        processes = [psutil.Process(pid) for pid in pids]
        return [(p.memory_info().rss, p.num_fds()) for p in processes], sys.getallocatedblocks()

    churn(replica, MAX_TOMBSTONES // 50)  # fills the largest bounded table
    before, objects = usage()
    churn(replica, 1000)
    after, objects_after = usage()
    stats = replica.ranks[1].stats()
    assert min(stats.verdicts["stored"], stats.verdicts["failed"]) > 100_000
    assert stats.refusals.total() > 10_000 and not stats.executor_restarts
    assert objects_after - objects < 1000
    for (rss, fds), (rss_after, fds_after) in zip(before, after, strict=True):
        assert rss_after - rss < 2 << 20 and fds_after <= fds  # 20 bytes an operation would show


@together_and_apart
def test_transfers_go_on_while_the_scheduler_holds_the_gil(cluster):
    threads = threading.active_count()
    replica = cluster.replica(2, 33, 1 << 20)
    assert threading.active_count() <= threads
    replica.fill(0, "x")
    assert all(replica.run("offload", KEYS[:16], [0] * 16).ok)
    tails = [(pool[slot][-16:], pool[0][-16:]) for pool in replica.pools for slot in range(1, 33)]
    cluster.callback(sys.setswitchinterval, sys.getswitchinterval())
    sys.setswitchinterval(1000)
    cluster.nodes[0].pause()
    reloads = [replica.submit("reload", [KEYS[n % 16]], [n]) for n in range(1, 33)]
    cluster.nodes[0].resume()
    deadline_s = time.monotonic() + 20
    while any(got != wanted for got, wanted in tails):  # never lets go of the GIL
        assert time.monotonic() < deadline_s
    assert all(agreed(submissions).ok == (True,) for submissions in reloads)


@pytest.mark.slow
@together_and_apart
def test_a_restarted_node_gets_a_ramp_and_no_backlog(cluster):
    node, other = cluster.node(), cluster.node()
    replicas = [cluster.replica(2) for _ in range(4)]

    def load():
        """One round at the full load: whether all of it was stored, and the node's share in slices.
        That is what the other node did not get."""
        before = other.stats().slices_in
        batch = [r.submit("offload", new_keys(BLOCKS), [0] * BLOCKS) for r in replicas * 4]
        stored = all([all(agreed(submissions).ok) for submissions in batch])  # noqa: C419
        return stored, 2 * BLOCKS * len(batch) - (other.stats().slices_in - before)

    assert load()[0]
    usual = node.stats()
    node.kill()
    end_s = time.monotonic() + 3
    while time.monotonic() < end_s:
        assert not load()[0]
    node.start()
    rounds, sent, deadline_s, healed = [], 0, time.monotonic() + RECOVERY_S, False
    while not healed:
        assert time.monotonic() < deadline_s
        healed, share = load()
        before, sent = sent, node.stats().slices_in
        rounds.append((sent - before) / share)
    assert max(rounds) <= 1.1
    assert 0 < next(filter(None, rounds)) < 1 / 2  # a ramp, not a step
    assert node.stats().connections <= usual.connections


@pytest.mark.slow
@pytest.mark.parametrize("cause", ["store link", "rank link", "leader"])
def test_offloads_resume_within_ten_seconds_of_a_heal(cluster, cause):
    node_proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(3, store=node_proxy.address)
    rank_proxy = cluster.enter_context(Proxy(replica.addresses[0]))
    replica.ranks[2].close()
    replica.ranks[2] = replica.open_rank(2, ranks=[rank_proxy.address, *replica.addresses[1:]])
    eventually(lambda: stores_all(replica))
    if cause == "leader":
        with frozen(replica.ranks[:1]):
            during = replica.submit("offload", [b"during"], [0])
            time.sleep(3.5)
    else:
        proxy = node_proxy if cause == "store link" else rank_proxy
        proxy.hold(UP, DOWN)
        during = replica.submit("offload", [b"during"], [0])
        time.sleep(3.5)
        proxy.release()
    eventually(lambda: stores_all(replica), RECOVERY_S)
    assert agreed(during).verdicts == (Verdict.FAILED,)


@pytest.mark.slow
def test_a_dial_that_hangs_does_not_delay_recovery(cluster):
    """The first packet is dropped, as it is at a listener whose queue is full."""
    node, replica = cluster.node(), cluster.replica(2)
    node.kill()
    target = split_address(node.address)
    with socket.create_server(target, backlog=0), socket.socket() as filler:
        filler.setblocking(False)
        filler.connect_ex(target)
        keep_failing(replica, 20)  # TCP's own next attempt is now over 10 s away
    node.start()
    eventually(lambda: stores_all(replica), RECOVERY_S)


@pytest.mark.slow
def test_a_handshake_that_hangs_does_not_delay_recovery(cluster):
    node = cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    replica = cluster.replica(2, store=proxy.address)
    proxy.swallowing = True
    node.kill()
    node.start()
    keep_failing(replica, 2)
    assert proxy.swallowed
    proxy.swallowing = False
    eventually(lambda: stores_all(replica), RECOVERY_S)


def test_a_paused_nodes_kernel_taking_more_slices_is_no_progress(cluster):
    replica = cluster.replica(1, slice_bytes=16 << 10)
    cluster.nodes[0].pause()
    (first,) = replica.submit("offload", [b"first"], [0])
    # 80 KiB every 0.2 s would keep resetting a timeout that counted bytes sent.
    for turn in range(8):
        replica.submit("offload", [b"%d-%d" % (turn, i) for i in range(5)], range(5))
        time.sleep(0.2)
    assert first.done() and first.result().ok == (False,)


def test_a_node_that_is_slow_to_greet_is_not_dialled_twice_at_once(cluster):
    with socket.create_server(("127.0.0.1", 0)) as mute:
        cluster.replica(ranks=1, store=f"127.0.0.1:{mute.getsockname()[1]}", ready=False)
        mute.settimeout(30)
        with mute.accept()[0] as first, mute.accept()[0]:
            first.setblocking(False)
            with suppress(ConnectionResetError):  # or else it ends in order
                while first.recv(4096):  # raises if the link is still open
                    pass
