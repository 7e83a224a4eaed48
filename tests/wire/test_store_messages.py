"""Messages of a later release are tolerated, and damaged ones cost only their link."""

from array import array
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import DecodeError, msgpack
from raw import RawClient

from kvpact.backends.base import Context
from kvpact.backends.native.addresses import Occupants
from kvpact.backends.native.client import NativeClient
from kvpact.backends.task import CLAIM, LOOKUP, WALK, Batch, Task
from kvpact.net.links import ProtocolError
from kvpact.protocol import codes
from kvpact.protocol.messages import (
    ANNOUNCEMENT_ID,
    MAX_MESSAGE_BYTES,
    Answer,
    AskLog,
    Claim,
    Get,
    Job,
    LogPage,
    Lookup,
    NodeGreeting,
    Offload,
    Part,
    Ping,
    Put,
    Reach,
    Revoke,
    Unsupported,
)
from kvpact.protocol.requests import Request, decode_request
from kvpact.protocol.revocations import ENTRY, PAGE_ENTRIES, retirement, withdrawal
from kvpact.protocol.stamps import first_stamp, stamps_from
from kvpact.protocol.version import LEVEL
from kvpact.sizes import MAX_KEYS, MAX_RANKS

ID, STAMPS = b"i" * 16, array("Q", [5, 6]).tobytes()
ENTRIES = retirement(ID) + withdrawal(5, 2)
OFFLOAD, PART, JOB = Offload(ID, ID, 2, 1, 1), Part((0,), (0,), 1), Job(ID, 1, 1.0)
REQUESTS = [
    Revoke(1, ENTRIES),
    AskLog(1, ID, 3),
    Lookup(1, ID * 2, True, STAMPS),
    Get(1, JOB, PART, ID * 2, 2, True, wanted=STAMPS),
    Put(1, OFFLOAD, PART, bytes(4), ID * 2, stamps=STAMPS, earlier=bytes(8)),
    Claim(1, OFFLOAD, bytes(4), ID * 2, 1.0, earlier=bytes(8)),
]
ODD_VALUES = [None, -1, 0, 1 << 63, 0.5, b"", b"\x18", bytes(7), bytes(33), "text", [], [[1]], {}]


def damaged(message, rng):
    data = bytearray(msgpack.encode(message))
    if rng.random() < 0.5:
        fields = msgpack.decode(data)
        fields[rng.randrange(len(fields))] = rng.choice(ODD_VALUES)
        return msgpack.encode(fields)
    data[rng.randrange(len(data))] = rng.randrange(256)
    return bytes(data[: rng.choice((len(data), rng.randrange(len(data))))])


@pytest.mark.parametrize("request_", REQUESTS, ids=lambda request: type(request).__name__)
def test_fields_that_a_later_release_appends_are_ignored(request_):
    fields = msgpack.decode(msgpack.encode(request_))
    later = [[*field, "inner"] if isinstance(field, list) else field for field in fields]
    assert decode_request(msgpack.encode([*later, b"tenant", {"tier": 2}])) == request_


def test_an_unknown_request_is_refused_and_its_link_goes_on(cluster):
    with RawClient(cluster.node().address) as client:
        client.send([99, 7, b"of a later release"])
        refusal = client.receive(Unsupported)
        assert refusal.id == 7 and "99" in refusal.reason
        assert client.ask(Ping(8)).id == 8


def test_a_known_request_with_a_bad_field_is_not_taken_for_an_unknown_one():
    with pytest.raises(DecodeError):
        decode_request(msgpack.encode([Revoke.__struct_config__.tag, 1, "no entries"]))


@pytest.mark.parametrize("seed", range(5))
def test_a_damaged_request_is_decoded_or_raises_a_decode_error(seed):
    rng, outcomes = Random(seed), set()
    for _ in range(3000):
        try:
            decoded = decode_request(damaged(rng.choice(REQUESTS), rng))
        except (DecodeError, UnicodeDecodeError):
            outcomes.add("error")
        else:
            assert isinstance(decoded, Request | Unsupported)
            outcomes.add(isinstance(decoded, Unsupported))
    assert outcomes == {"error", True, False}


def test_the_longest_messages_fit_a_frame():
    most, ids = 1 << 62, ID * MAX_KEYS
    job = Job(ID, MAX_KEYS * MAX_RANKS, 1.0, replica=most)
    for message in (
        Get(most, job, PART, ids, 256, True, True, most, bytes(8 * MAX_KEYS)),
        Claim(most, OFFLOAD, bytes(2 * MAX_KEYS), ids, 1.0, earlier=bytes(4096)),
        LogPage(most, ID, most, bytes(PAGE_ENTRIES * ENTRY.size)),
    ):
        assert len(msgpack.encode(message)) <= MAX_MESSAGE_BYTES


@pytest.mark.parametrize("seed", range(5))
def test_an_offloads_stamps_follow_its_first(seed):
    rng = Random(seed)
    first = first_stamp(rng.choice((b"\xff" * 16, bytes(16), rng.randbytes(16))))
    positions = sorted(rng.sample(range(MAX_KEYS), 50))
    assert first and list(stamps_from(first, positions)) == [first + at for at in positions]


def open_client():
    """Its link is a stand-in. Requests 1 to 4 are a lookup, a claim, a walk and one for the log."""
    network = SimpleNamespace(loop=SimpleNamespace(now=0.0), dial=Mock(), machine=bytes)
    network.clock = network.raw_clock = network.date = float
    network.rng = None
    listener, pages = Mock(members=()), []
    context = Context(network, 1, 1, listener, None, None)
    client = NativeClient("n", bytes, context, Occupants({}), {}, checks_address=False)
    client.probe()
    network.dial.call_args.args[3](Mock(), msgpack.encode(NodeGreeting(ID, ID, level=LEVEL)))
    for step in (LOOKUP, CLAIM, WALK):
        offload = OFFLOAD if step is CLAIM else None
        task = Task(0, step, ID * 2, offload=offload)
        client.send(Batch(task, "n", step, range(2)))
    client.read_log(ID, 0, pages.append)
    return client, listener, pages


HITS = codes.whole(codes.HIT) * 2
REPLIES = [
    Answer(1, HITS, STAMPS, map_version=3),
    Answer(2, bytes([codes.MOVED, codes.HIT]), STAMPS),
    Reach(3, b"\1\1", stamps=STAMPS),
    LogPage(4, ID, 2, ENTRIES),
    LogPage(ANNOUNCEMENT_ID, ID, 2, ENTRIES),
]


@pytest.mark.parametrize(
    "reply",
    [
        Answer(1, HITS),
        Answer(2, HITS, STAMPS[:8]),
        Reach(3, b"\1\1", stamps=STAMPS[:8]),
        LogPage(ANNOUNCEMENT_ID, ID, 2, ENTRIES[:-1]),
        Unsupported(1, "too old"),
    ],
)
def test_a_hit_without_its_stamp_or_a_torn_revocation_costs_the_link(reply):
    client, *_ = open_client()
    with pytest.raises(ProtocolError):
        client.on_frame(msgpack.encode(reply), array("Q"), 0)


@pytest.mark.parametrize("seed", range(5))
def test_what_a_client_passes_on_from_a_damaged_reply_is_well_formed(seed):
    rng, passed_on = Random(seed), 0
    for _ in range(300):
        client, listener, pages = open_client()
        try:
            client.on_frame(damaged(rng.choice(REPLIES), rng), array("Q"), 0)
        except (DecodeError, UnicodeDecodeError, ProtocolError):
            continue
        for (_, found, stamps, start), _ in listener.finished.call_args_list:
            assert start + len(found) <= 2 and (codes.HIT not in found or len(stamps) == len(found))
        for (_, reach), _ in listener.reached.call_args_list:
            assert reach is None or len(reach.stamps) == 8 * reach.held.count(1)
        for (_, entries), _ in listener.revoked.call_args_list:
            assert all(len(entry) == ENTRY.size for entry in entries)
        assert not any(len(page.entries) % ENTRY.size for page in pages)
        passed_on += len(listener.mock_calls) > 1 or bool(pages)
    assert passed_on > 20
