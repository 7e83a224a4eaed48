"""The comparison's driver: its checks can fail, and it counts what it says it counts."""

import argparse
import itertools
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.compare import config, results, rows, summary
from benchmarks.compare.rank import Outcome
from benchmarks.compare.schedule import OFFLOAD, RELOAD, SHED, Phase, Schedule, arrivals
from benchmarks.compare.slices import Slices
from benchmarks.compare.systems.base import group

ROOT = Path(__file__).parents[2]


def configured(options):
    parser = argparse.ArgumentParser()
    config.add_arguments(parser)
    return config.from_arguments(parser.parse_args(options.split()))


def reloaded(spans):
    """A pool with one chain copied into its reload slots, and where slot 4's bytes lie."""
    shape = configured(f"kvpact --slice-bytes 102 --spans {spans} --blocks 4 --depth 1")
    memory, size = bytearray(8 * 102), 102 // spans
    slices = Slices(shape, memoryview(memory), writer=3)
    slices.stamp(range(4), range(4))
    for start in range(0, len(memory), 8 * size):
        memory[start + 4 * size : start + 8 * size] = memory[start : start + 4 * size]
    return slices, memory, [(8 * (at // size) + 4) * size + at % size for at in range(102)]


@pytest.mark.parametrize("spans", [1, 2, 3])
def test_any_wrong_byte_of_a_sampled_hit_is_counted(spans):
    assert reloaded(spans)[0].count_wrong(range(4), range(4, 8), b"\1\1\1\1") == 0
    for at, hit in itertools.product(range(102), (0, 1)):
        slices, memory, offsets = reloaded(spans)
        memory[offsets[at]] ^= 1
        assert slices.count_wrong(range(4), range(4, 8), bytes([hit, 1, 1, 1])) == hit


def test_a_hit_that_moved_nothing_is_counted():
    slices, _, _ = reloaded(1)
    slices.clear(range(4, 8))
    assert slices.count_wrong(range(4), range(4, 8), b"\1\0\1\1") == 3


def test_a_block_counts_only_if_every_rank_has_it():
    reload = [Outcome(RELOAD, 1.0, 1.5, b"\1\1\0"), Outcome(RELOAD, 1.0, 1.25, b"\1\0\0")]
    half_late = [Outcome(OFFLOAD, 1.0, 1.5, b"\1" * 4), Outcome(OFFLOAD, 1.0, 3.0, b"\1" * 4)]
    miss = [Outcome(RELOAD, 1.0, 1.0, b"\0")] * 2
    counts, waits_s = summary.tally([reload, half_late, miss], lambda at_s: at_s < 2)
    assert counts == {RELOAD: 1, OFFLOAD: 2, "asked": 4, "split": 1}
    assert waits_s == [0.5]


def test_a_hit_is_on_time_only_if_its_slowest_rank_is():
    quick = [Outcome(RELOAD, 1.0, 1.25, b"\1\0"), Outcome(RELOAD, 1.5, 1.75, b"\1\0")]
    late_on_one = [Outcome(RELOAD, 1.0, 1.25, b"\1\1"), Outcome(RELOAD, 1.0, 1.75, b"\1\1")]
    counts, _ = summary.tally(summary.ended_within(0.5, [quick, late_on_one]), lambda _: True)
    assert counts[RELOAD] == 1


def test_arrivals_keep_the_mix_and_the_rate():
    shape = configured("bare --rate 1700 --reload-blocks 32")
    offered = itertools.takewhile(lambda due: due[1] < 16, arrivals(shape, Phase(0), replica=0))
    assert Counter(kind for kind, _ in offered) == {OFFLOAD: 600, RELOAD: 125}


@settings(derandomize=True, max_examples=30, deadline=None)
@given(st.integers(1, 4), st.sampled_from(["", "--skew 1.2"]), st.integers(0, 200))
def test_ranks_reload_the_same_recent_chains(chains, skew, written):
    shape = configured(f"bare --reload-blocks {16 * chains} {skew}")
    written += shape.replica_chains
    schedule = Schedule(shape)
    for index in range(50):
        first = schedule.first_chain(index, RELOAD, 0, Phase(0), written)
        assert written - shape.replica_chains // 3 <= first <= written - chains
        assert schedule.first_chain(index, RELOAD, 0, Phase(0), written - 1) == first


def test_an_open_loop_sheds_until_the_slowest_rank_has_slots():
    schedule = Schedule(configured("bare --ranks 2 --rate 1 --backlog 2"))
    chains = []
    for index, finished in enumerate([None, None, 0, 1, None]):
        chains.append(schedule.first_chain(index, OFFLOAD, 0, Phase(0), None))
        if finished is not None:
            schedule.finish(finished, OFFLOAD)
    assert chains == [0, 1, SHED, SHED, 2]


def test_every_row_gives_options_that_a_run_accepts(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(32)))
    shapes = []

    def measure(row, systems, needed=False):
        shapes.extend(map(configured, systems.values()))
        return dict.fromkeys(systems, 1000)

    for row in rows.ROWS.values():
        row(measure)
    assert {shape.system for shape in shapes} == set(config.SYSTEMS) - {"kvpact-valkey"}


def test_a_peer_keeps_a_chain_on_one_server():
    shape, keys = configured("valkey --reload-blocks 32"), [b"%d" % n for n in range(32)]
    for rank in range(8):
        written = [group(shape, keys[start : start + 16], rank, 16) for start in (0, 16)]
        assert [list(groups.values()) for groups in written] == [[list(range(16))]] * 2
        assert group(shape, keys, rank, 16).keys() == {*written[0], *written[1]}


def test_a_bad_results_line_is_named(tmp_path):
    (tmp_path / "r").write_text('\ufeff{"row": "a", "name": "b"}\r\n\r\n[]\r\n')
    with pytest.raises(ValueError, match="line 3"):
        results.read(tmp_path / "r")


@pytest.mark.parametrize(
    "options", ["bare --rate 2000", "kvpact --spans 3 --reload-blocks 32", "kvpact --keys plain"]
)
def test_a_small_run_stores_and_reloads(options):
    options += " --ranks 2 --replicas 1 --stores 1 --slice-bytes 65535 --capacity 64MiB"
    options += " --seconds 0.5 --settle-seconds 0.1"
    command = [sys.executable, "-m", "benchmarks.compare", "run", *options.split()]
    result = json.loads(subprocess.check_output(command, cwd=ROOT))
    assert result["stored_per_s"] > 0 and result["hit_per_s"] > 0
    assert result["compared_in_full"] > 0
    assert result["wrong"] == result["split_blocks"] == 0
