import dataclasses
import struct
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kvpact.harness.checks import check_history
from kvpact.harness.errors import HarnessError
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import _pack, _unpack, load, load_all, save
from kvpact.harness.history.tables import DTYPES, Table, read_tables
from kvpact.harness.report.figures import summarize


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.lists(st.tuples(*[st.integers(-(2**63), 2**63 - 1)] * 3), max_size=20))
def test_any_rows_survive_packing(values):
    rows = np.array(values, DTYPES[Table.KEYS])
    assert _unpack(Table.KEYS, _pack(Table.KEYS, rows)).tolist() == values


def test_a_journal_torn_by_a_kill_keeps_its_whole_records():
    def row(*words):
        return struct.pack(f"<{len(words)}q", *words).ljust(t.ROW_BYTES, b"\0")

    whole = row(Table.KEYS, 5, 1, 2) + row(Table.SUBMITS, 5, 9, 0, 0)
    tables = read_tables(whole + row(Table.VERDICTS, 5, 1, t.STORED, 0) + b"\4\0\0")
    assert tables[Table.SUBMITS].tolist() == [(5, 9, 0, 0, 0, 0, 0, 0)]
    assert len(tables[Table.VERDICTS]) == 0


def split(history, folder):
    for machine in range(3):
        lives = [life for life in history.lives if life.rank == machine]
        part = dataclasses.replace(history, machines=[f"m{machine}"], lives=lives)
        save(part, folder / f"m{machine}")


def test_a_mix_across_machines_shows_only_in_the_merge(story, tmp_path):
    one, other = story.offload(1, [1]), story.offload(1, [1], replica=1)
    story.reload(2, [1], one, on={1: {"writes": other}})
    split(story.history(), tmp_path)
    (tmp_path / "notes.txt").write_text("not a history")
    assert check_history(load(tmp_path / "m1"))[0].violations == 0
    findings, _ = check_history(load_all([tmp_path]))
    assert (findings.rules["mixed"].violations, findings.clock_skew_us) == (1, 100_000)


def test_files_that_do_not_belong_together_are_refused(story, tmp_path):
    history = story.history()
    split(history, tmp_path)
    with pytest.raises(HarnessError, match="repeats the history of machine m0"):
        load_all([tmp_path / "m0", tmp_path / "m0"])
    history.plan = msgspec.structs.replace(history.plan, name="other")
    save(history, tmp_path / "other")
    with pytest.raises(HarnessError, match="not from the same run"):
        load_all([tmp_path])


@pytest.mark.parametrize(("kept", "message"), [(0, "not a history"), (-30, "cut short")])
def test_a_damaged_file_is_named(story, tmp_path, kept, message):
    path = tmp_path / "history"
    save(story.history(), path)
    path.write_bytes(path.read_bytes()[:kept])
    with pytest.raises(HarnessError, match=message):
        load(path)


@pytest.mark.parametrize(
    ("name", "figures"),
    [
        ("0.1.0-chat.kvh", (131.11, 0.53714, 0.97714, 518.98)),
        ("0.1.0-trace.kvh", (1052.5, 0.035289, 0.039413, 28.47)),
        ("0.2.0-faults.kvh", (140.43, 0.86486, 0.93946, 378.2)),
        ("0.2.0-no-ids.kvh", (147.25, 0.7686, 0.7686, 29.63)),
        ("0.7.0-replacing.kvh", (229.0, 0.89928, 0.91367, 172.885)),
    ],
)
def test_a_history_of_an_earlier_release_gives_the_figures_that_it_gave_then(name, figures):
    history = load(Path(__file__).parent / "histories" / name)
    findings, outcomes = check_history(history)
    report = summarize(history, outcomes, findings)
    now = report.stored_per_s, report.hit_ratio, report.ideal_hit_ratio, report.reload_p99_ms
    assert now == pytest.approx(figures, rel=1e-3)
    assert findings.rules["mixed"].checked > 0 < findings.rules["unstored"].checked
    assert findings.violations == 0
    assert (report.times_sick > 0) == (report.broken_epochs > 0) == ("faults" in name)


LATE = {
    "a slow reload": lambda story, writes: story.reload(3.04, [1, 2], writes, request=9, took=0.3),
    "a reload cut short": lambda story, writes: story.reload(
        3, [1, 2], writes[:1], request=9, on={r: {"verdict": [t.HIT, t.MISS]} for r in range(3)}
    ),
    "a shed reload": lambda story, _: story.reload(3, [1, 2], request=9, cause="overloaded"),
    "a shed match": lambda story, _: story.match(3, [1, 2], 0, cause="overloaded"),
    "a match cut short": lambda story, writes: (
        story.match(3, [1, 2], 1, request=9, cause="node_unhealthy"),
        story.reload(3, [1], writes[:1], request=9, wanted=(0, 0)),
    ),
}


@pytest.mark.parametrize("late", LATE)
def test_a_reload_is_on_time_only_if_all_of_it_came_within_its_budget(story, late):
    story.change_plan(recompute_bytes_per_s=2 * 3 * 64 * 5)  # two blocks have 50 + 200 ms
    writes = story.offload(1, [1, 2])
    story.match(2, [1, 2, 3], 2, request=8)
    story.reload(2, [1, 2], writes, request=8, wanted=(0, 0), took=0.249)
    story.match(2.5, [7], 0)  # nothing to reload
    story.match(2.6, [8], 0, cause="overloaded", wanted=(0, 0))
    LATE[late](story, writes)
    history = story.history()
    findings, outcomes = check_history(history)
    report = summarize(history, outcomes, findings)
    assert report.on_time_ratio == 0.5
    assert report.hit_on_time_ratio == 2 / (3 + 1 + 2)


def test_prefix_hits_end_at_a_requests_first_miss_in_any_part(story):
    story.change_plan(capacity_bytes=1 << 20)
    writes = story.offload(1, [1, 2, 3, 4, 5, 6], place=7)
    for part, hit in (([1, 2], True), ([3, 4], False), ([5, 6], True)):
        story.match(2, part, 2, request=90, wanted=(1 if part[0] == 1 else 0, 2))
        part = [key for key in part if key != 1]  # the replica holds the prompt itself
        found = [writes[key - 1] for key in part] if hit else ()
        story.reload(2, part, found, request=90, wanted=(0, 0))
    history = story.history()
    findings, outcomes = check_history(history)
    report = summarize(history, outcomes, findings)
    assert (report.hit_ratio, report.ideal_hit_ratio) == (1 / 5, 1)
    assert (report.series.wanted[2], report.series.prefix_hits[2]) == (5, 1)


def test_the_busiest_node_and_the_extra_copies(story):
    story.change_plan(store_nodes=3, seconds=10)
    story.offload(1, range(20), place=7)
    for node, blocks in enumerate((12, 6, 3)):
        story.node(0, node=node)
        story.node(10, node=node, slices_in=3 * blocks, published=blocks, requests=10)
    history = story.history()
    findings, outcomes = check_history(history)
    report = summarize(history, outcomes, findings)
    assert report.extra_copy_ratio == pytest.approx(1 / 20)
    assert report.busiest_node["bytes"].over_mean == pytest.approx(12 / 7)
    assert (report.busiest_node["requests"].over_mean, len(report.busiest_node)) == (1, 2)


def test_the_figures_of_a_small_run(story):
    story.change_plan(seconds=10, warmup_s=2)  # the store holds 4 blocks
    early = story.offload(1, [1, 2])
    story.reload(3, [1, 2], early, took=0.02, on={2: {"took": 0.05}})
    story.offload(4, [3, 4, 5])
    story.offload(5, [6], t.FAILED, cause="refused_queue_full")
    story.reload(6, [1, 3])
    story.reload(7, [4, 5, 6, 9])
    for at_s, cpu_ms in ((2, 100), (10, 600)):
        story.add((0, 0), Table.SAMPLES, at_s * 10**6, 70, 3 * cpu_ms, 0, 1, 1, 9, cpu_ms, 1, 1)
    history = story.history()
    findings, outcomes = check_history(history)
    report = summarize(history, outcomes, findings)
    assert (report.stored_per_s, report.hit_per_s, report.stored_ratio) == (3 / 8, 2 / 8, 3 / 4)
    assert (report.hit_ratio, report.ideal_hit_ratio) == (2 / 8, 5 / 8)
    assert (report.reload_p99_ms, report.submit_max_ms) == (50, 0.07)
    assert (report.system_cpu_s, report.driver_cpu_s) == (0.5, 1.5)
    assert report.cpu_s_per_gb == pytest.approx(0.5 / (5 * 3 * 64 / 1e9))
    assert report.causes == {"absent": 6, "refused_queue_full": 1}
    history.plan = msgspec.structs.replace(history.plan, seconds=3)  # the last work ends later
    late = msgspec.json.decode(msgspec.json.encode(summarize(history, outcomes, findings)))
    assert late["seconds"] == pytest.approx(2.01)
    assert report.series.refused == [0, 0, 0, 0, 0, 1, 0, 0, 0, 0]
