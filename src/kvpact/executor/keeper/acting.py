"""The keeper that forks the executor.

An executor serves a fixed set of ranks. Whether it dies or freezes, or a rank comes or goes, the
same follows: it ends, the ranks that leave are released, and another is forked for the rest.
"""

import logging
import mmap
import os
import select
import signal
import socket
import time
from contextlib import ExitStack, suppress
from math import inf

from kvpact import crashpoints, logs
from kvpact.client.descriptors import Descriptors, receive
from kvpact.executor.keeper.freezes import FreezeWatch
from kvpact.executor.keeper.meeting import own_users_process
from kvpact.executor.keeper.rank import ADMITTED, ENDED, JOIN, RELEASED, KeptRank, tell
from kvpact.executor.process import serve
from kvpact.ipc import records
from kvpact.ipc.channel import HEARTBEAT_NS, STATE
from kvpact.ipc.failure import report_exit
from kvpact.ipc.shared import JOINED_NS, OWES_VERDICTS, SHARED_BYTES, Shared
from kvpact.memory import memory_file
from kvpact.timing import HEARTBEAT_S, SUSPECT_S, TICK_S

GATHER_S = TICK_S  # keepers that come together cost one fork, and not one each

log = logging.getLogger(__name__)


class ActingKeeper:
    def __init__(self, own: KeptRank, listener: socket.socket | None) -> None:
        """With no `listener` it serves only its own rank."""
        self._own, self._listener = own, listener
        self._guests: dict[socket.socket, KeptRank] = {}
        self._talking: dict[int, socket.socket] = {}  # the links that may bring more, by number
        self._executor: _Child | None = None
        self._fork_s = time.monotonic() + (GATHER_S if listener else 0)

    @property
    def _ranks(self) -> list[KeptRank]:
        return sorted([self._own, *self._guests.values()], key=lambda rank: rank.config.rank)

    def run(self) -> None:
        """Until its own rank leaves."""
        while self._executor or not self._own.is_leaving:
            if self._executor:
                self._watch(self._executor)
                continue
            for link in [link for link, rank in self._guests.items() if rank.is_leaving]:
                self._release(link)
            if not self._wait([], self._fork_s - time.monotonic()):
                self._executor = _Child(self._ranks)
        if self._listener:
            self._listener.close()  # first, so that the others can bind it at once
        for link in list(self._guests):
            self._release(link)
        for link in self._talking.values():
            link.close()
        self._own.channel.words[STATE] = records.DOWN

    def _watch(self, executor: "_Child") -> None:
        staying = [rank.fds.rank_alive for rank in executor.ranks if not rank.is_leaving]
        if len(staying) < len(executor.ranks):  # the executor first learns its last verdicts
            executor.end_by_s = min(executor.end_by_s, time.monotonic() + SUSPECT_S)
        # Standbys take a keeper that never wakes for frozen.
        wait_s = HEARTBEAT_S if self._listener else inf
        wait_s = min(wait_s, executor.watch.wait_s, executor.end_by_s - time.monotonic())
        if executor.fd in self._wait([executor.fd, *staying], wait_s):
            self._end(executor, is_fault=True)
        elif len(self._ranks) > len(executor.ranks) or time.monotonic() > executor.end_by_s:
            self._end(executor, is_fault=False)
        elif executor.watch.is_frozen():
            log.warning("the executor process has not run for %g s; killing it", SUSPECT_S)
            self._end(executor, is_fault=True)

    def _end(self, executor: "_Child", is_fault: bool) -> None:
        """An executor that ends with status 0 is never at fault."""
        status, last_words = executor.kill()
        self._executor = None
        for channel in [rank.channel for rank in executor.ranks]:
            if not (status and is_fault):
                channel.words[STATE] = records.INCOMPLETE
                continue
            channel.note_executor_death()
            if channel.words[HEARTBEAT_NS] / 1e9 < executor.started_s + SUSPECT_S:  # at its start
                report_exit(channel, 1 if last_words else status, last_words)
        if status and is_fault:
            log.warning("the executor process ended with status %d; starting another", status)
            self._fork_s = executor.started_s + HEARTBEAT_S

    def _wait(self, fds: list[int], timeout_s: float) -> set[int]:
        """Returns the descriptors that were readable. It acts on those of other keepers."""
        poller, listener = select.poll(), self._listener
        for fd in [*fds, *self._talking, *([listener.fileno()] if listener else [])]:
            poller.register(fd, select.POLLIN)
        readable = {fd for fd, _ in poller.poll(max(timeout_s, 0) * 1000)}
        for fd in readable & self._talking.keys():
            self._hear(self._talking[fd])
        if listener and listener.fileno() in readable:
            link = listener.accept()[0]
            if own_users_process(link):
                self._talking[link.fileno()] = link
            else:
                link.close()
                readable.remove(listener.fileno())  # so that strangers cannot put off a fork
        return readable

    def _hear(self, link: socket.socket) -> None:
        try:
            message, fds = receive(link)
        except ConnectionResetError:  # which comes ahead of the unread messages
            return
        if message == JOIN:
            cpus = set()
            with suppress(ProcessLookupError):
                cpus = os.sched_getaffinity(own_users_process(link))
            self._guests[link] = KeptRank(Descriptors(*fds), cpus)
            self._fork_s = time.monotonic() + GATHER_S
            tell(link, ADMITTED)
        elif message == ENDED:
            self._guests[link].said_to_have_ended = True
        else:  # that keeper was killed, but its rank may live on
            del self._talking[link.fileno()]
            if link not in self._guests:
                link.close()

    def _release(self, link: socket.socket) -> None:
        for fd in reversed(self._guests.pop(link).fds.numbers):  # the lifeline last
            os.close(fd)
        self._talking.pop(link.fileno(), None)
        tell(link, RELEASED)
        link.close()


class _Child:
    """An executor process."""

    def __init__(self, ranks: list[KeptRank]) -> None:
        self.ranks, self.started_s, self.end_by_s = ranks, time.monotonic(), inf
        shared = _share_memory(ranks)
        self.fd, held = os.pipe()  # readable once it has failed or ended
        self._pid = os.fork()
        if not self._pid:
            os._exit(_run_executor(ranks, shared, held))
        os.close(held)
        self.watch = FreezeWatch(self._pid, ranks[0].channel)

    def kill(self) -> tuple[int, bytes]:
        """Returns its exit status and its last words."""
        os.kill(self._pid, signal.SIGKILL)
        status = os.waitstatus_to_exitcode(os.waitpid(self._pid, 0)[1])
        with open(self.fd, "rb") as pipe:
            return status, pipe.read()


def _share_memory(ranks: list[KeptRank]) -> Shared:
    """Gives all ranks the memory of the latest epoch that any of them has been in.

    An epoch needs every rank. So while one with older memory is away, no other memory can come to
    hold a verdict, and it loses none by what is chosen meanwhile.
    """
    with ExitStack() as opened:
        held = [fd for rank in ranks if (fd := rank.fds.locker.get()) is not None]
        choices = {}
        for fd in held or [memory_file("kvpact-shared", SHARED_BYTES)]:
            opened.callback(os.close, fd)
            choices[fd] = Shared(memoryview(mmap.mmap(fd, 0)))
        best, shared = max(
            choices.items(), key=lambda one: (one[1].words[JOINED_NS], one[1].words[OWES_VERDICTS])
        )
        for rank in ranks:
            rank.fds.locker.put(best)
    return shared


def _run_executor(ranks: list[KeptRank], shared: Shared, keeper_fd: int) -> int:
    try:
        logs.speak_as(f"rank {ranks[0].config.rank}")
        if len(ranks) > 1:
            os.sched_setaffinity(0, os.sched_getaffinity(0).union(*(rank.cpus for rank in ranks)))
        crashpoints.listen()
        serve(shared, [(rank.config, rank.channel, rank.fds) for rank in ranks])
    except BaseException as error:
        log.exception("the executor process failed")
        logs.drain()  # first, since the keeper kills it once it has the cause
        cause = " ".join(f"{type(error).__name__}: {error}".split())
        os.write(keeper_fd, cause.encode(errors="replace")[: select.PIPE_BUF])
        return 1
    logs.drain()
    return 0
