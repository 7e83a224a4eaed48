"""Traces and fault schedules, as people write and save them."""

import json

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from kvpact.harness.cluster.network import Link
from kvpact.harness.errors import HarnessError
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.plan import Fault
from kvpact.harness.workloads.tenants import Tenants
from kvpact.harness.workloads.trace_file import read_trace

TRACE = """\
{"timestamp": 1000, "input_length": 5, "hash_ids": [70, 71]}
{"timestamp": 5000, "input_length": 9, "hash_ids": [70, 18446744073709551615]}
"""


@pytest.mark.parametrize(
    "saved",
    [
        TRACE,
        "\ufeff" + TRACE.replace("\n", "\r\n\r\n"),
        "\n".join(reversed(TRACE.split("\n"))),
        TRACE + '{"timestamp": 0, "hash_ids": []}',
        TRACE.replace("[70", '["c0ffee"'),
        TRACE.replace("[70, 71]", "[70.0, 71.0]").replace("1000", '"1000"'),
        "[" + TRACE.strip().replace("\n", ",\n") + "]",
    ],
)
def test_a_trace_reads_alike_however_it_was_saved(tmp_path, saved):
    (tmp_path / "t").write_bytes(saved.encode())
    assert replayed(tmp_path / "t") == [(0, [0, 1]), (4, [0, 2])]


def replayed(path, unit=None):
    """With the blocks numbered in the order that they are first asked for."""
    numbers, requests = {}, read_trace(path, unit).requests(0, 1, 0)
    return [(r.due_s, [numbers.setdefault(key, len(numbers)) for key in r.chain]) for r in requests]


def lines(*objects):
    return "\n".join(map(json.dumps, objects))


def test_a_bailian_trace_is_in_seconds_and_an_id_counts_only_after_the_same_prefix(tmp_path):
    chats = {61.5: [8, 8, 9], 64.0: [8, 8, 9, 5], 65.0: [7, 8, 9]}
    common = {"chat_id": 1, "parent_chat_id": -1}
    (tmp_path / "t").write_text(
        lines(*({"timestamp": s, "hash_ids": ids} | common for s, ids in chats.items()))
    )
    assert replayed(tmp_path / "t") == [(0, [0, 1, 2]), (2.5, [0, 1, 2, 3]), (3.5, [4, 5, 6])]
    assert replayed(tmp_path / "t", "ms")[1][0] == pytest.approx(0.0025)


@pytest.mark.parametrize("inner_s", [1, 11])
@pytest.mark.parametrize(("scope", "second"), [("local", [2, 3]), ("global", [0, 1])])
def test_agent_sessions_read_alike_from_lines_or_from_a_folder(tmp_path, inner_s, scope, second):
    subagent = {"t": 10, "type": "subagent", "requests": [{"t": inner_s, "hash_ids": [1, 5]}]}
    sessions = [
        {"hash_id_scope": scope, "requests": [{"t": 0, "hash_ids": [1, 2]}, subagent]},
        {"hash_id_scope": scope, "requests": [{"t": 3, "hash_ids": [1, 2]}]},
    ]
    for number, session in enumerate(sessions):
        (tmp_path / f"{number}.json").write_text(json.dumps(session, indent=2))
    (tmp_path / "all").write_text(lines(*sessions))
    assert (
        replayed(tmp_path)
        == replayed(tmp_path / "all")
        == [(0, [0, 1]), (3, second), (11, [0, max(second) + 1])]
    )


def test_a_prefix_that_many_conversations_leave_is_a_shared_prompt(tmp_path):
    chains = [[1, 2, 10 + n] for n in range(8)] + [[5, 6, 7]] * 20 + [[1, 3]]
    (tmp_path / "t").write_text(lines(*({"timestamp": 0, "hash_ids": ids} for ids in chains)))
    assert [r.shared for r in read_trace(tmp_path / "t").recorded] == [2] * 8 + [0] * 20 + [1]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b'{"timestamp": 1, "hash_ids": [1', "line 3: .*truncated"),
        (b'{"timestamp": 1}', "line 3: no `hash_ids`"),
        (b'{"delay": 1, "hash_ids": [1]}', "line 3: no `timestamp`"),
        (b'{"requests": [{"t": 2}]}', "line 3: the request at t=2 has no `hash_ids`"),
        (b'{"timestamp": "inf", "hash_ids": [1]}', "line 3: .*timestamp"),
        (b'{"timestamp": -1, "hash_ids": [1]}', "line 3: .*timestamp"),
        (b'{"timestamp": 1, "hash_ids": [0.5]}', "line 3: Expected `int . str`, got `float`"),
        (b'{"x": ' + b"[" * 100_000, "line 3"),
        (b"\xff\xfe", "not UTF-8"),
    ],
    ids=range(9),
)
def test_a_malformed_trace_gets_its_line_and_cause(tmp_path, line, message):
    (tmp_path / "t").write_bytes(TRACE.encode() + line)
    with pytest.raises(HarnessError, match=message):
        read_trace(tmp_path / "t")


def test_a_schedule_from_a_file_or_the_command_line(plan, tmp_path):
    lines = ["9 switch replica:* over=2", "5s PAUSE Node:1-2 for=3  # two", "7 kill executor:1.3"]
    (tmp_path / "f").write_bytes("\r\n".join(["\ufeff# faults", "", *lines]).encode())
    expected = [
        Fault(5, "pause", "node", 1, 0, 3),
        Fault(5, "pause", "node", 2, 0, 3),
        Fault(7, "kill", "executor", 1, 3, 0),
        Fault(9, "switch", "replica", 0, 0, 0),
        Fault(10, "switch", "replica", 1, 0, 0),
    ]
    assert read_schedule(str(tmp_path / "f"), plan) == expected
    assert read_schedule("; ".join(lines), plan) == expected


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("2 pause", "expected a time, an action and a target"),
        ("1,5 pause node:1", "not a number of seconds"),
        ("2 melt node:1", "unknown action"),
        ("2 pause node:4", "no node 4; the run has 4"),
        ("2 pause rank:0.8", "no rank 8"),
        ("2 pause rank:0", "as rank:REPLICA.RANK"),
        ("2 switch node:0", "no target for switch"),
        ("2 pause node:1 for=nan", "not a number of seconds"),
        ("2 pause node:1 way=in", "unexpected 'way=in'"),
        ("2 partition node:1 way=up", "both, in or out"),
        ("2 crash node:1 point=voted", "one of staged"),
        ("2 slow node:1 rate=fast", "fast"),
        ("60 pause node:1", "past the end of the run"),
    ],
)
def test_a_bad_schedule_gets_its_line_and_cause(plan, line, message):
    with pytest.raises(HarnessError, match=f"line 2: .*{message}"):
        read_schedule(f"1 pause node:0; {line}", plan)


@settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(st.lists(st.sampled_from([*"0159.:*-=; #", *ACTIONS, " rank:", " node:", " for="])))
def test_any_text_gives_a_schedule_or_a_clear_error(plan, pieces):
    try:
        faults = read_schedule("1 pause node:0; 2 " + "".join(pieces), plan)
    except HarnessError as error:
        assert "line" in str(error)
    else:
        assert all(0 <= fault.at_s < plan.seconds for fault in faults)


def test_a_drawn_schedule_repeats_from_its_seed_and_holds_every_kind(plan):
    kept = ["--data-dir", "kept"]
    plan = msgspec.structs.replace(plan, seconds=1800, etcd_members=3, store_options=kept)
    plan = msgspec.structs.replace(plan, disk_capacity_bytes=1 << 30, replica_machines=2)
    plan = msgspec.structs.replace(plan, node_link=Link(1e8), workload=Tenants(plan.workload, 5, 0))
    faults = read_schedule("random:7", plan)
    assert faults == read_schedule("random", plan, seed=7) != read_schedule("random:8", plan)
    assert len(faults) > 500
    # Others do as much as the first two. The last must wait for replicas that a storm holds up.
    assert {fault.action for fault in faults} == set(ACTIONS) - {"join", "stop", "retire"}
    assert {f.target for f in faults} == {t for action in ACTIONS.values() for t in action.targets}
    assert len(read_schedule(";".join(f"{f.at_s} {f}" for f in faults), plan)) == len(faults)
