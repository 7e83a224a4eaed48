"""Histories that their machines have shrunk. `Story.broken` also checks each other story so."""

import dataclasses
import random

import msgspec
import pytest

from kvpact.cli import main
from kvpact.harness.checks import check_history
from kvpact.harness.checks.shrink import shrink
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import load, load_all, save
from kvpact.harness.plan import Spread
from kvpact.harness.report.figures import summarize

KEYS = list(range(100, 140))


@pytest.fixture
def story(story):
    """A machine for each replica, and one for the node."""
    story.change_plan(spread=Spread(["a", "b"], ["s"], 7400, 0), replica_machines=1)
    story.change_plan(capacity_bytes=1 << 30)
    story.node(0), story.node(60)
    return story


def collect(story, folder):
    """Each machine's part, shrunk by the command."""
    whole, machines = story.history(), story.plan.spread.rank_machines
    for name in story.plan.machines:
        dealt = enumerate(whole.lives)
        lives = [x for n, x in dealt if machines[n * len(machines) // len(whole.lives)] == name]
        of_store = {} if name == "s" else {"nodes": whole.nodes[:0], "faults": [], "owners": []}
        save(dataclasses.replace(whole, machines=[name], lives=lives, **of_store), folder / name)
        assert main(["shrink", str(folder / name), "-o", str(folder / name)]) == 0
    return load_all([folder])


def broken(history):
    return {
        rule for rule, tally in check_history(history, 100)[0].rules.items() if tally.violations
    }


def one_block_is_lost(story):
    writes = story.offload(1, KEYS)
    story.match(2, KEYS, 17, named=writes[:17] + [None] * 23, node=0)
    return "unmatched"


def one_block_had_failed(story):
    writes = story.offload(1, KEYS, [t.STORED] * 17 + [t.FAILED] + [t.STORED] * 22)
    story.reload(2, KEYS, writes)
    return "unstored"


def one_block_is_of_a_rival(story):
    writes, rival = story.offload(1, KEYS), story.offload(1, KEYS[17:18])
    story.reload(2, KEYS, writes, asked=writes[:17] + rival + writes[18:])
    return "other_write"


def the_middle_is_written_again(story):
    story.offload(1, KEYS, node=0)
    story.offload(2, KEYS[17:19], replica=1, node=0)
    return "rewritten"


def a_stamp_is_given_twice(story):
    """In the middle of two offloads that share no key, so that no stretch begins with it."""
    first = story.offload(1, KEYS)
    stamps = [write + 7 for write in first]
    second = story.offload(1, [key + 100 for key in KEYS], replica=1, named=stamps)
    story.reload(2, [key + 100 for key in KEYS], second, named=stamps)
    return "misnamed"


def a_dead_node_holds_one_rank_up(story):
    story.fault("1 kill node:0")
    story.reload(2, KEYS, cause="node_unhealthy", on={2: {"took": 2.5}})
    return "late"


def retired_weights_are_served(story):
    story.fault("5 retire replica:0 generation=current")
    story.faults[0].options.update(confirmed="yes", number="0")
    story.reload(6, KEYS, story.offload(1, KEYS))
    return "retired"


@pytest.mark.parametrize(
    "plant",
    [
        *(one_block_is_lost, one_block_had_failed, one_block_is_of_a_rival),
        *(the_middle_is_written_again, a_stamp_is_given_twice),
        *(a_dead_node_holds_one_rank_up, retired_weights_are_served),
    ],
)
def test_a_violation_that_no_machine_can_see_alone_is_found(story, tmp_path, plant):
    rule = plant(story)
    assert broken(collect(story, tmp_path)) == {rule}
    assert not any(broken(load(part)) for part in tmp_path.iterdir())


@pytest.mark.parametrize("machines", ["ab", "abc"], ids=["within a machine", "across two"])
def test_ranks_that_disagree_are_found(story, tmp_path, machines):
    story.change_plan(spread=Spread(list(machines), ["s"], 7400, 0))
    story.offload(1, KEYS, replica=1, on={0: {"verdict": t.FAILED}})
    history = collect(story, tmp_path)
    assert broken(history) == {"disagreement"}
    assert check_history(shrink(history))[0].violations == len(KEYS)


@pytest.mark.parametrize("seed", range(25))
def test_a_random_history_keeps_its_figures_and_its_broken_rules(story, tmp_path, seed):
    draw, written = random.Random(seed), {}
    for at in range(1, 9):
        first = draw.randrange(60)
        keys = list(range(first, first + draw.randint(1, 30)))
        common = {"replica": draw.randrange(2), "took": draw.random() / 10, "node": 0}
        if all(key in written for key in keys):
            story.reload(at, keys, [written[key] for key in keys] * (draw.random() < 0.8), **common)
        elif draw.random() < 0.3:
            story.match(at, keys, draw.randrange(len(keys)), **common)
        else:
            keys = [key for key in keys if key not in written or draw.random() < 0.01]
            verdicts = draw.choices([t.STORED, t.FAILED], [30, 1], k=len(keys))
            writes = story.offload(at, keys, verdicts, cause="overloaded", **common)
            written.update(zip(keys, writes, strict=True))

    def figures(history):
        findings, outcomes = check_history(history, 100)
        report = summarize(history, outcomes, findings)
        return msgspec.structs.replace(report, checks=broken(history), violations=0)

    whole = dataclasses.replace(story.history(), machines=story.plan.machines)
    assert figures(collect(story, tmp_path)) == figures(whole)


def test_blocks_that_fare_alike_take_one_row(story, tmp_path):
    story.reload(2, KEYS[:30], story.offload(1, KEYS)[:30])
    _, outcomes = check_history(collect(story, tmp_path))
    assert outcomes.blocks["count"].tolist() == [30, 10, 30]


def test_a_missing_store_machine_is_named(story, tmp_path, capsys):
    story.offload(1, KEYS)
    collect(story, tmp_path)
    (tmp_path / "s").unlink()
    main(["check", str(tmp_path)])
    assert "1 machines are missing, such as s" in capsys.readouterr().out
