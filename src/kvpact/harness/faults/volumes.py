"""The faults of a node that has a data directory: a new address, a backup and its restoring."""

import asyncio
import contextlib
import random
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from kvpact.harness.cluster.process import send_signal
from kvpact.harness.faults.active import ActiveFault
from kvpact.harness.plan import Fault, Plan
from kvpact.harness.storage import data_dir_in

LONGEST_ABSENCE_S = 8.0


@contextlib.asynccontextmanager
async def readdress(active: ActiveFault) -> AsyncIterator[None]:
    """As when a pod is replaced and keeps its volume. The old address stays dead."""
    await active.kill()
    active.scene.layout.readdress(active.fault.index)
    yield
    await active.revive()


@contextlib.asynccontextmanager
async def backup(active: ActiveFault) -> AsyncIterator[None]:
    """The node is frozen meanwhile, so that the copy is of one instant, as a snapshot is."""
    async with active.scene.volumes[active.child.name]:
        processes = await active.processes()
        send_signal(processes, signal.SIGSTOP)
        try:
            await asyncio.to_thread(_copy, _directory(active), _backup(active))
        finally:
            send_signal(processes, signal.SIGCONT)
    yield


@contextlib.asynccontextmanager
async def restore(active: ActiveFault) -> AsyncIterator[None]:
    """The node starts again on its latest backup, or empty if it was down at every backup."""
    async with active.scene.volumes[active.child.name]:
        await active.kill()
        await asyncio.to_thread(_copy, _backup(active), _directory(active))
    yield
    await active.revive()


def _directory(active: ActiveFault) -> Path:
    directory = data_dir_in(active.child.command)
    assert directory
    return directory


def _backup(active: ActiveFault) -> Path:
    return active.scene.scratch / f"backup-{active.fault.index}"


def _copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():  # `cp` keeps the arena's holes
        subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


def draw_storm(draw: random.Random, plan: Plan, begin_s: float, end_s: float) -> Iterator[Fault]:
    """One node goes back to a backup, and with etcd one gets a new address, all by `end_s`."""
    node, times_s = draw.randrange(plan.store_nodes), [draw.uniform(begin_s, end_s) for _ in "abc"]
    first_s, later_s = sorted(times_s[:2])
    steps = [(first_s, "backup", node), (later_s, "restore", node)]
    if plan.etcd_members:
        steps.append((times_s[2], "readdress", draw.randrange(plan.store_nodes)))
    for at_s, action, index in steps:
        for_s = draw.uniform(0, min(LONGEST_ABSENCE_S, end_s - at_s)) * (action != "backup")
        yield Fault(round(at_s, 2), action, "node", index, 0, round(for_s, 2))
