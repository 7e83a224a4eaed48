"""Open bugs of `expire_s`."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from retention.prompts import Prompt, replica_of, run

from kvpact import Reason


@pytest.mark.xfail(reason="K513", strict=True, raises=pytest.fail.Exception)
def test_entries_for_blocks_that_had_no_expiry_leave_the_log(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import expiries\nexpiries.MOST_LASTING = expiries.ASSURED = 1\n"
    )
    cluster.node(env={"PYTHONPATH": str(tmp_path)})
    first, second = (Prompt(replica, 1) for replica in [replica_of(cluster, machines=1)] * 2)
    assert all(first.offload(expire_s=0).ok) and not first.hits()
    is_confirmed = all(second.offload(expire_s=0).ok)
    assert second.hits() == (not is_confirmed)
    if not is_confirmed:
        pytest.fail("the log is full")


def store_again_while_away(cluster, home, prompt):
    """With an earlier time. The replica ends before `home` is back."""
    home.kill()
    eventually(lambda: all(prompt.offload(prompt.match().keys, expire_s=0.5).ok))
    prompt.wait_out(0.5)
    prompt.replica.close()
    home.start()
    replica = replica_of(cluster, machines=1)

    def reasons():
        found = set(run(replica, "lookup", prompt.stored.exact_keys).reasons)
        return found <= {None, Reason.ABSENT} and found

    if None in eventually(reasons):
        pytest.fail("the earlier write is served")


@pytest.mark.slow
@pytest.mark.parametrize(
    "other_node",
    [
        pytest.param(
            code,
            id=bug,
            marks=pytest.mark.xfail(reason=bug, strict=True, raises=pytest.fail.Exception),
        )
        for bug, code in {
            "K541": "from kvpact.protocol import debts\ndebts.MOST_DEBTS = 0\n",
            "K545": "import time\ntime.time = lambda date=time.time: date() + 3600\n",
        }.items()
    ],
)
def test_an_earlier_time_reaches_a_node_that_was_away(cluster, tmp_path, other_node):
    """Though the other has no room for debts, or a date that is ahead."""
    (tmp_path / "sitecustomize.py").write_text(other_node)
    cluster.node(env={"PYTHONPATH": str(tmp_path)})
    home = cluster.node("2MiB", "--data-dir", quiet_folder(cluster))
    prompt = Prompt(replica := replica_of(cluster, machines=1))
    while not home.stats().blocks:
        prompt = Prompt(replica)
    store_again_while_away(cluster, home, prompt)
