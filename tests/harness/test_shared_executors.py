"""What faults mean, and what they excuse, where a machine's ranks share their executor."""

import msgspec
import pytest

from kvpact.harness.errors import HarnessError
from kvpact.harness.faults.machines import deaths_asked_for
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import COLUMNS, Table
from kvpact.harness.plan import Spread
from kvpact.harness.report.usage import cpu_s


def deal(story, machines, faults=""):
    story.change_plan(ranks=6, replica_machines=machines)
    if faults:
        story.fault(faults)


def sample(story, at_s, **values):
    values["at_us"] = round(at_s * 1e6)
    row = [values.get(column, 0) for column in COLUMNS[Table.SAMPLES].split()]
    for rank in range(story.plan.ranks):
        story.add((0, rank), Table.SAMPLES, *row)


@pytest.mark.parametrize(
    ("machines", "faults", "excused"),
    [
        (1, "5 kill executor:0.0 with=keeper", False),
        (1, "5 restart rank:0.*", False),
        (2, "5 kill executor:0.4", True),
        (2, "5 kill machine:0.4", True),
        (2, "5 kill rank:0.4; 5 kill rank:0.0", False),
        (3, "5 kill machine:0.4", False),
        (6, "5 kill executor:0.4", False),
    ],
)
def test_only_a_lost_majority_on_several_machines_excuses_undecided(
    story, machines, faults, excused
):
    deal(story, machines, faults)
    story.offload(4.99, [1], t.UNDECIDED, took=0.5)
    assert story.broken() == (set() if excused else {"undecided"})


def test_frozen_executors_excuse_no_undecided_although_they_were_replaced(story):
    deal(story, 2, "5 pause executor:0.4 for=1.2")
    story.faults = [msgspec.structs.replace(story.faults[0], options={"replaced": "yes"})]
    story.offload(4.99, [1], t.UNDECIDED, took=1.5)
    assert story.broken() == {"undecided"}


@pytest.mark.parametrize("machines", [1, 2])
def test_on_one_machine_a_close_leaves_nothing_undecided(story, machines):
    deal(story, machines)
    story.offload(59.9, [1], t.UNDECIDED, took=1)
    assert story.broken() == ({"undecided"} if machines == 1 else set())


@pytest.mark.parametrize(
    ("machines", "fault", "excused"),
    [
        (1, "pause executor:0.0", False),
        (1, "pause executor:0.0 with=keeper", False),
        (1, "kill executor:0.0", False),
        (1, "pause machine:0.3", True),
        (3, "pause executor:0.1", False),
        (3, "pause machine:0.1", True),
        (3, "pause machine:0.2", False),
        (6, "pause executor:0.0", False),
        (6, "pause executor:0.0 with=keeper", False),
    ],
)
def test_no_rank_may_wait_for_a_frozen_executor_that_a_keeper_can_replace(
    story, machines, fault, excused
):
    deal(story, machines, f"5 {fault} for=4")
    story.offload(5, [1], on={0: {"took": 2.1}})
    assert story.broken() == (set() if excused else {"late"})


@pytest.mark.parametrize(("held_s", "broken"), [(1.2, set()), (2.2, {"frozen"})])
def test_a_frozen_executor_must_be_ended_although_nobody_calls(story, held_s, broken):
    deal(story, 1, f"5 pause executor:0.0 for={held_s}")
    story.faults = [msgspec.structs.replace(story.faults[0], options={"replaced": "no"})]
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("fault", "deaths"),
    [
        ("kill executor:0.2", 1),
        ("kill executor:0.*", 1),
        ("kill executor:0.3", 0),
        ("kill executor:1.0", 0),
        ("kill rank:0.1", 0),
        ("pause machine:0.1 for=9", 0),
        ("throttle executor:0.1 for=9", 0),
    ],
)
def test_a_frozen_machine_and_a_slow_executor_must_not_cost_the_executor(story, fault, deaths):
    deal(story, 2, f"5 {fault}")
    assert deaths_asked_for(story.plan, story.faults, replica=0, rank=0) == deaths


def test_a_shared_executors_cpu_counts_once(story):
    deal(story, 1)
    for at_s, pid, used_ms in [(0, 7, 100), (1, 7, 600), (2, 8, 200), (3, 8, 300)]:
        sample(story, at_s, executor_pid=pid, executor_cpu_ms=used_ms)
    assert cpu_s(story.history(), 0, 3)[0] == 0.5 + 0.3


@pytest.mark.parametrize(("loop_share", "broken"), [(0.5, {"failed"}), (0.95, set())])
def test_only_its_deciding_thread_makes_a_shared_executor_busy(story, loop_share, broken):
    deal(story, 1)
    story.cores()
    for at_s in range(7):
        used = {"executor_cpu_ms": 3000 * at_s, "executor_loop_ms": round(1000 * loop_share * at_s)}
        sample(story, at_s, executor_pid=7, **used)
    story.offload(5, [1], t.FAILED, cause="overloaded")
    assert story.broken() == broken


def test_ranks_on_one_machine_cannot_be_cut_off_from_each_other(story):
    with pytest.raises(HarnessError, match="share one machine"):
        deal(story, 1, "5 partition rank:0.1")
    story.change_plan(seconds=3000)
    drawn = read_schedule("random:1", story.plan)
    assert "peers" not in {fault.options.get("from") for fault in drawn}
    assert {"machine", "keeper", "starter"} < {fault.target for fault in drawn}


def test_real_machines_share_by_their_names(story):
    story.change_plan(ranks=3, replica_machines=1, spread=Spread(["a", "b", "c"], ["a"], 7400, 0))
    assert [story.plan.machine_ranks(replica, 1) for replica in (0, 1)] == [[0, 1], [1, 2]]
