"""Kinds of fault that users of other cache tiers report: wrong answers and disagreement.

test_recovery.py has the kinds that concern stalls, growth and recovery.
"""

import dataclasses
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import NAMESPACE, agreed, eventually, slice_of, together_and_apart
from durable import durable_node, flip, restart
from proxy import DOWN, UP, Proxy
from writes import new_keys

from kvpact import Executor, HostPool, Namespace, Pressure, Reason, Verdict, derive_key


def store(replica, key, label):
    """Returns the exact key."""
    replica.fill(0, label)
    done = replica.run("offload", [key], [0])
    assert done.verdicts == (Verdict.STORED,)
    return done.exact_keys[0]


def reloaded(replica, key):
    """A reload into slot 1, once the node answers."""

    def attempt():
        done = replica.run("reload", [key], [1])
        return done.reasons[0] in (None, Reason.ABSENT, Reason.CHECKSUM) and done

    return eventually(attempt)


@pytest.mark.slow
@together_and_apart
def test_ranks_agree_whatever_order_they_call_and_poll_in(cluster):
    replica, steps = cluster.replica(3, 64, peer_timeout_s=1), 30
    store(replica, b"held", "held")
    taken = [[] for _ in replica.ranks]
    for step in range(2, 2 + steps):
        calls = [
            ("offload", [b"%d" % step], [0]),
            ("reload", [b"held" if step % 2 else b"absent"], [step]),
            ("lookup", [b"held", b"absent"]),
        ]
        for rank, executor in enumerate(replica.ranks):
            for kind, *arguments in calls[rank:] + calls[:rank]:
                options = {"if_absent": True} if kind == "offload" else {}
                assert getattr(executor, kind)(step, *arguments, **options).accepted
            if rank == 0 or (rank == 1 and step % 7 == 0):
                taken[rank] += executor.poll()
        time.sleep(0.04)  # rank 2 goes longer than the peer timeout without a poll
    for executor, completions in zip(replica.ranks, taken, strict=True):
        while len(completions) < 3 * steps:
            completions += eventually(executor.poll)
        for done in completions:
            expected = {"offload": (True,), "reload": (done.op_id % 2 == 1,)}
            assert done.ok == expected.get(done.kind, (True, False))
        assert len({(done.kind, done.op_id) for done in completions}) == 3 * steps


@together_and_apart
def test_one_ranks_refusal_fails_the_operation_on_all(cluster):
    replica = cluster.replica(4, peer_timeout_s=60)
    replica.ranks[3].close()
    replica.ranks[3] = replica.open_rank(3, max_queued_blocks=1)
    eventually(lambda: replica.run("lookup", [b"a"]).reasons == (Reason.ABSENT,))
    replica.wait_ready()  # one rank's `absent` ends a lookup, even if another has refused it
    first = replica.submit("offload", [b"a"], [0])
    assert agreed(first[:3]).ok == (True,)  # rank 3 has not taken its completion
    second = replica.submit("offload", [b"b"], [1])
    assert [s.pressure for s in second] == [None, None, None, Pressure.QUEUE_FULL]
    assert agreed(second).verdicts == (Verdict.FAILED,)
    assert first[3].result(10).ok == (True,)
    assert replica.run("lookup", [b"a", b"b"]).ok == (True, False)
    store(replica, b"b", "b")


@pytest.mark.parametrize("stored_again", [False, True])
@pytest.mark.parametrize("exact", [False, True])
def test_an_eviction_between_two_ranks_reads_is_a_miss_on_both(cluster, stored_again, exact):
    node = cluster.node(2 * 4096)  # one block
    reader, writer = cluster.replica(2, peer_timeout_s=60), cluster.replica(2)
    first = store(writer, b"a", "first")
    keys = [first if exact else b"a"]
    early = reader.ranks[0].reload(1, keys, [0])
    eventually(lambda: reader.pools[0][0] == slice_of("first", 0, 4096))
    store(writer, b"b", "evicts it")
    if stored_again:
        store(writer, b"a", "second")
    assert node.stats().evicted
    assert agreed([early, reader.ranks[1].reload(1, keys, [0])]).verdicts == (Verdict.MISS,)


FAR_RANK = """
import sys
from kvpact import Executor, HostPool, Namespace
store, ranks, listen, model, dtype = sys.argv[1:]
pool = HostPool(2, 4096)
pool[0][:] = b"f" * 4096
with Executor(pool, store=store, ranks=ranks, listen=listen, rank=1, generation="g1",
              namespace=Namespace(model, dtype), peer_timeout_s=20) as executor:
    executor.wait_ready(30)
    stored = executor.offload(1, [b"a"], [0], if_absent=True).result(20)
    hit = executor.reload(1, [b"a"], [1]).result(20)
    print(*stored.verdicts, *hit.verdicts, pool[1] == pool[0], flush=True)
    print(executor.stats().executor_pid, flush=True)
    sys.stdin.read()
"""


def shared_files(*pids):
    lines = [line for pid in pids for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    return {tuple(line.split()[3:5]) for line in lines if line.split()[1] == "rw-s"}


def test_ranks_need_share_no_memory_file_or_address(cluster, tmp_path):
    """Rank 1 is another program at another address, reached only through proxies."""
    node, listens = cluster.node(), [cluster.address(), cluster.address()]
    proxies = [cluster.enter_context(Proxy(a, f"127.0.0.{2 + i}")) for i, a in enumerate(listens)]
    ranks = ",".join(proxy.address for proxy in proxies)
    command = [sys.executable, "-c", FAR_RANK, node.address, ranks, listens[1]]
    command += [NAMESPACE.model, NAMESPACE.dtype]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    options = {"store": node.address, "namespace": NAMESPACE, "generation": "g1"}
    pool = HostPool(2, 4096)
    pool[0][:] = b"n" * 4096
    with (
        subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)}, **pipes) as far,
        Executor(
            pool, rank=0, ranks=ranks, listen=listens[0], peer_timeout_s=20, **options
        ) as near,
    ):
        near.wait_ready(30)
        assert near.offload(1, [b"a"], [0], if_absent=True).result(20).ok == (True,)
        assert near.reload(1, [b"a"], [1]).result(20).ok == (True,) and pool[1] == pool[0]
        assert far.stdout.readline().split() == ["stored", "hit", "True"]
        theirs = shared_files(far.pid, int(far.stdout.readline()))
        ours = shared_files(os.getpid(), near.stats().executor_pid, node.process.pid)
        assert theirs and not theirs & ours


@pytest.mark.slow
@together_and_apart
def test_no_block_of_the_old_generation_is_served_after_a_switch(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    replica, unswitched = cluster.replica(2), cluster.replica(2)
    exact = store(replica, b"a", "old weights")
    eventually(lambda: node.stats().blocks == 1)
    node.pause()
    in_flight = replica.submit("reload", [b"a"], [1]) + replica.submit("offload", [b"b"], [0])
    assert all(submission.accepted for submission in in_flight)
    for executor in replica.ranks:
        completions = executor.switch_generation("g2")
        assert [(done.generation, done.ok) for done in completions] == [("g1", (False,))] * 2
    node.resume()
    for _ in range(2):
        assert reloaded(unswitched, b"a").ok == (True,)  # the old block is still there to leak
        assert reloaded(replica, b"a").ok == reloaded(replica, b"b").ok == (False,)
        assert replica.run("reload", [exact], [1]).ok == (False,)
        restart(node)


@pytest.mark.slow
def test_blocks_are_shared_only_under_an_equal_identity(cluster):
    exact = store(replica := cluster.replica(2), b"a", "x")
    others = [
        {"namespace": dataclasses.replace(NAMESPACE, **{field: "float16"})}
        for field in ("model", "dtype", "revision", "layout")
    ]
    others += [{"ranks": 1}, {"ranks": 1, "slice_bytes": 8192}, {"slice_bytes": [2048, 6144]}]
    for options in [*others, {}]:
        other = cluster.replica(**{"ranks": 2} | options)
        assert other.run("lookup", [b"a"]).reasons == (Reason.ABSENT if options else None,)
        assert other.run("reload", [exact], [0]).ok == (not options,)
        other.close()
    store(replica, derive_key(b"a", "adapter", "salt"), "x")
    variants = [("adapter", "salt"), ("other", "salt"), ("adapter", "other"), ("adapter",)]
    keys = [derive_key(b"a", *parts) for parts in variants]
    assert replica.run("lookup", keys).ok == (True, False, False, False)
    with pytest.raises(ValueError, match="unresolved"):
        Namespace("model", "auto")


def test_moving_bytes_between_fields_of_an_identity_makes_another(cluster):
    splits = [
        (Namespace("m", "fp8", "ab", "c"), "de", b"f"),
        (Namespace("mf", "p8", "ab", "c"), "de", b"f"),
        (Namespace("m", "fp8", "a", "bc"), "de", b"f"),
        (Namespace("m", "fp8", "ab", ""), "cde", b"f"),
        (Namespace("m", "fp8", "ab", "c"), "d", b"ef"),
    ]
    for namespace, generation, key in splits:
        replica = cluster.replica(1, namespace=namespace, generation=generation)
        keys = [key, derive_key(key, "ab", "c"), derive_key(key, "a", "bc")]
        assert replica.run("offload", keys, [0] * 3, if_absent=True).verdicts == ("stored",) * 3
        replica.close()
    assert cluster.nodes[0].stats().blocks == 3 * len(splits)


@pytest.mark.parametrize("kind", ["reload", pytest.param("offload", marks=pytest.mark.slow)])
def test_a_transfer_that_was_given_up_touches_no_reused_slot(cluster, kind):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(1, 3, 1 << 20, store=proxy.address)
    store(replica, b"a", "stored")
    replica.fill(2, "late")
    proxy.hold(DOWN if kind == "reload" else UP, after_bytes=300_000)
    assert replica.run(kind, [b"a" if kind == "reload" else b"late"], [2]).ok == (False,)
    assert proxy.held_bytes
    assert kind == "offload" or replica.pools[0][2][:1000] == replica.pools[0][0][:1000]
    replica.fill(2, "refilled")
    proxy.release()
    assert reloaded(replica, b"late").ok == (False,)
    assert reloaded(replica, b"a").ok == (True,) and replica.holds(1, "stored")
    assert replica.holds(2, "refilled")


@pytest.mark.parametrize("blocks", [8, 200])  # a short batch is copied, and a long one lent
@pytest.mark.parametrize("step", [1, 2])
def test_small_slices_that_were_given_up_are_never_served(cluster, blocks, step):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(1, 3 * blocks, 4096, store=proxy.address)
    keys, late_keys = new_keys(blocks), new_keys(blocks)
    sources, targets = range(0, step * blocks, step), range(2 * blocks, 3 * blocks)

    def fill(name):
        for slot in sources:
            replica.fill(slot, f"{name} {slot}")

    fill("stored")
    assert all(replica.run("offload", keys, sources).ok)
    fill("late")
    proxy.hold(UP, after_bytes=10_000)
    late = replica.ranks[0].offload(None, late_keys, sources, if_absent=True)
    eventually(lambda: proxy.held_bytes)
    late.cancel()
    assert not any(late.result(20).ok)
    fill("refilled")
    proxy.release()
    eventually(lambda: all(replica.run("reload", keys, targets).ok))
    assert all(map(replica.holds, targets, [f"stored {slot}" for slot in sources]))
    assert not any(replica.run("reload", late_keys, targets).ok)
    fill("again")
    eventually(lambda: all(replica.run("offload", late_keys, sources, if_absent=True).ok))
    assert all(replica.run("reload", late_keys, targets).ok)
    assert all(map(replica.holds, targets, [f"again {slot}" for slot in sources]))


@together_and_apart
def test_a_damaged_block_is_dropped_and_can_be_stored_again(cluster, tmp_path):
    durable_node(cluster, tmp_path)
    replica = cluster.replica(2)
    store(replica, b"a", "x")
    flip(tmp_path / "kvpact.blocks", 0)
    assert replica.run("lookup", [b"a"]).ok == (True,)
    assert replica.run("reload", [b"a"], [1]).ok == (False,)
    eventually(lambda: replica.run("lookup", [b"a"]).ok == (False,))
    assert replica.run("offload", [b"a"], [0], if_absent=True).verdicts == (Verdict.STORED,)
    assert replica.run("reload", [b"a"], [1]).ok == (True,) and replica.holds(1, "x")


@pytest.mark.parametrize("slice_bytes", [4096, 1 << 20])
@together_and_apart
def test_one_wrong_byte_is_a_miss_of_that_block_alone(cluster, tmp_path, slice_bytes):
    durable_node(cluster, tmp_path, 4 * slice_bytes)
    replica = cluster.replica(2, 3, slice_bytes)
    store(replica, b"a", "a")
    store(replica, b"b", "b")
    flip(tmp_path / "kvpact.blocks", 2 * slice_bytes - 1)  # the last byte of rank 1's slice
    done = replica.run("reload", [b"a", b"b"], [1, 2])
    assert (done.ok, done.reasons[0]) == ((False, True), Reason.CHECKSUM)
    assert replica.holds(2, "b")


def test_slices_on_both_sides_of_a_node_restart_are_no_write(cluster):
    """Each rank's slice is acknowledged, but by different lives of the node."""
    node = cluster.node()
    replica = cluster.replica(2, peer_timeout_s=60)
    early = replica.ranks[0].offload(100, [b"a"], [0], if_absent=True)
    eventually(lambda: node.stats().slices_in == 1)
    restart(node)
    eventually(lambda: replica.run("lookup", [b"a"]).reasons == (Reason.ABSENT,))
    eventually(lambda: all(e.stats().nodes == {node.address: 1} for e in replica.ranks))
    done = agreed([early, replica.ranks[1].offload(100, [b"a"], [0], if_absent=True)])
    assert done.reasons == (Reason.INCOMPLETE_WRITE,) and node.stats().slices_in == 1
    assert reloaded(replica, b"a").ok == (False,)


def test_a_restart_before_the_publish_loses_no_stored_write(cluster, tmp_path):
    node = durable_node(cluster, tmp_path / "data", env={"KVPACT_CRASH_DIR": str(tmp_path)})
    replica = cluster.replica(1)
    store(replica, b"b", "kept")
    eventually(lambda: node.stats().blocks == 1)
    (tmp_path / str(node.process.pid)).write_text("completed")
    node.process.send_signal(signal.SIGUSR1)
    node.stats()  # by now it has handled the signal
    exact = store(replica, b"a", "stored before the kill")
    assert node.process.wait(10) == -signal.SIGKILL
    restart(node)
    assert reloaded(replica, b"b").ok == (True,)
    for key in (exact, b"a"):
        assert reloaded(replica, key).ok == (True,) and replica.holds(1, "stored before the kill")
