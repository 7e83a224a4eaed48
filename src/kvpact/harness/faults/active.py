"""A fault while it holds, with the process that it is aimed at."""

import asyncio
import contextlib
import signal
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from kvpact.harness.cluster.process import START_TIMEOUT_S, Process, send_signal
from kvpact.harness.layout import Layout
from kvpact.harness.load.meter import Clock
from kvpact.harness.load.process import Rank
from kvpact.harness.plan import Fault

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

    async def processes(self) -> list[psutil.Process]:
        """A rank stands for its machine: the scheduler and the executor together."""
        if self.fault.target == "executor":
            found = await self.executor()
        else:
            found = self.child.itself() if self.fault.target == "scheduler" else self.child.family()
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
        if self.fault.target == "executor":
            send_signal(await self.processes(), signal.SIGKILL)  # it ignores SIGTERM
        else:
            self.child.end_expected = True
            send_signal(self.child.itself(), number)
            killed = self.child.process  # freeing a large arena takes the kernel a while
            await wait_until(lambda: killed.poll() is not None, START_TIMEOUT_S)

    async def revive(self) -> None:
        """An executor is replaced by its own rank; anything else is started here."""
        if self.fault.target == "executor" or self.scene.over:
            return
        async with self.scene.volumes[self.child.name]:
            if not self.child.alive:  # an overlapping fault may have started it already
                self.child.launch()
        await wait_until(lambda: self.child.ready or not self.child.alive, START_TIMEOUT_S)
        self.scene.revivals_s[self.child.name].append(self.scene.clock.now_s())
