"""A name stands for one attempt."""

import pytest
from cluster import agreed, together_and_apart

from kvpact import Reason
from kvpact.client.names import NAMES_A_TABLE, TABLES, UsedNames


@together_and_apart
def test_with_several_ranks_a_call_needs_an_id_or_a_label(cluster):
    replica = cluster.replica(2)
    with pytest.raises(ValueError, match="op_id or a label"):
        replica.ranks[0].reload(None, [b"key"], [0])
    assert replica.run("reload", [b"key"], [0]).reasons == (Reason.ABSENT,)


def test_a_lone_rank_needs_neither(cluster):
    [executor] = cluster.replica(1).ranks
    assert not executor.offload(None, [b"key"], [0], generation="another", if_absent=True).accepted
    for _ in range(3):
        assert all(executor.offload(None, [b"key"], [0], if_absent=True).result(10).ok)


@together_and_apart
@pytest.mark.parametrize("end", ["stored", "refused", "cancelled"])
def test_a_name_is_used_up_however_its_call_ends(cluster, end):
    replica = cluster.replica(2)
    under = "another" if end == "refused" else None
    first = [
        e.offload(None, [b"key"], [0], label="a", generation=under, if_absent=True)
        for e in replica.ranks
    ]
    if end == "cancelled":
        first[0].cancel()
    agreed(first)
    with pytest.raises(ValueError, match="new label"):
        replica.ranks[0].offload(None, [b"key"], [1], label="a", if_absent=True)
    retries = [e.offload(None, [b"key"], [0], label="b", if_absent=True) for e in replica.ranks]
    assert all(agreed(retries).ok)
    # Another kind makes another name, and the misuse has left its slot free.
    assert all(agreed([e.reload(None, [b"key"], [1], label="a") for e in replica.ranks]).ok)


def test_other_misuse_does_not_use_a_name_up(cluster):
    [executor] = cluster.replica(1).ranks
    with pytest.raises(ValueError, match="twice"):
        executor.reload(None, [b"a", b"b"], [0, 0], label=1)
    assert executor.reload(None, [b"a", b"b"], [0, 1], label=1).accepted


@together_and_apart
def test_a_retry_is_not_paired_with_a_first_try_that_one_rank_skipped(cluster):
    replica = cluster.replica(2)
    replica.fill(0, "first"), replica.fill(1, "second")
    first = replica.ranks[0].offload(None, [b"key"], [0], label="try 1", if_absent=True)
    second = [e.offload(None, [b"key"], [1], label="try 2", if_absent=True) for e in replica.ranks]
    assert (first.result(10).ok, agreed(second).ok) == ((False,), (True,))
    assert all(replica.run("reload", [b"key"], [2]).ok) and replica.holds(2, "second")


def test_the_latest_names_are_remembered_and_memory_is_bounded():
    used, kept = UsedNames(), TABLES * NAMES_A_TABLE
    for number in range(3 * kept):
        used.add(b"%d" % number)
        with pytest.raises(ValueError, match="already"):
            used.check(b"%d" % max(number + 1 - kept, 0))
    used.check(b"%d" % kept)
