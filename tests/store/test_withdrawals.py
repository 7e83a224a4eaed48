"""A node drops a withdrawn write in whatever state it is."""

from random import Random
from types import SimpleNamespace

import pytest
from raw import RawClient, block_id

from kvpact.store.staging import NOT_SERVED
from kvpact.store.terms import SavedTerm, Terms
from kvpact.wire.store_messages import FIXED_LIST, Drop, first_stamp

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
