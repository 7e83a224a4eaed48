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


@pytest.mark.slow
@pytest.mark.xfail(reason="K541", strict=True, raises=pytest.fail.Exception)
def test_an_expiry_reaches_a_node_that_returns_after_the_replica_has_ended(cluster):
    nodes = [cluster.node("2MiB", "--data-dir", quiet_folder(cluster)) for _ in range(2)]
    prompt = Prompt(replica_of(cluster, machines=1))
    (home,) = [node for node in nodes if node.stats().blocks]
    home.kill()
    eventually(lambda: all(prompt.offload(prompt.match().keys, expire_s=0.5).ok))
    prompt.wait_out(0.5)
    prompt.replica.close()
    home.start()
    prompt.replica = replica_of(cluster, machines=1)

    def reasons():
        found = set(run(prompt.replica, "lookup", prompt.keys).reasons)
        return found <= {None, Reason.ABSENT} and found

    if None in eventually(reasons):
        pytest.fail("the earlier write is served")


@pytest.mark.slow
@pytest.mark.xfail(reason="K545", strict=True, raises=pytest.fail.Exception)
def test_an_earlier_time_from_a_node_whose_date_is_ahead_ends_the_other_copy(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import time\ntime.time = lambda date=time.time: date() + 3600\n"
    )
    ahead, _ = cluster.node(env={"PYTHONPATH": str(tmp_path)}), cluster.node()
    prompt = Prompt(replica_of(cluster, machines=1), 32)
    eventually(lambda: all(prompt.offload(copies=2).ok))
    eventually(lambda: all(prompt.offload(expire_s=0.5).ok))
    ahead.kill()
    prompt.wait_out(0.5)
    for turn in range(100):
        if any(run(prompt.replica, "lookup", prompt.stored.exact_keys).ok):
            pytest.fail("the other copy is served")
        prompt.wait_out(turn / 10)
