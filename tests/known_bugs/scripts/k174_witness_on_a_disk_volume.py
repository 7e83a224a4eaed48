"""If /dev/shm is a volume on a disk, a node that has run for half a minute never resumes.

docs/store.md says that the files in /dev/shm "must outlive a container", and a volume such as
`docker run -v kvpact-shm:/dev/shm` does that. Nothing but the node touches them. It stores blocks,
the kernel writes dirty pages back, it stores more, and it is restarted with SIGTERM. Needs root.

--control: the volume is a tmpfs.
"""

import contextlib
import itertools
import json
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


def kvpact(*arguments, program="kvpact"):
    command = [program, *arguments]
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)


def status(store, program="kvpact"):
    """The exit code of `kvpact status`, and its JSON."""
    done = kvpact("status", "--json", "--interval", "0.05", "--store", store, program=program)
    return done.returncode, json.loads(done.stdout or '{"nodes": []}')


def wait_ok(store, nodes, timeout_s=30, program="kvpact"):
    def well():
        code, report = status(store, program)
        return code == 0 and len(report["nodes"]) == nodes

    until(well, timeout_s, "the store did not become well")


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


def mount_disk(folder):
    """A small ext4 file system of this script's own."""
    image = TMP / "image"
    folder.mkdir()
    subprocess.run(["mkfs.ext4", "-qF", image, "200M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop,errors=remount-ro", image, folder], check=True)
    CLEANUP.callback(subprocess.run, ["umount", "-l", folder])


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


def main():
    volume = TMP / "volume"
    mount_disk(volume)
    if CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume], check=True)
        CLEANUP.callback(subprocess.run, ["umount", "-l", volume])
    at, script = address(), 'mount --bind "$0" /dev/shm && exec "$@"'
    container = ["unshare", "--mount", "sh", "-c", script, volume, "kvpact", "store"]
    container += ["--listen", at, "--capacity", "64MiB", "--data-dir", TMP / "data"]
    node = spawn("node", container)
    wait_ok(at, 1)
    replica = Replica(at)
    replica.store(KEYS, b"first")
    subprocess.run(["sync", "-f", volume], check=True)  # by default the kernel does, within 35 s
    replica.store(KEYS, b"kept")
    time.sleep(0.5)
    stop(node)
    spawn("node", container)
    wait_ok(at, 1)
    replica.store([b"other-%d" % n for n in range(200)], b"it works")
    hits = replica.get(KEYS).count(b"kept")
    say((TMP / "node.log").read_text().splitlines()[-2])
    say(f"{hits} of 200 keys hit")
    return hits < 200


run(main)
