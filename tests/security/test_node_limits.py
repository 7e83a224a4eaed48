"""Clients that send garbage, never read, never speak or vanish, at a real node."""

import contextlib
import os
import random
import time
from array import array

import psutil
import pytest
from cluster import eventually
from msgspec import inspect, msgpack
from nonsense import Nonsense, mangle
from raw import RawClient, RawLink, block_id, encode_frame, get_request

from kvpact.net.links import Refusal
from kvpact.net.proofs import Challenge, Hello, Proof
from kvpact.node.serve.clients import MAX_BACKLOG_BYTES
from kvpact.protocol import codes
from kvpact.protocol.clocks import Filter
from kvpact.protocol.messages import (
    PURPOSE,
    Answer,
    Ask,
    Get,
    Offload,
    Part,
    Ping,
    Put,
    Release,
    Revoke,
)
from kvpact.protocol.requests import Request
from kvpact.protocol.revocations import retirement, store_id, withdrawal
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.version import PROTOCOL_VERSION
from kvpact.timing import RECOVERY_S

A, B = block_id("a"), block_id("b")


def peak_bytes(node):
    with open(f"/proc/{node.process.pid}/status") as status:
        return next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))


def serves(node, size=1000):
    with RawClient(node.address) as client:
        client.store(block := os.urandom(16), data := os.urandom(size))
        return client.get(block, size) == data


def test_garbage_before_the_handshake(cluster):
    node, rng = cluster.node("1MiB"), random.Random(0)
    steps = Nonsense(rng, Hello | Challenge | Proof | Refusal, version=lambda: PROTOCOL_VERSION)
    hello = msgpack.encode(Hello(PROTOCOL_VERSION, PURPOSE, bytes(16)))
    for _ in range(1000):
        messages = [rng.choice([hello, mangle(rng, hello), steps.message()]) for _ in range(2)]
        data = b"".join(map(encode_frame, messages))
        with RawLink(node.address) as link:
            link.send_last(rng.choice([data, mangle(rng, data), b"GET / HTTP/1.1\r\n\r\n"]))
    assert serves(node)
    eventually(lambda: psutil.Process(node.process.pid).num_fds() < 20)


def nonsense_part(rng, size):
    """Mostly, some ranks of a block of two."""
    ranks = rng.choice([(0,), (0,), (0,), (1,), (1,), (0, 1), (1, 0), (0, 0)])
    offsets = tuple(rank * size for rank in ranks)
    if rng.random() < 0.1:
        ranks = tuple(rng.choices([0, 1, 2, 63], k=rng.choice([0, 1, 2, 64])))
        offsets = tuple(rng.choices([0, 1, 511, size, 1 << 32], k=len(ranks)))
    return Part(ranks, offsets, size)


def nonsense_frame(requests, kind=None):
    rng, request = requests.rng, requests.value()
    if kind or rng.random() < 0.3:  # most links are closed before they come to one by chance
        request = requests.value(inspect.type_info(kind or rng.choice([Get, Ask, Put])))
    slices, plain_bytes = [], 0
    if isinstance(request, Put) and rng.random() < 0.95:
        size, count = rng.choice([1, 700, 40_000]), rng.randint(1, 3)
        request.positions = array("H", rng.choices([0, 1, 2, 4095], k=count)).tobytes()
        request.blocks = b"".join(bytes([rng.randrange(6)]) * 16 for _ in range(count))
        request.stamps = rng.choice([b"", b"", rng.randbytes(8 * count)])
        request.offload.block_bytes = rng.choice([size, size, 2 * size, 1 << 32])
        if rng.random() < 0.5:  # so that several puts can make up a block
            offload, size = request.offload, 40_000 if request.offload.tag[0] % 2 else 600
            offload.count, offload.ranks, offload.block_bytes = 3, 2, 2 * size
            request.positions = array("H", range(count)).tobytes()
            request.blocks = b"".join(bytes([3 + n]) * 16 for n in range(count))
        request.part = nonsense_part(rng, size)
        slices = [bytes(size)] * count * len(request.part.ranks)
        if plain_bytes := rng.choice([0, size]):
            sizes = [1, size // 2, size - 1, size] * 10 + [0, size + 1]
            slices = [bytes(rng.choice(sizes)) for _ in slices]
    message = msgpack.encode(request)
    message = mangle(rng, message) if rng.random() < 0.03 else message
    data = encode_frame(message, slices, plain_bytes=plain_bytes)
    return mangle(rng, data) if rng.random() < 0.03 else data


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=pytest.mark.slow)])
def test_requests_that_mean_nothing(cluster, seed):
    node, rng = cluster.node("200KiB"), random.Random(seed)
    generations, tags, store = [], [], store_id(node.address)
    requests = Nonsense(
        rng,
        Request,
        tag=lambda: rng.choice(tags),
        generation=lambda: rng.choice(generations),
        ranks=lambda: rng.choice([1, 1, 2]),
        part=lambda: nonsense_part(rng, rng.choice([1, 600, 40_000])),
        filter=lambda: rng.choice([None, Filter(rng.choice([0.0, 1e12]), 0.0, None, (1, 2))]),
        most_slices=lambda: rng.choice([1, 3]),
        patience_s=lambda: rng.choice([0.0, 1.0]),
        width=lambda: rng.choice([1.0, 4.0]),
        wanted=lambda: rng.choice([b"", bytes(8), rng.randbytes(8)]),
        entries=lambda: rng.choice(
            [withdrawal(first_stamp(rng.choice(tags)), 3), rng.randbytes(32)]
        ),
        codes=lambda: bytes([codes.STORED] * 3),
        blocks=lambda: bytes([rng.randrange(6)]) * 16,
        positions=lambda: array("H", [rng.randrange(3)]).tobytes(),
    )
    for _ in range(400):
        tags[:], generations[:] = ([rng.randbytes(16) for _ in range(2)] for _ in range(2))
        for n in range(4):
            with RawClient(node.address, greeting=store) as client:
                data = bytes(rng.choice([600, 50_000]))
                client.settle(client.put(bytes([n % 3]) * 16, data, generation=generations[0]))
                kinds = [Get] * (n == 3) + [None] * 12
                client.send_last(b"".join(nonsense_frame(requests, kind) for kind in kinds))
        with RawClient(node.address, greeting=store) as client:
            for tag in tags + [bytes([n]) * 16 for n in range(6)]:
                client.settle(tag, codes.CANCELLED)
            for generation in generations:
                assert not client.ask(Revoke(1, retirement(generation))).codes
    stats = node.stats()
    assert min(stats.published, stats.aborted, stats.slices_out) > 10, stats
    assert stats.bytes_in < stats.plain_bytes_in
    eventually(lambda: node.stats().staged_writes == 0)
    assert serves(node, 200 << 10)  # no byte has leaked


@pytest.mark.parametrize(
    ("positions", "blocks"),
    [(bytes(2), A + b"x"), (b"", A), (bytes(3), A), (bytes(4), A), (b"\1\1", A)],
)
def test_packed_lists_that_do_not_match_close_only_their_link(cluster, positions, blocks):
    node, offload = cluster.node("1MiB"), Offload(bytes(16), b"g" * 16, 2, 1, 1)
    with RawClient(node.address) as client, pytest.raises(ConnectionError):
        client.ask(Put(1, offload, Part((0,), (0,), 1), positions, blocks), [b"x"])
    assert serves(node)


@pytest.mark.parametrize("proven", [False, True])
@pytest.mark.parametrize("split", [0, 1])
def test_an_oversized_frame_is_refused_at_its_prefix(cluster, proven, split):
    node = cluster.node("1MiB")
    with (RawClient if proven else RawLink)(node.address) as link:
        link.sock.sendall(b"\xff" * split)
        assert serves(node)  # by now it has read that byte
        with pytest.raises(ConnectionError):
            link.sock.sendall(b"\xff" * (12 - split))
            link.sock.sendall(bytes(64 << 20))
    assert serves(node)


@pytest.mark.parametrize(("clients", "requests"), [(40, 4), (120, 1)])
def test_clients_that_never_read_share_one_bound(cluster, clients, requests):
    node = cluster.node("1MiB")
    with RawClient(node.address) as reader, contextlib.ExitStack() as stack:
        reader.store(A, bytes(30_000))
        before = peak_bytes(node)
        gets = b"".join(encode_frame(get_request(n, A * 250, 30_000)) for n in range(requests))
        for _ in range(clients):
            stack.enter_context(RawClient(node.address)).sock.sendall(gets)
            assert reader.get(A, 30_000)
            reader.send(Release(reader.last.receipt))  # or it would get no further turn
        assert peak_bytes(node) - before < 1.5 * MAX_BACKLOG_BYTES


@pytest.mark.parametrize("kind", [RawLink, RawClient])
def test_idle_connections_cannot_use_up_the_descriptors(cluster, kind):
    node = cluster.node("1MiB")
    node.kill()
    node.command[:0] = ["sh", "-c", 'ulimit -n 128; exec "$@"', "sh"]
    node.start()
    with RawClient(node.address) as busy, contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(kind(node.address))
            busy.ask(Ping(1))
        assert serves(node)
        assert psutil.Process(node.process.pid).num_fds() < 120


def test_a_shortage_of_descriptors_costs_only_the_clients_that_do_not_fit(cluster):
    node, admitted = cluster.node("1MiB"), []
    node.kill()
    node.command[:0] = ["sh", "-c", 'ulimit -n 128; exec "$@"', "sh"]
    node.start()
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            link = stack.enter_context(RawLink(node.address))
            if isinstance(reply := link.shake_hands(), Refusal):
                assert "descriptor" in reply.reason and not reply.final
            else:
                admitted.append(link)
            for link in admitted:
                link.send(Ping(1))
                assert link.receive(Answer).id == 1
        assert 50 < len(admitted) < 128
    eventually(lambda: psutil.Process(node.process.pid).num_fds() < 20)
    assert serves(node)


def half_a_put(client, size):
    offload = Offload(os.urandom(16), b"g" * 16, 1, 1, size)
    frame = encode_frame(Put(1, offload, Part((0,), (0,), size), bytes(2), A), [bytes(size)])
    client.sock.sendall(frame[: size // 2])


def stores(node, size):
    with RawClient(node.address) as client:
        client.settle(client.put(B, bytes(size)))
        return client.get(B, size)


@pytest.mark.slow
def test_a_client_that_vanishes_inside_a_slice_gives_its_space_back(cluster):
    node = cluster.node("1MiB")
    with RawClient(node.address) as client:
        half_a_put(client, 1 << 20)
        eventually(lambda: node.stats().staged_writes)
    eventually(lambda: stores(node, 1 << 20), 8)


@pytest.mark.slow
def test_clients_that_stop_half_way_are_dropped_and_idle_ones_kept(cluster):
    node = cluster.node("2MiB")
    with contextlib.ExitStack() as stack:
        idle, writer, reader = (stack.enter_context(RawClient(node.address)) for _ in range(3))
        silent = stack.enter_context(RawLink(node.address))
        idle.store(A, bytes(1 << 20))
        assert reader.get(A, 1 << 20)  # and never releases it, though it keeps talking
        half_a_put(writer, 1 << 20)
        with pytest.raises(ConnectionError):
            for _ in range(int(2 * RECOVERY_S)):
                time.sleep(1)
                reader.ask(Ping(1))
        for link in (writer, silent):
            with pytest.raises(ConnectionError):
                link.read(1)
        assert idle.ask(Ping(7)).id == 7
        assert serves(node, 2 << 20)
