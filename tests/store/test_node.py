"""What a real node tells its clients about itself and its blocks."""

import os
import time
from array import array

import pytest
from raw import GENERATION, RawClient, block_id, encode_frame

from kvpact.protocol import codes
from kvpact.protocol.messages import (
    SUCCESSOR_BYTES,
    Answer,
    Echo,
    Identify,
    Lookup,
    Offload,
    Part,
    Ping,
    Put,
    Reach,
    Settle,
    Walk,
    Working,
)
from kvpact.protocol.queries import AskIdentities, Identities
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import NODE_SILENCE_S, QUIET_S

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


def test_a_node_says_that_it_works_while_a_frame_arrives_slowly(cluster):
    offload = Offload(os.urandom(16), GENERATION, 1, 1, 3000)
    frame = encode_frame(Put(7, offload, Part((0,), (0,), 3000), bytes(2), A), [bytes(3000)])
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
    first, last = (Put(7, offload, Part((n,), (n,), 1), bytes(2), A) for n in range(2))
    with RawClient(cluster.node("1MiB").address) as client:
        assert client.ask(first, [b"x"]).codes == bytes([codes.STAGED])
        time.sleep(QUIET_S)  # so that a rival may overtake it
        rival = client.put(A, b"yy")
        assert client.last.codes == bytes([codes.STORED])
        then = Settle(rival, bytes([verdict])) if verdict else Ping(1)
        client.sock.sendall(encode_frame(last, [b"x"]) + encode_frame(then))
        while getattr(client.receive(Answer | Working), "id", None) != last.id:
            pass
        assert client.last.codes == bytes([answer])
        assert client.last.stamps == packed(first_stamp(rival) * (answer == codes.HIT))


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
        reader.send(Lookup(1, A, patient=True))
        writer.receive(Echo)  # the usual wait is over
        for message in writer_sends(tag):
            writer.send(message)
        reader.sock.settimeout(NODE_SILENCE_S)
        while isinstance(reader.receive(Answer | Working), Working):
            pass
        assert reader.last.codes == bytes([answer])


def packed(*stamps):
    return array("Q", stamps).tobytes()


@pytest.mark.parametrize("size", [3, 1 << 20], ids=["unasked", "in turns"])
def test_a_read_that_names_a_write_gets_that_one_or_none_and_never_waits(cluster, size):
    node = cluster.node()

    def read(block, stamp=0):
        with RawClient(node.address) as reader:
            return reader.get(block, size, stamp), reader.last.stamps

    with RawClient(node.address) as client:
        stored, in_doubt = client.store(A, b"a" * size), first_stamp(client.put(B, b"b" * size))
        assert read(A, stored) == (b"a" * size, packed(stored))
        assert read(B, in_doubt) == (b"b" * size, packed(in_doubt))
        assert read(A, in_doubt) == read(B, stored) == read(B) == (None, packed(0))
        answer = client.ask(Lookup(1, A + A + B + B, True, packed(0, in_doubt, in_doubt, stored)))
        assert list(answer.codes) == [codes.HIT, codes.ABSENT, codes.HIT, codes.ABSENT]
        assert answer.stamps == packed(stored, 0, in_doubt, 0)


def test_a_walk_gives_the_stamps_of_its_hits_also_after_it_has_waited(cluster):
    node = cluster.node("1MiB")
    with RawClient(node.address) as writer, RawClient(node.address) as reader:
        stamp, tag = writer.store(C, b"c"), writer.put(A, b"a")
        walk = encode_frame(Walk(1, A + B + C, bytes(3 * SUCCESSOR_BYTES)))
        reader.sock.sendall(walk + encode_frame(Settle(tag, bytes([codes.STORED]))))
        assert reader.receive(Reach).stamps == packed(stamp)
        assert reader.receive(Reach).stamps == packed(first_stamp(tag), stamp)
