"""Retention and expiry follow a block to its new owner."""

from membership.blocks import real
from retention.prompts import Prompt, flood, replica_of


@real
def test_a_drain_hands_the_terms_over(store, cluster):
    leaving = cluster.node("4MiB", "--join", store.url)
    store.admin.wait_even(1, 30)
    replica = replica_of(cluster, store=store.url)
    kept = [Prompt(replica, retain_s=300) for _ in range(10)]
    renewed, expiring = Prompt(replica), Prompt(replica, retain_s=300, expire_s=6)
    assert all(renewed.match(retain_s=300).retained)
    cluster.node("4MiB", "--join", store.url)
    store.admin.wait_even(2, 30)
    store.admin.start_drain(leaving.address)
    store.admin.wait_drained(leaving.address, 30)
    expiring.wait_out(6)
    assert expiring.hits() == 0
    flood(replica, 16)
    assert [prompt.hits() for prompt in (*kept, renewed)] == [4] * 11
