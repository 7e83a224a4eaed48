"""Open bugs and limits with Valkey as the store. See docs/known-issues.md."""

import subprocess

import pytest
from cluster import eventually
from open_bugs import open_bug, promised
from parallel.stalls import STALL_S
from retention.prompts import Prompt, replica_of

from kvpact import Reason
from tests.known_bugs.test_under_load import bench
from tests.valkey.conftest import binary, start, version  # noqa: F401
from tests.valkey.steps import count_hits, restart, wait_until_well
from tests.valkey.test_expiry import move_ends
from tests.valkey.test_retirements import retire_old
from tests.valkey.test_upgrade import (
    PLAIN,
    Running,
    leave_replaced_write_behind,
    restored,  # noqa: F401
    served,
)

# ruff: noqa: F811
pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(16)]


@open_bug("K6")
def test_a_retirement_outlasts_every_server_and_machine_that_knew_it(cluster, start):
    store = (server,) = start()
    retire_old(store)
    server.kill()
    server.start()
    replica = cluster.replica(ranks=1, store=store.url, generation="old")
    promised(replica.run("offload", KEYS[:1], [0]).reasons == (Reason.RETIRED,))


@open_bug("K15", strict=False)
def test_a_full_server_evicts_no_new_block(cluster, start):
    store = start(capacity=32 << 20)
    replica = cluster.replica(ranks=1, store=store.url, slice_bytes=64 << 10)
    for turn in range(100):
        earlier, later = ([b"%d %d %b" % (turn, n, key) for key in KEYS] for n in range(2))
        for keys in (earlier, later):
            replica.run("offload", keys, [0] * len(keys))
        promised(all(replica.run("lookup", earlier).ok))


@open_bug("K15")
def test_a_chain_that_is_larger_than_the_server_keeps_its_head(cluster, start, stalls):
    replica = cluster.replica(ranks=1, store=start(capacity=16 << 20).url, slice_bytes=64 << 10)
    keys = replica.run("match", hashes := [b"%d" % n for n in range(768)]).keys
    with stalls.watch() as calls:
        for at in range(0, len(keys), 16):
            replica.run("offload", keys[at : at + 16], [0] * 16)
    promised(replica.run("match", hashes).leading_hits > 64)
    calls.skip_if_stalled(STALL_S)  # offloads that failed have evicted nothing


@open_bug("K208", strict=False)
def test_under_overload_completions_come_within_2_s_of_a_fault(binary):
    options = "--store-nodes 3 --ranks 2 --slice-bytes 64KiB --node-mbit 40 --rate 300 --seconds 8"
    late = bench(options, "--valkey", binary, "--faults", "4 kill node:2")["checks"]["late"]
    promised(late["violations"] == 0, late)


@open_bug("K358")
def test_plain_keys_outlast_the_upgrade_of_a_server_that_has_restarted(restored):
    old = Running(restored("0.7"), "0.7")
    stamp = old.write(PLAIN[0])
    old.server.ask("SAVE")
    restart(old.server)
    old.server.connect()
    promised(served(old.server, PLAIN[0]) == stamp)


@open_bug("K164")
def test_one_dead_server_of_two_does_not_stop_the_other(cluster, start, stalls):
    kept, dead = store = start(2, "--cluster-node-timeout", 60_000)  # so that no stall fails it
    replica = cluster.replica(ranks=1, store=store.url)
    stalls.ok(replica.run, "offload", KEYS, [0] * len(KEYS))
    dead.kill()
    kept.ask("CONFIG", "SET", "cluster-node-timeout", 1000)
    eventually(lambda: b"cluster_state:fail" in kept.ask("CLUSTER", "INFO"))
    promised(any(replica.run("lookup", KEYS).ok))


@open_bug("K1263")
def test_a_replaced_write_of_0_7_that_an_earlier_release_has_put_in_service_is_hidden(restored):
    target, move, stamp = leave_replaced_write_behind(restored)
    move.by_key()
    target.connect()
    promised(served(target, PLAIN[0]) != stamp)


@open_bug("K1263")
def test_a_restored_write_of_0_10_that_was_never_read_does_not_outlive_its_expiry(cluster, start):
    store = (server,) = start()
    prompt = Prompt(replica := replica_of(cluster, store=store.url), expire_s=600)
    for _, key in store.held():
        server.ask("HDEL", key, "ends", "born")
        server.ask("HSET", key, "expires", "")
        dump = server.ask("DUMP", key)
        server.ask("PEXPIREAT", key, 1)  # its time has come
        server.ask("RESTORE", key, 600_000, dump)
    promised(not count_hits(replica, prompt.keys))


WRONG_DATE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += AHEAD_S;
    return failed;
}

int gettimeofday(struct timeval *restrict date, void *restrict zone) {
    int failed = syscall(SYS_gettimeofday, date, zone);
    date->tv_sec += AHEAD_S;
    return failed;
}
"""


def wrong_date(folder, ahead_s):
    """A library to preload."""
    build = f"cc -shared -fPIC -DAHEAD_S={ahead_s} -x c - -o".split()
    subprocess.run([*build, library := folder / "date.so"], input=WRONG_DATE, text=True, check=True)
    return str(library)


@open_bug("K1360")
def test_a_paused_machine_with_a_reader_and_one_of_three_servers_serves_nothing_late(
    cluster, start, monkeypatch, tmp_path
):
    """The write was made an hour ago, and its server and the reader have stood still since."""
    prompt = Prompt(replica_of(cluster, store=(store := start(3)).url), expire_s=600)
    move_ends(store, -3600)
    monkeypatch.setenv("LD_PRELOAD", wrong_date(tmp_path, -3600), prepend=":")
    promised(not count_hits(replica_of(cluster, store=store.url), prompt.keys))


@open_bug("K1363")
def test_one_of_three_servers_whose_date_is_ahead_fails_no_offload(
    cluster, start, stalls, tmp_path
):
    store = start(3)
    store[0].env["LD_PRELOAD"] = wrong_date(tmp_path, 5)
    restart(store[0])
    wait_until_well(store)
    replica = cluster.replica(ranks=1, store=store.url)
    with stalls.watch() as call:
        done = replica.run("offload", KEYS, [0] * len(KEYS), expire_s=600)
    promised(Reason.CLOCK not in done.reasons)
    call.expect(all(done.ok), done)
