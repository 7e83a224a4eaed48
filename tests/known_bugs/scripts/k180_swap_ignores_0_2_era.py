"""K111 outlasts the upgrade: of two libraries only 0.3's is asked, so what 0.2's knew is lost.

Releases 0.2 and 0.3 share server A. A replica of 0.2 replaces a block on B, returns, and has A
emptied. Then this release takes over, and serves the replaced write, now to 0.2 as well.
--control: no replica of 0.3 ever ran.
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

HOST = "127.32.0.1"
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
        Server(*options, cluster=True, host=f"127.32.1.{i + 1}", **settings) for i in range(count)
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
    for verdict, reason in zip(done.verdicts, done.reasons, strict=True):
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
        self.address = "{}:{}".format(*self.listener.getsockname())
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


OLD_REPLICA = """
import itertools, sys
from kvpact import Executor, HostPool, Namespace
store, *addresses = sys.argv[1:]
pools, ids = [HostPool(slots=64, slice_bytes=4096) for _ in addresses], itertools.count(1)
ranks = [Executor(pool, store="valkey://" + store, ranks=addresses, rank=rank, generation="g1",
                  namespace=Namespace(model="m", dtype="bfloat16"))
         for rank, pool in enumerate(pools)]
for rank in ranks:
    rank.wait_ready(timeout_s=20)
print(None, flush=True)
for line in sys.stdin:
    kind, keys, text = eval(line)
    for pool in pools:
        pool[0][:16] = text.ljust(16)
    op_id, slots = next(ids), [[0] * len(keys)] * (kind != "lookup")
    done = [one.result(30) for one in [getattr(r, kind)(op_id, keys, *slots) for r in ranks]][0]
    print((sum(map(bool, done.ok)), bytes(pools[0][0][:16]).strip()), flush=True)
for rank in ranks:
    rank.close()
"""


def release_0_2():
    """The folder with release 0.2's package, built from this repository's history."""
    if given := os.environ.get("KVPACT_0_2_SRC"):
        return given
    folder = CLEANUP.enter_context(tempfile.TemporaryDirectory())
    subprocess.run(f"git archive d101ca9 | tar -x -C {folder}", shell=True, check=True)
    words = ["install", "-q", "--no-deps", "--target", f"{folder}/built", folder]
    subprocess.run([sys.executable, "-m", "pip", *words], check=True, capture_output=True)
    return f"{folder}/built"


class OldReplica:
    """Two ranks of release 0.2, in a process of their own."""

    def __init__(self, source, store):
        addresses = [f"{HOST}:{free_port()}" for _ in range(2)]
        self.process = subprocess.Popen(
            [sys.executable, "-c", OLD_REPLICA, store, *addresses],
            text=True,
            cwd=source,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONPATH": source},
        )
        CLEANUP.callback(self.close)
        eval(self.process.stdout.readline())

    def close(self):
        self.process.stdin.close()
        self.process.wait(20)

    def call(self, kind, keys, text=b""):
        """How many blocks went well, and the slot's text."""
        print((kind, keys, text), file=self.process.stdin, flush=True)
        return eval(self.process.stdout.readline())

    def store(self, keys, text):
        for _ in range(100):
            if self.call("offload", keys, text)[0] == len(keys):
                return
            time.sleep(0.2)
        raise RuntimeError("could not store")

    def read(self, key):
        hits, text = self.call("reload", [key])
        return text if hits else "miss"


def release_0_3():
    if given := os.environ.get("KVPACT_0_3_SRC"):
        return given
    folder = CLEANUP.enter_context(tempfile.TemporaryDirectory())
    subprocess.run(f"git archive 10c6a28 | tar -x -C {folder}", shell=True, check=True)
    words = ["install", "-q", "--no-deps", "--target", f"{folder}/built", folder]
    subprocess.run([sys.executable, "-m", "pip", *words], check=True, capture_output=True)
    return f"{folder}/built"


def main():
    a, b = Server(), Server()
    proxy = Proxy(a)
    writer = OldReplica(release_0_2(), proxy.address)
    writer.store([b"key"], b"old")
    if not CONTROL:
        trial = OldReplica(release_0_3(), proxy.address)
        assert trial.read(b"key") == b"old"
        trial.close()
    proxy.point_at(b)
    writer.store([b"key"], b"new")
    proxy.point_at(a)
    writer.store([b"another key"], b"back on A")
    assert writer.read(b"key") == "miss"
    found = Replica(proxy.address).ready().read(b"key")
    print("this release reads", found, "and 0.2 then", writer.read(b"key"))
    return found == b"old"


run(main)
