"""Once a completion is taken nothing touches its slots, however late the node's reply comes."""

import shutil
import time
from pathlib import Path

import pytest
from cluster import agreed, eventually, together_and_apart

from kvpact.client import process

# Each bug is planted in a copy of the package, from which the executor processes then start.
TIMEOUT_KEEPS_THE_LINK = """
from kvpact.backends.native.client import NativeClient
from kvpact.executor.transfer.nodes import Nodes
finished = Nodes.finished
NativeClient.close = lambda self: None
Nodes.finished = lambda self, batch, *answer: (
    batch in batch.task.batches and finished(self, batch, *answer)
)
"""
VERDICT_DOES_NOT_WAIT_FOR_IO = """
from kvpact.executor.operations.life import Operations
transferred = Operations.transferred
Operations.transferred = lambda self, task: task.handle in self.open and transferred(self, task)
def decide(self, verdict):
    self.open[verdict.handle].verdict = verdict
    self._finish(self.open[verdict.handle], verdict)
Operations.decide = decide
"""


def slot_survives_a_late_reply(cluster, slice_bytes, cancel):
    node = cluster.node()
    replica = cluster.replica(ranks=2, slots=3, slice_bytes=slice_bytes)
    replica.fill(0, "stored")
    assert all(replica.run("offload", [b"key"], [0]).ok)
    assert all(replica.run("reload", [b"key"], [0]).ok)

    node.pause()
    reloads = replica.submit("reload", [b"key"], [1])
    if cancel:
        time.sleep(0.1)
        for submission in reloads:
            submission.cancel()
    assert not any(agreed(reloads).ok)
    replica.fill(1, "the next request's")
    node.resume()

    eventually(lambda: all(replica.run("reload", [b"key"], [2]).ok))
    return replica.holds(1, "the next request's")


@pytest.mark.parametrize(("slice_bytes", "cancel"), [(4096, True), (2 << 20, False)])
@together_and_apart
def test_a_late_reply_leaves_a_freed_slot_alone(cluster, slice_bytes, cancel):
    assert slot_survives_a_late_reply(cluster, slice_bytes, cancel)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("bug", "cancel"),
    [(TIMEOUT_KEEPS_THE_LINK, False), (VERDICT_DOES_NOT_WAIT_FOR_IO, True)],
    ids=["timeout", "cancel"],
)
def test_a_planted_late_write_is_caught(cluster, tmp_path, monkeypatch, bug, cancel):
    copy = shutil.copytree(Path(process.__file__).parents[1], tmp_path / "kvpact")
    with (copy / "executor/__init__.py").open("a") as file:
        file.write(bug)
    monkeypatch.setattr(process, "__file__", str(copy / "client/process.py"))
    assert not slot_survives_a_late_reply(cluster, 4096, cancel)
