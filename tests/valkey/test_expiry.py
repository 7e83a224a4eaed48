"""`expire_s` holds on Valkey, and `retained` admits that Valkey promises nothing."""

import pytest
from cluster import eventually
from retention.prompts import Prompt, answered, replica_of, run, share

from kvpact import Reason, Verdict
from tests.valkey.steps import count_hits, log_length

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
WITH_TWO_HOMES = -1  # on two servers, half of all prompts have only one, and so get no copy


def test_a_write_keeps_its_own_expiry_and_nothing_is_retained(cluster, start):
    replica = replica_of(cluster, store=(store := start()).url)
    lasting = Prompt(replica, expire_s=300, retain_s=300)
    assert not any(lasting.stored.retained) and not any(lasting.match(retain_s=300).retained)
    early = Prompt(replica, expire_s=2)
    assert all(early.offload(plain := early.hashes, if_absent=True, expire_s=2).ok)
    renewed = early.offload(expire_s=300)  # which stores it anew only if the machine has stalled
    early.wait_out(2)
    assert not (count_hits(replica, early.stored.exact_keys) or count_hits(replica, plain))
    assert lasting.hits() == 4
    assert len(store.held()) == 4 + renewed.verdicts.count(Verdict.STORED)
    assert all(early.offload().ok) and early.match().leading_hits == 4


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("life_s", [None, 3600])
def test_a_call_that_finds_a_longer_write_changes_nothing(cluster, start, machines, life_s):
    store = (server,) = start()
    prompt = Prompt(
        replica := replica_of(cluster, store=store.url, machines=machines), expire_s=life_s
    )

    def state():
        return [(server.ask("PEXPIRETIME", k), server.ask("HGET", k, "expires")) for k in held]

    held = [key for _, key in store.held()]
    before, longer = state(), (Reason.OUTLASTS,) * 4
    for expire_s in 0, 3000:
        assert prompt.offload_again(expire_s=expire_s).reasons == longer
        assert answered(replica, "lookup", prompt.keys, expire_s=expire_s).reasons == longer
    keys = answered(replica, "match", [*prompt.hashes, b"new"]).keys
    done = answered(replica, "offload", keys, range(5), expire_s=300)
    assert done.reasons == (*longer, None) and done.verdicts[4] is Verdict.STORED
    assert answered(replica, "lookup", keys, expire_s=300).reasons == (*longer, None)
    assert all(prompt.offload_again(expire_s=life_s).ok)
    assert state() == before and prompt.hits() == 4 and not log_length(server)


def test_a_later_offload_ends_no_copy_of_a_shared_prompt(cluster, start):
    replica = replica_of(cluster, store=start(2).url)
    copies = share(prompt := Prompt(replica, number=WITH_TWO_HOMES))
    assert set(prompt.offload_again(expire_s=0).reasons) == {Reason.OUTLASTS}
    assert all(count_hits(replica, keys) == 4 for keys in copies)


def test_an_expiry_needs_no_other_server_and_ends_none_of_its_blocks(cluster, start):
    """K877 and K883: nothing is owed to a server that is away."""
    replica = replica_of(cluster, store=(store := start(3)).url)
    prompts = [Prompt(replica, 1, number, expire_s=3600) for number in range(24)]
    store[1].pause()
    reachable = [prompt for prompt in prompts if prompt.match().leading_hits]
    assert 0 < len(reachable) < len(prompts)
    for prompt in reachable:
        eventually(lambda p=prompt: all(p.offload(expire_s=3600).ok))
        eventually(lambda p=prompt: p.offload(expire_s=0).reasons == (Reason.OUTLASTS,))
    for prompt in prompts:
        prompt.offload(prompt.match().keys, expire_s=0)
    store[1].resume()
    assert count_hits(replica, [prompt.stored.exact_keys[0] for prompt in prompts]) == len(prompts)
    assert not any(map(log_length, store))


def test_a_shared_prompt_that_expires_leaves_no_copy(cluster, start):
    replica = replica_of(cluster, store=(store := start(2)).url)
    prompt, chats = Prompt(replica, number=WITH_TWO_HOMES, expire_s=3), 0
    while run(replica, "match", [*prompt.hashes, b"%d" % chats]).leading_hits:
        chats += 1
        assert chats < 100
        prompt.wait_out(chats / 20)
    prompt.wait_out(3)
    assert not store.held()


def move_ends(store, by_s):
    """By the writer's and the reader's date, and not by the server's."""
    for server, key in store.held():
        server.ask("HINCRBY", key, "ends", by_s * 1000)


def test_a_server_whose_clock_is_behind_serves_nothing_late(cluster, start, stalls):
    """K1165. To a server that has stood still for an hour, each write has an hour more."""
    replica = replica_of(cluster, store=(store := start()).url)
    prompt = Prompt(replica, expire_s=600)
    move_ends(store, -3600)
    assert not count_hits(replica, prompt.stored.exact_keys)
    assert not count_hits(replica, prompt.keys)
    assert not prompt.match().leading_hits
    again = stalls.ok(prompt.offload, expire_s=3000)
    assert set(again.verdicts) == {Verdict.STORED}
    for server, key in store.held():
        if server.ask("PTTL", key) < 600_000:  # the earlier writes expire there at last
            server.ask("DEL", key)
    stalls.ok(run, replica, "lookup", prompt.keys)


def test_a_readers_date_that_is_ahead_deletes_nothing(cluster, start, stalls):
    replica = replica_of(cluster, store=(store := start()).url)
    prompt = Prompt(replica, expire_s=600)
    move_ends(store, -3600)
    assert not count_hits(replica, prompt.stored.exact_keys)
    move_ends(store, 3600)
    stalls.ok(run, replica, "lookup", prompt.stored.exact_keys)


def test_a_write_of_0_10_gets_its_date_at_the_first_read(cluster, start, stalls):
    """K1263. Until then only the key's own life tells its end, and RESTORE begins that anew."""
    replica = replica_of(cluster, store=(store := start()).url)
    prompt = Prompt(replica, expire_s=600)
    for server, key in store.held():
        server.ask("HDEL", key, "ends", "born")
        server.ask("HSET", key, "expires", "")
    stalls.ok(run, replica, "lookup", prompt.keys)
    for server, key in store.held():
        assert int(server.ask("HGET", key, "expires")) == server.ask("PEXPIRETIME", key)
