"""Hash slots that move between the servers of a cluster, key by key or atomically.

A reshard keeps every block, and offloads are stored again within 10 s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from cluster import agreed, eventually

from kvpact import Verdict

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(24)]


def name(server):
    return server.ask("CLUSTER", "MYID")


class Move:
    """Of the hash slot that holds a key."""

    def __init__(self, store, source, key, target=None):
        self.source, self.target = source, target or store[store[0] is source]
        self.slot = source.ask("CLUSTER", "KEYSLOT", key)

    def begin(self):
        self.target.ask("CLUSTER", "SETSLOT", self.slot, "IMPORTING", name(self.source))
        self.source.ask("CLUSTER", "SETSLOT", self.slot, "MIGRATING", name(self.target))

    def carry(self, chosen=lambda key: True):
        for key in filter(chosen, self.source.ask("CLUSTER", "GETKEYSINSLOT", self.slot, 10_000)):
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


def is_block(key):
    return key.endswith(b"}")


def only_block(store):
    ((server, key),) = [(server, key) for server, key in store.held() if is_block(key)]
    return server, key


def write(replica, label, keys=(b"a",)):
    replica.fill(0, label)
    eventually(lambda: all(replica.run("offload", keys, [0] * len(keys)).ok), 10)
    assert found(replica, label, keys=keys) == {label}


def found(replica, *labels, keys=(b"a",)):
    """Whose bytes the keys have, or None for those that miss, once the executors have followed."""

    def attempt():
        reasons = replica.run("reload", keys, range(1, 1 + len(keys))).reasons
        return "node_unhealthy" not in reasons and reasons

    return {
        None if reason else next(label for label in labels if replica.holds(slot, label))
        for slot, reason in enumerate(eventually(attempt, 10), 1)
    }


def undecided_rewrite(cluster, store, stored=True):
    """A complete write whose verdict waits for a rank that paused after its vote. If that is the
    leader, and it dies, nobody has proposed the write, so it fails."""
    replica = cluster.replica(ranks=2, store=store.url, slots=32, peer_timeout_s=30)
    write(replica, "earlier")
    server, key = only_block(store)
    state = server.ask("HGET", key, "state")
    replica.fill(0, "later")
    call = next(replica.ids), [b"a"], [0]
    paused, last = replica.ranks[:: -1 if stored else 1]
    executor, first = psutil.Process(paused.stats().executor_pid), paused.offload(*call)
    eventually(lambda: len(store.held()) == 2)
    time.sleep(0.3)  # for its vote
    executor.suspend()
    cluster.callback(lambda: executor.is_running() and executor.resume())
    second = last.offload(*call)
    eventually(lambda: server.ask("HGET", key, "state") != state)
    eventually(lambda: not last.stats().ready)  # by when the put has been answered

    def decide():
        executor.resume() if stored else executor.kill()
        assert agreed([first, second]).ok == (stored,)

    return replica, Move(store, server, key), decide


def assert_reloads(cluster, store, label):
    assert found(cluster.replica(ranks=2, store=store.url), "earlier", "later") == {label}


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
    replica, move, decide = undecided_rewrite(cluster, store, stored)
    way(move)
    if taken:
        cluster.replica(ranks=1, store=store.url).close()
    decide()
    replica.close()
    assert_reloads(cluster, store, "later" if stored else "earlier")
    assert store.held() == [(move.target, only_block(store)[1])]
    assert_if_absent_ends_well(cluster, store)


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_abstentions_follow_their_slot(cluster, start, way):
    store = start(2)
    replica, move, _ = undecided_rewrite(cluster, store, stored=False)
    leader, follower = replica.ranks
    psutil.Process(follower.stats().executor_pid).suspend()  # `close` ends it, like the leader's
    leader.close()
    way(move)
    follower.close()
    eventually(lambda: len(store.held()) == 1)
    assert_reloads(cluster, store, "earlier")


@pytest.mark.parametrize("end", [Move.finish, Move.abandon])
@pytest.mark.parametrize("block_moved", [False, True])
@pytest.mark.parametrize("write_moved", [False, True])
def test_a_verdict_reaches_a_half_migrated_slot(cluster, start, block_moved, write_moved, end):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    move.begin()
    move.carry(lambda key: block_moved if is_block(key) else write_moved)
    decide()
    replica.close()
    end(move)
    is_stranded = end is Move.abandon and write_moved | block_moved  # on the wrong server
    assert_reloads(cluster, store, None if is_stranded else "later")
    assert_if_absent_ends_well(cluster, store)
    write(cluster.replica(store=store.url), "again")


def test_the_documented_permissions_suffice_for_a_migration(cluster, start, rules):
    store = start(3)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    store.url = f"valkey://ranks:word@{store[0].address}"
    _, move, decide = undecided_rewrite(cluster, store)
    move.begin()
    move.carry()
    decide()
    move.finish()
    assert_reloads(cluster, store, "later")
    assert_if_absent_ends_well(cluster, store)
    write(cluster.replica(store=store.url, slots=32), "afterwards", KEYS)
    assert [server.ask("ACL", "LOG") for server in store] == [[]] * 3


def test_a_verdict_goes_along_with_an_atomic_migration(cluster, start):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    move.target.ask("CLIENT", "PAUSE", 30_000, "WRITE")
    move.order()
    decide()
    replica.close()
    move.target.ask("CLIENT", "UNPAUSE")
    move.wait()
    assert_reloads(cluster, store, "later")
    assert_if_absent_ends_well(cluster, store)


@pytest.mark.parametrize("taken", [True, False])
def test_a_verdict_follows_the_last_slots_of_a_server(cluster, start, taken):
    store = start(2, "--cluster-allow-replica-migration", "no")
    _, move, decide = undecided_rewrite(cluster, store)
    move.slot = 8192 * (move.slot // 8192)
    move.order(move.slot + 8191)
    move.wait()
    if taken:
        cluster.replica(ranks=1, store=store.url).close()
        time.sleep(3.5)  # for the rank that runs to follow
    decide()
    assert_reloads(cluster, store, "later")
    assert_if_absent_ends_well(cluster, store)


@pytest.mark.parametrize("rewrites", [False, True])
@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_no_block_is_lost_as_a_slot_goes_round_the_cluster(cluster, start, way, rewrites):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=32)
    write(replica, latest := 0, KEYS)
    source, key = store.held()[0]
    for target in (store[1], store[2], store[0], store[1]):
        way(Move(store, source, key, target))
        assert found(replica, *range(latest + 1), keys=KEYS) == {latest}
        if rewrites:
            write(replica, latest := latest + 1, KEYS)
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
    hits = 23 - atomic * move.target.ask("DBSIZE")
    for reader in (replica, cluster.replica(store=f"valkey://{move.source.address}", slots=32)):
        assert sum(reader.run("reload", KEYS, range(24)).ok) == hits
    eventually(lambda: sum(replica.run("offload", KEYS, [0] * 24).ok) == hits, 10)


def test_a_slot_with_very_many_keys_keeps_its_blocks(cluster, start):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url, slots=32)
    write(replica, "kept", KEYS)
    source, target = store
    for key in source.ask("KEYS", "*")[:4]:
        source.ask("MSET", *[word for n in range(6000) for word in (b"%b-%d-" % (key, n), "")])
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 8190, "NODE", name(target))
    Move(store, source, key).wait()
    assert found(replica, "kept", keys=KEYS) == {"kept"}


def test_an_offload_is_stored_though_its_slots_take_several_calls_to_relabel(cluster, start):
    source, other = store = start(2)
    replica = cluster.replica(ranks=1, store=store.url, slots=32)
    write(replica, "before", KEYS)
    for key in source.ask("KEYS", "*")[:4]:
        source.ask("MSET", *[word for n in range(6000) for word in (b"%b-%d-" % (key, n), "")])
    source.ask("MIGRATE", other.host, other.port, key + b"none", 0, 5000)  # it cannot tell which
    source.ask("CONFIG", "SET", "slowlog-log-slower-than", 0, "slowlog-max-len", 100_000)
    write(replica, "after", KEYS)
    assert sum(b"put" in entry[3] for entry in source.ask("SLOWLOG", "GET", -1)) >= 4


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
def test_what_an_old_file_brings_back_stays_dead_when_its_slot_moves(cluster, start, restarted):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    write(replica, "replaced")
    server, key = only_block(store)
    if restarted == "target":
        Move(store, server, key).by_key()
        assert found(replica, "replaced") == {"replaced"}
        server, key = only_block(store)
    server.ask("SAVE")
    write(replica, "lost")
    replica.close()
    server.kill()
    server.start()
    Move(store, server, key).by_key()  # in the second case, back to where it was written
    assert only_block(store)[0] is not server
    assert found(cluster.replica(ranks=1, store=store.url), "replaced") == {None}


@pytest.mark.parametrize("seen", ["while migrating", "afterwards", "after another move"])
def test_what_an_abandoned_migration_left_behind_stays_dead(cluster, start, seen):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    write(replica, "replaced")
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
    write(replica, "evicted")
    move.source.ask("FLUSHALL")
    move.by_key()
    assert only_block(store)[0] is move.target
    assert found(replica, "replaced") == {None}


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_every_stored_write_is_read_back_while_slots_move_under_load(cluster, start, way):
    store = start(2)
    replica = cluster.replica(store=store.url, slots=32)
    write(replica, 0, KEYS)
    moves, latest = [Move(store, *held) for held in store.held() if held[0] is store[0]], [0] * 24
    mover = cluster.enter_context(ThreadPoolExecutor(1)).submit(list, map(way, moves))
    turn = 0
    while not mover.done():
        replica.fill(0, turn := turn + 1)
        stored = replica.run("offload", KEYS, [0] * 24).ok
        latest = [turn if ok else earlier for ok, earlier in zip(stored, latest, strict=True)]
        hits = replica.run("reload", KEYS, range(1, 25)).ok
        assert all(replica.holds(n + 1, latest[n]) for n in range(24) if hits[n])
    mover.result()
    eventually(lambda: all(replica.run("reload", KEYS, range(1, 25)).ok), 10)
    assert all(replica.holds(slot, label) for slot, label in enumerate(latest, 1))
    write(replica, "afterwards", KEYS)
    assert store[0].ask("DBSIZE") == 0


def test_an_ordinary_reshard_and_its_reverse_keep_every_block(cluster, start, binary):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=1001, slice_bytes=64)
    keys, busy_keys = ([b"%b %d" % (kind, n) for n in range(1000)] for kind in (b"kept", b"busy"))
    write(replica, latest := 0, keys)
    for source, target in (store[:2], store[1::-1]):
        held = set(source.ask("KEYS", "*"))
        command = [binary.with_name("valkey-cli"), "--cluster", "reshard", source.address]
        command += ["--cluster-from", name(source), "--cluster-to", name(target)]
        command += ["--cluster-slots", "500", "--cluster-yes"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reshard:
            while reshard.poll() is None:
                replica.run("offload", busy_keys, [0] * 1000)
        assert reshard.returncode == 0
        assert len(held & set(target.ask("KEYS", "*"))) > 10
        assert found(replica, *range(latest + 1), keys=keys) == {latest}
        write(replica, latest := latest + 1, keys)
