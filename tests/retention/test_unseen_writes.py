"""K541: a block is stored anew, with an earlier expiry, while its first node is away."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from retention.prompts import Prompt, replica_of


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
