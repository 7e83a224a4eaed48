"""Does a plan's faults at their times, and records when they really held."""

import asyncio

import msgspec

from kvpact.harness.cluster import Process
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.active import ActiveFault, Scene, wait_until
from kvpact.harness.plan import RELAYED_ACTIONS, Fault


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
        if fault.target in ("node", "disk"):
            return fault, self._layout.nodes.get(fault.index)
        if fault.target == "leader":
            ranks = [
                rank for (replica, _), rank in self._layout.ranks.items() if replica == fault.index
            ]
            leaders = [r.status.leader for r in ranks if r.alive and r.status.leader is not None]
            fault = msgspec.structs.replace(fault, target="rank", rank=min(leaders, default=0))
        machine = self._layout.machine_of(fault.index, fault.rank)
        if fault.target == "starter":
            starters = (r.config.rank for r in machine if set(r.executor()) & set(r.family()))
            fault = msgspec.structs.replace(fault, target="rank", rank=next(starters, fault.rank))
        if fault.action in RELAYED_ACTIONS and len(machine) > 1:  # its ranks share their links
            fault = msgspec.structs.replace(fault, target="machine")
        if fault.options.get("from") == "all" and self._layout.plan.is_on_one_machine(fault.index):
            fault = msgspec.structs.replace(fault, options=fault.options | {"from": "store"})
        return fault, self._layout.ranks.get((fault.index, fault.rank))

    async def _inject(self, planned: Fault) -> None:
        fault, child = self._aim(planned)
        hold = ACTIONS[fault.action].hold
        if child is None:
            return  # another machine's
        needs_life = fault.target != "disk" and fault.action not in ("restart", "reboot", "join")
        in_vain = hold is not None and needs_life and not child.alive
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
            until_s = min(active.began_s + held_s, self._layout.plan.seconds)
            await wait_until(active.is_over, until_s - self._clock.now_s())
        ends_s = [self._clock.now_s()]
        # Another fault may have started the process again.
        if ACTIONS[fault.action].fatal and len(active.children) <= 1:
            ends_s += [at_s for at_s in self._scene.revivals_s[child.name] if at_s > active.began_s]
        for_s = min(ends_s) - active.began_s
        self.done.append(msgspec.structs.replace(active.fault, at_s=active.began_s, for_s=for_s))
