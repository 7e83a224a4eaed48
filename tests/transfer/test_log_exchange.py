"""A rank gathers its store's revocations, keeps a copy, and refills any node that lacks some."""

import threading
from random import Random
from unittest.mock import Mock

import pytest
from cluster import eventually
from msgspec import structs
from transfer.moving_store import Backend, Client, Rank, Store, block_id

from kvpact.backends.base import Vouchee
from kvpact.backends.task import GET
from kvpact.executor.transfer.log_exchange import LogExchange
from kvpact.executor.transfer.log_file import LogFile
from kvpact.executor.transfer.vouching import Vouching
from kvpact.protocol.messages import LogPage
from kvpact.protocol.revocations import PAGE_ENTRIES, Log, retirement
from kvpact.timing import LOG_POLL_S, NODE_SILENCE_S

BLOCKS = [block_id(place, 1) for place in range(4)]


def entries(numbers):
    return [retirement(number.to_bytes(16)) for number in numbers]


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))


@pytest.mark.parametrize("seed", range(20))
def test_all_logs_end_as_their_union(seed):
    store = Store("abcd", seed)
    known = entries(range(store.rng.choice((3, 2 * PAGE_ENTRIES + 1))))
    for name in "abcd":
        store.nodes[name].log.merge(store.rng.sample(known, store.rng.randint(0, len(known))))
    union = {entry for node in store.nodes.values() for entry in node.log.entries}
    Rank(store)
    store.run(1)
    assert all(set(node.log.entries) == union for node in store.nodes.values())


def test_a_node_that_has_lost_its_log_gets_it_back_before_the_first_request():
    store = Store("abab")
    rank = Rank(store)
    store.run(0.2)
    rank.transfers.nodes.revoked("a", entries(range(3)))
    store.run(0.2)
    store.nodes["b"].log = Log()
    rank.transfers.nodes.failed("b", "connection reset", final=False)
    while not store.nodes["b"].requests:
        rank.finish(rank.start(GET, BLOCKS))
        store.run(0.1)
    assert store.nodes["b"].requests[0] == (GET, 3)


def test_a_ban_that_one_node_has_announced_reaches_another_ahead_of_the_next_request():
    rank = Rank(store := Store("abab"))
    store.run(0.2)
    rank.transfers.nodes.revoked("a", entries([1]))
    rank.finish(rank.start(GET, BLOCKS))
    assert store.nodes["b"].requests == [(GET, 1)]


def test_such_a_ban_follows_a_request_that_is_open_at_once():
    rank = Rank(store := Store("abab"))
    store.run(0.2)
    store.nodes["b"].is_silent = True
    rank.start(GET, BLOCKS)
    store.run(0.1)
    rank.transfers.nodes.revoked("a", entries([1]))
    store.nodes["b"].is_silent = False
    store.run(0.1)
    assert store.nodes["b"].log.entries == entries([1])


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("rank_is", ["new", "running"])
def test_no_request_goes_to_a_node_before_the_logs_of_slower_nodes_are_read(seed, rank_is):
    """K6. Nothing is announced here, as on Valkey."""
    store = Store("abcd", seed)
    rank = Rank(store)
    if rank_is == "running":
        store.run(0.5)
        rank.transfers.nodes.failed("a", "connection reset", final=False)
    store.nodes["d"].log.merge(entries([1]))
    store.nodes["d"].is_silent = True
    while "a" in rank.transfers.nodes.shares and not rank.backend.clients["a"].inbox:
        store.step()
    rank.start(GET, BLOCKS[:1])
    store.run(NODE_SILENCE_S / 2)
    store.nodes["d"].is_silent = False
    store.run(0.2)
    rank.finish(rank.start(GET, BLOCKS[:1]))
    assert store.nodes["a"].requests[0] == (GET, 1)


def test_a_silent_node_holds_up_the_others_first_requests_but_fails_none():
    store = Store("abcd")
    store.put(BLOCKS[0], 7)
    store.nodes["d"].is_silent = True
    rank = Rank(store)
    assert rank.finish(rank.start(GET, BLOCKS[:1])).stamps[0] == 7
    assert store.loop.now < NODE_SILENCE_S + 0.2


def test_a_store_that_announces_nothing_is_asked_and_refilled(monkeypatch):
    monkeypatch.setattr(Backend, "grants_turns", False)
    store = Store("aaaa")
    Rank(store)
    for number in range(3):
        store.nodes["a"].log.merge(entries([number]))
        store.run(LOG_POLL_S + 0.5)
    store.nodes["a"].log = Log()  # while its link stays open
    store.run(LOG_POLL_S + 0.5)
    assert store.nodes["a"].log.entries == entries(range(3))


def test_the_machines_copy_refills_a_store_that_has_lost_every_log():
    store, name = Store("abab"), "a:1,b:1"
    store.nodes["a"].log.merge(entries([1]))
    Rank(store, log_copy=LogFile(name))
    store.run(0.5)
    eventually(LogFile(name).load)
    emptied = Store("abab")
    rank = Rank(emptied, log_copy=LogFile("b:1, a:1"))
    rank.finish(rank.start(GET, BLOCKS))
    assert [node.requests for node in emptied.nodes.values()] == [[(GET, 1)]] * 2


def test_no_two_stores_share_a_copy():
    stores = ["a:1", "a:1,b:1", "etcd://a:1/x", "etcd://b:1/x", "valkey://a:1", "valkey://b:1"]
    for number, store in enumerate(stores):
        LogFile(store).add(entries([number]))
    assert [LogFile(store).load() for store in stores] == [entries([n]) for n in range(6)]
    assert LogFile("valkey://:password@a:1").load() == entries([4])
    assert LogFile("etcd://a:1/x?nodes=c:1").load() == entries([2])


def test_ranks_that_add_at_once_lose_no_entry():
    def add(first):
        for number in range(first, first + 20):
            LogFile("a:1").add(entries([number]))

    threads = [threading.Thread(target=add, args=(20 * n,)) for n in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert sorted(LogFile("a:1").load()) == entries(range(80))


def test_a_damaged_copy_is_replaced(caplog):
    file, rng = LogFile("a:1"), Random(0)
    file.add(entries([1]))
    whole = file.path.read_bytes()
    for damaged in (b"", whole[:-3], b'["AAAA"]', b"[" * 10**5, rng.randbytes(100)):
        file.path.write_bytes(damaged)
        assert file.load() == []
        file.add(entries([2]))
        assert file.load() == entries([2])
    assert "cannot read this machine's copy" in caplog.text


def test_a_cache_folder_that_cannot_be_written_costs_only_a_warning(tmp_path, caplog):
    (tmp_path / "kvpact").write_text("no folder")
    LogFile("a:1").add(entries([1]))
    assert "cannot keep a copy" in caplog.text


def test_a_reading_that_began_before_a_link_opened_does_not_count_for_it():
    """Its answer may be from before the revocation that the link's node has lost."""
    others = {"a": {"b": NODE_SILENCE_S}, "b": {}}
    exchange = LogExchange(None, float, lambda _: None, others.get, Vouching(list, bool), Random(0))
    a, b = Mock(log_sum=Log().sum), Mock(log_sum=b"unknown")

    def answer_with(log):
        b.read_log.call_args.args[-1](LogPage(0, log.sum, len(log.entries), log.page(0)))

    exchange.compare("b", b, lambda: None)
    exchange.compare("a", a, lambda: None)
    answer_with(Log())
    assert not exchange.is_informed("a")
    answer_with(Log(entries([1])))
    assert exchange.is_informed("a") and a.revoke.call_args.args[0] == entries([1])[0]


@pytest.mark.parametrize("seed", range(12))
def test_a_rank_vouches_only_after_a_whole_log_or_all_however_many_nodes(seed, monkeypatch):
    """K6. All have been put back but perhaps one, which has a ban and is silent at first."""
    store = Store([f"node {n}" for n in range(80)], seed)
    since_s, vouched = dict.fromkeys(store.maps[1].nodes, 9.0), {}
    knowing = store.rng.choice(store.maps[1].nodes[1:])
    since_s[knowing] = 9.0 * (seed % 2)

    class Doubting(Client, Vouchee):
        whole_since_s = property(lambda self: since_s[self.name])

        def read_log(self, known_sum, skip, done):
            def dated(page):
                done(structs.replace(page, whole_since_s=self.whole_since_s))

            super().read_log(known_sum, skip, dated)

        def vouch(self, whole_since_s):
            def arrive():
                since_s[self.name], vouched[self.name] = whole_since_s, len(self.node.log.entries)

            self.inbox.append(arrive)

    monkeypatch.setattr("transfer.moving_store.Client", Doubting)
    store.nodes[knowing].log.merge(entries([1]))
    store.nodes[knowing].is_silent = True
    Rank(store).start(GET, BLOCKS[:1])
    store.run(5)
    assert not vouched
    store.nodes[knowing].is_silent = False
    store.run(60)
    assert "node 0" in vouched and set(vouched.values()) == {1}


def test_no_date_makes_a_log_whole():
    """K1155."""
    vouching, restored = Vouching(lambda: "abc", bool), Mock(Vouchee, whole_since_s=9000.0)
    vouching.opened("a", restored, 1)
    vouching.has_read("b", 2, 5.0)  # an emptied node, whose date is behind
    assert not vouching.vouch("a", Mock()) and vouching.wanted() == ["c"]


def test_a_rank_vouches_as_soon_as_the_absent_node_is_given_up_on(monkeypatch):
    """K1203. The node had no old write when the link opened, and the rank is idle by now."""
    store, vouched = Store(["new"]), []

    class Doubting(Client, Vouchee):
        whole_since_s = born_s = 9.0

        def read_log(self, known_sum, skip, done):
            super().read_log(known_sum, skip, lambda p: done(structs.replace(p, whole_since_s=9.0)))

        def vouch(self, since_s):
            vouched.append(since_s)

    monkeypatch.setattr("transfer.moving_store.Client", Doubting)
    monkeypatch.setattr("transfer.moving_store.Backend.has_absent", True)
    (rank := Rank(store)).start(GET, BLOCKS[:1])
    store.run(5)
    assert not vouched
    monkeypatch.setattr("transfer.moving_store.Backend.has_absent", False)
    rank.transfers.nodes.nodes_changed()
    assert vouched == [0]


def test_a_log_is_read_again_once_its_node_has_saved_a_ban():
    """K1315. Until then even a whole log does not say that it is."""
    vouching = Vouching(lambda: "abc", bool)
    exchange = LogExchange(None, float, lambda _: None, lambda _: {}, vouching, Random(0))
    vouching.opened("a", Mock(Vouchee, whole_since_s=9.0), 1)
    vouching.has_read("b", 2, 1e12)
    assert vouching.wanted() == ["c"]
    exchange.hear([retirement(b"g" * 16)], "b", bool)
    assert vouching.wanted() == ["b", "c"]


def test_a_late_node_is_not_ready_before_those_that_awaited_it_are_vouched_for():
    """K1390. `wait_ready` returns once the last link is informed."""
    now_s, empty = [0.0], Log()
    others = {"a": {"b": 0.3}, "b": {"a": NODE_SILENCE_S}}
    vouching = Vouching(lambda: "ab", bool)
    exchange = LogExchange(None, lambda: now_s[0], Mock(), others.get, vouching, Random(0))
    a, b = (Mock(Vouchee, log_sum=empty.sum, whole_since_s=9.0, read_log=Mock()) for _ in "ab")

    def answer(client):
        client.read_log.call_args.args[-1](LogPage(0, empty.sum, 0, b"", whole_since_s=9.0))

    exchange.compare("a", a, Mock())
    now_s[0] = 0.5
    exchange.tick()
    assert exchange.is_informed("a") and not a.vouch.called
    exchange.compare("b", b, Mock())
    answer(a)
    assert not exchange.is_informed("b")
    answer(b)
    assert exchange.is_informed("b") and a.vouch.called and b.vouch.called
