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

from msgspec import msgpack

from kvpact import crashpoints
from kvpact.executor.process import Inheritance, serve
from kvpact.ipc import records
from kvpact.ipc.bells import EventBell, wait_readable
from kvpact.ipc.channel import STATE, Channel
from kvpact.linux import pidfd_open
from kvpact.logs import log_to_stderr
from kvpact.wire.loop import spare_the_collector

RESTART_GAP_S = 0.2

log = logging.getLogger(__name__)


def keep(channel: Channel, config: records.Config, fds: Inheritance, rank_pid: int) -> None:
    rank_fd = pidfd_open(rank_pid)
    while os.getppid() == rank_pid:
        started_s = time.monotonic()
        child = os.fork()
        if not child:
            os._exit(run_executor(channel, config, fds, rank_fd))
        child_fd = pidfd_open(child)
        wait_readable((rank_fd, child_fd), None)
        os.kill(child, signal.SIGKILL)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        os.close(child_fd)
        if not status:
            channel.words[STATE] = records.DOWN
            return
        channel.note_executor_death()
        if wait_readable((rank_fd,), started_s + RESTART_GAP_S - time.monotonic()):
            return
        log.warning("the executor process ended with status %d; starting another", status)


def run_executor(channel: Channel, config: records.Config, fds: Inheritance, rank_fd: int) -> int:
    try:
        crashpoints.listen()
        serve(channel, config, fds, rank_fd)
    except BaseException:
        log.exception("the executor process failed")
        return 1
    return 0


def main() -> None:
    rank_pid, memory, request_bell, result_bell, *fds = map(int, sys.argv[1:])
    channel = Channel(
        memoryview(mmap.mmap(memory, 0)), EventBell(request_bell), EventBell(result_bell)
    )
    config = msgpack.decode(channel.config.get() or b"", type=records.Config)
    log_to_stderr(f"rank {config.rank}", "WARNING")
    if not os.environ.get("KVPACT_LOG"):
        logging.getLogger("kvpact.identity").setLevel(logging.INFO)
    # A batch process does not preempt the scheduler that wakes it.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    spare_the_collector()
    with suppress(ProcessLookupError):  # the rank has ended already
        keep(channel, config, Inheritance(*fds), rank_pid)
    os._exit(0)


if __name__ == "__main__":
    main()
