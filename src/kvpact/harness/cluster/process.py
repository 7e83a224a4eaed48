"""A child process that can be paused, killed and started again. It needs no thread or loop."""

import contextlib
import os
import selectors
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import IO, Any

import psutil

from kvpact.harness.errors import HarnessError
from kvpact.lifetime import STORE_OWNER

START_TIMEOUT_S = 120.0
LOG_TAIL_BYTES = 2000
PIPE_BYTES = 1 << 16


@dataclass
class Context:
    """What all the processes of one command share."""

    log: IO[bytes] | None = None  # for their stderr; None: this process's own
    on_crash: Callable[[str], None] = lambda _: None  # called by `Process.poll`
    environment: dict[str, str] = field(default_factory=dict)

    def log_tail(self) -> str:
        if self.log is None:
            return "see its message above"
        size = os.fstat(self.log.fileno()).st_size
        tail = os.pread(self.log.fileno(), LOG_TAIL_BYTES, max(0, size - LOG_TAIL_BYTES))
        return tail.decode(errors="replace").strip()


def reserve_port(stack: contextlib.ExitStack, host: str = "127.0.0.1") -> str:
    """A free address. It stays bound, so it is still free when its server restarts."""
    holder = stack.enter_context(socket.socket())
    holder.bind((host, 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"{host}:{holder.getsockname()[1]}"


def machine_of(rank: int, ranks: int, machines: int) -> int:
    """Each machine has a stretch of the ranks."""
    return rank * machines // ranks


def staged_host(rank: int, ranks: int, machines: int) -> str:
    """Ranks share an executor only if their hosts are equal, so each stands for a machine."""
    return f"127.0.0.{1 + machine_of(rank, ranks, machines)}"


def reserve_rank_ports(stack: contextlib.ExitStack, ranks: int, machines: int) -> list[str]:
    return [reserve_port(stack, staged_host(rank, ranks, machines)) for rank in range(ranks)]


def is_running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def send_signal(processes: Sequence[psutil.Process], number: signal.Signals) -> None:
    """psutil checks that each pid still belongs to the process that it was given for."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Process:
    """`command` and `env` may be changed between two starts."""

    process: subprocess.Popen[bytes]  # of the latest start

    def __init__(self, name: str, command: list[str], context: Context) -> None:
        self.name, self.command, self.context = name, command, context
        # numpy's thread pool is of no use here, and a scheduler's process should have none.
        self.env = os.environ | {"OPENBLAS_NUM_THREADS": "1"} | context.environment
        self.env[STORE_OWNER] = str(os.getpid())
        self.cores: Sequence[int] = ()  # that it is confined to
        self.inside: Sequence[str] = ()  # a command that runs it in another network
        self.end_expected = False  # somebody is killing it, so its end is no crash
        self.ready = False  # it has said so since its latest start
        self._handle: psutil.Process | None = None  # None once its end has been noted
        self._partial_line = b""

    @property
    def alive(self) -> bool:
        return self._handle is not None and self.process.poll() is None

    def itself(self) -> list[psutil.Process]:
        return [self._handle] if self._handle and self.alive else []

    def family(self) -> list[psutil.Process]:
        """The process and its descendants."""
        try:
            return [p for top in self.itself() for p in (top, *top.children(recursive=True))]
        except psutil.NoSuchProcess:
            return []

    def start(self) -> None:
        self.launch()
        self.wait_ready()

    def launch(self, pass_fds: Sequence[int] = ()) -> None:
        """Starts the process, and does not wait for it."""
        self.poll()
        self.end_expected = self.ready = False
        self._partial_line = b""
        confine = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        log: dict[str, Any] = {"stderr": self.context.log} if self.context.log else {}
        self.process = subprocess.Popen(
            [*confine, *self.inside, *self.command],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=pass_fds,
            env=self.env,
            process_group=0,  # Ctrl-C is for the parent, which ends its children in order
            **log,
        )
        self._handle = psutil.Process(self.process.pid)

    def wait_ready(self) -> None:
        """Reads a byte at a time, so that the later lines stay in `process.stdout`."""
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not self.ready:
            if not self._read(1, deadline_s - time.monotonic()):
                raise HarnessError(f"{self.name} did not start:\n{self.context.log_tail()}")

    def poll(self) -> None:
        """Takes in what the process has said, and notes its end."""
        if self._handle is None:
            return
        code = self.process.poll()
        while self._read(PIPE_BYTES, 0):
            pass
        if code is not None:
            self._handle = None
            for pipe in (self.process.stdin, self.process.stdout):
                assert pipe is not None
                pipe.close()
            self._on_exit(code)

    def tell(self, line: bytes) -> None:
        if self.alive and self.process.stdin:
            unsent = memoryview(line + b"\n")
            with contextlib.suppress(BrokenPipeError):
                while unsent:
                    unsent = unsent[self.process.stdin.write(unsent) :]

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        """Kills the process alone, as a crash would. What it started must end by itself."""
        if self._handle is not None:
            self.end_expected = True
            self.process.kill()
            self.process.wait()
            self.poll()

    def _read(self, size: int, timeout_s: float) -> bool:
        assert self.process.stdout is not None
        if self.process.stdout.closed:
            return False
        with selectors.PollSelector() as selector:
            selector.register(self.process.stdout, selectors.EVENT_READ)
            data = self.process.stdout.read(size) if selector.select(timeout_s) else b""
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        for line in lines:
            self._on_line(line)
        return bool(data)

    def _on_line(self, line: bytes) -> None:
        self.ready = True

    def _on_exit(self, code: int) -> None:
        if not self.end_expected:
            self.context.on_crash(f"{self.name} ended by itself, with exit code {code}")


def start_all(processes: Sequence[Process]) -> None:
    for process in processes:
        process.launch()
    for process in processes:
        process.wait_ready()


def stop_all(processes: Iterable[Process]) -> None:
    """Kills the processes with all that they started, paused or not."""
    children: dict[int, list[psutil.Process]] = {}
    for descendant in psutil.Process().children(recursive=True):  # one scan of the machine for all
        with contextlib.suppress(psutil.NoSuchProcess):
            children.setdefault(descendant.ppid(), []).append(descendant)
    processes = list(processes)
    for process in processes:
        process.poll()
    for process in processes:
        process.end_expected, family = True, process.itself()
        for member in family:  # which grows by a generation at a time
            family += children.get(member.pid, ())
        send_signal(family, signal.SIGKILL)
    for process in processes:
        process.kill()
