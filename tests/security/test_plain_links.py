"""K389: with a secret, a link to Valkey or etcd beyond loopback needs TLS or a trusted network."""

import ctypes
import subprocess
from pathlib import Path

import pytest
from cluster import eventually
from msgspec.structs import replace

from kvpact import ReplicaError
from kvpact.cli import main
from kvpact.cluster.etcd.client import Client
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import MAP, Change
from kvpact.cluster.map.storemap import encode_map, unpack_map
from kvpact.net.exposure import VARIABLE
from kvpact.protocol.version import TERMS_LEVEL
from tests.valkey.conftest import binary, start  # noqa: F401
from tests.valkey.steps import restart
from tests.valkey.test_protection import reason, stored

# ruff: noqa: F811
pytestmark = pytest.mark.slow
HOST, LIBRARY_OF_0_10 = "10.77.0.1", "kvpact_a679d8353903"
_CLONE_NEWNET = 0x40000000


@pytest.fixture(autouse=True)
def beyond_loopback(monkeypatch):
    """The test's thread moves to a network of its own, in which it has the address HOST."""
    libc = ctypes.CDLL(None)
    with Path("/proc/thread-self/ns/net").open() as earlier:
        if libc.unshare(_CLONE_NEWNET):
            pytest.skip("only root can make a network")
        commands = f"link set lo up\naddress add {HOST}/32 dev lo"
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        monkeypatch.setenv("KVPACT_SECRET", "secret")
        monkeypatch.delenv(VARIABLE, raising=False)
        yield
        assert libc.setns(earlier.fileno(), _CLONE_NEWNET) == 0


@pytest.fixture
def valkey(start):
    store = start(1, "--bind", "127.0.0.1", HOST, "--protected-mode", "no")
    store.url = f"valkey://{HOST}:{store[0].port}"
    return store


@pytest.mark.valkey
def test_a_new_valkey_store_needs_tls_or_a_trusted_network(cluster, valkey, monkeypatch, capsys):
    with pytest.raises(ReplicaError, match=VARIABLE):
        cluster.replica(1, store=valkey.url)
    assert main(["erase", "acme", "--yes", "--store", valkey.url]) != 0
    assert VARIABLE in capsys.readouterr().err and not valkey[0].calls("fcall")
    assert reason(stored(cluster, valkey.url, secret="")) is None
    monkeypatch.setenv(VARIABLE, "1")
    assert reason(stored(cluster, valkey.url)) is None


@pytest.mark.valkey
def test_a_valkey_store_of_0_10_needs_neither_until_its_upgrade(
    cluster, valkey, monkeypatch, capsys, tmp_path
):
    code = f"#!lua name={LIBRARY_OF_0_10}\nredis.register_function('old', function() end)"
    valkey[0].ask("FUNCTION", "LOAD", code)
    assert reason(stored(cluster, valkey.url)) is None
    restart(valkey[0])  # which loses the library
    assert main(["upgrade", "--store", valkey.url]) != 0 and VARIABLE in capsys.readouterr().err
    assert reason(running := stored(cluster, valkey.url)) is None
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "new"))  # K886
    assert reason(stored(cluster, valkey.url, keys=[b"b"])) is None
    with monkeypatch.context() as trusting:
        trusting.setenv(VARIABLE, "1")
        assert main(["upgrade", "--store", valkey.url]) == 0
    with pytest.raises(ReplicaError, match=VARIABLE):
        cluster.replica(1, store=valkey.url)
    assert reason(running) is None


@pytest.fixture
def url(cluster, tmp_path):
    etcd = cluster.add_etcd([f"{HOST}:2379"], tmp_path)
    etcd.members[0].start()
    return etcd.url


def assert_refused(cluster, url, monkeypatch, cache):
    """On a machine that knows no node, which it could ask in etcd's place."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache))
    (rank,) = cluster.replica(1, store=url, ready=False).ranks
    eventually(lambda: VARIABLE in (rank.stats().obstacle or ""))


@pytest.mark.etcd
def test_a_new_store_in_etcd_needs_tls_or_a_trusted_network(cluster, url, monkeypatch, tmp_path):
    node = cluster.node("8MiB", "--join", url)
    eventually(lambda: VARIABLE in repr(node.stats()))
    location = parse_location(url)
    etcd = Etcd(Client(location), location.name)
    assert not etcd.recent_map()
    cluster.node("8MiB", "--join", url, env={VARIABLE: "1"})
    eventually(etcd.recent_map)
    assert_refused(cluster, url, monkeypatch, tmp_path / "new")
    monkeypatch.setenv(VARIABLE, "1")
    assert reason(stored(cluster, url)) is None


@pytest.mark.etcd
def test_a_store_of_0_10_in_etcd_needs_neither_until_its_upgrade(
    cluster, url, monkeypatch, tmp_path, capsys
):
    location = parse_location(url)
    etcd = Etcd(Client(location), location.name)
    cluster.node("8MiB", "--join", url, env={VARIABLE: "1"})
    earlier = replace(unpack_map(eventually(etcd.recent_map)), first_level=TERMS_LEVEL)
    etcd.commit(Change(put={MAP: encode_map(earlier)}))
    assert main(["upgrade", "--store", url]) != 0 and VARIABLE in capsys.readouterr().err
    assert reason(running := stored(cluster, url)) is None
    with monkeypatch.context() as trusting:
        trusting.setenv(VARIABLE, "1")
        assert main(["upgrade", "--store", url]) == 0
    assert_refused(cluster, url, monkeypatch, tmp_path / "new")
    assert reason(running) is None
