"""Nodes with a data directory, for tests."""

import os
from pathlib import Path

from kvpact.identity import digest

FOLDER = Path("/dev/shm")


def witness_of(address):
    host, port = address.split(":")
    return FOLDER / f"kvpact-witness-{port}-{host}"


def retired_copy_of(address):
    host, port = address.split(":")
    return FOLDER / f"kvpact-retired-{port}-{host}"


def durable_node(cluster, data, capacity="1MiB", **options):
    node = cluster.node(capacity, "--data-dir", data, **options)
    cluster.callback(remove_files_of, node.address)
    return node


def files_of(address):
    """Those in /dev/shm, of all its seats."""
    host, port = address.split(":")
    endings = ("", "[+@]*")
    return [p for end in endings for p in FOLDER.glob(f"kvpact-*-{port}-{host}{end}")]


def remove_files_of(address):
    for path in files_of(address):
        path.unlink(missing_ok=True)


def unseal(witness, header):
    """As release 0.2 left it."""
    witness.write_bytes(digest(header) + witness.read_bytes()[16:32])


def put_header(data, text):
    """As a node does."""
    (data / "kvpact.new").write_bytes(text)
    (data / "kvpact.new").rename(data / "kvpact.json")


def restart(node):
    node.kill()
    node.start()


def flip(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
