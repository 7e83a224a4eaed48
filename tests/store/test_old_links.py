"""A node obeys only the latest link of each rank."""

import contextlib
import os

import pytest
from raw import GENERATION, RawClient, block_id

from kvpact.protocol import codes
from kvpact.protocol.messages import (
    Answer,
    ExecutorGreeting,
    Offload,
    Part,
    Ping,
    Put,
    Serial,
    Settle,
)
from kvpact.protocol.revocations import store_id
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.version import LEVEL

BLOCK = block_id("key")
CAPACITY_BYTES = 4 << 20


@pytest.fixture
def link(cluster):
    address = cluster.node(str(CAPACITY_BYTES)).address

    def link(number, caller=b"c" * 16):
        greeting = ExecutorGreeting(Serial(caller, number), store_id(address), level=LEVEL).encode()
        return cluster.enter_context(RawClient(address, greeting=greeting))

    return link


def arrives_late(link, request, slices=()):
    with contextlib.suppress(ConnectionError):
        link.send(request, slices)
        link.receive(Answer)


@pytest.mark.parametrize("size", [8, 1 << 20])
@pytest.mark.parametrize("with_verdict", [False, True])
def test_a_late_duplicate_neither_hides_nor_replaces_a_newer_write(link, size, with_verdict):
    first, second = b"1" * size, b"2" * size
    offload = Offload(os.urandom(16), GENERATION, 1, 1, size)
    put = Put(1, offload, Part((0,), (0,), size), bytes(2), BLOCK)
    stuck_with_slices, stuck_with_verdict, latest = link(1), link(2), link(3)
    assert latest.ask(put, [first]).codes == bytes([codes.STORED])
    latest.settle(offload.tag)
    latest.store(block_id("evicts it"), bytes(CAPACITY_BYTES))
    latest.store(BLOCK, second)

    arrives_late(stuck_with_slices, put, [first])
    if with_verdict:
        arrives_late(stuck_with_verdict, Settle(offload.tag, bytes([codes.STORED]), 1))
    assert latest.get(BLOCK, size, first_stamp(offload.tag)) is None
    assert latest.get(BLOCK, size) == second


def test_a_late_or_second_attempt_and_other_ranks_leave_the_latest_link_open(link):
    latest = link(5)
    link(4), link(5), link(6, caller=b"d" * 16)
    assert latest.ask(Ping(7)).id == 7
    link(6)
    with pytest.raises(ConnectionError):
        latest.ask(Ping(8))
