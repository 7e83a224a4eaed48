"""A successor finds a table's entries, wherever its predecessor died."""

from random import Random

import pytest

from kvpact.ipc import ring
from kvpact.ipc.table import Table


class KilledError(Exception):
    pass


@pytest.mark.parametrize("size", [2_000, 400_000])
@pytest.mark.parametrize("seed", range(3))
def test_a_change_is_kept_whole_or_not_at_all(seed, size, monkeypatch):
    rng, memory, write, copies = Random(seed), memoryview(bytearray(size)), ring.write_record, set()

    def write_or_die(*arguments):
        if rng.random() < 0.02:
            raise KilledError
        return write(*arguments)

    monkeypatch.setattr(ring, "write_record", write_or_die)
    table, model = Table(memory), {}
    for _ in range(10_000):
        key = bytes([rng.randrange(1, 12)]) * 16
        value = rng.randbytes(rng.randrange(len(model[key]) + 1) if key in model else 150)
        if key not in model and not table.has_room(value):
            continue
        try:
            table.put(key, value)
            model = {k: v for k, v in (model | {key: value}).items() if v}
        except KilledError:
            table = Table(memory)
        assert table.entries == model
        copies.add(bytes(memory[:8]))
    assert len(copies) > 5


@pytest.mark.parametrize("seed", range(20))
def test_a_reader_beside_the_writer_misses_no_entry(seed, monkeypatch):
    rng, memory, read = Random(seed), memoryview(bytearray(4_000)), ring.read_record
    writer, keys = Table(memory), [bytes([n]) * 16 for n in range(1, 9)]
    for key in keys:
        writer.put(key, b"first")

    def read_after_a_pause(*arguments):
        for _ in range(rng.randrange(200) if rng.random() < 0.05 else 0):
            writer.put(rng.choice(keys), rng.randbytes(5))
        return read(*arguments)

    monkeypatch.setattr(ring, "read_record", read_after_a_pause)
    assert sorted(Table(memory).entries) == keys
