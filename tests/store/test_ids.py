"""The table of ids against a dict."""

import random
import sys

import pytest

from kvpact.node.memory._native import IdTable, locate


@pytest.mark.parametrize("seed", range(6))
def test_it_holds_what_a_dict_would(seed):
    rng, table, model = random.Random(seed), IdTable(), {}
    order = rng.choice(["big", "little"])
    ids = [number.to_bytes(16, order) for number in range(rng.choice([50, 3000]))]
    for step in range(1500):
        some = rng.sample(ids, rng.randint(0, 20))
        if rng.random() < 0.55:
            table.put(b"".join(some), step)
            model.update(dict.fromkeys(some, step))
        else:
            table.remove(b"".join(b for b in some if model.pop(b, None) is not None))
        asked, at = [b"", *rng.sample(ids, 4), b"hidden"], rng.randrange(7)
        held = [(n, model[block]) for n, block in enumerate(asked) if block in model and n >= at]
        assert table.first(asked, at) == next(iter(held), None) and len(table) == len(model)
    assert [block in table for block in ids] == [block in model for block in ids]
    with pytest.raises(KeyError):
        table.remove(b"?" * 16)


def test_going_through_it_meets_every_id_that_stays_however_the_others_change():
    rng, table = random.Random(0), IdTable()
    for number in range(3000):
        table.put(rng.randbytes(16), number)
    met, passing, (values, cursor) = [], b"", table.some(0)
    while values:
        met += values
        table.remove(passing)
        table.put(passing := rng.randbytes(16 * rng.randrange(2000)), -1)
        values, cursor = table.some(cursor)
    assert sorted(value for value in met if value >= 0) == list(range(3000))


def test_it_lets_go_of_its_values():
    table, value = IdTable(), object()
    before = sys.getrefcount(value)
    table.put(random.Random(0).randbytes(1600), value)
    table.put(bytes(32), value)
    table.remove(bytes(16))
    del table
    assert sys.getrefcount(value) == before


def test_locate_follows_whole_ids_only():
    a, b, c, d = (bytes([n]) * 16 for n in range(4))
    assert locate(a + b + c + d, [d, b, c, a], 1) == (1, 3)
    assert locate(a + b, [a, b, c], 0) == (0, 2)
    assert locate(a + b, [a, b""], 0) == (0, 1)
    with pytest.raises(ValueError):
        locate(a + b, [a[:8] + b[:8]], 0)


def test_a_table_by_name_finds_a_block_at_all_its_places():
    rng, table = random.Random(0), IdTable(by_name=True)
    names = [rng.randbytes(8) for _ in range(3000)]
    ids = [rng.randbytes(8) + rng.choice(names) for _ in range(9000)]
    table.put(b"".join(ids), rng)
    table.remove(b"".join(ids[6000:]))
    assert all(block in table for block in ids[:6000])
    wanted = set(names[:500])
    assert sorted(table.named(b"".join(wanted))) == sorted(b for b in ids[:6000] if b[8:] in wanted)
