"""`retire --model` reaches nodes that no replica of the model has called since their start."""

import pytest
from cluster import NAMESPACE, eventually
from membership.blocks import stop
from searching import names, write

from kvpact.cli import main


@pytest.mark.slow
@pytest.mark.parametrize("has_forgotten", [False, True])
def test_restarted_nodes_drop_its_blocks(cluster, tmp_path, has_forgotten):
    nodes = [cluster.node("4MiB", "--data-dir", tmp_path / name) for name in "ab"]
    write(replica := cluster.replica(1), "acme", names(64))
    replica.close()
    for node in nodes[has_forgotten:]:
        stop(node)
        if has_forgotten:
            (tmp_path / "b" / "kvpact.note-models").write_text("{}")
        node.start()
    words = f"retire g1 --force --model {NAMESPACE.model} --store {cluster.store}"
    assert main(words.split()) == 0
    eventually(lambda: not any(node.stats().blocks for node in nodes), 5)
