"""A node, rank or command that has etcd's login cannot use an etcd whose authentication is still off.

So there is no order in which to turn it on for a running store. The script enables it first, and then gives
the nodes the login in a rolling restart, which loses blocks. With --early it follows etcd's own order, logins first:
that loses nothing, but no plain key is served meanwhile. --control restarts the nodes with no change.
Needs etcd and etcdctl on PATH. Exits 1 while the bug is there.
"""

import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

HOST = os.environ.get("HOST_IP", "127.24.0.1")  # any loopback address
CONTROL = "--control" in sys.argv
TMP = tempfile.mkdtemp(prefix="kvpact-bug-")
os.environ["XDG_CACHE_HOME"] = TMP + "/cache"
CHILDREN, HOLDERS, T0 = [], [], time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - T0:5.1f}]", *words, flush=True)


def address():
    holder = socket.socket()
    holder.bind((HOST, 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    HOLDERS.append(holder)
    return f"{HOST}:{holder.getsockname()[1]}"


def spawn(name, command, env=None):
    log = open(f"{TMP}/{name}.log", "ab")
    CHILDREN.append(
        subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, **(env or {})})
    )
    return CHILDREN[-1]


def stop(*processes, how=signal.SIGTERM):
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait(30)


def until(condition, timeout_s, what=None):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    if what and not result:
        raise RuntimeError(f"set-up failed: {what}")
    return result


def kvpact(*arguments, program="kvpact", env=None):
    return subprocess.run(
        [program, *arguments],
        timeout=90,
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
        env={**os.environ, **(env or {})},
    )


class Etcd:
    def __init__(self, name="m0"):
        self.name, self.client, self.peer, self.dir = (
            name,
            address(),
            address(),
            f"{TMP}/etcd-{name}",
        )
        self.cluster = f"{name}=http://{self.peer}"

    def start(self, *flags, wait=True):
        self.process = spawn(
            f"etcd-{self.name}",
            [
                "etcd",
                f"--name={self.name}",
                f"--data-dir={self.dir}",
                f"--initial-cluster={self.cluster}",
                f"--listen-client-urls=http://{self.client}",
                f"--advertise-client-urls=http://{self.client}",
                f"--listen-peer-urls=http://{self.peer}",
                f"--initial-advertise-peer-urls=http://{self.peer}",
                *flags,
            ],
        )
        if wait:
            until(self.has_leader, 20, "etcd did not start")
        return self

    def call(self, path, request, token=None):
        connection = http.client.HTTPConnection(self.client, timeout=5)
        with contextlib.closing(connection):
            connection.request(
                "POST",
                "/v3/" + path,
                json.dumps(request),
                {"Authorization": token} if token else {},
            )
            return json.loads(connection.getresponse().read())

    def has_leader(self):
        with (
            contextlib.suppress(OSError, ValueError),
            contextlib.closing(http.client.HTTPConnection(self.client, timeout=2)) as connection,
        ):
            connection.request("GET", "/metrics")
            return b"etcd_server_has_leader 1" in connection.getresponse().read()

    def ctl(self, *words):
        return subprocess.run(
            ["etcdctl", f"--endpoints={self.client}", *words],
            check=True,
            capture_output=True,
            text=True,
            timeout=20,
        ).stdout

    def restore(self, backup, folder):
        subprocess.run(
            [
                shutil.which("etcdutl") or "etcdctl",
                "snapshot",
                "restore",
                backup,
                f"--name={self.name}",
                f"--data-dir={folder}",
                f"--initial-cluster={self.cluster}",
                f"--initial-advertise-peer-urls=http://{self.peer}",
            ],
            check=True,
            capture_output=True,
            timeout=20,
        )


class Node:
    def __init__(self, name, store=None, data_dir=True, capacity="64MiB"):
        self.name, self.address, self.store, self.capacity = name, address(), store, capacity
        self.dir = f"{TMP}/{name}" if data_dir else None

    def start(self, *flags, program="kvpact", env=None):
        command = [program, "store", "--listen", self.address, "--capacity", self.capacity, *flags]
        command += ["--join", self.store] if self.store else []
        command += ["--data-dir", self.dir] if self.dir else []
        self.process = spawn(self.name, command, env)
        return self

    def log(self):
        return open(f"{TMP}/{self.name}.log").read()


def status(store, **how):
    """The exit code of `kvpact status`, and its JSON."""
    done = kvpact("status", "--json", "--interval", "0.05", "--store", store, **how)
    return done.returncode, json.loads(done.stdout) if done.stdout else {
        "nodes": [],
        "error": done.stderr.strip(),
    }


def wait_ok(store, nodes, timeout_s=30, **how):
    def well():
        code, report = status(store, **how)
        return code == 0 and len(report["nodes"]) == nodes

    until(well, timeout_s, "the store did not become well")


class Replica:
    """One rank, with 4 KiB slices."""

    def __init__(self, store, generation="g1"):
        from kvpact import Executor, HostPool, Namespace

        self.pool, self.id = HostPool(slots=256, slice_bytes=4096), 0
        self.executor = Executor(
            self.pool,
            store=store,
            ranks=[address()],
            rank=0,
            namespace=Namespace(model="m", dtype="bfloat16"),
            generation=generation,
        )
        self.executor.wait_ready(timeout_s=30)

    def next_id(self):
        self.id += 1
        return self.id

    def put(self, keys, value):
        for slot in range(len(keys)):
            self.pool[slot][:16] = value.ljust(16)
        return self.executor.offload(self.next_id(), keys, range(len(keys))).result(20)

    def get(self, keys):
        """Each key's value, or None for a miss."""
        self.last = done = self.executor.reload(self.next_id(), keys, range(len(keys))).result(20)
        return [
            bytes(self.pool[slot][:16]).rstrip() if ok else None for slot, ok in enumerate(done.ok)
        ]

    def match(self, chain, blocks=8):
        return self.executor.match(
            self.next_id(), [b"%d/%d" % (chain, n) for n in range(blocks)]
        ).result(20)

    def store_chains(self, chains):
        """How many blocks of these chains, of 8 each, are stored or were there."""
        return sum(
            sum(map(bool, self.put(keys, b"%d" % chain).ok))
            for chain in chains
            if (keys := self.match(chain).keys)
        )

    def found(self, chains):
        return sum(self.match(chain).leading_hits for chain in chains)


def run(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = main()
    except Exception:
        import traceback

        traceback.print_exc()
        code = 2
    finally:
        for child in CHILDREN:
            child.kill()
            child.wait()
        for holder in HOLDERS:
            for path in glob.glob(f"/dev/shm/kvpact-*-{holder.getsockname()[1]}-{HOST}"):
                os.unlink(path)
        if os.environ.get("SHOW_LOGS"):
            for path in sorted(glob.glob(TMP + "/*.log")):
                if "etcd-" not in os.path.basename(path):
                    print(f"--- {os.path.basename(path)}\n{open(path).read()[-3000:]}")
        shutil.rmtree(TMP, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)


KEYS = [b"key-%d" % n for n in range(200)]


def main():
    etcd, late = Etcd().start(), "--early" not in sys.argv
    store, login = (
        f"etcd://{etcd.client}/prod",
        {} if CONTROL else {"KVPACT_ETCD_USER": "root", "KVPACT_ETCD_PASSWORD": "pw"},
    )
    nodes = [Node(name, store).start() for name in "abcd"]
    wait_ok(store, 4)
    replica = Replica(store)
    until(
        lambda: all(replica.put(KEYS, b"x").ok) and replica.store_chains(range(25)) == 200,
        20,
        "the first offloads",
    )
    etcd.ctl("user", "add", "root:pw"), etcd.ctl("user", "grant-role", "root", "root")
    etcd.ctl(
        "--user=root:pw", "get", "anything"
    )  # etcd's own client accepts a login while it is off
    if late and not CONTROL:
        etcd.ctl("auth", "enable")
    for node in nodes:
        stop(node.process)
        node.start(env=login)
        time.sleep(6)
        say(f"{node.name} is restarted; {replica.get(KEYS).count(b'x')} of 200 plain keys hit")
    say(*[line for line in nodes[0].log().splitlines() if "no lease" in line][-1:])
    if not (late or CONTROL):
        etcd.ctl("auth", "enable")
    wait_ok(store, 4, 60, env=login)
    time.sleep(5)
    plain, placed = replica.get(KEYS).count(b"x"), replica.found(range(25))
    say(
        f"{'BUG' if plain + placed < 400 else 'OK'}: {plain} of 200 plain and {placed} of 200 placed blocks are left"
    )
    return int(plain + placed < 400)


run(main)
