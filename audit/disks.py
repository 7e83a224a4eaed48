"""Nodes with disks, which lose power, fill up, slow down, hang and fail."""

import asyncio
import itertools
import shutil
import time

from audit.faults import Faults
from audit.rig import SCRATCH, Rig
from kvpact.harness.cluster.drive import Drive, Sickness

SICKNESSES = {
    "slow disk": Sickness(delay_s=0.05, bytes_per_s=1e6),
    "hang disk": Sickness(hung=True),
    "fail disk": Sickness(failing=True),
}


class DisksRig(Rig):
    def __init__(self, setup, folder):
        super().__init__(setup, folder)
        self.drives = [Drive(SCRATCH / f"disk-{node}", setup.disk) for node in range(setup.nodes)]

    def store_command(self, node):
        disk = "--disk", self.drives[node].folder, "--disk-capacity", self.setup.disk
        return [*super().store_command(node), *disk, "--disk-writes", "unlimited"]

    async def close(self):
        await super().close()
        for node, drive in enumerate(self.drives):
            self.nodes[node].kill()
            drive.close()


class Disks(Faults):
    async def story(self, end):
        steps = [self.reboot, self.sicken, self.reboot, self.fill, self.reboot, self.sicken]
        for step in itertools.cycle(steps):
            await asyncio.sleep(self.rng.uniform(6, 12))
            if end - time.monotonic() < 6:
                return
            node = self.rng.randrange(self.setup.nodes)
            await self.hold(step, ("node", node), self.rng.choice([0.2, 1, 3, 6]))

    async def reboot(self, node, length):
        """A data directory stands for memory that outlasts a process, so it goes too."""
        rig = self.rig
        with self.recorded("reboot node", node=node, loses="all"):
            rig.nodes[node].kill()
            await asyncio.to_thread(rig.drives[node].cut_power)
            await rig.nodes[node].wait()
            shutil.rmtree(SCRATCH / rig.hosts[node])
            await asyncio.sleep(length)
            await asyncio.to_thread(rig.drives[node].power_on)
            await rig.start_node(node)

    async def sicken(self, node, length):
        what = self.rng.choice(list(SICKNESSES))
        with self.recorded(what, disk=node):
            with self.rig.drives[node].sick(SICKNESSES[what]):
                await asyncio.sleep(2 * length)
            if what == "fail disk":  # or its file system would stay read-only
                await self.reboot(node, 0)

    async def fill(self, node, length):
        with self.recorded("fill disk", disk=node):
            await asyncio.to_thread(self.rig.drives[node].fill)
            await asyncio.sleep(length)
            await asyncio.to_thread(self.rig.drives[node].make_room)
