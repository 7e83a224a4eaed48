"""K22, in three parts. The documents describe each, and the brief asks for more (B3, B7).

wait:      3 ranks. Rank 2 votes yes on an offload with deadline_s=0.5, and ranks 0 and 1 are killed
           and stay away. Rank 2 has no completion 20 s later, keeps the slot, and cannot switch.
undecided: the same, but ranks 0 and 1 report `stored` before they are killed (rank 2's link is
           cut), and are started again. Rank 2 reports `undecided`.
private:   generation=None. One rank restarts; 15 s later all work is still refused.

Give some of these words to run only those parts. Exits with 1 if any part shows.
--control: only a minority is lost, and the generation has a name.
"""

import contextlib
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback

from kvpact import Executor, HostPool, Namespace

HOST = "127.26.1.3"
CONTROL = "--control" in sys.argv
NAMESPACE = Namespace("model", "uint8")
STARTED = []  # of this script's processes, to be ended at exit


def free_address():
    with socket.socket() as s:
        s.bind((HOST, 0))
        return f"{HOST}:{s.getsockname()[1]}"


def start_node(capacity="64MiB"):
    address = free_address()
    command = ["kvpact", "store", "--listen", address, "--capacity", capacity, "--exit-with-parent"]
    node = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    STARTED.append(node.pid)
    assert b"listening" in node.stdout.readline()
    return address, node


def serve(pipe, slots, slice_bytes, options):
    options = {"namespace": NAMESPACE, "generation": "v1"} | options
    executor = Executor(HostPool(slots, slice_bytes), **options)
    while True:
        function, args = pipe.recv()
        try:
            pipe.send(function(executor, *args))
        except Exception as error:
            pipe.send(error)


class Rank:
    """A rank in a process of its own. It runs `function(executor, *args)` when asked."""

    def __init__(self, slots=16, slice_bytes=64, **options):
        self.pipe, theirs = multiprocessing.Pipe()
        arguments = (theirs, slots, slice_bytes, options)
        self.process = multiprocessing.get_context("fork").Process(target=serve, args=arguments)
        self.process.start()
        STARTED.append(self.process.pid)

    def start(self, function, *args):
        self.pipe.send((function, args))

    def answer(self, timeout_s=60):
        assert self.pipe.poll(timeout_s), "a rank does not answer"
        if isinstance(answer := self.pipe.recv(), Exception):
            raise answer
        return answer

    def call(self, function, *args):
        self.start(function, *args)
        return self.answer()


def on_all(ranks, function, *args):
    for rank in ranks:
        rank.start(function, *args)
    return [rank.answer() for rank in ranks]


def ready(executor):
    """Returns the process group of the keeper and the executor."""
    executor.wait_ready(30)
    STARTED.append(group := -os.getpgid(executor.stats().executor_pid))
    return group


def wait_ready(ranks):
    STARTED.extend(groups := on_all(ranks, ready))
    return groups


def run(main):
    try:
        status = int(main())
    except Exception:
        traceback.print_exc()
        status = 2
    for pid in STARTED:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    sys.stdout.flush()
    os._exit(status)


OPEN = {}


class Relay:
    """Forwards TCP. While `cut` is set, what comes is dropped and its link is closed."""

    def __init__(self, target):
        self.listener, self.cut = socket.create_server((HOST, 0)), False
        self.address = f"{HOST}:{self.listener.getsockname()[1]}"
        self.target = (HOST, int(target.rpartition(":")[2]))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not self.cut:
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def submit(executor, step, deadline_s=None):
    OPEN[step] = executor.offload(step, [b"block"], [0], deadline_s=deadline_s)


def verdict(executor, step, timeout_s):
    try:
        done = OPEN[step].result(timeout_s)
    except TimeoutError:
        return "no completion"
    return str(done.verdicts[0]) + (f" ({done.pressure})" if done.pressure else "")


def replica(store, **options):
    """Rank 2 reaches the others through relays."""
    addresses = [free_address() for _ in range(3)]
    relays = [Relay(address) for address in addresses[:2]]
    lists = [addresses, addresses, [relay.address for relay in relays] + addresses[2:]]

    def start(rank):
        return Rank(store=store, rank=rank, ranks=lists[rank], **options)

    ranks = [start(rank) for rank in range(3)]
    groups = wait_ready(ranks)

    def kill(rank):
        os.kill(groups[rank], signal.SIGKILL)
        os.kill(ranks[rank].process.pid, signal.SIGKILL)

    on_all(ranks, submit, 1)
    assert on_all(ranks, verdict, 1, 5) == ["stored"] * 3
    return ranks, relays, start, kill


def wait(store):
    ranks, _, _, kill = replica(store)
    ranks[2].call(submit, 2, 0.5)
    time.sleep(0.2)
    for rank in [0] if CONTROL else [0, 1]:
        kill(rank)
    print("wait: rank 2 within 20 s:", seen := ranks[2].call(verdict, 2, 20))
    return seen == "no completion"


def undecided(store):
    ranks, relays, start, kill = replica(store)
    ranks[2].call(submit, 2)
    time.sleep(0.2)
    for relay in relays:
        relay.cut = True
    on_all(ranks[:2], submit, 2)
    assert on_all(ranks[:2], verdict, 2, 5) == ["stored"] * 2
    for rank in [0] if CONTROL else [0, 1]:
        kill(rank)
        ranks[rank] = start(rank)
    time.sleep(2)
    for relay in relays:
        relay.cut = False
    print(
        "undecided: ranks 0 and 1 said stored, and rank 2:", seen := ranks[2].call(verdict, 2, 20)
    )
    return seen != "stored"


def private(store):
    ranks, _, start, kill = replica(store, generation="v1" if CONTROL else None)
    kill(1)
    ranks[1] = start(1)
    time.sleep(15)
    on_all(ranks, submit, 2)
    print("private: 15 s after rank 1 is back:", seen := on_all(ranks, verdict, 2, 5))
    return seen != ["stored"] * 3


def main():
    store, _ = start_node()
    parts = [wait, undecided, private]
    return any(part(store) for part in [p for p in parts if p.__name__ in sys.argv] or parts)


os.environ["KVPACT_LOG"] = os.environ.get("KVPACT_LOG", "ERROR")
run(main)
