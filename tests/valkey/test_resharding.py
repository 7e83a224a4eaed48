"""Hash slots that move between the servers of a cluster, key by key or atomically.

A reshard keeps every block, and offloads are stored again within 10 s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress

import psutil
import pytest
from cluster import agreed, eventually, kill_paused_executor, pause_executor, resume_executor

from kvpact import Executor, Reason, Verdict
from tests.valkey.steps import (
    AT_ONCE,
    KEYS,
    evict,
    found,
    is_block,
    name,
    new_keys,
    only_block,
    primaries,
    replicated,
    restart,
    write,
)

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
ONE = [b"a"]


class Move:
    """Of the hash slot that holds a key."""

    def __init__(self, store, source, key, target=None):
        self.source, self.target = source, target or store[-(store[0] is source)]
        self.slot = source.ask("CLUSTER", "KEYSLOT", key)

    def begin(self):
        self.target.ask("CLUSTER", "SETSLOT", self.slot, "IMPORTING", name(self.source))
        self.source.ask("CLUSTER", "SETSLOT", self.slot, "MIGRATING", name(self.target))

    def carry(self):
        for key in self.source.ask("CLUSTER", "GETKEYSINSLOT", self.slot, 10_000):
            self.source.ask("MIGRATE", self.target.host, self.target.port, key, 0, 5000, "REPLACE")

    def finish(self):
        self.carry()
        for server in (self.target, self.source):
            server.ask("CLUSTER", "SETSLOT", self.slot, "NODE", name(self.target))

    def abandon(self):
        for server in (self.target, self.source):
            server.ask("CLUSTER", "SETSLOT", self.slot, "STABLE")

    def by_key(self):
        self.begin()
        self.finish()

    def order(self, last=None):
        slots = "SLOTSRANGE", self.slot, last or self.slot
        self.source.ask("CLUSTER", "MIGRATESLOTS", *slots, "NODE", name(self.target))

    def wait(self):
        def states():
            jobs = self.source.ask("CLUSTER", "GETSLOTMIGRATIONS")
            return {job[job.index(b"state") + 1] for job in jobs}

        eventually(lambda: states() == {b"success"})

    def atomic(self):
        self.order()
        self.wait()


def undecided_write(cluster, store, stored=True):
    """A complete write whose verdict waits for a rank that paused after its vote. If that is the
    leader, and it dies, nobody has proposed the write, so it fails."""
    replica = cluster.replica(ranks=2, store=store.url, slots=32, peer_timeout_s=30)
    replica.fill(0, "written")
    call = partial(Executor.offload, op_id=next(replica.ids), keys=ONE, slots=[0], if_absent=True)
    paused, last = replica.ranks[:: -1 if stored else 1]
    executor, first = psutil.Process(paused.stats().executor_pid), call(paused)
    ((server, key),) = eventually(store.held)
    time.sleep(0.3)  # for its vote
    pause_executor(executor.pid)
    cluster.callback(lambda: executor.is_running() and resume_executor(executor.pid))
    second = call(last)
    eventually(lambda: server.ask("HEXISTS", key, "stamp"))
    eventually(lambda: not last.stats().ready)  # by when the put has been answered

    def decide():
        (resume_executor if stored else kill_paused_executor)(executor.pid)
        done = agreed([first, second])
        assert done.ok == (stored,)
        return done.exact_keys

    return replica, Move(store, server, key), decide


def assert_reloads(cluster, store, label):
    assert found(cluster.replica(ranks=2, store=store.url), ONE, "written") == {label}


def assert_if_absent_ends_well(cluster, store):
    """No write is left in doubt, to keep others from the block."""
    writer = cluster.replica(ranks=2, store=store.url)
    eventually(lambda: writer.run("offload", [b"a"], [0], if_absent=True).ok == (True,), 10)
    assert writer.run("reload", [b"a"], [1]).ok == (True,)


@pytest.mark.parametrize("taken", [True, False])
@pytest.mark.parametrize("stored", [True, False])
@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_a_verdict_follows_its_slot(cluster, start, way, stored, taken):
    store = start(2)
    replica, move, decide = undecided_write(cluster, store, stored)
    way(move)
    if taken:
        cluster.replica(ranks=1, store=store.url).close()
    decide()
    replica.close()
    assert_reloads(cluster, store, "written" if stored else None)
    assert store.held() == ([(move.target, only_block(store)[1])] if stored else [])
    assert_if_absent_ends_well(cluster, store)


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_abstentions_follow_their_slot(cluster, start, way):
    store = start(2)
    replica, move, _ = undecided_write(cluster, store, stored=False)
    leader, follower = replica.ranks
    pause_executor(follower.stats().executor_pid)  # `close` ends it, like the leader's
    leader.close()
    way(move)
    follower.close()
    eventually(lambda: not store.held())
    assert_reloads(cluster, store, None)


@pytest.mark.parametrize("end", [Move.finish, Move.abandon])
@pytest.mark.parametrize("write_moved", [False, True])
@pytest.mark.parametrize("rank_ends_first", [False, True])
def test_a_verdict_reaches_a_half_migrated_slot(cluster, start, write_moved, end, rank_ends_first):
    store = start(2)
    replica, move, decide = undecided_write(cluster, store)
    move.begin()
    if write_moved:
        move.carry()
    exact_keys = decide()
    if rank_ends_first:
        replica.close()
    end(move)
    label = None if end is Move.abandon and write_moved else "written"  # on the wrong server
    reader = cluster.replica(ranks=2, store=store.url)
    assert found(reader, exact_keys, "written") == {label}
    eventually(lambda: found(reader, ONE, "written") == {label}, 10)
    assert_if_absent_ends_well(cluster, store)


def test_the_documented_permissions_suffice_for_a_migration(cluster, start, rules):
    store = start(3)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    store.url = f"valkey://ranks:word@{store[0].address}"
    _, move, decide = undecided_write(cluster, store)
    move.begin()
    move.carry()
    decide()
    move.finish()
    assert_reloads(cluster, store, "written")
    assert_if_absent_ends_well(cluster, store)
    write(cluster.replica(store=store.url, slots=32), "afterwards", KEYS)
    assert [server.ask("ACL", "LOG") for server in store] == [[]] * 3


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_a_reader_waits_for_a_verdict_at_the_slots_new_server(cluster, start, way):
    store = start(2)
    reader = cluster.replica(ranks=2, store=store.url)
    _, move, decide = undecided_write(cluster, store)
    way(move)

    def reason():
        (why,) = reader.run("lookup", ONE).reasons
        return why is not Reason.NODE_UNHEALTHY and why  # until it knows of the move

    assert eventually(reason) is Reason.RIVAL_WRITE
    decide()
    assert reader.run("lookup", ONE).ok == (True,)


def test_a_verdict_goes_along_with_an_atomic_migration(cluster, start):
    store = start(2)
    replica, move, decide = undecided_write(cluster, store)
    move.target.ask("CLIENT", "PAUSE", 30_000, "WRITE")
    move.order()
    decide()
    replica.close()
    move.target.ask("CLIENT", "UNPAUSE")
    move.wait()
    assert_reloads(cluster, store, "written")
    assert_if_absent_ends_well(cluster, store)


@pytest.mark.parametrize("taken", [True, False])
@pytest.mark.parametrize("turns_replica", ["yes", "no"])
def test_a_verdict_follows_the_last_slots_of_a_server(cluster, start, taken, turns_replica):
    store = start(2, *AT_ONCE, "--cluster-allow-replica-migration", turns_replica)
    _, move, decide = undecided_write(cluster, store)
    move.slot = 8192 * (move.slot // 8192)
    move.order(move.slot + 8191)
    move.wait()
    if taken:
        cluster.replica(ranks=1, store=store.url).close()
        time.sleep(3.5)  # for the rank that runs to follow
    decide()
    assert_reloads(cluster, store, "written")
    assert_if_absent_ends_well(cluster, store)


def test_a_verdict_follows_a_failover(cluster, start):
    first, second = store = start(2, *AT_ONCE)
    second.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 8192, 16383, "NODE", name(first))
    eventually(lambda: all(b"slave" in server.ask("CLUSTER", "NODES") for server in store))
    replicated(second, first)
    store.remove(second)
    _, _, decide = undecided_write(cluster, store)
    replicated(second, first)
    first.kill()
    second.ask("CLUSTER", "FAILOVER", "TAKEOVER")
    exact_keys, store.url = decide(), f"valkey://{second.address}"
    reader = cluster.replica(ranks=2, store=store.url)
    assert found(reader, exact_keys, "written") == {"written"}
    eventually(lambda: found(reader, ONE, "written") == {"written"}, 10)


def test_a_verdict_follows_its_slot_to_a_server_that_no_rank_has_used(cluster, start):
    store = start(2)
    _, move, decide = undecided_write(cluster, store)
    move.target.ask("FUNCTION", "FLUSH")
    move.by_key()
    decide()
    eventually(lambda: [is_block(key) for _, key in store.held()] == [True])


@pytest.mark.parametrize("stored_again", [False, True])
@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_no_block_is_lost_as_a_slot_goes_round_the_cluster(cluster, start, way, stored_again):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=32)
    exact_keys = write(replica, latest := 0)
    source, key = store.held()[0]
    for target in (store[1], store[2], store[0], store[1]):
        way(Move(store, source, key, target))
        assert found(replica, exact_keys, latest) == found(replica, KEYS, latest) == {latest}
        if stored_again:
            evict(store)
            exact_keys = write(replica, latest := latest + 1)
        assert target.ask("EXISTS", key)
        source = target
        eventually(lambda: len({str(sorted(s.ask("CLUSTER", "SLOTS"))) for s in store}) == 1)
    assert set(replica.run("offload", KEYS, [0] * 24, if_absent=True).verdicts) == {Verdict.HIT}


@pytest.mark.parametrize("atomic", [False, True])
def test_a_slot_on_its_way_stops_no_other(cluster, start, atomic):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=32)
    write(replica, "before", KEYS)
    move = Move(store, *store.held()[0], store[1])
    if atomic:
        move.target.ask("CLIENT", "PAUSE", 30_000, "WRITE")
        move.order()
    else:
        move.begin()
    hits = 24 - atomic * move.target.ask("DBSIZE")
    for reader in (replica, cluster.replica(store=f"valkey://{move.source.address}", slots=32)):
        assert sum(reader.run("reload", KEYS, range(24)).ok) == hits
    move.source.ask("FLUSHALL")
    takes = hits - (not atomic)
    eventually(lambda: sum(replica.run("offload", KEYS, [0] * 24, if_absent=True).ok) == takes, 10)


def test_a_slot_with_very_many_keys_keeps_its_blocks(cluster, start):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url, slots=32)
    write(replica, "kept", KEYS)
    source, target = store
    for key in source.ask("KEYS", "*")[:4]:
        source.ask("MSET", *[word for n in range(6000) for word in (b"%b-%d-" % (key, n), "")])
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 8190, "NODE", name(target))
    Move(store, source, key).wait()
    assert found(replica, KEYS, "kept") == {"kept"}


@pytest.mark.parametrize("left", [2, 1])
def test_chains_at_their_second_home_are_matched_after_a_reshard(cluster, start, left):
    """They are stored while one server is away, so some cannot go to their first home."""
    away, *others = store = start(3, "--cluster-allow-replica-migration", "no")
    replica = cluster.replica(ranks=1, store=store.url)
    away.pause()
    eventually(lambda: replica.run("lookup", KEYS) and 0 in replica.ranks[0].stats().nodes.values())
    stored = []
    for hashes in (new_keys(n, 2) for n in range(150)):
        if all(replica.run("offload", replica.run("match", hashes).keys, [0, 1]).ok):
            stored.append(hashes)
    assert len(stored) > 120
    away.resume()
    for source, slots in [(others[0], (5461, 10921)), (others[1], (10922, 16383))][: 3 - left]:
        source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *slots, "NODE", name(away))
        Move(store, source, b"any").wait()
    eventually(lambda: len({str(primaries(server)) for server in store}) == 1)
    reader = cluster.replica(ranks=1, store=store.url)
    assert {reader.run("match", hashes).leading_hits for hashes in stored} == {2}


def test_a_placed_chain_follows_its_slot(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url, slots=32)
    assert all(replica.run("offload", replica.run("match", KEYS).keys, range(24)).ok)
    assert replica.run("match", KEYS).leading_hits == 24
    Move(store, *store.held()[0]).by_key()
    eventually(lambda: replica.run("match", KEYS).leading_hits == 24, 10)
    longer = [*KEYS, b"one more"]
    keys = eventually(lambda: (m := replica.run("match", longer)).leading_hits and m.keys, 10)
    eventually(lambda: replica.run("offload", keys[24:], [0]).ok == (True,), 10)
    eventually(lambda: replica.run("match", longer).leading_hits == 25, 10)


@pytest.mark.parametrize("restarted", ["source", "target"])
def test_what_an_old_file_brings_back_is_no_later_write_when_its_slot_moves(
    cluster, start, restarted
):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    saved = write(replica, "saved", ONE)
    server, key = only_block(store)
    if restarted == "target":
        Move(store, server, key).by_key()
        server, key = only_block(store)
    server.ask("SAVE")
    evict(store)
    lost = write(replica, "lost", ONE)
    replica.close()
    restart(server)
    Move(store, server, key).by_key()  # in the second case, back to where it was written
    assert only_block(store)[0] is not server
    reader = cluster.replica(ranks=1, store=store.url)
    assert found(reader, lost) == {None}
    assert found(reader, [*saved, *ONE], "saved") == {"saved"}


@pytest.mark.parametrize("seen", ["while migrating", "afterwards", "after another move"])
def test_what_an_abandoned_migration_left_behind_is_no_later_write(cluster, start, seen):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    stranded = write(replica, "stranded", ONE)
    replica.close()
    move, other = (Move(store, *only_block(store)) for _ in "ab")
    move.begin()
    move.carry()
    if seen == "while migrating":
        cluster.replica(ranks=1, store=store.url)
    move.abandon()
    if seen == "after another move":
        other.slot ^= 1
        other.by_key()
    replica = cluster.replica(ranks=1, store=store.url)
    evicted = write(replica, "evicted", ONE)
    move.source.ask("FLUSHALL")
    move.by_key()
    assert only_block(store)[0] is move.target
    assert found(replica, evicted) == {None}
    assert found(replica, stranded, "stranded") == {"stranded"}


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_every_stored_write_is_read_back_while_slots_move_under_load(cluster, start, way):
    """Each turn has new keys, in the same 24 hash slots."""
    store = start(2)
    replica = cluster.replica(store=store.url, slots=32)
    heads = [replica.run("match", [key]).keys[0] for key in KEYS]
    write(replica, 0, heads)
    moves, stored = [Move(store, *held) for held in store.held() if held[0] is store[0]], {}
    mover = cluster.enter_context(ThreadPoolExecutor(1)).submit(list, map(way, moves))
    while not mover.done():
        replica.fill(0, turn := len(stored) + 1)
        keys = [head + b" %d" % turn for head in heads]
        exact_keys = replica.run("offload", keys, [0] * 24).exact_keys
        stored[turn] = [pair for pair in zip(keys, exact_keys, strict=True) if pair[1]]
        hits = replica.run("reload", keys, range(1, 25)).ok
        assert all(replica.holds(n + 1, turn) for n in range(24) if hits[n])
    mover.result()
    assert any(stored.values())
    for turn, pairs in stored.items():
        for keys in zip(*pairs, strict=True):
            assert found(replica, keys, turn) == {turn}
    write(replica, "afterwards", [head + b" afterwards" for head in heads])
    assert store[0].ask("DBSIZE") == 0


def test_an_ordinary_reshard_and_its_reverse_keep_every_block(cluster, start, binary):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=1001, slice_bytes=64)
    keys, busy = new_keys("kept", 1000), []
    exact_keys = write(replica, "kept", keys)
    for source, target in (store[:2], store[1::-1]):
        held = set(source.ask("KEYS", "*"))
        command = [binary.with_name("valkey-cli"), "--cluster", "reshard", source.address]
        command += ["--cluster-from", name(source), "--cluster-to", name(target)]
        command += ["--cluster-slots", "500", "--cluster-yes"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reshard:
            while reshard.poll() is None:
                done = replica.run("offload", some := new_keys(len(busy), 1000), [0] * 1000)
                busy.append(list(compress(some, done.ok)))
        assert reshard.returncode == 0
        assert len(held & set(target.ask("KEYS", "*"))) > 10
        for some in (keys, exact_keys, *filter(None, busy)):
            assert found(replica, some, "kept") == {"kept"}
        write(replica, "kept", new_keys(source.port, 1000))
