"""A store in etcd whose nodes keep their directories, through all that an operator does to them."""

import asyncio
import itertools
import shutil
import time

from audit.faults import pause_during
from audit.outages import Outages
from audit.rig import ETCD, KVPACT, SCRATCH, Rig, shell

BACKUP = SCRATCH / "backup"


class VolumesRig(Rig):
    def __init__(self, setup, folder):
        super().__init__(setup, folder)
        self.addresses, self.ports = list(self.addresses), itertools.count(7401)

    def keeps_data(self, node):
        return True

    def readdress(self, node):
        self.addresses[node] = f"{self.hosts[node]}:{next(self.ports)}"


class Volumes(Outages):
    async def story(self, end):
        steps = [self.readdress, self.replace, self.restore]
        self.rng.shuffle(steps)
        for step in itertools.cycle(steps):
            await asyncio.sleep(self.rng.uniform(3, 12))
            if end - time.monotonic() < 15:
                return
            node = self.rng.randrange(self.setup.nodes)
            await self.hold(step, ("node", node), self.rng.choice([0.1, 1, 3, 8]))

    async def readdress(self, node, length):
        self.rig.readdress(node)
        await self.kill_node(node, length, "readdress node")

    async def replace(self, node, length):
        """The node is drained, its directory is deleted, and a new node joins. That is no fault,
        so it excuses nothing."""
        rig = self.rig
        change = rig.record("change", what="drain and join", node=node)
        command = KVPACT, "drain", rig.addresses[node], "--store", rig.store
        async with asyncio.timeout(120):
            while rig.nodes[node].returncode is None:
                await (await rig.launch(ETCD, *command)).wait()
                await asyncio.sleep(1)
        shutil.rmtree(SCRATCH / rig.hosts[node])
        await asyncio.sleep(length)
        rig.readdress(node)
        await rig.start_node(node)
        change["end"] = time.monotonic()

    async def restore(self, node, length):
        """The backup is from before a retirement, of a generation that replicas still use."""
        rig, folder = self.rig, SCRATCH / self.rig.hosts[node]
        with self.recorded("pause node", node=node) as backup, pause_during([rig.nodes[node].pid]):
            await shell(f"rm -rf {BACKUP}; cp -a --sparse=always {folder} {BACKUP}")
        await asyncio.sleep(self.rng.uniform(2, 6))
        old = self.rng.choice(rig.generations)
        self.names[self.names.index(old)] = f"after {old}"
        await self.retire(old)
        with self.recorded("restore node", node=node, backup=backup["t"]):
            rig.nodes[node].kill()
            await rig.nodes[node].wait()
            await shell(f"rm -rf {folder}; mv {BACKUP} {folder}")
            await asyncio.sleep(length)
            await rig.start_node(node)
        await asyncio.sleep(3)
        await self.leave(old)
