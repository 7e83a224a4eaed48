"""K919: a drive is left out while another stands in for it, and is then given back."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from retention.prompts import Prompt, replica_of

FOLDING = "from kvpact.protocol import debts\ndebts.MOST_DEBTS = 2\ndebts.ASSURED_DEBTS = 4\n"


@pytest.mark.slow
@pytest.mark.parametrize(("code", "kept_hits"), [("", 4), (FOLDING, 0)], ids=["debts", "folded"])
def test_it_serves_no_block_whose_earlier_time_it_has_missed(cluster, tmp_path, code, kept_hits):
    (tmp_path / "sitecustomize.py").write_text(code)
    first, other, stand_in = (quiet_folder(cluster) for _ in range(3))
    (link := tmp_path / "drive").symlink_to(first)
    flags = "--disk", link, "--disk", other, "--disk-capacity", "16MiB"
    node = cluster.node("8MiB", *flags, env={"PYTHONPATH": str(tmp_path)})

    def restart_with(drive):
        stop(node)
        link.unlink()
        link.symlink_to(drive)
        node.start()
        eventually(lambda: node.stats().drives_well == 2)
        replica = replica_of(cluster, machines=1)
        for prompt in prompts:
            prompt.replica = replica

    replica = replica_of(cluster, machines=1)
    prompts = [Prompt(replica, 1, number, expire_s=3000) for number in range(64)]
    restart_with(stand_in)
    *kept, a, b, c, d = [prompt for prompt in prompts if not prompt.hits()][:8]
    assert all(all(prompt.offload(expire_s=0).ok) for prompt in (a, b, c, d))
    d.wait_out(3)
    restart_with(first)
    assert not any(prompt.hits() for prompt in (a, b, c, d))
    assert sum(prompt.hits() for prompt in kept) >= kept_hits
