"""`match` and placed keys. The walk is also checked against the rules of kvpact's own nodes."""

import random

import pytest
from cluster import agreed
from racing import Race

from kvpact import Verdict
from kvpact.backends.valkey.keys import block_keys, key_in_slot
from kvpact.keys.forms import hash_of
from kvpact.node.memory.forks import Branches
from tests.valkey.steps import call, complete, publish, step

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


def chain(*parts):
    """Each part is a name and a count of blocks."""
    return [b"%b %d" % (name.encode(), n) for name, count in parts for n in range(count)]


def submit_rest(replica, hashes):
    found = replica.run("match", hashes)
    slots = range(found.leading_hits, len(hashes))
    for slot in slots:
        replica.fill(slot, hashes[slot])
    return slots and replica.submit("offload", found.keys[found.leading_hits :], slots)


def store_chain(replica, hashes):
    if submissions := submit_rest(replica, hashes):
        assert all(agreed(submissions).ok)


def reloaded(replica, hashes):
    """How many leading blocks come back. Each is checked."""
    found = replica.run("match", hashes)
    keys = found.keys[: found.leading_hits]
    count = replica.run("reload", keys, range(len(keys))).leading_hits if keys else 0
    assert all(replica.holds(slot, hash_of(keys[slot])) for slot in range(count))
    return count


@pytest.mark.parametrize("servers", [1, 3])
def test_another_replica_finds_a_conversation_turn_by_turn(cluster, start, servers):
    store = start(servers)
    writer, reader = (cluster.replica(store=store.url, slots=700, slice_bytes=64) for _ in "ab")
    for length in (10, 40, 600):
        store_chain(writer, chain(("chat", length)))
        assert reloaded(reader, chain(("chat", 700))) == length
    assert not any(reader.run("lookup", chain(("chat", 5))).ok)  # plain keys name other blocks


def test_a_run_stays_on_one_server_and_chats_behind_a_prompt_scatter(cluster, start):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=64, slice_bytes=64)
    store_chain(replica, chain(("alone", 50)))
    assert reloaded(replica, chain(("alone", 50))) == 50
    assert len({server.address for server, _ in store.held()}) == 1
    chats = [chain(("prompt", 4), (f"chat {n}", 20)) for n in range(40)]
    for chat in chats:
        store_chain(replica, chat)
    assert [reloaded(replica, chat) for chat in chats] == [24] * 40
    assert min(server.ask("DBSIZE") for server in store) >= 40


def test_chats_are_found_after_their_prompt_was_evicted_and_stored_again(cluster, start):
    store = start(3)
    old, new = (cluster.replica(1, store=store.url, slots=64, slice_bytes=64) for _ in "ab")
    store_chain(old, chain(("prompt", 4)))
    assert reloaded(old, chain(("prompt", 4))) == 4
    prompt_keys = store.held()
    chats = [chain(("prompt", 4), (f"chat {n}", 20)) for n in range(4)]
    for chat in chats:
        store_chain(old, chat)
    for server, key in prompt_keys:
        assert server.ask("DEL", key) == 1
    store_chain(new, chats[-1][:10])
    assert reloaded(new, chats[-1]) == 24


def test_racing_writers_leave_every_chain_whole(cluster, start):
    store = start(3)
    rivals = [cluster.replica(ranks=2, store=store.url, slots=32, slice_bytes=64) for _ in "abc"]
    for turn in range(15):
        chains = [chain((f"new {turn}", 8), (f"{turn} {n}", 8)) for n in range(3)]
        for submissions in [submit_rest(*pair) for pair in zip(rivals, chains, strict=True)]:
            assert set(agreed(submissions).verdicts) <= {Verdict.STORED, Verdict.HIT}
        assert [reloaded(rivals[0], hashes) for hashes in chains] == [16] * 3


def test_long_chains_are_found_whole_however_replicas_raced(cluster, start):
    Race(cluster, start(3).url, seed=0).run(trees=12)


def test_a_walk_counts_leading_blocks_in_any_of_a_servers_hash_slots(start):
    server = start(2)[0]  # it has the lower half
    server.connect()
    own, other, absent, foreign = (key_in_slot(slot, b"0") for slot in (1, 2, 3, 9000))
    publish(server, own, 1)
    publish(server, other, 2)

    def walk(*keys):
        return call(server, "walk", b" ".join(keys), "go")

    assert walk(own, other, absent, own) == [b"%016x%016x" % (1, 2), 0, 0, 0]
    assert walk(own, foreign) == [0]


@pytest.mark.parametrize("seed", range(3))
def test_the_library_walks_as_a_node_does(start, seed):
    server, rng = start()[0], random.Random(seed)
    server.connect()
    stored, seen = {}, set()
    for _ in range(400):
        path = [rng.choice(b"aaaaaaaaaaaabbcdefghijklm") for _ in range(rng.randint(1, 4))]
        ids = [bytes(path[: n + 1]).rjust(16) for n in range(len(path))]
        keys = block_keys(ids, placed=True)
        held = next((n for n, block in enumerate(ids) if block not in stored), len(ids))
        if held:
            stored[ids[held - 1]].stopped(ids[held] if held < len(ids) else None, 0.0)
        forks = [n + 1 for n in range(held) if stored[ids[n]].is_fork]
        answer = call(server, "walk", b" ".join(keys), "go")
        assert (len(answer[0]) // 16, answer[4:]) == (held, forks)
        seen.add(len(forks))
        for block, key in zip(ids, keys, strict=True):
            if rng.random() < 0.5:  # which may be a second write of the block
                complete(server, key, ticket := rng.getrandbits(62))
                step(server, "publish", key, ticket)
                stored.setdefault(block, Branches())
    assert seen >= {0, 1, 2}
