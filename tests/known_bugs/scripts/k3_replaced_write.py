"""K3: Valkey serves a replaced write. One scene is run; --control leaves out its trigger.

(default)    The source of a failed atomic migration restarts while the cluster's bus is cut. The target
             had taken over, so both serve the slots. Control: the source is not restarted.
--by-hand    A slot is given to another server with no mark on its owner, while the bus is cut.
             Control: the owner is marked MIGRATING first.
--returns    An address leads to A, B and A, and a new replica reaches A first. Control: the one that saw B does.
--two        One address leads old connections to A and new ones to B. Control: the old ones are closed.
--restore    Keys are put back with DUMP and RESTORE. Control: they are only dumped.
"""

import contextlib
import itertools
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

from valkey import Valkey

from kvpact import Executor, HostPool, Namespace

HOST = "127.21.0.1"
CONTROL = "--control" in sys.argv
CLEANUP = contextlib.ExitStack()
_taken = set()


def program(name):
    return shutil.which(name) or os.path.abspath(f"vendor/valkey/bin/{name}")


def free_port():
    """Below the range that the kernel gives to outgoing connections."""
    while True:
        port = 12000 + int.from_bytes(os.urandom(2)) % 18000
        with socket.socket() as sock, contextlib.suppress(OSError):
            sock.bind((HOST, port))
            if port not in _taken:
                _taken.add(port)
                return port


class Server:
    """A valkey-server with the settings of docs/valkey.md, and any further options."""

    def __init__(self, *options, maxmemory="256mb", cluster=False, host=HOST):
        self.host, self.port = host, free_port()
        self.folder = CLEANUP.enter_context(tempfile.TemporaryDirectory())
        self.words = ["--dir", self.folder, "--logfile", "log", "--protected-mode", "no"]
        self.words += ["--save", "", "--maxmemory", maxmemory, "--maxmemory-policy", "allkeys-lru"]
        if cluster:
            self.words += ["--cluster-enabled", "yes", "--cluster-require-full-coverage", "no"]
            self.words += ["--cluster-port", str(free_port())]
        self.words += options
        CLEANUP.callback(self.kill)
        self.start()

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    def start(self, *options):
        where = ["--bind", self.host, "--bind-source-addr", self.host, "--port", str(self.port)]
        self.process = subprocess.Popen([program("valkey-server"), *where, *self.words, *options])
        self.client = Valkey(self.host, self.port, socket_timeout=20)
        self.client.response_callbacks.clear()
        for _ in range(400):
            with contextlib.suppress(Exception):
                return self.ask("PING")
            time.sleep(0.025)
        raise RuntimeError("valkey-server did not start")

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def ask(self, *words):
        return self.client.execute_command(*words)

    def info(self, *sections):
        lines = self.ask("INFO", *sections).decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    @property
    def name(self):
        return self.ask("CLUSTER", "MYID").decode()


def cli(*words, check=True):
    words = [program("valkey-cli"), *map(str, words)]
    return subprocess.run(words, capture_output=True, text=True, check=check, timeout=90).stdout


def await_cluster(servers):
    for server in servers:
        while b"cluster_state:ok" not in server.ask("CLUSTER", "INFO"):
            time.sleep(0.1)


def start_cluster(count, *options, **settings):
    """Each server has a loopback address of its own."""
    servers = [
        Server(*options, cluster=True, host=f"127.21.1.{i + 1}", **settings) for i in range(count)
    ]
    cli("--cluster", "create", *[server.address for server in servers], "--cluster-yes")
    await_cluster(servers)
    return servers


class Replica:
    """All ranks of one replica. Each has its own executor process."""

    def __init__(self, store, ranks=2, slots=64, slice_bytes=4096, generation="g1", **options):
        addresses = [f"{HOST}:{free_port()}" for _ in range(ranks)]
        self.ids = itertools.count(1)
        self.pools = [HostPool(slots=slots, slice_bytes=slice_bytes) for _ in range(ranks)]
        namespace = Namespace(model="m", dtype="bfloat16")
        self.ranks = [
            Executor(
                pool,
                store=f"valkey://{store}",
                ranks=addresses,
                rank=rank,
                namespace=namespace,
                generation=generation,
                **options,
            )
            for rank, pool in enumerate(self.pools)
        ]
        CLEANUP.callback(self.close)

    def ready(self, timeout_s=20):
        for rank in self.ranks:
            rank.wait_ready(timeout_s=timeout_s)
        return self

    def close(self):
        for rank in self.ranks:
            rank.close()

    def submit(self, kind, *arguments, **options):
        op_id = next(self.ids)
        return [getattr(rank, kind)(op_id, *arguments, **options) for rank in self.ranks]

    def call(self, kind, *arguments, **options):
        done = [one.result(30) for one in self.submit(kind, *arguments, **options)]
        assert all(one.verdicts == done[0].verdicts for one in done), "the ranks differ"
        return done[0]

    def write(self, keys, text):
        """Offloads `text` under all the keys."""
        for pool in self.pools:
            pool[0][:16] = text.ljust(16)
        return self.call("offload", keys, [0] * len(keys))

    def store(self, keys, text):
        """Until all are `stored`."""
        for _ in range(100):
            if all(self.write(keys, text).ok):
                return
            time.sleep(0.2)
        raise RuntimeError("could not store")

    def read(self, key):
        """The block's text, or why it missed."""
        done = self.call("reload", [key], [1])
        return bytes(self.pools[0][1][:16]).strip() if all(done.ok) else tally(done)


def tally(done):
    """Such as {'stored': 3, 'failed:node_unhealthy': 1}."""
    counts = {}
    for verdict, reason in zip(done.verdicts, done.reasons, strict=False):
        word = f"{verdict}:{reason}" if reason else str(verdict)
        counts[word] = counts.get(word, 0) + 1
    return counts


def run(main, limit_s=170):
    """Exits with 1 if `main` returns True, and with 2 if the scene could not be set."""

    def too_long(*_):
        raise TimeoutError("the script took too long")

    signal.signal(signal.SIGALRM, too_long)
    signal.signal(signal.SIGTERM, too_long)
    signal.alarm(limit_s)
    try:
        with CLEANUP:
            broken = main()
    except Exception:
        import traceback

        traceback.print_exc()
        sys.exit(2)
    print("BUG" if broken else "ok")
    sys.exit(1 if broken else 0)


class Proxy:
    """An address that can be pointed at one server or another. A change closes its connections."""

    def __init__(self, server):
        self.listener = socket.create_server((HOST, free_port()))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        self.address = "%s:%d" % self.listener.getsockname()
        self.server, self.socks, self.bytes_a_second, self.cut = server, [], None, False
        threading.Thread(target=self.accept, daemon=True).start()

    def point_at(self, server):
        self.server, socks, self.socks = server, self.socks, []
        for sock in socks:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection((self.server.host, self.server.port))
            except OSError:
                near.close()
                continue
            self.socks += [near, far]
            for ends in (near, far), (far, near):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                while self.cut:
                    time.sleep(0.05)
                sink.sendall(data)
                if rate := self.bytes_a_second:
                    time.sleep(len(data) / rate)
        for sock in source, sink:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)


from types import SimpleNamespace


def cluster_with_a_bus_to_cut():
    servers, buses = [], []
    for _ in range(3):
        port = free_port()
        buses.append(Proxy(SimpleNamespace(host=HOST, port=port)))
        servers.append(
            Server(
                "--cluster-port",
                str(port),
                "--cluster-announce-ip",
                HOST,
                "--cluster-node-timeout",
                "90000",
                "--cluster-announce-bus-port",
                buses[-1].address.split(":")[1],
                cluster=True,
            )
        )
    cli("--cluster", "create", *[server.address for server in servers], "--cluster-yes")
    await_cluster(servers)
    time.sleep(3)  # until every link of the bus goes through its proxy
    for server in servers:
        server.kill(signal.SIGTERM)
        server.start()
    await_cluster(servers)
    return servers, buses


def rewrite_and_reload(replica, seconds=30):
    """The executor follows now one server's view of the slots, and now another's."""
    keys, latest, until_s = [b"%d" % i for i in range(60)], {}, time.monotonic() + seconds
    for number in itertools.count():
        for key in latest:
            if isinstance(found := replica.read(key), bytes) and int(found) < latest[key]:
                print(
                    f"block {key}: write {latest[key]} was `stored`, and then write {int(found)} is a hit"
                )
                return True
        if time.monotonic() > until_s:
            return print(f"no replaced write in {number} rounds")
        done = replica.write(keys, b"%d" % number)
        latest |= {key: number for key, ok in zip(keys, done.ok, strict=False) if ok}
        time.sleep(0.2)


def both_serve_a_slot():
    (source, target, _), buses = cluster_with_a_bus_to_cut()
    replica, names = Replica(source.address, ranks=1).ready(), (source.name, target.name)
    for bus in buses:
        bus.cut = True
    if "--by-hand" in sys.argv:
        for slot in range(2000):
            if CONTROL:
                source.ask("CLUSTER", "SETSLOT", slot, "MIGRATING", names[1])
            target.ask("CLUSTER", "SETSLOT", slot, "NODE", names[1])
        return rewrite_and_reload(replica)
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 3000, "NODE", names[1])
    while b"success" not in (target.ask("CLUSTER", "GETSLOTMIGRATIONS") or [[]])[0]:
        time.sleep(0.1)
    while b"failed" not in (source.ask("CLUSTER", "GETSLOTMIGRATIONS") or [[]])[0]:
        time.sleep(0.1)
    print("the migration has succeeded on its target, and failed on its source")
    if not CONTROL:
        source.kill()
        source.start()
        await_cluster([source])
    return rewrite_and_reload(replica)


def main():
    if not {"--returns", "--two", "--restore"} & set(sys.argv):
        return both_serve_a_slot()
    a, b = Server(), Server()
    proxy = Proxy(a)
    reader = writer = Replica(proxy.address).ready()
    writer.store([b"key"], b"old")
    assert writer.read(b"key") == b"old"
    if "--restore" in sys.argv:
        dumps = {key: a.ask("DUMP", key) for key in a.ask("KEYS", "kvpact:*")}
        writer.store([b"key"], b"new")
        for key in [] if CONTROL else dumps:
            a.ask("RESTORE", key, 0, dumps[key], "REPLACE")
    elif "--two" in sys.argv:
        proxy.point_at(b) if CONTROL else setattr(proxy, "server", b)
        Replica(proxy.address).ready().store([b"key"], b"new")
    else:
        proxy.point_at(b)
        writer.store([b"key"], b"new")
        writer.close() if not CONTROL else None
        proxy.point_at(a)
        writer.store([b"another key"], b"x") if CONTROL else None
        reader = Replica(proxy.address).ready()
    print("`new` was stored, and a reload gives", found := reader.read(b"key"))
    return found == b"old"


run(main)
