"""Directories as releases 0.2 and 0.3 wrote them. test_data_dir.py has version 1."""

import json
import os
import struct
import sys
import time

import pytest
from durable import durable_node, put_header, remove_files_of, restart, witness_of
from raw import GENERATION, RawClient, block_id
from xxhash import xxh3_64_intdigest

from kvpact import codes
from kvpact.harness.errors import HarnessError
from kvpact.identity import digest
from kvpact.store.directory import RENAME_NS
from kvpact.store.ledger import ledger_bytes
from kvpact.wire.store_messages import FIXED_LIST, Lookup

CELLS, SIZE = 1 << 14, 512
BLOCKS = [block_id(name) for name in "abc"]


def as_left_by(version, node, data):
    """Returns what each block should give."""
    node.kill()
    header = json.loads((data / "kvpact.json").read_text()) | {"kvpact_data_version": version}
    if version == 2:
        del header["first_stamps"], header["fixed_address"]
    time.sleep(2 * RENAME_NS / 1e9)  # a header that is written in place now passes for restored
    put_header(data, text := json.dumps(header).encode())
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
    remove_files_of(node.address)
    witness_of(node.address).write_bytes(digest(text) + struct.pack("<Q", ledger_digest) * 2)
    return [contents[0], None, contents[2]]


@pytest.mark.parametrize("version", [2, 3])
def test_it_opens_whole_and_then_keeps_writes_in_doubt(cluster, tmp_path, version):
    node = durable_node(cluster, data := tmp_path / "data")
    contents = as_left_by(version, node, data)
    node.start()
    with RawClient(node.address) as client:
        assert [client.get(block, SIZE) for block in BLOCKS] == contents
        stored, failed = (client.put(block, bytes(SIZE)) for block in BLOCKS[::2])
    restart(node)
    with RawClient(node.address) as client:
        client.settle(stored)
        client.settle(failed, codes.CANCELLED)
        assert [client.get(block, SIZE) for block in BLOCKS] == [bytes(SIZE), None, contents[2]]
    assert json.loads((data / "kvpact.json").read_text())["kvpact_data_version"] == 5


def test_a_full_ledger_of_format_1_opens_whole(cluster, tmp_path):
    node = durable_node(cluster, tmp_path, "64MiB")
    node.kill()
    header = json.loads((tmp_path / "kvpact.json").read_text()) | {"kvpact_data_version": 1}
    put_header(tmp_path, text := json.dumps(header).encode())
    blocks, cells, ledger_digest = [block_id(n) for n in range(CELLS)], [], 0
    for at, block in enumerate(blocks):
        numbers = ((1 << 62) + at, SIZE, at, 0, 1, 1, 1, 0, at * SIZE, SIZE)
        record = (block + GENERATION + struct.pack("<QQQHHHIQQQ", *numbers)).ljust(124, b"\0")
        cells.append(b"\xff" * 4 + record)
        ledger_digest ^= xxh3_64_intdigest(record, at << 8 | 1)
    (tmp_path / "kvpact.ledger").write_bytes(b"\1" * CELLS + b"".join(cells))
    witness_of(node.address).write_bytes(digest(text) + struct.pack("<Q", ledger_digest) * 2)
    node.start()
    with RawClient(node.address) as client:
        for at in [*range(0, CELLS, 256)] * 2:  # the first round has it read them all
            found = client.ask(Lookup(1, FIXED_LIST, b"".join(blocks[at : at + 256]), False))
            assert found.codes == bytes([codes.HIT]) * 256


# Runs a node that dies before its Nth change of a file. Python tells audit hooks of each.
DYING = """
import os, runpy, sys
left = [int(sys.argv.pop(1))]

def hook(event, arguments):
    opens = event == "open" and "kvpact" in os.path.basename(str(arguments[0]))
    if opens or event in ("os.rename", "os.remove"):
        left[0] -= 1
        if left[0] < 0:
            os._exit(9)

import kvpact.store.directory
sys.addaudithook(hook)
runpy.run_module("kvpact", run_name="__main__")
"""


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_kill_at_any_step_of_the_upgrade_loses_no_block(cluster, tmp_path):
    for steps in range(100):
        node = durable_node(cluster, data := tmp_path / str(steps))
        contents, command = as_left_by(3, node, data), node.command
        node.command = [sys.executable, "-c", DYING, str(steps), *command[3:]]
        try:
            node.start()
            break
        except HarnessError:
            node.kill()
        node.command = command
        node.start()
        with RawClient(node.address) as client:
            assert [client.get(block, SIZE) for block in BLOCKS] == contents, steps
        assert (data / "kvpact.ledger").stat().st_size == ledger_bytes(1 << 20)
        node.kill()
    assert 10 < steps < 99
