"""The keeper: it forks the executor, forks another if that one dies, and ends with its rank.

It exists so that the scheduler need not start a process while it serves requests.
"""

import logging
import mmap
import os
import signal
import sys
import time
from contextlib import suppress
from select import PIPE_BUF

from msgspec import msgpack

from kvpact import crashpoints, logs
from kvpact.client.process import Launcher, start_courier
from kvpact.executor.process import STOP_SIGNALS, Inheritance, serve
from kvpact.inherited import start_afresh
from kvpact.ipc import records
from kvpact.ipc.bells import EventBell, wait_readable
from kvpact.ipc.channel import HEARTBEAT_NS, STATE, Channel
from kvpact.ipc.failure import report_exit
from kvpact.ipc.shared import OWES_VERDICTS, Shared
from kvpact.net.loop import spare_the_collector
from kvpact.timing import HEARTBEAT_S, SUSPECT_S, SWEEP_S

# A supervisor sends these to every process of a unit or a job. They are meant for the rank, which
# needs its executor even to close.
IGNORED_SIGNALS = (*STOP_SIGNALS, signal.SIGUSR1, signal.SIGUSR2)

log = logging.getLogger(__name__)


def rank_lives(rank_pid: int, rank_fd: int) -> bool:
    # A child that the rank forks from C keeps the pipe open, so the pipe alone is not enough.
    return os.getppid() == rank_pid and not wait_readable((rank_fd,), 0)


def keep(
    channel: Channel, config: records.Config, fds: Inheritance, rank_pid: int, rank_fd: int
) -> None:
    """`rank_fd` is a pipe that only the rank holds open."""
    while rank_lives(rank_pid, rank_fd):
        started_ns = time.monotonic_ns()
        child_fd, held = os.pipe()  # readable once the executor has failed or ended
        child = os.fork()
        if not child:
            os._exit(run_executor(channel, config, fds, rank_fd, held))
        os.close(held)
        while not wait_readable((rank_fd, child_fd), SWEEP_S) and rank_lives(rank_pid, rank_fd):
            pass
        if wait_readable((rank_fd,), 0):  # the executor first learns its last verdicts
            wait_readable((child_fd,), SUSPECT_S)
        os.kill(child, signal.SIGKILL)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        last_words = os.read(child_fd, PIPE_BUF)
        os.close(child_fd)
        if not status:
            channel.words[STATE] = records.DOWN
            return
        channel.note_executor_death()
        if channel.words[HEARTBEAT_NS] < started_ns + SUSPECT_S * 1e9:  # it has failed to start
            report_exit(channel, 1 if last_words else status, last_words)
        if wait_readable((rank_fd,), (started_ns - time.monotonic_ns()) / 1e9 + HEARTBEAT_S):
            return
        log.warning("the executor process ended with status %d; starting another", status)


def run_executor(
    channel: Channel, config: records.Config, fds: Inheritance, rank_fd: int, keeper_fd: int
) -> int:
    try:
        crashpoints.listen()
        serve(channel, config, fds, rank_fd)
    except BaseException as error:
        log.exception("the executor process failed")
        logs.drain()  # first, since the keeper kills it once it has the cause
        cause = " ".join(f"{type(error).__name__}: {error}".split())
        os.write(keeper_fd, cause.encode(errors="replace")[:PIPE_BUF])
        return 1
    logs.drain()
    return 0


def main() -> None:
    for number in IGNORED_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    start_afresh()
    rank_pid, rank_fd, memory, request_bell, result_bell, *fds = map(int, sys.argv[1:])
    channel = Channel(
        memoryview(mmap.mmap(memory, 0)), EventBell(request_bell), EventBell(result_bell)
    )
    config = msgpack.decode(channel.config.get() or b"", type=records.Config)
    logs.log_to_stderr(f"rank {config.rank}", "WARNING")
    if not os.environ.get("KVPACT_LOG"):
        logging.getLogger("kvpact.identity").setLevel(logging.INFO)
    # A batch process does not preempt the scheduler that wakes it.
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    spare_the_collector()
    keep(channel, config, Inheritance(*fds), rank_pid, rank_fd)
    shared = Shared(memoryview(mmap.mmap(fds[0], 0)))
    if shared.words[OWES_VERDICTS] and not rank_lives(rank_pid, rank_fd):
        start_courier(fds[0], Launcher())
    logs.drain()
    os._exit(0)


if __name__ == "__main__":
    main()
