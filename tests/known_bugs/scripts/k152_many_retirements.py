"""Each retired generation slows every later offload, for good. After 10,000 a server carries a few dozen a second.

A retirement is a function library. Every rank asks FUNCTION LIST LIBRARYNAME after each batch of claims or
slices, and Valkey answers by matching the pattern against all libraries. Nothing ever removes one. A
trainer that publishes and retires weights each minute gets there in a week.

--control: 10 generations are retired.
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


RETIRE = """
import sys
from kvpact.cli import main
for number in range(int(sys.argv[1])):
    assert not main(["retire", f"step-{number}", "--force", "--store", sys.argv[2]])
"""


def measure(replica, servers, label, rate=200, seconds=8):
    """`if_absent` offloads of one block each, at a fixed rate."""
    before = [server.info("commandstats") for server in servers]
    began_s, counts, open_calls, waits = time.monotonic(), {}, [], []
    for number in range(rate * seconds):
        time.sleep(max(0, began_s + number / rate - time.monotonic()))
        key = [b"%b-%d" % (label.encode(), number)]
        calls = replica.submit("offload", key, [0], if_absent=True)
        open_calls.append((time.monotonic(), calls))
        while open_calls and open_calls[0][1][0].done():
            at_s, calls = open_calls.pop(0)
            waits.append(time.monotonic() - at_s)
            for word in tally(next(call.result(30) for call in calls)):
                counts[word] = counts.get(word, 0) + 1
    for at_s, calls in open_calls:
        for word in tally(next(call.result(30) for call in calls)):
            counts[word] = counts.get(word, 0) + 1
        waits.append(time.monotonic() - at_s)
    costs = []
    for server, earlier in zip(servers, before, strict=False):
        (calls0, us0), (calls1, us1) = (
            [int(x.split("=")[1]) for x in info["cmdstat_function|list"].split(",")[:2]]
            for info in (earlier, server.info("commandstats"))
        )
        costs.append((us1 - us0) // (calls1 - calls0))
    print(
        f"{label}: {counts}, median {1000 * sorted(waits)[len(waits) // 2]:.0f} ms; us a FUNCTION LIST: {costs}"
    )
    return counts.get("stored", 0) / (rate * seconds)


def main():
    server = Server()
    replica = Replica(server.address).ready()
    assert measure(replica, [server], "before") > 0.99
    words = [
        sys.executable,
        "-c",
        RETIRE,
        "10" if CONTROL else "10000",
        f"valkey://{server.address}",
    ]
    server.ask("FLUSHALL")  # only so that the sweeps are short
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    time.sleep(3)
    return measure(replica, [server], "after") < 0.9


run(main)
