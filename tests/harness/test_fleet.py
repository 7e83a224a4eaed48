"""What a run of a whole fleet needs: tenants, a flood, its figures, and the named runs."""

import itertools
from collections import Counter

import pytest

from benchmarks.fleet_runs import EVENTS, LOADS, SIZES, bench_options, plan_of
from kvpact.harness.checks import check_history
from kvpact.harness.errors import HarnessError
from kvpact.harness.history.tables import Table
from kvpact.harness.report.figures import summarize
from kvpact.harness.report.waits import OfLength
from kvpact.harness.workloads import Agents, Chat, Tenants

MACHINES = {"etcd": 1, "store": 2, "rank": 2}


def report_of(story):
    findings, outcomes = check_history(history := story.history())
    return summarize(history, outcomes, findings)


def first_s(workload, seconds, replica=0, from_s=0):
    requests = workload.requests(replica, 2, from_s)
    return list(itertools.takewhile(lambda request: request.due_s < seconds, requests))


@pytest.mark.parametrize("traffic", [Chat(1, 2000), Agents(1, 20_000, 7, turns=3)], ids=type)
def test_tenants_share_hashes_but_no_block(traffic):
    workload, owners, users = Tenants(traffic, 50, flood=2), {}, {}
    requests = first_s(workload, 4, 0) + first_s(workload, 4, 1)
    for request in requests:
        assert {owners.setdefault(key, request.tenant) for key in request.chain} == {request.tenant}
        users.setdefault((request.hashes or request.chain)[0], set()).add(request.tenant)
    assert max(map(len, users.values())) > 5
    blocks = Counter(owners.values())
    assert blocks["flood"] == pytest.approx(2 * traffic.blocks_per_s * 8, rel=0.05)


def test_a_restarted_rank_and_the_checker_know_each_requests_tenant():
    workload = Tenants(Chat(1, 500), 50, flood=1)
    requests = first_s(workload, 4)
    assert first_s(workload, 4, from_s=2) == [r for r in requests if r.due_s >= 2]
    for request, number in zip(requests, workload.tenant_numbers(0, 2), strict=False):
        assert workload.tenants[number - 1] == request.tenant


@pytest.mark.parametrize("copies", [1, 2])
def test_only_a_tenant_with_two_copies_is_owed_the_blocks_of_a_lost_rack(story, copies):
    workload = Tenants(Chat(0, 100), 10)
    story.change_plan(workload=workload, store_nodes=2, racks=2, copies=2, copies_share=0.5)
    numbers = enumerate(workload.tenant_numbers(0, 2))
    own = (n for n, tenant in numbers if story.plan.copies_by_tenant[tenant] == copies)
    story.fault("5 kill rack:1")
    story.offload(1, [7], node=1, request=next(own))
    story.reload(9, [7], replica=0, node=1, cause="node_unhealthy", request=next(own))
    assert story.broken() == ({"one_copy"} if copies == 2 else set())


def test_reloads_are_on_time_by_length(story):
    keys = list(range(100))
    writes = story.offload(1, keys)
    for count, took in (8, 0.01), (8, 0.2), (9, 0.01):
        story.reload(2, keys[:count], writes[:count], took=took)
    story.match(3, keys, 0, cause="overloaded")
    expected = {"1-8": OfLength(2, 0.5), "9-64": OfLength(1, 1), "65-512": OfLength(1, 0)}
    assert report_of(story).on_time_by_length == expected


def test_an_alarm_is_false_unless_its_own_node_or_replica_had_a_fault(story):
    story.change_plan(store_nodes=3)
    story.fault("10 pause node:0 for=2; 30 pause rank:1.0 for=1")
    story.offload(1, [1])
    for replica, at_s, node in (
        (0, 11, 0),
        (1, 31, 2),
        (0, 9, 0),
        (0, 23, 0),
        (0, 11, 1),
        (0, 31, 1),
    ):
        story.add((replica, 0), Table.SICK, at_s * 10**6, node)
    report = report_of(story)
    assert (report.times_sick, report.false_alarms, report.healthy_nodes_taken_for_sick) == (
        6,
        4,
        2,
    )


@pytest.mark.parametrize("size", SIZES)
def test_bench_takes_the_options_of_every_named_run(size):
    for load, event in itertools.product(LOADS, EVENTS):
        plan = plan_of(bench_options(size, load, event), MACHINES)
        assert len(plan.tenants) == (0 if event == "bare" else 5000)
        if event == "power-cut":
            assert len(plan.faults) == pytest.approx(plan.store_nodes / 3, rel=0.05)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--flood 2", "needs --tenants"),
        ("--tenants 9 --workload race", "for chats and agents"),
        ("--block-copies 2 --copies-share 0.5", "and tenants"),
    ],
)
def test_options_that_make_no_tenants_are_refused(options, message):
    with pytest.raises(HarnessError, match=message):
        plan_of(options.split(), MACHINES)
