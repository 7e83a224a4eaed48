"""`kvpact check` knows what retention and expiry promise."""

import json

import pytest

from kvpact.cli import main
from kvpact.harness.history import tables as t


def under_a_flood(story, **plan):
    story.change_plan(**plan)
    story.cores()
    for at_s in range(60):
        turnover = 10_000 * min(at_s, 14)
        story.node(at_s, evicted=turnover + at_s, slices_in=turnover)


@pytest.mark.parametrize(
    ("retained", "missed_s", "fault", "excused"),
    [
        (True, 29, "", False),
        (True, 31, "", True),
        (False, 29, "", True),
        (True, 29, "15 restart node:0", False),
        (True, 29, "15 reboot node:0", True),
    ],
)
@pytest.mark.parametrize("rule", ["unreadable", "unmatched"])
def test_no_flood_excuses_the_miss_of_a_retained_block(
    story, retained, missed_s, fault, excused, rule
):
    under_a_flood(story, retain_s=20, store_options=["--data-dir", "d"])
    if fault:
        story.fault(fault)
    written = story.offload(10, [1], node=0, retained=retained)
    if rule == "unreadable":
        story.reload(missed_s, [1], asked=written, node=0)
    else:
        story.match(missed_s, [1], 0)
    assert story.broken() == (set() if excused else {rule})


@pytest.mark.parametrize("renewed", [False, True])
def test_a_match_renews_the_promise(story, renewed):
    under_a_flood(story, retain_s=20)
    written = story.offload(10, [1], node=0, retained=True)
    story.match(25, [1], 1, named=written, node=0, retained=renewed)
    story.match(40, [1], 0)
    assert story.broken() == ({"unmatched"} if renewed else set())


@pytest.mark.parametrize(
    ("read_s", "hits", "broken"),
    [(14, True, set()), (14, False, {"unreadable"}), (16, True, {"expired"}), (16, False, set())],
)
def test_a_block_is_owed_until_it_expires_and_is_not_served_afterwards(story, read_s, hits, broken):
    story.change_plan(expire_s=5)
    for at_s in range(60):
        story.node(at_s)
    written = story.offload(10, [1])
    story.reload(read_s, [1], written * hits, asked=written)
    assert story.broken() == broken


@pytest.mark.parametrize(("cause", "broken"), [("outlasts", {"outlasted"}), ("store_full", set())])
def test_no_fault_excuses_a_write_that_outlasts_its_own_life(story, cause, broken):
    story.change_plan(expire_s=5)
    story.fault("9 pause node:0 for=3")
    story.offload(10, [1])
    story.offload(11, [1], t.FAILED, cause=cause)
    assert story.broken() == broken


@pytest.mark.slow
@pytest.mark.cores(3)
def test_the_bench_asks_for_both(capsys):
    load = "--replicas 1 --ranks 2 --store-nodes 2 --slice-bytes 4096 --capacity 8MiB --seconds 5"
    terms = "--retain-s 2 --retain-share 0.2 --expire-s 3"
    assert main(["bench", *load.split(), *terms.split(), "--think", "0.5", "--json"]) == 0
    report = json.loads(capsys.readouterr().out)
    assert report["retained_blocks"] and report["checks"]["expired"]["checked"]
