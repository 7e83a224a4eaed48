"""K14: a node with --data-dir starts empty if it ends during a sweep. A plain SIGTERM is enough.

A proxy leads to node A, which takes 80,000 blocks, then to B for a moment, then to A again. The rank
tells A, which begins to sweep those blocks away. The rank stores new blocks on A. Then A gets SIGTERM
and is started again. The new blocks were written after the move, and must be kept.

Exits 1 if they are lost. With --control the SIGTERM comes 10 s later. With --kill it is a SIGKILL.
"""

import itertools
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

from kvpact import Executor, HostPool, Namespace

CONTROL = "--control" in sys.argv
HOST = "127.23.9.1"
os.environ["KVPACT_LOG"] = "error"
OLD_BLOCKS = 80_000


def free_address(given=set()) -> str:  # noqa: B006
    while True:
        with socket.create_server((HOST, 0)) as probe:
            if (port := probe.getsockname()[1]) not in given:
                given.add(port)
                return f"{HOST}:{port}"


def data_dir(stack: ExitStack) -> str:
    return stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))


def start_node(stack, address, *flags, capacity="64MiB", before=(), must_start=True):
    """`before` is a command that runs the node, such as prlimit."""
    command = [*before, "kvpact", "store", "--listen", address, "--capacity", capacity, *flags]
    node = subprocess.Popen(
        command, stdout=subprocess.PIPE, env=os.environ | {"KVPACT_LOG": "warning"}
    )
    host, port = address.split(":")
    for kind in ("witness", "retired"):
        stack.callback(Path(f"/dev/shm/kvpact-{kind}-{port}-{host}").unlink, missing_ok=True)
    stack.callback(node.wait, 60)
    stack.callback(node.kill)
    assert node.stdout.readline().startswith(b"listening") or not must_start
    return node


def stop_node(node: subprocess.Popen) -> None:
    node.terminate()
    assert node.wait(30) == 0


def open_rank(stack, store, slots=64, slice_bytes=4096, model="m", generation="g") -> Executor:
    """A replica of one rank."""
    executor = Executor(
        HostPool(slots=slots, slice_bytes=slice_bytes),
        store=store,
        ranks=[free_address()],
        rank=0,
        namespace=Namespace(model=model, dtype="bfloat16"),
        generation=generation,
    )
    stack.enter_context(executor).wait_ready(timeout_s=30)
    return executor


def store_all(executor: Executor, keys: list[bytes]) -> None:
    """Tries until every block is `stored`, since a node that has just come back takes only some."""
    until = time.monotonic() + 20
    while not all(executor.offload(None, keys, range(len(keys))).result(30).ok):
        assert time.monotonic() < until
        time.sleep(0.1)


def count_held(executor: Executor, keys: list[bytes]) -> int:
    """Asks until every block is a hit or `absent`."""
    until = time.monotonic() + 20
    while True:
        done = executor.lookup(None, keys).result(30)
        if set(done.reasons) <= {None, "absent"}:
            return sum(done.ok)
        assert time.monotonic() < until, set(done.reasons)
        time.sleep(0.1)


class Proxy:
    """A plain TCP proxy. New connections go to `target`."""

    def __init__(self, stack: ExitStack, target: str) -> None:
        self.address, self.target = free_address(), target
        listener = socket.create_server((HOST, int(self.address.split(":")[1])))
        stack.callback(listener.close)
        threading.Thread(target=self._accept, args=(listener,), daemon=True).start()

    def _accept(self, listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(
                    target=self._serve, args=listener.accept()[:1], daemon=True
                ).start()

    def _serve(self, near: socket.socket) -> None:
        host, port = self.target.split(":")
        with suppress(OSError), near, socket.create_connection((host, int(port))) as far:
            back = threading.Thread(target=self._copy, args=(far, near), daemon=True)
            back.start()
            self._copy(near, far)
            back.join()

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for sock in (sink, source):
            with suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)


def main(stack: ExitStack) -> bool:
    a, b = free_address(), free_address()
    flags = a, "--fixed-address", "--data-dir", data_dir(stack)
    node = start_node(stack, *flags, capacity="2GiB")
    other = start_node(stack, b, "--fixed-address")
    proxy = Proxy(stack, a)
    rank = open_rank(stack, proxy.address, slice_bytes=4096)
    for first in range(0, OLD_BLOCKS, 500):
        calls = [rank.offload(None, [b"old %d" % n], [0]) for n in range(first, first + 500)]
        assert all(call.result(30).ok[0] for call in calls)
    time.sleep(1)
    proxy.target = b
    stop_node(node)
    store_all(rank, [b"old 0"])
    node = start_node(stack, *flags, capacity="2GiB")
    time.sleep(5)  # A has read its ledger, and the rank has its whole share again
    proxy.target = a
    stop_node(other)
    keys = [b"new %d" % n for n in range(64)]
    stored: list[bytes] = []
    while not stored:
        done = rank.offload(None, keys, range(64)).result(10)
        stored = list(itertools.compress(keys, done.ok))
    time.sleep(10 if CONTROL else 0.05)
    node.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    node.wait(30)
    start_node(stack, *flags, capacity="2GiB")
    held = count_held(rank, stored)
    print(f"{held} of {len(stored)} blocks that were stored after the move are there")
    return held < len(stored)


signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(170)
try:
    with ExitStack() as stack:
        broken = main(stack)
except (Exception, KeyboardInterrupt):
    traceback.print_exc()
    sys.exit(2)
print("FAIL" if broken else "ok")
sys.exit(int(broken))
