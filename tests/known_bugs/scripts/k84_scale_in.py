"""Shrinking a Valkey cluster by a reshard puts the server that takes the slots out of use.

Four servers run with the settings of docs/valkey.md. All slots of one go to another, and the empty
server is then removed with `valkey-cli --cluster del-node`. docs/valkey.md: offloads "are stored again
within 10 s of the end". But by default (cluster-allow-replica-migration yes) Valkey makes a primary
that loses its last slot a replica of the one that took it. kvpact then refuses that one until it is
restarted, or its backlog expires an hour later.

--control: the servers run with `cluster-allow-replica-migration no`, which no document asks for.
--key-by-key: use `valkey-cli --cluster reshard` in place of CLUSTER MIGRATESLOTS.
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
    options = ("--cluster-allow-replica-migration", "no") if CONTROL else ()
    *kept, leaving = start_cluster(4, *options)
    target = kept[0]
    store = ",".join(server.address for server in kept)
    replica = Replica(store).ready()
    rounds = itertools.count()

    def offload(replica):
        number = next(rounds)
        return replica.call("offload", [b"%d-%d" % (number, i) for i in range(256)], [0] * 256)

    print("before:", tally(offload(replica)))
    own = next(x for x in leaving.ask("CLUSTER", "NODES").decode().splitlines() if "myself" in x)
    first, last = map(int, own.split()[-1].split("-"))
    if "--key-by-key" in sys.argv:
        cli(
            "--cluster",
            "reshard",
            target.address,
            "--cluster-from",
            leaving.name,
            "--cluster-to",
            target.name,
            "--cluster-slots",
            last + 1 - first,
            "--cluster-yes",
        )
    else:
        leaving.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", first, last, "NODE", target.name)
    time.sleep(3)
    print("the emptied server's role:", leaving.info("replication")["role"])
    cli("--cluster", "del-node", target.address, leaving.name)
    leaving.kill()
    ended_s = time.monotonic()
    while True:
        time.sleep(3)
        done, waited_s = offload(replica), time.monotonic() - ended_s
        print(f"{waited_s:.0f} s after the end:", tally(done))
        if all(done.ok) or waited_s > 25:
            break
    state = target.info("replication")
    print("the target:", {k: state[k] for k in ("role", "connected_slaves", "repl_backlog_active")})
    return not all(done.ok)


run(main)
