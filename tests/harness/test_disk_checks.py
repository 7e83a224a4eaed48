"""What disks and compression add to the promises, and the little that their faults excuse."""

import zlib

import numpy as np
import pytest

from kvpact.harness.checks import check_history
from kvpact.harness.cluster.network import Link
from kvpact.harness.history import tables as t
from kvpact.harness.load.contents import draw_contents
from kvpact.harness.load.slices import Slices
from kvpact.harness.report.figures import summarize

MEMORY, DISK = 1 << 20, 20 << 20


def stage(story, faults="", evicts_s=99, disk_share_written=0.4, **plan):
    """Node 0 keeps all in memory until `evicts_s`, and by 40 s has written so much of its disk."""
    plan = {"store_nodes": 2, "capacity_bytes": MEMORY, "disk_capacity_bytes": DISK} | plan
    story.change_plan(**plan)
    if faults:
        story.fault(faults)
    story.cores()
    for at_s in range(60):
        turnover = 10_000 * max(0, at_s - evicts_s)
        written = round(disk_share_written * DISK) * (at_s >= 40)
        story.node(at_s, evicted=turnover, slices_in=turnover, disk_bytes_written=written)
        story.node(at_s, node=1)


@pytest.mark.parametrize(
    ("setting", "excused"),
    [
        ({"faults": "20 reboot node:0"}, False),
        ({"faults": "20 restart node:0"}, False),
        ({"faults": "20 reboot node:0", "store_options": ["--data-dir", "d"]}, False),
        ({"faults": "20 reboot node:0", "disk_write_share": 0.5}, True),
        ({"faults": "20 reboot node:0", "disk_capacity_bytes": 0}, True),
        ({"faults": "20 reboot node:0", "disk_share_written": 0.6}, True),
        ({"faults": "14 reboot node:0"}, True),  # too soon after the write
        ({"faults": "20 reboot node:0 for=21"}, True),  # too soon before the read
        ({"faults": "11 pause node:0 for=8; 20 reboot node:0"}, True),
        ({"faults": "11 pause node:1 for=8; 20 reboot node:0"}, False),
        ({"evicts_s": 20}, False),
        ({"evicts_s": 12}, True),
        ({"evicts_s": 20, "disk_share_written": 0.6}, True),
        ({"evicts_s": 20, "faults": "30 fail disk:0 for=1"}, True),
        ({"evicts_s": 20, "faults": "30 fail disk:1"}, False),
        ({"faults": "5 hang disk:0"}, False),
        ({"faults": "5 fill disk:0; 30 fail disk:0"}, False),
    ],
)
@pytest.mark.parametrize("rule", ["unreadable", "unmatched"])
def test_a_block_may_miss_only_if_both_its_copies_may_be_gone(story, setting, excused, rule):
    stage(story, **setting)
    written = story.offload(10, [1], node=0)
    if rule == "unreadable":
        story.reload(50, [1], asked=written, node=0)
    else:
        story.match(50, [1], 0)
    assert story.broken() == (set() if excused else {rule})


@pytest.mark.parametrize(
    ("evicts_s", "node", "excused"), [(20, 0, True), (99, 0, False), (20, 1, False)]
)
def test_a_sick_disk_excuses_only_a_reload_that_may_have_needed_it(story, evicts_s, node, excused):
    stage(story, "45 slow disk:0", evicts_s)
    story.reload(50, [1], asked=story.offload(10, [1], node=node), node=node, cause="overloaded")
    assert story.broken() == (set() if excused else {"failed"})


@pytest.mark.parametrize("action", ["fill", "slow", "hang", "fail"])
@pytest.mark.parametrize(
    ("outcome", "broken"),
    [
        ({"verdict": t.FAILED, "cause": "store_full"}, {"failed"}),
        ({"verdict": t.FAILED, "cause": "node_unhealthy"}, {"failed", "taken_for_sick"}),
        ({"took": 2.1}, {"late"}),
    ],
)
def test_a_sick_disk_excuses_no_offload_and_no_silence(story, action, outcome, broken):
    stage(story, f"5 {action} disk:0")
    story.offload(10, [1], node=0, **outcome)
    assert story.broken() == broken


@pytest.mark.parametrize(("ratio", "broken"), [(1, set()), (1.5, {"unreadable"})])
def test_compressed_blocks_take_longer_to_push_a_new_one_out(story, ratio, broken):
    story.change_plan(slice_bytes=1 << 20, capacity_bytes=240 << 20)
    story.node(0)
    story.node(59, evicted=9, slices_in=30, bytes_in=round((30 << 20) / ratio))
    story.reload(50, [1], asked=story.offload(1, [1], node=0), node=0)
    assert story.broken() == broken


@pytest.mark.parametrize(("ratio", "broken"), [(1, set()), (1.5, {"failed"})])
def test_a_link_is_full_only_of_the_bytes_that_it_carries(story, ratio, broken):
    story.change_plan(node_link=Link(4 * 3 * 64), capacity_bytes=MEMORY)
    story.cores()
    for step in range(240):
        story.offload(step / 4, [step])
    story.offload(30, [999], t.FAILED, cause="overloaded")
    sent = round(240 * 3 * 64 / ratio)
    story.node(0)
    story.node(60, slices_in=720, bytes_in=sent, stored_bytes=sent, disk_bytes_written=sent // 4)
    assert story.broken() == broken
    findings, outcomes = check_history(story.history())
    report = summarize(story.history(), outcomes, findings)
    assert (report.compression_ratio, report.disk_write_share) == (ratio, 0.25)
    assert report.link_use["node_inbound"] == pytest.approx(1 / ratio)


@pytest.mark.parametrize(
    ("contents", "dtype", "exponent_of", "bias"),
    [
        ("bfloat16", "<u2", lambda values: values >> 7 & 255, 127),
        ("float16", "<u2", lambda values: values >> 10 & 31, 15),
        ("fp8", "u1", lambda values: values >> 3 & 15, 7),
    ],
)
def test_contents_have_the_exponents_of_a_real_cache_and_no_repeats(
    contents, dtype, exponent_of, bias
):
    data = draw_contents(contents, 1 << 18, seed=1)
    counts = np.bincount(exponent_of(np.frombuffer(data, dtype)))
    shares = counts[counts > 0] / counts.sum()
    assert 2.5 < -(shares * np.log2(shares)).sum() < 2.9 and counts.argmax() in (bias - 1, bias)
    assert len(zlib.compress(data)) > 0.75 * len(data)
    assert data != draw_contents(contents, 1 << 18, seed=2)


@pytest.mark.parametrize("contents", ["bfloat16", "float16", "fp8"])
@pytest.mark.parametrize("size", [33, 8193])
def test_such_slices_name_their_write_and_show_one_wrong_bit(contents, size):
    memory = memoryview(bytearray(2 * size))
    slices = Slices(memory, 2, size, rank=0, contents=contents)
    slices.stamp([0, 1], [5, 6], first_write=70, generation=0)
    memory[-1] ^= 1
    assert slices.verify([0, 1], [5, 6]) == [(70, 0), None]
