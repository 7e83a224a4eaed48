"""The contract's rules for the scheduler's side."""

import os
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from cluster import NAMESPACE, agreed, eventually, together_and_apart

from kvpact import (
    Executor,
    GenerationError,
    HostPool,
    Namespace,
    Pressure,
    Reason,
    ReplicaError,
    Span,
    Verdict,
)
from kvpact.linux import memfd_create


def test_misuse_raises_and_changes_nothing(cluster):
    replica = cluster.replica(1, slots=4)
    (executor,) = replica.ranks
    sending, filling = (
        executor.offload(5, [b"a"], [0], if_absent=True),
        executor.reload(5, [b"b"], [1]),
    )
    offload = partial(executor.offload, if_absent=True)
    for call, arguments, error in [
        (offload, (5, [b"a"], [2]), "does not rise"),
        (offload, (6, [b"a"], [4]), "outside this pool"),
        (offload, (6, [b"a"], [-1]), "outside this pool"),
        (offload, (6, [b"a"], [1]), "in use"),
        (executor.reload, (6, [b"a"], [0]), "in use"),
        (executor.reload, (6, [b"a", b"b"], [2, 2]), "different slot"),
        (offload, (6, [b"a" * 65], [2]), "1 to 64 bytes"),
        (offload, (6, [b""], [2]), "1 to 64 bytes"),
        (offload, (6, ["a"], [2]), "not str"),
        (offload, (6, b"ab", [2, 3]), "sequence of keys"),
        (offload, (6, [b"a"], [2, 3]), "need 1 slots"),
        (partial(offload, generation=b"g"), (6, [b"a"], [2]), "not bytes"),
        (executor.lookup, (6, [b"a"] * 4097), "1 to 4096 keys"),
        (executor.lookup, (2**63, [b"a"]), "64-bit"),
        (executor.lookup, (-(2**63) - 1, [b"a"]), "64-bit"),
        (executor.offload, (6, [b"a"], [2]), r"needs if_absent=True.*derive_key\(key, version\)"),
    ]:
        with pytest.raises((ValueError, TypeError), match=error):
            call(*arguments)
    assert executor.offload(6, [b"c"], [0], if_absent=True).result(10).ok == (True,)
    sending.result(10), filling.result(10)
    assert executor.reload(6, [b"a", b"c"], [0, 1]).result(10).ok == (True, True)
    assert executor.poll() == []
    assert executor.stats().verdicts == {"stored": 2, "hit": 2, "miss": 1}
    with pytest.raises(TypeError, match="neither true nor false"):
        bool(Verdict.MISS)
    with pytest.raises(TypeError, match="one boolean for each block"):
        bool(executor.reload(7, [b"absent"], [0]).result(10).ok)


def test_fileno_is_readable_while_completions_wait(cluster):
    threads = threading.active_count()
    (executor,) = cluster.replica(1).ranks
    assert threading.active_count() == threads
    submissions = [executor.lookup(i, [b"a"]) for i in range(200)]
    submissions[-1].result(10)
    seen = []
    while len(seen) < 199:
        assert select.select([executor], [], [], 10)[0]
        seen += [completion.op_id for completion in executor.poll()]
    assert sorted(seen) == list(range(199))
    assert executor.poll() == []
    assert not select.select([executor], [], [], 0)[0]


@together_and_apart
def test_threads_wait_for_their_own_results(cluster):
    replica = cluster.replica(2, slots=8)

    def work(job):
        slot, executor = job
        return [
            executor.offload(None, [b"%d %d" % (slot, i)], [slot], label=i, if_absent=True).result(
                20
            )
            for i in range(30)
        ]

    jobs = [(slot, executor) for slot in range(4) for executor in replica.ranks]
    with ThreadPoolExecutor(len(jobs)) as threads:
        assert all(done.ok == (True,) for dones in threads.map(work, jobs) for done in dones)


@together_and_apart
def test_a_full_queue_refuses_and_the_peers_fail_the_operation(cluster):
    replica = cluster.replica(2, max_queued_blocks=2, peer_timeout_s=60)
    first = replica.submit("offload", [b"a", b"b"], [0, 1])
    assert all(first[0].result(10).ok)
    accepted, refused = replica.submit("offload", [b"c"], [2])
    assert (refused.accepted, refused.pressure) == (False, Pressure.QUEUE_FULL)
    assert refused.retry_after_s > 0 and refused.done()
    assert agreed([accepted, refused]).reasons == (Reason.PEER_REFUSED,)
    assert replica.ranks[1].stats().pressure == 1


@together_and_apart
def test_skipped_late_and_different_calls_fail_everywhere(cluster):
    replica = cluster.replica(2, peer_timeout_s=0.3)
    a, b = replica.ranks
    skipped = a.offload(1, [b"a"], [0], if_absent=True)
    assert agreed(
        [a.offload(2, [b"b"], [0], if_absent=True), b.offload(2, [b"b"], [0], if_absent=True)]
    ).ok == (True,)
    assert skipped.result(10).verdicts == (Verdict.FAILED,)
    assert a.offload(3, [b"c"], [0], if_absent=True).result(10).reasons == (Reason.PEER_LATE,)
    assert b.offload(3, [b"c"], [0], if_absent=True).result(10).ok == (False,)
    assert a.offload(4, [b"d", b"e"], [0, 1], if_absent=True).accepted
    assert b.offload(4, [b"d"], [0], if_absent=True).result(10).ok == (False,)
    assert [done.ok for done in a.poll(10)] == [(False, False)]
    assert not any(replica.run("lookup", [b"a", b"c", b"d", b"e"]).ok)


@together_and_apart
def test_cancel_ends_an_operation_that_a_peer_never_joins(cluster):
    a, _ = cluster.replica(2, peer_timeout_s=60).ranks
    submission = a.offload(1, [b"a"], [0], if_absent=True)
    with pytest.raises(TimeoutError):
        submission.result(0.1)
    submission.cancel()
    assert [done.reasons for done in a.poll(10)] == [(Reason.CANCELLED,)]


@together_and_apart
@pytest.mark.parametrize(("ranks", "name"), [(2, "g2"), (1, None)])
def test_a_switch_leaves_the_old_generation_for_good(cluster, ranks, name):
    replica = cluster.replica(ranks)
    assert replica.run("offload", [b"a"], [0]).ok == (True,)
    old = replica.submit("reload", [b"a"], [1])
    eventually(lambda: all(submission.done() for submission in old))
    for executor, submission in zip(replica.ranks, old, strict=True):
        assert [(d.ok, d.generation) for d in executor.switch_generation(name)] == [((True,), "g1")]
        with pytest.raises(GenerationError):
            submission.result()
    assert replica.run("reload", [b"a"], [1]).reasons == (Reason.ABSENT,)
    stale = replica.submit("offload", [b"a"], [0], generation="g1")
    assert {submission.pressure for submission in stale} == {Pressure.WRONG_GENERATION}
    assert replica.run("offload", [b"a"], [0]).ok == (True,)


def test_private_generations_are_not_shared(cluster):
    first, second = (cluster.replica(1, generation=None) for _ in range(2))
    assert first.run("offload", [b"a"], [0]).ok == (True,)
    assert first.run("lookup", [b"a"]).ok == (True,)
    assert second.run("lookup", [b"a"]).ok == (False,)


@together_and_apart
def test_every_signed_64_bit_id_is_taken(cluster):
    replica = cluster.replica(2)
    for op_id in (-(2**63), -(2**63) + 1, -1, 0, 2**63 - 1):
        keys = [b"%d" % op_id]
        done = agreed([e.offload(op_id, keys, [0], if_absent=True) for e in replica.ranks])
        assert (done.op_id, done.verdicts) == (op_id, (Verdict.STORED,))
        assert all(agreed([e.lookup(op_id, keys) for e in replica.ranks]).ok)


def test_cores_that_do_not_exist_are_refused_and_leave_the_port_free(cluster):
    replica = cluster.replica(1)
    replica.close()
    with pytest.raises(ValueError, match="cpus"):
        replica.open_rank(0, cpus=[100_000])
    replica.open_rank(0).close()


def test_a_wrapped_pool_of_spans_reads_what_a_plain_one_wrote(cluster):
    writer = cluster.replica(1, slice_bytes=700_000)
    writer.fill(0, "x")
    assert writer.run("offload", [b"a"], [0]).ok == (True,)
    file = memfd_create("engine")
    os.ftruncate(file, 3 * 700_000)
    pool = HostPool.wrap(file, 3, [Span(3 * 1000, 699_000, 699_000), Span(0, 1000, 1000)])
    os.close(file)
    options = {"store": cluster.store, "namespace": NAMESPACE, "generation": "g1"}
    with Executor(pool, rank=0, exchange=lambda own: [own], **options) as executor:
        executor.wait_ready()
        assert executor.reload(1, [b"a"], [1]).result(10).ok == (True,)
    assert b"".join(pool.views(1)) == writer.pools[0][0]
    assert not any(b"".join(pool.views(0) + pool.views(2)))


@together_and_apart
def test_strangers_are_turned_away_with_the_reason(cluster):
    replica = cluster.replica(2)
    replica.ranks[1].close()
    for options, reason in [
        ({"namespace": Namespace("other", "bfloat16")}, "another namespace"),
        ({"ranks": [replica.addresses[0], cluster.address()]}, "another replica"),
        ({"secret": "guess"}, "wrong secret"),
    ]:
        with replica.open_rank(1, **options) as stranger, pytest.raises(ReplicaError, match=reason):
            stranger.wait_ready(20)
    alias = replica.addresses[0].replace("127.0.0.1", "localhost")
    replica.ranks[1] = replica.open_rank(1, ranks=[alias, replica.addresses[1]])
    assert replica.wait_ready().run("offload", [b"a"], [0]).ok == (True,)


def test_wait_ready_names_what_is_missing(cluster):
    replica = cluster.replica(1, ready=False, store=cluster.address())
    eventually(lambda: replica.ranks[0].stats().epoch)
    with pytest.raises(TimeoutError, match=r"store node .* connection refused"):
        replica.ranks[0].wait_ready(1)
    assert replica.submit("lookup", [b"a"])[0].pressure is Pressure.STORE_UNHEALTHY


def test_wait_ready_waits_for_a_node_that_starts_a_moment_later(cluster):
    cluster.node()
    late = cluster.node()
    late.kill()
    replica = cluster.replica(1, ready=False)
    eventually(lambda: replica.ranks[0].stats().ready)
    starter = threading.Timer(0.3, late.start)
    starter.start()
    replica.wait_ready()
    starter.join()
    assert all(replica.run("offload", [b"%d" % i for i in range(64)], [0] * 64).ok)


def test_a_rank_waits_a_moment_for_the_port_that_its_last_run_still_holds(cluster):
    replica = cluster.replica(1)
    replica.ranks[0].close()
    host, port = replica.addresses[0].rsplit(":", 1)
    holder = socket.create_server((host, int(port)))
    threading.Timer(0.2, holder.close).start()
    replica.ranks[0] = replica.open_rank(0)
    replica.wait_ready()


def test_a_wait_that_no_float_can_hold_is_a_long_one(cluster):
    [executor] = cluster.replica(1).ranks
    offload = executor.offload(1, [b"a"], [0], if_absent=True, deadline_s=10**400)
    assert offload.result(10**400).ok == (True,)


@pytest.mark.parametrize("blocks", [0, 2**62, 2**64])
def test_a_queue_of_an_impossible_size_is_an_error(cluster, blocks):
    with pytest.raises(ValueError, match="max_queued_blocks"):
        cluster.replica(1, max_queued_blocks=blocks)
