"""Nodes in racks, and replicas of one, two and four ranks that share their blocks."""

import asyncio
import contextlib
import shutil
import struct
import sys
import time
from asyncio.subprocess import PIPE, STDOUT
from dataclasses import dataclass
from pathlib import Path

import psutil
from msgspec import json

from audit import rig
from audit.rig import ETCD, KVPACT, SCRATCH, SETTLE_S, VALKEY, add_host, cap, shell
from audit.terms.etcd import CLIENTS, Etcd
from audit.terms.rank import GATEWAY, writes_in_file
from kvpact.harness.cluster.drive import Drive

MACHINES = [[0], [0, 0], [0, 0, 1, 1]]  # of each rank of each replica
ASYNC_REPLICA, OLD_REPLICA = 1, 2
FULL_PERCENT = 90  # promise 7
OPERATOR = "10.0.98.2"


@dataclass
class Setup(rig.Setup):
    nodes: int = 6
    racks: int = 3
    replicas: int = len(MACHINES)
    slots: int = 4096
    capacity: int = 256 << 20
    requests_per_s: float = 10
    flood_per_s: float = 0  # documents that nobody reads
    previous: str = ""  # the Python of the release that the nodes and a replica begin with
    steps: str = ""
    overlaps: bool = False
    sealed: bool = False
    staged: bool = False  # its drives can be sick, and lose what was not synced
    skew_s: float = 0  # the most by which two nodes' clocks differ


class Rig(rig.Rig):
    def __init__(self, setup, folder):
        super().__init__(setup, folder)
        self.old_nodes = set(range(setup.nodes)) if setup.previous else set()
        staged = range(setup.nodes * setup.staged)
        self.drives = [Drive(self.folders(node)[1], setup.disk) for node in staged]
        self.etcd = Etcd(self)
        if setup.store == "etcd":
            self.store = f"etcd://{','.join(CLIENTS)}/audit"

    def rank_ip(self, replica, rank):
        return f"10.{1 + replica}.{MACHINES[replica][rank]}.2"

    def is_old(self, replica):
        return bool(self.setup.previous) and replica == OLD_REPLICA

    def rack_of(self, node):
        return node * self.setup.racks // self.setup.nodes if self.setup.racks else node

    def folders(self, node):
        """Its data directory, its drive and its machine's cache."""
        return [SCRATCH / f"{kind}-{node}" for kind in ("data", "disk", "cache")]

    def date_file(self, node):
        return SCRATCH / f"date-{node}"

    def set_date(self, node, error_s=0):
        """On top of its skew. The file is never cut short, since its node has it mapped."""
        (path := self.date_file(node)).touch()
        with path.open("r+b") as file:
            file.write(struct.pack("d", error_s + self.setup.skew_s * (node % 3 - 1) / 2))

    def empty(self, *folders):
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)  # a mount point stays

    async def start(self):
        everyone = [(r, rank) for r, ranks in enumerate(MACHINES) for rank in range(len(ranks))]
        await shell("ip link set dev lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for ip in [ETCD, OPERATOR, *self.hosts, *{self.rank_ip(*who) for who in everyone}]:
            await add_host(ip)
        if self.setup.store == "etcd":
            await self.etcd.start()
        for node in range(self.setup.nodes):
            self.set_date(node)
        await self.start_nodes()
        for ip in self.hosts:
            await cap(ip, self.setup.node_mbit)
        if self.setup.store == "valkey":
            servers = " ".join(self.addresses)
            await shell(f"{VALKEY}/valkey-cli --cluster create {servers} --cluster-yes")
        gateway = KVPACT, "gateway", "--store", self.store, "--listen", GATEWAY
        self.gateway = await self.launch(self.rank_ip(0, 0), *gateway)
        self.spawn(self.mourn(self.gateway, "the gateway"))
        await asyncio.gather(*(self.start_rank(*who) for who in everyone))
        async with asyncio.timeout(60):
            while not all(s["ready"] and not s["sick"] for s in self.stats.values()):
                await asyncio.sleep(0.1)
        await asyncio.sleep(SETTLE_S)
        self.spawn(self.watch())
        self.spawn(self.weigh())
        self.spawn(self.watch_cores())

    async def start_node(self, node):
        setup, (data, disk, cache) = self.setup, self.folders(node)
        if setup.store == "valkey":
            return await super().start_node(node)
        python = setup.previous if node in self.old_nodes else sys.executable
        command = ["env", f"XDG_CACHE_HOME={cache}", python, "-m", "audit.terms.skewed"]
        command += [self.date_file(node), "store", "--threads", 1]
        command += ["--listen", self.addresses[node], "--capacity", setup.capacity]
        command += ["--data-dir", data, *["--join", self.store] * (setup.store == "etcd")]
        if setup.racks:
            command += ["--rack", f"rack {self.rack_of(node)}"]
        if setup.disk:
            command += ["--disk", disk, "--disk-capacity", setup.disk, "--disk-writes", "unlimited"]
        self.nodes[node] = await self.launch(self.hosts[node], *command)
        self.spawn(self.mourn(self.nodes[node], f"node {node}"))
        await self.has_logged(self.hosts[node], "listening on")

    async def start_rank(self, replica, rank):
        who, peers = (replica, rank), range(len(MACHINES[replica]))
        options = {"slots": self.setup.slots, "shard_bytes": self.setup.slice_bytes}
        options |= {"store": self.store, "rank": rank, "generation": "g0"}
        options["ranks"] = [f"{self.rank_ip(replica, peer)}:{7500 + peer}" for peer in peers]
        python = self.setup.previous if self.is_old(replica) else sys.executable
        command = ["env", f"XDG_CACHE_HOME={SCRATCH / self.rank_ip(*who)}", python]
        module = "async_rank" if replica == ASYNC_REPLICA else "rank"
        command += ["-m", f"audit.terms.{module}", json.encode(options).decode()]
        process = await self.launch(self.rank_ip(*who), *command, stdin=PIPE, stdout=PIPE)
        self.stats.pop(who, None)
        self.spawn(self.listen(replica, rank, process))
        self.spawn(self.mourn(process, f"rank {who}"))
        async with asyncio.timeout(60):
            while who not in self.stats:
                await asyncio.sleep(0.05)
        self.ranks[who] = process

    async def command(self, *words):
        """Its record gets an `end`, a `status` and an `output` once it has ended."""
        event = self.record("command", words=words)
        words = KVPACT, *words, "--store", self.store
        process = await self.launch(OPERATOR, *words, stdout=PIPE, stderr=STDOUT)
        output = (await process.communicate())[0].decode()
        event |= {"end": time.monotonic(), "status": process.returncode, "output": output}
        return event

    async def status(self, *flags):
        output = (await self.command("status", "--json", *flags))["output"]
        return next((json.decode(line) for line in output.splitlines() if line[:1] == "{"), {})

    async def scan(self):
        """Records the writes that have bytes in each of the nodes' files."""
        for node in range(self.setup.nodes):
            for path in [path for folder in self.folders(node) for path in folder.rglob("*")]:
                began = time.monotonic()
                with contextlib.suppress(IsADirectoryError, FileNotFoundError):
                    writes = await asyncio.to_thread(writes_in_file, path)
                    self.record("scan", began=began, file=str(path), writes=sorted(writes))

    async def watch_cores(self):
        while True:
            began = time.monotonic()
            await asyncio.sleep(1)
            busy, cores = psutil.cpu_percent(percpu=True), psutil.Process().cpu_affinity()
            if sum(busy[core] for core in cores) > FULL_PERCENT * len(cores):
                self.record("stall", start=began, of="core")

    async def weigh(self):
        """What might grow without bound."""
        while True:
            for node, process in self.nodes.items():
                with contextlib.suppress(psutil.Error, OSError):
                    memory = psutil.Process(process.pid).memory_info()
                    files = len(list(Path(f"/proc/{process.pid}/fd").iterdir()))
                    self.record("weight", node=node, bytes=memory.rss - memory.shared, files=files)
            await asyncio.sleep(5)
