"""Resets, crowds, signals and deaths that reach a node at the worst moment."""

import os
import signal
import subprocess
import sys
import time
from array import array
from contextlib import contextmanager, suppress

import psutil
import pytest
from cluster import eventually
from indexes import retire, store
from msgspec import msgpack
from raw import GENERATION, RawClient, block_id, encode_frame, get_request

from kvpact.harness.cluster.process import is_running
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Lookup
from simulation.clock import Clock
from simulation.network import Network
from simulation.node import NodeHost

BLOCK = block_id("key")


@contextmanager
def paused(node):
    node.process.send_signal(signal.SIGSTOP)
    eventually(lambda: psutil.Process(node.process.pid).status() == psutil.STATUS_STOPPED)
    try:
        yield
    finally:
        node.process.send_signal(signal.SIGCONT)


class ResetLink:
    """Its other end has gone, which it finds out when it is first flushed."""

    closed, queued_bytes, received = False, 0, 0
    host, least_round_trip_s = "rank", 0.0

    def send(self, message, payload=None):
        pass

    def flush(self):
        if not self.closed:
            self.closed = True
            self.handler.on_close("connection reset by peer")


def test_a_reload_whose_link_was_reset_before_its_turn_keeps_no_space():
    clock, size = Clock(0), 1 << 20
    host = NodeHost(Network(clock, None, 0, False), "node", 4 * size, durable=False)
    node, link = host._node, ResetLink()
    store(node.index, [BLOCK], size, generation=GENERATION)
    node._opened(link, b"")
    link.handler.on_frame(msgpack.encode(get_request(1, BLOCK, size)), array("Q"), 0)
    node.turn()
    retire(node.index, GENERATION)
    assert link.closed and not node.context.outbound.jobs and node.stats().used_bytes == 0


def test_reads_that_wait_for_a_verdict_get_no_link_closed(cluster):
    node = cluster.node()
    readers = [cluster.enter_context(RawClient(node.address)) for _ in range(20)]
    with RawClient(node.address) as writer:
        writer.put(BLOCK, b"without a verdict")
    lookups = b"".join(encode_frame(Lookup(n, BLOCK, patient=True)) for n in range(500))
    with paused(node):
        for reader in readers:
            reader.sock.sendall(lookups)
    for reader in readers:
        assert {reader.receive(Answer).codes for _ in range(500)} == {bytes([codes.RIVAL_WRITE])}


@pytest.mark.slow
def test_a_node_ends_however_closely_sigterms_follow_each_other(cluster):
    for gap_us in range(0, 200, 20):
        process, until_s = cluster.node().process, time.monotonic() + 1
        while process.poll() is None and (now := time.monotonic()) < until_s:
            os.kill(process.pid, signal.SIGTERM)
            while time.monotonic() < now + gap_us * 1e-6:
                pass
        assert process.wait(20) == 0


def test_a_node_ends_if_its_parent_has_ended_before_it_began():
    node = f"{sys.executable} -m kvpact store --listen 127.0.0.1:0 --capacity 1MiB"
    script = f"(sleep 0.3; exec {node} --exit-with-parent) >/dev/null & echo $!"
    started = subprocess.run(["sh", "-c", script], stdout=subprocess.PIPE, start_new_session=True)
    orphan = psutil.Process(int(started.stdout))
    try:
        eventually(lambda: not is_running(orphan), 20)
    finally:
        with suppress(psutil.NoSuchProcess):
            orphan.kill()
