"""A keeper whose rank is served by another keeper's executor."""

import logging
import os
import signal
import socket
from contextlib import suppress

from kvpact.client.descriptors import receive, send
from kvpact.executor.keeper.freezes import FreezeWatch
from kvpact.executor.keeper.rank import ADMITTED, ENDED, JOIN, KeptRank, tell
from kvpact.ipc.bells import wait_readable
from kvpact.ipc.channel import KEEPER_PID

log = logging.getLogger(__name__)


def stand_by(rank: KeptRank, link: socket.socket, acting_pid: int) -> None:
    """Returns once neither that keeper nor an executor of its holds anything of the rank."""
    rank.channel.words[KEEPER_PID] = acting_pid
    with suppress(ConnectionError):  # the link has closed, which is noticed below
        send(link, JOIN, rank.fds.numbers)
    watch, last_message, has_told = FreezeWatch(acting_pid, rank.channel), b"", False
    while True:
        if wait_readable([link.fileno()], watch.wait_s):
            with suppress(ConnectionResetError):  # which comes ahead of the unread messages
                if not (message := receive(link)[0]):
                    break
                last_message = message
        elif watch.is_frozen() and not wait_readable([link.fileno()], 0):
            # The link is open, so the group still exists, and no other can have its id.
            log.warning("the executor and its keeper do not run; replacing them")
            with suppress(ProcessLookupError):
                os.killpg(acting_pid, signal.SIGKILL)
            watch = FreezeWatch(acting_pid, rank.channel)
        elif not has_told and (has_told := rank.has_ended):
            tell(link, ENDED)
    rank.channel.words[KEEPER_PID] = 0
    if last_message == ADMITTED:
        rank.channel.note_executor_death()
