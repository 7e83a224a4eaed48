"""Those who are on the links' path, in a world whose replicas encrypt."""

from contextlib import contextmanager
from unittest.mock import patch

from xxhash import xxh3_64_intdigest

from kvpact.net._pump import gather
from kvpact.protocol.messages import PURPOSE
from simulation.checks import Violation
from simulation.deliveries import ANSWER_TAG, PUT_TAG
from simulation.link import Link

HEADER_BYTES = 32  # of an encrypted slice: all that its key and nonce come from
TELLING_BYTES = 16


@contextmanager
def _on_path(meddle):
    send = Link.send

    def sending(link, message, payload=None):
        was_open = not link.closed
        send(link, message, payload)
        if was_open and link._frames:
            meddle(link, link._frames[-1], payload)

    with patch.object(Link, "send", sending):
        yield


def eavesdropper(headers):
    """Raises if a link shows anything of a plain slice. `headers` is a set, which it fills."""
    checksums = set()

    def listen(link, frame, payload):
        if link.purpose != PURPOSE:
            windows = (frame.message[at : at + 8] for at in range(len(frame.message)))
            if not checksums.isdisjoint(windows):
                raise Violation("only ciphertext", "a vote has a plain slice's checksum")
        elif payload and frame.tag == PUT_TAG:
            frame.take_slices()
            size, count, at = payload.plain_bytes, len(frame.sums), 0
            plain = gather(payload.region.view, payload.extents, size * count)
            for n, stored_size in enumerate(frame.sizes or [frame.slice_bytes] * count):
                own, stored = (
                    plain[n * size :][:size],
                    bytes(frame.data[at : (at := at + stored_size)]),
                )
                if own[:TELLING_BYTES] in stored or stored[:HEADER_BYTES] in headers:
                    raise Violation("only ciphertext", "a slice is plain, or repeats a nonce")
                headers.add(stored[:HEADER_BYTES])
                checksums.add(xxh3_64_intdigest(own).to_bytes(8, "little"))

    return _on_path(listen)


def swapper():
    """As a node that answers each reload with the first one's slices, and mends the sums."""
    first = []

    def swap(link, frame, payload):
        if link.purpose == PURPOSE and payload and frame.tag == ANSWER_TAG:
            frame.take_slices()
            first.append(frame.data)
            frame.sums[0] ^= xxh3_64_intdigest(frame.data) ^ xxh3_64_intdigest(first[0])
            frame.data = first[0]

    return _on_path(swap)
