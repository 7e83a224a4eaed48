"""Chains that release 0.2 kept in data directories, with each run on one node."""

import itertools
import json
import tarfile

import pytest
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

from kvpact.keys.forms import place_of


@pytest.fixture
def upgraded(cluster, old_addresses, tmp_path):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path, filter="data")
    for address in NODES:
        data, (host, port) = tmp_path / address, address.split(":")
        old_addresses(f"kvpact-witness-{port}-{host}", (data / "witness").read_bytes())
        header = {"kvpact_data_version": 2, "capacity_bytes": 4 << 20, "address": address}
        (data / "kvpact.json").write_text(json.dumps(header | {"nonce": address}))
        (data / "kvpact.retired").write_bytes(bytes(1 << 20))
        cluster.add_node(CAPACITY, "--data-dir", data, address=address).start()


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
        return list(map(place_of, keys))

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
