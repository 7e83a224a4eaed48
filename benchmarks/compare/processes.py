"""Child processes that end with the run, and the CPU time they use."""

import multiprocessing
import os
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, ExitStack

import psutil

from kvpact.harness.cluster import LocalStore
from kvpact.lifetime import exit_with_parent

HOST = "127.0.0.1"
START_TIMEOUT_S = 120


class Processes:
    """A group of children on the same cores. Their stdout goes to stderr."""

    def __init__(self, cores: Sequence[int]):
        self._cores = cores
        self._forked: list[multiprocessing.Process] = []
        self._spawned: list[subprocess.Popen] = []
        self._stores = ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stores.close()
        for child in (*self._forked, *self._spawned):
            child.kill()
        for forked in self._forked:
            forked.join()
        for spawned in self._spawned:
            spawned.wait()

    def fork(self, function: Callable, *arguments) -> None:
        def main():
            exit_with_parent()
            os.sched_setaffinity(0, self._cores)
            os.dup2(2, 1)
            function(*arguments)

        self._forked.append(multiprocessing.get_context("fork").Process(target=main))
        self._forked[-1].start()

    def spawn(self, *command, stdout=2, **options) -> subprocess.Popen:
        cores = ",".join(map(str, self._cores))
        words = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", cores, *map(str, command)]
        self._spawned.append(subprocess.Popen(words, stdout=stdout, **options))
        return self._spawned[-1]

    def adopt(self, starting: AbstractContextManager[LocalStore]) -> LocalStore:
        """Starts a local store, whose processes inherit these cores."""
        own_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self._cores)
        store = self._stores.enter_context(starting)
        os.sched_setaffinity(0, own_cores)
        self._spawned += [node.process for node in store.nodes]
        return store

    def children(self) -> list[int]:
        return [child.pid for child in (*self._forked, *self._spawned)]

    def descendants(self) -> list[int]:
        """The processes that the children started."""
        return [
            below.pid
            for child in self.children()
            for below in psutil.Process(child).children(recursive=True)
        ]


def cpu_s(pids: list[int]) -> float:
    """Reads the clocks that clock_getcpuclockid(3) names: on busy cores, /proc takes too long."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def free_ports(count: int) -> list[int]:
    listeners = [socket.create_server((HOST, 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


def wait_listening(server: subprocess.Popen, port: int) -> None:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while server.poll() is None and time.monotonic() < deadline_s:
        with socket.socket() as probe:
            if probe.connect_ex((HOST, port)) == 0:
                return
        time.sleep(0.02)
    raise RuntimeError(f"no server started on port {port}")
