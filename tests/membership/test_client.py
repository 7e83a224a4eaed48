"""Reaching etcd: over TLS, as a user, through its log, and with something else in its place."""

import http.server
import socket
import subprocess
import threading

import pytest
from cluster import eventually
from membership.blocks import store_all
from proxy import Proxy

from kvpact.cluster.etcd.client import Client, EtcdError, Transacted
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.operator.admin import Admin

NONSENSE = [
    (502, b"<html>502 Bad Gateway</html>\n"),
    (200, b"<html>Please log in</html>\n"),
    (200, b""),
    (200, b"[]\n"),
    (200, b"null\n"),
    (200, b'{"header":{"revision":"x"}}\n'),
    (200, b'{"header":{"revision":"1"},"responses":[{"response_range":{"kvs":[{"key":"?"}]}}]}\n'),
    (200, b'{"result":{"events":[{}]}}\n'),
    (200, b'{"result":{"canceled":true}}\n'),
    (200, b'{"error":{"message":"no leader"}}\n'),
    (200, b'{"x":' + b"[" * 100_000),
    (500, b'{"message":"\xff\x1b"}'),
    (302, b""),
    (None, b"SSH-2.0\r\n"),
]


def open_etcd(url):
    location = parse_location(url)
    return Etcd(Client(location), location.name)


@pytest.fixture(scope="module")
def impostor():
    """Answers every call with `reply`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, body = server.reply
            if status:
                self.send_response(status)
                self.end_headers()
            self.wfile.write(body)
            server.answered += 1

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.answered = f"etcd://127.0.0.1:{server.server_port}/s", 0
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("reply", NONSENSE, ids=range(len(NONSENSE)))
def test_whatever_answers_in_etcds_place_is_an_etcd_error(impostor, reply):
    etcd, impostor.reply = open_etcd(impostor.url), reply
    for call in (etcd.snapshot, etcd.recent_map):
        with pytest.raises(EtcdError) as raised:
            call()
        assert str(raised.value).isprintable()


def test_executors_and_nodes_outlive_a_proxys_error_page(impostor, cluster):
    impostor.reply = NONSENSE[0]
    (executor,) = cluster.replica(ranks=1, ready=False, store=impostor.url).ranks
    node, before = cluster.node("1MiB", "--join", impostor.url), impostor.answered
    eventually(lambda: impostor.answered > before + 12)
    assert node.alive and executor.stats().executor_restarts == 0


@pytest.mark.etcd
def test_every_snapshot_goes_through_etcds_log_and_changes_nothing(store_alone):
    client, etcd = Client(parse_location(store_alone.url)), open_etcd(store_alone.url)
    before = client.call("maintenance/status", {}, dict)
    for _ in range(5):
        etcd.snapshot()
    after = client.call("maintenance/status", {}, dict)
    assert int(after["raftIndex"]) >= int(before["raftIndex"]) + 5
    assert after["header"]["revision"] == before["header"]["revision"]


@pytest.mark.etcd
@pytest.mark.slow
def test_a_store_works_with_authentication_on(store_alone, monkeypatch):
    store = store_alone

    root, prefix = Client(parse_location(store.url)), f"/kvpact/{store.name}".encode()
    for user, right in (("root", "READWRITE"), ("node", "READWRITE"), ("rank", "READ")):
        keys = {"permType": right, "key": prefix + b"/", "range_end": prefix + b"0"}
        root.call("auth/user/add", {"name": user, "password": "sesame"}, dict)
        root.call("auth/role/add", {"name": user}, dict)
        root.call("auth/role/grant", {"name": user, "perm": keys}, dict)
        root.call("auth/user/grant", {"user": user, "role": user}, dict)
    root.call("auth/enable", {}, dict)
    with pytest.raises(EtcdError, match="KVPACT_ETCD_USER"):
        open_etcd(store.url).snapshot()
    monkeypatch.setenv("KVPACT_ETCD_USER", "node")
    with pytest.raises(ValueError, match="KVPACT_ETCD_PASSWORD"):
        parse_location(store.url)
    monkeypatch.setenv("KVPACT_ETCD_PASSWORD", "wrong")
    with pytest.raises(EtcdError, match="authentication failed"):
        open_etcd(store.url).snapshot()

    monkeypatch.setenv("KVPACT_ETCD_PASSWORD", "sesame")
    store.admin = Admin(parse_location(store.url))
    store.nodes(1)
    monkeypatch.setenv("KVPACT_ETCD_USER", "rank")
    replica = store.replica()
    store_all(replica)
    monkeypatch.setenv("KVPACT_ETCD_USER", "node")
    store.members[0].kill()  # which ends every token
    store.members[0].start()
    newcomer = store.node()
    store.admin.wait_even(2, 30)
    assert store_all(replica).is_whole(replica) and newcomer.stats().blocks


@pytest.mark.etcd
def test_etcd_is_reached_over_tls_with_a_client_certificate(cluster, tmp_path, monkeypatch):
    certificate, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/O=test"]
    make += ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*make, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    address = cluster.address()
    member = cluster.add_etcd([address], tmp_path).members[0]
    member.command = [w.replace(f"http://{address}", f"https://{address}") for w in member.command]
    member.command += [f"--cert-file={certificate}", f"--key-file={key}", "--client-cert-auth"]
    member.command += [f"--trusted-ca-file={certificate}"]
    member.start()

    url = f"etcd://{address}/n"
    for name, path in (("CACERT", certificate), ("CERT", certificate), ("KEY", key)):
        monkeypatch.setenv(f"KVPACT_ETCD_{name}", str(path))
    assert Admin(parse_location(url)).snapshot().map is None
    monkeypatch.delenv("KVPACT_ETCD_KEY")
    with pytest.raises(ValueError, match="KVPACT_ETCD_KEY"):
        parse_location(url)
    monkeypatch.delenv("KVPACT_ETCD_CERT")
    with pytest.raises(EtcdError):
        open_etcd(url).snapshot()


@pytest.mark.etcd
def test_a_look_up_that_hangs_holds_up_no_call_to_a_known_name(shared_etcd, cluster, monkeypatch):
    proxy, real = cluster.enter_context(Proxy(shared_etcd[0].address)), socket.getaddrinfo
    hanging, released, timed_out = threading.Event(), threading.Event(), threading.Event()
    cluster.callback(released.set)

    def look_up(host, *args, **named):
        if host == "etcd.test" and hanging.is_set() and not released.wait(10):
            timed_out.set()
        return real("127.0.0.1" if host == "etcd.test" else host, *args, **named)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    client = Client(parse_location(f"etcd://etcd.test:{proxy.address.rpartition(':')[2]}/any"))
    client.call("kv/txn", {}, Transacted)
    hanging.set()
    proxy.cut()
    with pytest.raises(EtcdError):
        client.call("kv/txn", {}, Transacted)
    assert client.call("kv/txn", {}, Transacted).header.revision and not timed_out.is_set()


@pytest.mark.etcd
def test_a_frozen_member_behind_a_name_is_left_for_another(shared_etcd, monkeypatch):
    port, real = int(shared_etcd[0].address.rpartition(":")[2]), socket.getaddrinfo

    def look_up(host, *args, **named):
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "etcd.test" else [host]
        return [found for each in hosts for found in real(each, *args, **named)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr("kvpact.cluster.etcd.client.CALL_TIMEOUT_S", 0.5)
    monkeypatch.setattr("random.getrandbits", lambda _: 1)
    with socket.create_server(("127.0.0.2", port)):  # the kernel accepts, and nobody answers
        client = Client(parse_location(f"etcd://etcd.test:{port}/any"))
        with pytest.raises(EtcdError, match="timed out"):
            client.call("kv/txn", {}, Transacted)
        assert client.call("kv/txn", {}, Transacted).header.revision


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    """An authority, and a certificate from it for each usage."""
    folder = tmp_path_factory.mktemp("certificates")

    def make(name, *more):
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj"]
        command += [f"/O={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *more]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    make("ca")
    for use in ("serverAuth", "clientAuth"):
        extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext"]
        make(use, "-CA", "ca.pem", "-CAkey", "ca.key", *extensions, f"extendedKeyUsage={use}")
    return folder


@pytest.mark.etcd
@pytest.mark.parametrize(
    ("serves_tls", "authority", "certificate", "advice"),
    [
        (False, None, None, "--enable-grpc-gateway"),
        (False, "ca", None, "Check that it serves TLS"),
        (True, None, None, "set KVPACT_ETCD_CACERT"),
        (True, "clientAuth", "clientAuth", "its certificate does not fit"),
        (True, "ca", "serverAuth", "KVPACT_ETCD_CERT must name one"),
        (True, "ca", "clientAuth", "gateway logs in with etcd's own certificate"),
    ],
)
def test_a_set_up_that_cannot_work_says_what_to_change(
    cluster, tmp_path, monkeypatch, certificates, serves_tls, authority, certificate, advice
):
    address = cluster.address()
    member = cluster.add_etcd([address], tmp_path).members[0]
    if serves_tls:
        own = certificates / "serverAuth"
        member.command = [
            w.replace(f"http://{address}", f"https://{address}") for w in member.command
        ]
        member.command += [f"--cert-file={own}.pem", f"--key-file={own}.key", "--client-cert-auth"]
        member.command += [f"--trusted-ca-file={certificates}/ca.pem"]
    else:
        member.command += ["--enable-grpc-gateway=false"]
    member.start()
    if authority:
        monkeypatch.setenv("KVPACT_ETCD_CACERT", f"{certificates / authority}.pem")
    if certificate:
        monkeypatch.setenv("KVPACT_ETCD_CERT", f"{certificates / certificate}.pem")
        monkeypatch.setenv("KVPACT_ETCD_KEY", f"{certificates / certificate}.key")

    def explained():
        with pytest.raises(EtcdError) as raised:
            open_etcd(f"etcd://{address}/n").snapshot()
        return advice in str(raised.value)

    eventually(explained)


@pytest.mark.parametrize("variable", ["CACERT", "CERT", "KEY"])
def test_a_key_that_is_given_in_place_of_its_path_is_not_printed(variable, monkeypatch):
    for name in ("CERT", "KEY"):
        monkeypatch.setenv(f"KVPACT_ETCD_{name}", __file__)
    monkeypatch.setenv(f"KVPACT_ETCD_{variable}", "-----BEGIN PRIVATE KEY-----\nMIIEvQIBADANBg\n")
    with pytest.raises(ValueError, match=f"KVPACT_ETCD_{variable}") as raised:
        parse_location("etcd://127.0.0.1:1/a")
    assert "MIIE" not in str(raised.value)


@pytest.mark.parametrize("variable", ["CACERT", "KEY"])
def test_a_tls_file_that_cannot_be_used_is_named(cluster, certificates, monkeypatch, variable):
    for name, file in {"CACERT": "ca.pem", "CERT": "ca.pem", "KEY": "ca.key"}.items():
        monkeypatch.setenv(f"KVPACT_ETCD_{name}", str(certificates / file))
    monkeypatch.setenv(f"KVPACT_ETCD_{variable}", __file__)
    with pytest.raises(EtcdError, match=f"KVPACT_ETCD_{variable} must name .*PEM"):
        open_etcd(f"etcd://{cluster.address()}/n").snapshot()
