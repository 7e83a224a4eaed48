"""The ranks of one machine share an executor process, which outlasts the loss of any part."""

import asyncio
import os
import random
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import suppress

import psutil
import pytest
from cluster import NAMESPACE, agreed, eventually, pause_keeper, together
from proxy import DOWN, Proxy
from writes import new_keys

from kvpact import Namespace, ReplicaError
from kvpact.aio import AsyncExecutor
from kvpact.client.descriptors import Locker, leaves_last
from kvpact.executor.keeper import meeting
from kvpact.ipc.channel import EXECUTOR_PID
from kvpact.linux import memfd_create
from kvpact.timing import SUSPECT_S, VERDICT_S

pytestmark = together
RANK = """
import sys
from kvpact import *
store, ranks, rank = sys.argv[1:]
executor = Executor(HostPool(16, 4096), store=store, ranks=ranks, rank=int(rank), generation="g1",
                    namespace=Namespace("test-model", "bfloat16"))
while not executor.stats().executor_pid:
    executor.poll(0.01)
print(flush=True)
sys.stdin.read()
executor.close()
"""


def executor_of(*ranks):
    """Once they are ready, and all have the same."""

    def common():
        seen = {(stats.ready, stats.executor_pid) for stats in [rank.stats() for rank in ranks]}
        return len(seen) == 1 and all(one := seen.pop()) and is_alive(one[1]) and one[1]

    return eventually(common)


def keeper_of(rank):
    return rank._calls._process._keeper.pid


def is_alive(pid):
    """A process that ends gives up its memory, then its descriptors, and only then is a zombie."""
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).memory_info().vms > 0
    return False


def round_trip(replica):
    replica.fill(0, label := os.urandom(8))
    keys = replica.run("offload", new_keys(1), [0]).exact_keys
    assert replica.run("reload", keys, [1]).ok == (True,) and replica.holds(1, label)


def reopen(replica, rank, **options):
    replica.ranks[rank].close()
    replica.ranks[rank] = replica.open_rank(rank, **options)


def first_rank_apart(cluster, **options):
    """A replica whose rank 0 is another process, and has the acting keeper."""
    replica = cluster.replica(3)
    replica.close()
    command = [sys.executable, "-c", RANK, cluster.store, ",".join(replica.addresses), "0"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    first = cluster.enter_context(subprocess.Popen(command, **pipes, **options))
    cluster.callback(first.kill)
    first.stdout.readline()
    for rank in (1, 2):
        reopen(replica, rank)
    assert psutil.Process(executor_of(*replica.ranks[1:])).parent().ppid() == first.pid
    return replica, first


@pytest.mark.parametrize("machines", [1, 2, 4])
def test_each_machine_has_one_executor_and_no_scheduler_gets_a_thread(cluster, machines):
    threads = threading.active_count()
    replica = cluster.replica(4, machines=machines)
    round_trip(replica)
    stats = [rank.stats() for rank in replica.ranks]
    assert len({each.executor_pid for each in stats}) == machines
    assert not any(each.executor_restarts for each in stats)
    assert threading.active_count() <= threads


def test_ranks_with_other_slices_share_with_their_like(cluster):
    replica = cluster.replica(3, slice_bytes=[64, 128, 64])
    round_trip(replica)
    assert executor_of(*replica.ranks[::2]) != executor_of(replica.ranks[1])


@pytest.mark.parametrize(
    ("option", "word"),
    [
        ({"namespace": Namespace("other", NAMESPACE.dtype)}, "model"),
        ({"secret": "s" * 32}, "secret"),
    ],
)
def test_a_rank_that_disagrees_is_told_why(cluster, option, word):
    replica = cluster.replica(3)
    reopen(replica, 2, **option)
    with pytest.raises(ReplicaError, match=f"(?i){word}"):
        replica.ranks[2].wait_ready(20)
    reopen(replica, 2)
    round_trip(replica.wait_ready())


def test_ranks_restart_one_by_one_and_leave_no_process_or_descriptor(cluster):
    cluster.node()
    descriptors = psutil.Process().num_fds()
    replica, pids = cluster.replica(3), set()
    for rank in (0, 1, 2, 0):
        pids |= {executor_of(*replica.ranks), *map(keeper_of, replica.ranks)}
        round_trip(replica)
        reopen(replica, rank)
    assert not any(rank.stats().executor_restarts for rank in replica.ranks)
    replica.close()
    assert not any(map(is_alive, pids))
    for pool in replica.pools:
        pool.close()
    replica.ranks.clear()
    assert psutil.Process().num_fds() <= descriptors + len(replica.addresses)


FAULTS = {
    "the executor dies": lambda pid: os.kill(pid, signal.SIGKILL),
    "the executor freezes": lambda pid: os.kill(pid, signal.SIGSTOP),
    "both die": lambda pid: os.killpg(os.getpgid(pid), signal.SIGKILL),
    "both freeze": lambda pid: os.killpg(os.getpgid(pid), signal.SIGSTOP),
    "it dies, its keeper frozen": lambda pid: (
        os.kill(os.getpgid(pid), signal.SIGSTOP),
        os.kill(pid, signal.SIGKILL),
    ),
    "it freezes, its keeper dead": lambda pid: (
        os.kill(keeper := os.getpgid(pid), signal.SIGKILL),
        os.waitid(os.P_PID, keeper, os.WEXITED | os.WNOWAIT),  # or its exit would wake the orphan
        os.kill(pid, signal.SIGSTOP),
    ),
}


@pytest.mark.cores(2)
@pytest.mark.parametrize(
    ("fault", "machines"), [*((fault, 1) for fault in FAULTS), ("the executor freezes", 3)]
)
def test_calls_end_in_time_and_no_slot_is_touched_afterwards_when(cluster, fault, machines):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(3, store=proxy.address, machines=machines)
    replica.fill(0, "stored")
    keys = replica.run("offload", new_keys(1), [0]).exact_keys
    pid = executor_of(*(sharers := replica.ranks[::machines]))
    proxy.hold(DOWN)
    calls = replica.submit("reload", keys, [1])
    time.sleep(0.05)
    FAULTS[fault](pid)
    due_s = time.monotonic() + VERDICT_S
    proxy.release()  # so the slices wait for a frozen executor
    eventually(lambda: sum(call.done() for call in calls) == 3)  # every rank polls
    assert time.monotonic() < due_s and not is_alive(pid)
    assert not agreed(calls).undecided
    replica.fill(1, "reused")
    executor_of(*sharers)
    assert replica.holds(1, "reused")
    assert {rank.stats().executor_restarts for rank in sharers} == {1}
    round_trip(replica.wait_ready())


def assert_recovers_in_time(replica, pid):
    due_s = time.monotonic() + VERDICT_S
    calls = replica.submit("offload", new_keys(1), [0])
    eventually(lambda: sum(call.done() for call in calls) == len(calls))
    assert time.monotonic() < due_s and not is_alive(pid)
    assert not agreed(calls).undecided
    executor_of(*replica.ranks)
    round_trip(replica)


@pytest.mark.cores(4)  # each rank starts an interpreter within the time that is judged
@pytest.mark.parametrize("ranks", [1, 3])
def test_an_executor_that_freezes_after_all_keepers_have_died_is_replaced(cluster, ranks):
    replica = cluster.replica(ranks)
    pid = executor_of(*replica.ranks)
    for keeper in map(keeper_of, replica.ranks):
        os.kill(keeper, signal.SIGKILL)
        os.waitid(os.P_PID, keeper, os.WEXITED | os.WNOWAIT)
    round_trip(replica)
    os.kill(pid, signal.SIGSTOP)
    assert_recovers_in_time(replica, pid)


def test_a_revived_keeper_meets_the_others_though_its_surroundings_have_changed(cluster):
    replica = cluster.replica(3)
    pid = executor_of(*replica.ranks)
    for rank in replica.ranks:  # which changes the socket's name as a new install does
        rank._calls._process._launcher._environment["KVPACT_CHANGED"] = "1"
    os.killpg(os.getpgid(pid), signal.SIGKILL)

    def have_one_successor():
        pids = {rank.stats().executor_pid for rank in replica.ranks}
        return all(pids) and pid not in pids and len(pids) == 1

    eventually(have_one_successor, 20)


def freeze_with_no_keeper(rank):
    pid = executor_of(rank)
    os.kill(keeper := keeper_of(rank), signal.SIGKILL)
    os.waitid(os.P_PID, keeper, os.WEXITED | os.WNOWAIT)
    os.kill(pid, signal.SIGSTOP)


@pytest.mark.cores(2)
def test_an_awaited_call_ends_though_its_executor_freezes_with_no_keeper(cluster):
    async def look_up(rank):
        async with AsyncExecutor(rank) as executor:
            freeze_with_no_keeper(rank)
            call = asyncio.create_task(executor.lookup(new_keys(1)))
            return (await asyncio.wait([call], timeout=VERDICT_S))[0]

    assert asyncio.run(look_up(*cluster.replica(1).ranks))


def die_with_a_frozen_keeper(rank):
    pid = executor_of(rank)
    os.kill(keeper := keeper_of(rank), signal.SIGSTOP)
    os.waitid(os.P_PID, keeper, os.WSTOPPED | os.WNOWAIT)
    os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("fault", [freeze_with_no_keeper, die_with_a_frozen_keeper])
def test_an_idle_rank_that_only_waits_on_fileno_gets_a_new_executor(cluster, fault):
    (rank,) = cluster.replica(1).ranks
    pid, words = executor_of(rank), rank._calls.words  # `stats()` would itself replace it
    fault(rank)
    while words[EXECUTOR_PID] == pid:
        assert select.select([rank], [], [], 20)[0]
        rank.poll()
    eventually(lambda: not (rank.poll() or select.select([rank], [], [], 1.2 * SUSPECT_S)[0]))


@pytest.mark.cores(2)
def test_fileno_wakes_a_rank_whose_executor_freezes_with_no_keeper(cluster):
    (rank,) = cluster.replica(1).ranks
    freeze_with_no_keeper(rank)
    call, due_s = rank.lookup(None, new_keys(1)), time.monotonic() + VERDICT_S
    completions = []
    while not completions and select.select([rank], [], [], max(due_s - time.monotonic(), 0))[0]:
        completions = rank.poll()
    assert [completion.submission for completion in completions] == [call]


@pytest.mark.cores(2)
@pytest.mark.parametrize("fault", ["both die", "both freeze"])
def test_a_rank_whose_own_keeper_is_frozen_joins_the_next_executor_when(cluster, fault):
    replica = cluster.replica(3)
    pid = executor_of(*replica.ranks)
    os.kill(max(set(map(keeper_of, replica.ranks)) - {os.getpgid(pid)}), signal.SIGSTOP)
    FAULTS[fault](pid)
    assert_recovers_in_time(replica, pid)


@pytest.mark.cores(2)
def test_calls_end_in_time_when_the_executor_and_all_keepers_but_one_freeze(cluster):
    """K412: each of their ranks started an interpreter, for which busy cores leave no time."""
    replica = cluster.replica(8)
    pid = executor_of(*replica.ranks)
    for keeper in (frozen := sorted(set(map(keeper_of, replica.ranks)) - {os.getpgid(pid)})[1:]):
        os.kill(keeper, signal.SIGSTOP)
    FAULTS["both freeze"](pid)
    assert_recovers_in_time(replica, pid)
    assert set(map(keeper_of, replica.ranks)).issuperset(frozen)


@pytest.mark.cores(2)
@pytest.mark.parametrize("ranks", [1, 3])
def test_calls_end_in_time_when_the_executor_and_all_keepers_freeze(cluster, ranks):
    """K887."""
    replica = cluster.replica(ranks)
    pid = executor_of(*replica.ranks)
    for each in (*map(keeper_of, replica.ranks), pid):
        os.kill(each, signal.SIGSTOP)
    assert_recovers_in_time(replica, pid)


DEBUGGER = """import ctypes, sys
ptrace, seize, interrupt = ctypes.CDLL(None).ptrace, 0x4206, 0x4207
for pid in map(int, sys.argv[1:]):
    assert not (ptrace(seize, pid, None, None) or ptrace(interrupt, pid, None, None))
print("holding", flush=True)
sys.stdin.read()"""


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="K887")
def test_calls_end_in_time_when_a_debugger_holds_the_executor_and_its_keeper(cluster):
    replica = cluster.replica(1)
    pid = executor_of(*replica.ranks)
    [call] = replica.submit("match", new_keys(1), wait_s=60)
    command = [sys.executable, "-c", DEBUGGER, str(os.getpgid(pid)), str(pid)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as debugger:
        if not debugger.stdout.readline():
            pytest.skip("this machine allows no ptrace")
        call.result(3)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_keeper_is_needed_while_the_executor_is_well(cluster, number):
    replica = cluster.replica(3)
    pids = [executor_of(*replica.ranks), *map(keeper_of, replica.ranks)]
    for keeper in pids[1:]:
        os.kill(keeper, number)
    time.sleep(1.5 * SUSPECT_S)
    round_trip(replica)
    assert executor_of(*replica.ranks) == pids[0]
    replica.close()
    assert not any(map(is_alive, pids))


@pytest.mark.cores(1)
def test_a_machine_that_was_frozen_whole_keeps_its_executor(cluster):
    replica = cluster.replica(3)
    pid, keepers = executor_of(*replica.ranks), list(map(keeper_of, replica.ranks))
    for keeper in keepers:
        pause_keeper(keeper)
    os.kill(pid, signal.SIGSTOP)
    calls = replica.submit("offload", new_keys(1), [0])
    time.sleep(2 * SUSPECT_S)
    for each in (*keepers, pid):
        os.kill(each, signal.SIGCONT)
        time.sleep(0.05)
    assert agreed(calls).ok == (True,) and executor_of(*replica.ranks) == pid


@pytest.mark.cores(1)
def test_so_does_one_whose_rank_is_the_first_to_run_again(cluster):
    replica = cluster.replica(1)
    os.killpg(keeper := os.getpgid(pid := executor_of(*replica.ranks)), signal.SIGSTOP)
    time.sleep(2 * SUSPECT_S)
    assert not replica.ranks[0].stats().ready
    time.sleep(0.1)
    os.killpg(keeper, signal.SIGCONT)
    assert executor_of(*replica.ranks) == pid


def test_a_rank_closes_though_every_process_of_the_machine_is_frozen(cluster):
    replica = cluster.replica(3)
    pid = executor_of(*replica.ranks)
    standby = next(rank for rank in replica.ranks if keeper_of(rank) != os.getpgid(pid))
    for keeper in map(keeper_of, replica.ranks):
        pause_keeper(keeper)
    os.kill(pid, signal.SIGSTOP)
    replica.submit("reload", new_keys(1), [0])
    (done,) = standby.close()
    assert not done.undecided and not is_alive(pid)


@pytest.mark.parametrize("killed", ["the rank", "its process tree"])
def test_the_rank_that_started_the_executor_dies_while_the_others_make_no_call(cluster, killed):
    replica, first = first_rank_apart(cluster)
    tree = psutil.Process(first.pid).children(recursive=True)
    for process in (*tree, first) if killed == "its process tree" else (first,):
        process.kill()
    reopen(replica, 0)
    replica.ranks[0].wait_ready(20)
    round_trip(replica.wait_ready())
    eventually(lambda: not any(is_alive(process.pid) for process in tree))


def test_a_rank_that_has_left_has_its_output_held_open_by_nobody(cluster):
    _, first = first_rank_apart(cluster, stderr=subprocess.PIPE)
    first.communicate(timeout=20)
    assert first.returncode == 0


def test_the_executor_runs_on_the_cores_of_all_its_ranks(cluster):
    cores = sorted(os.sched_getaffinity(0))
    replica = cluster.replica(2, cpus=cores[:1])
    reopen(replica, 1, cpus=cores[-1:])
    assert os.sched_getaffinity(executor_of(*replica.ranks)) == {cores[0], cores[-1]}


def test_each_rank_has_its_own_metrics(cluster):
    replica = cluster.replica(2, metrics=0)
    round_trip(replica)
    for number, rank in enumerate(replica.ranks):
        with urllib.request.urlopen(f"http://{rank.metrics_address}/metrics") as page:
            lines = [line for line in page.read().decode().splitlines() if "kvpact_rank_" in line]
        samples = [line for line in lines if not line.startswith("#")]
        assert all(f'rank="{number}"' in line for line in samples)
        (count,) = (line for line in samples if 'seconds_count{kind="reload"' in line)
        assert count.endswith(" 1.0")


def meeting_name(replica):
    sockets = psutil.Process(executor_of(*replica.ranks)).net_connections("unix")
    return b"\0" + next(one.laddr for one in sockets if "kvpact-" in one.laddr)[1:].encode()


def as_nobody(cluster, act):
    """A socket that is another user's, as its peers see it."""
    sock = cluster.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
    os.seteuid(65534)
    try:
        act(sock)
    finally:
        os.seteuid(0)
    return sock


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second user")
def test_another_user_neither_joins_the_ranks_nor_gets_their_descriptors(cluster):
    replica = cluster.replica(2)
    name = meeting_name(replica)
    caller = as_nobody(cluster, lambda sock: sock.connect(name))
    assert select.select([caller], [], [], 10)[0] and caller.recv(16) == b""
    replica.close()
    squatter = as_nobody(cluster, lambda sock: (sock.bind(name), sock.listen()))
    for rank in (0, 1):
        reopen(replica, rank)
    round_trip(replica.wait_ready())
    with squatter.accept()[0] as link:
        assert socket.recv_fds(link, 16, 16)[:2] == (b"", [])
    assert meeting.bind(name) is None


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_ranks_agree_through_random_kills_of_executors_and_keepers(cluster, seed):
    rng, replica, stored = random.Random(seed), cluster.replica(4), {}
    for turn in range(12):
        pid = executor_of(*replica.ranks)
        replica.fill(0, turn)
        victims = rng.sample([pid, *map(keeper_of, replica.ranks)], rng.randint(0, 3))
        calls = [replica.submit("offload", new_keys(1), [0]) for _ in range(16)]
        time.sleep(rng.random() / 200)
        for victim in (*victims, pid):
            with suppress(ProcessLookupError):
                os.kill(victim, signal.SIGKILL)
        if rng.random() < 0.5:
            reopen(replica, rng.randrange(4))
        for done in map(agreed, calls):
            assert not done.undecided
            stored |= {key: turn for key in done.exact_keys if key}
    executor_of(*replica.ranks)
    round_trip(replica)
    for key, turn in stored.items():
        assert replica.run("reload", [key], [1]).ok == (True,) and replica.holds(1, turn)


def test_the_last_locker_with_a_file_knows_that_it_is(cluster):
    pairs = [socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for _ in range(3)]
    lockers = [Locker(*(cluster.enter_context(end).fileno() for end in pair)) for pair in pairs]
    assert lockers[0].get() is None
    old, new = memfd_create("old"), memfd_create("new")
    for locker in lockers:
        locker.put(old)
    lockers[2].put(new)
    held = [locker.get() for locker in lockers]
    for fd in (old, new, *held):
        cluster.callback(os.close, fd)
    assert os.path.sameopenfile(held[2], new)
    assert [leaves_last(fd) for fd in held] == [False, True, True]
