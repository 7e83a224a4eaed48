"""The faults that a schedule can name, and how each is done to the run's own processes.

To add one, write a context manager that holds the fault while it is open and give it a row in
`ACTIONS`. The schedule reader, the checker and the timeline take it from there.
"""

import asyncio
import contextlib
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Mapping
from typing import NamedTuple

import msgspec
import psutil

from kvpact.harness.cluster.drive_server import Sickness
from kvpact.harness.cluster.process import is_running, send_signal
from kvpact.harness.cluster.relay import Rule
from kvpact.harness.faults import drives, membership, volumes
from kvpact.harness.faults.active import ActiveFault
from kvpact.harness.layout import relayed_groups
from kvpact.harness.load.driver import generation_name
from kvpact.harness.load.process import Rank
from kvpact.harness.plan import RANK_TARGETS, SHARING_TARGETS
from kvpact.sizes import parse_size

CRASH_WAIT_S = 3.0  # for a crash point to be reached, after which the process is killed anyway
WATCH_GAP_S = 0.002


@contextlib.asynccontextmanager
async def _stop(active: ActiveFault) -> AsyncIterator[None]:
    await active.kill(signal.SIGTERM)
    yield
    await active.revive()


@contextlib.asynccontextmanager
async def _kill(active: ActiveFault) -> AsyncIterator[None]:
    await active.kill()
    yield
    await active.revive()


@contextlib.asynccontextmanager
async def _crash(active: ActiveFault) -> AsyncIterator[None]:
    victims = await active.executor()
    whole = active.fault.target in ("executor", "machine")
    others = await active.processes() if whole else active.child.itself()
    victims += [process for process in others if process not in victims]
    for child in active.children:
        child.end_expected = True
    reached = bool(victims) and await _reach(active, victims)
    if not reached:
        active.began_s = active.scene.clock.now_s()
    send_signal(victims, signal.SIGKILL)
    if active.fault.target != "executor":
        await active.kill()
    active.note("reached", reached)
    yield
    await active.revive()


async def _reach(active: ActiveFault, victims: list[psutil.Process]) -> bool:
    """Arms the first victim's crash point, and waits for it to take them all down."""
    order = active.scene.scratch / str(victims[0].pid)
    order.write_text(" ".join([active.options["point"], *(str(p.pid) for p in victims[1:])]))
    send_signal(victims[:1], signal.SIGUSR1)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CRASH_WAIT_S):
            while all(map(is_running, victims)):
                active.began_s = active.scene.clock.now_s()
                await asyncio.sleep(WATCH_GAP_S)
    order.unlink(missing_ok=True)
    return not all(map(is_running, victims))


@contextlib.asynccontextmanager
async def _pause(active: ActiveFault) -> AsyncIterator[None]:
    processes = await active.processes()
    send_signal(processes, signal.SIGSTOP)
    if replaceable := active.scene.layout.plan.must_replace(active.fault):
        targets = processes[-1:]  # a keeper that is paused with its executor may just be woken
        active.is_over = lambda: not any(map(is_running, targets))
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)
    if replaceable:
        active.note("replaced", active.is_over())


@contextlib.asynccontextmanager
async def _throttle(active: ActiveFault) -> AsyncIterator[None]:
    processes, share = await active.processes(), float(active.options["share"])
    period_s = float(active.options["period"])

    async def cycle() -> None:
        while True:
            send_signal(processes, signal.SIGSTOP)
            await asyncio.sleep(period_s * (1 - share))
            send_signal(processes, signal.SIGCONT)
            await asyncio.sleep(period_s * share)

    task = asyncio.create_task(cycle())
    try:
        yield
    finally:
        task.cancel()
        send_signal(processes, signal.SIGCONT)


@contextlib.asynccontextmanager
async def _relayed(active: ActiveFault, rule: Rule) -> AsyncIterator[None]:
    layout, fault = active.scene.layout, active.fault
    if not isinstance(active.child, Rank):
        addresses, pids = [layout.node_addresses[fault.index]], []
    else:
        addresses = [rank.config.ranks[rank.config.rank] for rank in active.machine]
        pids = [process.pid for process in await active.executor()]
    rule = msgspec.structs.replace(rule, addresses=tuple(addresses), pids=pids)
    relays = [layout.relays[group] for group in relayed_groups(layout.plan, fault)]
    for relay in relays:
        relay.add_rule(rule)
    active.began_s = active.scene.clock.now_s()
    yield
    for relay in relays:
        relay.remove_rule(rule)


def _partition(active: ActiveFault) -> contextlib.AbstractAsyncContextManager[None]:
    way = active.options["way"]
    return _relayed(active, Rule((), sent=way != "in", received=way != "out", hold=True))


def _slow(active: ActiveFault) -> contextlib.AbstractAsyncContextManager[None]:
    rate = active.options["rate"]
    bytes_per_s = parse_size(rate) if rate else None
    delay_s = float(active.options["delay"])
    if active.fault.target == "disk":
        return drives.sicken(active, Sickness(delay_s=delay_s, bytes_per_s=bytes_per_s))
    return _relayed(active, Rule((), delay_s=delay_s, bytes_per_s=bytes_per_s))


@contextlib.asynccontextmanager
async def _degrade(active: ActiveFault) -> AsyncIterator[None]:
    """Unlike a relay, this acts on packets, so TCP's own answer to them is part of the fault."""
    layout, loss, rate = active.scene.layout, active.options["loss"], active.options["rate"]
    host, link = layout.node_hosts[active.fault.index], layout.plan.node_link
    assert link
    bytes_per_s = parse_size(rate) if rate else link.bytes_per_s
    worse = msgspec.structs.replace(link, bytes_per_s=bytes_per_s, loss=float(loss or link.loss))
    host.reshape(worse)
    yield
    host.reshape(link)


@contextlib.asynccontextmanager
async def _retire(active: ActiveFault) -> AsyncIterator[None]:
    """Runs `kvpact retire` on the generation that the replica left last, or on its current one."""
    plan, fault = active.scene.layout.plan, active.fault
    generation = plan.retired_by(fault)
    await _command(active, generation, "retire", "--force", generation_name(plan, generation))
    yield


@contextlib.asynccontextmanager
async def _erase(active: ActiveFault) -> AsyncIterator[None]:
    """Runs `kvpact erase` on a tenant, given by its number among the trace's."""
    number = int(active.options["tenant"])
    await _command(active, number, "erase", "--yes", "--", active.scene.layout.plan.tenants[number])
    yield


async def _command(active: ActiveFault, number: int, name: str, *words: str) -> None:
    """From the machine of the fault's replica. It notes the `number` of what is revoked."""
    assert isinstance(active.child, Rank)
    command = await asyncio.create_subprocess_exec(
        *(*active.child.inside, sys.executable, "-m", "kvpact", name),
        *("--store", active.child.config.store, *words),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    said, _ = await command.communicate()
    active.scene.announce(said.decode().strip())
    options = {"confirmed": "no" if command.returncode else "yes", "number": str(number)}
    active.fault = msgspec.structs.replace(active.fault, options=options)


class Action(NamedTuple):
    hold: Callable[[ActiveFault], contextlib.AbstractAsyncContextManager[None]] | None
    targets: tuple[str, ...]
    options: Mapping[str, str] = {}  # with their defaults
    fatal: bool = False  # the process loses its memory
    gradual: bool = False  # the process keeps making progress, so no timeout need fire


_PROCESSES = (*RANK_TARGETS, "node", *SHARING_TARGETS)
_WORKERS = tuple(target for target in _PROCESSES if target != "keeper")  # with links and steps
_WITH = {"with": ""}
ACTIONS = {
    "kill": Action(_kill, (*_PROCESSES, "etcd"), _WITH, fatal=True),
    "restart": Action(_kill, (*_PROCESSES, "etcd"), _WITH, fatal=True),
    "stop": Action(_stop, ("node",), fatal=True),
    "crash": Action(_crash, _WORKERS, {"point": ""} | _WITH, fatal=True),
    "pause": Action(_pause, (*_PROCESSES, "etcd"), _WITH),
    "partition": Action(_partition, _WORKERS, {"way": "both", "from": "peers"}),
    "slow": Action(
        _slow, (*_WORKERS, "disk"), {"delay": "0.05", "rate": "", "from": "peers"}, gradual=True
    ),
    "throttle": Action(_throttle, _PROCESSES, {"share": "0.2", "period": "0.1"}, gradual=True),
    "degrade": Action(_degrade, ("node",), {"loss": "", "rate": ""}, gradual=True),
    "reboot": Action(drives.reboot, ("node",), fatal=True),
    "fill": Action(drives.fill, ("disk",)),
    "hang": Action(drives.hang, ("disk",)),
    "fail": Action(drives.fail, ("disk",)),
    "readdress": Action(volumes.readdress, ("node",), fatal=True),
    "backup": Action(volumes.backup, ("node",)),
    "restore": Action(volumes.restore, ("node",), fatal=True),
    "join": Action(membership.join, ("node",)),
    "drain": Action(membership.drain, ("node",), fatal=True),
    "isolate": Action(membership.isolate, ("node", "replica")),
    "switch": Action(None, ("replica",)),  # each rank does it, at the time in the plan
    "retire": Action(_retire, ("replica",), {"generation": "left"}),
    "erase": Action(_erase, ("replica",), {"tenant": "0"}),
}
