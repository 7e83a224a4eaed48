"""A fault while it holds, with the process that it is aimed at."""

import asyncio
import contextlib
import os
import signal
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import psutil

from kvpact.harness.cluster.process import START_TIMEOUT_S, Process, send_signal
from kvpact.harness.layout import Layout
from kvpact.harness.load.meter import Clock
from kvpact.harness.load.process import Rank
from kvpact.harness.plan import EXECUTOR_TARGETS, Fault

EXECUTOR_WAIT_S = 5.0
POLL_GAP_S = 0.01


@dataclass
class Scene:
    """What all the faults of a run share."""

    layout: Layout
    clock: Clock
    scratch: Path  # for backups, and to tell a process its crash point
    say: Callable[[str], None]
    # When each process, by name, was ready again after a death.
    revivals_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    # Held, by a process's name, while its directory is being copied.
    volumes: dict[str, asyncio.Lock] = field(default_factory=lambda: defaultdict(asyncio.Lock))

    @property
    def over(self) -> bool:
        return self.clock.now_s() >= self.layout.plan.seconds

    def announce(self, text: str) -> None:
        self.say(f"{self.clock.now_s():6.1f} s  {text}")


async def wait_until(condition: Callable[[], object], timeout_s: float) -> None:
    """Returns at the timeout too."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(POLL_GAP_S)


class ActiveFault:
    def __init__(
        self, scene: Scene, fault: Fault, child: Process, defaults: Mapping[str, str]
    ) -> None:
        self.scene, self.fault, self.child = scene, fault, child
        self.options = {**defaults, **fault.options}
        self.began_s = scene.clock.now_s()
        self.is_over: Callable[[], bool] = lambda: False  # sooner than planned

    def note(self, name: str, happened: bool) -> None:
        """For the history."""
        options = self.fault.options | {name: "yes" if happened else "no"}
        self.fault = msgspec.structs.replace(self.fault, options=options)

    @property
    def machine(self) -> list[Rank]:
        """The ranks that share the target's executor."""
        return self.scene.layout.machine_of(self.fault.index, self.fault.rank)

    @property
    def children(self) -> Sequence[Process]:
        """Those of the run's own processes that the target includes."""
        if self.fault.target in EXECUTOR_TARGETS:
            return []
        return self.machine if self.fault.target == "machine" else [self.child]

    async def processes(self) -> list[psutil.Process]:
        """A rank includes the processes that serve only itself."""
        if (target := self.fault.target) == "scheduler":
            return self.child.itself()  # at once: to find a family, psutil reads every process
        found = [process for child in self.children for process in child.family()]
        if target in (*EXECUTOR_TARGETS, "machine"):
            executor = await self.executor()
            if target == "keeper" or self.options.get("with") == "keeper":
                found += _keepers_of(executor)
            if target != "keeper":
                found += [process for process in executor if process not in found]
        elif target == "rank" and len(self.machine) > 1:
            executor = await self.executor()
            shared = executor + _keepers_of(executor)
            found = [process for process in found if process not in shared]
        self.began_s = self.scene.clock.now_s()  # finding them takes a while
        return found

    async def executor(self) -> list[psutil.Process]:
        """The process that does the target's I/O, waited for if it is being replaced."""
        if not isinstance(self.child, Rank):
            return self.child.itself()
        rank = self.child
        await wait_until(lambda: not rank.alive or rank.executor(), EXECUTOR_WAIT_S)
        return rank.executor()

    async def kill(self, number: signal.Signals = signal.SIGKILL) -> None:
        """What a rank has started must end by itself, unless the whole machine is the target."""
        doomed = self.child.itself()
        if self.fault.target in (*EXECUTOR_TARGETS, "machine"):
            doomed = await self.processes()
        for child in self.children:
            child.end_expected = True
        send_signal(doomed, number)
        killed = [child.process for child in self.children]  # freeing a large arena takes a while
        await wait_until(lambda: all(each.poll() is not None for each in killed), START_TIMEOUT_S)

    async def revive(self) -> None:
        """An executor and its keeper are replaced by kvpact; anything else is started here."""
        if not self.scene.over:
            await asyncio.gather(*map(self._revive, self.children))

    async def _revive(self, child: Process) -> None:
        async with self.scene.volumes[child.name]:
            if not child.alive:  # an overlapping fault may have started it already
                child.launch()
        await wait_until(lambda: child.ready or not child.alive, START_TIMEOUT_S)
        self.scene.revivals_s[child.name].append(self.scene.clock.now_s())


def _keepers_of(executors: list[psutil.Process]) -> list[psutil.Process]:
    """A keeper leads its executor's group. Any other parent has only adopted an orphan."""
    with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
        parents = ((executor.parent(), os.getpgid(executor.pid)) for executor in executors)
        return [parent for parent, leader in parents if parent and parent.pid == leader]
    return []
