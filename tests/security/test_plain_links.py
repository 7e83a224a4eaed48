"""K389, K958: a link to Valkey or etcd beyond loopback needs TLS or a trusted network."""

import ctypes
import subprocess
from pathlib import Path

import pytest
from cluster import eventually

from kvpact import ReplicaError
from kvpact.backends.valkey.location import TAGS_VARIABLE
from kvpact.cli import main
from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.net.exposure import VARIABLE
from tests.valkey.conftest import binary, start  # noqa: F401
from tests.valkey.test_protection import OLD, reason, stored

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
def valkey(start, monkeypatch):
    store = start(1, "--bind", "127.0.0.1", HOST, "--protected-mode", "no")
    monkeypatch.delenv(VARIABLE)
    store.url = f"valkey://{HOST}:{store[0].port}"
    return store


@pytest.mark.valkey
@pytest.mark.parametrize("secret", ["secret", ""])
@pytest.mark.parametrize("shows_0_10", [False, True])
def test_valkey_needs_tls_or_a_trusted_network(
    cluster, valkey, monkeypatch, capsys, secret, shows_0_10
):
    """Nothing is sent to it, not even the password."""
    monkeypatch.setenv("KVPACT_SECRET", secret)
    monkeypatch.setenv(TAGS_VARIABLE, "optional")
    if shows_0_10:
        code = f"#!lua name={LIBRARY_OF_0_10}\nredis.register_function('old', function() end)"
        valkey[0].ask("FUNCTION", "LOAD", code)
    valkey[0].ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all")
    url = valkey.url.replace("//", "//ranks:word@")
    with pytest.raises(ReplicaError, match=VARIABLE):
        cluster.replica(1, store=url)
    for command in ["erase", "acme", "--yes"], ["upgrade"]:
        assert main([*command, "--store", url]) != 0 and VARIABLE in capsys.readouterr().err
    assert not (valkey[0].calls("auth") or valkey[0].calls("fcall"))
    monkeypatch.setenv(VARIABLE, "1")
    assert reason(stored(cluster, url)) is None and valkey[0].calls("auth")


@pytest.mark.valkey
def test_slices_from_another_machine_are_checked_unless_the_operator_says_not(
    cluster, valkey, monkeypatch
):
    monkeypatch.setenv(VARIABLE, "1")
    with pytest.raises(ReplicaError, match="KVPACT_SECRET"):
        cluster.replica(1, store=valkey.url, secret="")
    assert reason(stored(cluster, valkey.url)) is None
    assert reason(stored(cluster, valkey.url, secret="", encryption_keys=OLD)) is None
    monkeypatch.setenv(TAGS_VARIABLE, "optional")
    assert reason(stored(cluster, valkey.url, keys=[b"b"], secret=""), b"b") is None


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
@pytest.mark.parametrize("secret", ["secret", ""])
def test_etcd_needs_tls_or_a_trusted_network(cluster, url, monkeypatch, tmp_path, capsys, secret):
    monkeypatch.setenv("KVPACT_SECRET", secret)
    node = cluster.node("8MiB", "--join", url)
    eventually(lambda: VARIABLE in repr(node.stats()))
    location = parse_location(url)
    etcd = Etcd(Client(location), location.name)
    with pytest.raises(EtcdError, match=VARIABLE):
        etcd.recent_map()
    with monkeypatch.context() as trusting:
        trusting.setenv(VARIABLE, "1")
        assert not etcd.recent_map()
        cluster.node("8MiB", "--join", url)
        eventually(etcd.recent_map)
    assert_refused(cluster, url, monkeypatch, tmp_path / "new")
    assert main(["upgrade", "--store", url]) != 0 and VARIABLE in capsys.readouterr().err
    monkeypatch.setenv(VARIABLE, "1")
    assert reason(stored(cluster, url)) is None
