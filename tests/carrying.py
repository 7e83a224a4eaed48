"""Real connections whose bytes a test passes on by hand."""

import socket
from contextlib import ExitStack
from hashlib import blake2b
from itertools import pairwise

from kvpact.memory import Region
from kvpact.net.address import tune
from kvpact.net.connection import Connection
from kvpact.net.loop import Loop
from kvpact.net.proofs import FRAME_MAC_BYTES, TAG_KEY_BYTES
from kvpact.net.pump import Pump

SLOTS = 6


class End:
    """A connection whose other end is the test's own socket, `far`."""

    def __init__(self, stack, loop, pump):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.far = stack.enter_context(socket.create_connection(listener.getsockname()))
            near = listener.accept()[0]
        tune(near), tune(self.far)
        self.link = Connection(loop, pump, near, self, 100)
        stack.callback(self.link.close, "done")
        self.expected, self.messages = [], []

    def on_frame(self, message, sums, slice_bytes):
        if not sums:
            return self.messages.append(bytes(message))
        payload, message = self.expected.pop(0), bytes(message)
        if callable(payload):
            payload = payload(self.link.sizes)
        payload.sums, payload.arrived = sums, lambda whole: self.messages.append(message)
        return payload

    def on_close(self, cause):
        assert cause == "done"


def carry(rng, sent, received, macs=False):
    """Sends a payload between two small frames, and passes the bytes on in random pieces."""
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := Pump(loop, 2)).close)
        sender, receiver = End(stack, loop, pump), End(stack, loop, pump)
        if macs:  # as on a link with a secret
            sender.link.sent_hash = blake2b(key=b"key", digest_size=FRAME_MAC_BYTES)
            receiver.link.received_hash = sender.link.sent_hash.copy()
            sender.link.sent_tag_key = receiver.link.received_tag_key = bytes(TAG_KEY_BYTES)
        receiver.expected.append(received)
        passed = 0
        for message, payload in ((b"before", None), (b"slices", sent), (b"after", None)):
            sender.link.send(message, payload)
        held, left = b"", sender.link.written
        while len(receiver.messages) < 3:
            loop.flush()
            loop.run_once(0 if left else 0.01)
            near_an_end = min(left, sender.link.written - left) < 100
            most = rng.randint(1, 9) if near_an_end else min(rng.randint(1, 300_000), left - 90)
            try:
                held = held or sender.far.recv(most)
                count = receiver.far.send(held)
            except BlockingIOError:
                continue
            held, left, passed = held[count:], left - count, passed + count
        assert receiver.messages == [b"before", b"slices", b"after"]
        assert receiver.link.received == passed
        assert passed == sender.link.written or sent.compress


def random_pool(rng, slice_bytes):
    cuts = sorted({0, slice_bytes, *rng.choices(range(slice_bytes), k=rng.choice([0, 2, 200]))})
    spans = [(SLOTS * a, b - a, b - a) for a, b in pairwise(cuts)]
    region = Region.create("test", SLOTS * slice_bytes)
    region.view[:] = rng.randbytes(SLOTS * slice_bytes)
    return region, spans


def slice_in(region, spans, slot):
    return b"".join(region.view[at + slot * step :][:length] for at, length, step in spans)
