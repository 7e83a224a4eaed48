"""What a fleet costs etcd, and how soon it follows a change.

The nodes' rounds are the shipped ones, on many threads of a few processes. The nodes hold no
blocks. Executors ask etcd only as they start, so there are none.

python -m benchmarks.etcd_load [--nodes 48]
"""

import argparse
import contextlib
import multiprocessing
import os
import resource
import threading
import time
from random import SystemRandom

import psutil

from kvpact.cluster.etcd.client import Client
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.storemap import MapId, Volume, encode_map, names
from kvpact.cluster.node.member import View
from kvpact.cluster.node.rounds import Rounds
from kvpact.cluster.timing import LONGEST_ROUND_S
from kvpact.harness.cluster import LocalStore
from kvpact.lifetime import exit_with_parent
from kvpact.protocol.revocations import Log

PROCESSES = 16
SAMPLE_S = 15
PATIENCE_S = 120
_spawn = multiprocessing.get_context("spawn")


def address_of(number):
    return f"node{number:04}:7400"


class EmptyNode:
    """All that `Rounds` asks of a member and of its host. It has no blocks, and no port."""

    now = staticmethod(time.monotonic)

    def __init__(self, address):
        self.log, self.etcd_trouble, self.map, self._packed_map = Log(), "", None, b""
        self._volume = Volume(address, address, 1)

    @property
    def has_left(self):
        return self.map and self._volume.name in names(self.map.drained) - names(self.map.members)

    def view(self):
        map_id = self.map.id if self.map else MapId()
        record = Record(self._volume, self._volume.name, report=Report(map_id.version))
        return View(record, self.map, self._packed_map, map_id, self.log.sum, 0)

    def hear_etcd(self, current, packed_map, entries):
        self.map, self._packed_map, self.etcd_trouble = current, packed_map, ""

    def probe(self, addresses):
        return {}

    def on_loop(self, call):
        return call()

    def save_map(self, packed_map):
        pass

    def prepare(self, etcd):
        pass


def be_nodes(url, numbers, running, troubles):
    """Each node starts and stops with its entry in `running`."""

    def be_node(number):
        while not running[number]:
            time.sleep(0.1)
        node = EmptyNode(address_of(number))
        rounds = Rounds(Etcd(Client(location), location.name), node, node, SystemRandom())
        while running[number] and not node.has_left:
            time.sleep(rounds.run_one())
            troubles[number] += bool(node.etcd_trouble)

    exit_with_parent()
    location = parse_location(url)
    for number in numbers:
        threading.Thread(target=be_node, args=(number,)).start()


def start(target, *arguments):
    process = _spawn.Process(target=target, args=arguments, daemon=True)
    process.start()
    return psutil.Process(process.pid)


def measure(store, nodes):
    etcd = store.add_etcd([store.address() for _ in range(3)])
    for member in etcd.members.values():
        member.start()
    admin = etcd.admin()
    running, troubles = (_spawn.Array("q", nodes + 1, lock=False) for _ in range(2))
    groups = {"etcd": [p for member in etcd.members.values() for p in member.itself()]}
    groups["nodes"] = [
        start(be_nodes, etcd.url, range(index, nodes + 1, PROCESSES), running, troubles)
        for index in range(PROCESSES)
    ]

    def cpu_s():
        return {name: sum(sum(p.cpu_times()[:2]) for p in group) for name, group in groups.items()}

    @contextlib.contextmanager
    def sample(label):
        began_s, before, first = time.monotonic(), cpu_s(), admin.snapshot().map
        yield
        took_s, last = time.monotonic() - began_s, admin.snapshot().map
        cores = [
            f"{name} {(now - before.get(name, 0)) / took_s:.2f}" for name, now in cpu_s().items()
        ]
        shares = last.shares().values()
        print(
            f"{label}: {took_s:.1f} s, {last.version - (first.version if first else 0)} maps; "
            f"cores: {', '.join(cores)}; etcd up to "
            f"{max(p.memory_info().rss for p in groups['etcd']) >> 20} MiB a member; map of "
            f"{len(encode_map(last)):,} bytes, shares {max(shares) / min(shares) - 1:.1%} apart; "
            f"{sum(troubles)} rounds in trouble so far; load average {os.getloadavg()[0]:.0f}",
            flush=True,
        )

    def until_all_follow(members):
        while len(admin.snapshot().map.nodes) != members:
            time.sleep(0.1)
        admin.wait_even(members, PATIENCE_S)

    with sample("all nodes start"):
        running[:nodes] = [1] * nodes
        admin.wait_even(nodes, PATIENCE_S)
    with sample("at rest"):
        time.sleep(SAMPLE_S)
    with sample("an editor falls silent, until all know"):
        running[0] = 0
        until_all_follow(nodes - 1)
    with sample("a join, until all know"):
        running[nodes] = 1
        until_all_follow(nodes)
    with sample("a drain, until all know"):
        admin.start_drain(address_of(nodes // 2))
        until_all_follow(nodes - 1)
    for member in etcd.members.values():
        member.kill()
    time.sleep(10)
    for member in etcd.members.values():
        member.start()
    groups["etcd"] = [p for member in etcd.members.values() for p in member.itself()]
    with sample("etcd returns after 10 s, until all have reached it"):
        rounds = None
        while rounds != (rounds := sum(troubles)):
            time.sleep(LONGEST_ROUND_S)
        until_all_follow(nodes - 1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=48)
    args = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with LocalStore() as local:
        measure(local, args.nodes)
