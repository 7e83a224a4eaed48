"""A fixed list whose addresses each lead to one of two nodes, and move from one to the other."""

import asyncio
import contextlib
import sys
import time
from asyncio.subprocess import PIPE
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from audit.faults import Faults
from audit.rig import KVPACT, SCRATCH, Rig, add_host, node_ip, shell

PROXIED, FLOATING, NAMED = range(3)  # the nodes, in the order of their sorted addresses
NAME = "node2"
HOSTS = SCRATCH / "hosts"  # stands for /etc/hosts in this run's mount namespace


class MovingRig(Rig):
    """`hosts` and `nodes` are those that the addresses lead to, and `spares` the others."""

    def __init__(self, setup, folder):
        super().__init__(setup, folder)
        self.addresses[NAMED] = f"{NAME}:7400"
        self.store = ",".join(self.addresses)
        self.hosts = [node_ip(20 + node) for node in range(setup.nodes)]
        self.spares = [(node_ip(40 + node), None) for node in range(setup.nodes)]

    def dialled(self, node):
        return self.hosts[node] if node == NAMED else node_ip(node)

    def keeps_data(self, node):
        return True

    def store_command(self, node):
        return [KVPACT, "store", "--listen", "0.0.0.0:7400", "--advertise", self.addresses[node]]

    def swap(self, node):
        spare, self.spares[node] = self.spares[node], (self.hosts[node], self.nodes.get(node))
        self.hosts[node], self.nodes[node] = spare

    async def start_nodes(self):
        for ip in [node_ip(PROXIED), *(ip for ip, _ in self.spares)]:
            await add_host(ip)
        command = sys.executable, "-m", "audit.relay", self.hosts[PROXIED]
        self.relay = await self.launch(node_ip(PROXIED), *command, stdin=PIPE)
        HOSTS.touch()
        await shell(f"mount --bind {HOSTS} /etc/hosts")
        for _ in range(2):
            await super().start_nodes()
            for node in range(self.setup.nodes):
                await self.move(node)

    async def move(self, node, old_links="cut"):
        old = self.hosts[node]
        self.swap(node)
        new, address = self.hosts[node], f"{node_ip(node)}/32"
        if node == PROXIED:
            self.relay.stdin.write(f"{new} {old_links}\n".encode())
        elif node == FLOATING:
            await shell(f"""
                ip -n {old} addr flush to {address}; ip -n {new} addr add {address} dev eth0
                ip route replace {address} via {new}""")
        else:
            with HOSTS.open("r+") as hosts:  # in place, so that the name is never unknown
                hosts.write(f"127.0.0.1 localhost\n{new} {NAME}\n")


class Moves(Faults):
    async def story(self, end):
        """Addresses go to their spares, which take other writes of the same keys, and come back.
        If the replicas restart too, nobody is left who has met both machines."""
        rig, rng, everyone = self.rig, self.rng, range(self.setup.nodes)
        while end - time.monotonic() > 25:
            await asyncio.sleep(rng.uniform(4, 14))
            nodes = everyone if rng.random() < 0.6 else [rng.choice(everyone)]
            restarts = rng.random() < 0.7
            signals = {node: rng.choice([None, SIGSTOP, SIGKILL, SIGTERM]) for node in nodes}
            async with contextlib.AsyncExitStack() as stack:
                for node in nodes:
                    await stack.enter_async_context(self.locks["node", node])
                async with self.moving(nodes, restarts) as moves:
                    for node in filter(signals.get, nodes):
                        rig.nodes[node].send_signal(signals[node])
                    await self.move(moves, "spare", restarts)
                await asyncio.sleep(rng.choice([0.5, 2, 4.5, 7, 9, 14]))
                async with self.moving(nodes, restarts) as moves:
                    await self.move(moves, "first", restarts)
                    await asyncio.gather(*(self.revive(*each) for each in signals.items()))

    @contextlib.asynccontextmanager
    async def moving(self, nodes, restarts):
        async with contextlib.AsyncExitStack() as stack:
            if restarts:
                await stack.enter_async_context(self.without_replicas())
            yield [stack.enter_context(self.recorded("move", node=node)) for node in nodes]

    async def move(self, moves, to, restarts):
        """While a link from before is open, the address leads to both machines."""
        for move in moves:
            node, old_links = move["node"], self.rng.choice(["cut", "keep"])
            await self.rig.move(node, old_links)
            cuts = node == FLOATING or (node, old_links) == (PROXIED, "cut")
            move |= {"to": to, "cuts": cuts, "restarts": restarts}

    async def revive(self, node, number):
        if number == SIGSTOP:
            self.rig.nodes[node].send_signal(SIGCONT)
        elif number:
            await self.rig.nodes[node].wait()
            await self.rig.start_node(node)
