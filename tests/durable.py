"""Nodes with a data directory, for tests."""

import os

from kvpact.store import witness


def witness_of(address):
    host, port = address.split(":")
    return witness.FOLDER / f"kvpact-witness-{port}-{host}"


def retired_copy_of(address):
    host, port = address.split(":")
    return witness.FOLDER / f"kvpact-retired-{port}-{host}"


def durable_node(cluster, data, capacity="1MiB", **options):
    node = cluster.node(capacity, "--data-dir", data, **options)
    cluster.callback(witness_of(node.address).unlink, missing_ok=True)
    cluster.callback(retired_copy_of(node.address).unlink, missing_ok=True)
    return node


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
