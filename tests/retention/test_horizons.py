"""The entries by which release 0.11 shortens expiries, and the horizons that replace them."""

import random

import pytest
from disk.tiers import Rig
from indexes import complete, hand_over, held, run_of, stamps_of, store

from kvpact.executor.transfer import log_file
from kvpact.executor.transfer.listed_racks import ListedRacks
from kvpact.keys.chains import Groups
from kvpact.node.index.index import Index
from kvpact.node.serve.level import Level
from kvpact.node.serve.logs import LogReader, Logs
from kvpact.node.volume.saved_logs import ROOM_BYTES, LogFile, SavedLogs
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.expiries import Outlasting, expiries
from kvpact.protocol.horizons import horizon, needed, needed_until
from kvpact.protocol.messages import AskLog
from kvpact.protocol.revocations import ENTRY, PAGE_ENTRIES, Log, retirement, split_entries
from kvpact.protocol.terms import Terms
from kvpact.protocol.version import LEVEL

STORE, OTHER, RETIRED = b"s" * 16, b"o" * 16, retirement(b"r" * 16)


def passing(numbers, own_s=100.0, tenant=b""):
    """An entry for each number."""
    return expiries([Outlasting(64 * number, tenant, own_s) for number in numbers], 1)


def past(entries):
    return horizon(max(map(needed_until, entries)) + 1)


@pytest.mark.parametrize("seed", range(20))
def test_copies_of_a_log_agree_in_whatever_order_horizons_and_entries_come(seed):
    rng = random.Random(seed)
    old, kept = passing(range(9)) + passing(range(9), 1000), [*passing(range(9), 2000), RETIRED]
    kept += [*passing([1], float("inf")), ENTRY.pack(11, b"", 0), past(old)]
    entries, log = rng.sample(2 * (old + kept + [past(old[:1])]), 64), Log()
    assert set(needed(entries)) == set(kept)
    while entries:
        log.merge([entries.pop() for _ in entries[: rng.randint(1, 9)]])
    assert sorted(log.entries) == sorted(kept) and log.sum == Log(kept).sum
    assert log.lasting == 3 and not log.lacks(old)


@pytest.mark.parametrize("seed", range(10))
def test_no_write_outlasts_its_earliest_time_or_ends_before_it_and_nothing_is_left(seed):
    rng, index, volume, ends_s = random.Random(seed), Index(1 << 22), NoVolume(STORE), {}
    logs = Logs(index, volume, b"", lambda *_: None, Level(LEVEL))
    for index.clock_s in range(0, 9000, 50):
        if index.clock_s < 4000:
            own_s, blocks = rng.choice((2500, 4000)), run_of(rng, 3)
            writes = zip(blocks, store(index, blocks, terms=Terms(expire_s=own_s)), strict=True)
            ends_s |= dict.fromkeys(writes, index.clock_s + own_s - 10)
            some, at_s = rng.sample(list(ends_s), 3), index.clock_s + rng.uniform(1, 3000)
            logs.add(STORE, expiries(index.keeper.outlasting([b for b, _ in some], at_s), at_s))
            ends_s |= {write: min(ends_s[write], at_s) for write in some}
        if over := [until_s for until_s in logs.of(STORE).passing if until_s < index.clock_s]:
            logs.add(STORE, [horizon(max(over) + 1)])
        for block, stamp in rng.sample(list(ends_s), 3):
            assert held(index, [block], [stamp]) == [index.clock_s < ends_s[block, stamp]]
    in_force = index.published.revoked
    assert len(volume.logs[STORE]) == len(in_force.entries) == 1
    assert not in_force.lapsed and not index.published.expiries.count
    assert {index.published.expiries.of(stamp) for _, stamp in ends_s} == {float("inf")}


def test_a_horizon_from_a_wrong_clock_ends_what_its_entries_may_have_ended():
    """This node was away, and gets the horizon in their place."""
    rig, rng, terms = Rig(8), random.Random(0), Terms(expire_s=1000)
    ended = rig.store(run_of(rng, 4), terms=terms)
    spared = rig.store(run_of(rng, 4), terms=Terms(expire_s=9000)) | rig.store(run_of(rng, 4))
    ended |= rig.store(run_of(rng, 2), terms=terms)
    tag, _ = complete(rig.index, doubted := run_of(rng, 1), terms=terms)
    ended[doubted[0]] = stamps_of(tag, 1)[0]
    assert (
        all(rig.has(list(ended), ended.values())) and len(set(rig.in_memory(list(ended)[:6]))) == 2
    )
    rig.index.revoke([past(passing([1], 1000))])
    assert not any(rig.has(list(ended), ended.values())) and all(rig.has(list(spared)))
    assert all(rig.has(list(rig.store(run_of(rng, 2), terms=terms, date_s=0.0))))


def test_an_entry_is_never_made_behind_the_horizon():
    index, blocks = Index(1 << 20), run_of(random.Random(0), 1)
    index.revoke([horizon(9001)])
    hand_over(index, blocks, [7])
    index.revoke(expiries([Outlasting(7, b"", 100)], 5, 9001))
    index.clock_s = 5
    assert held(index, blocks) == [False]


def test_a_reader_skips_no_entry_when_a_horizon_comes_between_two_pages():
    log, reader = Log([*(old := passing(range(PAGE_ENTRIES))), RETIRED]), LogReader()
    reader.page(log, AskLog(1, bytes(16)))
    log.merge([past(old)])
    assert RETIRED in split_entries(reader.page(log, AskLog(2, bytes(16), PAGE_ENTRIES)).entries)
    assert reader.page(log, AskLog(3, bytes(16))).total == 2


def test_a_list_learns_its_racks_from_a_log_that_has_become_shorter():
    nodes, log = [f"n{number}" for number in range(8)], Log(old := passing(range(20)))
    racks = {node: "ab"[at % 2] for at, node in enumerate(nodes)}
    reader, writer = (ListedRacks(nodes, Groups(8, 4), r, log, log.merge, len) for r in ({}, racks))
    assert len(reader.history) == 1
    log.merge([past(old)])
    writer.linked(nodes[0])
    assert reader.history == writer.history and len(reader.history) == 2


def test_the_files_of_nodes_and_machines_shrink(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    saved, old = SavedLogs(LogFile(tmp_path / "main"), tmp_path / "spare"), passing(range(5000))
    machines, later = log_file.LogFile("node:1"), retirement(b"l" * 16)
    saved.append_log(OTHER, old[:1])
    for entries in ([RETIRED, *old], [past(old)], [later]):
        saved.append_log(STORE, entries), machines.add(entries)
    assert machines.load() == (left := [RETIRED, past(old), later])
    for path in (tmp_path / "main", tmp_path / "spare"):
        assert path.stat().st_size == ROOM_BYTES and LogFile(path).is_whole
        assert SavedLogs(None, path).logs == {OTHER: old[:1], STORE: left}


def test_a_file_that_cannot_be_written_anew_goes_on_taking_entries(tmp_path):
    (tmp_path / "main.new").mkdir()
    file, old = LogFile(tmp_path / "main"), passing(range(9))
    for entries in (old, [past(old)], [RETIRED]):
        file.add([(STORE, entry) for entry in entries])
    assert list(LogFile(file.path).records) == [(STORE, past(old)), (STORE, RETIRED)]
