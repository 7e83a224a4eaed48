"""With a secret, whoever is on a link's path cannot forge a slice."""

import socket
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import product
from random import Random
from types import SimpleNamespace

import pytest
from carrying import SLOTS, End, random_pool
from cluster import slice_of
from msgspec.structs import replace
from proxy import Proxy
from raw import PREFIX, RawLink
from xxhash import xxh3_64_intdigest

from kvpact import Reason
from kvpact.backends.slices import Slots
from kvpact.net._pump import tag_of
from kvpact.net.links import Refusal
from kvpact.net.loop import Loop
from kvpact.net.proofs import FRAME_MAC_BYTES, Challenge, Hello, Proof, authenticate, new_nonce
from kvpact.net.pump import Pump
from kvpact.net.query import node_stats
from kvpact.net.transfer import DISCARD, Payload

SECRET, SIZE = "secret", 256


class Forger(Proxy):
    """Turns one slice into zeros, and mends the sum that comes before it."""

    wanted, forged = None, 0

    def _send(self, source, sink, data):
        if self.wanted and (at := data.find(self.wanted)) > 0:
            old_sum = int.from_bytes(data[at - 8 : at], "little")
            new_sum = old_sum ^ xxh3_64_intdigest(self.wanted) ^ xxh3_64_intdigest(bytes(SIZE))
            data = data[: at - 8] + new_sum.to_bytes(8, "little") + bytes(SIZE) + data[at + SIZE :]
            self.forged += 1
        sink.sendall(data)


@pytest.fixture
def forger(cluster):
    proxy = cluster.enter_context(Forger(""))
    environment = {"KVPACT_SECRET": SECRET, "KVPACT_ALIASES": proxy.address}
    proxy.target = cluster.node("1MiB", env=environment).address
    return proxy


def test_a_slice_that_is_forged_on_its_way_to_a_rank_misses_and_stays_stored(cluster, forger):
    replica = cluster.replica(1, 2, SIZE, store=forger.address, secret=SECRET)
    replica.fill(0, "x")
    assert all(replica.run("offload", [b"a"], [0]).ok)
    forger.wanted = slice_of("x", 0, SIZE)
    assert list(replica.run("reload", [b"a"], [1]).reasons) == [Reason.CHECKSUM]
    forger.wanted = None
    assert all(replica.run("reload", [b"a"], [1]).ok) and replica.holds(1, "x")


def test_a_slice_that_is_forged_on_its_way_to_a_node_is_not_stored(cluster, forger):
    replica = cluster.replica(1, 2, SIZE, store=forger.address, secret=SECRET)
    replica.fill(0, "x")
    forger.wanted = slice_of("x", 0, SIZE)
    assert list(replica.run("offload", [b"a"], [0]).reasons) == [Reason.CHECKSUM]
    assert cluster.nodes[0].stats().wrong_tags == forger.forged == 1
    forger.wanted = None
    assert all(replica.run("offload", [b"a"], [0]).ok)
    assert all(replica.run("reload", [b"a"], [1]).ok) and replica.holds(1, "x")


@pytest.mark.parametrize("changed", [Hello, Challenge])
def test_nobody_on_the_path_can_make_a_side_seem_not_to_know_tags(cluster, changed):
    def pass_on(kind, source, sink):
        step = source.receive(kind)
        sink.send(replace(step, nonce=step.nonce[:-1] + b"!") if kind is changed else step)

    with socket.create_server(("127.0.0.1", 0)) as proxy, ThreadPoolExecutor() as threads:
        alias = f"127.0.0.1:{proxy.getsockname()[1]}"
        node = cluster.node(env={"KVPACT_SECRET": SECRET, "KVPACT_ALIASES": alias})
        threads.submit(node_stats, alias, SECRET, 10)
        with RawLink(proxy.accept()[0]) as to_caller, RawLink(node.address) as to_node:
            pass_on(Hello, to_caller, to_node)
            pass_on(Challenge, to_node, to_caller)
            pass_on(Proof, to_caller, to_node)
            assert to_node.receive(Refusal).reason.startswith("wrong secret")


def test_tags_are_those_of_rfc_10032():
    key, nonce = bytes.fromhex("1001".ljust(32, "0")), bytes.fromhex("100002".ljust(32, "0"))
    tag = tag_of(memoryview(bytes(range(35))), [(0, 3), (3, 32)], key, nonce)
    assert tag.hex() == "c45a98fd9ab8956ce616eb008cfe4e53"


class Receiver(End):
    cause = ""

    def on_frame(self, message, sums, slice_bytes):
        if payload := super().on_frame(message, sums, slice_bytes):
            payload.arrived = self.messages.append
        return payload

    def on_close(self, cause):
        self.cause = cause


def wire_bytes(loop, sender):
    data = bytearray()
    sender.far.setblocking(False)
    while len(data) < sender.link.written:
        loop.flush()
        loop.run_once(0)
        with suppress(BlockingIOError):
            data += sender.far.recv(1 << 20)
    return data


@pytest.mark.parametrize("seed", range(120))
def test_a_change_of_any_bit_behind_a_frames_head_is_found(seed):
    """On each path of the pump: copied or lent, on the loop or a worker, kept or thrown away."""
    rng = Random(seed)
    size = rng.choice([1, 100, 5000, 20_000, 70_000, 400_000])
    is_offload, is_changed, survives = (bool(seed >> bit & 1) for bit in range(3))
    (region, spans), (arena, _) = random_pool(rng, size), random_pool(rng, size)
    of_rank = Slots(region, spans).payload(range(SLOTS), array("Q", range(SLOTS)))
    kept = [not is_offload or rng.random() < 0.7 for _ in range(SLOTS)]
    extents = [(n * size if kept[n] else DISCARD, size) for n in range(SLOTS)]
    of_node = Payload(arena, extents, size, array("Q", range(SLOTS)))
    sent, received = (of_rank, of_node) if is_offload else (of_node, of_rank)
    received.survives_wrong_tag = survives
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := Pump(loop, 2)).close)
        sender, receiver = End(stack, loop, pump), Receiver(stack, loop, pump)
        handshake = b"secret", Hello(0, "", new_nonce()), Challenge(new_nonce())
        authenticate(sender.link, "caller", *handshake)
        authenticate(receiver.link, "listener", *handshake)
        receiver.expected.append(received)
        sender.link.send(b"", sent)
        start, end = PREFIX.size + FRAME_MAC_BYTES, sender.link.written
        sender.link.send(b"after")
        data = wire_bytes(loop, sender)
        places = [range(start, start + 48), range(start, end), range(end - 64, end)]
        if is_changed:
            data[rng.choice(rng.choice(places))] ^= 1 << rng.randrange(8)
        cuts, passed = sorted({*map(rng.choice, places[: rng.randrange(4)]), len(data)}), 0
        while len(receiver.messages) < 2 and not receiver.cause:
            if stop := next((cut for cut in cuts if cut > passed), 0):
                with suppress(BlockingIOError):
                    passed += receiver.far.send(data[passed:stop])
            loop.run_once(0.002)
            if not is_offload and rng.random() < 0.1:
                receiver.link.discard_slices()
        if is_changed and not survives:
            assert receiver.messages == [False] and receiver.cause.startswith("wrong tag")
        else:
            assert receiver.messages == [not is_changed, b"after"]
            assert receiver.link.received == len(data)


def test_a_tags_key_depends_on_the_secret_the_link_and_the_direction():
    hellos = [Hello(0, "", new_nonce()) for _ in range(2)]
    challenges, keys = [Challenge(new_nonce()) for _ in range(2)], set()
    for handshake in product((b"one", b"another"), hellos, challenges):
        authenticate(link := SimpleNamespace(), "caller", *handshake)
        keys |= {link.sent_tag_key, link.received_tag_key}
    assert len(keys) == 16
