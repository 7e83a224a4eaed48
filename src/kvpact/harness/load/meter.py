"""Times a rank's calls into the API, and samples what its processes use."""

import os
import resource
import time
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import psutil

from kvpact import Stats
from kvpact.harness.history.tables import NO_NODE, SUBMIT, Recorder, Table

CALL_LIMIT_US = 1000
HISTOGRAM_BITS = 4  # submit times are rounded up to this many leading bits
SAMPLES_A_HISTOGRAM = 20
# Linux's CPUCLOCK_PROF for this thread: one tick for each timer interrupt that found it running.
TICK_CLOCK = -4


class Clock:
    """Time since the run's start. All processes of a machine share the origin."""

    def __init__(self, origin_ns: int) -> None:
        self.origin_ns = origin_ns

    def now_us(self) -> int:
        return (time.monotonic_ns() - self.origin_ns) // 1000

    def now_s(self) -> float:
        return (time.monotonic_ns() - self.origin_ns) / 1e9


class Usage(NamedTuple):
    cpu_ms: int = 0
    private_kib: int = 0  # resident, less the pool and other shared mappings
    fds: int = 0


def usage_of(pid: int | None) -> Usage:
    """All zero for a process that is gone."""
    if not pid:
        return Usage()
    try:
        process = psutil.Process(pid)
        cpu, memory = process.cpu_times(), process.memory_info()
        private_kib = (memory.rss - memory.shared) >> 10
        return Usage(round((cpu.user + cpu.system) * 1000), private_kib, process.num_fds())
    except (psutil.NoSuchProcess, psutil.AccessDenied):
        return Usage()


def loop_cpu_ms(pid: int | None) -> int:
    """Of a process's main thread alone. 0 for one that is gone."""
    try:
        with open(f"/proc/{pid}/task/{pid}/stat") as file:
            user, system = file.read().rpartition(")")[2].split()[11:13]
    except OSError:
        return 0
    return (int(user) + int(system)) * 1000 // os.sysconf("SC_CLK_TCK")


def stalled_ns(cpu_ns: int, ticked_ns: int, switches: int) -> int:
    """A thread's CPU time can run on while a hypervisor holds its core, but the core takes no timer
    interrupts then. Each stretch in which the thread really ran is under a tick longer than its
    ticks, so what is left over cannot be its own."""
    tick_ns = round(time.clock_getres(TICK_CLOCK) * 1e9)
    return max(0, cpu_ns - ticked_ns - (switches + 1) * tick_ns)


class Meter:
    """`start` and `stop` go around a call. A slow one is recorded with what explains it."""

    def __init__(self, recorder: Recorder, clock: Clock, nodes: Mapping[str, int]) -> None:
        self._recorder, self._clock = recorder, clock
        self._node_numbers = nodes
        self._shares: dict[str, float] = {}
        self._epoch = 0
        self._submit_times: Counter[int] = Counter()
        self._submit_max_us = self._api_cpu_ns = self._samples = 0
        self.start()

    def start(self) -> None:
        self._usage = resource.getrusage(resource.RUSAGE_THREAD)
        self._ticked_ns = time.clock_gettime_ns(TICK_CLOCK)
        self._cpu_ns = time.thread_time_ns()
        self._wall_ns = time.monotonic_ns()

    def stop(self, call: int) -> None:
        wall_us = (time.monotonic_ns() - self._wall_ns + 999) // 1000
        cpu_ns = time.thread_time_ns() - self._cpu_ns
        self._api_cpu_ns += cpu_ns
        if wall_us > CALL_LIMIT_US:
            ticked_ns = time.clock_gettime_ns(TICK_CLOCK) - self._ticked_ns
            usage = resource.getrusage(resource.RUSAGE_THREAD)
            counts = (
                preemptions := usage.ru_nivcsw - self._usage.ru_nivcsw,
                sleeps := usage.ru_nvcsw - self._usage.ru_nvcsw,
                usage.ru_minflt + usage.ru_majflt - self._usage.ru_minflt - self._usage.ru_majflt,
                stalled_ns(cpu_ns, ticked_ns, preemptions + sleeps) // 1000,
            )
            at_us = (self._wall_ns - self._clock.origin_ns) // 1000
            self._recorder.add(Table.SLOW_CALLS, at_us, call, wall_us, cpu_ns // 1000, *counts)
        if call == SUBMIT:
            self._submit_max_us = max(self._submit_max_us, wall_us)
            step = 1 << max(0, wall_us.bit_length() - HISTOGRAM_BITS)
            self._submit_times[-(-wall_us // step) * step] += 1

    def watch(self, stats: Stats) -> None:
        """Notes each new epoch, and each node that fell sick, or did so again as it recovered."""
        now_us = self._clock.now_us()
        if now_us < 0:
            return
        if stats.epoch not in (0, self._epoch):
            self._epoch = stats.epoch
            self._recorder.add(Table.EPOCHS, now_us, stats.epoch % (1 << 62))
        for node, share in stats.nodes.items():
            before = self._shares.get(node, 0)
            if share < before and (before == 1 or share == 0):
                self._recorder.add(Table.SICK, now_us, self._node_numbers.get(node, NO_NODE))
        self._shares = stats.nodes

    def sample(self, stats: Stats, last: bool = False) -> None:
        executor_pid = stats.executor_pid
        now_us, api_cpu_ms = self._clock.now_us(), self._api_cpu_ns // 10**6
        rank, executor = usage_of(os.getpid()), usage_of(executor_pid)
        self._recorder.add(
            Table.SAMPLES,
            *(now_us, self._submit_max_us, time.process_time_ns() // 10**6 - api_cpu_ms),
            *(api_cpu_ms, rank.private_kib, rank.fds),
            *((executor_pid or 0) if executor.fds else 0, *executor),
            *(stats.epoch % (1 << 62), sum(share < 1 for share in stats.nodes.values())),
            loop_cpu_ms(executor_pid),
        )
        self._submit_max_us = 0
        self._samples += 1
        if last or self._samples % SAMPLES_A_HISTOGRAM == 0:
            for wall_us, count in sorted(self._submit_times.items()):
                self._recorder.add(Table.SUBMIT_TIMES, now_us, wall_us, count)
            self._submit_times.clear()
