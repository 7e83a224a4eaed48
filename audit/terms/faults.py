"""What befalls the store, one step after another or several at once, and what its operator does."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from signal import SIGKILL, SIGTERM

from audit.disks import SICKNESSES
from audit.faults import cut, pause, pause_during
from audit.record import RECOVERY_S
from audit.rig import ETCD, SCRATCH, cap, send_signal, shell
from audit.terms.etcd import MEMBERS
from audit.terms.rig import MACHINES
from audit.terms.traffic import CAPPED, ERASED

QUOTA = 6 << 20
REPLICAS = [f"10.{1 + replica}.0.0/16" for replica in range(len(MACHINES))]
REPAIR_S = 60
DRAIN_S = 180  # longer than any retention, for which a drain may wait


class Faults:
    """Each step takes a rack's nodes and a time."""

    def __init__(self, rig, traffic, rng):
        self.rig, self.traffic, self.rng, self.setup = rig, traffic, rng, rig.setup
        self.ports, self.locks = itertools.count(7401), defaultdict(asyncio.Lock)

    async def run(self, seconds):
        if self.setup.previous:
            await self.upgrade()
        end = time.monotonic() + seconds
        if self.setup.store != "valkey":
            await self.rig.command("quota", CAPPED, str(QUOTA))
        stories = [self.story(end) for _ in range(2 if self.setup.overlaps else 1)]
        await asyncio.gather(self.erasures(end), *stories)
        await self.settle()
        await self.erase(ERASED[0])
        await self.traffic.census()

    async def story(self, end):
        rig, rng, steps = self.rig, self.rng, self.setup.steps.split(",")
        await asyncio.sleep(10)
        for step in itertools.cycle(rng.sample(steps, len(steps))):
            if time.monotonic() > end:
                return
            rack = rig.rack_of(rng.randrange(self.setup.nodes))
            nodes = [node for node in range(self.setup.nodes) if rig.rack_of(node) == rack]
            length = rng.choice([0.1, 1, 3, 6, 15] if self.setup.overlaps else [0.1, 7, 20, 20, 20])
            async with self.locks[rack]:
                rig.spawn(self.traffic.census(length + 4))
                await getattr(self, step)(nodes, length)
            await (asyncio.sleep(rng.uniform(0, 6)) if self.setup.overlaps else self.settle())

    async def settle(self):
        """Waits until no block is short of a copy, and reads a sample of all that was stored."""
        rig = self.rig
        await asyncio.sleep(RECOVERY_S)
        await self.traffic.census()
        began = time.monotonic()
        while self.setup.store != "valkey":
            nodes = (await rig.status()).get("nodes", [])
            living = {node["address"] for node in nodes if node["stats"]}
            for node in nodes:
                if not node["stats"] and node["address"] in living:  # it came back as a new node
                    await rig.command("drain", "--gone", node["id"])
            short = {n["address"]: n["stats"]["short_blocks"] if n["stats"] else -1 for n in nodes}
            if not any(short.values()) or time.monotonic() > began + REPAIR_S:
                rig.record("repair", short=short, took_s=time.monotonic() - began)
                rig.record("tenants", **await rig.status("--tenants"))
                return

    async def erasures(self, end):
        while time.monotonic() + 20 < end:
            await asyncio.sleep(self.rng.uniform(5, 20))
            await self.erase(self.rng.choice(ERASED))

    async def erase(self, tenant):
        if (await self.rig.command("erase", tenant, "--yes"))["status"] == 0:
            async with self.locks["drives"]:
                await self.rig.scan()

    async def upgrade(self):
        """Every node is upgraded, one goes back and forth, and the upgrade is finished."""
        rig, everyone = self.rig, list(range(self.setup.nodes))
        for node in everyone * 3 if self.setup.overlaps else [*everyone, 0, 0]:
            await self.traffic.census()
            rig.old_nodes ^= {node}
            if self.setup.overlaps:  # all go back, and none is stopped in good order
                await self.rng.choice([self.kill, self.reboot])([node], 0)
                if node == everyone[-1]:
                    await self.traffic.census(2 * RECOVERY_S)
            else:
                await self.stop([node], 0)
            if node == self.setup.nodes // 2:
                if self.setup.store == "etcd":
                    await self.drain([0], 0)
                    await self.drain([node + 1], 0)
                await asyncio.sleep(RECOVERY_S)
                await self.traffic.census(8)
        await asyncio.sleep(3)
        await rig.command("upgrade")

    @contextlib.contextmanager
    def recorded(self, what, nodes=(), replica=None, loses=None):
        """`nodes` are out of reach. It `loses` all of their blocks, their memory's, or none."""
        racks = sorted(set(map(self.rig.rack_of, nodes)))
        fields = {"nodes": nodes, "racks": racks, "replica": replica, "loses": loses}
        event = self.rig.record("fault", what=what, **fields)
        print(f"{event['t']:.1f}: {what}, nodes {nodes}, replica {replica}", flush=True)
        try:
            yield
        finally:
            event["end"] = time.monotonic()

    @contextlib.asynccontextmanager
    async def down(self, what, nodes, length, loses=None, number=SIGKILL):
        with self.recorded(what, nodes, loses="all" if self.setup.store == "valkey" else loses):
            for node in nodes:
                send_signal(self.rig.nodes[node].pid, number)
            await asyncio.gather(*(self.rig.nodes[node].wait() for node in nodes))
            yield
            await asyncio.sleep(length)
            await asyncio.gather(*map(self.rig.start_node, nodes))

    async def calm(self, nodes, length):
        await asyncio.sleep(length)

    async def step_date(self, nodes, length):
        """One wrong date excuses nothing. Its node may restart with it."""
        async with self.locks["dates"]:
            with self.recorded("step date"):
                self.rig.set_date(nodes[0], self.rng.choice([-86_400, -30, 30, 86_400]))
                await asyncio.sleep(length / 2)
                if self.rng.random() < 0.5:
                    await self.kill(nodes[:1], 1)
                await asyncio.sleep(length / 2)
                self.rig.set_date(nodes[0])

    async def kill(self, nodes, length):
        async with self.down("kill", nodes, length):
            pass

    async def stop(self, nodes, length):
        async with self.down("stop", [self.rng.choice(nodes)], length, number=SIGTERM):
            pass

    async def readdress(self, nodes, length):
        async with self.down("readdress", nodes, length):
            for node in nodes:
                self.rig.addresses[node] = f"{self.rig.hosts[node]}:{next(self.ports)}"

    async def kill_all(self, nodes, length):
        await self.kill(list(range(self.setup.nodes)), 0)

    async def lose(self, nodes, length):
        """Their machines come back with nothing."""
        async with self.down("lose", nodes, length, "all"):
            for node in nodes:
                self.rig.empty(*self.rig.folders(node))

    async def lose_two(self, nodes, length):
        """A second rack goes once the first one's blocks have been copied again."""
        rig, count = self.rig, self.setup.nodes
        async with self.down("lose", nodes, 0, "all"):
            for node in nodes:
                rig.empty(*rig.folders(node))
            await asyncio.sleep(20)
            async with asyncio.timeout(REPAIR_S):
                while any(
                    (n["stats"] or {}).get("short_blocks") for n in (await rig.status())["nodes"]
                ):
                    pass
            rig.record("made_good", nodes=nodes)
            rig.spawn(self.traffic.census(12))
            await self.lose([(node + len(nodes)) % count for node in nodes], 12)

    async def reboot(self, nodes, length):
        rig = self.rig
        async with self.down("reboot", nodes, length, "memory" if self.setup.disk else "all"):
            for node in nodes:
                rig.empty(rig.folders(node)[0])
                if rig.drives:
                    async with self.locks["drives"]:
                        await asyncio.to_thread(rig.drives[node].cut_power)
                        await asyncio.to_thread(rig.drives[node].power_on)

    async def restore(self, nodes, length, which=slice(3)):
        """A node's files go back to before an erasure."""
        rig, node = self.rig, self.rng.choice(nodes)
        backup, folders = (
            SCRATCH / f"backup-{node}",
            [f for f in rig.folders(node)[which] if f.exists()],
        )
        with self.recorded("pause", [node]), pause_during([rig.nodes[node].pid]):
            await shell(f"mkdir {backup}; cp -a {' '.join(map(str, folders))} {backup}")
        await asyncio.sleep(RECOVERY_S + 3)
        await self.erase(self.rng.choice(ERASED))
        async with self.down("restore", [node], length, "all"):
            rig.empty(*folders)
            await shell(f"cp -a {backup}/* {SCRATCH}; rm -r {backup}")
        await self.traffic.census()

    async def drain(self, nodes, length):
        """A new node takes its place. That is no fault, so it excuses nothing."""
        rig, node = self.rig, self.rng.choice(nodes)
        with self.recorded(f"drain {node}"):
            async with asyncio.timeout(DRAIN_S):
                while rig.nodes[node].returncode is None:
                    await rig.command("drain", rig.addresses[node])
                    await asyncio.sleep(1)
            rig.empty(*rig.folders(node))
            await asyncio.sleep(length / 4)
            rig.addresses[node] = f"{rig.hosts[node]}:{next(self.ports)}"
            await rig.start_node(node)

    async def pause(self, nodes, length):
        with self.recorded("pause", nodes):
            await pause([self.rig.nodes[node].pid for node in nodes], length)

    async def cut(self, nodes, length, what="cut", also=(), only_from=None):
        inside = [*(self.rig.hosts[node] for node in nodes), *also]
        outside = [ip for ip in only_from or [*self.rig.hosts, ETCD, *REPLICAS] if ip not in inside]
        pairs = [*itertools.product(inside, outside), *itertools.product(outside, inside)]
        with self.recorded(what, nodes):
            await cut([f"from {a} to {b}" for a, b in pairs], length)

    async def cut_from_nodes(self, nodes, length):
        await self.cut(nodes, length, "cut from nodes", only_from=self.rig.hosts)

    async def cut_from_ranks(self, nodes, length):
        await self.cut(nodes, length, "cut from ranks", only_from=REPLICAS)

    async def lossy(self, nodes, length):
        table, ips = f"lossy{nodes[0]}", ",".join(self.rig.hosts[node] for node in nodes)
        rules = [f"ip {end} {{ {ips} }} numgen random mod 2 0 drop;" for end in ("saddr", "daddr")]
        chain = f"chain c {{ type filter hook forward priority 0; {' '.join(rules)} }};"
        with self.recorded("lossy", nodes):
            await shell(f"nft 'table ip {table} {{ {chain} }}'")
            await asyncio.sleep(length)
            await shell(f"nft delete table ip {table}")

    async def cut_with_etcd(self, nodes, length):
        """Only the operator still reaches both sides."""
        cutting = asyncio.create_task(self.cut(nodes, 25, "cut with etcd", [ETCD]))
        await asyncio.sleep(19)
        shares = {n["address"]: n["share"] for n in (await self.rig.status()).get("nodes", [])}
        others = [address for node, address in enumerate(self.rig.addresses) if node not in nodes]
        self.rig.record("majority", shares={address: shares.get(address) for address in others})
        await cutting

    async def slow(self, nodes, length):
        with self.recorded("slow", nodes[:1]):
            await cap(self.rig.hosts[nodes[0]], 1)
            await asyncio.sleep(length)
            await cap(self.rig.hosts[nodes[0]], self.setup.node_mbit)

    async def sicken(self, nodes, length, what=None):
        what = what or self.rng.choice(["slow disk", "hang disk"])
        async with self.locks["drives"]:
            with self.recorded(what, nodes[:1]), self.rig.drives[nodes[0]].sick(SICKNESSES[what]):
                await asyncio.sleep(length)

    async def fail_disk(self, nodes, length):
        """Its file system stays read-only until it is mounted again. The node's memory is kept."""
        drive = self.rig.drives[nodes[0]]
        async with self.locks["drives"]:
            with self.recorded("fail disk", nodes[:1]), drive.sick(SICKNESSES["fail disk"]):
                await asyncio.sleep(length)
            async with self.down("remount", nodes[:1], 0):
                await asyncio.to_thread(drive.cut_power)
                await asyncio.to_thread(drive.power_on)

    async def hang_and_reboot(self, nodes, length):
        """What the drive has not synced since it hung is torn off."""
        rig, drive = self.rig, self.rig.drives[nodes[0]]
        async with self.locks["drives"]:
            hang = self.recorded("hang disk", nodes[:1], loses="memory")
            with hang, drive.sick(SICKNESSES["hang disk"]):
                await asyncio.sleep(length)
                rig.nodes[nodes[0]].kill()
                await asyncio.to_thread(drive.cut_power)
            async with self.down("reboot", nodes[:1], 0, "memory"):
                rig.empty(rig.folders(nodes[0])[0])
                await asyncio.to_thread(drive.power_on)

    async def fill_disks(self, nodes, length):
        """A node has its space already, so this excuses nothing."""
        with self.recorded("fill disks"):
            for node in nodes:
                await asyncio.to_thread(self.rig.drives[node].fill)
            await self.erase(self.rng.choice(ERASED))
            await asyncio.sleep(length)
            await self.reboot(nodes, 0)
            await self.traffic.census(RECOVERY_S + 4)
            for node in nodes:
                await asyncio.to_thread(self.rig.drives[node].make_room)

    async def damage(self, nodes, length):
        """Sectors all over a node's blocks, in memory and on its drive, turn to noise."""
        data, disk, _ = self.rig.folders(nodes[0])
        async with self.down("damage", nodes[:1], 0, "all"):
            for path in [data / "kvpact.blocks", *disk.glob("kvpact.disk")]:
                with path.open("r+b") as file:
                    for sector in self.rng.sample(range(path.stat().st_size // 512), 500):
                        file.seek(sector * 512)
                        file.write(self.rng.randbytes(512))

    async def empty_disk(self, nodes, length):
        async with self.down("empty disk", nodes[:1], length, "all"):
            self.rig.empty(self.rig.folders(nodes[0])[1])

    async def old_disk(self, nodes, length):
        await self.restore(nodes, length, slice(1, 2))

    async def old_memory(self, nodes, length):
        await self.restore(nodes, length, slice(1))

    @contextlib.asynccontextmanager
    async def without_etcd(self, length, members=MEMBERS):
        with self.recorded("kill etcd" if len(members) > 1 else "kill leader"):
            await self.rig.etcd.kill(members)
            yield
            await asyncio.sleep(length)
            await self.rig.etcd.start(members)

    async def kill_etcd(self, nodes, length):
        async with self.locks["etcd"], self.without_etcd(length):
            pass

    async def empty_etcd(self, nodes, length):
        async with self.locks["etcd"], self.without_etcd(length):
            self.rig.etcd.empty()

    async def restore_etcd(self, nodes, length):
        """Its backup knows neither of an erasure nor of a node that has replaced another."""
        async with self.locks["etcd"]:
            await self.rig.etcd.back_up()
            await self.drain(nodes, 0)
            await self.erase(self.rng.choice(ERASED))
            async with self.without_etcd(length):
                await self.rig.etcd.restore()
            await self.erase(self.rng.choice(ERASED))

    async def kill_leader(self, nodes, length):
        """The other two members must carry a drain."""
        async with self.locks["etcd"], self.without_etcd(0, [await self.rig.etcd.leader()]):
            await self.drain(nodes, length)

    async def pause_leader(self, nodes, length):
        async with self.locks["etcd"]:
            leader = self.rig.etcd.processes[await self.rig.etcd.leader()]
            with self.recorded("pause leader"), pause_during([leader.pid]):
                await self.drain(nodes, length)

    async def lose_quorum(self, nodes, length):
        """A rack restarts meanwhile."""
        async with self.locks["etcd"], self.without_etcd(length, self.rng.sample(MEMBERS, 2)):
            await asyncio.sleep(length / 2)
            await self.kill(nodes, 0)

    async def kill_rank(self, nodes, length):
        rig = self.rig
        async with self.locks["ranks"]:
            who = self.rng.choice(sorted(rig.ranks))
            with self.recorded("kill rank", replica=who[0]):
                rig.ranks.pop(who).kill()
                await asyncio.sleep(1)
                await rig.start_rank(*who)

    async def kill_executor(self, nodes, length):
        who, stats = self.rng.choice(sorted(self.rig.stats.items()))
        if stats["pid"]:
            with self.recorded("kill executor", replica=who[0]):
                send_signal(stats["pid"], SIGKILL)
