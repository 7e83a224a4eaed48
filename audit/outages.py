"""A store in etcd whose nodes restart while etcd is away, around the retirement of a generation."""

import asyncio
import itertools
import time

from audit.faults import Faults
from audit.rig import ETCD, KVPACT

AFTER_RESTARTS_S = 14  # etcd stays away for longer than a restart excuses


class Outages(Faults):
    async def story(self, end):
        rng = self.rng
        for turn in itertools.count(2):
            await asyncio.sleep(rng.uniform(5, 10))
            if end - time.monotonic() < 30:
                return
            absent, *others = rng.sample(range(self.setup.nodes), rng.choice([1, 2, 3, 5]))
            # The first node may miss the retirement, and may have been evicted by then.
            lead_s = rng.choice([0, 0, 1, 10])
            leave = rng.choice([self.kill_node, self.stop_node, self.cut_node])
            async with self.locks["etcd", 0], asyncio.TaskGroup() as group:
                if lead_s:
                    group.create_task(self.hold(leave, ("node", absent), lead_s + 6))
                    await asyncio.sleep(lead_s)
                else:
                    others.append(absent)
                old = rng.choice(self.rig.generations)
                self.names[self.names.index(old)] = f"g{turn}"
                await asyncio.wait([group.create_task(self.retire(old))], timeout=3)
                await asyncio.sleep(rng.choice([0, 0, 0, 2]))  # for the nodes to read it in etcd
                await self.outage(others)
            await asyncio.sleep(3)
            await self.leave(old)

    async def leave(self, retired):
        for replica, name in enumerate(self.rig.generations):
            if name == retired:
                await self.switch(replica, self.rng.choice(self.names))

    async def retire(self, name):
        """Replicas stay on it, so the store has something to refuse."""
        event = self.rig.record("retire", generation=name, confirmed=None)
        command = KVPACT, "retire", name, "--store", self.rig.store, "--force"
        async with asyncio.timeout(90):
            while await (await self.rig.launch(ETCD, *command)).wait():
                await asyncio.sleep(2)
        event["confirmed"] = time.monotonic()
        print(f"{event['t']:.1f}: retire {name}, confirmed at {event['confirmed']}", flush=True)

    async def outage(self, nodes):
        rig, rng = self.rig, self.rng
        with self.recorded("kill etcd"):
            rig.etcd.kill()
            await asyncio.sleep(rng.choice([0, 0, 2, 6]))
            restarts = [rng.choice([self.kill_node, self.stop_node]) for _ in nodes]
            await asyncio.gather(
                *(
                    self.hold(restart, ("node", node), rng.choice([0.1, 1, 3]))
                    for restart, node in zip(restarts, nodes, strict=True)
                )
            )
            if rng.random() < 0.7:
                async with self.without_replicas():  # new executors have heard of no retirement
                    pass
            await asyncio.sleep(AFTER_RESTARTS_S)
            await rig.start_etcd()
