"""What a fleet costs etcd, and how soon it follows a change.

Three real members of etcd, and the shipped nodes over TCP, each on threads of its own in one of a
few processes. They hold no blocks. Executors ask etcd only as they start, so there are none. A
change has ended once the shares are fair, no range has a holder, and every node has that map.
The nodes need about a core for each 60 of them. With fewer, this measures only their waits for one.

python -m benchmarks.etcd_load [--nodes 1000] [--changed 100] [SCENE...]
"""

import argparse
import contextlib
import json
import logging
import multiprocessing
import os
import resource
import threading
import time

import psutil

from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.shares import is_even
from kvpact.cluster.map.storemap import decode_map
from kvpact.cluster.node.agent import Agent
from kvpact.harness.cluster import LocalStore
from kvpact.lifetime import exit_with_parent
from kvpact.memory import Region
from kvpact.migrations.etcd import upgrade
from kvpact.net.address import listen
from kvpact.net.loop import Loop, spare_the_collector
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.node.index.index import Index
from kvpact.node.serve.node import Node
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.revocations import store_id

CAPACITY_BYTES = 1 << 20
REST_S, OUTAGE_S, PATIENCE_S = 15, 10, 60
CALM_S = 8  # between two scenes
_spawn = multiprocessing.get_context("spawn")


def address_of(number):
    return f"127.1.{100 + number // 100}.{100 + number % 100}:7400"


class NoDirectory:
    earlier_address = ""

    def read_note(self, name):
        return b""

    def write_note(self, name, data):
        pass


def be_nodes(url, numbers, running, versions):
    """Each node starts with its entry in `running`, and falls silent when that is cleared. Its
    entry in `versions` is that of its map, while it has no trouble."""

    def be_node(number):
        address, node_id, loop = address_of(number), number.to_bytes(2) + os.urandom(14), Loop()
        network = TcpNetwork(loop, Pump(loop, 1), b"a secret")
        parts = Region.create("arena", CAPACITY_BYTES), Index(CAPACITY_BYTES), network.clock
        while not running[number]:
            time.sleep(0.2)
        listener, volume = listen(address, b"a secret"), NoVolume(node_id)
        node = Node(network, listener, *parts, [], volume, store_id(location.scope))
        member = Agent(location, node, network, address, node_id, NoDirectory(), upgrade).member
        while running[number] and not member.has_left:
            # The rest of a node's turn is about blocks, and a thousand of those take several cores.
            sleep_s = node.turn() if member.is_handing_over else member.turn(loop.now)
            loop.flush()
            loop.run_once(sleep_s)
            versions[number] = 0 if member.trouble else member.map_version
        threading.Event().wait()

    exit_with_parent()
    logging.disable()
    spare_the_collector()
    location = parse_location(url)
    for number in numbers:
        threading.Thread(target=be_node, args=(number,)).start()


class Fleet:
    """The nodes' names are in the order of their numbers, so the first three are the editors."""

    def __init__(self, store, count, changed):
        self._count, self._changed, total = count, changed, count + changed
        self._etcd = store.add_etcd([store.address() for _ in range(3)])
        for member in self._etcd.members.values():
            member.start()
        location = parse_location(self._etcd.url)
        self._keys = Etcd(Client(location), location.name)
        shared = self._running, self._versions = [_spawn.RawArray("q", total) for _ in range(2)]
        step, self._hosts = 2 * len(os.sched_getaffinity(0)), []
        for first in range(step):
            arguments = self._etcd.url, range(first, total, step), *shared
            (process := _spawn.Process(target=be_nodes, args=arguments, daemon=True)).start()
            self._hosts.append(psutil.Process(process.pid))

    def measure(self, scene):
        time.sleep(CALM_S)
        if scene == "outage":
            self._interrupt_etcd()
        began_s, before, first = time.monotonic(), self._cpu_s(), max(self._versions)
        getattr(self, scene)()
        has_ended = self._wait_until_all_follow()
        took_s, packed = time.monotonic() - began_s, self._packed_map()
        return {
            "scene": scene,
            "ended": has_ended,
            "seconds": round(took_s, 1),
            **{k: round((used - before[k]) / took_s, 2) for k, used in self._cpu_s().items()},
            "maps": max(self._versions) - first,
            "map_bytes": len(packed),
            "evicted": len(decode_map(packed).absent) if packed else 0,
        }

    def start(self):
        self._running[: self._count] = [1] * self._count

    def rest(self):
        time.sleep(REST_S)

    def join(self):
        self._running[self._count :] = [1] * self._changed

    def die(self):
        """Silently, as in a power cut."""
        self._running[self._count - self._changed : self._count] = [0] * self._changed

    def editors_die(self):
        """The same, with all three editors among them."""
        self._running[: self._changed] = [0] * self._changed

    def drain(self):
        number = self._count // 2
        (admin := self._etcd.admin()).start_drain(address_of(number))
        admin.wait_drained(address_of(number), PATIENCE_S)
        self._running[number] = 0

    def outage(self):
        """From etcd's return on."""

    def _interrupt_etcd(self):
        for member in self._etcd.members.values():
            member.kill()
        time.sleep(OUTAGE_S)
        for member in self._etcd.members.values():
            member.start()

    def _wait_until_all_follow(self):
        numbers = [number for number, runs in enumerate(self._running) if runs]
        wanted, end_s = set(map(address_of, numbers)), time.monotonic() + PATIENCE_S
        while time.monotonic() < end_s:
            versions = {self._versions[number] for number in numbers}
            if len(versions) == 1 and (packed := self._packed_map()):
                current = decode_map(packed)
                is_theirs = versions == {current.version} and set(current.nodes) == wanted
                if is_theirs and not current.holders() and is_even(current):
                    return True
            time.sleep(0.1)
        return False

    def _packed_map(self):
        with contextlib.suppress(EtcdError):
            return self._keys.recent_map()
        return b""

    def _cpu_s(self):
        members = [process for each in self._etcd.members.values() for process in each.itself()]
        groups = {"etcd_cores": members, "node_cores": self._hosts}
        return {k: sum(sum(p.cpu_times()[:2]) for p in group) for k, group in groups.items()}


def main():
    scenes = ["rest", "join", "die", "editors_die", "drain", "outage"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", metavar="SCENE", help=f"of {', '.join(scenes)}")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--changed", type=int, help="how many join or die; default: a tenth")
    args = parser.parse_args()
    changed = args.changed or max(args.nodes // 10, 1)
    if not (set(args.scenes) <= set(scenes) and 0 < 3 * changed <= args.nodes <= 10_000):
        parser.error("name known scenes, and change up to a third of up to 10,000 nodes")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with LocalStore() as local:
        fleet = Fleet(local, args.nodes, changed)
        for scene in ["start", *(args.scenes or scenes)]:
            print(json.dumps(result := fleet.measure(scene)), flush=True)
            if not result["ended"]:
                raise SystemExit(f"{scene} has not ended within {PATIENCE_S} s")


if __name__ == "__main__":
    main()
