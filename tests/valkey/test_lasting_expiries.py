"""K860: an earlier expiry is confirmed only once no crash or failover would undo it."""

import time
from pathlib import Path

import pytest
from cluster import eventually
from retention.prompts import Prompt, replica_of

from kvpact import Reason
from kvpact.backends.valkey.lasting import make_expiries_lasting, make_lasting
from kvpact.executor.transfer.nodes import MAX_FLYING
from tests.valkey.steps import AT_ONCE, replicated, restart
from tests.valkey.test_saved_log import link_to

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.mark.parametrize("appends", ["no", "yes"])
def test_it_outlasts_a_crash_on_a_new_machine(cluster, start, monkeypatch, tmp_path, appends):
    store = (server,) = start(1, "--appendonly", appends)
    replica = replica_of(cluster, store=store.url, machines=2)
    prompt, untouched = (Prompt(replica, expire_s=86_400) for _ in range(2))
    server.ask("SAVE")
    assert all(prompt.offload(expire_s=0).ok)
    server.kill()
    replica.close()
    restart(server)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "new"))
    prompt.replica = untouched.replica = replica_of(cluster, store=store.url)
    assert (prompt.hits(), untouched.hits()) == (0, 4)


def is_refused(prompt):
    """Also when it is repeated, and finds nothing left to change. A rank that comes to the server
    after its peer has failed sees only that peer's abort."""

    def reasons():
        calls = prompt.replica.submit("offload", prompt.keys, range(4), expire_s=300)
        return {why for rank in calls for why in rank.result(20).reasons}

    return all(reasons() - {Reason.CANCELLED} == {Reason.NODE_UNHEALTHY} for _ in range(2))


def test_it_is_not_confirmed_until_the_append_only_file_is_synced(cluster, start):
    store = (server,) = start(1, "--appendonly", "yes", "--appendfsync", "no")
    prompt = Prompt(replica_of(cluster, store=store.url))
    assert is_refused(prompt)
    Prompt(prompt.replica, expire_s=300)
    server.ask("CONFIG", "SET", "appendfsync", "everysec")
    eventually(lambda: all(prompt.offload(expire_s=300).ok), 20)


def test_it_is_not_confirmed_until_the_servers_replica_has_it(cluster, start):
    store, (follower,) = start(1, *AT_ONCE), start()
    follower.ask("REPLICAOF", store[0].host, store[0].port)
    prompt = Prompt(replica_of(cluster, store=store.url))
    replicated(follower, store[0])
    follower.pause()
    assert is_refused(prompt)
    Prompt(prompt.replica, expire_s=300)
    follower.resume()
    eventually(lambda: all(prompt.offload(expire_s=300).ok))


def test_a_repeat_is_confirmed_once_a_slow_snapshot_has_ended(cluster, start):
    store = (server,) = start()
    prompt = Prompt(replica_of(cluster, store=store.url), 6)
    server.ask("SAVE")
    server.ask("CONFIG", "SET", "rdb-key-save-delay", 900_000)
    assert set(prompt.offload(expire_s=300).reasons) == {Reason.NODE_UNHEALTHY}
    server.ask("CONFIG", "SET", "rdb-key-save-delay", 0, "save", "1 0")
    eventually(lambda: all(prompt.offload(expire_s=300).ok), 30)


def test_only_a_change_on_a_server_that_has_a_snapshot_makes_it_write_one(cluster, start):
    store = (server,) = start()
    prompt = Prompt(replica_of(cluster, store=store.url))
    assert all(prompt.offload(expire_s=300).ok)
    server.ask("SAVE")
    assert all(prompt.offload(expire_s=300).ok) and Prompt(prompt.replica, expire_s=60).hits()
    assert not server.calls("bgsave")


@pytest.mark.parametrize("wait", [make_lasting, make_expiries_lasting])
def test_the_sync_that_is_due_every_second_is_awaited_whatever_waitaof_says(start, wait):
    """K917."""
    (server,) = start(1, "--appendonly", "yes")

    def syncs():
        """The thread that does them falls asleep after each."""
        states = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")]
        (state,) = [each for each in states if "bio_aof" in each]
        return int(state.partition("\nvoluntary_ctxt_switches:")[2].split()[0])

    with link_to(server) as link:
        pid = link.info("server")["process_id"]
        before = syncs()
        link.write_something()
        eventually(lambda: syncs() > before)
        time.sleep(0.1)
        before = syncs()
        wait(link)
        eventually(lambda: syncs() > before, 0.4)


@pytest.mark.cores(2)  # a burst of calls must be worked off before any has stood still for too long
def test_calls_that_await_a_sync_hold_up_no_others_and_share_one_poll(cluster, start):
    """K923."""
    store = (server,) = start(1, "--appendonly", "yes")
    prompt = Prompt(replica := replica_of(cluster, store=store.url))
    keys = [b"chat %d" % n for n in range(3 * MAX_FLYING)]
    for at in range(0, len(keys), 16):
        assert all(replica.run("offload", keys[at : at + 16], range(16)).ok)
    before = server.calls("fcall")
    calls = [replica.submit("offload", [key], [0], expire_s=300) for key in keys]
    assert prompt.match().leading_hits == 4
    assert {why for call in calls for rank in call for why in rank.result(20).reasons} == {None}
    assert server.calls("fcall") - before < 30 * len(keys)
