"""Tools that bring a backup up to date go by the files' times."""

import tempfile
from pathlib import Path

from cluster import eventually
from membership.blocks import stop

from kvpact.node.volume.directory import BLOCKS, DIGEST, LEDGER


def test_the_mapped_files_get_a_new_time_when_they_change(cluster):
    folder = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    node, replica = cluster.node("4MiB", "--data-dir", folder), cluster.replica(1)

    def times():
        return [(folder / name).stat().st_mtime_ns for name in (BLOCKS, LEDGER, DIGEST)]

    before = max(times())
    replica.run("offload", [b"a"], [0])
    eventually(lambda: min(times()) > before)
    before = max(times())
    replica.run("offload", [b"b"], [0])
    replica.close(), stop(node)
    assert min(times()) > before
