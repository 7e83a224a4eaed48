"""The faults of a node's drives: a power cut, and a disk that is full, slow, hung or failing."""

import asyncio
import contextlib
import random
import signal
from collections.abc import AsyncIterator, Iterator

from kvpact.harness.cluster.drive import Drive
from kvpact.harness.cluster.drive_server import Sickness
from kvpact.harness.cluster.process import send_signal
from kvpact.harness.faults.active import ActiveFault
from kvpact.harness.plan import Fault, Plan

LONGEST_FAULT_S = 8.0


@contextlib.asynccontextmanager
async def reboot(active: ActiveFault) -> AsyncIterator[None]:
    """The node gets its signal before the power goes, so that it never sees an error. It may be
    unable to end until afterwards, if it is stuck in a hung drive."""
    drives = active.scene.layout.storage[active.fault.index].drives
    async with active.scene.volumes[active.child.name]:
        active.child.end_expected = True
        send_signal(active.child.itself(), signal.SIGKILL)
        for drive in drives:
            await asyncio.to_thread(drive.cut_power)
        await active.kill()
        await asyncio.gather(*(asyncio.to_thread(drive.power_on) for drive in drives))
    yield
    await active.revive()


@contextlib.asynccontextmanager
async def fill(active: ActiveFault) -> AsyncIterator[None]:
    await asyncio.to_thread(_disk(active).fill)
    yield
    await asyncio.to_thread(_disk(active).make_room)


@contextlib.asynccontextmanager
async def sicken(active: ActiveFault, sickness: Sickness) -> AsyncIterator[None]:
    with _disk(active).sick(sickness):
        yield


def hang(active: ActiveFault) -> contextlib.AbstractAsyncContextManager[None]:
    return sicken(active, Sickness(hung=True))


def fail(active: ActiveFault) -> contextlib.AbstractAsyncContextManager[None]:
    return sicken(active, Sickness(failing=True))


def _disk(active: ActiveFault) -> Drive:
    disk = active.scene.layout.storage[active.fault.index].disk
    assert disk is not None
    return disk


def draw_storm(draw: random.Random, plan: Plan, begin_s: float, end_s: float) -> Iterator[Fault]:
    """One node reboots and one disk falls sick, both over by `end_s`."""
    sickness = draw.choice(["fill", "slow", "hang", "fail"])
    for action, target in ("reboot", "node"), (sickness, "disk"):
        at_s, node = draw.uniform(begin_s, end_s), draw.randrange(plan.store_nodes)
        for_s = draw.uniform(0, min(LONGEST_FAULT_S, end_s - at_s))
        yield Fault(round(at_s, 2), action, target, node, 0, round(for_s, 2))
