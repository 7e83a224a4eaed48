"""Hash slots that move between the servers of a cluster, key by key or atomically."""

import subprocess
import threading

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


def undecided_rewrite(cluster, store):
    """A complete write whose verdict waits for the second rank, which has no slice to send."""
    replica = cluster.replica(ranks=2, store=store.url, slots=32, shard=0, peer_timeout_s=30)
    replica.pools[1][0][:] = replica.pools[0][0][:] = b"e" * 4096
    assert replica.run("offload", [b"a"], [0]).ok == replica.run("lookup", [b"a"]).ok == (True,)
    server, key = only_block(store)
    state = server.ask("HGET", key, "state")
    replica.pools[1][0][:] = replica.pools[0][0][:] = b"l" * 4096
    call = next(replica.ids), [b"a"], [0]
    first = replica.ranks[0].offload(*call)
    eventually(lambda: server.ask("HGET", key, "state") != state)
    assert replica.run("lookup", [b"a"] * 2).ok == (False, False)  # and the put has been answered

    def decide(stored):
        replica.pools[1][0][0] ^= not stored
        assert agreed([first, replica.ranks[1].offload(*call)]).ok == (stored,)

    return replica, Move(store, server, key), decide


def assert_reloads(cluster, store, byte):
    reader = cluster.replica(ranks=2, store=store.url, shard=0)
    assert reader.run("reload", [b"a"], [1]).ok == (True,)
    assert reader.pools[0][1] == byte * 4096


@pytest.mark.parametrize("stored", [True, False])
@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_a_verdict_follows_its_slot(cluster, start, way, stored):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    way(move)
    decide(stored)
    replica.close()
    assert_reloads(cluster, store, b"l" if stored else b"e")
    assert store.held() == [(move.target, only_block(store)[1])]


@pytest.mark.parametrize("block_moved", [False, True])
@pytest.mark.parametrize("write_moved", [False, True])
def test_a_verdict_reaches_a_slot_that_is_half_migrated(cluster, start, block_moved, write_moved):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    move.begin()
    move.carry(lambda key: block_moved if is_block(key) else write_moved)
    decide(True)
    replica.close()
    move.finish()
    assert_reloads(cluster, store, b"l")


def test_a_verdict_waits_for_the_migration_if_its_user_may_not_ask(cluster, start):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    move.target.ask("ACL", "SETUSER", "default", "-asking")
    move.begin()
    move.carry()
    decide(True)
    eventually(lambda: move.target.ask("ACL", "LOG"))
    move.finish()
    eventually(lambda: replica.run("lookup", [b"a"]).ok == (True,), 10)
    assert_reloads(cluster, store, b"l")


def test_the_documented_permissions_suffice_for_a_migration(cluster, start, rules):
    store = start(3)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    store.url = f"valkey://ranks:word@{store[0].address}"
    replica, move, decide = undecided_rewrite(cluster, store)
    move.begin()
    move.carry()
    decide(True)
    replica.close()
    move.finish()
    assert_reloads(cluster, store, b"l")
    write(cluster.replica(store=store.url, slots=32), "afterwards", KEYS)
    assert [server.ask("ACL", "LOG") for server in store] == [[]] * 3


def test_a_verdict_goes_along_with_an_atomic_migration(cluster, start):
    store = start(2)
    replica, move, decide = undecided_rewrite(cluster, store)
    move.target.ask("CLIENT", "PAUSE", 30_000, "WRITE")
    move.order()
    decide(True)
    replica.close()
    assert not move.target.ask("DBSIZE")
    move.target.ask("CLIENT", "UNPAUSE")
    move.wait()
    assert_reloads(cluster, store, b"l")


def test_a_verdict_follows_the_last_slots_of_a_server(cluster, start):
    store = start(2, "--cluster-allow-replica-migration", "no")
    replica, move, decide = undecided_rewrite(cluster, store)
    move.slot = 8192 * (move.slot // 8192)
    move.order(move.slot + 8191)
    move.wait()
    assert found(replica, keys=KEYS) == {None}  # so both ranks have followed
    decide(True)
    replica.close()
    assert_reloads(cluster, store, b"l")


@pytest.mark.parametrize("way", [Move.by_key, Move.atomic])
def test_no_block_is_lost_as_a_slot_goes_round_the_cluster(cluster, start, way):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=32)
    write(replica, "kept", KEYS)
    source, key = store.held()[0]
    for target in (store[1], store[2], store[0], store[1]):
        way(Move(store, source, key, target))
        assert found(replica, "kept", keys=KEYS) == {"kept"}
        source = target
        eventually(lambda: len({str(sorted(s.ask("CLUSTER", "SLOTS"))) for s in store}) == 1)
    assert set(replica.run("offload", KEYS, [0] * 24, if_absent=True).verdicts) == {Verdict.HIT}


@pytest.mark.parametrize("atomic", [False, True])
def test_a_slot_on_its_way_stops_no_other(cluster, start, atomic):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=32)
    write(replica, "kept", KEYS)
    move = Move(store, *store.held()[0], store[1])
    if atomic:
        move.target.ask("CLIENT", "PAUSE", 30_000, "WRITE")
        move.order()
    else:
        move.begin()
    for reader in (replica, cluster.replica(store=f"valkey://{move.source.address}", slots=32)):
        hits = sum(reader.run("reload", KEYS, range(24)).ok)
        assert hits == 23 - atomic * move.target.ask("DBSIZE")


def test_an_offload_is_stored_though_its_slots_take_several_calls_to_relabel(cluster, start):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url, slots=32)
    write(replica, "before", KEYS)
    source, other = store
    for key in source.ask("KEYS", "*")[:4]:
        source.ask("MSET", *[word for n in range(5000) for word in (b"%b-%d-" % (key, n), "")])
    source.ask("MIGRATE", other.host, other.port, key + b"none", 0, 5000)  # it cannot tell which
    replica.fill(0, "after")
    assert all(replica.run("offload", KEYS, [0] * 24).ok)
    assert found(replica, "before", "after", keys=KEYS) == {"after"}


def test_a_placed_chain_follows_its_slot(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url, slots=32)
    assert all(replica.run("offload", replica.run("match", KEYS).keys, range(24)).ok)
    assert replica.run("match", KEYS).leading_hits == 24
    Move(store, *store.held()[0]).by_key()
    eventually(lambda: replica.run("match", KEYS).leading_hits == 24, 10)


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


def test_a_bequest_that_comes_after_its_heir_has_restarted_counts_for_nothing(cluster, start):
    """The heir cannot know which writes it took between its file and its restart."""
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    write(replica, "perhaps replaced")
    replica.close()
    move = Move(store, *only_block(store))
    move.by_key()
    move.target.ask("SAVE")
    move.target.kill()
    move.target.start()
    assert only_block(store)[0] is move.target
    assert found(cluster.replica(ranks=1, store=store.url), "perhaps replaced") == {None}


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
    mover = threading.Thread(target=lambda: [way(move) for move in moves])
    mover.start()
    turn = 0
    while mover.is_alive():
        replica.fill(0, turn := turn + 1)
        stored = replica.run("offload", KEYS, [0] * 24).ok
        latest = [turn if ok else earlier for ok, earlier in zip(stored, latest, strict=True)]
    eventually(lambda: all(replica.run("reload", KEYS, range(1, 25)).ok), 10)
    assert all(replica.holds(slot, label) for slot, label in enumerate(latest, 1))
    assert store[0].ask("DBSIZE") == 0


def test_an_ordinary_reshard_and_its_reverse_keep_every_block(cluster, start, binary):
    store = start(3)
    replica = cluster.replica(store=store.url, slots=1001, slice_bytes=64)
    keys, busy_keys = ([b"%b %d" % (kind, n) for n in range(1000)] for kind in (b"kept", b"busy"))
    write(replica, "kept", keys)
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
        assert found(replica, "kept", keys=keys) == {"kept"}
