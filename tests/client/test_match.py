"""The contract's rules for chains, on real processes."""

import pickle
import random
import time

import pytest
from cluster import agreed, eventually
from racing import Race

from kvpact import Kind, Pressure, Verdict
from kvpact.keys.chains import LANE_BLOCKS, WIDTH
from kvpact.keys.forms import hash_of, inexact, place_of

RUN_BLOCKS = WIDTH * LANE_BLOCKS


def chain(name, length):
    return [b"%s/%d" % (name.encode(), i) for i in range(length)]


def match(replica, hashes, after=None):
    """Every rank's completion, checked to be the same."""
    op_id, afters = next(replica.ids), after or [None] * len(replica.ranks)
    calls = [e.match(op_id, hashes, after=a) for e, a in zip(replica.ranks, afters, strict=True)]
    dones = [call.result(20) for call in calls]
    assert len({(done.keys, done.verdicts) for done in dones}) == 1
    return dones


def save(replica, keys):
    """A block's bytes follow from its hash."""
    for start in range(0, len(keys), replica.pools[0].slots):
        part = keys[start : start + replica.pools[0].slots]
        for slot, key in enumerate(part):
            replica.fill(slot, hash_of(key))
        assert all(replica.run("offload", part, range(len(part))).ok)


def serve(replica, hashes):
    """One request. Returns its match, having checked the bytes of its hits."""
    done = match(replica, hashes)[0]
    hits = done.leading_hits
    for start in range(0, hits, replica.pools[0].slots):
        part = done.keys[start:hits][: replica.pools[0].slots]
        assert all(replica.run("reload", part, range(len(part))).ok)
        assert all(replica.holds(slot, hash_of(key)) for slot, key in enumerate(part))
    save(replica, done.keys[hits:])
    return done


@pytest.fixture
def replica(cluster):
    for _ in range(4):
        cluster.node()
    return cluster.replica(2, slots=512, slice_bytes=64)


def test_a_conversation_grows_over_a_group_and_any_replica_finds_it(cluster, replica):
    other = cluster.replica(2, slots=512, slice_bytes=64)
    hashes = chain("chat", 100)
    first = serve(replica, hashes[:30])
    assert (first.kind, first.verdicts) == (Kind.MATCH, (Verdict.MISS,) * 30)
    assert serve(other, [*hashes[:59], b"a last block that the next turn drops"]).leading_hits == 30
    last = serve(replica, hashes)
    assert last.verdicts == (Verdict.HIT,) * 59 + (Verdict.MISS,) * 41
    assert tuple(map(inexact, last.keys[:30])) == first.keys
    assert sorted(node.stats().blocks for node in cluster.nodes) == [17, 20, 32, 32]
    assert not any(replica.run("lookup", hashes).ok)  # plain keys name other blocks
    assert (replica.ranks[1].stats().prefix_blocks, replica.ranks[1].stats().prefix_hits) == (
        130,
        59,
    )


def test_a_placed_key_is_written_once(replica):
    keys = serve(replica, chain("once", 2)).keys
    replica.fill(0, "other bytes")
    assert replica.run("offload", keys[:1], [0]).verdicts == (Verdict.HIT,)
    assert serve(replica, chain("once", 2)).leading_hits == 2


def test_extending_gives_the_keys_that_a_later_match_finds(replica):
    hashes = chain("decode", 2 * RUN_BLOCKS + 50)
    done = serve(replica, hashes[:10])
    keys = done.extend(hashes[10:])
    assert done.extend(hashes[10:20]) == keys[:10]
    end, grown = pickle.loads(pickle.dumps(done.end)), []
    for start in range(10, len(hashes), 7):
        more, end = end.grow(hashes[start : start + 7])
        grown += more
    assert tuple(grown) == keys
    save(replica, keys)
    found = serve(replica, hashes)
    assert found.leading_hits == len(hashes)
    assert tuple(map(inexact, found.keys)) == done.keys + keys


def test_a_chain_in_parts_is_the_same_chain(replica):
    hashes = chain("long", 4096 + 300)
    head = match(replica, hashes[:4096])
    tail = match(replica, hashes[4096:], after=head)
    save(replica, head[0].keys + tail[0].keys)
    earlier, rng, start = None, random.Random(1), 0
    while part := hashes[start : start + rng.choice((1, 100, RUN_BLOCKS, 1000))]:
        earlier = match(replica, part, after=earlier)
        assert earlier[0].leading_hits == len(part)
        start += len(part)


def test_keys_of_a_failed_match_or_another_generation_are_refused(replica):
    a, b = replica.ranks
    failed = agreed([a.match(1, [b"one"]), b.match(1, [b"two"])])
    next(replica.ids)
    assert (failed.leading_hits, failed.end.placed) == (0, False)
    for keys in (failed.keys, failed.extend([b"three"])):
        assert replica.submit("offload", keys, [0])[0].pressure is Pressure.NOT_PLACED
    old = serve(replica, chain("old", 1))
    for executor in replica.ranks:
        executor.switch_generation("g2")
    new = match(replica, chain("old", 1))[0]
    assert new.leading_hits == 0
    for call in (
        replica.submit("reload", old.keys, [0]),
        replica.submit("offload", new.keys + old.keys, [0, 1]),
        replica.submit("match", [b"next"], after=old),
    ):
        assert {submission.pressure for submission in call} == {Pressure.WRONG_GENERATION}
    with pytest.raises(ValueError, match="not the placed keys"):
        a.match(None, new.keys)


@pytest.mark.parametrize("seed", range(3))
def test_the_whole_prefix_is_found_however_its_writers_raced(replica, seed):
    """Matches and their offloads interleave at random, on a tree of chains."""
    rng, chains, pending, stored = random.Random(seed), [chain("root", 3)], [], []
    for step in range(120):
        if pending and rng.random() < 0.5:
            hashes, done = pending.pop(rng.randrange(len(pending)))
            count = rng.randint(done.leading_hits, len(hashes))
            save(replica, done.keys[done.leading_hits : count])
            stored.append(hashes[:count])
        else:
            parent = rng.choice(chains)
            hashes = parent[: rng.choice((3, len(parent), rng.randint(1, len(parent))))]
            chains.append(hashes := hashes + chain(str(step), rng.choice((0, 1, 5, 150))))
            pending.append((hashes, match(replica, hashes)[0]))
    for hashes in filter(None, stored):
        assert match(replica, hashes)[0].leading_hits == len(hashes)


@pytest.mark.parametrize(
    ("seed", "trees"), [(0, 12), *[pytest.param(n, 40, marks=pytest.mark.slow) for n in (1, 2)]]
)
def test_long_chains_are_found_whole_however_replicas_raced(cluster, seed, trees):
    for _ in range(4):
        cluster.node()
    Race(cluster, cluster.store, seed).run(trees)


@pytest.mark.parametrize("seed", range(3))
def test_a_continued_match_finds_what_writers_stored_since_the_earlier_one(replica, seed):
    """The earlier part is matched first. Others then store the chain piece by piece, and make it
    fork between the pieces."""
    rng = random.Random(seed)
    for name in range(6):
        hashes = chain(str(name), rng.choice((12, 60, 2 * RUN_BLOCKS + 30)))
        split = rng.randrange(2, len(hashes))
        earlier = match(replica, hashes[:split])
        for length in sorted(rng.sample(range(1, len(hashes)), 3)):
            serve(replica, hashes[:length])
            for way in (b"one way", b"another")[: rng.choice((0, 2))]:
                match(replica, [*hashes[:length], way])
        done = serve(replica, hashes[: length + 1])
        if rest := done.extend(hashes[length + 1 :]):
            save(replica, rest)
        assert match(replica, hashes[split:], after=earlier)[0].leading_hits == len(hashes) - split


def test_new_chains_are_stored_whole_while_a_node_is_dead(cluster, replica):
    cluster.nodes[0].kill()
    eventually(lambda: all(0 in e.stats().nodes.values() for e in replica.ranks))
    for name in range(12):
        hashes = chain(str(name), 3 * RUN_BLOCKS)
        save(replica, serve(replica, hashes[:300]).extend(hashes[300:]))
        assert match(replica, hashes)[0].leading_hits == len(hashes)


@pytest.mark.slow
def test_a_shared_prompt_survives_any_one_node_and_is_read_from_both_homes(cluster, replica):
    prompt, chats = chain("prompt", 24), iter(range(10**6))

    def request():
        return serve(replica, prompt + chain(str(next(chats)), 2))

    eventually(lambda: len({tuple(map(place_of, request().keys[:24])) for _ in range(16)}) == 2)
    for node in cluster.nodes:
        node.pause()
        deadline_s = time.monotonic() + 15
        while all(replica.ranks[0].stats().nodes.values()):  # before the pause is known, and after
            assert request().leading_hits == 24 and time.monotonic() < deadline_s
        assert request().leading_hits == 24
        node.resume()
        eventually(lambda: all(min(e.stats().nodes.values()) == 1 for e in replica.ranks))
