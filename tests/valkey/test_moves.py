"""An address, a hash slot or a key that goes away and comes back.

Each block here has two stored writes, which never meet. An exact key gives its own or a miss, and
the write that the server in use has is not lost.
"""

import os
import shutil
import time
from itertools import product

import pytest
from cluster import eventually, kill_paused_executor, pause_executor, resume_executor
from proxy import Proxy
from valkey import ResponseError, Valkey

from kvpact.harness.cluster import LocalStore
from kvpact.net.address import split_address
from kvpact.timing import RECOVERY_S
from tests.valkey.steps import (
    KEYS,
    evict,
    fail,
    found,
    name,
    new_keys,
    restart,
    wait_until_well,
    write,
)

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.fixture
def join(cluster):
    return lambda address, **more: cluster.replica(1, 64, store=f"valkey://{address}", **more)


def assert_has_only_the_first(replica, first, second):
    assert found(replica, second) == {None}
    assert found(replica, [*first, *KEYS], "first") == {"first"}
    write(replica, "again", new_keys("again"))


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
    shutil.rmtree(os.environ["XDG_CACHE_HOME"], ignore_errors=True)


def restart_executors(replica):
    for executor in replica.ranks:
        old = executor.stats().executor_pid
        kill_paused_executor(old)
        eventually(lambda e=executor, old=old: e.stats().executor_pid not in (old, 0, None))
    replica.wait_ready()


@pytest.mark.parametrize("reader", ["saw the move", "has a new executor", "saw nothing"])
def test_a_lone_servers_own_address_returns(cluster, start, join, reader):
    (server,) = start()
    address, replica = Address(cluster, server, start()[0]), join(server.address)
    first = write(replica, "first")
    if reader == "saw nothing":
        replica.close()
    address.move()
    second = write(
        replica := join(server.address) if reader == "saw nothing" else replica, "second"
    )
    if reader == "saw nothing":
        replica.close()
    elif reader == "has a new executor":
        pause_executor(replica.ranks[0].stats().executor_pid)
    address.move()
    forget_on_this_machine()
    if reader == "has a new executor":
        restart_executors(replica)
    assert_has_only_the_first(
        join(server.address) if reader == "saw nothing" else replica, first, second
    )


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("both_in_use", [False, True])
def test_a_proxy_leads_to_another_store_and_back(cluster, start, join, servers, both_in_use):
    stores = start(servers), start(servers)
    proxy, exact_keys = cluster.enter_context(Proxy(stores[0][0].address)), []
    for store, label in zip(stores, ("first", "second"), strict=True):
        if both_in_use:  # as a balancer's other clients see it
            join(cluster.enter_context(Proxy(store[0].address)).address)
        proxy.target = store[0].address
        exact_keys.append(write(replica := join(proxy.address), label))
        replica.close()
    proxy.target = stores[0][0].address
    forget_on_this_machine()
    assert_has_only_the_first(join(proxy.address), *exact_keys)


def test_a_twin_stands_in_for_a_member_of_a_cluster(cluster, start, join, binary):
    store = start(3)
    twins = cluster.enter_context(LocalStore())  # the first server's twin has its cluster name
    twins.add_valkey(str(binary), [server.address for server in store])
    twin = twins.add_node("64MiB", "--cluster-node-timeout", 600_000)
    twins.start()
    address, replica = Address(cluster, store[0], twin), join(store[0].address)
    first = write(replica, "first")
    address.move()
    replica.fill(0, "second")

    def store_again():
        done = replica.run("offload", KEYS, [0] * len(KEYS), if_absent=True)
        return all(done.ok) and set(done.exact_keys) - set(first)

    second = list(eventually(store_again, 10))
    replica.close()
    address.move()
    assert_has_only_the_first(join(store[0].address), first, second)


def test_a_replica_leaves_a_server_that_only_its_old_links_lead_to(cluster, start, join):
    proxy = cluster.enter_context(Proxy(start()[0].address))
    first = write(replica := join(proxy.address), "first")
    proxy.target = start()[0].address
    second = write(join(proxy.address), "second")
    eventually(lambda: found(replica, second, "second") == {"second"}, 10)
    assert found(replica, first) == {None}


def test_a_server_is_used_while_all_other_members_are_silent(start):
    server, *others = start(3)
    for other in others:
        other.pause()
    assert server.connect().topology.ranges


def test_plain_keys_behind_a_proxy_outlast_a_time_without_replicas(cluster, start, join):
    address = cluster.enter_context(Proxy(start()[0].address)).address
    exact_keys = write(replica := join(address), "kept")
    replica.close()
    time.sleep(RECOVERY_S + 2)
    assert found(join(address), [*KEYS, *exact_keys], "kept") == {"kept"}


def test_a_server_that_restarts_behind_a_proxy_is_used_in_time(cluster, start, join):
    (server,) = start()
    address = cluster.enter_context(Proxy(server.address)).address
    write(replica := join(address), "lost")
    restart(server)
    join(address, ready=False).ranks[0].wait_ready(RECOVERY_S)
    write(replica, "new")


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("command", ["RESTORE", "RESTORE-ASKING"])
@pytest.mark.parametrize("backup", ["DUMP", "SAVE", "BGSAVE", "append-only file"])
def test_keys_are_restored_by_hand(start, join, servers, command, backup):
    store = start(servers, "--appendonly", "no" if backup.isupper() else "yes")
    first = write(replica := join(store[0].address), "first")
    copies = [(server, key, server.ask("DUMP", key)) for server, key in store.held()]
    for server in store if "SAVE" in backup else ():
        server.ask(backup)
    evict(store)
    second = write(replica, "second")
    for server, key, copy in copies:
        with pytest.raises(ResponseError, match="BUSYKEY"):
            server.ask(command, key, 0, copy)
    assert found(replica, second, "second") == {"second"}
    for server, key, copy in copies:
        server.ask(command, key, 0, copy, "REPLACE")
        server.ask("CONFIG", "RESETSTAT")
    assert_has_only_the_first(replica, first, second)


@pytest.mark.parametrize("reader", ["new", "idle"])
def test_a_slot_is_taken_from_a_failed_server_and_handed_back(cluster, start, join, reader):
    *others, failed = store = start(3, "--cluster-node-timeout", 1000)
    taker, idle = others[0], join(store[0].address)
    first = write(idle, "first")
    slots = {failed.ask("CLUSTER", "KEYSLOT", key) for key in failed.ask("KEYS", "*")}
    names = {server: name(server) for server in store}
    executor = idle.ranks[0].stats().executor_pid
    pause_executor(executor)  # so that its link to the server outlasts the pause
    cluster.callback(resume_executor, executor)
    fail([failed], others)

    def give(owner):
        for server, slot in product(others, slots):
            server.ask("CLUSTER", "SETSLOT", slot, "NODE", names[owner])

    give(taker)
    before, writer = set(taker.ask("KEYS", "*")), join(taker.address)
    writer.fill(0, "second")
    done = writer.run("offload", KEYS, [0] * len(KEYS), if_absent=True)
    second = list(set(done.exact_keys) - set(first))
    assert all(done.ok) and len(second) == len(slots)
    writer.close()
    for key in set(taker.ask("KEYS", "*")) - before:
        taker.ask("DEL", key)
    give(failed)
    failed.resume()
    wait_until_well(store)
    resume_executor(executor)
    assert_has_only_the_first(idle if reader == "idle" else join(taker.address), first, second)


@pytest.mark.parametrize("servers", [1, 2])
def test_a_rank_that_hears_late_of_a_restart_costs_no_newer_block(start, join, servers):
    store = start(servers)
    write(late := join(store[0].address), "before")
    pause_executor(late.ranks[0].stats().executor_pid)
    restart(store[0])
    after = write(early := join(store[0].address), "after", new_keys("after"))
    resume_executor(late.ranks[0].stats().executor_pid)
    assert found(late, after, "after") == {"after"}
    restart_executors(late)
    assert found(late, after, "after") == found(early, after, "after") == {"after"}
