"""The etcd of a local store whose nodes keep a map."""

import contextlib
import shutil
import socket
import sys
import tempfile
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from kvpact.cluster.etcd.location import parse_location
from kvpact.harness.cluster.node import Node
from kvpact.harness.cluster.process import START_TIMEOUT_S, Context, Process, reserve_port
from kvpact.harness.cluster.relay import Relay
from kvpact.harness.errors import HarnessError
from kvpact.net.address import split_address

if TYPE_CHECKING:
    from kvpact.cluster.operator.admin import Admin

STORE_NAME = "local"
POLL_GAP_S = 0.1


class LocalEtcd:
    def __init__(
        self,
        addresses: Sequence[str],
        peers: Sequence[str],
        context: Context,
        stack: contextlib.ExitStack,
        folder: Path | None,
        host: str | None,
    ) -> None:
        self.url, self.addresses = _url(addresses), addresses
        self.relays: dict[tuple[str, int], Relay] = {}
        self.members: dict[int, Process] = {}  # those that run here
        self._context, self._stack = context, stack
        here = [n for n, at in enumerate(addresses) if host in (None, split_address(at)[0])]
        if not here:
            return
        folder = folder or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kvpact-")))
        if shutil.which("etcd") is None:
            raise ValueError("etcd is not on PATH; on Debian or Ubuntu: apt install etcd-server")
        for index in here:
            _require_free(addresses[index])
            command = _command(index, addresses[index], peers, folder)
            member = self.members[index] = Process(f"etcd member {index}", command, context)
            # etcd reads ETCD_* variables as flags, and those are meant for some other cluster.
            member.env = {k: v for k, v in member.env.items() if not k.startswith("ETCD_")}

    def url_behind_relay(self, group: str, index: int) -> str:
        """The same store, by a path of this node's or replica's own that can be cut."""
        routes = {reserve_port(self._stack, split_address(at)[0]): at for at in self.addresses}
        self.relays[group, index] = Relay(f"{group} {index} to etcd", routes, self._context)
        return _url(list(routes))

    @property
    def processes(self) -> list[Process]:
        return [*self.members.values(), *self.relays.values()]

    def admin(self) -> "Admin":
        from kvpact.cluster.operator.admin import Admin

        return Admin(parse_location(self.url))

    def wait_formed(self, nodes: int, among: Collection[Node] = ()) -> None:
        """Waits until this many nodes serve equal shares, less those `among` them that stay out
        because they were drained. The rest are asked too, since an etcd that has just started
        still has the keys of their last processes."""
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline_s and all(m.alive for m in self.members.values()):
            with contextlib.suppress(TimeoutError, ConnectionError):
                admin = self.admin()
                unwanted = admin.snapshot().unwanted
                wanted = [node for node in among if node.address not in unwanted]
                if not any(node.stats().obstacle for node in wanted):
                    return admin.wait_even(nodes - len(among) + len(wanted), timeout_s=0)
            time.sleep(POLL_GAP_S)
        raise HarnessError(f"the store did not form in etcd:\n{self._context.log_tail()}")


def _command(index: int, address: str, peers: Sequence[str], folder: Path) -> list[str]:
    cluster = ",".join(f"m{number}=http://{peer}" for number, peer in enumerate(peers))
    return [
        *(sys.executable, "-m", "kvpact.harness.cluster.server", "etcd"),
        f"--name=m{index}",
        f"--data-dir={folder / f'etcd-{index}'}",
        f"--listen-client-urls=http://{address}",
        f"--advertise-client-urls=http://{address}",
        f"--listen-peer-urls=http://{peers[index]}",
        f"--initial-advertise-peer-urls=http://{peers[index]}",
        f"--initial-cluster={cluster}",
        "--pre-vote",
        "--logger=zap",
        "--log-level=error",
    ]


def _require_free(address: str) -> None:
    """Or the nodes would join whichever etcd is there."""
    try:
        socket.create_server(split_address(address)).close()
    except OSError as error:
        raise HarnessError(f"etcd cannot listen on {address}: {error.strerror}") from None


def _url(addresses: Sequence[str]) -> str:
    return str(parse_location(f"etcd://{','.join(addresses)}/{STORE_NAME}"))
