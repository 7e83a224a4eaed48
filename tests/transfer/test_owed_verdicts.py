"""Verdicts and withdrawals reach their nodes, though the executor dies or the nodes change."""

import pytest
from transfer.moving_store import Backend, Client, Map, Rank, Store, block_id

from kvpact.backends.task import CLAIM
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import EXPIRY_S

TAG = b"t" * 16


def unheard(store, rank, node):
    """An offload is stored, and that node goes silent before it has the verdict."""
    task = rank.finish(rank.start(CLAIM, [block_id(place, 1) for place in range(4)], tag=TAG))
    store.nodes[node].is_silent = True
    rank.transfers.settle(task, bytes(task.codes))
    store.run(0.2)
    assert rank.verdicts.owed


def replace_executor(store, rank):
    store.ranks.remove(rank)
    return Rank(store, rank.memory)


def change(store, owners):
    store.maps.append(Map(tuple(owners)))
    store.tell_all()
    store.run(1)


def has_withdrawn(node):
    first = first_stamp(TAG)
    return list(map(node.log.is_withdrawn, range(first - 1, first + 3))) == [0, 1, 1, 0]


def test_a_verdict_waits_for_the_map_that_the_predecessor_had():
    store = Store("aaaa")
    change(store, "abab")
    unheard(store, rank := Rank(store), "b")
    latest = store.maps.pop()
    successor = replace_executor(store, rank)
    store.maps.append(latest)
    store.nodes["b"].is_silent = False
    store.run(2)
    assert successor.verdicts.owed and not store.nodes["b"].verdicts
    store.tell_all()
    store.run(1)
    assert TAG in store.nodes["b"].verdicts
    assert successor.verdicts.idle and not successor.verdicts.owed


@pytest.mark.parametrize("how", ["at once", "after an eviction", "to a successor"])
def test_a_verdict_follows_a_node_to_its_new_address(how):
    store = Store("abab")
    rank = Rank(store)
    store.run(EXPIRY_S + 1)
    unheard(store, rank, "b")
    if how == "after an eviction":
        change(store, "aaaa")
        assert not rank.verdicts.owed
    if how == "to a successor":
        store.maps.append(Map(tuple("acac")))
        rank = replace_executor(store, rank)
    change(store, "acac")
    assert TAG in store.nodes["c"].verdicts and not rank.verdicts.owed


def test_a_verdict_for_a_node_that_has_left_goes_to_the_one_that_took_its_writes():
    store = Store("abab")
    store.maps.append(Map(tuple("abac"), since=(1, 1, 1, 2)))
    rank = Rank(store)
    store.tell_all()
    store.run(EXPIRY_S + 1)
    task = rank.finish(rank.start(CLAIM, [block_id(1, 1)], tag=TAG))
    store.nodes["b"].is_silent = True
    rank.transfers.settle(task, bytes(task.codes))
    change(store, "acac")
    assert TAG in store.nodes["c"].verdicts and not rank.verdicts.owed


@pytest.mark.parametrize("dies", ["never", "before", "after"])
def test_a_withdrawal_is_owed_until_every_node_has_it(dies):
    store = Store("abcd")
    rank = Rank(store)
    store.run(0.2)
    store.nodes["d"].is_silent = True
    rank.verdicts.prepare_withdrawal(TAG, 2)
    if dies != "before":
        rank.verdicts.withdraw(TAG)
    if dies != "never":
        rank = replace_executor(store, rank)
    store.run(3)
    assert rank.verdicts.owed and all(has_withdrawn(store.nodes[name]) for name in "abc")
    store.nodes["d"].is_silent = False
    store.run(3)
    assert has_withdrawn(store.nodes["d"]) and not rank.verdicts.owed


def test_a_withdrawal_that_is_called_off_revokes_nothing():
    store = Store("abab")
    rank = Rank(store)
    rank.verdicts.prepare_withdrawal(TAG, 2)
    rank.verdicts.spare(TAG)
    replace_executor(store, rank)
    store.run(1)
    assert not any(node.log.entries for node in store.nodes.values())


def test_a_withdrawal_is_owed_to_a_node_that_joins_before_it_is_acknowledged():
    store = Store("aaaa")
    rank = Rank(store)
    store.run(0.2)
    store.nodes["a"].is_silent = store.nodes["b"].is_silent = True
    rank.verdicts.prepare_withdrawal(TAG, 2)
    rank.verdicts.withdraw(TAG)
    store.maps.append(Map(tuple("abab")))
    store.tell_all()
    store.nodes["a"].is_silent = False
    store.run(2)
    assert has_withdrawn(store.nodes["a"]) and rank.verdicts.owed
    store.nodes["b"].is_silent = False
    store.run(2)
    assert has_withdrawn(store.nodes["b"]) and not rank.verdicts.owed


def test_a_verdict_that_names_its_blocks_follows_them_to_their_new_server(monkeypatch):
    monkeypatch.setattr(Backend, "settles_by_id", True)
    store, told = Store("abab"), {}
    unheard(store, rank := Rank(store), "b")

    def settle(client, notice, done):
        told[client.name] = list(notice.nodes[client.name])
        client.inbox.append(done)

    monkeypatch.setattr(Client, "settle", settle)
    store.maps.append(Map(tuple("aaac")))
    successor = replace_executor(store, rank)
    store.run(1)
    assert told == {"a": [0, 1, 2], "c": [3]} and not successor.verdicts.owed


@pytest.mark.parametrize("table_bytes", [1 << 20, 1 << 19], ids=["roomy", "full"])
def test_a_returning_node_gets_the_verdicts_of_all_offloads_that_were_open(table_bytes):
    """K1186."""
    store = Store("abab")
    rank, tags = Rank(store, memoryview(bytearray(table_bytes))), set()

    def offload(number, place):
        tag = number.to_bytes(16, "little")
        return rank.finish(rank.start(CLAIM, [block_id(place, number)], tag=tag))

    def end(task):
        rank.transfers.settle(task, bytes(task.codes))
        rank.verdicts.reported(task)
        rank.done.clear()

    tasks = [offload(number, 1) for number in range(1, 1400)]
    store.nodes["b"].is_silent = True
    store.maps.append(Map(tuple("aaaa")))
    store.tell_all()
    for task in tasks:
        tags.add(task.offload.tag)
        end(task)
    store.run(1)
    for task in [offload(number, 0) for number in range(2000, 3400)]:
        end(task)
    store.nodes["b"].is_silent = False
    store.maps.append(Map(tuple("abab")))
    store.tell_all()
    store.run(10)
    assert len(tags - set(store.nodes["b"].verdicts)) == 0
