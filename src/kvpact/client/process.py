"""Starting and ending a rank's keeper on Linux. `executor/keeper` has the rest."""

import _thread
import logging
import mmap
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from msgspec import msgpack

from kvpact.client import forks
from kvpact.client.descriptors import Descriptors, leaves_last
from kvpact.client.pool import HostPool
from kvpact.client.rendezvous import find_peers, seat_of
from kvpact.client.system import Options
from kvpact.inherited import fill_standard_streams
from kvpact.ipc._ring import clear_bell
from kvpact.ipc.bells import Bell, EventBell, wait_readable
from kvpact.ipc.channel import (
    EXECUTOR_PID,
    HEARTBEAT_NS,
    KEEPER_PID,
    MAX_RECORD_BYTES,
    RINGS_AT,
    STOPPED,
    Channel,
    channel_bytes,
)
from kvpact.ipc.failure import report_exit, report_failure
from kvpact.ipc.records import Config
from kvpact.ipc.shared import SHARED_BYTES, Shared
from kvpact.linux import memfd_create, timerfd_create
from kvpact.memory import memory_file
from kvpact.net.address import listen_for_scrapes
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, SUSPECT_S, TICK_S

# Unlike `-m`, this also catches an import that fails. The rank reads the keeper's stdout.
# The alarm ends a keeper whose traceback nobody reads.
_RUN_KEEPER = """try: from kvpact.executor.__main__ import main; main()
except Exception as error:
    print(type(error).__name__ + ":", *str(error).split(), flush=True)
    import os, signal; signal.signal(signal.SIGALRM, lambda *_: os._exit(1))
    signal.pthread_sigmask(signal.SIG_SETMASK, ()); signal.alarm(1)
    import traceback; traceback.print_exc(); raise SystemExit(1)"""
_RUN_COURIER = "from kvpact.executor.process import serve_as_courier; serve_as_courier({})"

log = logging.getLogger(__name__)


class Linux:
    now_ns = staticmethod(time.monotonic_ns)

    def random_bytes(self, count: int) -> bytes:
        return os.urandom(count)

    def new_bell(self) -> Bell:
        fill_standard_streams()
        return EventBell()

    def wait(self, bells: Sequence[Bell], timeout_s: float) -> None:
        wait_readable([bell.fileno() for bell in bells], timeout_s)

    def start(self, config: Config, pool: HostPool, options: Options) -> "ExecutorProcess":
        return ExecutorProcess(config, pool, options)


class Launcher:
    """Starts interpreters that import what this one would, out of Ctrl-C's way.

    Each gets the environment and the working directory of the moment when this was made. So a
    successor finds the same modules, certificates and cache, whatever the host has changed since.
    """

    def __init__(self) -> None:
        try:
            self._folder = os.getcwd()
        except OSError:  # it has been removed
            self._folder = "/"
        paths = [path for path in sys.path if path and isinstance(path, str)]  # as imports do
        # This kvpact comes before any other, but its neighbours must not hide a standard module.
        standard = [path for path in paths if path == os.path.dirname(os.__file__)]
        paths = [*standard, str(Path(__file__).parents[2]), *paths]
        absolute = os.pathsep.join(os.path.join(self._folder, path) for path in paths)
        self._environment = os.environ | {"PYTHONPATH": absolute}

    def start(self, code: str, *arguments: str, **options: Any) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(
            [sys.executable, "-S", "-P", "-c", code, *arguments],
            stdin=subprocess.DEVNULL,
            cwd=self._folder if os.access(self._folder, os.X_OK) else "/",
            env=self._environment,
            process_group=0,
            **options,
        )


class ExecutorProcess:
    """Holds what each new executor process inherits: the channel, the pool and the ports."""

    def __init__(self, config: Config, pool: HostPool, options: Options) -> None:
        self.metrics_address: str | None = None
        self._launcher = Launcher()
        fill_standard_streams()
        with ExitStack() as held:
            listener, config.ranks = find_peers(
                config.rank, options.ranks, options.exchange, options.listen, config.secret
            )
            held.enter_context(listener)
            config.seat = seat_of(listener)
            held.callback(os.close, pool_fd := os.dup(pool.fileno()))
            limit = config.max_queued_blocks
            channel_fd = memory_file("kvpact-channel", channel_bytes(limit))
            held.callback(os.close, channel_fd)
            held.callback((request_bell := EventBell()).close)
            held.callback((result_bell := EventBell()).close)
            # The keeper and the executor end when this pipe closes, as it does with this process.
            rank_alive, rank_end = os.pipe()
            held.callback(os.close, rank_alive)
            held.callback(os.close, rank_end)
            held.callback(os.close, alarm := timerfd_create())
            pair = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            bells = request_bell.fileno(), result_bell.fileno()
            locker = [held.enter_context(end).fileno() for end in pair]
            # Each keeper gets a lifeline of its own.
            self._fds = Descriptors(
                -1, rank_alive, alarm, channel_fd, *bells, pool_fd, listener.fileno(), *locker
            )
            self._fds.put_off_alarm()
            if options.metrics is not None:
                with forks.no_fork:
                    scrapes, self.metrics_address = listen_for_scrapes(options.metrics)
                    forks.listeners.add(scrapes)
                self._fds = self._fds._replace(metrics=held.enter_context(scrapes).fileno())
            os.posix_fallocate(channel_fd, RINGS_AT, channel_bytes(limit) - RINGS_AT)
            memory = memoryview(mmap.mmap(channel_fd, 0))
            self.channel = Channel(memory, request_bell, result_bell, limit)
            self.channel.config.put(msgpack.encode(config))
            self._epoll = held.enter_context(select.epoll())
            self._epoll.register(result_bell, select.EPOLLIN)
            self._epoll.register(alarm, select.EPOLLIN)
            self._cpus = options.cpus
            self._start_keeper()
            self._held = held.pop_all()
        self._reviving, self._may_revive = threading.RLock(), True
        self._left_to_us: int | None = None  # the file of `shared`, if no other rank has it
        self._revive_s = time.monotonic() + SUSPECT_S
        self.channel.touch_pages()
        # glibc gives each large allocation fresh pages, at one page fault each, until it has freed
        # one of that size. Free some now, so that a submit of many keys takes no faults.
        for _ in range(2):
            bytearray(4 * MAX_RECORD_BYTES)

    @property
    def shared(self) -> Shared:
        fill_standard_streams()
        if (fd := self._fds.locker.get()) is None:
            return Shared(memoryview(mmap.mmap(-1, SHARED_BYTES)))
        self._held.callback(os.close, fd)
        self._left_to_us = fd if leaves_last(fd) else None
        return Shared(memoryview(mmap.mmap(fd, 0)))

    def revive(self) -> None:
        """Wake the keeper, or start a new one if it will not get the rank another executor.

        Starting a process takes longer than a submit may, so a short-lived thread does it.
        That is no `threading.Thread`, whose start waits until the thread has run.
        """
        if not self._may_revive:
            return
        clear_bell(self._fds.alarm)
        if time.monotonic() < self._revive_s:
            return
        self._revive_s = time.monotonic() + TICK_S
        self._keeper.wake()
        if self._keeper.gone(0) or self._is_stranded():
            self._revive_s = time.monotonic() + SUSPECT_S
            with suppress(RuntimeError):  # no thread can be had now, so a later call tries again
                _thread.start_new_thread(self._revive, ())

    def wait_gone(self, timeout_s: float) -> None:
        self._stop_reviving()
        self._keeper.gone(timeout_s)

    def kill(self) -> None:
        self._stop_reviving()
        if self.channel.words[KEEPER_PID]:  # another rank's, which is spared if it lets go in time
            self.channel.words[STOPPED] = 1
            self._keeper.gone(SUSPECT_S + OVERDUE_S)
        self._keeper.kill()

    def start_courier(self, stay_s: float) -> None:
        if self._left_to_us is None:
            return
        try:
            _put_off_exit(start_courier(self._left_to_us, self._launcher), stay_s)
        except OSError as error:
            log.warning("some store nodes will not get their verdicts: %s", error)

    def watch(self, bell: Bell) -> int:
        self._epoll.register(bell, select.EPOLLIN)
        return self._epoll.fileno()

    def close(self) -> None:
        self._may_revive = False
        self._held.close()

    def _start_keeper(self) -> None:
        self.channel.words[KEEPER_PID] = 0
        self._keeper = _Keeper(self._launcher, self._fds, self.channel, self._cpus)
        self._epoll.register(self._keeper.lifeline, select.EPOLLIN)

    def _revive(self) -> None:
        with self._reviving:
            if self._may_revive and (self._keeper.gone(0) or self._is_stranded()):
                self._keeper.end_holders()
                self._replace_keeper()
            else:  # an executor that another rank has just killed runs while it exits
                self._revive_s = time.monotonic() + TICK_S

    def _is_stranded(self) -> bool:
        """Whether the other ranks' keepers have had their chance, and of the executor and this
        rank's keeper one is dead and the other stands still."""
        words = self.channel.words
        if time.monotonic() < words[HEARTBEAT_NS] / 1e9 + SUSPECT_S + HEARTBEAT_S:
            return False
        executor = _state_of(words[EXECUTOR_PID])
        if self._keeper.has_exited():
            return executor != "R"
        return executor in "ZX" and _state_of(self._keeper.pid) in "Tt"

    def _replace_keeper(self) -> None:
        dead = self._keeper
        report_exit(self.channel, *dead.last_words())
        self.channel.note_executor_death()  # first, or it could undo what the new one says
        try:
            self._start_keeper()
        except OSError as error:  # the next call tries again
            return report_failure(self.channel, str(error), final=True)
        self._epoll.unregister(dead.lifeline)
        dead.kill()

    def _stop_reviving(self) -> None:
        with self._reviving:
            self._may_revive = False


class _Keeper:
    """The keeper and any executor that it forks. They form a process group, out of Ctrl-C's way."""

    def __init__(
        self, launcher: Launcher, fds: Descriptors, channel: Channel, cpus: set[int] | None
    ) -> None:
        self._closed, self._words = False, channel.words
        with forks.no_fork:  # a child would hold the pipes open, as if it were the keeper
            self._start(launcher, fds)
        if cpus is not None:
            try:
                os.sched_setaffinity(self._process.pid, cpus)
            except OSError as error:  # as when the container may use none of them
                self.kill()
                raise OSError(error.errno, f"cannot run on cpus {sorted(cpus)}") from error

    def _start(self, launcher: Launcher, fds: Descriptors) -> None:
        fill_standard_streams()
        self.lifeline, held = os.pipe()
        """Readable once no keeper or executor has the rank's memory, or can still get it."""
        self._output = memfd_create("kvpact-keeper-output")
        numbers = fds._replace(lifeline=held).numbers
        arguments = map(str, (os.getpid(), *numbers))
        try:
            self._process = launcher.start(
                _RUN_KEEPER, *arguments, stdout=self._output, pass_fds=numbers
            )
            self.pid = self._process.pid
        except OSError:
            self._close()
            raise
        finally:
            os.close(held)

    def gone(self, timeout_s: float | None) -> bool:
        return self._closed or wait_readable([self.lifeline], timeout_s)

    def wake(self) -> None:
        """If a signal has stopped it. It then replaces an executor that stays still.

        Unlike a kill, this costs nothing if the whole machine was paused, and the rank is merely
        the first to run again. So it need not wait until the executor is given up on."""
        with suppress(ChildProcessError, ProcessLookupError):
            if os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOWAIT | os.WNOHANG):
                os.kill(self.pid, signal.SIGCONT)

    def end_holders(self) -> None:
        """Kills every process that has the rank's memory, and waits until they are gone."""
        if not self.gone(0):
            _kill_group(self.pid)
            while not self.gone(TICK_S):
                # Only the acting keeper's group can still hold the lifeline. So it exists, and no
                # other can have got its id.
                if self._words[KEEPER_PID] and self.has_exited() and not self.gone(0):
                    _kill_group(self._words[KEEPER_PID])

    def kill(self) -> None:
        self.end_holders()
        if not self._closed:
            self._closed = True
            self._process.wait()
            self._close()
            # Left to the collector, its finalizer would run just after the slow unmapping of the
            # channel, and swallow what a signal handler raises. Engines stop their workers so.
            del self._process

    def last_words(self) -> tuple[int, bytes]:
        """Once it is gone: its exit status, and what it printed."""
        output = os.pread(self._output, os.fstat(self._output).st_size, 0)
        if self._process.returncode is None:
            try:
                os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOWAIT)
            except ChildProcessError:  # the host ignores SIGCHLD, or reaps every child itself
                self._process.returncode = 1 if output else -signal.SIGKILL
        return self._process.wait(), output

    def has_exited(self) -> bool:
        try:
            return bool(os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG))
        except ChildProcessError:
            return True

    def _close(self) -> None:
        os.close(self.lifeline)
        os.close(self._output)


def _state_of(pid: int) -> str:
    """The kernel's letter for it, as `ps` shows it."""
    try:
        return chr(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][0])
    except OSError:
        return "X"


def _kill_group(leader: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)


def start_courier(shared_fd: int, launcher: Launcher) -> "subprocess.Popen[bytes]":
    """It holds no port, pool or output of the rank, so nothing that follows need wait for it."""
    with forks.no_fork:
        fill_standard_streams()
        silent = subprocess.DEVNULL
        code = _RUN_COURIER.format(shared_fd)
        return launcher.start(code, stdout=silent, stderr=silent, pass_fds=[shared_fd])


def _put_off_exit(courier: "subprocess.Popen[bytes]", timeout_s: float) -> None:
    """A container or a systemd unit ends with its main process, and would take the courier along.
    Python waits for a thread, even in a child of `multiprocessing`, which runs no `atexit` hook."""
    if threading.main_thread().is_alive():
        with suppress(RuntimeError):  # no thread can be had
            reaper = threading.Thread(target=courier.wait, name="kvpact-courier", daemon=True)
            reaper.start()
            threading.Thread(target=reaper.join, args=(timeout_s,), daemon=False).start()
            return
    with suppress(subprocess.TimeoutExpired):
        courier.wait(timeout_s)
