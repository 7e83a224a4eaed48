"""A lookup retains stored blocks, or checks their expiry, and needs none of their bytes."""

from retention.prompts import Prompt, flood, replica_of, run

from kvpact import Reason, Verdict


def test_a_lookup_says_which_blocks_outlast_its_expiry_and_leaves_them_alone(cluster):
    node, replica = cluster.node(), replica_of(cluster)
    brief, lasting = Prompt(replica, expire_s=300), Prompt(replica)
    keys = [b"brief", b"never stored", b"lasting"]
    assert all(run(replica, "offload", keys[:1], [0], if_absent=True, expire_s=300).ok)
    assert all(run(replica, "offload", keys[2:], [0], if_absent=True).ok)
    done = run(replica, "lookup", keys, expire_s=300, retain_s=60)
    assert done.reasons == (None, Reason.ABSENT, Reason.OUTLASTS)
    assert done.verdicts == (Verdict.HIT, Verdict.MISS, Verdict.MISS)
    assert tuple(done.retained) == (True, False, False) and node.stats().retained_bytes == 16 << 10
    for prompt in (brief, lasting):
        assert set(run(replica, "lookup", prompt.keys, expire_s=0).reasons) == {Reason.OUTLASTS}
        assert prompt.hits() == 4
    assert node.stats().outlasted == 9


def test_a_lookup_retains_its_hits(cluster):
    cluster.node("4MiB")
    replica = replica_of(cluster)
    kept = Prompt(replica)
    assert all(run(replica, "lookup", kept.keys, retain_s=300).retained)
    flood(replica, 12)
    assert kept.hits() == 4
