"""A block that may mix two attempts is taken back out of the node that the map gives it."""

import time

import pytest
from cluster import agreed, eventually, pause_executor, resume_executor
from membership.blocks import all_stored
from prompts import CopiedPrompt

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


@pytest.mark.parametrize("placed", [False, True])
def test_a_repeat_on_one_rank_withdraws_the_blocks(store, placed):
    store.nodes(2)
    writer, reader, keys = store.replica(), store.replica(), [b"key %d" % n for n in range(8)]
    keys = writer.run("match", keys).keys if placed else keys
    assert all(
        agreed(
            [e.offload(None, keys, range(8), if_absent=True, label="a") for e in writer.ranks]
        ).ok
    )
    assert all(reader.run("reload", keys, range(8)).ok)
    with pytest.raises(ValueError, match="new label"):
        writer.ranks[0].offload(None, keys, range(8), if_absent=True, label="a")
    eventually(lambda: not any(reader.run("reload", keys, range(8)).ok))


def test_a_node_that_has_lost_etcd_withdraws_the_block_all_the_same(store_alone):
    [node], [etcd] = store_alone.nodes(1), store_alone.members
    writer, reader, keys = store_alone.replica(), store_alone.replica(), [b"key"]
    assert all(reader.run("offload", [b"other"], [0]).ok)
    assert all(
        agreed([e.offload(None, keys, [0], if_absent=True, label="a") for e in writer.ranks]).ok
    )
    etcd.pause()
    try:
        eventually(lambda: node.stats().obstacle, 15)
        with pytest.raises(ValueError, match="new label"):
            writer.ranks[0].offload(None, keys, [0], if_absent=True, label="a")
        time.sleep(2)
    finally:
        etcd.resume()
    eventually(lambda: all(reader.run("reload", [b"other"], [0]).ok))
    assert not any(reader.run("reload", keys, [0]).ok)
    eventually(lambda: store_alone.admin.snapshot().log_head)


@pytest.mark.parametrize("placed", [False, True])
def test_a_withdrawal_that_is_routed_by_an_old_map_leaves_no_copy_and_no_sick_node(store, placed):
    store.nodes(2)
    writer, reader, hashes = store.replica(), store.replica(), [b"key %d" % n for n in range(200)]
    keys = writer.run("match", hashes).keys if placed else hashes
    assert all(
        agreed(
            [e.offload(None, keys, range(200), if_absent=True, label="a") for e in writer.ranks]
        ).ok
    )
    pause_executor(pid := writer.ranks[0].stats().executor_pid)
    try:
        with pytest.raises(ValueError, match="new label"):
            writer.ranks[0].offload(None, keys, range(200), if_absent=True, label="a")
        store.node()
        store.admin.wait_even(3, 30)
    finally:
        resume_executor(pid)
    eventually(lambda: all_stored(writer))
    keys = reader.run("match", hashes).keys if placed else keys
    eventually(lambda: not any(reader.run("reload", keys, range(200)).ok))


@pytest.mark.parametrize("joins", [0, 2])
def test_a_shared_prompts_copies_go_with_it_on_nodes_that_the_repeater_has_not_met(store, joins):
    store.nodes(2)
    prompt = CopiedPrompt(writer := store.replica(), reader := store.replica())
    sound = CopiedPrompt(writer, reader, b"sound")
    pause_executor(pid := writer.ranks[0].stats().executor_pid)
    try:
        prompt.repeat()
        for _ in range(joins):
            store.node()
        store.admin.wait_even(2 + joins, 30)
        eventually(prompt.chat)
    finally:
        resume_executor(pid)
    eventually(prompt.is_gone)
    assert sound.keeps_its_copies()
    eventually(prompt.store_again)
    prompt.wait_for_a_copy()
