"""Migrations that go wrong in any order, while servers are called only now and then.

The tests play the executors' part themselves, so they decide what each server gets to see.
"""

import os
import random
from contextlib import ExitStack, suppress
from functools import partial

import pytest
from cluster import eventually
from valkey.exceptions import ResponseError

from kvpact import codes
from kvpact.backends.valkey import library
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.handover import take_slots
from kvpact.backends.valkey.keys import block_keys, write_key
from kvpact.backends.valkey.keys import slot_of_key as key_slot
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
SEEDS = int(os.environ.get("KVPACT_MIGRATION_SEEDS", "500"))


class Rig:
    """Three servers. Every read is checked against the latest write that was stored."""

    def __init__(self, store, stack, version):
        self.version = version
        self.servers, self.location = list(store), parse_location(store.url)
        self.names = {server: server.ask("CLUSTER", "MYID") for server in store}
        self.links = {s: stack.enter_context(Server(self.location, s.address)) for s in store}
        self.latest, self.stamp, self.runs = {}, 0, 0
        for server in store:
            server.ask("FUNCTION", "LOAD", library.LIBRARY)
        self.visit()

    def blocks(self, owner, count=1):
        """Keys in a hash slot that has not been used."""
        while True:
            self.runs += 1
            place = (self.runs * 5003 % 16384).to_bytes(4, "little")
            keys = block_keys([place + bytes([n]) for n in range(count)], placed=True)
            if self.owner(keys[0]) is owner:
                return keys

    def owner(self, key):
        def claimant():
            found = []
            for server in self.servers:
                with suppress(ResponseError):
                    server.ask("EXISTS", key + b"none")
                    found.append(server)
                if b"[%d->-" % key_slot(key) in server.ask("CLUSTER", "NODES"):
                    found.append(server)
            return len(found) == 1 and found

        return eventually(claimant)[0]

    def call(self, server, *words):
        return server.ask("FCALL", library.FUNCTION, 0, *words)

    def write(self, server, key):
        self.stamp += 1 << 20
        stamp = f"{self.stamp:016x}"
        try:
            server.ask("HSET", write_key(key, self.stamp), "slice", self.stamp)
        except ResponseError:
            return False
        if (code := self.call(server, "put", key, stamp, 1, "g")[0]) == codes.NODE_UNHEALTHY:
            self.visit(server)
            code = self.call(server, "put", key, stamp, 1, "g")[0]
        stored = code == codes.STORED
        self.call(server, "publish" if stored else "abort", key, stamp)
        if stored:
            self.latest[key] = self.stamp
        return stored

    def replace_and_evict(self, server, key):
        assert self.write(server, key)
        server.ask("DEL", key)

    def read(self, server, key):
        answer = self.call(server, "get", key, "")
        if answer[0] == codes.HIT:
            assert int(answer[1:], 16) == self.latest[key], "a replaced write was served"
        return answer[0] == codes.HIT

    def visit(self, *servers):
        """As an executor's follower does."""
        for server in servers or self.servers:
            take_slots(self.links[server], Retirements())

    def settled_read(self, server, key):
        self.visit()
        return self.read(server, key)

    def order(self, server, key, state, other=None):
        names = [self.names[other]] if other else []
        server.ask("CLUSTER", "SETSLOT", key_slot(key), state, *names)

    def deafen(self, server):
        """So that it hears of no new owner."""
        if self.version < 9:
            pytest.skip("this server cannot be made to drop all gossip")
        server.ask("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)

    def keys(self, server, key):
        return server.ask("CLUSTER", "GETKEYSINSLOT", key_slot(key), 1000)

    def send(self, source, target, keys, *options):
        def arrives(key):
            try:
                source.ask("MIGRATE", target.host, target.port, key, 0, 5000, "REPLACE", *options)
            except ResponseError as error:
                if "MOVED" not in str(error):
                    raise
                self.order(target, key, "IMPORTING", source)  # gossip has cleared the mark
                return False
            return True

        for key in keys:
            eventually(partial(arrives, key))

    def leave_copies(self, source, target, keys, *options, marked=True):
        self.order(target, keys[0], "IMPORTING", source)
        if marked:
            self.order(source, keys[0], "MIGRATING", target)
        self.send(source, target, keys, *options)
        for server in (target, source)[: 1 + marked]:
            self.order(server, keys[0], "STABLE")

    def send_back(self, holder, owner, key):
        """As `valkey-cli --cluster fix` does with keys that it finds on the wrong server."""
        self.order(holder, key, "IMPORTING", owner)
        self.send(holder, owner, self.keys(holder, key))
        self.order(holder, key, "STABLE")

    def move(self, source, target, key, tell_source=True, meanwhile=lambda: None):
        self.order(target, key, "IMPORTING", source)
        if tell_source:
            self.order(source, key, "MIGRATING", target)
        meanwhile()
        self.send(source, target, self.keys(source, key))
        self.order(target, key, "NODE", target)
        if tell_source:
            self.order(source, key, "NODE", target)
        self.agree(target, key)

    def export(self, source, target, key):
        slots = "SLOTSRANGE", key_slot(key), key_slot(key)
        source.ask("CLUSTER", "MIGRATESLOTS", *slots, "NODE", self.names[target])

    def wait_for(self, server, state):
        """Returns the name of the server's latest atomic migration."""
        latest = lambda: server.ask("CLUSTER", "GETSLOTMIGRATIONS")[:1]  # noqa: E731
        eventually(lambda: any(state in job for job in latest()))
        return latest()[0][1]

    def wait_until_no_migration_runs(self):
        def states():
            jobs = [job for s in self.servers for job in s.ask("CLUSTER", "GETSLOTMIGRATIONS")]
            return {job[job.index(b"state") + 1] for job in jobs}

        eventually(lambda: states() <= {b"success", b"failed", b"cancelled"})

    def agree(self, owner, key):
        """Waits for gossip. The next move would be undone if its target missed an epoch."""

        def view(server):
            nodes = server.ask("CLUSTER", "NODES").decode()
            epochs = sorted((words[0], words[6]) for words in map(str.split, nodes.splitlines()))
            owners = Topology.of_cluster(nodes, server.address).owners()
            return owners[key_slot(key)], *epochs

        def agreed():
            views = set(map(view, self.servers))
            return len(views) == 1 and views.pop()[0] == owner.address

        eventually(agreed)


@pytest.fixture
def rig(start, version):
    with ExitStack() as stack:
        store = start(3, "--cluster-ping-interval", "10", "--enable-debug-command", "yes")
        yield Rig(store, stack, version)


def test_a_migration_is_abandoned_while_others_finish_untold(rig):
    a, b, c = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key])
    rig.move(a, c, other, tell_source=False)
    rig.replace_and_evict(a, key)
    rig.move(a, b, key)
    assert rig.keys(b, key) == [key]
    assert not rig.settled_read(b, key)


@pytest.mark.parametrize("options", [(), ("COPY",)])
def test_keys_are_sent_unannounced_during_another_slots_move(rig, options):
    a, b, _ = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], *options, marked=False)
    rig.move(a, b, other)
    rig.replace_and_evict(a, key)
    rig.move(a, b, key)
    assert not rig.settled_read(b, key)


def test_an_old_copy_is_sent_back_to_its_owner(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key])
    assert rig.write(a, key)
    rig.send_back(b, a, key)
    assert not rig.settled_read(a, key)


@pytest.mark.parametrize("visited", [False, True])
def test_an_old_copy_reaches_the_target_after_its_own_write(rig, visited):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, c, [key], "COPY", marked=False)
    rig.move(a, b, key)
    if visited:
        rig.visit()
    assert rig.write(b, key)
    rig.send_back(c, b, key)
    assert not rig.settled_read(b, key)


@pytest.mark.parametrize("returns", [False, True])
def test_a_slot_is_written_on_a_detour_that_its_first_server_misses(rig, returns):
    a, b, c = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(c)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], marked=False)
    if returns:
        rig.call(a, "check")
    rig.move(a, c, key)
    rig.replace_and_evict(c, key)
    rig.move(c, b, key, tell_source=False)
    if returns:
        rig.move(b, a, key)
        rig.move(c, a, other)
    assert not rig.settled_read(a if returns else b, key)


def test_a_slot_is_written_on_a_round_trip_before_it_moves_to_its_old_copy(rig):
    a, b, c = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(c)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], marked=False)
    rig.call(a, "check")
    rig.move(a, c, key)
    rig.replace_and_evict(c, key)
    rig.move(c, a, key)
    rig.move(c, a, other)
    rig.call(a, "check")
    rig.move(a, b, key)
    assert not rig.settled_read(b, key)


@pytest.mark.parametrize("reset", [False, True])
def test_a_slot_is_written_on_a_round_trip_that_its_source_never_hears_of(rig, reset):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    for _ in range(2):
        rig.order(a, key, "STABLE")
    assert rig.write(a, key)
    if reset:  # so that the trip brings every count back to what it was
        a.ask("CONFIG", "RESETSTAT")
    rig.deafen(a)
    rig.order(b, key, "IMPORTING", a)
    rig.order(a, key, "MIGRATING", b)
    rig.order(b, key, "NODE", b)
    rig.replace_and_evict(b, key)
    rig.order(b, key, "NODE", a)
    rig.order(a, key, "STABLE")
    assert rig.keys(a, key) == [key]
    assert not rig.read(a, key)


def test_a_source_serves_nothing_of_a_slot_that_its_target_may_have_taken(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    a.ask("HSET", write_key(key, 1), "slice", 1)  # Valkey itself refuses only keys that it lacks
    rig.deafen(a)
    rig.order(b, key, "IMPORTING", a)
    rig.order(a, key, "MIGRATING", b)
    rig.order(b, key, "NODE", b)
    assert rig.write(b, key)
    assert rig.call(a, "put", key, f"{1:016x}", 1, "g")[0] == codes.NODE_UNHEALTHY


def test_resetting_the_statistics_hides_no_migration(rig):
    a, b, _ = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    assert rig.write(a, other)
    rig.move(a, b, other)
    assert rig.write(a, key)
    a.ask("CONFIG", "RESETSTAT")
    rig.leave_copies(a, b, [key])  # after which every count is what it was
    rig.replace_and_evict(a, key)
    rig.move(a, b, key)
    assert not rig.settled_read(b, key)


def test_a_failover_in_mid_migration_brings_nothing_back(rig):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], "COPY")
    c.ask("CLUSTER", "FLUSHSLOTS")
    c.ask("CLUSTER", "REPLICATE", rig.names[a])
    eventually(lambda: rig.keys(c, key))
    with pytest.raises(ResponseError, match="replica"):
        rig.write(a, key)
    rig.order(b, key, "IMPORTING", a)
    rig.order(a, key, "MIGRATING", b)
    c.ask("CLUSTER", "FAILOVER", "TAKEOVER")
    eventually(lambda: b"role:slave" in a.ask("INFO", "replication"))
    rig.move(c, b, key)
    for server in (a, c):
        with pytest.raises(ServerError, match="replica"):
            rig.visit(server)
    assert key in rig.keys(b, key)
    assert not rig.read(b, key)


def test_a_cancelled_export_costs_no_block_while_its_target_is_silent(rig):
    a, b, _ = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    assert rig.write(a, key)
    b.pause()
    rig.export(a, b, key)
    assert not rig.write(a, key)
    assert rig.write(a, other) and rig.read(a, other)
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    assert rig.read(a, key) and rig.write(a, key)
    b.resume()
    rig.visit()
    assert rig.read(a, key) and rig.read(a, other)


@pytest.mark.parametrize("restarted", [False, True])
def test_one_server_serves_a_slot_whose_export_failed_only_on_its_source(rig, restarted):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.deafen(a)
    rig.export(a, b, key)
    rig.wait_for(b, b"success")
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    if restarted:  # as far as the library can tell: a real restart would end its deafness
        a.ask("CONFIG", "SET", "cluster-slot-migration-log-max-len", 0)
        eventually(lambda: not a.ask("CLUSTER", "GETSLOTMIGRATIONS"))
        a.ask("FUNCTION", "LOAD", "REPLACE", library.LIBRARY)
    for server in (a, b, a, b, c):
        rig.visit(server)
        rig.write(server, key)
        assert not (rig.read(a, key) & rig.read(b, key))
    assert rig.read(b, key)


def test_one_server_serves_a_slot_whose_target_may_still_take_over(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    b.ask("DEBUG", "SLOTMIGRATION", "PREVENT-FAILOVER", 1)
    rig.export(a, b, key)
    rig.wait_for(b, b"failover-granted")
    b.pause()
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    assert rig.write(a, key)
    b.resume()
    b.ask("DEBUG", "SLOTMIGRATION", "PREVENT-FAILOVER", 0)
    rig.wait_until_no_migration_runs()
    for server in (b, a) * 2:
        rig.visit(server)
        assert not (rig.read(a, key) & rig.read(b, key))
    owner = rig.owner(key)
    assert rig.write(owner, key) and rig.read(owner, key)


@pytest.mark.parametrize("outranks", [False, True])
def test_a_slot_is_taken_by_hand_with_no_mark_on_its_owner(rig, outranks):
    a, _, c = rig.servers
    owner, taker = (a, c) if outranks else (c, a)
    (key,) = rig.blocks(owner)
    assert rig.write(owner, key)
    for server in rig.servers:
        rig.deafen(server)
    rig.order(taker, key, "NODE", taker)
    for server in (taker, owner) * 2:
        assert rig.write(server, key) == (server is c)
        assert rig.read(c, key) and not rig.read(a, key)


def test_of_two_servers_that_take_a_slot_at_once_only_one_gets_it(rig):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    for server in rig.servers:
        rig.deafen(server)
    rig.order(a, key, "MIGRATING", b)
    for server in (b, c):
        rig.order(server, key, "NODE", server)
    _, epoch, (ticket, (slot,)) = rig.call(b, "wanted")
    rig.order(c, key, "MIGRATING", a)
    assert not any(rig.call(server, "yield", epoch, ticket, slot)[0] for server in (a, c))
    rig.order(c, key, "STABLE")
    assert rig.write(c, key)
    rig.call(b, "take", ticket, slot)
    assert not rig.write(b, key)


def test_a_silent_server_that_may_hold_a_slot_keeps_others_from_it(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    a.pause()
    rig.order(b, key, "NODE", b)
    assert not rig.write(b, key)
    a.kill()
    eventually(lambda: rig.write(b, key))


def test_a_slot_that_its_holder_yields_waits_for_no_third_server(rig):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.move(a, b, key)
    c.pause()
    rig.visit(b)
    assert rig.read(b, key)


@pytest.mark.parametrize("onward", [False, True])
def test_a_slot_that_leaves_again_before_it_is_taken_keeps_its_blocks(rig, onward):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.move(a, b, key)
    _, epoch, (ticket, (slot,)) = rig.call(b, "wanted")
    ((_, legacy),) = rig.call(a, "yield", epoch, ticket, slot)[1]
    rig.move(b, last := c if onward else a, key)
    rig.call(b, "take", ticket, b"%d %b" % (slot, legacy))
    assert rig.settled_read(last, key)


def test_taking_slots_touches_none_of_their_keys(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.move(a, b, key)
    assert rig.settled_read(b, key)
    assert b.calls("hset") == 0


def test_a_copy_does_not_bring_a_withdrawn_write_back(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], "COPY")
    rig.call(a, "drop", key, f"{rig.stamp:016x}")
    rig.send_back(b, a, key)
    assert not rig.settled_read(a, key)


@pytest.mark.parametrize("steps", [("publish", "drop"), ("drop", "publish")])
def test_a_write_that_is_withdrawn_while_its_slot_moves_is_never_served(rig, steps):
    a, b, _ = rig.servers
    (key,), stamp = rig.blocks(a), f"{1:016x}"
    a.ask("HSET", write_key(key, 1), "slice", 1)
    assert rig.call(a, "put", key, stamp, 1, "g")[0] == codes.STORED
    rig.move(a, b, key, meanwhile=lambda: [rig.call(a, step, key, stamp) for step in steps])
    rig.latest[key] = 1
    assert not rig.settled_read(b, key)
    rig.call(b, "publish", key, stamp)  # from a rank that is late
    assert not rig.read(b, key)


def test_a_reset_that_other_calls_hide_hides_no_migration(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    a.ask("FUNCTION", "LOAD", "#!lua name=other\nredis.register_function('other', function() end)")
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], "COPY", marked=False)
    before = a.calls("fcall")
    a.ask("CONFIG", "RESETSTAT")
    for _ in range(before):
        a.ask("FCALL", "other", 0)
    rig.replace_and_evict(a, key)
    rig.send_back(b, a, key)
    assert not rig.settled_read(a, key)


@pytest.mark.parametrize("winner", ["target", "source", "third"])
def test_an_export_is_cancelled_after_its_target_has_taken_over(rig, winner):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.deafen(a)
    rig.export(a, b, key)
    rig.wait_for(b, b"success")
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    rig.replace_and_evict(b, key)
    if winner == "third":
        eventually(lambda: b.ask("CLUSTER", "SLOTS") == c.ask("CLUSTER", "SLOTS"))
        rig.order(c, key, "IMPORTING", b)
        for server in (c, b):
            rig.order(server, key, "NODE", c)
    assert rig.keys(a, key) == [key]
    rig.visit()
    assert not rig.read(a, key) and not rig.write(a, key)

    owner = {"target": b, "source": a, "third": c}[winner]
    if owner is a:
        rig.order(b, key, "NODE", a)
    else:
        a.ask("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -1)
        rig.agree(owner, key)
    assert not rig.settled_read(owner, key)
    assert rig.write(owner, key) and rig.read(owner, key)


class Scenario:
    """Random steps on one hash slot, with other slots moving to blur the servers' counts."""

    def __init__(self, rig, seed):
        self.rig, self.rng = rig, random.Random(seed)
        self.owner = self.rng.choice(rig.servers)
        self.keys = rig.blocks(self.owner, 3)
        self.inherited_hits = 0  # on another server than took the write
        self.writers = {}  # by key

    def run(self):
        """Most runs leave copies early, since a replaced write can come back only from those."""
        steps = {self.write: 6, self.move: 6, self.send_back: 2, self.abandon: 1, self.visit: 1}
        steps |= {self.look: 1, self.read: 1, self.move_other: 1}
        steps |= {self.reset_statistics: 0.3}
        if self.rig.version >= 9:
            steps |= {self.move_atomically: 0.2, self.cancel_export: 0.2}
        attention = self.rng.choice([0, 0, 0.5, 1])  # how often executors come by between steps
        self.rig.visit()
        for key in self.keys:
            self.write(key)
        chosen = self.rng.choices([*steps], [*steps.values()], k=self.rng.randint(2, 9))
        for step in (self.abandon, *chosen):
            step()
            if self.rng.random() < attention:
                self.rig.visit()
                self.read()
        self.rig.visit()
        self.read()
        assert all(self.rig.write(self.owner, key) for key in self.keys)
        assert all(self.rig.read(self.owner, key) for key in self.keys)

    def other(self):
        return self.rng.choice([s for s in self.rig.servers if s is not self.owner])

    def write(self, first_key=None):
        key = first_key or self.rng.choice(self.keys)
        if self.rig.write(self.owner, key):
            self.writers[key] = self.owner
            if not first_key and self.rng.random() < 0.7:
                self.owner.ask("DEL", key)  # evicted

    def read(self):
        for key in self.keys:
            if self.rig.read(self.owner, key):
                self.inherited_hits += self.writers[key] is not self.owner

    def visit(self):
        self.rig.visit(self.rng.choice(self.rig.servers))

    def look(self):
        self.rig.call(self.rng.choice(self.rig.servers), "check")

    def move(self):
        target, told = self.other(), self.rng.random() < 0.7
        meanwhile = self.rng.choice([self.look, self.write, self.visit, lambda: None])
        self.rig.move(self.owner, target, self.keys[0], told, meanwhile)
        self.owner = target

    def move_atomically(self):
        target = self.other()
        if not self.rig.keys(target, self.keys[0]):
            self.rig.export(self.owner, target, self.keys[0])
            self.rig.agree(target, self.keys[0])
            self.rig.wait_until_no_migration_runs()
            self.owner = target

    def cancel_export(self):
        target = self.other()
        if not self.rig.keys(target, self.keys[0]):
            target.pause()
            self.rig.export(self.owner, target, self.keys[0])
            self.rng.choice([self.write, self.read, lambda: None])()
            self.owner.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
            target.resume()
            self.rig.wait_until_no_migration_runs()

    def abandon(self):
        keys = self.rng.sample(self.keys, self.rng.randint(2, 3))
        held = [key for key in keys if key in self.rig.keys(self.owner, key)]
        options, marked = self.rng.choice([(), ("COPY",)]), self.rng.random() < 0.5
        target = self.other()
        if held:
            self.rig.leave_copies(self.owner, target, held, *options, marked=marked)

    def send_back(self):
        self.rig.send_back(self.other(), self.owner, self.keys[0])

    def move_other(self):
        source, target = self.rng.sample(self.rig.servers, 2)
        self.rig.move(source, target, *self.rig.blocks(source), self.rng.random() < 0.5)

    def reset_statistics(self):
        self.rng.choice(self.rig.servers).ask("CONFIG", "RESETSTAT")


@pytest.mark.timeout(600)  # it runs a fixed number of steps, and judges no time
def test_no_sequence_of_migrations_brings_a_replaced_write_back(rig):
    inherited_hits = 0
    for seed in range(SEEDS):
        print("seed", seed)
        scenario = Scenario(rig, seed)
        scenario.run()
        inherited_hits += scenario.inherited_hits
    assert inherited_hits > SEEDS / 10


def test_a_cancel_that_comes_too_late_loses_no_stored_write(rig):
    a, b, _ = rig.servers
    earlier, awaiting, later = rig.blocks(a, 3)
    assert rig.write(a, earlier)
    a.ask("HSET", write_key(awaiting, 1), "slice", 1)
    assert rig.call(a, "put", awaiting, f"{1:016x}", 1, "g")[0] == codes.STORED
    rig.latest[awaiting] = 1
    rig.deafen(a)
    rig.export(a, b, earlier)
    rig.wait_for(b, b"success")
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    rig.call(a, "publish", awaiting, f"{1:016x}")
    stored = rig.write(a, later)
    assert rig.settled_read(b, earlier) and rig.read(b, awaiting)
    assert rig.read(b, later) == stored
