"""Does a plan's faults at their times, and records when they really held."""

import asyncio

import msgspec

from kvpact.harness.cluster import Process
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.active import ActiveFault, Scene
from kvpact.harness.plan import Fault


class Injector:
    def __init__(self, scene: Scene) -> None:
        self._scene, self._layout, self._clock = scene, scene.layout, scene.clock
        self.done: list[Fault] = []

    async def run(self) -> None:
        """Returns when every fault is over; the end of the load ends those that still hold."""
        async with asyncio.TaskGroup() as group:
            for fault in self._layout.plan.faults:
                await self._sleep_until(fault.at_s)
                group.create_task(self._inject(fault))

    async def _sleep_until(self, at_s: float) -> None:
        await asyncio.sleep(min(at_s, self._layout.plan.seconds) - self._clock.now_s())

    def _aim(self, fault: Fault) -> tuple[Fault, Process | None]:
        if fault.target == "etcd" and self._layout.etcd:
            return fault, self._layout.etcd.members.get(fault.index)
        if fault.target == "node":
            return fault, self._layout.nodes.get(fault.index)
        if fault.target == "leader":
            ranks = [
                rank for (replica, _), rank in self._layout.ranks.items() if replica == fault.index
            ]
            leaders = [r.status.leader for r in ranks if r.alive and r.status.leader is not None]
            fault = msgspec.structs.replace(fault, target="rank", rank=min(leaders, default=0))
        return fault, self._layout.ranks.get((fault.index, fault.rank))

    async def _inject(self, planned: Fault) -> None:
        fault, child = self._aim(planned)
        hold = ACTIONS[fault.action].hold
        if child is None:
            return  # another machine's
        in_vain = hold is not None and not child.alive and fault.action not in ("restart", "join")
        note = " (skipped: it is down)" if in_vain else ""
        self._scene.announce(f"{fault}{note}")
        if in_vain:
            return
        if hold is None:
            self.done.append(fault)
            return
        active = ActiveFault(self._scene, fault, child, ACTIONS[fault.action].options)
        async with hold(active):
            held_s = float("inf") if fault.for_s is None else fault.for_s
            await self._sleep_until(active.began_s + held_s)
        ends_s = [self._clock.now_s()]
        if ACTIONS[fault.action].fatal:  # another fault may have started the process again
            ends_s += [at_s for at_s in self._scene.revivals_s[child.name] if at_s > active.began_s]
        for_s = min(ends_s) - active.began_s
        self.done.append(msgspec.structs.replace(active.fault, at_s=active.began_s, for_s=for_s))
