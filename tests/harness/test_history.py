import dataclasses
import struct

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
        return struct.pack("<12q", *words, *[0] * (12 - len(words)))

    whole = row(Table.KEYS, 5, 1, 2) + row(Table.SUBMITS, 5, 9, 0, 0)
    tables = read_tables(whole + row(Table.VERDICTS, 5, 1, t.STORED, 0) + b"\4\0\0")
    assert tables[Table.SUBMITS].tolist() == [(5, 9, 0, 0)]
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
