"""K835, K868: an earlier expiry reaches every write of a block, wherever it lies."""

import random
import time

import pytest
from cluster import eventually
from retention.prompts import Prompt, replica_of, run

from kvpact import Reason, Verdict
from kvpact.backends.valkey import log
from kvpact.backends.valkey.keys import key_in_slot
from kvpact.backends.valkey.library import LIBRARY
from kvpact.backends.valkey.link import LONGEST_WAIT_S
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.protocol import codes
from kvpact.protocol.debts import Debt
from kvpact.protocol.expiries import Outlasting, expiries
from tests.valkey.steps import call, is_block, migrate, only_block, publish, restart, step
from tests.valkey.test_resharding import Move

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


def count_hits(replica, keys):
    def answered():
        done = replica.run("lookup", keys)
        return set(done.reasons) <= {None, Reason.ABSENT} and done

    return sum(eventually(answered).ok)


def log_length(server):
    return call(server, "read_log", "", 0)[0]


def hidden_chat(replica, store, name=b"chat", tenant=None, **terms):
    """Stores it behind a fork point, which is then evicted. Returns its hashes and exact key."""
    prompt, before = b"before " + name, set(store.held())
    run(replica, "offload", run(replica, "match", [prompt], tenant=tenant).keys, [0], **terms)
    for other in b"first", b"second":
        run(replica, "match", [prompt, other], tenant=tenant)
    ((server, key),) = [each for each in set(store.held()) - before if is_block(each[1])]
    keys = run(replica, "match", [prompt, name], tenant=tenant).keys[1:]
    done = run(replica, "offload", keys, [0], **terms)
    assert done.verdicts == (Verdict.STORED,) and count_hits(replica, keys)
    server.ask("DEL", key)
    return [prompt, name], done.exact_keys


def store_anew(replica, hashes, tenant=None, **terms):
    done = run(
        replica, "offload", run(replica, "match", hashes, tenant=tenant).keys, [0, 0], **terms
    )
    assert set(done.verdicts) == {Verdict.STORED}, done.reasons


@pytest.mark.parametrize("event", ["none", "restart", "restore", "migration"])
def test_it_reaches_a_write_behind_a_forgotten_fork_point(cluster, start, event):
    store = start(3 if event == "migration" else 1)
    replica = replica_of(cluster, store=store.url)
    chats = [hidden_chat(replica, store, b"%d" % n) for n in range(6)]
    dumps = [(key, 0, server.ask("DUMP", key)) for server, key in store.held()]
    if event == "restore":
        store[0].ask("FLUSHALL")
    Prompt(replica, 1, expire_s=300)  # so the servers have read their keys
    chats += [hidden_chat(replica, store, b"later %d" % n) for n in range(2)]
    if event == "restart":
        store[0].ask("SAVE")
        restart(store[0])
    elif event == "migration":
        migrate(store[2], store[0], store)
        # Each rank has an executor of its own, which learns the new owners by itself.
        eventually(lambda: all(len(rank.stats().nodes) == 2 for rank in replica.ranks))
    for dump in dumps * (event == "restore"):
        store[0].ask("RESTORE", *dump)
    *keys, untouched = [key for _, (key,) in chats]
    assert count_hits(replica, keys) == len(keys)
    eventually(lambda: all(set(rank.stats().nodes.values()) == {1} for rank in replica.ranks))
    for hashes, _ in chats[:-1]:
        store_anew(replica, hashes, expire_s=1)
    time.sleep(1)
    assert (count_hits(replica, keys), count_hits(replica, [untouched])) == (0, 1)


@pytest.mark.parametrize("is_counted_first", [False, True])
def test_a_replica_knows_at_once_of_another_ones_longer_life(cluster, start, is_counted_first):
    store = start()
    first, second = (replica_of(cluster, store=store.url) for _ in range(2))
    if is_counted_first:
        Prompt(second, 1, tenant="acme", expire_s=1)
    hashes, keys = hidden_chat(first, store, tenant="acme")
    store_anew(second, hashes, tenant="acme", expire_s=1)
    time.sleep(1)
    assert not count_hits(first, keys)


@pytest.mark.parametrize("kind", ["offload", "lookup"])
def test_it_reaches_a_server_that_was_away_though_the_replica_has_ended(
    cluster, start, monkeypatch, tmp_path, kind
):
    replica = replica_of(cluster, store=(store := start(3)).url)
    *prompts, untouched = [Prompt(replica, 1, number) for number in range(13)]
    store[1].pause()
    ended, slots = [], [[0]] * (kind == "offload")
    for prompt in prompts:
        found = prompt.match()
        (why,) = run(replica, kind, found.keys, *slots, expire_s=1).reasons
        assert why is Reason.NODE_UNHEALTHY or not found.leading_hits
        ended += [prompt] * (why in (None, Reason.ABSENT))
    replica.close()
    store[1].resume()
    time.sleep(1)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "new"))
    replica = replica_of(cluster, store=store.url)
    assert ended and not count_hits(replica, [each.stored.exact_keys[0] for each in ended])
    assert count_hits(replica, untouched.stored.exact_keys)
    again = run(replica, "offload", ended[0].keys, [0])
    assert again.verdicts == (Verdict.STORED,) and count_hits(replica, again.exact_keys)


def test_an_earlier_expiry_is_not_confirmed_past_a_paused_server(cluster, start):
    replica = replica_of(cluster, store=(store := start(3)).url)
    prompts = [Prompt(replica, 1, number) for number in range(24)]
    store[1].pause()
    ended = [p for p in prompts if p.offload(p.match().keys, expire_s=1).ok == (True,)]
    store[1].resume()
    ended[-1].wait_out(1)
    assert not count_hits(replica, [prompt.stored.exact_keys[0] for prompt in ended])


def test_a_tenant_with_one_expiry_needs_no_other_server(cluster, start):
    replica = replica_of(cluster, store=(store := start(3)).url)
    Prompt(replica, 1, tenant="other")
    prompts = [Prompt(replica, 1, number, tenant="acme", expire_s=300) for number in range(12)]
    store[1].kill()
    entries = log_length(store[0])
    reachable = [prompt for prompt in prompts if prompt.match().leading_hits]
    assert reachable and all(all(prompt.offload(expire_s=300).ok) for prompt in reachable)
    assert log_length(store[0]) == entries


def test_a_server_with_many_keys_reads_them_in_turns(cluster, start):
    store = (server,) = start()
    hashes, keys = hidden_chat(replica := replica_of(cluster, store=store.url), store)
    fill = "for n = 1, 20000 do redis.call('HSET', ('kvpact:{%032x}:'):format(n), 'b00', '') end"
    server.ask("EVAL", fill, 0)
    scans = server.calls("scan")
    store_anew(replica, hashes, expire_s=0)
    assert not count_hits(replica, keys)
    eventually(lambda: server.calls("scan") >= scans + 5)


def test_abandoned_requests_do_not_pile_up_at_a_server_that_keeps_reading(cluster, start):
    """As a large one does throughout a reshard."""
    store = (server,) = start()
    server.ask("FUNCTION", "LOAD", LIBRARY.replace(b"return current and slots", b"return nil"))
    replica = replica_of(cluster, store=store.url, machines=1)
    for _ in range(8):
        Prompt(replica, 1, expire_s=300)
    began_s, calls = time.monotonic(), server.calls("client|no-touch")
    time.sleep(0.5)
    requests = (server.calls("client|no-touch") - calls) / 2
    assert 0 < requests < 2 * (time.monotonic() - began_s) / LONGEST_WAIT_S


@pytest.mark.parametrize(("called_in_s", "code"), [(-60, codes.HIT), (60, codes.ABSENT)])
def test_a_debt_spares_a_later_write_of_0_10(start, called_in_s, code):
    """K883."""
    (server,), key = start(), key_in_slot(0, b"0" * 32)
    server.connect()
    publish(server, key, 1)
    server.ask("HDEL", key, "born")
    debt = Debt(bytes(8), time.time() + called_in_s, 0)
    call(server, "revoke", log.with_sums([debt.entry(b"", 0)]))
    assert step(server, "get", key)[0] == code


def test_it_reaches_a_write_that_is_on_its_way_to_a_server_with_no_hash_slot(cluster, start):
    store = start(3, "--cluster-allow-replica-migration", "no")
    migrate(store[2], store[0], store)
    hashes, keys = hidden_chat(replica := replica_of(cluster, store=store.url), store)
    move = Move(store, *only_block(store))
    move.target = store[2]
    move.begin()
    move.carry()
    store_anew(replica, hashes, expire_s=0)
    move.finish()
    assert not count_hits(replica, keys)


def test_a_server_is_not_brought_again_what_it_has_saved_itself(start):
    """Each executor would read the whole log every few seconds, for as long as it grows."""
    store = (server,) = start()
    server.connect()
    with Server(parse_location(store.url), server.address) as link:
        log.catch_up(link)
        log.bring(link, [Debt(bytes(8), 1, 1).entry(b"", 0)])
        log.save(link)
        server.ask("CONFIG", "SET", "slowlog-log-slower-than", 0)
        server.ask("SLOWLOG", "RESET")
        log.catch_up(link)
    words = {word for _, _, _, command, *_ in server.ask("SLOWLOG", "GET", -1) for word in command}
    assert b"log_state" in words and not words & {b"WITHCODE", b"revoke"}


def test_each_stamp_has_the_earliest_of_its_times(start):
    (server,), rng, earliest_s = start(), random.Random(0), {}
    server.connect()
    stamps, now_s = range(65_400, 65_700), time.time()
    for stamp in stamps:
        publish(server, key_in_slot(0, b"%032x" % stamp), stamp)
    for _ in range(20):
        some, at_s = rng.sample(stamps, 20), now_s + rng.choice((-1, 1, 1)) * rng.randint(600, 900)
        call(server, "revoke", log.with_sums(expiries(map(Outlasting, some), at_s)))
        earliest_s |= {stamp: min(at_s, earliest_s.get(stamp, at_s)) for stamp in some}
    for stamp in stamps:
        code = step(server, "get", key_in_slot(0, b"%032x" % stamp))[0]
        assert code == (codes.ABSENT if earliest_s.get(stamp, now_s) < now_s else codes.HIT)


def test_a_long_prompt_with_an_earlier_time_costs_the_server_no_more_to_read(start):
    """K849."""
    (server,), keys = start(), [key_in_slot(0, b"%032x" % n) for n in range(4096)]
    server.connect()
    for stamp, key in enumerate(keys, 1):
        server.ask("HSET", key, "stamp", f"{stamp:016x}", "generation", "g")

    def spent_s():
        lines = server.ask("INFO", "cpu").decode().splitlines()
        return sum(float(line.partition(":")[2]) for line in lines if "_main_thread:" in line)

    def reading_s():
        before_s = spent_s()
        assert set(call(server, "get", b" ".join(keys), "")[: len(keys)]) == {codes.HIT}
        return spent_s() - before_s

    plain_s, writes = reading_s(), map(Outlasting, range(1, len(keys) + 1))
    call(server, "revoke", log.with_sums(expiries(writes, time.time() + 3600)))
    assert reading_s() < 5 * plain_s + 0.05
