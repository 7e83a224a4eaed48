"""`kvpact retire` cannot retire a generation on a full server with `maxmemory-policy noeviction`.

That is when it is needed most, since nothing else frees such a server. The mark is set with
FUNCTION LOAD, which Valkey refuses while it is over `maxmemory`. The old generation goes on being
served, and the new one can store nothing.

--control: the server is left a tenth empty.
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

HOST = "127.15.0.1"
CONTROL = "--control" in sys.argv
CLEANUP = contextlib.ExitStack()
_taken = set()


def program(name):
    return shutil.which(name) or os.path.abspath(f"vendor/valkey/bin/{name}")


def free_port():
    while True:
        with socket.socket() as sock:
            sock.bind((HOST, 0))
            if (port := sock.getsockname()[1]) not in _taken:
                _taken.add(port)
                return port


class Server:
    """A valkey-server with the settings of docs/valkey.md, and any further options."""

    def __init__(self, *options, maxmemory="256mb", cluster=False):
        self.port, self.folder = free_port(), CLEANUP.enter_context(tempfile.TemporaryDirectory())
        self.address = f"{HOST}:{self.port}"
        self.words = [program("valkey-server"), "--bind", HOST, "--port", str(self.port)]
        self.words += ["--dir", self.folder, "--logfile", "log", "--protected-mode", "no"]
        self.words += ["--save", "", "--maxmemory", maxmemory, "--maxmemory-policy", "allkeys-lru"]
        if cluster:
            self.words += ["--cluster-enabled", "yes", "--cluster-require-full-coverage", "no"]
            self.words += ["--cluster-port", str(free_port()), "--bind-source-addr", HOST]
        self.words += options
        self.start()
        CLEANUP.callback(self.kill)

    def start(self):
        self.process = subprocess.Popen(self.words)
        self.client = Valkey(HOST, self.port, socket_timeout=20)
        self.client.response_callbacks.clear()
        for _ in range(200):
            with contextlib.suppress(Exception):
                return self.ask("PING")
            time.sleep(0.05)
        raise RuntimeError("valkey-server did not start")

    def kill(self):
        self.process.kill()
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
    servers = [Server(*options, cluster=True, **settings) for _ in range(count)]
    cli("--cluster", "create", *[server.address for server in servers], "--cluster-yes")
    await_cluster(servers)
    return servers


class Replica:
    """All ranks of one replica. Each has its own executor process."""

    def __init__(self, store, ranks=2, slots=64, slice_bytes=4096, generation="g1", **options):
        addresses = [f"{HOST}:{free_port()}" for _ in range(ranks)]
        stores = [store] * ranks if isinstance(store, str) else store
        self.ids = itertools.count(1)
        self.pools = [HostPool(slots=slots, slice_bytes=slice_bytes) for _ in range(ranks)]
        namespace = Namespace(model="m", dtype="bfloat16")
        self.ranks = [
            Executor(
                pool,
                store=f"valkey://{stores[rank]}",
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

    def fill(self, slots, text):
        for pool in self.pools:
            for slot in slots:
                pool[slot][: len(text)] = text


def tally(done):
    """Such as {'stored': 3, 'failed:node_unhealthy': 1}."""
    counts = {}
    for verdict, reason in zip(done.verdicts, done.reasons, strict=False):
        word = f"{verdict}:{reason}" if reason else str(verdict)
        counts[word] = counts.get(word, 0) + 1
    return counts


def run(main, limit_s=115):
    """Exits with 1 if `main` returns True, and with 2 if the scene could not be set."""

    def too_long(*_):
        raise TimeoutError("the script took too long")

    signal.signal(signal.SIGALRM, too_long)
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


def main():
    server = Server("--maxmemory-policy", "noeviction", maxmemory="32mb")
    size = int(os.environ.get("SLICE_BYTES", 4096))
    old = Replica(server.address, slice_bytes=size, slots=4, generation="old").ready()
    number = refused = 0
    while refused < 200:
        if CONTROL and int(server.info("memory")["used_memory"]) > 0.9 * (32 << 20):
            break
        refused += not all(old.call("offload", [b"%d" % number], [0]).ok)
        number += 1
    print(f"{number - refused} blocks stored, {refused} failed")
    for _attempt in range(3):
        time.sleep(1)
        retire = subprocess.run(
            ["kvpact", "retire", "old", "--force", "--store", f"valkey://{server.address}"],
            capture_output=True,
            text=True,
        )
        memory = server.info("memory")
        print(f"retire exits with {retire.returncode}:", retire.stdout + retire.stderr, end="")
        print("used", memory["used_memory"], "of", memory["maxmemory"])
        if not retire.returncode:
            break
    served = old.call("reload", [b"0"], [1])
    print("a block of the old generation:", tally(served))
    return all(served.ok)


run(main)
