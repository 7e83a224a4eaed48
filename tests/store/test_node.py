"""What a real node tells its clients about itself and its neighbours."""

import os
import time

import pytest
from raw import GENERATION, RawClient, block_id, encode_frame

from kvpact import codes
from kvpact.timing import NODE_SILENCE_S
from kvpact.wire.store_messages import (
    PLACED_IN_LIST,
    Answer,
    AskIdentities,
    AskState,
    Displaced,
    Echo,
    Identify,
    Identities,
    Lookup,
    Offload,
    Part,
    Ping,
    Put,
    Seen,
    Settle,
    Sightings,
    Working,
)

A, B, C = map(block_id, "abc")


def test_a_node_lists_the_identities_that_it_holds_and_those_in_use(cluster):
    node, other = cluster.node("1MiB"), b"o" * 16
    with RawClient(node.address) as gone, RawClient(node.address) as client:
        gone.store(C, bytes(5), generation=other)
        client.send(Identify(b"i" * 16, GENERATION, "llama"))
        client.store(A, bytes(10))
        client.store(B, bytes(10))
        client.send(AskIdentities(1))
        used, unused = client.receive(Identities).identities
        assert (used.description, used.blocks, used.stored_bytes, used.links) == ("llama", 2, 20, 1)
        assert (unused.generation, unused.blocks, unused.links) == (other, 1, 0)
        assert used.idle_s is not None and unused.idle_s is None
        client.send(AskIdentities(1, other))
        assert client.receive(Identities).identities == [unused]


def clock_of(client):
    return client.ask(AskState(1, time.time())).state.clock_s


def test_a_neighbour_tells_all_who_asked_when_another_server_appears(cluster):
    node = cluster.node("1MiB")
    with RawClient(node.address) as early, RawClient(node.address) as late:
        now = clock_of(early)
        for client, server, age_s, expected in [
            (early, A, 50, [A]),
            (late, C, 100, [A, C]),
            (late, A, 50, [A, C]),
        ]:
            client.send(Seen(1, "x:1", server, now - age_s))
            assert [server for server, _ in client.receive(Sightings).servers] == expected
        late.send(Seen(1, "x:1", B, now))
        told = early.receive(Sightings)
        assert (told.id, [server for server, _ in told.servers]) == (0, [B, A])


def test_a_displaced_node_drops_only_the_plain_keys_that_it_had_before(cluster):
    with RawClient(cluster.node("1MiB").address) as client:
        long_ago = clock_of(client) - 1000
        client.store(A, b"old")
        client.store(C, b"placed")
        client.ask(Displaced(1, long_ago))
        assert client.get(A, 3) == b"old"
        client.ask(Displaced(1, clock_of(client)))
        client.store(B, b"new")
        client.ask(Displaced(1, long_ago))
        assert (client.get(A, 3), client.get(B, 3)) == (None, b"new")
        assert client.ask(Lookup(1, PLACED_IN_LIST, C, False)).codes == bytes([codes.HIT])


def test_news_of_another_server_that_was_held_up_costs_no_newer_block(cluster):
    with RawClient(cluster.node("1MiB").address) as client:
        news = Displaced(1, clock_of(client))
        time.sleep(0.3)
        client.store(A, b"new")
        client.ask(news)
        assert client.get(A, 3) == b"new"


def test_a_node_says_that_it_works_while_a_frame_arrives_slowly(cluster):
    offload = Offload(os.urandom(16), GENERATION, 1, 1, 3000)
    frame = encode_frame(Put(7, 0, offload, Part(0, 0, 3000), bytes(2), A), [bytes(3000)])
    with RawClient(cluster.node("1MiB").address) as client:
        client.send(Identify(b"i" * 16, GENERATION, ""))
        client.sock.sendall(frame[:1000])
        first = client.receive(Working).received
        time.sleep(0.3)  # with nothing new, it has nothing to say
        client.sock.sendall(frame[1000:2000])
        assert client.receive(Working).received == first + 1000
        client.sock.sendall(frame[2000:])
        while isinstance(client.receive(Answer | Working), Working):
            pass
        assert client.last.codes == bytes([codes.STORED])


@pytest.mark.parametrize(
    ("verdict", "answer"),
    [(codes.STORED, codes.HIT), (codes.CANCELLED, codes.STORED), (None, codes.RIVAL_WRITE)],
)
def test_the_last_slice_of_an_overtaken_write_waits_for_its_rivals_verdict(
    cluster, verdict, answer
):
    offload = Offload(b"o" * 16, GENERATION, 1, 2, 2)
    first, last = (Put(7, 0, offload, Part(n, n, 1), bytes(2), A, True) for n in range(2))
    with RawClient(cluster.node("1MiB").address) as client:
        assert client.ask(first, [b"x"]).codes == bytes([codes.STAGED])
        rival = client.put(A, b"yy")
        then = Settle(rival, bytes([verdict])) if verdict else Ping(1)
        client.sock.sendall(encode_frame(last, [b"x"]) + encode_frame(then))
        while getattr(client.receive(Answer | Working), "id", None) != last.id:
            pass
        assert client.last.codes == bytes([answer])


@pytest.mark.parametrize(
    ("writer_sends", "answer"),
    [
        (lambda tag: [Settle(tag, bytes([codes.STORED])), Echo()], codes.HIT),
        (lambda tag: [Echo()], codes.RIVAL_WRITE),
        (lambda tag: [], codes.RIVAL_WRITE),
    ],
    ids=["held up", "undecided", "paused"],
)
def test_a_read_waits_for_a_verdict_that_is_held_up_on_its_writers_link(
    cluster, writer_sends, answer
):
    node = cluster.node("1MiB")
    with RawClient(node.address) as writer, RawClient(node.address) as reader:
        tag = writer.put(A, b"x")
        reader.send(Lookup(1, 0, A, patient=True))
        writer.receive(Echo)  # the usual wait is over
        for message in writer_sends(tag):
            writer.send(message)
        reader.sock.settimeout(NODE_SILENCE_S)
        while isinstance(reader.receive(Answer | Working), Working):
            pass
        assert reader.last.codes == bytes([answer])
