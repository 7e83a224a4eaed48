"""A node drops a withdrawn write in whatever state it is."""

import os
from random import Random
from types import SimpleNamespace

import pytest
from cluster import eventually
from indexes import Disk, held
from raw import GENERATION, RawClient, block_id
from store.test_shelf import Side, copying

from kvpact.store.purges import Purges
from kvpact.store.staging import NOT_SERVED
from kvpact.store.terms import SavedTerm, Terms
from kvpact.timing import PURGE_S
from kvpact.wire.stamps import EVERY_BLOCK, copy_tag, first_stamp
from kvpact.wire.store_messages import (
    FIXED_LIST,
    PLACED_IN_LIST,
    SUCCESSOR_BYTES,
    Drop,
    Offload,
    Part,
    Purge,
    Put,
    Reach,
    Walk,
)

BLOCK = block_id("a")


@pytest.mark.parametrize("own_stamp", [True, False])
def test_a_withdrawal_may_overtake_the_verdict(cluster, own_stamp):
    client = cluster.enter_context(RawClient(cluster.node().address))
    client.store(BLOCK, b"old")
    tag = client.put(BLOCK, b"new")
    client.send(Drop(BLOCK, first_stamp(tag) + (not own_stamp), FIXED_LIST))
    client.settle(tag)
    assert client.get(BLOCK, 3) == (None if own_stamp else b"new")


def test_a_plain_key_keeps_its_name_for_a_drop_while_its_term_is_suspended():
    network = SimpleNamespace(clock=lambda: 4, rng=Random(0))
    keeper = SimpleNamespace(terms={"node:1": SavedTerm(b"s" * 16, until_s=5)})
    terms = Terms(network, b"", lambda _: None, keeper)
    name, network.clock = terms.names("node:1", [BLOCK]), lambda: 6
    assert terms.names("node:1", [BLOCK]) == [NOT_SERVED]
    assert terms.names("node:1", [BLOCK], to_drop=True) == name != [NOT_SERVED]


def copy_pass(client):
    client.send(Walk(1, PLACED_IN_LIST, BLOCK, bytes(SUCCESSOR_BYTES)))
    return client.receive(Reach).copy_pass


def put_copy(client, block, given_pass):
    offload = Offload(copy_tag(os.urandom(16), given_pass), GENERATION, 1, 1, 4)
    client.ask(Put(1, PLACED_IN_LIST, offload, Part(0, 0, 4), bytes(2), block), [b"copy"])
    return offload.tag


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("full", [False, True])
def test_a_purge_drops_copies_in_every_state_and_nothing_else(cluster, tmp_path, restarts, full):
    node = cluster.node("64MiB", "--data-dir", str(tmp_path))
    stored, in_doubt, late = blocks = [block_id(name) for name in "xyz"]
    client = cluster.enter_context(RawClient(node.address))
    client.store(BLOCK, b"kept")
    eventually(lambda: copy_pass(client))
    client.settle(put_copy(client, stored, old_pass := copy_pass(client)))
    client.settle(put_copy(client, sound := block_id("sound"), old_pass))
    tag = put_copy(client, in_doubt, old_pass)
    if restarts:
        node.kill()
        node.start()
        client = cluster.enter_context(RawClient(node.address))
    assert client.get(stored, 4) == b"copy"
    elsewhere = b"".join(b"else" + block[4:] for block in (BLOCK, *blocks))
    client.ask(Purge(1, 0, EVERY_BLOCK if full else elsewhere))
    assert client.get(sound, 4) == (None if full else b"copy")
    client.settle(tag)
    client.settle(put_copy(client, late, old_pass))
    assert [client.get(block, 4) for block in (BLOCK, *blocks)] == [b"kept", None, None, None]


@pytest.mark.parametrize("purged", [False, True])
def test_a_node_that_has_purged_a_block_is_handed_no_copy_of_it_with_a_range(purged):
    giver, taker, copy = Side(), Side(), block_id("copy")
    giver.store([BLOCK, copy], 10)
    [(_, segment, at, _)] = giver.index.published.stretches([copy])
    segment.stamps[at] = first_stamp(copy_tag(os.urandom(16), 1))
    taker.purges, taker.placed_salts = Purges(taker.index, b"p", 0), {salt := block_id("salt")}
    unsalted = (int.from_bytes(copy) ^ int.from_bytes(salt)).to_bytes(16)
    taker.purges.purge([unsalted if purged else BLOCK], {bytes(16)}, 0)  # under an earlier map
    list(copying(giver, taker))
    assert held(taker.index, [BLOCK, copy]) == [True, not purged]


def test_a_node_takes_no_copy_just_after_a_purge_or_its_start():
    purges = Purges(Disk().open(1 << 20), b"p" * 16, 0)
    assert not purges.pass_to_give(0.9 * PURGE_S) and purges.pass_to_give(PURGE_S)
    purges.purge([BLOCK], (), 10)
    assert not purges.pass_to_give(10 + 0.9 * PURGE_S) and purges.pass_to_give(10 + PURGE_S)
