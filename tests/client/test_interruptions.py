"""Signal handlers, cancels, forks and other threads, in the middle of a call."""

import asyncio
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cluster import eventually, pause_executor

import kvpact
from kvpact.aio import AsyncExecutor
from kvpact.client import process
from kvpact.ipc.channel import EXECUTOR_PID

SHIPPED = str(Path(kvpact.__file__).parent)


@contextmanager
def interrupted(step, handler):
    """Runs the handler at the step-th point where Python would: as a function begins, or as one in
    C returns. Gives a list, which is empty unless that point was reached."""
    steps, reached = itertools.count(), []

    def profile(frame, event, _):
        checks_signals = event in ("call", "c_return")
        if checks_signals and frame.f_code.co_filename.startswith(SHIPPED) and next(steps) == step:
            reached.append(step)
            handler()

    sys.setprofile(profile)
    try:
        yield reached
    finally:
        sys.setprofile(None)


def work(executor):
    calls = [executor.reload(None, [b"key"], [slot]) for slot in range(2)]
    calls[0].cancel()
    calls[0].result(10)
    while not calls[1].done():
        time.sleep(0.001)
    executor.poll()


def drained(executor):
    executor.poll(0.001)
    return not (executor.pool.in_use(range(2)) or any(executor.stats().queued_blocks.values()))


@pytest.mark.slow
def test_an_exception_at_any_point_of_a_call_does_no_lasting_damage(cluster):
    [executor] = cluster.replica(1).ranks

    def raise_it():
        raise KeyboardInterrupt

    for step in itertools.count():
        with suppress(KeyboardInterrupt), interrupted(step, raise_it) as reached:
            work(executor)
        eventually(lambda: drained(executor), 5)
        offload = executor.offload(None, [b"key", b"%d" % step], [0, 0], if_absent=True)
        assert all(offload.result(10).ok) and offload.result().verdicts[1] == "stored", step
        if not reached and step > 400:
            break


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_signal_handler_may_close_in_the_middle_of_a_call(cluster):
    for step in range(0, 240, 13):
        [executor] = cluster.replica(1).ranks
        pid, ended = executor.stats().executor_pid, []

        def close(executor=executor, pid=pid, ended=ended):
            executor.close()
            ended.append(not is_running(pid))

        with suppress(RuntimeError), interrupted(step, close):
            for _ in range(3):
                work(executor)
        assert ended == [True], step
        executor.close()
        assert not executor.pool.in_use(range(2))


def is_running(pid):
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] not in "ZX"
    return False


def test_no_close_returns_before_the_executor_has_ended(cluster):
    [executor] = cluster.replica(1).ranks
    pause_executor(pid := executor.stats().executor_pid)
    (first := threading.Thread(target=executor.close)).start()
    eventually(lambda: not executor._close.alive)
    executor.close()
    eventually(lambda: not is_running(pid), 0.3)  # the first would wait for a second
    first.join()


def test_calls_end_though_the_task_that_closes_is_cancelled(cluster):
    executor = cluster.replica(2, peer_timeout_s=60).ranks[0]

    async def serve(calls):
        async with AsyncExecutor(executor) as cache:
            calls.append(asyncio.create_task(cache.lookup([b"key"], label=1)))
            await asyncio.sleep(0)
            calls.append(cache)
            asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)

    async def main():
        calls = []
        await asyncio.wait([server := asyncio.create_task(serve(calls))])
        assert server.cancelled()
        assert not calls[1]._open
        assert (await calls[0]).ok == (False,)

    asyncio.new_event_loop().run_until_complete(main())


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_that_is_forked_as_the_keeper_starts_does_not_hold_close_up(cluster, monkeypatch):
    cluster.node()
    children, popen = [], subprocess.Popen

    def fork():
        if not (pid := os.fork()):
            time.sleep(30)
            os._exit(0)
        children.append(pid)

    def popen_during_a_fork(*args, **options):
        forker.start()
        forker.join(0.3)
        return popen(*args, **options)

    forker = threading.Thread(target=fork)
    monkeypatch.setattr(process.subprocess, "Popen", popen_during_a_fork)
    replica = cluster.replica(1)
    forker.join()
    try:
        replica.close()
        assert is_running(children[0])
    finally:
        os.kill(children[0], signal.SIGKILL)
        os.waitpid(children[0], 0)


def test_a_new_keeper_is_up_though_the_thread_that_starts_it_is_slow(cluster, monkeypatch):
    replica = cluster.replica(1)
    [executor], start = replica.ranks, process.ExecutorProcess._start_keeper
    done = threading.Event()

    def start_slowly(self):
        start(self)
        eventually(lambda: self.channel.words[EXECUTOR_PID] != pid)
        time.sleep(0.5)
        done.set()

    monkeypatch.setattr(process.ExecutorProcess, "_start_keeper", start_slowly)
    os.killpg(os.getpgid(pid := executor.stats().executor_pid), signal.SIGKILL)
    eventually(lambda: (executor.poll(), done.is_set())[1])
    time.sleep(0.1)
    eventually(lambda: all(replica.run("offload", [b"key"], [0]).ok))


def test_what_is_no_str_in_the_import_path_is_left_out(cluster, monkeypatch):
    monkeypatch.setattr(sys, "path", [*sys.path, Path("not a str"), b"nor this"])
    assert all(cluster.replica(1).run("offload", [b"key"], [0]).ok)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_that_is_forked_during_the_opening_does_not_keep_the_port(cluster):
    replica, address, children = cluster.replica(1), cluster.address(), []

    def exchange(own):
        if not (pid := os.fork()):
            time.sleep(30)
            os._exit(0)
        children.append(pid)
        return [own]

    try:
        replica.open_rank(0, ranks=None, exchange=exchange, listen=address).close()
        replica.open_rank(0, ranks=[address]).close()
    finally:
        os.kill(children[0], signal.SIGKILL)
        os.waitpid(children[0], 0)
