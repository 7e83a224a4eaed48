"""Valkey servers as a run's store nodes: one server, or a cluster without replicas."""

import contextlib
import re
import shutil
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.backends.valkey.location import SCHEME, ValkeyLocation, parse_location
from kvpact.harness.cluster.node import Node
from kvpact.harness.cluster.process import Context, reserve_port
from kvpact.harness.errors import HarnessError
from kvpact.net.address import split_address
from kvpact.protocol.queries import NodeStats
from kvpact.sizes import parse_size


class Servers:
    """How to start each server. A cluster's state is written out, so it needs no forming."""

    def __init__(self, binary: str, addresses: Sequence[str], stack: contextlib.ExitStack) -> None:
        self.url = parse_location(SCHEME + ",".join(addresses)).url()
        if not shutil.which(binary):
            raise HarnessError(f"--valkey names the valkey-server program; {binary!r} is not one")
        self._binary, self._addresses = binary, addresses
        self._home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kvpact-")))
        self._bus_ports = [split_address(reserve_port(stack))[1] for _ in addresses]

    def command(self, index: int, listen: str, capacity: int | str) -> list[str]:
        """Options that are added to it override these."""
        home = self._home / str(index)
        home.mkdir()
        host, port = split_address(listen)
        settings = {"bind": host, "port": port, "dir": home, "save": ""}
        settings |= {"maxmemory": parse_size(str(capacity)), "maxmemory-policy": "allkeys-lru"}
        if len(self._addresses) > 1:
            (home / "nodes.conf").write_text(self._cluster_state(index))
            settings |= {
                "cluster-enabled": "yes",
                "cluster-port": self._bus_ports[index],
                "cluster-announce-port": split_address(self._addresses[index])[1],
                "cluster-require-full-coverage": "no",
            }
        words = [word for name, value in settings.items() for word in (f"--{name}", str(value))]
        return [sys.executable, "-m", "kvpact.harness.cluster.server", self._binary, *words]

    def _cluster_state(self, own: int) -> str:
        count, lines = len(self._addresses), []
        for index, address in enumerate(self._addresses):
            flags = "myself,master" if index == own else "master"
            slots = f"{index * HASH_SLOTS // count}-{(index + 1) * HASH_SLOTS // count - 1}"
            endpoint = f"{address}@{self._bus_ports[index]}"
            lines.append(f"{index + 1:040x} {endpoint} {flags} - 0 0 {index + 1} connected {slots}")
        return "\n".join([*lines, f"vars currentEpoch {count} lastVoteEpoch 0", ""])


class ValkeyNode(Node):
    def __init__(self, address: str, command: list[str], context: Context) -> None:
        """`command` is from `Servers`."""
        super().__init__(address, 0, context=context)
        self.command = command

    def stats(self, timeout_s: float = 5.0) -> NodeStats:
        return server_stats(self.address, timeout_s)

    def _on_line(self, line: bytes) -> None:
        clustered = "--cluster-enabled" in self.command  # then it waits 2 s before it serves
        self.ready |= (b"Cluster state changed: ok" if clustered else b"Ready to accept") in line


def server_stats(address: str, timeout_s: float) -> NodeStats:
    """The script calls HLEN once for each slice that it is sent, and RENAME to publish."""
    from kvpact.backends.valkey.server import Server

    with Server(ValkeyLocation((address,)), address, timeout_s) as server:
        info = server.info("stats", "commandstats")

    def calls(command: str) -> int:
        found = re.match(r"calls=(\d+)", info.get(f"cmdstat_{command}", ""))
        return int(found[1]) if found else 0

    evicted = int(info["evicted_keys"])
    return NodeStats(slices_in=calls("hlen"), published=calls("rename"), evicted=evicted)
