"""K862: an expiry reaches an absent server also once the log has no room for its blocks' names."""

import random
import time

import pytest
from cluster import eventually
from retention.prompts import Prompt, replica_of

from kvpact.backends.valkey import log
from kvpact.backends.valkey.blankets import CLOSING, names_for
from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.topology import Topology
from kvpact.executor.transfer.log_file import LogFile
from kvpact.keys.identity import digest, tenant_id
from kvpact.protocol import codes
from kvpact.protocol.debts import MOST_DEBTS, Blanket, Debt
from kvpact.protocol.revocations import ENTRY
from tests.valkey.steps import call, step
from tests.valkey.test_every_write import count_hits
from tests.valkey.test_saved_log import link_to

pytestmark = pytest.mark.valkey
ACME = tenant_id("acme")


def fill_log_with_debts(store):
    entries = [Debt(n.to_bytes(8), 1, 1).entry(b"", 0) for n in range(MOST_DEBTS // 2)]
    LogFile(store.url).add(entries)
    for server in store:
        with link_to(server) as link:
            log.bring(link, entries)
            log.save(link)


@pytest.mark.slow
def test_a_new_blocks_expiry_reaches_an_absent_server_however_many_did_before(cluster, start):
    replica = replica_of(cluster, store=(store := start(3)).url)
    prompts = [Prompt(replica, 1, number) for number in range(12)]
    others = [Prompt(replica, 1, number, tenant="other") for number in range(12)]
    replica.close()
    fill_log_with_debts(store)
    replica = replica_of(cluster, store=store.url)
    spared = [prompt.stored.exact_keys[0] for prompt in others]
    assert count_hits(replica, spared) == len(spared)
    store[1].pause()
    ended = []
    for prompt in prompts:
        prompt.replica = replica
        if all(prompt.offload(prompt.match().keys, expire_s=0).ok):
            ended += prompt.stored.exact_keys
    replica.close()
    store[1].resume()
    replica = replica_of(cluster, store=store.url)
    assert ended and not count_hits(replica, ended)
    assert count_hits(replica, spared) == len(spared)
    keys = [prompt.keys[0] for prompt in prompts]
    eventually(lambda: all(replica.run("offload", keys, [0] * len(keys)).ok), 20)
    assert count_hits(replica, keys) == len(keys)


def put(server, ticket, slot=5, tenant=ACME, life_ms=""):
    key = key_in_slot(slot, b"%032x" % ticket)
    server.ask("HSET", write_key(key, ticket), "slice", ticket)
    if step(server, "put", key, ticket, "g", 1, "", "", life_ms, tenant.hex())[0] != codes.STORED:
        return None
    step(server, "publish", key, ticket)
    return key


def blanket(called_s, expires_s):
    return Blanket(ACME[:5], *names_for([(5, 300)], []), called_s, expires_s).entry(0)


@pytest.mark.parametrize("order", [1, -1])
def test_a_blanket_ends_only_its_tenants_earlier_writes_in_its_hash_slots(start, order):
    (server,) = start()
    server.connect()
    covered = [put(server, 1), put(server, 2, slot=300)]
    spared = [put(server, 3, 4), put(server, 4, 301), put(server, 5, tenant=tenant_id("other"))]
    closing = ENTRY.pack(CLOSING, digest(entry := blanket(1, 0)), int(time.time() * 1000))
    call(server, "revoke", log.with_sums([entry, closing][::order]))
    time.sleep(0.002)
    spared.append(put(server, 6))
    assert [key for key in covered + spared if step(server, "get", key)[0] == codes.HIT] == spared


def test_a_server_takes_only_writes_that_an_open_blanket_leaves_whole(start):
    (server,) = start()
    server.connect()
    earlier = put(server, 1)
    call(server, "revoke", log.with_sums([blanket(time.time() - 900, time.time() - 600)]))
    assert not put(server, 2) and not put(server, 3, life_ms=301_000)
    for key in earlier, put(server, 4, life_ms=300_000):  # no call gave them under 300 s
        assert step(server, "get", key)[0] == codes.HIT
    assert step(server, "get", earlier, 0, "copy")[0] == codes.ABSENT


@pytest.mark.parametrize("seed", range(20))
def test_new_ranges_are_just_those_that_open_blankets_leave_out(seed):
    rng, blankets, wanted = random.Random(seed), {}, set()

    def slots(names):
        ranges = [(int.from_bytes(name[:4]), int.from_bytes(name[4:]) + 1) for name in names]
        return sorted(slot for each in ranges for slot in range(*each))

    for _ in range(10):
        first, last = sorted(rng.choices(range(60), k=2))
        names = names_for([(first, last)], blankets.values())
        blankets |= {name: Blanket(b"", name, 0, 0) for name in names}
        wanted.update(range(first, last + 1))
        assert {*slots(names)} >= {*range(first, last + 1)} and slots(blankets) == sorted(wanted)


def test_a_blanket_is_for_all_hash_slots_but_those_of_the_servers_that_have_confirmed():
    topology = Topology(((0, 9, "a"), (10, 19, "b"), (30, 39, "c"), (40, 16383, "b")))
    assert topology.slots_apart_from({"a", "c"}) == [(10, 29), (40, 16383)]
