"""The library against a model, with steps in any order and any key evicted at any time."""

import random
import time
from binascii import unhexlify
from dataclasses import dataclass
from itertools import permutations

import pytest

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.jobs import ELSEWHERE
from kvpact.backends.valkey.keys import block_keys, key_in_slot, write_key
from kvpact.backends.valkey.library import LIBRARY
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.protocol import codes
from kvpact.protocol.revocations import ENTRY, PAGE_ENTRIES, Log, retirement, withdrawal
from tests.valkey.steps import call, complete, publish, restart, step

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
RANKS = 2
KEY = key_in_slot(0, b"block")


@pytest.fixture
def server(start):
    (server,) = start()
    server.connect()
    return server


@dataclass
class Write:
    ticket: int
    stamp: int
    steps: list  # that are still to come: each rank sets its slice, then tells the library
    is_complete: bool = False
    verdict: str = ""
    is_told: bool = False


class Model:
    """Writes are those of one offload or of rivals. Some are copies, which share two stamps."""

    def __init__(self, server, seed, evictions):
        self.server, self.ask = server, server.ask
        self.rng, self.evictions = random.Random(seed), evictions
        self.forget()
        self.block = self.rng.randbytes(16)
        (self.key,) = block_keys([self.block], placed=seed % 2)
        self.writes, self.hits, self.spacing = [], 0, self.rng.choice([1, 1 << 32])

    def forget(self):
        """As at a restart, or when the keys have moved to another server."""
        self.ask("FUNCTION", "LOAD", "REPLACE", LIBRARY)

    def tell(self, name, write):
        return step(self.server, name, self.key, write.ticket)

    def step(self):
        rng = self.rng
        if rng.random() < self.evictions and (keys := self.ask("KEYS", f"*{self.block.hex()}*")):
            self.ask("DEL", rng.choice(sorted(keys)))
        elif rng.random() < 0.03:
            self.forget()
        elif not self.writes or rng.random() < 0.1:
            ranks = rng.sample([*range(RANKS)] * 2, 2 * RANKS)
            steps = [(rank, rank in ranks[:i]) for i, rank in enumerate(ranks)]
            ticket = (len(self.writes) + 1) * self.spacing
            self.writes.append(Write(ticket, rng.choice([ticket, ticket, 1001, 1002]), steps))
        else:
            self.advance(rng.choice(self.writes[-3:]))

    def advance(self, write):
        if write.verdict and (not write.steps or self.rng.random() < 0.5):
            self.tell(write.verdict, write)
            write.is_told = True
        elif not write.verdict and self.rng.random() < 0.05:
            write.verdict = "abort"
        elif write.steps:
            rank, has_set = write.steps.pop(0)
            if not has_set:
                self.ask("HSET", write_key(self.key, write.ticket), rank, write.stamp)
                return
            copied = f"{write.stamp:016x}" * (write.stamp != write.ticket)
            code, _, _ = step(self.server, "put", self.key, write.ticket, "g", RANKS, copied)
            if code == codes.STORED:
                assert not write.is_complete, "a write became complete twice"
                write.is_complete = True
        else:
            write.verdict = "publish" if write.is_complete else "abort"

    def stored(self, told=False):
        writes = [write for write in self.writes if write.verdict == "publish"]
        # Nobody learns a copy's key before its verdict has arrived.
        return {w.stamp for w in writes if w.is_told or (w.stamp == w.ticket and not told)}

    def read(self, wanted=0):
        code, stamp, key = step(self.server, "get", self.key, wanted)
        if code not in (codes.HIT, ELSEWHERE):
            return None
        assert self.ask("HMGET", key, *range(RANKS)) == [b"%d" % stamp] * RANKS
        return stamp

    def check(self):
        stamp = self.read()
        assert stamp in {None, *self.stored(told=True)}
        assert stamp or self.evictions or not self.stored(told=True)
        self.hits += bool(stamp)
        for wanted in self.stored():
            assert self.read(wanted) in ((wanted, None) if self.evictions else (wanted,))


class Abstaining(Model):
    """Rank 0 may abstain at any step, and a write fails only because all ranks have."""

    def abstain(self, write, rank):
        step(self.server, "abstain", self.key, write.ticket, rank, RANKS)

    def tell(self, name, write):
        if name != "abort":
            return super().tell(name, write)
        for rank in self.rng.sample(range(RANKS), RANKS):
            self.abstain(write, rank)

    def advance(self, write):
        if self.rng.random() < 0.1:
            self.abstain(write, 0)
        super().advance(write)


@pytest.mark.parametrize("kind", [Model, Abstaining])
@pytest.mark.parametrize("evictions", [0, 0.02, 0.1])
def test_a_hit_is_all_of_one_stored_write_and_only_eviction_loses_one(server, evictions, kind):
    hits = with_two_writes = 0
    for seed in range(150):
        model = kind(server, seed, evictions)
        for _ in range(100):
            model.step()
            model.check()
        hits += model.hits
        with_two_writes += sum(map(bool, map(model.read, model.stored()))) > 1
        server.ask("FLUSHALL")
    assert hits > 300
    assert evictions or with_two_writes > 5


def test_any_number_of_failed_rivals_leaves_the_stored_write(server):
    assert complete(server, KEY, 1) == codes.STORED
    assert [complete(server, KEY, ticket) for ticket in range(2, 300)] == [codes.STORED] * 298
    step(server, "publish", KEY, 1)
    assert step(server, "get", KEY) == (codes.HIT, 1, KEY)
    for ticket in range(2, 300):
        step(server, "abort", KEY, ticket)
    assert step(server, "get", KEY) == (codes.HIT, 1, KEY)
    assert server.ask("KEYS", "*") == [KEY]


def test_an_abort_that_overtakes_its_slices_leaves_no_write(server):
    step(server, "abort", KEY, 2)
    assert complete(server, KEY, 2) == codes.CANCELLED
    assert step(server, "get", KEY)[0] == codes.ABSENT
    assert not server.ask("KEYS", "*")


@pytest.mark.parametrize("end", ["withdrawn", "damaged"])
def test_a_second_stored_write_takes_the_place_of_the_first(server, end):
    for name in ("put", "publish"):
        for ticket in (1, 2):
            complete(server, KEY, ticket) if name == "put" else step(server, name, KEY, ticket)
    if end == "withdrawn":
        call(server, "revoke", log.with_sums([withdrawal(1, 1)]))
    else:
        step(server, "drop", KEY, 1)
    assert step(server, "get", KEY) == (codes.HIT, 2, KEY)
    assert step(server, "get", KEY, 1)[0] == codes.ABSENT


def test_a_write_in_doubt_is_not_served_once_it_is_withdrawn(server):
    complete(server, KEY, 1)
    assert step(server, "get", KEY, 1) == (ELSEWHERE, 1, write_key(KEY, 1))
    assert step(server, "get", KEY)[0] == codes.RIVAL_WRITE  # that read has published nothing
    call(server, "revoke", log.with_sums([withdrawal(1, 1)]))
    assert step(server, "get", KEY, 1)[0] == codes.ABSENT


@pytest.mark.parametrize("seed", range(3))
def test_the_library_reads_the_log_as_a_node_does(server, seed):
    rng = random.Random(seed)
    starts = [
        1 << 62 | rng.getrandbits(46) << 16 | rng.choice([0, 63_000, 65_535]) for _ in "a" * 40
    ]
    ranges = [(first, rng.choice([1, 2, 4096, 1 << 60])) for first in starts]
    unknown = [ENTRY.pack(rng.randrange(3, 1 << 64), rng.randbytes(16), 1) for _ in range(2100)]
    entries = [withdrawal(*each) for each in ranges] + [retirement(rng.randbytes(16)), *unknown]
    model = Log(entries)
    with Server(parse_location(f"valkey://{server.address}"), server.address) as link:
        log.bring(link, entries + entries[:9])
        log.save(link)
    server.ask("SAVE")
    restart(server)
    server.connect()
    pages = [call(server, "read_log", "", skip) for skip in (0, PAGE_ENTRIES, 1 << 20)]
    assert {(total, unhexlify(page[:32])) for total, page in pages} == {(len(entries), model.sum)}
    assert sum(len(page) - 32 for _, page in pages) == 2 * ENTRY.size * len(entries)
    stamps = {first + offset for first, _ in ranges for offset in (-1, 0, 1, 2, 4095, 4096)}
    for stamp in stamps:
        publish(server, key := key_in_slot(0, b"%d" % stamp), stamp)
        assert (step(server, "get", key)[0] == codes.ABSENT) == model.is_withdrawn(stamp)


def test_a_damaged_log_is_refused_by_name(server):
    code = "redis.register_function('kvpact_log_0', function() end)\n-- 0123"
    server.ask("FUNCTION", "LOAD", f"#!lua name=kvpact_log_0\n{code}")
    with pytest.raises(ServerError, match=r"kvpact_log_\* is damaged"):
        server.connect()


def test_a_claim_lasts_for_as_long_as_its_offload_goes_on_sending(server):
    first, rival, until_s = 1 << 32, 1 << 40, time.monotonic() + 5.2
    assert step(server, "claim", KEY, first, "g")[0] == codes.STAGED
    while time.monotonic() < until_s:
        time.sleep(0.1)
        step(server, "put", key_in_slot(0, b"another"), first + 1, "g", 1)
    assert step(server, "claim", KEY, rival, "g")[0] == codes.RIVAL_WRITE


@pytest.mark.parametrize("lives_s", list(permutations((100, 200, 300, None))))
def test_no_write_is_reached_only_through_one_that_expires_sooner(server, lives_s):
    """K1282. The writes stand for those of callers who could not see each other's."""
    key = KEY
    for ticket, life_s in enumerate(lives_s, 1):
        server.ask("HSET", write := write_key(key, ticket), "stamp", f"{ticket:016x}")
        server.ask("HSET", write, "generation", "g")
        server.ask("EXPIRE", write, life_s or 10**6)
        if life_s:
            server.ask("HSET", write, "expires", server.ask("PEXPIRETIME", write))
        assert step(server, "publish", key, ticket)[0] == codes.STAGED
    found, at = [], key
    while at:
        found.append(lives_s[int(server.ask("HGET", at, "stamp"), 16) - 1])
        at = (spare := server.ask("HGET", at, "spare")) and key + spare
    assert found == [None, 300, 200, 100]


@pytest.mark.parametrize(
    ("ahead_s", "terms", "code"),
    [(-60, ["expires"], codes.CLOCK), (-60, [], codes.STAGED), (60, ["expires"], codes.STAGED)],
)
def test_a_writer_whose_date_is_behind_stores_nothing_that_expires(server, ahead_s, terms, code):
    """K1361."""
    call(server, "open", "caller", 1)
    date_ms = int((time.time() + ahead_s) * 1000)
    answer = call(server, "on_link", "caller", 1, date_ms, "claim", KEY, f"{1:016x}", "g", *terms)
    assert answer[0] == code
