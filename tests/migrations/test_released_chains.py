"""Chains that release 0.2 kept in data directories, with each run on one node."""

import fcntl
import itertools
import json
import os
import tarfile
import tempfile
from pathlib import Path

import pytest
from cluster import StoreNode
from durable import put_header, remove_files_of, witness_of
from released_chains import (
    ARCHIVE,
    CAPACITY,
    CHAINS,
    NODES,
    SLICE_SIZES,
    chain,
    open_executor,
    serve,
)

from kvpact.identity import digest
from kvpact.keys import hash_of
from kvpact.store.witness import TOKEN_BYTES


@pytest.fixture
def upgraded(cluster, tmp_path):
    """The nodes make their own headers, which name this machine's boot and inodes."""
    lock = os.open(Path(tempfile.gettempdir(), "kvpact-released-chains"), os.O_CREAT, 0o666)
    cluster.callback(os.close, lock)
    fcntl.flock(lock, fcntl.LOCK_EX)  # other test runs want the same addresses
    with tarfile.open(ARCHIVE) as archive:
        files = {member.name: archive.extractfile(member).read() for member in archive}
    for address in NODES:
        data = tmp_path / address
        cluster.callback(remove_files_of, address)
        cluster.callback((node := StoreNode(address, CAPACITY, "--data-dir", data)).kill)
        node.kill()
        for name in ("kvpact.blocks", "kvpact.ledger"):
            (data / name).write_bytes(files[f"{address}/{name}"])
        header = json.loads((data / "kvpact.json").read_text()) | {"kvpact_data_version": 4}
        put_header(data, text := json.dumps(header).encode())
        token = digest(text)
        witness_of(address).write_bytes(token + files[f"{address}/witness"][TOKEN_BYTES:])
        node.start()


@pytest.mark.slow
@pytest.mark.parametrize("slice_bytes", SLICE_SIZES)
def test_they_are_found_whole_and_in_parts_and_go_on(cluster, upgraded, slice_bytes):
    pool, executor = open_executor(slice_bytes, cluster.address())
    cluster.enter_context(executor).wait_ready(30)
    ids = itertools.count()

    def assert_found_in_parts(hashes, ends):
        earlier, keys = None, []
        for start, stop in itertools.pairwise([0, *ends, len(hashes)]):
            earlier = executor.match(next(ids), hashes[start:stop], after=earlier).result(20)
            assert start + earlier.leading_hits == stop, (hashes[-1], ends)
            keys += earlier.keys
        assert all(executor.reload(next(ids), keys, range(len(keys))[::-1]).result(20).ok)
        assert [bytes(pool[slot]).rstrip(b"\0") for slot in range(len(keys))[::-1]] == hashes
        return [key.removesuffix(hash_of(key)) for key in keys]

    places = assert_found_in_parts(chain(("cut", 300)), [])
    heads = [places.index(place) for place in dict.fromkeys(places)]
    assert heads == ([0, 64, 128, 192, 256] if slice_bytes == 16 else [0, 87, 174, 261])
    for hashes in CHAINS:
        assert serve(pool, executor, next(ids), hashes) == len(hashes)
        ends = [n for n in (1, 5, 64, 87, 250, 256, 262, 1020, 1024, 1030, 1050) if n < len(hashes)]
        for some in [*([end] for end in ends), ends]:
            assert_found_in_parts(hashes, some)
        longer = hashes + chain((f"on {CHAINS.index(hashes)}", 20))
        assert serve(pool, executor, next(ids), longer) == len(hashes)
        assert_found_in_parts(longer, [len(hashes) + 3])
