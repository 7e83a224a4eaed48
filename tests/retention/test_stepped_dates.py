"""A node whose machine's date was set right while it ran, and which is then restarted."""

import pytest
from disk.nodes import quiet_folder
from membership.blocks import stop
from retention.prompts import Prompt, replica_of

REBOOTED = "\nimport kvpact.node.volume.dates as d\nd.BOOT_ID = d.BOOT_ID.with_name('uuid')"
WRONG = "import os, time\ntime.time = lambda date=time.time: date() + {} * os.path.exists(__file__)"


@pytest.mark.slow
@pytest.mark.parametrize(("ahead_s", "again"), [(30_000, False), (-30_000, False), (30_000, True)])
def test_its_blocks_keep_just_their_time(cluster, tmp_path, ahead_s, again):
    (patch := tmp_path / "sitecustomize.py").write_text(WRONG.format(ahead_s))
    flags = "--disk", quiet_folder(cluster), "--disk-capacity", "16MiB"
    node = cluster.node("8MiB", *flags, env={"PYTHONPATH": str(tmp_path)})
    patch.unlink()
    replica = replica_of(cluster, machines=1)
    kept, brief = Prompt(replica, expire_s=3000), Prompt(replica, expire_s=6)
    brief.wait_out(6)
    stop(node)
    if ahead_s < 0:  # as if the drive were slow
        (flags[1] / "kvpact.disk-note-clock").unlink()
    if again:
        patch.write_text(WRONG.format(ahead_s) + REBOOTED)
    node.start()
    kept.replica = brief.replica = replica_of(cluster, machines=1)
    assert (kept.hits(), brief.hits()) == (4, 0)
