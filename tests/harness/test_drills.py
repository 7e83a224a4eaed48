"""The measures of overload, on made-up histories and behind a real link."""

import re
import subprocess
import sys

import pytest

from kvpact.harness.checks import check_history
from kvpact.harness.drills.common import Result
from kvpact.harness.drills.window import Window
from kvpact.harness.history import tables as t


def window(story, begin_s, end_s):
    history = story.history()
    findings, outcomes = check_history(history)
    return Window(Result(history, outcomes, findings), begin_s, end_s)


def test_goodput_counts_only_what_ended_in_time_and_before_a_gap(story):
    writes = story.offload(1, [1, 2, 3, 4])
    story.offload(2, [5, 6, 7], [t.STORED, t.FAILED, t.STORED], cause="node_unhealthy")
    story.offload(3, [8, 9], took=2)
    story.reload(3, [1, 2, 3, 4], writes, took=0.25)
    seen = window(story, 2, 4)
    assert (seen.stored_per_s, seen.prefix_hits_per_s, seen.reload_p99_ms) == (0.5, 2, 250)
    assert seen.least_share == pytest.approx(1 / 2.5)


def test_an_offload_of_blocks_that_were_there_is_no_goodput(story):
    story.offload(1, [1, 2])
    story.offload(2, [1, 2, 3], [t.HIT, t.HIT, t.STORED])
    assert window(story, 2, 3).goodput_per_s == 1


def test_shed_work_is_timed_apart_from_admitted_work(story):
    story.reload(1, [1], story.offload(0, [1]), took=0.02)
    story.reload(2, [1], cause="overloaded", took=0.9)
    story.offload(3, [2], t.FAILED, cause=t.NO_MATCH)
    seen = window(story, 1, 9)
    assert (seen.reload_p99_ms, seen.turned_away_p99_ms, seen.signalled_share) == (20, 900, 0)
    assert (seen.last_trouble_s(slow_ms=50), window(story, 1, 2).last_trouble_s(10)) == (2, 1)


@pytest.mark.slow
def test_a_full_link_holds_ten_times_its_load_back_and_breaks_no_promise(own_network):
    words = "drill full-link --replicas 2 --ranks 2 --slice-bytes 64KiB --link-rate 20MB"
    command = [sys.executable, "-m", "kvpact", *words.split()]
    output = subprocess.run(command, capture_output=True, text=True, timeout=110).stdout
    assert 0 < int(re.search(r"10x: goodput +(\d+)%", output)[1]) <= 110
    broken = re.search(r"violations of the promises +(\d+.*?) +0 +(met|MISSED)", output)[1]
    assert broken == "0"
