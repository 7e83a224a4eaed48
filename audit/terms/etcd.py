"""An etcd of three members on one machine, which can be backed up and restored."""

import asyncio
import shutil
from asyncio.subprocess import PIPE

from msgspec import json

from audit.rig import ETCD, SCRATCH, shell

MEMBERS = range(3)
CLIENTS = [f"{ETCD}:{2379 + 2 * member}" for member in MEMBERS]
PEERS = [f"http://{ETCD}:{2380 + 2 * member}" for member in MEMBERS]
FOLDER, BACKUP = SCRATCH / "etcd", SCRATCH / "etcd.backup"


def naming(member):
    everyone = ",".join(f"m{each}={PEERS[each]}" for each in MEMBERS)
    own = f"--name m{member} --data-dir {FOLDER}/{member}"
    return f"{own} --initial-advertise-peer-urls {PEERS[member]} --initial-cluster {everyone}"


class Etcd:
    def __init__(self, rig):
        self.rig, self.processes = rig, {}

    async def start(self, members=MEMBERS):
        for member in members:
            url = f"http://{CLIENTS[member]}"
            command = f"etcd {naming(member)} --listen-peer-urls {PEERS[member]}"
            command += f" --listen-client-urls {url} --advertise-client-urls {url}"
            self.processes[member] = await self.rig.launch(ETCD, *command.split())
        await self.leader()

    async def kill(self, members=MEMBERS):
        for member in members:
            self.processes[member].kill()
            await self.processes[member].wait()

    async def leader(self):
        """Waits until all members answer, and one of them leads."""
        command = f"etcdctl --endpoints {','.join(CLIENTS)} endpoint status --write-out json"
        async with asyncio.timeout(60):
            while True:
                process = await self.rig.launch(ETCD, *command.split(), stdout=PIPE)
                output = (await process.communicate())[0]
                for each in [] if process.returncode else json.decode(output):
                    if each["Status"].get("leader") == each["Status"]["header"]["member_id"]:
                        return CLIENTS.index(each["Endpoint"])
                await asyncio.sleep(0.2)

    async def back_up(self):
        await shell(f"etcdctl --endpoints {CLIENTS[0]} snapshot save {BACKUP} 2>&1")

    def empty(self):
        shutil.rmtree(FOLDER)

    async def restore(self):
        self.empty()
        for member in MEMBERS:
            await shell(f"etcdctl snapshot restore {BACKUP} {naming(member)} 2>&1")
