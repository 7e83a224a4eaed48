"""Faults, overloads and generation switches, drawn from a seed."""

import asyncio
import contextlib
import itertools
import os
import time
from collections import defaultdict
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import psutil

from audit.record import EVICTION_S, SLOWEST_MBIT
from audit.rig import ETCD, cap, send_signal, shell

LONG_S = 13  # longer than the 10 s for which a broken link loses nothing
ENDS_NODE = ("kill node", "stop node", "readdress node", "restore node")
RULE_NUMBERS = itertools.count(1)


class Faults:
    def __init__(self, rig, traffic, rng):
        self.rig, self.traffic, self.rng, self.setup = rig, traffic, rng, rig.setup
        self.locks = defaultdict(asyncio.Lock)  # one fault at a time has each node, replica or etcd
        self.names = ["g0", "g1"]  # the generations that are not retired
        self.visited = [{"g0"} for _ in range(self.setup.replicas)]

    async def run(self, seconds):
        rng, setup, end = self.rng, self.setup, time.monotonic() + seconds
        of_nodes = [self.kill_node, self.stop_node, self.pause_node, self.cut_node, self.slow_node]
        of_replicas = [self.kill_ranks, self.kill_executors, self.pause_ranks, self.cut_ranks]
        if setup.machines < setup.ranks:
            of_replicas += [self.kill_machines, self.kill_starter, self.restart_in_turn]
        if setup.machines == 1:
            of_replicas.remove(self.cut_ranks)
        deck = []
        async with asyncio.TaskGroup() as group:
            if setup.surge:
                group.create_task(self.surges(end))
            group.create_task(self.switches(end))
            group.create_task(self.story(end))
            while setup.fault_gap_s and end - time.monotonic() > setup.fault_gap_s:
                await asyncio.sleep(rng.uniform(0.1, 1.9) * setup.fault_gap_s)
                if not deck:
                    deck = [*of_nodes, *of_replicas, self.cut_link, self.pause_executors]
                    deck += [self.kill_etcd, self.pause_etcd] * (setup.store == "etcd")
                    rng.shuffle(deck)
                fault = deck.pop()
                target = ("node", rng.randrange(setup.nodes))
                if fault in (*of_replicas, self.cut_link, self.pause_executors):
                    target = ("replica", rng.randrange(setup.replicas))
                elif fault not in of_nodes:
                    target = ("etcd", 0)
                length = rng.choice([0.2, 0.7, 1.5, 3, 3, 6, LONG_S]) * setup.fault_gap_s / 5
                if not self.locks[target].locked():
                    group.create_task(self.hold(fault, target, length))

    async def story(self, end):
        """Faults in a set order, beside the random ones. Only some set-ups have any."""

    async def hold(self, fault, target, length):
        async with self.locks[target]:
            await fault(target[1], length)

    @contextlib.contextmanager
    def recorded(self, what, *, replica=None, ranks=(), node=None, loses=None, **more):
        """`loses` says which of the node's blocks may be gone: all, or the recent ones."""
        event = self.rig.record("fault", what=what, replica=replica, ranks=ranks, node=node)
        event |= more
        print(
            f"{event['t']:.1f}: {what}, replica {replica}, ranks {ranks}, node {node}", flush=True
        )
        yield event
        event["end"] = time.monotonic()
        length = event["end"] - event["t"]
        if node is not None and length > 9:
            loses = loses or "recent"
        evicted = length > (EVICTION_S if what in ENDS_NODE else 9) and what != "slow node"
        renewed = what == "readdress node" or loses == "all"
        of_member = self.setup.store == "etcd" and node is not None and replica is None
        event |= {"loses": loses, "changes_map": of_member and (evicted or renewed)}

    def some_ranks(self):
        ranks = range(self.setup.ranks)
        return self.rng.sample(ranks, self.rng.choice([1, 1, 1, 2, len(ranks)]))

    async def kill_node(self, node, length, what="kill node", number=SIGKILL):
        with self.recorded(what, node=node, loses=None if self.rig.keeps_data(node) else "all"):
            self.rig.nodes[node].send_signal(number)
            await self.rig.nodes[node].wait()
            await asyncio.sleep(length)
            await self.rig.start_node(node)

    async def stop_node(self, node, length):
        what = "stop node" if self.rig.keeps_data(node) else "kill node"
        await self.kill_node(node, length, what, SIGTERM)

    async def pause_node(self, node, length):
        with self.recorded("pause node", node=node):
            await pause([self.rig.nodes[node].pid], length)

    async def cut_node(self, node, length):
        with self.recorded("cut node", node=node):
            ips = {self.rig.hosts[node], self.rig.dialled(node)}
            await cut([f"{way} {ip}" for ip in ips for way in ("from", "to")], length)

    async def slow_node(self, node, length):
        with self.recorded("slow node", node=node):
            await cap(self.rig.hosts[node], self.rng.choice([1, 5]) * SLOWEST_MBIT)
            await asyncio.sleep(length)
            await cap(self.rig.hosts[node], self.setup.node_mbit)

    async def cut_link(self, replica, length):
        node = self.rng.randrange(self.setup.nodes)
        ends = [(self.rig.rank_ip(replica, r), self.rig.dialled(node)) for r in self.some_ranks()]
        with self.recorded("cut link", replica=replica, node=node):
            await cut(self.between(ends), length)

    async def cut_ranks(self, replica, length):
        rig = self.rig
        ranks = rig.with_mates(self.some_ranks()[: self.setup.machines - 1])
        others = sorted(set(range(self.setup.ranks)) - set(ranks))
        others = rig.with_mates(others[: self.rng.choice([1, len(others)])])
        ends = {(rig.rank_ip(replica, a), rig.rank_ip(replica, b)) for a in ranks for b in others}
        # Where only some links are cut, either end may be left out of the majority.
        partial = len(ranks + others) < self.setup.ranks
        with self.recorded("cut ranks", replica=replica, ranks=ranks + others * partial):
            await cut(self.between(ends), length)

    def between(self, ends):
        ways = self.rng.choice([[1], [-1], [1, -1], [1, -1]])
        return ["from {} to {}".format(*pair[::way]) for pair in ends for way in ways]

    async def kill_ranks(self, replica, length):
        async with self.without_ranks([replica], self.some_ranks()):
            await asyncio.sleep(length)

    async def kill_machines(self, replica, length):
        ranks = self.rig.with_mates(self.some_ranks())
        pids = self.all_processes(replica, ranks)
        async with self.without_ranks([replica], ranks, "kill machines"):
            for pid in pids:
                send_signal(pid, SIGKILL)
            await asyncio.sleep(length)

    async def kill_starter(self, replica, length):
        """The rank that started rank 0's executor."""
        executors, mates = set(self.executors(replica, [0])), self.rig.with_mates([0])
        starters = [r for r in mates if executors & family_of(self.rig.ranks[replica, r].pid)]
        async with self.without_ranks([replica], starters or [0]):
            await asyncio.sleep(length)

    async def restart_in_turn(self, replica, length):
        for rank in range(self.setup.ranks):
            async with self.without_ranks([replica], [rank]):
                await asyncio.sleep(length / self.setup.ranks)

    @contextlib.asynccontextmanager
    async def without_ranks(self, replicas, ranks, what="kill ranks"):
        with contextlib.ExitStack() as stack:
            for replica in replicas:
                stack.enter_context(self.recorded(what, replica=replica, ranks=ranks))
            everyone = [(replica, rank) for replica in replicas for rank in ranks]
            for who in everyone:
                self.rig.ranks.pop(who).kill()
            yield
            await asyncio.gather(*(self.rig.start_rank(*who) for who in everyone))

    @contextlib.asynccontextmanager
    async def without_replicas(self):
        replicas = range(self.setup.replicas)
        async with contextlib.AsyncExitStack() as stack:
            for replica in replicas:
                await stack.enter_async_context(self.locks["replica", replica])
            async with self.without_ranks(replicas, list(range(self.setup.ranks))):
                await asyncio.sleep(0.2)  # for their executors to follow
                yield

    def executors(self, replica, ranks):
        return sorted(filter(None, {self.rig.stats[replica, rank]["pid"] for rank in ranks}))

    def all_processes(self, replica, ranks):
        families = (family_of(self.rig.ranks[replica, rank].pid) for rank in ranks)
        return set(self.executors(replica, ranks)).union(*families)

    def some_executors(self, replica):
        """What to record of a fault on them, and their ids. Shared ones may lose their keepers."""
        ranks = self.rig.with_mates(self.some_ranks())
        shared = all(len(self.rig.with_mates([rank])) > 1 for rank in ranks)
        pids, keepers = self.executors(replica, ranks), shared and self.rng.random() < 0.5
        for pid in pids * keepers:
            with contextlib.suppress(ProcessLookupError):
                pids.append(os.getpgid(pid))
        return {"replica": replica, "ranks": ranks, "keepers": keepers}, pids

    async def kill_executors(self, replica, _):
        about, pids = self.some_executors(replica)
        with self.recorded("kill executors", **about):
            for pid in reversed(pids):
                send_signal(pid, SIGKILL)
            await asyncio.sleep(1)  # kvpact starts them again by itself

    async def pause_executors(self, replica, length):
        """The fault is over as soon as kvpact has killed them. It may just wake their keepers."""
        about, pids = self.some_executors(replica)
        executors = self.executors(replica, about["ranks"])
        with self.recorded("pause executors", **about) as fault, pause_during(pids):
            while time.monotonic() < fault["t"] + length and any(map(is_alive, executors)):
                await asyncio.sleep(0.02)

    async def pause_ranks(self, replica, length):
        """Their schedulers alone, or their whole machines."""
        ranks = self.some_ranks()
        pids = [self.rig.ranks[replica, rank].pid for rank in ranks]
        if self.rng.randrange(2):
            pids = self.all_processes(replica, ranks := self.rig.with_mates(ranks))
        with self.recorded("pause ranks", replica=replica, ranks=ranks):
            await pause(pids, length)

    async def kill_etcd(self, _, length):
        with self.recorded("kill etcd"):
            self.rig.etcd.kill()
            await asyncio.sleep(2 * length)
            await self.rig.start_etcd()

    async def pause_etcd(self, _, length):
        with self.recorded("cut etcd"):
            await cut([f"from {ETCD}", f"to {ETCD}"], 2 * length)

    async def surges(self, end):
        while end - time.monotonic() > 20:
            await asyncio.sleep(self.rng.uniform(8, 14))
            with self.recorded("overload"):
                self.traffic.surge = self.setup.surge
                await asyncio.sleep(self.rng.uniform(3, 8))
                self.traffic.surge = 1

    async def switches(self, end):
        """Replicas roll between two generations and back. Their ranks switch at different times."""
        while end - time.monotonic() > 12:
            await asyncio.sleep(self.rng.uniform(2, 12))
            replica = self.rng.randrange(self.setup.replicas)
            if (name := self.rig.generations[replica]) in self.names:
                await self.switch(replica, self.names[1 - self.names.index(name)])

    async def switch(self, replica, name):
        rig = self.rig
        async with self.locks["switch", replica]:
            order = {"e": "switch", "name": name, "same_weights": name in self.visited[replica]}
            self.visited[replica].add(name)
            rig.generations[replica] = name
            for rank, process in [(w[1], p) for w, p in rig.ranks.items() if w[0] == replica]:
                if rig.ranks.get((replica, rank)) is process:
                    rig.tell((replica, rank), order)
                await asyncio.sleep(self.rng.choice([0, 0, 0.1]))


def family_of(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return {pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))}
    return set()


def is_alive(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


async def pause(pids, length):
    with pause_during(pids):
        await asyncio.sleep(length)


@contextlib.contextmanager
def pause_during(pids):
    for pid in pids:
        send_signal(pid, SIGSTOP)
    yield
    for pid in pids:
        send_signal(pid, SIGCONT)


async def cut(routes, length):
    """Packets vanish on the way, so neither end is told."""
    # Without a number of its own, a rule's deletion can take a narrower one of another cut.
    rules = [f"priority {next(RULE_NUMBERS)} {route} blackhole" for route in routes]
    await shell(";".join(f"ip rule add {rule}" for rule in rules))
    await asyncio.sleep(length)
    await shell(";".join(f"ip rule del {rule}" for rule in rules))
