"""The log of revocations, and a node's files of it."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kvpact.node.volume.saved_logs import RECORD_BYTES, ROOM_BYTES, LogFile, SavedLogs
from kvpact.protocol.revocations import (
    ENTRY,
    PAGE_ENTRIES,
    Log,
    described_model,
    model_retirement,
    retirement,
    split_entries,
    withdrawal,
)
from kvpact.sizes import MAX_KEYS

stamps = st.integers(0, 3 * MAX_KEYS)
entries = st.lists(st.binary(min_size=ENTRY.size, max_size=ENTRY.size), max_size=20)
seeded = settings(derandomize=True, deadline=None)
STORE, OTHER = b"s" * 16, b"o" * 16


def retirements(count):
    return [retirement(n.to_bytes(16)) for n in range(count)]


@seeded
@given(entries, entries)
def test_copies_that_merge_have_equal_sums_in_any_order(some, others):
    one, two = Log(some), Log(others)
    assert (one.sum == two.sum) == (set(some) == set(others))
    assert set(one.merge(others)) == set(others) - set(some)
    two.merge(some[::-1] + some)
    assert one.sum == two.sum and sorted(one.entries) == sorted(two.entries)


@seeded
@given(st.lists(st.tuples(stamps, st.integers(1, MAX_KEYS)), max_size=6), stamps, st.integers(0, 9))
def test_exactly_the_named_stamps_are_withdrawn(offloads, first, more):
    log = Log(withdrawal(*offload) for offload in offloads)
    named = {stamp for start, count in offloads for stamp in range(start, start + count)}
    edges = [start + step for start, count in offloads for step in (-1, 0, count - 1, count)]
    assert all(log.is_withdrawn(stamp) == (stamp in named) for stamp in (first, *edges))
    is_any = not named.isdisjoint(range(first, first + more + 1))
    assert log.withdraws_any(first, first + more) == is_any


def test_pages_add_up_to_the_log():
    log = Log(retirements(PAGE_ENTRIES + 1))
    assert split_entries(log.page(0) + log.page(PAGE_ENTRIES)) == log.entries
    with pytest.raises(ValueError, match="no whole number"):
        split_entries(log.page(0)[1:])


def test_a_file_keeps_each_store_apart_as_it_grows(tmp_path):
    many = retirements(ROOM_BYTES // RECORD_BYTES + 1)
    for store, some in [(STORE, many[:-2]), (OTHER, many[:1]), (STORE, many)]:
        SavedLogs(LogFile(tmp_path / "main"), tmp_path / "spare").append_log(store, some)
    for name in ("main", "spare"):
        assert LogFile(tmp_path / name).is_whole
        assert SavedLogs(None, tmp_path / name).logs == {STORE: many, OTHER: many[:1]}


def test_damage_is_noticed_and_makes_up_no_entry(tmp_path):
    rng, path, records = random.Random(0), tmp_path / "log", [(STORE, e) for e in retirements(9)]
    LogFile(path).add(records)
    whole = path.read_bytes()
    for _ in range(200):
        data = bytearray(whole)
        data[rng.randrange(12 * RECORD_BYTES)] ^= rng.randrange(1, 256)
        path.write_bytes(data)
        damaged = LogFile(path)
        assert not damaged.is_whole
        assert len(damaged.records) >= 8 and set(damaged.records) <= set(records)


def test_a_cache_folder_that_cannot_be_written_costs_only_the_spare(tmp_path, caplog):
    (tmp_path / "file").touch()
    SavedLogs(LogFile(tmp_path / "main"), tmp_path / "file/spare").append_log(STORE, retirements(1))
    assert "XDG_CACHE_HOME" in caplog.text and len(LogFile(tmp_path / "main").records) == 1


@pytest.mark.parametrize("stem", ["llama", "it's", "a\\", "'\"", "x', dtype 'y"])
def test_a_models_ban_goes_by_its_whole_name(stem):
    """K705."""

    def ban(model, rest=""):
        return model_retirement(bytes(16), described_model(model) + rest)

    assert ban(f"{stem}, dtype fp8") != ban(f"{stem}, dtype bf16")
    for model in (stem, f"{stem}, dtype fp8"):
        assert ban(model) == ban(model, ", dtype 'fp8', revision 'main'")
