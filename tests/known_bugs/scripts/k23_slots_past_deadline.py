"""K23: on Valkey an offload keeps its slots long past its deadline, or its cancel.

The link to the server carries 20 MB a second. An offload of 32 MiB has `deadline_s=0.1`, and another
without one is on the same link. The first one's completion comes only when its bytes have moved.

--cancel: it is cancelled after 0.1 s instead.
--control: the link is not capped.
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


def main():
    proxy = Proxy(Server())
    replica = Replica(proxy.address, ranks=1, slots=4, slice_bytes=32 << 20).ready()
    replica.store([b"warm"], b"x")
    proxy.bytes_a_second = None if CONTROL else 20e6
    cancel, began_s = "--cancel" in sys.argv, time.monotonic()
    options = {} if cancel else {"deadline_s": 0.1}
    (hurried,) = replica.submit("offload", [b"a"], [0], **options)
    (other,) = replica.submit("offload", [b"d"], [3])
    if cancel:
        time.sleep(0.1)
        hurried.cancel()
    done = hurried.result(60)
    print(f"after {(took_s := time.monotonic() - began_s):.2f} s:", tally(done))
    print("the other:", tally(other.result(60)))
    return took_s > 0.7


run(main)
