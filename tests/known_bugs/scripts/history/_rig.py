"""Real nodes, etcd and replicas, each machine in a network namespace on one bridge. Run it inside
`unshare -nm`.

`Rig.call` makes one operation on all ranks of a replica, and keeps it in `Rig.ops`. All else is
in `Rig.events`.
"""

import asyncio
import contextlib
import ctypes
import hashlib
import itertools
import json
import os
import pickle
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from asyncio.subprocess import PIPE, STDOUT
from pathlib import Path

import psutil

HERE, KVPACT, now = Path(__file__).parent, Path(sys.executable).with_name("kvpact"), time.monotonic
ETCD = "10.7.0.2"


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


def chain(name, count, after=()):
    """`count` more hashes."""
    out, last = [], after[-1] if after else b""
    for _ in range(count):
        out.append(last := hashlib.blake2b(last + str(name).encode(), digest_size=16).digest())
    return [*after, *out]


def stamp(key):
    return int.from_bytes(key[20:28], "little") if key and len(key) > 64 else 0


def place(key):
    return int.from_bytes(key[60:64], "little") if key and len(key) > 64 else 0


class Op:
    def __init__(self, **fields):
        self.__dict__.update(fields)
        self.sent, self.done, self.skipped, self.start = {}, {}, {}, now()

    first = property(lambda s: next((d for d in s.done.values() if not d["undecided"]), None))
    v = property(lambda s: s.first["v"] if s.first else "?" * len(s.blocks))
    hits = property(lambda s: len(s.v) - len(s.v.lstrip("h")))
    ok = property(lambda s: not s.v.strip("hs"))
    exact = property(lambda s: s.first["exact"] if s.first else [None] * len(s.blocks))
    found = property(lambda s: s.first["keys"] if s.first and s.first["end"] else None)
    reasons = property(
        lambda s: sorted({r for d in s.done.values() for r in [*d["reasons"], d["pressure"]] if r})
    )


class Rig:
    def __init__(
        self,
        store="list",
        nodes=6,
        racks=3,
        replicas=((0,), (0, 0), (0, 0, 1, 1)),
        capacity="128MiB",
        disk="",
        size=256,
        slots=6000,
        logs=None,
        shards=4,
    ):
        self.shards, self.flags = shards, []
        self.kind, self.count, self.racks, self.replicas = store, nodes, racks, replicas
        self.capacity, self.disk, self.size, self.slots, self.logs = (
            capacity,
            disk,
            size,
            slots,
            logs,
        )
        self.nodes, self.ranks, self.stats, self.ops, self.events, self.waiters = (
            {},
            {},
            {},
            {},
            [],
            {},
        )
        self.hosts, self.children, self.tasks, self.ids = set(), [], set(), itertools.count(1)
        self.ips = {n: f"10.7.1.{10 + n}" for n in range(80)}
        self.generations = ["g0"] * len(replicas)
        self.store = (
            f"etcd://{ETCD}:2379/h"
            if store == "etcd"
            else ",".join(map(self.address, range(nodes)))
        )

    def address(self, node):
        return f"{self.ips[node]}:7400"

    def rack(self, node):
        return node % self.racks if self.racks else node

    def rank_ip(self, replica, rank):
        return f"10.7.{2 + replica}.{10 + self.replicas[replica][rank]}"

    def folders(self, node):
        return [self.dir / f"{kind}-{node}" for kind in ("data", "disk", "cache")]

    def note(self, e, **fields):
        self.events.append({"e": e, "t": now(), **fields})
        return self.events[-1]

    def spawn(self, coroutine):
        def ended(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                traceback.print_exception(task.exception())

        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(ended)
        return task

    def host(self, ip):
        if ip not in self.hosts:
            self.hosts.add(ip)
            sh(f"""ip netns add {ip}; ip link add name v{ip} type veth peer name eth0 netns {ip}; ip link set dev v{ip} master br0 up
                ip -n {ip} addr add {ip}/16 dev eth0; ip -n {ip} link set dev eth0 up; ip -n {ip} link set dev lo up""")  # noqa: E501

    def cut(self, ip, off=True):
        sh(f"ip link set dev v{ip} {'nomaster' if off else 'master br0'}")

    async def launch(self, ip, name, *command, cache=None, **pipes):
        self.host(ip)
        with (self.logs / f"{name}.log").open("a") as log:
            print(
                f"-- started at {now() - self.t0:.2f} {time.strftime('%X')}", file=log, flush=True
            )
            env = os.environ | {
                "KVPACT_SECRET": "a secret for this run alone 0123456789",
                "KVPACT_TRUSTED_NETWORK": "1",
                "XDG_CACHE_HOME": str(cache or self.dir / f"cache-{ip}"),
            }
            process = await asyncio.create_subprocess_exec(
                "nsenter",
                f"--net=/run/netns/{ip}",
                *map(str, command),
                env=env,
                **{"stdout": log, "stderr": log, **pipes},
                start_new_session=True,
            )
        self.children.append(process)
        return process

    async def logged(self, name, words, process):
        async with asyncio.timeout(60):
            while words not in (
                text := (self.logs / f"{name}.log").read_text().rpartition("-- started")[2]
            ):
                if process.returncode is not None:
                    raise RuntimeError(f"{name} ended: {text[-600:]}")
                await asyncio.sleep(0.05)

    async def start_etcd(self):
        url = f"http://{ETCD}:2379"
        self.etcd = await self.launch(
            ETCD,
            "etcd",
            "etcd",
            "--data-dir",
            self.dir / "etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
        )
        await self.logged("etcd", "ready to serve client requests", self.etcd)

    async def start_node(self, n):
        data, disk, cache = self.folders(n)
        command = [
            KVPACT,
            "store",
            "--threads",
            1,
            "--listen",
            self.address(n),
            "--capacity",
            self.capacity,
            "--data-dir",
            data,
            "--exit-with-parent",
            os.getpid(),
        ]
        command += ["--join", self.store] * (self.kind == "etcd") + [
            "--rack",
            f"r{self.rack(n)}",
        ] * bool(self.racks)
        command += [
            "--disk",
            disk,
            "--disk-capacity",
            self.disk,
            "--disk-writes",
            "unlimited",
        ] * bool(self.disk)
        self.nodes[n] = await self.launch(
            self.ips[n], f"node{n}", *command, *self.flags, cache=cache
        )
        self.spawn(self.mourn(self.nodes[n], f"node {n}"))
        await self.logged(f"node{n}", "listening on", self.nodes[n])

    async def stop_node(self, n, sig=signal.SIGKILL):
        with contextlib.suppress(ProcessLookupError):
            self.nodes[n].send_signal(sig)
        await self.nodes[n].wait()

    async def mourn(self, process, name):
        if await process.wait() not in (0, -9):
            self.note("raised", error=f"{name} ended with status {process.returncode}")

    async def start_rank(self, replica, rank):
        who = replica, rank
        o = {
            "ranks": [
                f"{self.rank_ip(replica, r)}:{7500 + r}" for r in range(len(self.replicas[replica]))
            ],
            "rank": rank,
            "shards": self.shards,
            "size": self.size,
            "slots": self.slots,
            "store": self.store,
            "generation": self.generations[replica],
        }
        process = await self.launch(
            self.rank_ip(*who),
            f"rank{replica}.{rank}",
            sys.executable,
            HERE / "_rank.py",
            pickle.dumps(o).hex(),
            stdin=PIPE,
            stdout=PIPE,
        )
        self.stats.pop(who, None)
        self.spawn(self.listen(who, process))
        self.spawn(self.mourn(process, f"rank {who}"))
        async with asyncio.timeout(60):
            while who not in self.stats:
                await asyncio.sleep(0.05)
        self.ranks[who] = process

    async def listen(self, who, process):
        with contextlib.suppress(asyncio.IncompleteReadError):
            while True:
                e = pickle.loads(
                    await process.stdout.readexactly(
                        struct.unpack("<I", await process.stdout.readexactly(4))[0]
                    )
                )
                if op := self.ops.get(e.get("op")):
                    if e["e"] == "done" and op.done:  # equal lists are kept once
                        e |= {
                            k: v for k, v in next(iter(op.done.values())).items() if e.get(k) == v
                        }
                    getattr(op, e["e"])[who[1]] = e
                    if len(op.done) + len(op.skipped) >= len(op.ranks) and op.id in self.waiters:
                        self.waiters.pop(op.id).set()
                    continue
                if e["e"] == "stats":
                    old, self.stats[who] = self.stats.get(who, {}), e
                    if old | {"t": 0} == e | {"t": 0}:
                        continue
                self.events.append(e | {"who": who})

    def tell(self, who, order):
        if (p := self.ranks.get(who)) and p.returncode is None and not p.stdin.is_closing():
            data = pickle.dumps(order)
            p.stdin.write(struct.pack("<I", len(data)) + data)
            return True

    async def call(
        self,
        replica,
        kind,
        blocks,
        keys=None,
        tenant=None,
        ranks=None,
        label=None,
        cancel=None,
        **options,
    ):
        everyone = range(len(self.replicas[replica]))
        op = Op(
            id=next(self.ids),
            replica=replica,
            kind=kind,
            blocks=list(blocks),
            keys=list(keys or blocks),
            tenant=tenant,
            options=options,
            generation=self.generations[replica],
            label=label,
            twisted=ranks is not None or cancel is not None or bool(label),
        )
        self.ops[op.id], self.waiters[op.id] = op, (event := asyncio.Event())
        order = {
            "e": "call",
            "op": op.id,
            "kind": kind,
            "blocks": op.blocks,
            "keys": op.keys,
            "tenant": tenant,
            "options": options,
            "label": label,
        }
        op.ranks = [
            r for r in (everyone if ranks is None else ranks) if self.tell((replica, r), order)
        ]
        if cancel is not None:
            await asyncio.sleep(cancel)
            self.tell((replica, op.id % len(everyone)), {"e": "cancel", "op": op.id})
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(event.wait(), 12 if op.ranks else 0.01)
        self.waiters.pop(op.id, None)
        return op

    async def store_chain(self, replica, blocks, tenant=None, whole=False, **terms):
        """As a scheduler does: a match, and an offload of the rest."""
        m = await self.call(replica, "match", blocks, tenant=tenant)
        at = 0 if whole else m.hits
        return m, (
            await self.call(replica, "offload", blocks[at:], m.found[at:], tenant, **terms)
            if m.found and at < len(blocks)
            else None
        )

    async def command(self, *words):
        e = self.note("command", words=words, end=float("inf"), status=None)
        p = await self.launch(
            "10.7.0.3",
            "operator",
            KVPACT,
            *words,
            "--store",
            self.store,
            stdout=PIPE,
            stderr=STDOUT,
        )
        try:
            output = (await asyncio.wait_for(p.communicate(), 70))[0].decode()
        except TimeoutError:
            p.kill()
            output = "no end in 70 s"
        e.update(end=now(), status=p.returncode, output=output)
        return e

    async def counts(self, name):
        """Of each node that answers `kvpact status`."""
        output = (await self.command("status", "--json"))["output"]
        return [
            node["stats"][name]
            for node in json.loads(output.splitlines()[0])["nodes"]
            if node["stats"]
        ]

    async def ready(self, limit=60):
        async with asyncio.timeout(limit):
            while not all(s["ready"] and not s["sick"] for s in self.stats.values()):
                await asyncio.sleep(0.1)

    async def watch(self):
        last, cores = now(), os.sched_getaffinity(0)
        for step in itertools.count():
            await asyncio.sleep(0.5)
            busy = psutil.cpu_percent(percpu=True)
            if now() - last > 0.9 or sum(busy[c] for c in cores) > 90 * len(cores):
                self.note("stall", start=last)
            last = now()
            if step % 10 == 0:
                pids = {p.pid: f"node{n}" for n, p in self.nodes.items() if p.returncode is None}
                for pid, name in (
                    pids | {s["pid"]: f"executor{w[0]}" for w, s in self.stats.items() if s["pid"]}
                ).items():
                    with contextlib.suppress(psutil.Error):
                        p = psutil.Process(pid)
                        m = p.memory_info()
                        self.note(
                            "weight",
                            name=name,
                            pid=pid,
                            bytes=m.rss - m.shared,
                            files=p.num_fds(),
                            threads=p.num_threads(),
                        )

    async def __aenter__(self):
        if {name for name, link in psutil.net_if_stats().items() if link.isup} - {"lo"}:
            raise RuntimeError("run this in a network and mount namespace of its own")
        ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
        sh("mount -t tmpfs tmpfs /run; ip link add br0 type bridge; ip link set br0 up")
        self.dir, self.t0 = Path(tempfile.mkdtemp(dir="/run")), now()
        self.logs = Path(self.logs or self.dir)
        try:
            if self.kind == "etcd":
                await self.start_etcd()
            await asyncio.gather(*map(self.start_node, range(self.count)))
            await asyncio.gather(
                *(
                    self.start_rank(r, k)
                    for r, ranks in enumerate(self.replicas)
                    for k in range(len(ranks))
                )
            )
            await self.ready()
            await asyncio.sleep(5 if self.kind == "etcd" else 1)
        except BaseException:
            await self.__aexit__()
            raise
        self.spawn(self.watch())
        return self

    async def __aexit__(self, *_):
        self.note("closing")
        for p in self.ranks.values():
            p.stdin.close()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*(p.wait() for p in self.ranks.values())), 4)
        for task in list(self.tasks):
            task.cancel()
        for _ in range(
            4
        ):  # keepers, executors and couriers that have lost their parents are this process's children  # noqa: E501
            for listing in Path("/proc/self/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    for pid in map(int, listing.read_text().split()):
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(pid, signal.SIGKILL)
            await asyncio.sleep(0.1)
        for p in self.children:
            with contextlib.suppress(ProcessLookupError):
                p.kill()
        await asyncio.gather(*(p.wait() for p in self.children))


def find(scene):
    """Runs a find: `scene(control)` returns whether the bug showed."""
    if not os.environ.get("RIG_IS_ISOLATED"):  # since the rig mounts over /run
        os.environ["RIG_IS_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, "-u", *sys.argv])
    try:
        status = int(bool(asyncio.run(asyncio.wait_for(scene("--control" in sys.argv), 400))))
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        status = 2
    sys.exit(status)
