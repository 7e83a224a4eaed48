"""Migrations that go wrong in any order.

The tests play the executors' part themselves, so they decide what each server gets to see.
"""

import os
import random
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial

import pytest
from cluster import eventually
from valkey.exceptions import ResponseError

from kvpact.backends.valkey import library, log
from kvpact.backends.valkey.jobs import ELSEWHERE, MOVED
from kvpact.backends.valkey.keys import block_keys
from kvpact.backends.valkey.keys import slot_of_key as key_slot
from kvpact.backends.valkey.topology import Topology
from kvpact.protocol import codes
from kvpact.protocol.revocations import withdrawal
from tests.valkey.steps import call, complete, replicated, step

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
SEEDS = int(os.environ.get("KVPACT_MIGRATION_SEEDS", "500"))


class Rig:
    """Three servers. Every read is checked against all the writes that were stored."""

    def __init__(self, store, version):
        self.version, self.servers = version, list(store)
        self.names = {server: server.ask("CLUSTER", "MYID") for server in store}
        self.stored, self.stamp, self.runs = defaultdict(list), 0, 0
        for server in store:
            server.connect()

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

    def write(self, server, key):
        """A new write, after the server has evicted any that it had. Returns its stamp, or 0."""
        self.stamp += 1 << 20
        try:
            server.ask("DEL", key)
            code = complete(server, key, self.stamp)
        except ResponseError:
            return 0
        if code != codes.STORED:
            step(server, "abort", key, self.stamp)
            return 0
        self.stored[key].append(self.stamp)
        assert step(server, "publish", key, self.stamp)[0] != MOVED
        return self.stamp

    def write_and_evict(self, server, key):
        assert self.write(server, key)
        server.ask("DEL", key)

    def read(self, server, key):
        """The stamp of the write that a key which is not exact gives, or 0."""
        found = {}
        for wanted in (0, *self.stored[key]):
            code, found[wanted], where = step(server, "get", key, wanted)
            if code in (codes.HIT, ELSEWHERE):
                assert found[wanted] in ([wanted] if wanted else self.stored[key])
                assert server.ask("HGET", where, "slice") == b"%d" % found[wanted]
        assert found[found[0]] == found[0], "its exact key misses"
        return found[0]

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
    store = start(3, "--cluster-ping-interval", "10", "--enable-debug-command", "yes")
    return Rig(store, version)


def test_a_migration_is_abandoned_while_others_finish_untold(rig):
    a, b, c = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    first = rig.write(a, key)
    rig.leave_copies(a, b, [key])
    rig.move(a, c, other, tell_source=False)
    rig.write_and_evict(a, key)
    rig.move(a, b, key)
    assert rig.read(b, key) == first > 0


@pytest.mark.parametrize("options", [(), ("COPY",)])
@pytest.mark.parametrize("reset", [False, True])
def test_keys_are_sent_unannounced_during_another_slots_move(rig, options, reset):
    a, b, _ = rig.servers
    (key,), (other,) = rig.blocks(a), rig.blocks(a)
    first = rig.write(a, key)
    if reset:
        a.ask("CONFIG", "RESETSTAT")
    rig.leave_copies(a, b, [key], *options, marked=False)
    rig.move(a, b, other)
    rig.write_and_evict(a, key)
    rig.move(a, b, key)
    assert rig.read(b, key) == first > 0


@pytest.mark.parametrize("moves", [False, True])
def test_an_old_copy_is_sent_back_over_its_owners_own_write(rig, moves):
    a, b, c = rig.servers
    (key,), owner = rig.blocks(a), b if moves else a
    first = rig.write(a, key)
    rig.leave_copies(a, c, [key], "COPY", marked=False)
    if moves:
        rig.move(a, b, key)
    assert rig.write(owner, key)
    rig.send_back(c, owner, key)
    assert rig.read(owner, key) == first > 0


@pytest.mark.parametrize("way", [(2, 1), (2, 1, 0), (2, 0, 1)], ids=str)
def test_a_slot_is_written_on_a_detour_before_it_meets_its_old_copy(rig, way):
    source, b, c = rig.servers
    (key,) = rig.blocks(source)
    first = rig.write(source, key)
    rig.leave_copies(source, b, [key], marked=False)
    for target in (rig.servers[index] for index in way):
        rig.move(source, target, key, tell_source=source is not c)
        if (source := target) is c:
            rig.write_and_evict(c, key)
    assert rig.read(source, key) == first > 0


def test_a_slot_is_written_on_a_round_trip_that_its_source_never_hears_of(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    first = rig.write(a, key)
    rig.deafen(a)
    rig.order(b, key, "IMPORTING", a)
    rig.order(a, key, "MIGRATING", b)
    rig.order(b, key, "NODE", b)
    second = rig.write(b, key)
    assert (rig.read(a, key), rig.read(b, key)) == (first, second)
    b.ask("DEL", key)
    rig.order(b, key, "NODE", a)
    rig.order(a, key, "STABLE")
    assert second > rig.read(a, key) == first > 0


def test_a_failover_in_mid_migration_keeps_the_block(rig):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    assert rig.write(a, key)
    rig.leave_copies(a, b, [key], "COPY")
    c.ask("CLUSTER", "FLUSHSLOTS")
    c.ask("CLUSTER", "REPLICATE", rig.names[a])
    eventually(lambda: rig.keys(c, key))
    second = rig.write(a, key)
    replicated(c, a)
    rig.order(b, key, "IMPORTING", a)
    rig.order(a, key, "MIGRATING", b)
    c.ask("CLUSTER", "FAILOVER", "TAKEOVER")
    eventually(lambda: b"role:slave" in a.ask("INFO", "replication"))
    rig.move(c, b, key)
    assert rig.read(b, key) == second > 0


def test_a_cancelled_export_costs_no_block_while_its_target_is_silent(rig):
    a, b, _ = rig.servers
    (key, meanwhile), (other,) = rig.blocks(a, 2), rig.blocks(a)
    assert rig.write(a, key)
    b.pause()
    rig.export(a, b, key)
    assert rig.write(a, meanwhile) and rig.write(a, other) and rig.read(a, other)
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    assert rig.read(a, key) and rig.write(a, other)
    eventually(lambda: rig.write(a, key), 4)
    b.resume()
    assert rig.read(a, key) and rig.read(a, meanwhile) and rig.read(a, other)


def test_an_export_is_cancelled_while_its_target_may_still_take_over(rig):
    a, b, _ = rig.servers
    key, later = rig.blocks(a, 2)
    first = rig.write(a, key)
    b.ask("DEBUG", "SLOTMIGRATION", "PREVENT-FAILOVER", 1)
    rig.export(a, b, key)
    rig.wait_for(b, b"failover-granted")
    b.pause()
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    stored = rig.write(a, later)
    b.resume()
    b.ask("DEBUG", "SLOTMIGRATION", "PREVENT-FAILOVER", 0)
    rig.wait_until_no_migration_runs()
    owner = rig.owner(key)
    assert rig.read(owner, key) == first > 0
    assert rig.read(owner, later) == stored
    assert eventually(lambda: rig.write(owner, later), 4) == rig.read(owner, later)


@pytest.mark.parametrize("outranks", [False, True])
def test_two_servers_that_own_a_slot_each_serve_their_own_write(rig, outranks):
    a, _, c = rig.servers
    owner, taker = (a, c) if outranks else (c, a)
    (key,) = rig.blocks(owner)
    first = rig.write(owner, key)
    for server in rig.servers:
        rig.deafen(server)
    rig.order(taker, key, "NODE", taker)
    assert rig.write(taker, key) == rig.read(taker, key) > rig.read(owner, key) == first > 0


@pytest.mark.parametrize("silent", ["source", "third"])
def test_a_slot_that_has_moved_waits_for_no_other_server(rig, silent):
    a, b, c = rig.servers
    (key,) = rig.blocks(a)
    first = rig.write(a, key)
    rig.move(a, b, key)
    (a if silent == "source" else c).pause()
    assert rig.read(b, key) == first > 0
    assert b.calls("hset") == 0
    assert rig.write(b, key)


def withdraw(rig, stamp):
    for server in rig.servers:
        call(server, "revoke", log.with_sums([withdrawal(stamp, 1)]))


def test_a_copy_does_not_bring_a_withdrawn_write_back(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    stamp = rig.write(a, key)
    rig.leave_copies(a, b, [key], "COPY")
    withdraw(rig, stamp)
    assert not rig.read(a, key)
    rig.send_back(b, a, key)
    assert rig.keys(a, key) == [key]
    assert not rig.read(a, key)


def test_a_write_that_is_withdrawn_while_its_slot_moves_is_never_served(rig):
    a, b, _ = rig.servers
    (key,) = rig.blocks(a)
    assert complete(a, key, 1) == codes.STORED
    rig.stored[key].append(1)
    rig.move(a, b, key, meanwhile=lambda: (step(a, "publish", key, 1), withdraw(rig, 1)))
    step(b, "publish", key, 1)  # from a rank that is late
    assert not rig.read(b, key)
    assert step(b, "get", key, 1)[0] == codes.ABSENT


def cancel_too_late(rig, key):
    """The second server takes the key's slot over, and the first does not hear of it."""
    a, b, _ = rig.servers
    rig.deafen(a)
    rig.export(a, b, key)
    rig.wait_for(b, b"success")
    a.ask("CLUSTER", "CANCELSLOTMIGRATIONS")


@pytest.mark.parametrize("winner", ["target", "source", "third"])
def test_an_export_is_cancelled_after_its_target_has_taken_over(rig, winner):
    a, b, c = rig.servers
    key, kept = rig.blocks(a, 2)
    first = rig.write(a, key)
    assert rig.write(a, kept)
    cancel_too_late(rig, key)
    rig.write_and_evict(b, key)
    assert rig.read(a, key) == first > 0
    if winner == "third":
        eventually(lambda: b.ask("CLUSTER", "SLOTS") == c.ask("CLUSTER", "SLOTS"))
        rig.order(c, key, "IMPORTING", b)
        rig.send(b, c, [kept])
        for server in (c, b):
            rig.order(server, key, "NODE", c)
    owner = {"target": b, "source": a, "third": c}[winner]
    if owner is a:
        b.ask("DEL", kept)  # Valkey lets no slot go that has keys
        rig.order(b, key, "NODE", a)
    else:
        a.ask("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -1)
        rig.agree(owner, key)
    assert rig.read(owner, key) == (first if owner is a else 0)
    assert rig.read(owner, kept)
    if owner is a:  # it is still deaf, so for all it knows Valkey will drop what it takes
        time.sleep(4)
        assert not rig.write(a, key) and rig.read(a, kept)
        rig.order(c, key, "NODE", a)
        a.ask("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -1)
        a.ask("DEBUG", "CLUSTERLINK", "KILL", "TO", rig.names[b])  # or it pings again after 15 s
    assert eventually(lambda: rig.write(owner, key), 4) == rig.read(owner, key)


@pytest.mark.parametrize("target_is_silent", [False, True])
def test_a_cancel_that_comes_too_late_loses_no_stored_write(rig, target_is_silent):
    a, b, _ = rig.servers
    earlier, awaiting, later = rig.blocks(a, 3)
    assert rig.write(a, earlier)
    assert complete(a, awaiting, 1) == codes.STORED
    rig.stored[awaiting].append(1)
    cancel_too_late(rig, earlier)
    if target_is_silent:
        b.pause()
    is_turned_away = step(a, "publish", awaiting, 1)[0] == MOVED
    stored = rig.write(a, later)
    b.resume()
    if is_turned_away:  # so an executor takes it to the slot's new owner
        step(b, "publish", awaiting, 1)
    assert rig.read(b, earlier) and rig.read(b, awaiting)
    assert rig.read(b, later) == stored


def test_a_source_that_hears_no_gossip_for_seconds_after_a_late_cancel_loses_no_write(rig):
    source, target, _ = rig.servers
    cancel_too_late(rig, key := rig.blocks(source)[0])
    for _ in range(50):
        assert rig.write(source, key) == rig.read(target, key)
        time.sleep(0.1)
    assert rig.write(source, *rig.blocks(source))  # its other slots go on
    source.ask("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -1)
    rig.agree(target, key)
    assert rig.write(target, key) == rig.read(target, key) > 0


def test_the_log_of_ended_migrations_is_not_read_at_each_call(rig):
    a, b, _ = rig.servers
    rig.export(a, b, *rig.blocks(a))
    rig.wait_for(a, b"success")
    before = a.calls("cluster|getslotmigrations")
    assert all(rig.write(a, key) for key in rig.blocks(a, 50))
    assert a.calls("cluster|getslotmigrations") - before <= 1


class Scenario:
    """Random steps on one hash slot, while other slots move too."""

    def __init__(self, rig, seed):
        self.rig, self.rng = rig, random.Random(seed)
        self.owner = self.rng.choice(rig.servers)
        self.keys = rig.blocks(self.owner, 3)
        self.inherited_hits = 0  # on another server than took the write
        self.outdated_hits = 0  # of a write that is not the key's latest
        self.writers = {}  # by stamp
        self.written = set()  # the keys that the present step has evicted or written

    def run(self):
        """Most runs leave copies early, since an earlier write can come back only from those."""
        steps = {self.write: 6, self.move: 6, self.send_back: 2, self.abandon: 1}
        steps |= {self.forget: 1, self.move_other: 1}
        if self.rig.version >= 9:
            steps |= {self.move_atomically: 0.2, self.cancel_export: 0.2}
        for key in self.keys:
            self.write(key)
        chosen = self.rng.choices([*steps], [*steps.values()], k=self.rng.randint(2, 9))
        for each in (self.abandon, *chosen):
            before = self.read()
            self.written.clear()
            each()
            after = self.read()
            for key in set(self.keys) - self.written if each != self.abandon else ():
                is_overwritten = each == self.send_back and after[key]
                assert is_overwritten or before[key] in (0, after[key]), "a block was lost"
        for key in self.keys:  # which waits after a cancelled export
            eventually(partial(self.rig.write, self.owner, key), 4)
        assert all(self.rig.read(self.owner, key) for key in self.keys)

    def other(self):
        return self.rng.choice([s for s in self.rig.servers if s is not self.owner])

    def write(self, first_key=None):
        key = first_key or self.rng.choice(self.keys)
        self.written.add(key)
        if stamp := self.rig.write(self.owner, key):
            self.writers[stamp] = self.owner
            if not first_key and self.rng.random() < 0.7:
                self.owner.ask("DEL", key)  # evicted

    def read(self):
        stamps = {key: self.rig.read(self.owner, key) for key in self.keys}
        assert {key for key in stamps if stamps[key]} == {
            *self.rig.keys(self.owner, self.keys[0])
        }.intersection(self.keys)
        for key in filter(stamps.get, stamps):
            self.inherited_hits += self.writers[stamps[key]] is not self.owner
            self.outdated_hits += stamps[key] != self.rig.stored[key][-1]
        return stamps

    def forget(self):
        self.rng.choice(self.rig.servers).ask("FUNCTION", "LOAD", "REPLACE", library.LIBRARY)

    def move(self):
        target, told = self.other(), self.rng.random() < 0.7
        meanwhile = self.rng.choice([self.forget, self.write, lambda: None])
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


@pytest.mark.timeout(600)  # it runs a fixed number of steps, and judges no time
def test_no_sequence_of_migrations_loses_a_block_or_gives_an_exact_key_another_write(rig):
    inherited_hits = outdated_hits = 0
    for seed in range(SEEDS):
        print("seed", seed)
        scenario = Scenario(rig, seed)
        scenario.run()
        inherited_hits += scenario.inherited_hits
        outdated_hits += scenario.outdated_hits
    assert min(inherited_hits, outdated_hits) > SEEDS / 10
