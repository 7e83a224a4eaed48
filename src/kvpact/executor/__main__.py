"""The life of a keeper, which each rank starts. See `keeper/__init__.py`."""

import logging
import mmap
import os
import signal
import socket
import sys
import time
from contextlib import suppress
from math import inf

from kvpact import logs
from kvpact.client.descriptors import Descriptors, leaves_last
from kvpact.client.process import Launcher, start_courier
from kvpact.executor.keeper import meeting
from kvpact.executor.keeper.acting import ActingKeeper
from kvpact.executor.keeper.rank import KeptRank
from kvpact.executor.keeper.standby import stand_by
from kvpact.executor.process import STOP_SIGNALS
from kvpact.inherited import start_afresh
from kvpact.ipc.failure import report_failure
from kvpact.ipc.shared import OWES_VERDICTS, Shared
from kvpact.net.loop import spare_the_collector
from kvpact.timing import SUSPECT_S, TICK_S

# A supervisor sends these to every process of a unit or a job. They are meant for the rank, which
# needs its executor even to close.
IGNORED_SIGNALS = (*STOP_SIGNALS, signal.SIGUSR1, signal.SIGUSR2)

log = logging.getLogger(__name__)


def keep(rank: KeptRank) -> None:
    """Sees to it that an executor serves the rank, until the rank leaves."""
    # Ranks that hold one memory must meet again, whatever has changed since their first keepers.
    if rank.channel.meeting.get() is None:
        with socket.socket(fileno=os.dup(rank.fds.listener)) as port:
            rank.channel.meeting.put(meeting.name_of(rank.config, port) or b"")
    name = rank.channel.meeting.get() or None
    taken_s = inf
    while not rank.is_leaving:
        if name is None or (listener := meeting.bind(name)):
            return ActingKeeper(rank, listener if name else None).run()
        try:
            link, acting_pid = meeting.call(name)
        except meeting.TakenError as error:
            taken_s = min(taken_s, time.monotonic())
            if time.monotonic() > taken_s + SUSPECT_S:
                cause = f"the socket at which this machine's ranks meet is taken: {error}"
                if (shared_fd := rank.fds.locker.get()) is None:
                    log.warning("this rank has an executor of its own, since %s", cause)
                    name = None
                else:  # another rank may hold the same memory, which two executors must not write
                    os.close(shared_fd)
                    report_failure(rank.channel, cause, final=False)
            time.sleep(TICK_S / 2)
        else:
            taken_s = inf
            with link:
                stand_by(rank, link, acting_pid)


def deliver_last_verdicts(rank: KeptRank) -> None:
    """For a rank that has ended without closing."""
    if (fd := rank.fds.locker.get()) is not None and leaves_last(fd):
        shared = Shared(memoryview(mmap.mmap(fd, 0)))
        if shared.words[OWES_VERDICTS]:
            start_courier(fd, Launcher())


def main() -> None:
    for number in IGNORED_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    start_afresh()
    rank_pid, *fds = map(int, sys.argv[1:])
    rank = KeptRank(Descriptors(*fds), set(), rank_pid)
    logs.log_to_stderr(f"rank {rank.config.rank}", "WARNING")
    if not os.environ.get("KVPACT_LOG"):
        logging.getLogger("kvpact.identity").setLevel(logging.INFO)
    # A batch process does not preempt the scheduler that wakes it.
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    spare_the_collector()
    keep(rank)
    if rank.has_ended:
        deliver_last_verdicts(rank)
    logs.drain()
    os._exit(0)


if __name__ == "__main__":
    main()
