"""A directory whose ledger is as releases 0.2 and 0.3 wrote it. test_data_dir.py has version 1."""

import json
import os
import struct

import pytest
from durable import durable_node, restart, witness_of
from raw import GENERATION, RawClient, block_id
from xxhash import xxh3_64_intdigest

from kvpact import codes
from kvpact.identity import digest

CELLS, SIZE = 1 << 14, 512
BLOCKS = [block_id(name) for name in "abc"]


@pytest.mark.parametrize("version", [2, 3])
def test_it_opens_whole_and_then_keeps_writes_in_doubt(cluster, tmp_path, version):
    node = durable_node(cluster, data := tmp_path / "data")
    node.kill()
    header = json.loads((data / "kvpact.json").read_text()) | {"kvpact_data_version": version}
    if version == 2:
        del header["first_stamps"], header["fixed_address"]
    (data / "kvpact.json").write_bytes(text := json.dumps(header).encode())
    stamps = [(1 << 62) + at for at in range(3)]
    body = GENERATION + bytes(16) + struct.pack("<QHdI", SIZE, 1, 7.5, 0) + b"".join(BLOCKS)
    body = (body + struct.pack("<9Q", 0, SIZE, 2 * SIZE, *stamps, 0, 0, 0)).ljust(243, b"\0")
    state = bytes([0b101, 0])  # the second block has gone
    record = bytes([3, 0b111, 0]) + state + body
    cells = struct.pack("<I", 1) + record[:124] + b"\xff" * 4 + record[124:]
    ledger = bytes([3]).ljust(CELLS, b"\0") + cells.ljust(128 * CELLS, b"\0")
    (data / "kvpact.ledger").write_bytes(ledger)
    contents = [os.urandom(SIZE) for _ in BLOCKS]
    with open(data / "kvpact.blocks", "r+b") as file:
        file.write(b"".join(contents))
    ledger_digest = xxh3_64_intdigest(state, xxh3_64_intdigest(body, 3))
    witness_of(node.address).write_bytes(digest(text) + struct.pack("<Q", ledger_digest) * 2)

    node.start()
    with RawClient(node.address) as client:
        assert [client.get(block, SIZE) for block in BLOCKS] == [contents[0], None, contents[2]]
        stored, failed = (client.put(block, bytes(SIZE)) for block in BLOCKS[::2])
    restart(node)
    with RawClient(node.address) as client:
        client.settle(stored)
        client.settle(failed, codes.CANCELLED)
        assert [client.get(block, SIZE) for block in BLOCKS] == [bytes(SIZE), None, contents[2]]
    assert json.loads((data / "kvpact.json").read_text())["kvpact_data_version"] == 5
