"""Tags, encryption and TLS on Valkey."""

import struct
import subprocess
from contextlib import ExitStack

import pytest
from cluster import eventually, slice_of, together_and_apart
from xxhash import xxh3_64_intdigest

from kvpact import Catalog, Reason, ReplicaError, Verdict
from kvpact.backends.valkey import tls
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import TAGS_VARIABLE, parse_location
from kvpact.backends.valkey.server import Server
from kvpact.cli import main
from kvpact.harness.cluster import reserve_port
from kvpact.net.address import split_address

pytestmark = pytest.mark.valkey
OLD, NEW = (f"prod:{digit * 64}" for digit in "12")
SIZE = 4096
LIBRARY_OF_0_9 = "kvpact_a7d5d7126769"


def stored(cluster, url, ranks=1, size=SIZE, keys=(b"a",), **options):
    replica = cluster.replica(ranks, 4, size, store=url, **options)
    replica.fill(0, "x")
    for key in keys:
        assert all(replica.run("offload", [key], [0]).ok)
    return replica


def reason(replica, key=b"a"):
    """None for a hit with the right bytes."""
    replica.fill(1, "something else")
    completion = replica.run("reload", [key], [1])
    assert replica.holds(1, "x") or not completion.ok[0]
    return completion.reasons[0]


def forge(store):
    """Makes the one slice zeros, and mends its checksum."""
    ((server, key),) = store.held()
    stamp, checksum = struct.unpack("<QQ", server.ask("HGET", key, "t00")[-16:])
    checksum ^= xxh3_64_intdigest(slice_of("x", 0, SIZE)) ^ xxh3_64_intdigest(bytes(SIZE))
    tail = bytes(32) + struct.pack("<QQ", stamp, checksum)
    server.ask("HSET", key, "b00", bytes(SIZE - 32), "t00", tail)
    return server, key


def test_with_a_secret_a_forged_slice_misses_and_is_stored_again(cluster, start):
    replica = stored(cluster, (store := start()).url, secret="secret")
    assert reason(replica) is None
    forge(store)
    assert reason(replica) is Reason.CHECKSUM
    eventually(lambda: not store.held())
    assert all(replica.run("offload", [b"a"], [0]).ok) and reason(replica) is None


def test_a_forger_cannot_give_one_ranks_slice_to_another(cluster, start):
    replica = stored(cluster, (store := start()).url, 2, secret="secret", machines=1)
    ((server, key),) = store.held()
    body, tail, tag = server.ask("HMGET", key, "b00", "t00", "a00")
    mended = tail[:-4] + bytes([tail[-4] ^ 1]) + tail[-3:]  # the rank is mixed into the checksum
    server.ask("HSET", key, "b01", body, "t01", mended, "a01", tag)
    assert reason(replica) is Reason.CHECKSUM


@pytest.mark.parametrize("tag", [None, bytes(40), b"short"])
def test_where_tags_are_required_a_forger_gains_nothing_by_removing_one(
    cluster, start, monkeypatch, tag
):
    monkeypatch.setenv(TAGS_VARIABLE, "required")
    replica = stored(cluster, (store := start()).url, secret="secret")
    assert reason(replica) is None
    server, key = forge(store)
    server.ask(*(("HSET", key, "a00", tag) if tag else ("HDEL", key, "a00")))
    assert reason(replica) is Reason.CHECKSUM


@together_and_apart
def test_with_optional_tags_replicas_with_any_secret_share_blocks(cluster, start, monkeypatch):
    monkeypatch.setenv(TAGS_VARIABLE, "optional")
    url, secrets = start().url, ["", "one", "other"]
    keys = [b"by " + secret.encode() for secret in secrets]
    replicas = [
        stored(cluster, url, 2, keys=[key], secret=secret)
        for key, secret in zip(keys, secrets, strict=True)
    ]
    assert {reason(replica, key) for replica in replicas for key in keys} == {None}


def connect_as_0_9(store):
    code = f"#!lua name={LIBRARY_OF_0_9}\nredis.register_function('old', function() end)"
    store[0].ask("FUNCTION", "LOAD", code)


@pytest.mark.parametrize("feigns_0_9", [False, True])
def test_with_a_secret_alone_a_forger_gains_nothing_by_removing_a_tag(cluster, start, feigns_0_9):
    """K475. It breaks the link too, so that the executor looks at the server anew."""
    replica = stored(cluster, (store := start()).url, secret="secret")
    if feigns_0_9:
        assert reason(replica) is None
        connect_as_0_9(store)
        store[0].ask("FUNCTION", "DELETE", FUNCTION)
        eventually(lambda: reason(replica) is None, 30)
    server, key = forge(store)
    server.ask("HDEL", key, "a00")
    assert reason(replica) is Reason.CHECKSUM


@pytest.mark.parametrize("mode", ["", "auto"])
def test_a_forger_gains_nothing_by_feigning_release_0_9_to_a_new_machine(
    cluster, start, monkeypatch, tmp_path, mode
):
    """K550."""
    monkeypatch.setenv(TAGS_VARIABLE, mode)
    stored(cluster, (store := start()).url, secret="secret").close()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "new"))
    store[0].ask("FUNCTION", "FLUSH")
    connect_as_0_9(store)
    server, key = forge(store)
    server.ask("HDEL", key, "a00")
    replica = cluster.replica(1, 4, SIZE, store=store.url, secret="secret")
    assert reason(replica) is Reason.CHECKSUM


@together_and_apart
def test_replicas_with_different_secrets_each_keep_a_write_of_their_own(cluster, start):
    """K747."""
    url, chain, secrets = start().url, [b"a", b"b"], ["", "one", "two", "three"]
    replicas = {each: cluster.replica(2, 4, SIZE, store=url, secret=each) for each in secrets}
    exact_keys = {}
    for secret, replica in replicas.items():
        found = replica.run("match", chain)
        assert not found.leading_hits
        for keys in (found.keys, *exact_keys.values()):
            assert not any(replica.run("reload", keys, [1, 2]).ok)
        replica.fill(0, secret)
        done = replica.run("offload", found.keys, [0, 0])
        assert set(done.verdicts) == {Verdict.STORED}
        exact_keys[secret] = done.exact_keys
    for secret, replica in replicas.items():
        if secret:  # without one, any write will do
            assert replica.run("match", chain).exact_keys == exact_keys[secret]
        assert all(replica.run("reload", exact_keys[secret], [1, 2]).ok)
        assert replica.holds(1, secret) and replica.holds(2, secret)


def test_a_block_of_a_removed_secret_is_stored_again(cluster, start):
    owner = stored(cluster, url := start().url, secret="old")
    other = cluster.replica(1, 4, SIZE, store=url, secret="new")
    assert reason(other) is reason(other) is Reason.CHECKSUM
    assert other.run("lookup", [b"a"]).reasons == (Reason.ABSENT,)
    assert reason(stored(cluster, url, secret="new")) is reason(other) is reason(owner) is None


def test_a_second_write_outlasts_that_of_the_removed_secret(cluster, start):
    """K884."""
    stored(cluster, (store := start()).url, secret="old")
    ((server, key),) = store.held()
    old_stamp, replica = server.ask("HGET", key, "stamp"), stored(cluster, store.url, secret="new")
    assert reason(replica) is None
    for _, key in store.held():
        if server.ask("HGET", key, "stamp") == old_stamp:
            server.ask("PEXPIRE", key, 0)
    assert reason(replica) is None


def test_a_router_finds_blocks_of_any_secret(cluster, start):
    """K885."""
    replica = cluster.replica(1, 4, SIZE, store=(url := start().url), secret="new")
    assert all(replica.run("offload", replica.run("match", [b"a"]).keys, [0]).ok)
    with Catalog(url, replica.ranks[0].identity, secret="old") as catalog:
        eventually(lambda: catalog.peek([b"a"]).leading_hits, 5)


def test_encrypted_blocks_need_no_tag(cluster, start):
    replica = stored(cluster, start().url, size=1, secret="secret", encryption_keys=OLD)
    assert reason(replica) is None


def test_required_tags_outlast_a_change_of_the_secret(cluster, start, monkeypatch):
    monkeypatch.setenv(TAGS_VARIABLE, "required")
    stored(cluster, url := start().url, size=1 << 20, secret="old")
    monkeypatch.setenv("KVPACT_OLD_SECRET", "old")
    assert reason(cluster.replica(1, 4, 1 << 20, store=url, secret="new")) is None


def test_tags_cannot_be_required_of_a_rank_that_cannot_check_them(cluster, monkeypatch):
    monkeypatch.setenv(TAGS_VARIABLE, "required")
    with pytest.raises(ValueError, match="needs KVPACT_SECRET"):
        cluster.replica(1, store="valkey://127.0.0.1:1", secret="")


@pytest.mark.parametrize("size", [20, 1 << 20])
@together_and_apart
def test_valkey_has_only_ciphertext(cluster, start, size):
    stored(cluster, (store := start()).url, 2, size, encryption_keys=OLD)
    ((server, key),) = store.held()
    held = b"".join(server.ask("HVALS", key))
    assert not any(slice_of("x", rank, size)[:16] in held for rank in range(2))
    options = {"ranks": 2, "slots": 4, "slice_bytes": size, "store": store.url}
    assert reason(cluster.replica(**options, encryption_keys=NEW)) is Reason.WRONG_KEY
    assert reason(cluster.replica(**options, encryption_keys=[NEW, OLD])) is None
    tail = server.ask("HGET", key, "t01")
    server.ask("HSET", key, "t01", tail[:40] + bytes(8) + tail[48:])
    # Of two executors, one might find the block deleted by the other.
    assert reason(cluster.replica(**options, machines=1, encryption_keys=OLD)) is Reason.CHECKSUM
    eventually(lambda: not store.held())


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    folder = tmp_path_factory.mktemp("certificates")

    def make(name, *options):
        new = f"req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={name}"
        files = f"-keyout {name}.key -out {name}.pem"
        command = ["openssl", *new.split(), *files.split(), *options]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    for authority in "ca", "stranger":
        make(authority, "-addext", "keyUsage=keyCertSign")
    signed = "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"
    make("server", *signed, "-addext", "subjectAltName=DNS:localhost")
    make("client", *signed)
    return folder


@pytest.fixture
def start_with_tls(start, certificates, monkeypatch):
    """Its servers want a client certificate, and their own is only for the name localhost."""
    files = {tls.AUTHORITY: "ca.pem", tls.CERTIFICATE: "client.pem", tls.KEY: "client.key"}
    for variable, name in files.items():
        monkeypatch.setenv(variable, str(certificates / name))

    def start_with_tls(count=1):
        store, ports = start(count), []
        for server in store:
            ports.append(split_address(reserve_port(stack))[1])
            server.ask(
                *("CONFIG", "SET", "tls-port", ports[-1], "cluster-announce-hostname", "localhost"),
                *("tls-ca-cert-file", str(certificates / "ca.pem")),
                *("tls-cert-file", str(certificates / "server.pem")),
                *("tls-key-file", str(certificates / "server.key")),
            )
        store.url = f"valkeys://localhost:{ports[0]}"
        names = sorted(f"localhost:{port}" for port in ports)
        eventually(lambda: all(servers_known_to(f"valkeys://{name}") == names for name in names))
        return store

    with ExitStack() as stack:
        yield start_with_tls


def servers_known_to(url):
    with Server(location := parse_location(url), location.seeds[0]) as server:
        return server.topology().servers


@pytest.mark.parametrize(("servers", "size"), [(1, 1 << 20), (2, SIZE)])
def test_blocks_are_stored_and_retired_over_tls(cluster, start_with_tls, servers, size):
    store, keys = start_with_tls(servers), [b"%d" % n for n in range(8)]
    replica = stored(cluster, store.url, 2, size, keys)
    assert {reason(replica, key) for key in keys} == {None}
    assert {server for server, _ in store.held()} == set(store)
    assert main(["retire", "g1", "--store", store.url, "--force"]) == 0
    assert not store.held()


def test_a_rank_stores_nothing_on_a_server_that_cannot_prove_its_name(cluster, start_with_tls):
    store = start_with_tls()
    with pytest.raises(ReplicaError, match=r"certificate does not fit 127\.0\.0\.1"):
        cluster.replica(1, store=store.url.replace("localhost", "127.0.0.1"))
    assert store[0].calls("fcall") == 0


@pytest.mark.parametrize(
    ("variable", "file", "cause"),
    [
        (tls.AUTHORITY, "stranger.pem", "certificate does not fit"),
        (tls.AUTHORITY, None, "certificate does not fit"),
        (tls.AUTHORITY, "missing.pem", "cannot be used"),
        (tls.KEY, "server.key", "cannot be used"),
        (tls.CERTIFICATE, None, "if it wants a client certificate"),
    ],
)
def test_each_mistake_in_tls_is_named(
    start_with_tls, certificates, monkeypatch, variable, file, cause
):
    url = start_with_tls().url
    monkeypatch.setenv(variable, str(certificates / file) if file else "")
    with pytest.raises(ServerError, match=cause):
        servers_known_to(url)


@pytest.mark.parametrize("size", [20, SIZE])
@pytest.mark.parametrize("is_of_0_10", [False, True])
def test_a_block_whose_key_was_removed_is_stored_again_beside_it(cluster, start, size, is_of_0_10):
    """K861."""
    store = start()
    old, new = (cluster.replica(2, 4, size, store=store.url, encryption_keys=k) for k in (OLD, NEW))
    for replica in old, new:
        replica.fill(0, "x")
        found = replica.run("match", [b"a"])
        assert not found.leading_hits and all(replica.run("offload", found.keys, [0]).ok)
        assert replica.run("match", [b"a"]).leading_hits
        for server, key in store.held() * is_of_0_10:
            server.ask("HDEL", key, "key")
    assert [reason(replica, found.keys[0]) for replica in (old, new)] == [None, None]
