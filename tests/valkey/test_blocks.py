"""The main job, through the public API."""

import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from cluster import agreed, eventually
from proxy import DOWN, Proxy
from secret_memory import reopen_over_secret_memory

from kvpact import HostPool, Reason, Span, Verdict
from kvpact.backends.valkey.keys import write_key
from kvpact.protocol import codes
from tests.valkey.steps import complete, evict, found, new_keys, only_block, step, write

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"key %d" % n for n in range(8)]
SLOTS = range(8)
MIB = 1 << 20


def offload(replica, label, keys=KEYS, **options):
    for slot in range(len(keys)):
        replica.fill(slot, (label, slot))
    return replica.run("offload", keys, range(len(keys)), **options)


def reloads(replica, label, keys=KEYS):
    done = replica.run("reload", keys, range(8, 16))
    return all(done.ok) and all(replica.holds(8 + slot, (label, slot)) for slot in SLOTS)


@pytest.mark.parametrize(("servers", "slice_bytes"), [(1, 1), (1, [5, 3 << 20, 40_000]), (3, 4096)])
def test_another_replica_reloads_each_write_at_once(cluster, start, servers, slice_bytes):
    store = start(servers, capacity=1 << 30)
    writer, reader = (cluster.replica(store=store.url, slice_bytes=slice_bytes) for _ in range(2))
    assert set(reader.run("reload", KEYS, SLOTS).reasons) == {Reason.ABSENT}
    for label in range(5):
        done = offload(writer, label, keys := new_keys(label, 8))
        assert set(done.verdicts) == {Verdict.STORED}
        assert reloads(reader, label, keys) and reloads(reader, label, done.exact_keys)
    assert reader.run("lookup", [*keys, b"other"]).exact_keys == (*done.exact_keys, None)
    again = offload(reader, "another", keys, if_absent=True)
    assert (set(again.verdicts), again.exact_keys) == ({Verdict.HIT}, done.exact_keys)
    assert len(store.held()) == 5 * len(KEYS)
    assert len(reader.ranks[0].stats().nodes) == servers


@pytest.mark.parametrize("length", [10, 20, 70_000])
def test_a_slice_of_several_spans_is_the_same_block(cluster, start, tmp_path, length):
    store = start()
    writer = cluster.replica(ranks=1, store=store.url, slice_bytes=2 * length)
    reader = cluster.replica(ranks=1, store=store.url, slice_bytes=2 * length)
    writer.close()
    (tmp_path / "pool").write_bytes(bytes(4 * length))
    spans = [Span(0, length, length), Span(2 * length, length, length)]
    pool = writer.pools[0] = HostPool.wrap(tmp_path / "pool", 2, spans)
    writer.ranks[0] = writer.open_rank(0)
    pool.views(0)[0][:], pool.views(0)[1][:] = b"k" * length, b"v" * length
    assert writer.wait_ready().run("offload", [b"a"], [0]).ok == (True,)
    assert reader.run("reload", [b"a"], [1]).ok == writer.run("reload", [b"a"], [1]).ok == (True,)
    assert reader.pools[0][1] == b"".join(pool.views(1)) == b"k" * length + b"v" * length


def test_a_pool_that_sendfile_refuses_offloads(cluster, start):
    replica = cluster.replica(ranks=1, store=start().url, slice_bytes=64 << 10)
    reopen_over_secret_memory(replica)
    assert all(offload(replica, "kept").ok)
    assert reloads(replica, "kept")


def test_the_longest_operation_and_a_repeated_key(cluster, start):
    replica = cluster.replica(store=start(2).url, slots=4096, slice_bytes=8)
    keys = [b"%d" % n for n in range(4096)]
    assert all(replica.run("offload", keys, range(4096)).ok)
    assert all(replica.run("reload", keys, range(4096)).ok)
    assert all(offload(replica, "twice", [b"same", b"same"], if_absent=True).ok)
    assert replica.run("reload", [b"same"], [9]).ok == (True,)
    assert replica.holds(9, ("twice", 0)) or replica.holds(9, ("twice", 1))


def test_a_failed_rival_leaves_the_stored_write_and_nothing_else(cluster, start):
    store = start()
    replica, keys = cluster.replica(store=store.url), [*KEYS[:4], *new_keys("failed", 4)]
    offload(replica, "kept")
    op_id = next(replica.ids)
    calls = [e.offload(op_id, keys, range(8, 16), if_absent=True) for e in replica.ranks[:2]]
    assert not any(agreed(calls).ok)
    assert reloads(replica, "kept")
    eventually(lambda: len(store.held()) == len(KEYS))


def test_an_exact_key_gives_its_own_write_or_a_miss(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url, slots=32)
    first = write(replica, "first", KEYS)
    evict(store)
    second = write(replica, "second", KEYS)
    assert found(replica, first) == {None}
    assert not any(replica.run("lookup", first).ok)
    mixed = [first[0], second[1], KEYS[2]]
    assert replica.run("reload", mixed, range(3)).exact_keys == (None, *second[1:3])


def test_racing_replicas_never_leave_a_mix(cluster, start):
    store = start(2)
    rivals = [cluster.replica(store=store.url, slice_bytes=65536) for _ in range(2)]
    for turn, key in enumerate(new_keys("raced", 20)):
        for name, replica in enumerate(rivals):
            replica.fill(0, (turn, name))
        races = [replica.submit("offload", [key], [0], if_absent=True) for replica in rivals]
        ends = [agreed(submissions) for submissions in races]
        assert sorted(done.verdicts[0] for done in ends) == [Verdict.HIT, Verdict.STORED]
        winner = turn, [done.verdicts[0] for done in ends].index(Verdict.STORED)
        assert found(rivals[0], [key, *ends[0].exact_keys, *ends[1].exact_keys], winner) == {winner}


def test_if_absent_sends_a_raced_prefix_once(cluster, start):
    store = start(3)
    rivals = [cluster.replica(store=store.url) for _ in range(3)]
    races = [replica.submit("offload", KEYS, SLOTS, if_absent=True) for replica in rivals]
    verdicts = zip(*(agreed(submissions).verdicts for submissions in races), strict=True)
    assert [sorted(block) for block in verdicts] == [["hit", "hit", "stored"]] * 8
    assert set(offload(rivals[0], "late", if_absent=True).verdicts) == {Verdict.HIT}


@pytest.mark.parametrize("placed", [False, True])
def test_a_writer_that_was_overtaken_ends_as_hit_and_replaces_nothing(cluster, start, placed):
    store = start()
    slow, quick = (cluster.replica(ranks=2, store=store.url, peer_timeout_s=20) for _ in "ab")
    keys = slow.run("match", KEYS).keys if placed else KEYS
    slow.fill(0, "slow")
    quick.fill(0, "quick")
    call = next(slow.ids), keys, [0] * len(keys)
    first = slow.ranks[0].offload(*call, if_absent=True)
    eventually(store.held)
    assert set(quick.run("offload", *call[1:], if_absent=True).verdicts) == {Verdict.STORED}
    done = agreed([first, slow.ranks[1].offload(*call, if_absent=True)])
    assert set(done.verdicts) == {Verdict.HIT}
    assert all(slow.run("reload", keys, range(8, 16)).ok)
    assert all(slow.holds(slot, "quick") for slot in range(8, 16))


def test_a_complete_write_is_not_overtaken_while_its_verdict_is_awaited(cluster, start):
    store, keys = start(), [b"%d" % n for n in range(16)]
    rival = cluster.replica(ranks=1, store=store.url, slice_bytes=MIB)
    with slow_offload(cluster, store, keys) as (_, submissions):
        eventually(lambda: any(store[0].ask("HEXISTS", key, "stamp") for _, key in store.held()))
        done = rival.run("offload", keys[:1], [0], if_absent=True)
        assert done.verdicts == (Verdict.HIT,) or done.reasons == (Reason.RIVAL_WRITE,)
        assert set(agreed(submissions).verdicts) == {Verdict.STORED}
        assert rival.run("offload", keys[:1], [0], if_absent=True).verdicts == (Verdict.HIT,)


def absent_block(store, replica):
    """The server and Valkey key of the block b"a", which is left absent."""
    offload(replica, "for its name", [b"a"])
    assert replica.run("lookup", [b"a"]).ok == (True,)
    ((server, key),) = store.held()
    server.ask("DEL", key)
    return server, key


@pytest.mark.parametrize("stuck", [False, True])
def test_a_write_whose_replica_died_or_is_stuck_keeps_nobody_out_for_long(cluster, start, stuck):
    """A replica that has lost its majority holds its complete write without end."""
    store = start()
    replica = cluster.replica(store=store.url)
    server, key = absent_block(store, replica)
    assert complete(server, key, 1) == codes.STORED

    def is_stored():
        if stuck:
            assert step(server, "hold", key, 1)[0] == codes.STAGED
        return offload(replica, "mine", [b"a"], if_absent=True).verdicts == (Verdict.STORED,)

    eventually(is_stored, 10)
    step(server, "publish", key, 1)  # its verdict, after all
    assert replica.run("reload", [b"a"], [1]).ok == (True,)
    assert replica.holds(1, ("mine", 0))
    assert server.ask("HGET", step(server, "get", key, 1)[2], "slice") == b"1"


@pytest.mark.parametrize("verdict", ["comes late", "never comes"])
def test_a_stored_write_whose_verdict_is_held_up_outlasts_a_rival(cluster, start, verdict):
    """Slices and verdicts have a link each, and the latter is held while the slice arrives."""
    store = start()
    rival = cluster.replica(ranks=1, store=store.url, slice_bytes=MIB)
    proxy = cluster.enter_context(Proxy(store[0].address))
    writer = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=MIB)
    writer.fill(0, "first")
    proxy.bytes_per_s = 5 * MIB
    submissions = writer.submit("offload", [b"a"], [0])
    eventually(lambda: max(proxy.sent_up.values()) > 0.3 * MIB)
    proxy.target = cluster.address()
    for link in sorted(proxy.sent_up, key=proxy.sent_up.get)[:-1]:
        proxy.stall(link)
    first = agreed(submissions).exact_keys
    assert found(rival, first, "first") == {"first"}
    second = write(rival, "second", [b"a"])
    if verdict == "comes late":
        proxy.target = store[0].address
        proxy.release()
        eventually(lambda: store[0].ask("HEXISTS", only_block(store)[1], "spare"))
    assert found(rival, first, "first") == {"first"}
    assert found(rival, [*second, b"a"], "second") == {"second"}
    proxy.target = store[0].address  # so that the writer need not wait to end
    proxy.release()


def test_if_absent_does_not_wait_for_its_own_repeated_key(cluster, start):
    replica = cluster.replica(store=start().url)
    assert all(offload(replica, "twice", [b"same", b"same"], if_absent=True).ok)


def test_a_block_is_evictable_but_does_not_expire(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url)
    offload(replica, "kept", [b"a"])
    assert replica.run("lookup", [b"a"]).ok == (True,)
    ((server, key),) = store.held()
    assert server.ask("TTL", key) > 9 * 365 * 86400


@pytest.mark.parametrize("field", ["b01", "t01"])
@pytest.mark.parametrize("damage", [lambda v: bytes([v[0] ^ 1]) + v[1:], lambda v: v[:-1]])
@pytest.mark.parametrize("alone", [True, False])
def test_a_damaged_slice_misses_and_can_be_stored_again(cluster, start, field, damage, alone):
    store = start()
    replica = cluster.replica(store=store.url)
    offload(replica, "first", [b"a"])
    assert replica.run("lookup", [b"a"]).ok == (True,)
    ((server, key),) = store.held()
    server.ask("HSET", key, field, damage(server.ask("HGET", key, field)))
    if alone:  # The first no decides, and may be that of a rank which came after the drop.
        assert replica.run("reload", [b"a"], [1]).reasons in [(Reason.CHECKSUM,), (Reason.ABSENT,)]
    else:  # With a hit beside it the verdict waits for every vote.
        offload(replica, "sound", [b"b"])
        assert replica.run("reload", [b"a", b"b"], [1, 2]).reasons == (Reason.CHECKSUM, None)
    eventually(lambda: replica.run("lookup", [b"a"]).ok == (False,))
    assert offload(replica, "again", [b"a"], if_absent=True).verdicts == (Verdict.STORED,)


def test_a_slice_whose_size_is_a_power_of_two_wastes_no_memory(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url, slice_bytes=1 << 16)
    offload(replica, "one", [b"a"])
    assert replica.run("lookup", [b"a"]).ok == (True,)
    ((server, key),) = store.held()
    assert server.ask("MEMORY", "USAGE", key, "SAMPLES", 0) < 1.02 * (3 << 16)


def test_a_full_server_that_does_not_evict_fails_offloads_and_keeps_serving(cluster, start, capfd):
    store = start(1, "--maxmemory-policy", "noeviction")
    replica = cluster.replica(store=store.url)
    offload(replica, "kept")
    assert reloads(replica, "kept")
    store[0].ask("CONFIG", "SET", "maxmemory", 1)
    assert set(offload(replica, "refused", new_keys("refused", 8)).reasons) == {Reason.STORE_FULL}
    assert reloads(replica, "kept")
    assert "allkeys-lru" in capfd.readouterr().err


def test_a_paused_server_gives_slots_back_untouched_and_heals(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url, slice_bytes=1 << 20)
    offload(replica, "stored")
    assert reloads(replica, "stored")
    store[0].pause()
    began_s = time.monotonic()
    keys = new_keys("paused", 8)
    pending = replica.submit("reload", KEYS, range(8, 16)), replica.submit("offload", keys, SLOTS)
    assert not any(any(agreed(submissions).ok) for submissions in pending)
    assert time.monotonic() - began_s < 2
    replica.fill(8, "mine")
    store[0].resume()
    eventually(lambda: all(offload(replica, "healed", keys, if_absent=True).ok), 10)
    assert replica.holds(8, "mine")
    assert reloads(replica, "healed", keys) and reloads(replica, "stored")


@pytest.mark.parametrize("servers", [1, 2])
def test_retire_drops_and_refuses_one_generation(cluster, start, servers):
    store = start(servers)
    old, new = (cluster.replica(store=store.url, generation=name) for name in ("old", "new"))
    exact_keys = offload(old, "old").exact_keys
    offload(new, "new")

    def retire(*words):
        command = [sys.executable, "-m", "kvpact", "retire", "--store", store.url, *words]
        return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)

    assert retire("mistyped").returncode == retire("old").returncode == 2  # which is in use
    assert reloads(old, "old")
    forced = retire("old", "--force")
    assert forced.returncode == 0
    assert f"{servers} of {servers}" in forced.stdout
    assert not any(old.run("lookup", [*KEYS, *exact_keys]).ok)
    assert reloads(new, "new")
    for server in store:
        server.ask("FLUSHALL")  # as eviction might
    assert set(offload(old, "late").reasons) == {Reason.RETIRED}
    assert not any(old.run("lookup", KEYS).ok)


@contextmanager
def slow_offload(cluster, store, keys):
    """Its first block is complete at once, and each further one takes 0.2 s."""
    with Proxy(store[0].address) as proxy:
        writer = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=MIB)
        proxy.bytes_per_s = 5 * MIB
        yield proxy, writer.submit("offload", keys, range(len(keys)), if_absent=True)


@pytest.mark.parametrize("blocks", [1, 16])
@pytest.mark.parametrize("kind", ["reload", "lookup", "match"])
def test_a_reader_waits_for_a_verdict_that_is_slow_to_reach_the_server(
    cluster, start, kind, blocks
):
    """Slices and verdicts have a link each. The latter is held while the last slice arrives."""
    store, hashes = start(), [b"%d" % n for n in range(blocks)]
    reader = cluster.replica(ranks=1, store=store.url, slice_bytes=MIB)
    keys = reader.run("match", hashes).keys if kind == "match" else hashes
    with slow_offload(cluster, store, keys) as (proxy, submissions):
        eventually(lambda: max(proxy.sent_up.values()) > (blocks - 0.7) * MIB)
        for link in sorted(proxy.sent_up, key=proxy.sent_up.get)[:-1]:
            proxy.stall(link)
        assert all(agreed(submissions).ok)
        reading = reader.submit(kind, hashes[:1], *[[1]] * (kind == "reload"))
        time.sleep(0.35)
        proxy.release()
        assert agreed(reading).ok == (True,)


def test_waiting_for_a_verdict_that_never_comes_ends_in_time_and_blames_no_server(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url, slice_bytes=1 << 20)
    offload(replica, "evicted")
    assert reloads(replica, "evicted")
    put_every_block_in_doubt(store[0])
    began_s = time.monotonic()
    first = replica.submit("reload", KEYS, range(8, 16))
    time.sleep(0.2)  # so that one wait follows another
    for submissions in (first, replica.submit("reload", KEYS, SLOTS)):
        assert set(agreed(submissions).reasons) == {None, Reason.RIVAL_WRITE}
    assert time.monotonic() - began_s < 2
    assert set(replica.ranks[0].stats().nodes.values()) == {1}


def put_every_block_in_doubt(server):
    """As a writer does that dies once its writes are complete."""
    for number, key in enumerate(server.ask("KEYS", "*"), 1):
        server.ask("DEL", key)
        assert complete(server, key, number) == codes.STORED


@pytest.mark.parametrize("kind", ["reload", "lookup"])
def test_readers_that_queue_behind_each_other_wait_for_a_verdict_together(cluster, start, kind):
    store, count = start(), 400
    replica = cluster.replica(ranks=1, store=store.url, slots=8 * count, slice_bytes=64 << 10)
    offload(replica, "evicted")
    put_every_block_in_doubt(store[0])
    began_s = time.monotonic()
    readers = [
        replica.submit(kind, KEYS, *[range(8 * n, 8 * n + 8)] * (kind == "reload"))
        for n in range(count)
    ]
    assert not any(any(agreed(submissions).ok) for submissions in readers)
    assert time.monotonic() - began_s < 2


def test_a_reader_that_waits_for_a_verdict_fetches_no_slice(cluster, start):
    store = (server,) = start()
    replica = cluster.replica(ranks=1, store=store.url, slice_bytes=MIB)
    offload(replica, "evicted")
    for number, key in enumerate(server.ask("KEYS", "*"), 1):
        server.ask("RENAME", key, write_key(key, number))
        server.ask("HDEL", write_key(key, number), "stamp", "generation", "born")
        assert step(server, "put", key, number, "g", 2)[0] == codes.STORED
    assert set(replica.run("reload", KEYS, SLOTS).reasons) == {Reason.RIVAL_WRITE}
    assert int(server.ask("INFO", "stats").split(b"net_output_bytes:")[1].split()[0]) < MIB


def test_a_verdict_that_is_lost_with_its_link_is_sent_again(cluster, start):
    store = start()
    with Proxy(store[0].address) as proxy:
        replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=MIB)
        replica.fill(0, "kept")
        proxy.bytes_per_s = 5 * MIB
        submissions = replica.submit("offload", [b"a"], [0])
        eventually(lambda: max(proxy.sent_up.values()) > 0.3 * MIB)
        proxy.hold(DOWN)
        eventually(lambda: any(store[0].ask("HEXISTS", key, "stamp") for _, key in store.held()))
        store[0].ask("CLIENT", "PAUSE", 10_000, "WRITE")  # so the verdict will wait, unread
        proxy.release()
        assert agreed(submissions).ok == (True,)
        eventually(lambda: b"blocked_clients:0" not in store[0].ask("INFO", "clients"))
        store[0].ask("CLIENT", "KILL", "TYPE", "normal")
        store[0].ask("CLIENT", "UNPAUSE")
        eventually(lambda: replica.run("reload", [b"a"], [1]).ok == (True,), 10)
        assert replica.holds(1, "kept")


@pytest.mark.parametrize("expires", [False, True])
def test_a_long_offload_is_kept_alive_or_else_fails(cluster, start, expires):
    """The staged write is given four seconds to live, in place of its minute."""
    store = start()
    replica = cluster.replica(ranks=2, store=store.url, peer_timeout_s=20)
    replica.fill(0, "slow")
    op_id = next(replica.ids)
    first = replica.ranks[0].offload(op_id, [b"a"], [0], if_absent=True)
    ((server, staged),) = eventually(store.held)
    eventually(lambda: server.ask("TTL", staged) > 0)
    server.ask("PEXPIRE", staged, 1 if expires else 4000)
    eventually(lambda: not 0 <= server.ask("TTL", staged) <= 4)
    assert agreed([first, replica.ranks[1].offload(op_id, [b"a"], [0], if_absent=True)]).ok == (
        not expires,
    )
    assert replica.run("reload", [b"a"], [1]).ok == (not expires,)


def test_a_late_answer_to_a_cancelled_reload_touches_no_slot(cluster, start):
    store = start()
    replica = cluster.replica(ranks=1, store=store.url, slice_bytes=1 << 20)
    offload(replica, "stored")
    assert reloads(replica, "stored")
    store[0].ask("CLIENT", "PAUSE", 10_000, "WRITE")
    (reload,) = replica.submit("reload", KEYS, range(8, 16))
    eventually(lambda: b"blocked_clients:1" in store[0].ask("INFO", "clients"))
    reload.cancel()
    assert not any(reload.result(20).ok)
    replica.fill(8, "mine")
    store[0].ask("CLIENT", "UNPAUSE")
    eventually(lambda: all(replica.run("lookup", KEYS).ok))
    assert replica.holds(8, "mine")


def test_if_absent_overtakes_a_claim_whose_writer_never_finishes(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url)
    server, key = absent_block(store, replica)
    assert step(server, "claim", key, 1, "g")[0] == codes.STAGED
    assert offload(replica, "mine", [b"a"], if_absent=True).verdicts == (Verdict.STORED,)


def test_a_write_that_is_evicted_before_the_vote_fails_alone_and_blames_no_server(cluster, start):
    store = (server,) = start()
    keys = [b"%d" % n for n in range(16)]
    with slow_offload(cluster, store, keys) as (_, offloads):
        eventually(lambda: server.calls("hlen") >= 4)
        writes = [key for key in server.ask("KEYS", "*") if server.ask("HGET", key, "generation")]
        server.ask("DEL", min(writes, key=lambda key: key[-16:]))
        assert agreed(offloads).reasons == (Reason.INCOMPLETE_WRITE, *[None] * 15)
