"""`expire_s` holds on Valkey, and `retained` admits that Valkey promises nothing."""

import time

import pytest
from retention.prompts import Prompt, replica_of, run, share

from kvpact import Verdict

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
WITH_TWO_HOMES = -1  # on two servers, half of all prompts have only one, and so get no copy


def test_the_earlier_expiry_holds_and_nothing_is_retained(cluster, start):
    replica = replica_of(cluster, store=(store := start()).url)
    early, late = Prompt(replica, expire_s=2, retain_s=300), Prompt(replica, expire_s=300)
    lasting = Prompt(replica, expire_s=300)
    assert not any(early.stored.retained) and not any(late.match(retain_s=300).retained)
    assert set(early.offload(expire_s=300).verdicts) == {Verdict.HIT}
    assert all(late.offload(plain := late.hashes, if_absent=True).ok)
    assert set(late.offload(plain, if_absent=True, expire_s=2).verdicts) == {Verdict.HIT}
    assert late.hits() == 4 and set(late.offload(expire_s=2).verdicts) == {Verdict.HIT}
    late.wait_out(2)
    assert (early.hits(), late.hits(), lasting.hits()) == (0, 0, 4)
    assert not any(run(replica, "lookup", plain).ok) and len(store.held()) == 4
    assert set(late.offload().verdicts) == {Verdict.STORED}


def test_a_later_offload_ends_the_copies_of_a_shared_prompt_too(cluster, start):
    replica = replica_of(cluster, store=start(2).url)
    copies = share(prompt := Prompt(replica, number=WITH_TWO_HOMES))
    assert set(prompt.offload(expire_s=300).verdicts) == {Verdict.HIT}
    assert all(all(run(replica, "lookup", keys).ok) for keys in copies)
    assert set(prompt.offload(expire_s=1).verdicts) == {Verdict.HIT}
    prompt.wait_out(1)
    assert not any(any(run(replica, "lookup", keys).ok) for keys in copies)


def test_a_shared_prompt_that_expires_leaves_no_copy(cluster, start):
    replica = replica_of(cluster, store=(store := start(2)).url)
    prompt, chats = Prompt(replica, number=WITH_TWO_HOMES, expire_s=3), 0
    while run(replica, "match", [*prompt.hashes, b"%d" % chats]).leading_hits:
        chats += 1
        assert chats < 100
        prompt.wait_out(chats / 20)
    prompt.wait_out(3)
    assert not store.held()


def test_an_earlier_expiry_counts_from_the_start_of_a_long_offload(cluster, start):
    store = (server,) = start()
    prompt = Prompt(replica := replica_of(cluster, store=store.url, machines=2, peer_timeout_s=30))
    keys = replica.run("match", [*prompt.hashes, b"new"]).keys
    server.ask("CLIENT", "PAUSE", 600)
    began_s = time.monotonic()
    assert all(replica.run("offload", keys, range(5), expire_s=10).ok)
    elapsed_ms = 1000 * (time.monotonic() - began_s)
    lives_ms = sorted(server.ask("PTTL", key) for _, key in store.held())
    assert max(lives_ms[:4]) + elapsed_ms < 10_300
