"""K21: a node whose link trickles holds an operation for as long as it likes, and stays healthy.

One node behind a TCP proxy, and one rank. After 16 blocks of 64 KiB are stored, the proxy passes
the node's answers on at 40 kB/s. The reload, which has no deadline, then takes about half a minute.
Promise 3 asks for a completion within 2 s of a fault, and the brief for a tracker that finds a sick backend.

--control  the proxy stops passing answers altogether: the reload ends in time
"""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress

from kvpact import Executor, HostPool, Namespace

CONTROL = "--control" in sys.argv
HOST, BLOCKS, RATE = "127.22.9.1", 16, 40_000
slow = threading.Event()


def forward(source, target, answers):
    with suppress(OSError):
        while data := source.recv(1000 if answers and slow.is_set() else 65536):
            if answers and slow.is_set():
                time.sleep(1000 if CONTROL else len(data) / RATE)
            target.sendall(data)
    for sock in (source, target):
        with suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)


def proxy(listener, node):
    while True:
        near, far = listener.accept()[0], socket.create_connection(node)
        for ends in ((near, far, False), (far, near, True)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward, args=ends, daemon=True).start()


def main(stack):
    os.environ.update(KVPACT_LOG="error")
    command = ["kvpact", "store", "--listen", HOST + ":0", "--capacity", "64MiB", "--fixed-address"]
    node = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    stack.callback(node.wait)
    stack.callback(node.kill)
    port = int(node.stdout.readline().rsplit(":", 1)[1])
    listener = socket.create_server((HOST, 0))
    threading.Thread(target=proxy, args=(listener, (HOST, port)), daemon=True).start()
    executor = Executor(
        HostPool(BLOCKS, 65536),
        store=f"{HOST}:{listener.getsockname()[1]}",
        rank=0,
        ranks=[HOST + ":0"],
        namespace=Namespace("m", "bf16"),
        generation="g",
    )
    stack.callback(executor.close)
    executor.wait_ready(20)
    keys, slots = [b"%d" % n for n in range(BLOCKS)], list(range(BLOCKS))
    if not all(executor.offload(None, keys, slots).result(10).ok):
        raise RuntimeError("the offload failed")
    slow.set()
    began, least_share, reload = time.monotonic(), 1.0, executor.reload(None, keys, slots)
    while not reload.done() and time.monotonic() < began + 60:
        least_share = min(least_share, *executor.stats().nodes.values())
        time.sleep(0.01)
    took_s = time.monotonic() - began
    hits = reload.result().leading_hits if reload.done() else "no"
    print(
        f"the reload took {took_s:.1f} s, with {hits} hits; the node's least share was {least_share}"
    )
    return 1 if took_s > 2 else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with ExitStack() as stack:
            status = main(stack)
    except Exception as error:
        print("the set-up failed:", repr(error))
        status = 2
    sys.exit(status)
