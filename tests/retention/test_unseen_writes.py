"""K541: a block is stored anew, with an earlier expiry, while its first node is away."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from retention.prompts import Prompt, flood, replica_of, run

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
        "from kvpact.protocol import debts\ndebts.MOST_DEBTS = 0\n",
        "import time\ntime.time = lambda date=time.time: date() + 3600\n",
        "import time\ntime.time = lambda date=time.time: date() - 3600\n",
    ],
    ids=["no room", "ahead", "behind"],
)
def test_an_earlier_time_reaches_a_node_that_was_away(cluster, tmp_path, other_node):
    """Though the other has no room for debts, or a wrong date."""
    (tmp_path / "sitecustomize.py").write_text(other_node)
    cluster.node(env={"PYTHONPATH": str(tmp_path)})
    home = cluster.node("2MiB", "--data-dir", quiet_folder(cluster))
    prompt = Prompt(replica := replica_of(cluster, machines=1))
    while not home.stats().blocks:
        prompt = Prompt(replica)
    store_again_while_away(cluster, home, prompt)


@pytest.mark.slow
def test_an_earlier_time_reaches_a_drive_that_was_left_out(cluster):
    """K811."""
    kept = "--data-dir", quiet_folder(cluster)
    drive = "--disk", quiet_folder(cluster), "--disk-capacity", "64MiB"
    node = cluster.node("2MiB", *kept, *drive)
    prompt, untouched = (Prompt(replica) for replica in [replica_of(cluster, machines=1)] * 2)
    eventually(lambda: node.stats().disk_blocks == 8)
    stop(node)
    whole, node.command = node.command, node.command[: -len(drive)]
    node.start()
    eventually(lambda: flood(prompt.replica, 8) or not prompt.hits(), 60)
    assert all(prompt.offload(expire_s=0).ok)
    stop(node)
    node.command = whole
    node.start()
    assert (prompt.hits(), untouched.hits()) == (0, 4)
