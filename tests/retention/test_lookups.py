"""A lookup retains stored blocks, or checks their expiry, and needs none of their bytes."""

from retention.prompts import Prompt, answered, flood, replica_of, run

from kvpact import Reason, Verdict


def test_a_lookup_says_which_blocks_outlast_its_expiry_and_leaves_them_alone(cluster):
    node, replica = cluster.node(), replica_of(cluster)
    keys = [b"brief", b"never stored", b"lasting"]
    assert all(answered(replica, "offload", keys[:1], [0], if_absent=True, expire_s=300).ok)
    assert all(answered(replica, "offload", keys[2:], [0], if_absent=True).ok)
    done = answered(replica, "lookup", keys, expire_s=300, retain_s=600)
    assert done.reasons == (None, Reason.ABSENT, Reason.OUTLASTS)
    assert done.verdicts == (Verdict.HIT, Verdict.MISS, Verdict.MISS)
    assert tuple(done.retained) == (True, False, False) and node.stats().retained_bytes == 16 << 10
    assert answered(replica, "lookup", keys[::2], expire_s=0).reasons == (Reason.OUTLASTS,) * 2
    assert all(answered(replica, "reload", keys[::2], range(2)).ok)
    assert node.stats().outlasted >= 3


def test_a_lookup_retains_its_hits(cluster):
    cluster.node("4MiB")
    replica = replica_of(cluster)
    kept = Prompt(replica)
    assert all(run(replica, "lookup", kept.keys, retain_s=300).retained)
    flood(replica, 12)
    assert kept.hits() == 4
