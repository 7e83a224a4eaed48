"""Blocks that nobody reads, which push out all that the store does not retain."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

BLOCKS, BLOCK_BYTES = 8, 1 << 20


class Flood:
    def __init__(self, cluster):
        self._replica = cluster.replica(1, slots=BLOCKS, slice_bytes=BLOCK_BYTES)
        self._capacity_bytes = sum(node.stats().capacity_bytes for node in cluster.nodes)
        for slot in range(BLOCKS):
            self._replica.fill(slot, slot)

    def write_some(self):
        self._replica.run("offload", [os.urandom(16) for _ in range(BLOCKS)], range(BLOCKS))

    def turn_store_over(self, times, meanwhile=lambda: None):
        for _ in range(times * self._capacity_bytes // (BLOCKS * BLOCK_BYTES)):
            self.write_some()
            meanwhile()


@contextmanager
def flooded(cluster):
    """The store is full, and takes up to 160 MiB a second more."""
    flood, over = Flood(cluster), threading.Event()
    flood.turn_store_over(1)

    def go_on():
        while not over.wait(0.05):
            flood.write_some()

    with ThreadPoolExecutor() as thread:
        flooding = thread.submit(go_on)
        try:
            yield
        finally:
            over.set()
        flooding.result()
