"""What a rank hands to its keeper, and through it to each executor process."""

import array
import errno
import fcntl
import os
import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from kvpact.linux import timerfd_settime
from kvpact.timing import SUSPECT_S, TICK_S

MAX_MESSAGE_BYTES = 16


class Descriptors(NamedTuple):
    lifeline: int  # the rank sees this pipe close once no process holds the others any more
    rank_alive: int  # a pipe that only the rank holds open
    alarm: int  # a timer that wakes the rank unless an executor keeps putting it off
    channel: int
    request_bell: int
    result_bell: int
    pool: int
    listener: int
    locker_in: int
    locker_out: int
    metrics: int | None = None

    @property
    def numbers(self) -> list[int]:
        return [fd for fd in self if fd is not None]

    @property
    def locker(self) -> "Locker":
        return Locker(self.locker_in, self.locker_out)

    def put_off_alarm(self) -> None:
        """At each heartbeat. If the executor and the keepers are all lost, only the rank can
        replace them, and only the kernel is left to wake it."""
        timerfd_settime(self.alarm, SUSPECT_S, TICK_S)


class Locker:
    """Where a rank holds the file of the memory that it shares with the machine's other ranks.

    A rank must hold that before an executor serves it, but may be busy with other things. So the
    file lies as an unread message in a pair of sockets, where a keeper can put it.

    Each locker has a shared lock on its file. So the kernel knows which rank is the last to leave.
    """

    def __init__(self, way_in: int, way_out: int) -> None:
        self._in, self._out = way_in, way_out

    def get(self) -> int | None:
        """A new descriptor of the file. None if no executor has served the rank yet."""
        return self._first(socket.MSG_PEEK)

    def put(self, fd: int) -> None:
        """If the caller is killed meanwhile, the locker has the old file or the new one."""
        if self._holds(fd):
            return
        own = os.open(f"/proc/self/fd/{fd}", os.O_RDWR)  # a duplicate would share its lock
        try:
            fcntl.flock(own, fcntl.LOCK_SH)
            with _borrowed(self._in) as way_in:
                send(way_in, b"file", [own])
        finally:
            os.close(own)
        while not self._holds(fd) and (old := self._first(0)) is not None:
            os.close(old)

    def _holds(self, fd: int) -> bool:
        if (own := self.get()) is None:
            return False
        try:
            return os.path.sameopenfile(own, fd)
        finally:
            os.close(own)

    def _first(self, flags: int) -> int | None:
        try:
            with _borrowed(self._out) as way_out:
                return receive(way_out, flags)[1][0]
        except BlockingIOError:
            return None


def leaves_last(fd: int) -> bool:
    """Gives up the lock of the locker that `fd` is from. True if no other locker has the file."""
    fcntl.flock(fd, fcntl.LOCK_UN)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def send(link: socket.socket, message: bytes, fds: Sequence[int] = ()) -> None:
    rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", fds))] if fds else []
    link.sendmsg([message], rights, socket.MSG_NOSIGNAL)


def receive(link: socket.socket, flags: int = 0) -> tuple[bytes, list[int]]:
    """Raises OSError. `socket.recv_fds` would drop the flags."""
    fds = array.array("i")
    room = socket.CMSG_SPACE(len(Descriptors._fields) * fds.itemsize)
    message, rights, said, _ = link.recvmsg(
        MAX_MESSAGE_BYTES, room, flags | socket.MSG_CMSG_CLOEXEC
    )
    for *_, data in rights:
        fds.frombytes(data)
    if said & socket.MSG_CTRUNC:
        for fd in fds:
            os.close(fd)
        raise OSError(errno.EMFILE, "no descriptor is left; raise `ulimit -n`")
    return message, list(fds)


@contextmanager
def _borrowed(fd: int) -> Iterator[socket.socket]:
    sock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, 0, fd)
    try:
        yield sock
    finally:
        sock.detach()
