"""An address that leads to server A, then B, then A again. A has missed B's writes."""

import os
import signal
import time
from itertools import product

import pytest
from cluster import eventually
from proxy import Proxy
from valkey import ResponseError, Valkey

from kvpact import codes
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.backends.valkey.library import FUNCTION, LIBRARY
from kvpact.backends.valkey.link import UNHEARD_S
from kvpact.backends.valkey.topology import Topology
from kvpact.backends.valkey.visits import MAX_VISITS, Visits
from kvpact.harness.cluster import LocalStore
from kvpact.notes import cache_path
from kvpact.wire.address import split_address

on_servers = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(24)]


def write(replica, label):
    replica.fill(0, label)
    eventually(lambda: all(replica.run("offload", KEYS, [0] * len(KEYS)).ok), 10)
    assert found(replica, label) == {label}


def found(replica, *labels):
    """Whose bytes the keys have, or None for those that are absent, once the store answers."""

    def attempt():
        reasons = replica.run("reload", KEYS, range(1, 1 + len(KEYS))).reasons
        return reasons if set(reasons) <= {None, "absent"} else None

    return {
        None if reason else next(label for label in labels if replica.holds(slot, label))
        for slot, reason in enumerate(eventually(attempt, 10), 1)
    }


class Address:
    """Swaps two servers' ports, so that the first one's address leads to the other."""

    def __init__(self, cluster, first, second):
        self._ports = [split_address(a)[1] for a in (first.address, second.address)]
        self._spare = split_address(cluster.address())[1]

    def move(self):
        own, other = self._ports
        with Valkey(port=own) as leaving, Valkey(port=other) as coming:
            coming.ping()
            leaving.config_set("port", self._spare)
            coming.config_set("port", own)
            leaving.config_set("port", other)
            leaving.client_kill_filter(_type="normal")


def forget_on_this_machine():
    """As if the next replica or executor ran on another."""
    time.sleep(0.2)  # for a note that is being written
    for note in cache_path("met-on-valkey").parent.glob("met-on-valkey-*"):
        note.unlink()


def restart_executors(replica):
    for executor in replica.ranks:
        old = executor.stats().executor_pid
        os.kill(old, signal.SIGKILL)
        eventually(lambda e=executor, old=old: e.stats().executor_pid not in (old, 0, None))
    replica.wait_ready()


class TestOnServers:
    pytestmark = on_servers

    def test_one_executor_that_saw_the_move_protects_every_later_reader(self, cluster, start):
        store = start()
        address, options = Address(cluster, store[0], start()[0]), {"store": store.url, "slots": 32}
        replica = cluster.replica(ranks=1, **options)
        write(replica, "replaced")
        address.move()
        write(replica, "newer")
        address.move()
        assert found(replica, "replaced") == {None}
        replica.close()
        forget_on_this_machine()
        later = cluster.replica(ranks=1, **options)
        assert found(later, "replaced") == {None}
        write(later, "again")

    def test_a_rank_remembers_the_move_when_its_executor_dies(self, cluster, start):
        store = start()
        address = Address(cluster, store[0], start()[0])
        replica = cluster.replica(ranks=1, store=store.url, slots=32)
        write(replica, "replaced")
        address.move()
        write(replica, "newer")
        os.kill(replica.ranks[0].stats().executor_pid, signal.SIGSTOP)
        address.move()
        forget_on_this_machine()
        restart_executors(replica)
        assert found(replica, "replaced") == {None}

    def test_a_machine_remembers_the_move_when_its_ranks_are_gone(self, cluster, start):
        store = start()
        address, options = Address(cluster, store[0], start()[0]), {"store": store.url, "slots": 32}
        for label in ("replaced", "newer"):
            write(replica := cluster.replica(ranks=1, **options), label)
            replica.close()
            address.move()
        replica = cluster.replica(ranks=1, **options)
        assert found(replica, "replaced") == {None}
        write(replica, "again")
        assert found(cluster.replica(ranks=1, **options), "again") == {"again"}

    def test_it_remembers_that_a_seed_led_to_another_cluster(self, cluster, start):
        first, second = start(2), start(2)
        seed = cluster.enter_context(Proxy(first[0].address))
        options = {"ranks": 1, "store": f"valkey://{seed.address}", "slots": 32}
        for store, label in ((first, "replaced"), (second, "newer")):
            seed.target = store[0].address
            write(replica := cluster.replica(**options), label)
            replica.close()
        seed.target = first[0].address
        assert found(cluster.replica(**options), "replaced") == {None}

    def test_a_cluster_remembers_the_move_when_every_rank_is_gone(self, cluster, start, binary):
        store = start(3)
        twins = cluster.enter_context(LocalStore())  # the first server's twin has its cluster name
        twins.add_valkey(str(binary), [server.address for server in store])
        twin = twins.add_node("64MiB", "--cluster-node-timeout", 600_000)
        twins.start()
        address, options = Address(cluster, store[0], twin), {"store": store.url, "slots": 32}
        replica = cluster.replica(ranks=1, **options)
        write(replica, "replaced")
        address.move()
        write(replica, "newer")
        replica.close()
        address.move()
        forget_on_this_machine()
        assert found(cluster.replica(ranks=1, **options), "replaced", "newer") == {None, "newer"}

    def test_a_replica_leaves_a_server_that_only_its_old_links_lead_to(self, cluster, start):
        proxy = cluster.enter_context(Proxy(start()[0].address))
        options = {"ranks": 1, "store": f"valkey://{proxy.address}", "slots": 32}
        replica = cluster.replica(**options)
        write(replica, "replaced")
        proxy.target = start()[0].address
        write(cluster.replica(**options), "newer")
        eventually(lambda: found(replica, "replaced", "newer") != {"replaced"}, 10)

    def test_a_server_is_not_used_while_all_its_witnesses_are_silent(self, start):
        server, *witnesses = start(3)
        server.connect()
        witnesses[0].pause()
        server.connect()
        witnesses[1].pause()
        with pytest.raises(ServerError, match="vouch"):
            server.connect()

    def test_any_member_can_testify(self, start):
        server, *witnesses = start(4)
        server.connect()
        name = server.ask("CLUSTER", "MYID")
        for witness in witnesses:
            assert witness.ask("FCALL", FUNCTION, 0, "witness", name, "another") >= 0
        for witness in witnesses[:2]:
            witness.pause()
        assert server.connect().replaced_s

    def test_a_clock_that_steps_back_hides_no_report(self, start):
        (server,) = start()
        clock = b"{tonumber(call('GET', 'clock')), 0}"
        server.ask("FUNCTION", "LOAD", LIBRARY.replace(b"call('TIME')", clock))
        for now_s, report, emptied in [(2000, (), 0), (1000, (5,), 1), (1001, (5000,), 0)]:
            server.ask("SET", "clock", now_s)
            assert server.ask("FCALL", FUNCTION, 0, "check", *report) == emptied

    @pytest.mark.parametrize("reporter", ["wall", "machine"])
    def test_a_step_that_the_server_cannot_see_hides_no_report(self, start, reporter):
        """1,000 s pass, and its clock shows 1. The report is of 500 s ago."""
        (server,) = start()
        clock = b"{tonumber(call('GET', 'clock')), 0}"
        server.ask("FUNCTION", "LOAD", LIBRARY.replace(b"call('TIME')", clock))
        server.ask("SET", "clock", 2000)
        server.ask("FCALL", FUNCTION, 0, "check", "", "wall", 2_000_000, "machine", 7000)
        server.ask("SET", "clock", 2001)
        clocks = {
            "wall": ("wall", 3_000_000, "a new machine", 5),
            "machine": ("wall", 2_001_000, "machine", 1_007_000),
        }
        for emptied in (1, 0):
            assert server.ask("FCALL", FUNCTION, 0, "check", 500_000, *clocks[reporter]) == emptied

    def test_an_executor_dates_an_era_by_its_own_clocks(self, cluster, start):
        store = start()
        still = LIBRARY.replace(b"call('TIME')", b"{2000, 0}")
        store[0].ask("FUNCTION", "LOAD", still)
        address = Address(cluster, store[0], start()[0])
        replica = cluster.replica(ranks=1, store=store.url, slots=32)
        write(replica, "replaced")
        address.move()
        write(replica, "newer")
        address.move()
        assert found(replica, "replaced") == {None}

    @pytest.mark.parametrize("servers", [1, 2])
    @pytest.mark.parametrize("sign", ["seen", "hidden by a reset", "a file"])
    def test_a_reset_hides_no_restore(self, cluster, start, servers, sign):
        store = start(servers)
        replica = cluster.replica(ranks=1, store=store.url, slots=32)
        write(replica, "replaced")
        if sign == "a file":  # `DUMP` itself would be a sign, so the keys are copied elsewhere
            (reader,) = start()
            for server, key in store.held():
                reader.ask("HSET", key, *server.ask("HGETALL", key))
                server.ask("SAVE")
        copies = [
            (server, key, (reader if sign == "a file" else server).ask("DUMP", key))
            for server, key in store.held()
        ]
        for server in store if sign == "hidden by a reset" else ():
            server.ask("CONFIG", "RESETSTAT")
        write(replica, "newer")
        os.kill(executor := replica.ranks[0].stats().executor_pid, signal.SIGSTOP)
        for server, key, copy in copies:
            server.ask("RESTORE", key, 0, copy, "REPLACE")
        for server in store:
            server.ask("CONFIG", "RESETSTAT")
        os.kill(executor, signal.SIGCONT)
        assert found(replica, "replaced", "newer") == {None}

    @pytest.mark.parametrize("servers", [1, 2])
    @pytest.mark.parametrize("backup", ["SAVE", "BGSAVE", "append-only file"])
    def test_a_backup_that_is_migrated_in_brings_nothing_back(
        self, cluster, start, backup, servers
    ):
        store = start(servers, "--appendonly", "no" if backup.isupper() else "yes")
        replica = cluster.replica(ranks=1, store=store.url, slots=32)
        write(replica, "replaced")
        (spare,), copies = start(), []
        for server, key in store.held():  # `DUMP` on the server itself would be a sign
            spare.ask("HSET", key, *server.ask("HGETALL", key))
            copies.append((server, key, spare.ask("DUMP", key)))
        for server in store if backup.isupper() else ():
            server.ask(backup)
        write(replica, "newer")
        for server, key, copy in copies:
            server.ask("RESTORE-ASKING", key, 0, copy, "REPLACE")
        assert found(replica, "replaced", "newer") == {None}

    def test_a_reset_after_a_backup_costs_no_placed_key(self, cluster, start):
        store = (server,) = start()
        replica = cluster.replica(ranks=1, store=store.url)
        server.ask("SAVE")
        assert replica.run("offload", replica.run("match", [b"a"]).keys, [0]).ok == (True,)
        for _ in range(2):
            server.ask("CONFIG", "RESETSTAT")
            assert replica.run("match", [b"a"]).leading_hits == 1

    @pytest.mark.parametrize("reader", ["new", "idle", "unwarned"])
    def test_a_slot_is_taken_from_a_failed_server_and_handed_back(self, cluster, start, reader):
        *others, failed = store = start(3, "--cluster-node-timeout", 1000)
        taker, options = others[0], {"ranks": 1, "store": store.url, "slots": 32}
        for server in store if reader == "unwarned" else ():  # as if its follower were too slow
            server.ask(
                "FUNCTION", "LOAD", LIBRARY.replace(b"if ago_ms >= 0 then", b"if false then")
            )
        first = cluster.replica(**options)
        write(first, "replaced")
        keys = failed.ask("KEYS", "*")
        slots = {failed.ask("CLUSTER", "KEYSLOT", key) for key in keys}
        names = {server: server.ask("CLUSTER", "MYID") for server in store}
        executor = first.ranks[0].stats().executor_pid
        os.kill(executor, signal.SIGSTOP)  # so that its link to the server outlasts the pause
        cluster.callback(os.kill, executor, signal.SIGCONT)
        failed.pause()
        for server in others:
            eventually(lambda s=server: b"master,fail " in s.ask("CLUSTER", "NODES"))

        def give(owner):
            for server, slot in product(others, slots):
                server.ask("CLUSTER", "SETSLOT", slot, "NODE", names[owner])

        give(taker)
        write(second := cluster.replica(**options), "newer")
        second.close()
        for key in keys:
            taker.ask("DEL", key)
        give(failed)
        failed.resume()
        for server in store:
            eventually(lambda s=server: b"fail" not in s.ask("CLUSTER", "NODES"))
            eventually(lambda s=server: b"cluster_state:ok" in s.ask("CLUSTER", "INFO"))
        if reader == "new":
            assert found(cluster.replica(**options), "replaced", "newer") == {None, "newer"}
        elif reader == "idle":
            os.kill(executor, signal.SIGCONT)
            eventually(lambda: failed.ask("FCALL", FUNCTION, 0, "get", key, "")[0] != codes.HIT)
            assert found(first, "replaced", "newer") == {None, "newer"}
        else:
            os.kill(executor, signal.SIGCONT)
            time.sleep(UNHEARD_S)
            assert found(first, "replaced", "newer") == {None, "newer"}

    @pytest.mark.parametrize("servers", [1, 2])
    def test_keys_that_are_restored_by_hand_bring_nothing_back(self, cluster, start, servers):
        store = start(servers)
        replica = cluster.replica(ranks=1, store=store.url, slots=32)
        write(replica, "replaced")
        copies = [(server, key, server.ask("DUMP", key)) for server, key in store.held()]
        write(replica, "newer")
        for server, key, copy in copies:
            with pytest.raises(ResponseError, match="BUSYKEY"):
                server.ask("RESTORE", key, 0, copy)
        assert found(replica, "replaced", "newer") == {"newer"}
        for server, key, copy in copies:
            server.ask("RESTORE", key, 0, copy, "REPLACE")
        assert found(replica, "replaced", "newer") == {None}
        write(replica, "again")

    @pytest.mark.parametrize("servers", [1, 2])
    def test_a_late_report_of_a_restart_loses_no_newer_block(self, cluster, start, servers):
        store = start(servers)
        late = cluster.replica(ranks=1, store=store.url, slots=32)
        write(late, "before")
        os.kill(late.ranks[0].stats().executor_pid, signal.SIGSTOP)
        store[0].kill()
        store[0].start()
        early = cluster.replica(ranks=1, store=store.url, slots=32)
        write(early, "after")
        os.kill(late.ranks[0].stats().executor_pid, signal.SIGCONT)
        assert found(late, "after") == {"after"}
        restart_executors(late)
        assert found(late, "after") == found(early, "after") == {"after"}


def member(myself, **slots):
    return Topology((), myself=myself, slots=slots)


def test_only_another_holder_of_the_same_slots_counts_as_a_replacement():
    visits = Visits(memoryview(bytearray(64 << 10)))
    visits.begin("a1", member("a", a=0b01, b=0b10), 1.0)
    visits.begin("b1", member("b", a=0b01, b=0b10), 2.0)
    assert visits.replaced_s("a1", member("a", a=0b01, b=0b10)) is None
    assert visits.replaced_s("a1", member("a", a=0b11, b=0b00)) is None  # a resharding
    assert visits.replaced_s("a1", member("a", a=0b11)) is None  # and then a removal
    assert visits.replaced_s("a2", member("a", a=0b01, b=0b10)) == 1.0
    visits.begin("x1", member("x", x=0b10, y=0b01), 3.0)  # of another cluster
    assert visits.replaced_s("a1", member("a", a=0b01, b=0b10)) is None
    assert visits.replaced_s("b1", member("b", a=0b01, b=0b10)) == 3.0


@pytest.mark.parametrize("torn", [0, 1])
def test_the_notes_survive_a_torn_copy_and_any_number_of_scattered_servers(torn):
    notes = memoryview(bytearray(64 << 10))
    visits = Visits(notes)
    for n in range(MAX_VISITS + 5 if torn else 30):
        slots = 1 | (0 if torn else int.from_bytes(os.urandom(HASH_SLOTS // 8)))
        visits.begin(os.urandom(20).hex(), member(f"{n:040}", **{f"{n:040}": slots}), float(n))
    notes[torn * (32 << 10) + 20] ^= 0xFF
    assert Visits(notes).replaced_s("new", member("new", new=1)) == n
