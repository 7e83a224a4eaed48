"""A Valkey server loses all its blocks though none of its hash slots moves.

A cluster is made by hand, with CLUSTER ADDSLOTSRANGE and MEET. Then an empty server is added with
`valkey-cli --cluster add-node`. Its epoch, 0, is also one member's, and Valkey gives a new epoch
to whichever has the smaller name. The script picks a newcomer with the larger one.

--rejected: nothing is added. The set-up script is run again, and Valkey rejects its commands.
--control: the newcomer has the smaller name.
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
import traceback
from pathlib import Path

from kvpact import Executor, HostPool, Namespace

HOST = os.environ.get("HOST_IP", "127.13.0.1")  # any loopback address
CONTROL = "--control" in sys.argv
TMP = Path(tempfile.mkdtemp(prefix="kvpact-bug-"))
os.environ["XDG_CACHE_HOME"] = str(TMP / "cache")
os.environ.setdefault("KVPACT_LOG", "error")
CLEANUP = contextlib.ExitStack()
KEYS = [b"key-%d" % n for n in range(200)]
PORTS = itertools.count(12000 + os.getpid() % 300 * 60)
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def address():
    for port in PORTS:
        with socket.socket() as sock, contextlib.suppress(OSError):
            sock.bind((HOST, port))
            for kind in ("witness", "retired"):
                CLEANUP.callback(Path(f"/dev/shm/kvpact-{kind}-{port}-{HOST}").unlink, True)
            return f"{HOST}:{port}"


def spawn(name, command):
    environment = os.environ | {"KVPACT_LOG": "info"}
    with open(TMP / f"{name}.log", "ab") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment)
    CLEANUP.callback(stop, process, how=signal.SIGKILL)
    return process


def stop(*processes, how=signal.SIGTERM):
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait()


def until(condition, timeout_s, what=None):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    if what and not result:
        raise RuntimeError(f"set-up failed: {what}")
    return result


class Replica:
    """One rank, with 4 KiB slices."""

    def __init__(self, store, generation="g1"):
        self.pool, self.ids = HostPool(slots=256, slice_bytes=4096), itertools.count(1)
        self.executor = Executor(
            self.pool,
            store=store,
            ranks=[address()],
            rank=0,
            namespace=Namespace(model="m", dtype="bfloat16"),
            generation=generation,
        )
        CLEANUP.callback(self.executor.close)
        self.executor.wait_ready(timeout_s=30)

    def put(self, keys, value):
        for slot in range(len(keys)):
            self.pool[slot][:16] = value.ljust(16)
        return self.executor.offload(next(self.ids), keys, range(len(keys))).result(20)

    def store(self, keys, value):
        until(lambda: all(self.put(keys, value).ok), 15, "the offload")

    def get(self, keys):
        """Each key's value, or None for a miss."""
        self.last = self.executor.reload(next(self.ids), keys, range(len(keys))).result(20)
        hits = enumerate(self.last.ok)
        return [bytes(self.pool[slot][:16]).rstrip() if ok else None for slot, ok in hits]

    def match(self, chain, blocks=8):
        hashes = [b"%d/%d" % (chain, n) for n in range(blocks)]
        return self.executor.match(next(self.ids), hashes).result(20)


def valkey_cli(at, *words):
    host, port = at.split(":")
    command = ["valkey-cli", "-h", host, "-p", port, *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip()


class Valkey:
    """A server for a cluster, with the settings of docs/valkey.md."""

    def __init__(self):
        self.address, self.bus = address(), address().split(":")[1]
        self.start()

    def start(self):
        """With a new, empty directory."""
        command = ["valkey-server", "--bind", HOST, "--port", self.address.split(":")[1]]
        command += ["--bind-source-addr", HOST, "--dir", tempfile.mkdtemp(dir=TMP), "--save", ""]
        command += ["--maxmemory", "256mb", "--maxmemory-policy", "allkeys-lru"]
        command += ["--cluster-enabled", "yes", "--cluster-port", self.bus]
        command += ["--cluster-require-full-coverage", "no", "--protected-mode", "no"]
        self.process = spawn("valkey", command)
        until(lambda: self.ask("PING") == "PONG", 10, "Valkey did not start")

    def ask(self, *words):
        return valkey_cli(self.address, *words)

    def is_well(self):
        return "cluster_state:ok" in self.ask("CLUSTER", "INFO")


def run(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUP:
            code = int(main())
        say("BUG" if code else "ok")
    except Exception:
        traceback.print_exc()
        code = 2
    for path in sorted(TMP.glob("*.log")) if os.environ.get("SHOW_LOGS") else ():
        if not path.name.startswith("etcd-"):
            print(f"--- {path.name}\n{path.read_text()[-3000:]}")
    shutil.rmtree(TMP, ignore_errors=True)
    sys.exit(code)


def assign(servers):
    for n, server in enumerate(servers):
        first, last = 16384 * n // 3, 16384 * (n + 1) // 3 - 1
        say(server.address, server.ask("CLUSTER", "ADDSLOTSRANGE", first, last))


def epoch(server):
    return int(server.ask("CLUSTER", "INFO").split("cluster_my_epoch:")[1].split()[0])


def main():
    servers = [Valkey() for _ in range(3)]
    assign(servers)
    for server in servers[1:]:
        servers[0].ask("CLUSTER", "MEET", *server.address.split(":"), server.bus)
    until(lambda: all(server.is_well() for server in servers), 20, "no cluster")
    until(lambda: len(set(map(epoch, servers))) == 3, 20, "the epochs did not settle")
    time.sleep(3)
    replica = Replica("valkey://" + servers[0].address)
    replica.store(KEYS, b"kept")
    say("before:", replica.get(KEYS).count(b"kept"), "hits; epochs", *map(epoch, servers))
    if "--rejected" in sys.argv:
        assign(servers)
    else:
        member, new = min(servers, key=epoch).ask("CLUSTER", "MYID"), Valkey()
        for _ in range(5000):
            if (new.ask("CLUSTER", "MYID") < member) == CONTROL:
                break
            new.ask("CLUSTER", "RESET", "HARD")  # draws another name
        new.ask("--cluster", "add-node", new.address, servers[0].address)
        until(new.is_well, 20, "the server did not join")
    time.sleep(4)
    hits = replica.get(KEYS).count(b"kept")
    say(f"after: {hits} hits; epochs", *map(epoch, servers))
    return hits < 200


run(main)
