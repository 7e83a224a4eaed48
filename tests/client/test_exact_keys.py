"""An exact key names one write, and gives that write or a miss."""

import asyncio
import os
import signal
from random import Random

import pytest
from cluster import agreed, eventually, together_and_apart

from kvpact import Pressure, Reason, Verdict
from kvpact.aio import AsyncExecutor
from kvpact.client.arguments import checked_keys
from kvpact.keys.forms import MARK, hash_of, inexact, stamp_of

HASHES = [b"a", b"b", b"c" * 64]
forms = pytest.mark.parametrize("placed", [False, True], ids=["plain", "placed"])


def on_all_ranks(submissions):
    """Rank 0's completion, checked to have every rank's exact keys."""
    done = agreed(submissions)
    assert {each.result().exact_keys for each in submissions} == {done.exact_keys}
    assert tuple(key is not None for key in done.exact_keys) == done.ok
    assert all(map(stamp_of, filter(None, done.exact_keys)))
    return done


def run(replica, *call, **options):
    return on_all_ranks(replica.submit(*call, **options))


def keys_of(replica, placed):
    return list(run(replica, "match", HASHES).keys) if placed else HASHES


def stamps(done):
    return [key and stamp_of(key) for key in done.exact_keys]


def write(replica, keys, label):
    for slot, key in enumerate(keys):
        replica.fill(slot, (label, hash_of(key)))
    return run(replica, "offload", keys, range(len(keys)), if_absent=True)


def holds(replica, keys, label):
    return all(replica.holds(8 + n, (label, hash_of(key))) for n, key in enumerate(keys))


def read(replica, keys):
    return run(replica, "reload", keys, range(8, 8 + len(keys)))


@together_and_apart
@forms
def test_every_kind_of_call_names_the_write_that_was_stored(cluster, placed):
    cluster.node(), cluster.node()
    writer, other = cluster.replica(3), cluster.replica(3)
    keys = keys_of(writer, placed)
    stored = write(writer, keys[:2], "first")
    assert list(map(inexact, stored.exact_keys)) == keys[:2]
    expected = [*stamps(stored), None]
    assert len(set(expected)) == 3
    assert stamps(run(other, "lookup", keys)) == stamps(read(other, keys)) == expected
    if placed:
        found = run(other, "match", HASHES)
        assert stamps(found) == expected and found.keys[:2] == found.exact_keys[:2]
    later = write(other, keys, "second")
    assert later.verdicts == (Verdict.HIT, Verdict.HIT, Verdict.STORED)
    assert later.exact_keys[:2] == stored.exact_keys
    assert read(writer, later.exact_keys).exact_keys == later.exact_keys
    assert holds(writer, keys[:2], "first")


@together_and_apart
@forms
def test_an_exact_key_misses_a_later_write_of_its_block(cluster, placed):
    node, replica = cluster.node(), cluster.replica(2)
    keys = keys_of(replica, placed)
    first = write(replica, keys, "first").exact_keys
    node.kill()
    node.start()
    eventually(lambda: replica.run("lookup", keys).reasons == (Reason.ABSENT,) * 3)
    eventually(lambda: all(min(e.stats().nodes.values()) == 1 for e in replica.ranks))
    second = write(replica, first, "second")  # as the keys that they came from
    assert second.verdicts == (Verdict.STORED,) * 3
    assert read(replica, first).reasons == (Reason.ABSENT,) * 3
    assert not any(run(replica, "lookup", first).ok)
    mixed = read(replica, [keys[0], second.exact_keys[1], first[2]])
    assert mixed.exact_keys == (*second.exact_keys[:2], None)
    assert holds(replica, keys[:2], "second")


@together_and_apart
def test_ranks_that_ask_for_different_writes_fail(cluster):
    replica = cluster.replica(2)
    both = [HASHES[:1], write(replica, HASHES[:1], "first").exact_keys]
    calls = [e.reload(99, keys, [0]) for e, keys in zip(replica.ranks, both, strict=True)]
    assert on_all_ranks(calls).reasons == (Reason.PEER_MISMATCH,)


def test_an_exact_key_counts_as_the_key_that_it_came_from(cluster):
    replica = cluster.replica(1)
    [executor] = replica.ranks
    plain, placed = (write(replica, keys_of(replica, p), "x").exact_keys for p in (False, True))
    assert executor.offload(None, placed, [0] * 3).result(10).exact_keys == placed
    with pytest.raises(ValueError, match="if_absent=True"):
        executor.offload(None, plain, [0] * 3)
    with pytest.raises(ValueError, match="not both"):
        executor.lookup(None, [plain[0], placed[0]])
    for chain in (plain, [b"hash", plain[0]]):
        with pytest.raises(ValueError, match="block hashes"):
            executor.match(None, chain)
    executor.switch_generation("g2")
    for keys in (plain, placed, [b"key", plain[0]]):
        refused = executor.lookup(None, keys)
        assert refused.pressure is Pressure.WRONG_GENERATION
        assert refused.result().exact_keys == (None,) * len(keys)
    executor.switch_generation("g1", same_weights=True)
    assert all(read(replica, plain).ok)  # as a plain key would


@together_and_apart
def test_ranks_that_share_a_shard_get_the_same_exact_keys(cluster):
    replica = cluster.replica(3, shard=0)
    stored = run(replica, "offload", HASHES, range(3))
    again = run(replica, "offload", HASHES, range(3), if_absent=True)
    assert all(stored.ok) and stored.exact_keys == again.exact_keys
    assert read(replica, HASHES).exact_keys == stored.exact_keys


@pytest.mark.parametrize("point", ["accepted", "committed"])
@pytest.mark.parametrize("kind", ["offload", "reload", "match"])
def test_a_rank_whose_executor_dies_gets_the_exact_keys_of_its_peers(
    cluster, tmp_path, monkeypatch, kind, point
):
    monkeypatch.setenv("KVPACT_CRASH_DIR", str(tmp_path))
    replica = cluster.replica(3)
    keys = keys_of(replica, placed=True)
    first = write(replica, keys[:2], "first").exact_keys
    chains = [[*HASHES[:2], b"third %d" % number] for number in range(40)]
    calls = [(hashes, [*keys[:2], run(replica, "match", hashes).keys[2]]) for hashes in chains]
    victim = replica.ranks[1]
    (tmp_path / str(pid := victim.stats().executor_pid)).write_text(point)
    os.kill(pid, signal.SIGUSR1)
    # A follower skips "accepted" whenever the other two ranks make the majority first.
    for hashes, keys in calls:
        done = run(replica, kind, *([hashes] if kind == "match" else [keys, range(3)]))
        assert done.exact_keys[:2] == first and done.ok[2] == (kind == "offload")
        if victim.stats().executor_restarts:
            return
    pytest.fail("its executor never died")


def test_coroutines_get_exact_keys(cluster):
    [executor] = cluster.replica(1).ranks

    async def main():
        async with AsyncExecutor(executor) as cache:
            stored = await cache.offload((await cache.match(HASHES)).keys, range(3))
            assert (await cache.match(HASHES)).keys == stored.exact_keys
            assert (await cache.reload(stored.exact_keys, range(3))).exact_keys == stored.exact_keys

    asyncio.run(main())


def test_placed_keys_that_release_0_7_made_are_read(cluster):
    replica = cluster.replica(1)
    keys = keys_of(replica, placed=True)
    write(replica, keys, "kept")
    for map_id, visit in [(bytes(8), 0), (b"some map", 3)]:
        start = b"kvpact placed key 1".ljust(32, b"\0") + map_id + visit.to_bytes(4)
        assert all(read(replica, [start + key[44:] for key in keys]).ok)
        assert holds(replica, keys, "kept")


@pytest.mark.parametrize("seed", range(5))
def test_any_bytes_are_keys_that_mean_the_same_in_c_and_python_or_are_refused(seed):
    rng = Random(seed)
    for _ in range(2000):
        starts = (
            b"",
            MARK,
            MARK + b"\0",
            MARK + b"\1",
            MARK + b"\2",
            MARK + b"\3",
            MARK + b"\4",
            MARK[:-1] + b"2\0",
        )
        keys = [
            (rng.choice(starts) + rng.randbytes(130))[: rng.choice((0, 1, 64, 65, 128, 129))]
            for _ in range(rng.randint(1, 2))
        ]
        forms = {key[len(MARK)] % 2 if len(key) > 64 else 1 for key in keys}
        valid = all(0 < len(key) <= 64 or key != hash_of(key) for key in keys) and len(forms) == 1
        given = map(rng.choice((bytes, bytearray)), keys)
        if not valid:
            with pytest.raises(ValueError, match=r"1 to 64 bytes|not both"):
                checked_keys(given)
            continue
        packed = checked_keys(given)
        wanted = b"".join(stamp_of(key).to_bytes(8, "little") for key in keys)
        assert packed.joined == b"".join(map(hash_of, keys))
        assert packed.wanted == (wanted if any(wanted) else b"")
        assert bool(packed.pieces) == (forms == {0})
