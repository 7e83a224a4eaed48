"""A real etcd, and stores in it."""

import contextlib
import itertools
import shutil

import pytest
from cluster import Cluster, eventually

from kvpact.cli import main
from kvpact.cluster.etcd.client import Client, EtcdError, Transacted
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.operator.admin import Admin

_names = (f"store-{number}" for number in itertools.count())


def answers(address):
    with contextlib.suppress(EtcdError):
        return Client(parse_location(f"etcd://{address}/probe")).call("kv/txn", {}, Transacted)


@contextlib.contextmanager
def running_etcd(count, folder):
    """Its members, each a process with an `address`."""
    with Cluster() as local:
        etcd = local.add_etcd([local.address() for _ in range(count)], folder)
        for member, address in zip(etcd.members.values(), etcd.addresses, strict=True):
            member.address = address
            member.start()
        eventually(lambda: all(map(answers, etcd.addresses)), 30)
        yield list(etcd.members.values())


class Store:
    def __init__(self, cluster, members):
        self.cluster, self.members, self.name = cluster, members, next(_names)
        self.url = f"etcd://{','.join(member.address for member in members)}/{self.name}"
        self.admin = Admin(parse_location(self.url))

    @property
    def map(self):
        return self.admin.snapshot().map

    def node(self, *flags, url=None):
        return self.cluster.node("64MiB", "--join", url or self.url, *flags)

    def durable(self, count, folder):
        """Nodes with a directory each."""
        nodes = [self.node("--data-dir", folder / f"node{n}") for n in range(count)]
        self.admin.wait_even(count, 30)
        return nodes

    def owners(self):
        """Each range's, by name."""
        current = self.map
        return [current.members[number].name for number in current.owners]

    def share_of(self, node):
        current = self.map
        return sum(current.nodes[number] == node.address for number in current.owners)

    def run(self, *arguments):
        return main([*arguments, "--store", self.url])

    def back_up(self, folder):
        """Returns what restores it. A copy of the files leaves no sign, as `etcdutl` might."""
        (member,), live, backup = self.members, folder / "etcd-0", folder / "backup"
        member.pause()
        shutil.copytree(live, backup)
        member.resume()

        def restore(empty=False):
            member.kill()
            shutil.rmtree(live)
            if not empty:
                shutil.copytree(backup, live)
            member.start()
            eventually(lambda: answers(member.address), 30)

        return restore

    def nodes(self, count):
        nodes = [self.node() for _ in range(count)]
        self.admin.wait_even(count, 30)
        return nodes

    def replica(self, **options):
        options = {"ranks": 2, "slots": 256, "slice_bytes": 64, "store": self.url} | options
        return self.cluster.replica(**options)


@pytest.fixture(autouse=True)
def cache_home(tmp_path, monkeypatch):
    """Where ranks note a store's nodes."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache"


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    with running_etcd(1, tmp_path_factory.mktemp("etcd")) as members:
        yield members


@pytest.fixture
def store(shared_etcd, cluster):
    return Store(cluster, shared_etcd)


@pytest.fixture
def store_on_three(cluster, tmp_path):
    with running_etcd(3, tmp_path) as members:
        yield Store(cluster, members)


@pytest.fixture
def store_alone(cluster, tmp_path):
    """In an etcd that the test may change."""
    with running_etcd(1, tmp_path) as members:
        yield Store(cluster, members)
