"""The library obeys the entries by which release 0.11 gave stored writes an earlier time."""

import random
import time

import pytest

from kvpact.backends.valkey import log
from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.keys.identity import tenant_id
from kvpact.migrations.valkey.shortening import closing_of
from kvpact.protocol import codes
from tests.valkey.entries import blanket, debt, enter, expiries
from tests.valkey.steps import call, publish, step

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
ACME = tenant_id("acme")


@pytest.mark.parametrize(("called_in_s", "code"), [(-60, codes.HIT), (60, codes.ABSENT)])
def test_a_debt_spares_a_later_write_of_0_10(start, called_in_s, code):
    """K883."""
    (server,), key = start(), key_in_slot(0, b"0" * 32)
    server.connect()
    publish(server, key, 1)
    server.ask("HDEL", key, "born")
    enter(server, debt(bytes(8), time.time() + called_in_s, 0))
    assert step(server, "get", key)[0] == code


@pytest.mark.parametrize(("called_in_s", "code"), [(-60, codes.HIT), (60, codes.ABSENT)])
def test_a_debt_spares_a_later_write_that_expires(start, called_in_s, code):
    """K883."""
    (server,) = start()
    server.connect()
    key = put(server, 1, life_ms=3_600_000)
    enter(server, debt((1).to_bytes(8), time.time() + called_in_s, 0))
    assert step(server, "get", key)[0] == code


def put(server, ticket, slot=5, tenant=ACME, life_ms=""):
    key = key_in_slot(slot, b"%032x" % ticket)
    server.ask("HSET", write_key(key, ticket), "slice", ticket)
    if step(server, "put", key, ticket, "g", 1, "", "", life_ms, tenant.hex())[0] != codes.STORED:
        return None
    step(server, "publish", key, ticket)
    return key


@pytest.mark.parametrize("order", [1, -1])
def test_a_blanket_ends_only_its_tenants_earlier_writes_in_its_hash_slots(start, order):
    (server,) = start()
    server.connect()
    covered = [put(server, 1), put(server, 2, slot=300)]
    spared = [put(server, 3, 4), put(server, 4, 301), put(server, 5, tenant=tenant_id("other"))]
    closing = closing_of(entry := blanket(ACME, (5, 300), 1, 0), int(time.time() * 1000))
    enter(server, *[entry, closing][::order])
    time.sleep(0.002)
    spared.append(put(server, 6))
    assert [key for key in covered + spared if step(server, "get", key)[0] == codes.HIT] == spared


def test_a_server_takes_only_writes_that_an_open_blanket_leaves_whole(start):
    (server,) = start()
    server.connect()
    earlier = put(server, 1)
    enter(server, blanket(ACME, (5, 300), time.time() - 900, time.time() - 600))
    assert not put(server, 2) and not put(server, 3, life_ms=301_000)
    for key in earlier, put(server, 4, life_ms=300_000):  # no call gave them under 300 s
        assert step(server, "get", key)[0] == codes.HIT
    assert step(server, "get", earlier, 0, "copy")[0] == codes.ABSENT


def test_a_server_is_not_brought_again_what_it_has_saved_itself(start):
    """Each executor would read the whole log every few seconds, for as long as it grows."""
    store = (server,) = start()
    server.connect()
    with Server(parse_location(store.url), server.address) as link:
        log.catch_up(link)
        log.bring(link, [debt(bytes(8), 1, 1)])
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
        enter(server, *expiries(some, at_s))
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

    plain_s = reading_s()
    enter(server, *expiries(range(1, len(keys) + 1), time.time() + 3600))
    assert reading_s() < 5 * plain_s + 0.05
