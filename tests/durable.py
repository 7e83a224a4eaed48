"""Nodes with a data directory, for tests."""

import os
from contextlib import contextmanager

from kvpact.node.index.index import Index
from kvpact.node.volume.directory import DataDirectory


def durable_node(cluster, data, capacity="1MiB", **options):
    return cluster.node(capacity, "--data-dir", data, **options)


@contextmanager
def opened(data, capacity_bytes):
    """The directory's index, in this process."""
    with DataDirectory(data, capacity_bytes) as directory:
        index = Index(capacity_bytes, directory.ledger)
        index.restore(directory.saved)
        yield index


def restart(node):
    node.kill()
    node.start()


def flip(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
