"""K541: a block is stored anew, with an earlier expiry, while its first node is away."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from retention.prompts import Prompt, replica_of, run

from kvpact import Reason


@pytest.mark.slow
def test_an_expiry_also_ends_another_write_of_the_block_on_a_node_that_is_away(cluster):
    nodes = [cluster.node("2MiB", "--data-dir", quiet_folder(cluster)) for _ in range(2)]
    prompt = Prompt(replica_of(cluster, machines=1))
    (home,) = [node for node in nodes if node.stats().blocks]
    on_both = Prompt(prompt.replica, 32)
    home.kill()
    prompt.wait_out(1.5)  # so that no late greeting makes the two writes seem simultaneous
    eventually(lambda: all(prompt.offload(prompt.match().keys, expire_s=0.5).ok))
    prompt.wait_out(0.5)
    home.start()
    assert (prompt.hits(), on_both.hits()) == (0, 32)


@pytest.mark.slow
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

    assert None not in eventually(reasons)


@pytest.mark.slow
def test_an_earlier_time_from_a_node_whose_date_is_ahead_ends_the_other_copy(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import time\ntime.time = lambda date=time.time: date() + 3600\n"
    )
    ahead, _ = cluster.node(env={"PYTHONPATH": str(tmp_path)}), cluster.node()
    prompt = Prompt(replica_of(cluster, machines=1), 32)
    eventually(lambda: all(prompt.offload(copies=2).ok))
    kept = Prompt(prompt.replica, 32, copies=2)
    eventually(lambda: all(prompt.offload(expire_s=0.5).ok))
    ahead.kill()
    prompt.wait_out(0.5)
    assert not any(run(prompt.replica, "lookup", prompt.stored.exact_keys).ok)
    eventually(lambda: all(run(prompt.replica, "lookup", kept.stored.exact_keys).ok))
    assert not any(run(prompt.replica, "lookup", prompt.stored.exact_keys).ok)
