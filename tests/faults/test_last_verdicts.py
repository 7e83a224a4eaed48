"""An offload's verdict reaches its node although the whole replica has closed, or was killed."""

import os
import signal
import subprocess
import sys
import time

import pytest
from cluster import NAMESPACE, agreed, eventually, pause_after_its_vote, together_and_apart
from proxy import DOWN, UP, Proxy
from writes import keys_sent_unasked

from kvpact.executor.transfer.transfers import WINS_BEFORE_OFFERS
from kvpact.lifetime import STORE_OWNER
from kvpact.timing import RECOVERY_S, VERDICT_S

KEYS = [b"key"]
# It offloads the placed form of KEYS when it is told to, as after `keys_sent_unasked`.
# Its end is whatever it is told next.
REPLICA = f"""
import sys
from kvpact import *
store, *ranks = sys.argv[1:]
namespace = Namespace({NAMESPACE.model!r}, {NAMESPACE.dtype!r})
options = dict(store=store, ranks=ranks, generation="g1", namespace=namespace)
executors = [Executor(HostPool(1, 4096), rank=rank, **options) for rank in range(len(ranks))]
for executor in executors:
    executor.wait_ready()
def on_all(kind, *arguments):
    return [call.result() for call in [getattr(e, kind)(*arguments) for e in executors]][0]
for n in range({WINS_BEFORE_OFFERS}):
    on_all("offload", n, on_all("match", n, [b"%d" % n]).keys, [0])
keys = on_all("match", 100, [b"key"]).keys
input("ready\\n")
offloads = [executor.offload(100, keys, [0]) for executor in executors]
exec(input())
"""


@pytest.fixture
def proxy(cluster):
    with Proxy(cluster.node().address) as proxy:
        yield proxy


@pytest.fixture
def reader(cluster, proxy):
    return reader_with_a_block(cluster, store=proxy.address)


def reader_with_a_block(cluster, **options):
    reader = cluster.replica(ranks=2, **options)
    reader.fill(0, "old")
    assert reader.run("offload", [b"old"], [0]).ok[0]
    return reader


def hears_that_it_failed(node, reader):
    """Only the verdict rids the node of a complete write. Its key is then free for the reader."""
    eventually(lambda: not node.stats().staged_writes, RECOVERY_S)
    eventually(lambda: reader.run("reload", [b"old"], [1]).ok[0])
    keys = reader.run("match", KEYS).keys
    assert reader.holds(1, "old") and not reader.run("reload", keys, [1]).ok[0]
    reader.fill(0, "own")
    assert reader.run("offload", keys, [0]).verdicts == ("stored",)
    return reader.run("reload", keys, [1]).ok[0] and reader.holds(1, "own")


def complete_a_write(cluster, proxy, offload):
    """The node has it all, and from then on hears nothing and says nothing. The offload must send
    its slices unasked."""
    node = cluster.nodes[0]
    before = node.stats().slices_in
    proxy.hold(DOWN)
    result = offload()
    eventually(lambda: node.stats().slices_in == before + 2)
    proxy.hold(UP, DOWN)
    assert node.stats().staged_writes == 1
    return result


def heal(proxy):
    """What was held is lost."""
    proxy.cut()
    proxy.release()


def start_replica(cluster, proxy):
    command = [sys.executable, "-c", REPLICA, proxy.address, *cluster.rank_addresses(2)]
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    cluster.enter_context(child)
    cluster.callback(child.kill)
    assert child.stdout.readline() == b"ready\n"
    complete_a_write(cluster, proxy, lambda: child.stdin.write(b"\n"))
    return child


@together_and_apart
def test_close_returns_at_once_and_frees_the_address_and_the_verdict_follows(
    cluster, proxy, reader, couriers
):
    writer = cluster.replica(ranks=2, store=proxy.address)
    keys = keys_sent_unasked(writer)
    offload = complete_a_write(cluster, proxy, lambda: writer.submit("offload", keys, [0]))
    assert not agreed(offload).ok[0]
    for rank in range(2):
        began_s = time.monotonic()
        writer.ranks[rank].close()
        assert time.monotonic() - began_s < VERDICT_S
    writer.ranks = [writer.open_rank(rank) for rank in range(2)]
    heal(proxy)
    writer.wait_ready()
    assert hears_that_it_failed(cluster.nodes[0], reader)
    assert couriers and [courier.wait(10) for courier in couriers] == [0] * len(couriers)


def test_a_courier_ends_with_the_program_that_owns_the_store(
    cluster, proxy, reader, couriers, monkeypatch
):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner:
        monkeypatch.setenv(STORE_OWNER, str(owner.pid))
        writer = cluster.replica(ranks=2, store=proxy.address)
        keys = keys_sent_unasked(writer)
        agreed(complete_a_write(cluster, proxy, lambda: writer.submit("offload", keys, [0])))
        writer.close()
        assert couriers[0].poll() is None
    assert couriers[0].wait(10) == 0


@together_and_apart
def test_a_replica_whose_ranks_are_all_killed_leaves_no_write_in_doubt(cluster, proxy, reader):
    child = start_replica(cluster, proxy)
    child.kill()
    child.communicate(timeout=5)  # nothing that it leaves holds its output open
    time.sleep(0.3)
    heal(proxy)
    assert hears_that_it_failed(cluster.nodes[0], reader)


@pytest.mark.parametrize("end", ["[executor.close() for executor in executors]", "pass"])
@together_and_apart
def test_a_ranks_exit_waits_for_the_verdict_since_its_container_would_end_too(
    cluster, proxy, reader, end
):
    child = start_replica(cluster, proxy)
    child.stdin.write(end.encode() + b"\n")
    with pytest.raises(subprocess.TimeoutExpired):
        child.wait(3)
    heal(proxy)
    assert child.wait(5) == 0
    assert cluster.nodes[0].stats().staged_writes == 0 and hears_that_it_failed(
        cluster.nodes[0], reader
    )


def test_ranks_that_all_close_undecided_leave_no_write_in_doubt(cluster, proxy, reader):
    writer, node = (
        cluster.replica(ranks=2, store=proxy.address, peer_timeout_s=60),
        cluster.nodes[0],
    )
    leader, follower = writer.ranks
    keys = writer.run("match", KEYS).keys
    calls = [leader.offload(1, keys, [0])]
    eventually(lambda: node.stats().slices_in == 3)
    pause_after_its_vote(leader)  # `close` ends it
    calls.append(follower.offload(1, keys, [0]))
    eventually(lambda: node.stats().slices_in == 4)
    writer.close()
    assert calls[0].result().undecided
    assert hears_that_it_failed(cluster.nodes[0], reader)


def test_a_node_that_restarts_remembers_which_ranks_have_ended_undecided(cluster, tmp_path):
    node = cluster.node("1MiB", "--data-dir", tmp_path)
    writer, reader = cluster.replica(2, peer_timeout_s=60), reader_with_a_block(cluster)
    keys = writer.run("match", KEYS).keys
    leader, follower = writer.ranks
    for slices, executor in enumerate(writer.ranks, 3):
        call = executor.offload(1, keys, [0])
        eventually(lambda slices=slices: node.stats().slices_in == slices)
        pause_after_its_vote(executor)  # `close` ends it
    leader.close()
    eventually(lambda: any(tmp_path.glob("*abstentions*")))
    node.kill()
    node.start()
    follower.close()
    assert call.result().undecided
    assert hears_that_it_failed(cluster.nodes[0], reader)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
@together_and_apart
def test_a_signal_to_every_process_of_a_unit_leaves_the_ranks_their_executors(cluster, number):
    replica = cluster.replica(ranks=2, peer_timeout_s=60)
    first = replica.ranks[0].offload(1, KEYS, [0], if_absent=True)
    if not cluster.together:  # a shared executor sends nothing until all its ranks have called
        eventually(lambda: cluster.nodes[0].stats().slices_in)
    for executor in replica.ranks:
        os.killpg(os.getpgid(executor.stats().executor_pid), number)
    assert agreed([first, replica.ranks[1].offload(1, KEYS, [0], if_absent=True)]).ok[0]
    assert not any(executor.stats().executor_restarts for executor in replica.ranks)
