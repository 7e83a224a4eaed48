"""Output of kvpact's own processes. No loop waits for it, whatever its reader does.

A write blocks on a full pipe, a stopped terminal or a stalled disk, and O_NONBLOCK would change a
description that other processes share. So threads do the writing, from queues that drop lines
when they are full.
"""

import atexit
import io
import logging
import os
import select
import signal
import sys
import threading
from contextlib import suppress
from queue import SimpleQueue

from kvpact.threads import start_thread

MAX_WAITING_LINES = 1000
EXIT_WAIT_S = 0.5  # how long a process that ends waits for its last lines


class Outlet(io.TextIOBase):
    """A text stream over a descriptor, whose `write` and `flush` never block."""

    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._start_empty()
        os.register_at_fork(after_in_child=self._start_empty)

    def _start_empty(self) -> None:
        # A signal handler or a finalizer may write in the middle of a write. This queue allows it.
        self._lines: SimpleQueue[bytes | threading.Event] = SimpleQueue()
        self._unfinished, self._dropped = "", 0
        self._has_writer = False

    def fileno(self) -> int:
        return self._fd

    def write(self, text: str) -> int:
        """Lines go out whole, so that those of processes that share a log do not mix."""
        lines, newline, self._unfinished = (self._unfinished + text).rpartition("\n")
        if newline:
            self._send(lines + newline)
        return len(text)

    def flush(self) -> None:
        if text := self._unfinished:
            self._unfinished = ""
            self._send(text)

    def drain(self, timeout_s: float) -> None:
        self.flush()
        if self._has_writer:
            self._lines.put(written := threading.Event())
            written.wait(timeout_s)

    def _send(self, text: str) -> None:
        if self._lines.qsize() < MAX_WAITING_LINES:
            self._lines.put(text.encode(errors="backslashreplace"))
        else:
            self._dropped += text.count("\n")
        if self._has_writer:
            return
        self._has_writer = True
        try:
            start_thread(self._keep_writing)
        except RuntimeError:  # no thread can be had, which may be the very thing to report
            self._has_writer = False
            while not self._lines.empty() and self._has_room(0):
                self._write_next(select.PIPE_BUF)

    def _keep_writing(self) -> None:
        # With SIGTTOU blocked, a terminal does not stop a background process for writing.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        while True:
            self._write_next()

    def _write_next(self, most_bytes: int | None = None) -> None:
        line = self._lines.get()
        if isinstance(line, bytes):
            self._write(line[:most_bytes])
        if self._dropped and self._lines.empty():
            dropped, self._dropped = self._dropped, 0
            self._write(b"kvpact dropped %d lines, since its output was not being read\n" % dropped)
        if isinstance(line, threading.Event):
            line.set()

    def _write(self, unsent: bytes) -> None:
        with suppress(OSError):  # the reader has gone, or the disk is full
            while unsent:
                try:
                    unsent = unsent[os.write(self._fd, unsent) :]
                except BlockingIOError:  # another process has set O_NONBLOCK
                    self._has_room(None)

    def _has_room(self, timeout_ms: int | None) -> bool:
        poller = select.poll()
        poller.register(self._fd, select.POLLOUT)
        return bool(poller.poll(timeout_ms))


_stdout, _stderr = Outlet(1), Outlet(2)


def log_to_stderr(who: str, default_level: str) -> None:
    """Warnings and tracebacks take the same way. Call `drain` before `os._exit`."""
    sys.stderr = _stderr
    wanted = os.environ.get("KVPACT_LOG", "").strip().upper() or default_level
    known = wanted in logging.getLevelNamesMapping()
    logging.basicConfig(level=wanted if known else default_level)
    speak_as(who)
    if not known:
        logging.warning("KVPACT_LOG is debug, info, warning or error, not %.40r", wanted.lower())


def speak_as(who: str) -> None:
    line = f"%(asctime)s %(levelname)s kvpact {who.replace('%', '%%')}: %(message)s"
    for handler in logging.root.handlers:
        handler.setFormatter(logging.Formatter(line))


def announce(line: str) -> None:
    """Prints a line to stdout."""
    _stdout.write(line + "\n")


@atexit.register
def drain() -> None:
    """Gives the last lines a moment to get out."""
    for outlet in (_stderr, _stdout):
        outlet.drain(EXIT_WAIT_S)
