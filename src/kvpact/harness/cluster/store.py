"""A store on this machine: kvpact nodes on a fixed list or in etcd, or Valkey servers."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from kvpact.harness.cluster.etcd import LocalEtcd
from kvpact.harness.cluster.node import Node
from kvpact.harness.cluster.process import Context, Process, reserve_port, start_all, stop_all
from kvpact.harness.cluster.valkey import Servers, ValkeyNode
from kvpact.net import exposure


class LocalStore(contextlib.ExitStack):
    """Put together with the `add_` methods, then started. Leaving it ends every process."""

    def __init__(self, context: Context | None = None) -> None:
        super().__init__()
        self.context = context or Context()
        self.host = "127.0.0.1"  # of the addresses that it gives out
        self.nodes: list[Node] = []
        self.etcd: LocalEtcd | None = None
        self._valkey: Servers | None = None

    @property
    def url(self) -> str:
        """What to give an executor as `store=`."""
        named = self.etcd or self._valkey
        return named.url if named else ",".join(node.address for node in self.nodes)

    @property
    def processes(self) -> list[Process]:
        return [*(self.etcd.processes if self.etcd else ()), *self.nodes]

    def address(self) -> str:
        """A free address, which no other program is given meanwhile."""
        return reserve_port(self, self.host)

    def add_etcd(
        self,
        addresses: Sequence[str],
        folder: Path | None = None,
        peers: Sequence[str] = (),
        host: str | None = None,
    ) -> LocalEtcd:
        """The nodes added after this join it. With `host`, only that host's members run here."""
        peers = peers or [self.address() for _ in addresses]
        etcd = self.etcd = LocalEtcd(addresses, peers, self.context, self, folder, host)
        self.callback(lambda: stop_all(etcd.processes))
        return etcd

    def add_valkey(self, program: str, addresses: Sequence[str]) -> None:
        """The nodes added after this are Valkey servers, one for each address in turn."""
        self._valkey = Servers(program, addresses, self)
        self.context.environment[exposure.VARIABLE] = "1"  # they hold only made-up blocks

    def add_node(self, capacity: int | str, *flags: object, address: str | None = None) -> Node:
        address = address or self.address()
        node: Node
        if self._valkey:
            command = self._valkey.command(len(self.nodes), address, capacity)
            node = ValkeyNode(address, [*command, *map(str, flags)], self.context)
        else:
            join = ["--join", self.etcd.url] if self.etcd and "--join" not in flags else []
            node = Node(address, capacity, *flags, *join, context=self.context)
        self.nodes.append(node)
        self.callback(node.kill)
        return node

    def start(self) -> None:
        """Returns when every node serves its share."""
        start_all(self.processes)
        if self.etcd:
            self.etcd.wait_formed(len(self.nodes), self.nodes)


@contextlib.contextmanager
def local_store(
    nodes: int = 1,
    capacity: int | str = "1GiB",
    flags: Sequence[object] = (),
    *,
    etcd_members: int = 0,
    valkey: str | None = None,
    first_port: int = 0,
    data_dir: Path | None = None,
    context: Context | None = None,
) -> Iterator[LocalStore]:
    """A running store. `flags` go to each node; `valkey` names a valkey-server to run as the nodes.

    Ports are free ones, or with `first_port` the nodes' and then etcd's in turn.
    """
    with LocalStore(context) as store:
        addresses = [
            f"127.0.0.1:{first_port + n}" if first_port else store.address()
            for n in range(nodes + etcd_members)
        ]
        if etcd_members:
            store.add_etcd(addresses[nodes:], data_dir)
        if valkey:
            store.add_valkey(valkey, addresses[:nodes])
        for index, address in enumerate(addresses[:nodes]):
            kept = ["--data-dir", data_dir / f"node-{index}"] if data_dir else []
            store.add_node(capacity, *flags, *kept, address=address)
        store.start()
        yield store
