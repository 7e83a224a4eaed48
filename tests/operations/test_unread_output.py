"""A reader that stops reading stops no node, executor or keeper."""

import fcntl
import os
import random
import re
import signal
import socket
import subprocess
import sys
import termios
import threading
from contextlib import contextmanager, suppress
from functools import partial

import psutil
import pytest
from cluster import eventually

from kvpact import ReplicaError, logs


def fill(fd):
    """The descriptor blocks again afterwards, as a process's stderr does."""
    os.set_blocking(fd, False)
    for size in (4096, 1):
        with suppress(BlockingIOError):
            while True:
                os.write(fd, b"." * size)
    os.set_blocking(fd, True)


def socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.fixture(params=[os.pipe, socket_pair, os.openpty], ids=["pipe", "journal", "terminal"])
def unread(request):
    """The end to write to."""
    reader, writer = request.param()
    fill(writer)
    if os.isatty(writer):
        termios.tcflow(writer, termios.TCOOFF)  # as Ctrl-S does
    yield writer
    os.close(reader)
    os.close(writer)


@contextmanager
def as_stderr_of_children(fd):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(subprocess, "Popen", partial(subprocess.Popen, stderr=fd))
        yield


def stores(replica):
    return replica.run("offload", [os.urandom(16)], [0]).ok == (True,)


def test_a_node_starts_serves_and_stops(cluster, unread):
    address = cluster.address()
    command = [sys.executable, "-m", "kvpact", "store", "--capacity", "1MiB", "--listen", address]
    environment = os.environ | {"KVPACT_SECRET": "right" * 4, "KVPACT_LOG": "mistyped"}
    node = subprocess.Popen(command, stdout=unread, stderr=unread, env=environment)
    cluster.callback(node.wait)
    cluster.callback(node.kill)
    eventually(lambda: psutil.Process(node.pid).net_connections())
    replica = cluster.replica(ranks=1, store=address, secret="right" * 4)
    with pytest.raises(ReplicaError, match="secret"):  # which the node logs
        cluster.replica(ranks=1, store=address, secret="wrong" * 4)
    assert stores(replica)
    node.terminate()
    assert node.wait(10) == 0


def test_an_executor_outlasts_its_node_and_a_keeper_replaces_it(cluster, unread):
    node = cluster.node()
    with as_stderr_of_children(unread):
        replica = cluster.replica(ranks=1)
    (rank,) = replica.ranks
    node.kill()
    eventually(lambda: not stores(replica))
    node.start()
    eventually(lambda: stores(replica))
    pid = rank.stats().executor_pid
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: rank.stats().executor_pid != pid and stores(replica))


def test_a_keeper_that_cannot_start_gives_its_cause(cluster, unread, monkeypatch, tmp_path):
    cluster.node()
    (tmp_path / "msgspec.py").write_text("raise ImportError('it is broken')")
    monkeypatch.syspath_prepend(tmp_path)
    with as_stderr_of_children(unread), pytest.raises(ReplicaError, match="it is broken"):
        cluster.replica(ranks=1)


def test_a_terminal_that_stops_background_writers_stops_no_executor(cluster):
    program = """
import sys
from kvpact import *
executor = Executor(HostPool(1, 64), store=sys.argv[1], rank=0, generation="g",
                    exchange=lambda own: [own], namespace=Namespace("m", "int8"))
executor.wait_ready(10)
assert executor.offload(1, [b"a"], [0], if_absent=True).result(10).ok == (True,)
"""
    screen, terminal = os.openpty()
    cluster.callback(os.close, screen)
    cluster.callback(os.close, terminal)
    modes = termios.tcgetattr(terminal)
    modes[3] |= termios.TOSTOP
    termios.tcsetattr(terminal, termios.TCSANOW, modes)
    subprocess.run(
        [sys.executable, "-c", program, cluster.node().address],
        stderr=terminal,
        start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(2, termios.TIOCSCTTY, 0),
        check=True,
        timeout=60,
    )
    assert b"blocks have identity" in os.read(screen, 4096)


@pytest.mark.parametrize("blocking", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_each_line_arrives_whole_and_in_order_or_is_counted(seed, blocking):
    rng, (reader, writer) = random.Random(seed), os.pipe()
    fill(writer)
    os.set_blocking(writer, blocking)
    outlet, count = logs.Outlet(writer), rng.randrange(2, 4) * logs.MAX_WAITING_LINES
    for number in range(count):
        print("line", number, "é" * rng.randrange(100), file=outlet)

    def finish():
        outlet.drain(30)
        os.close(writer)

    threading.Thread(target=finish).start()
    with open(reader, encoding="utf-8") as file:
        *lines, note = file.read().lstrip(".").splitlines()
    numbers = [int(re.fullmatch(r"line (\d+) é*", line)[1]) for line in lines]
    assert numbers == sorted(set(numbers)) and len(numbers) <= logs.MAX_WAITING_LINES + 1
    assert note.startswith(f"kvpact dropped {count - len(numbers)} lines")


@pytest.mark.parametrize("threads", ["", "threading.stack_size(1 << 46)"], ids=["some", "none"])
def test_the_last_lines_of_a_process_and_of_its_child_get_out_once(threads):
    program = f"""
import logging, os, threading
from kvpact import logs
{threads}
logs.log_to_stderr("test", "INFO")
logging.info("before the fork")
if not os.fork():
    logging.info("in the child")
    logs.drain()
    os._exit(0)
os.wait()
raise RuntimeError("the end")
"""
    said = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr
    for line in (": before the fork", ": in the child", "Error: the end"):
        assert said.count(line) == 1, said
