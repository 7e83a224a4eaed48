"""The processes and links of one set-up. Every machine has a network namespace of its own."""

import asyncio
import contextlib
import os
import signal
import sys
import time
from asyncio.subprocess import DEVNULL, PIPE
from dataclasses import asdict, dataclass
from pathlib import Path

import psutil
from msgspec import json

KVPACT = Path(sys.executable).with_name("kvpact")
VALKEY = Path(__file__).parents[1] / "vendor/valkey/bin"
SCRATCH = Path("/run")  # a tmpfs of this run's own
ETCD = "10.0.99.2"
SETTLE_S = 6  # nodes take their shares in steps


@dataclass
class Setup:
    store: str = "list"
    nodes: int = 8
    replicas: int = 3
    ranks: int = 4
    machines: int = 4  # of a replica
    shared_shards: bool = False  # ranks 0 and 1 hold equal slices, as do 2 and 3
    slice_bytes: int = 2048
    shrinks: float = 1  # every slice, by this much at least
    slots: int = 8192
    capacity: int = 1 << 30
    disk: int = 0  # each node's; it may write every block
    evicts: bool = False
    requests_per_s: float = 25
    node_mbit: int = 0
    surge: float = 0  # an overload multiplies the requests by this
    fault_gap_s: float = 5  # on average; 0 means no faults


def node_ip(node):
    return f"10.0.{10 + node}.2"  # two digits, so that the store's sorted list is in this order


async def shell(script):
    process = await asyncio.create_subprocess_exec("sh", "-ec", script, stdout=DEVNULL)
    if await process.wait():
        raise RuntimeError(f"failed: {script}")


async def add_host(ip):
    """All hosts talk through this process's namespace, which routes, caps and cuts."""
    hub = ip.removesuffix("2") + "1"
    await shell(f"""
        ip netns add {ip}; ip link add name {ip} type veth peer name eth0 netns {ip}
        ip addr add {hub}/24 dev {ip}; ip link set dev {ip} up
        ip -n {ip} addr add {ip}/24 dev eth0; ip -n {ip} link set dev eth0 up
        ip -n {ip} link set dev lo up; ip -n {ip} route add default via {hub}""")


async def cap(ip, mbit):
    tbf = f"tbf rate {mbit}mbit burst 128kb latency 50ms" if mbit else "pfifo"
    await shell(
        f"tc qdisc replace dev {ip} root {tbf}; tc -n {ip} qdisc replace dev eth0 root {tbf}"
    )


def send_signal(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


class Rig:
    def __init__(self, setup, folder):
        self.setup, self.folder, self.events = setup, folder, []
        self.nodes, self.ranks, self.stats, self.listeners, self.tasks = {}, {}, {}, {}, set()
        self.generations = ["g0"] * setup.replicas
        self.hosts = [node_ip(node) for node in range(setup.nodes)]
        self.addresses = [f"{ip}:7400" for ip in self.hosts]
        self.store = {
            "list": ",".join(self.addresses),
            "etcd": f"etcd://{ETCD}:2379/audit",
            "valkey": "valkey://" + ",".join(self.addresses),
        }[setup.store]
        self.record("setup", **asdict(setup), addresses=self.addresses)

    def machine(self, rank):
        """Ranks are dealt out in turn, so those of a machine need not be neighbours."""
        return rank % self.setup.machines

    def rank_ip(self, replica, rank):
        return f"10.{1 + replica}.{self.machine(rank)}.2"

    def with_mates(self, ranks):
        """All the ranks of these ranks' machines."""
        machines = set(map(self.machine, ranks))
        return [rank for rank in range(self.setup.ranks) if self.machine(rank) in machines]

    def record(self, event, **fields):
        self.events.append({"e": event, "t": time.monotonic(), **fields})
        return self.events[-1]

    def spawn(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self._ended)

    def _ended(self, task):
        self.tasks.remove(task)
        if not task.cancelled() and task.exception():
            task.print_stack()
            self.record("raised", error=f"in the audit itself: {task.exception()!r}")

    async def launch(self, ip, *command, **pipes):
        with (self.folder / f"{ip}.log").open("a") as log:
            print(f"-- started at {time.monotonic():.3f}", file=log, flush=True)
            command = ["nsenter", f"--net=/run/netns/{ip}", *map(str, command)]
            streams = {"stdout": log, "stderr": log, **pipes}
            return await asyncio.create_subprocess_exec(*command, **streams, limit=1 << 24)

    async def start(self):
        setup = self.setup
        everyone = [(r, rank) for r in range(setup.replicas) for rank in range(setup.ranks)]
        await shell("ip link set dev lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for ip in [ETCD, *self.hosts, *{self.rank_ip(*who) for who in everyone}]:
            await add_host(ip)
        if setup.store == "etcd":
            await self.start_etcd()
        await self.start_nodes()
        for ip in self.hosts:
            await cap(ip, setup.node_mbit)
        if setup.store == "valkey":
            servers = " ".join(self.addresses)
            await shell(f"{VALKEY}/valkey-cli --cluster create {servers} --cluster-yes")
        await asyncio.gather(*(self.start_rank(*who) for who in everyone))
        async with asyncio.timeout(60):
            while not all(s["ready"] and not s["sick"] for s in self.stats.values()):
                await asyncio.sleep(0.1)
        await asyncio.sleep(SETTLE_S)
        self.spawn(self.watch())

    async def start_etcd(self):
        url = f"http://{ETCD}:2379"
        urls = "--listen-client-urls", url, "--advertise-client-urls", url
        self.etcd = await self.launch(ETCD, "etcd", "--data-dir", SCRATCH / "etcd", *urls)
        await self.has_logged(ETCD, "ready to serve client requests")

    def keeps_data(self, node):
        return self.setup.store != "valkey" and node % 2 == 0

    def dialled(self, node):
        """The IP address to which ranks send this node's packets."""
        return self.hosts[node]

    def store_command(self, node):
        return [KVPACT, "store", "--listen", self.addresses[node]]

    async def start_nodes(self):
        await asyncio.gather(*map(self.start_node, range(self.setup.nodes)))

    async def start_node(self, node):
        ip, setup, folder = self.hosts[node], self.setup, SCRATCH / self.hosts[node]
        folder.mkdir(exist_ok=True)
        if setup.store == "valkey":
            command = [VALKEY / "valkey-server", "--port", 7400, "--dir", folder, "--save", ""]
            command += ["--protected-mode", "no", "--cluster-enabled", "yes"]
            command += ["--cluster-require-full-coverage", "no"]
        else:
            command = [*self.store_command(node), "--capacity", setup.capacity]
            command += ["--threads", 1, *(["--data-dir", folder] * self.keeps_data(node))]
            command += ["--join", self.store] * (setup.store == "etcd")
        self.nodes[node] = await self.launch(ip, *command)
        self.spawn(self.mourn(self.nodes[node], f"node {node}"))
        await self.has_logged(ip, "Ready to accept" if setup.store == "valkey" else "listening on")

    async def has_logged(self, ip, words):
        """An open port is no sign: a node binds its own long before it can answer."""
        async with asyncio.timeout(60):
            while words not in (self.folder / f"{ip}.log").read_text().rpartition("-- started")[2]:
                await asyncio.sleep(0.05)

    async def start_rank(self, replica, rank):
        setup, who = self.setup, (replica, rank)
        options = {
            "slots": setup.slots,
            "slice_bytes": setup.slice_bytes,
            "shrinks": setup.shrinks > 1,
            "store": self.store,
            "ranks": [
                f"{self.rank_ip(replica, peer)}:{7500 + peer}" for peer in range(setup.ranks)
            ],
            "rank": rank,
            "shard": rank // 2 if setup.shared_shards else rank,
            "generation": self.generations[replica],
        }
        command = sys.executable, "-m", "audit.rank", json.encode(options).decode()
        process = await self.launch(self.rank_ip(*who), *command, stdin=PIPE, stdout=PIPE)
        self.stats.pop(who, None)
        self.spawn(self.listen(replica, rank, process))
        self.spawn(self.mourn(process, f"rank {who}"))
        async with asyncio.timeout(60):
            while who not in self.stats:
                if process.returncode is not None:  # `mourn` has flagged it
                    return await self.start_rank(replica, rank)
                await asyncio.sleep(0.05)
        self.ranks[who] = process
        if options["generation"] != self.generations[replica]:
            self.tell(
                who, {"e": "switch", "name": self.generations[replica], "same_weights": False}
            )

    async def mourn(self, process, name):
        if await process.wait() not in (0, -signal.SIGKILL):
            self.record("raised", error=f"{name} ended with status {process.returncode}")

    async def listen(self, replica, rank, process):
        while (line := await process.stdout.readline()).endswith(b"\n"):
            event = json.decode(line) | {"replica": replica, "rank": rank}
            self.events.append(event)
            if event["e"] == "stats":
                self.stats[replica, rank] = event
            elif event["e"] in ("done", "skipped") and event["op"] in self.listeners:
                self.listeners[event["op"]].put_nowait(event)

    def tell(self, who, order):
        if (process := self.ranks.get(who)) and not process.stdin.is_closing():
            process.stdin.write(json.encode(order) + b"\n")

    async def watch(self):
        """Record memory, and when this process stalled or the product's waited for a core."""
        waits, last = {}, time.monotonic()
        while True:
            await asyncio.sleep(0.2)
            now = time.monotonic()
            if now - last > 0.35:
                self.record("stall", start=last, of="audit")
            watched = [(node.pid, {"node": number}) for number, node in self.nodes.items()]
            watched += [
                (s["pid"], {"replica": who[0]}) for who, s in self.stats.items() if s["pid"]
            ]
            for pid, owner in watched:
                with contextlib.suppress(OSError, psutil.Error):
                    wait = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
                    if wait - waits.get(pid, wait) > 0.12:
                        self.record("stall", start=now - (wait - waits[pid]), of="core", **owner)
                    waits[pid] = wait
                    if "replica" in owner and int(now) > int(last):
                        memory = psutil.Process(pid).memory_info()
                        self.record("memory", pid=pid, bytes=memory.rss - memory.shared)
            last = now

    async def close(self):
        self.record("closing")
        for process in self.ranks.values():
            process.stdin.close()
        await asyncio.wait_for(asyncio.gather(*(p.wait() for p in self.ranks.values())), 30)
        await asyncio.sleep(0.2)
