"""A lookup gives stored blocks a retention or an earlier expiry, and needs none of their bytes."""

from retention.prompts import Prompt, flood, replica_of, run

from kvpact import Reason


def test_a_lookup_shortens_the_life_of_its_hits(cluster):
    cluster.node()
    replica = replica_of(cluster)
    brief, lasting = Prompt(replica, tenant="acme"), Prompt(replica, tenant="acme")
    plain = brief.hashes
    assert all(brief.offload(plain, if_absent=True).ok)
    assert all(run(replica, "lookup", brief.keys, expire_s=0).ok)
    done = run(replica, "lookup", [b"never stored", *plain], expire_s=0)
    assert done.reasons == (Reason.ABSENT, None, None, None, None)
    assert (brief.hits(), lasting.hits()) == (0, 4)
    assert not any(run(replica, "lookup", plain).ok)


def test_a_lookup_retains_its_hits(cluster):
    cluster.node("4MiB")
    replica = replica_of(cluster)
    kept = Prompt(replica)
    assert all(run(replica, "lookup", kept.keys, retain_s=300).retained)
    flood(replica, 12)
    assert kept.hits() == 4
