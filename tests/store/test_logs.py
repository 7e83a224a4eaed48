"""A node obeys the log of revocations, keeps it, and passes it on only within its store."""

import errno
import os
import random
import shutil
from array import array
from unittest.mock import ANY

import pytest
from cluster import eventually
from durable import durable_node, restart
from indexes import BLOCKS, hand_over, held, stamps, store
from raw import GENERATION, RawClient, block_id, is_retired, retire, revoke

from kvpact.keys.identity import generation_id
from kvpact.node.index.index import Index
from kvpact.node.serve.level import Level
from kvpact.node.serve.logs import Logs
from kvpact.node.volume.saved_logs import RECORD_BYTES
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.messages import (
    AskLog,
    ExecutorGreeting,
    LogPage,
    Offload,
    Part,
    Put,
    Revoke,
    Serial,
)
from kvpact.protocol.notices import notice, short
from kvpact.protocol.revocations import (
    PAGE_ENTRIES,
    Log,
    retirement,
    split_entries,
    store_id,
    withdrawal,
)
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.version import LEVEL

OLD, OLDER = generation_id("old"), generation_id("older")
ONE, ANOTHER = store_id("one"), store_id("another")


def put(client, block, stamp=0, ranks=1, rank=0, tag=None):
    """With a `stamp` it makes a copy. Returns the offload's tag."""
    offload = Offload(tag or os.urandom(16), GENERATION, 1, ranks, 4 * ranks)
    originals = array("Q", [stamp] * bool(stamp)).tobytes()
    part = Part((rank,), (4 * rank,), 4)
    client.ask(Put(1, offload, part, bytes(2), block, stamps=originals), [b"data"])
    return offload.tag


@pytest.mark.parametrize("restarts", ["", "before", "after"])
@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("state", ["published", "in doubt", "half sent", "yet to come"])
def test_a_withdrawal_ends_its_write_in_every_state_and_no_other(
    cluster, tmp_path, state, is_copy, restarts
):
    node, block, tag = durable_node(cluster, tmp_path), block_id("withdrawn"), os.urandom(16)
    original = 12345 * is_copy
    stamp = original or first_stamp(tag)
    steps = [
        lambda client: put(client, block, original, ranks=2, rank=0, tag=tag),
        lambda client: put(client, block, original, ranks=2, rank=1, tag=tag),
        lambda client: client.settle(tag),
    ]
    done = ["yet to come", "half sent", "in doubt", "published"].index(state)
    with RawClient(node.address) as client:
        client.store(block_id("kept"), b"kept")
        client.settle(put(client, block_id("copy"), stamp + 1))
        for step in steps[:done]:
            step(client)
        assert client.get(block, 4, stamp) == (b"data" if done >= 2 else None)
    if restarts == "before":
        restart(node)
    revoke(node.address, withdrawal(stamp, 1))
    if restarts == "after":
        restart(node)
    with RawClient(node.address) as client:
        for step in [*steps[done:], lambda _: None]:
            assert client.get(block, 4, stamp) is client.get(block, 4) is None
            step(client)
        assert client.get(block_id("kept"), 4) == b"kept"
        assert client.get(block_id("copy"), 4, stamp + 1) == b"data"
        client.store(block, b"anew")


def test_a_retirement_ends_a_write_in_doubt_that_an_exact_key_could_read(cluster):
    node = cluster.node()
    with RawClient(node.address) as client:
        stamp = first_stamp(client.put(block_id("a"), b"old"))
        assert client.get(block_id("a"), 3, stamp) == b"old"
        retire(node.address, GENERATION)
        assert client.get(block_id("a"), 3, stamp) is None
    assert node.stats().used_bytes == 0


def test_a_revoked_write_is_not_taken_from_another_node():
    index = Index(1 << 20)
    index.revoke([withdrawal(11, 2), retirement(OLD)])
    hand_over(index, BLOCKS[:4], [10, 11, 12, 13])
    hand_over(index, BLOCKS[4:5], [20], generation=OLD)
    assert stamps(index, BLOCKS) == [10, 13]


def test_when_a_blocks_latest_write_is_withdrawn_its_earlier_one_is_served():
    index = Index(1 << 20)
    earlier = store(index, BLOCKS[:3])
    hand_over(index, BLOCKS[:3], [10, 11, 12], written_s=1)
    index.revoke([withdrawal(11, 1)])
    assert stamps(index, BLOCKS) == [10, earlier[1], 12]


@pytest.mark.parametrize("durable", [False, True])
def test_a_listed_nodes_log_outlasts_a_restart_and_the_loss_of_its_memory(
    cluster, tmp_path, durable
):
    data, cache = tmp_path / "data", tmp_path / "cache"
    flags = ["--data-dir", data] * durable
    node = cluster.node("1MiB", *flags, env={"XDG_CACHE_HOME": str(cache)})
    for generation in (OLDER, OLD):
        retire(node.address, generation)
    for _ in range(2):
        restart(node)
        assert is_retired(node.address, OLDER) and is_retired(node.address, OLD)
    node.kill()
    for folder in (data, cache):
        shutil.rmtree(folder, ignore_errors=True)
    node.start()
    assert not is_retired(node.address, OLD)


@pytest.mark.parametrize("spare", ["kept", "lost"])
def test_noise_in_the_log_takes_no_room_from_true_entries(cluster, tmp_path, spare):
    data, cache, later = tmp_path / "data", tmp_path / "cache", generation_id("later")
    node = cluster.node("1MiB", "--data-dir", data, env={"XDG_CACHE_HOME": str(cache)})
    for generation in (OLDER, OLD):
        retire(node.address, generation)
    node.kill()
    saved = (data / "kvpact.log").read_bytes()
    noise = random.Random(0).randbytes(len(saved) - RECORD_BYTES)
    (data / "kvpact.log").write_bytes(saved[:RECORD_BYTES] + noise)
    if spare == "lost":
        shutil.rmtree(cache)
    node.start()
    retire(node.address, later)
    restart(node)
    assert is_retired(node.address, OLDER) and is_retired(node.address, later)
    assert is_retired(node.address, OLD) == (spare == "kept")


def test_a_cache_folder_that_cannot_be_written_stops_no_retirement(cluster, capfd):
    node = cluster.node(env={"XDG_CACHE_HOME": "/dev/null"})
    replica = cluster.replica(ranks=1)
    retire(node.address, OLD)
    assert is_retired(node.address, OLD)
    eventually(lambda: "set XDG_CACHE_HOME" in capfd.readouterr().err)
    restart(node)
    eventually(lambda: replica.run("lookup", [b"a"]) and is_retired(node.address, OLD))


@pytest.mark.parametrize("moves", [False, True])
def test_a_node_takes_no_retirement_to_another_list(cluster, tmp_path, moves):
    retire((spare := durable_node(cluster, tmp_path)).address, OLDER)
    if moves:
        spare.kill()
        spare = durable_node(cluster, tmp_path)
    other = cluster.node()
    listed = ",".join(sorted([spare.address, other.address]))
    retire(spare.address, OLD, store=listed)
    for flags in ([], ["--capacity", "2MiB"]):  # it resumes, and then starts empty
        spare.command += flags
        restart(spare)
        with_both = cluster.replica(ranks=1, store=listed)
        eventually(lambda: is_retired(other.address, OLD))
        with_both.close()
        assert is_retired(spare.address, OLDER) and not is_retired(other.address, OLDER)
    retire(spare.address, OLDER, store=listed)
    cluster.replica(ranks=1, store=listed)
    eventually(lambda: is_retired(other.address, OLDER))


def test_a_long_log_is_read_in_pages_and_new_entries_reach_only_its_own_ranks(cluster):
    node, rng = cluster.node(), random.Random(0)
    entries = [retirement(rng.randbytes(16)) for _ in range(PAGE_ENTRIES + 5)]
    own, foreign = (
        cluster.enter_context(
            RawClient(
                node.address, greeting=ExecutorGreeting(Serial(name, 1), name, level=LEVEL).encode()
            )
        )
        for name in (ONE, ANOTHER)
    )
    for part in (entries[:PAGE_ENTRIES], entries[-10:]):
        revoke(node.address, *part, store="one")
    told = [own.receive(LogPage) for _ in range(2)]
    for skip, announced in zip((0, PAGE_ENTRIES), told, strict=True):
        own.send(AskLog(1, bytes(16), skip))
        assert own.receive(LogPage).entries == announced.entries
    assert [entry for page in told for entry in split_entries(page.entries)] == entries
    own.send(AskLog(2, Log(entries).sum))
    assert own.receive(LogPage) == LogPage(2, Log(entries).sum, len(entries), b"", ANY)
    notices = [notice(short(ONE), entry) for entry in entries]
    told = [foreign.receive(LogPage) for _ in range(2)]
    assert [entry for page in told for entry in split_entries(page.entries)] == notices
    foreign.send(AskLog(3, Log(notices).sum))
    assert foreign.receive(LogPage) == LogPage(3, Log(notices).sum, len(notices), b"", ANY)


@pytest.mark.parametrize(("greeting", "entries"), [(b"", retirement(OLD)), (ONE, b"cut short")])
def test_a_revocation_for_no_store_or_in_pieces_is_not_confirmed(cluster, greeting, entries):
    node = cluster.node()
    with RawClient(node.address, greeting=greeting) as client, pytest.raises(ConnectionError):
        client.ask(Revoke(1, entries))
    assert not is_retired(node.address, OLD)


def opened(volume, own_store=b""):
    index = Index(1 << 20)
    store(index, BLOCKS, generation=OLD)
    return index, Logs(index, volume, own_store, lambda *_: None, Level(LEVEL))


@pytest.mark.parametrize(("own_store", "obeys"), [(b"", True), (ONE, True), (ANOTHER, False)])
def test_a_node_in_a_map_obeys_only_its_own_stores_log(own_store, obeys):
    (volume := NoVolume(bytes(16))).append_log(ONE, [retirement(OLD)])
    assert held(opened(volume, own_store)[0], BLOCKS) == [not obeys] * len(BLOCKS)


def test_an_entry_that_cannot_be_saved_is_in_force_but_not_confirmed(monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    index, logs = opened(volume := NoVolume(bytes(16)))
    with monkeypatch.context() as full:
        full.setattr(volume, "append_log", refuse)
        assert not logs.add(ONE, [retirement(OLD)])
    assert not any(held(index, BLOCKS)) and logs.of(ONE).sum == Log().sum
    assert logs.add(ONE, [retirement(OLD)]) and volume.logs == {ONE: [retirement(OLD)]}


def test_a_full_log_refuses_only_new_entries(monkeypatch):
    monkeypatch.setattr("kvpact.node.serve.logs.MAX_ENTRIES", 1)
    _, logs = opened(NoVolume(bytes(16)))
    assert [logs.add(ONE, [retirement(name)]) for name in (OLD, OLDER, OLD)] == [True, False, True]
    assert not logs.are_in_force([retirement(OLDER)])
