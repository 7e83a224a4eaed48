"""A blocking client that speaks the wire protocol by hand, so that tests can stop or lie at any
step."""

import errno
import itertools
import os
import socket
import struct
from array import array

from msgspec import msgpack
from xxhash import xxh3_64_intdigest

from kvpact.backends._blocks import salts
from kvpact.keys.identity import ID_BYTES, digest
from kvpact.net.address import numeric_address, split_address
from kvpact.net.links import Refusal
from kvpact.net.proofs import (
    FRAME_MAC_BYTES,
    NONCE_BYTES,
    Challenge,
    Hello,
    Proof,
    frame_hashes,
    prove,
)
from kvpact.protocol import codes
from kvpact.protocol.messages import (
    PURPOSE,
    Answer,
    Echo,
    Get,
    Job,
    Offload,
    Part,
    Ping,
    Put,
    Revoke,
    Settle,
)
from kvpact.protocol.revocations import retirement, store_id
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.version import PROTOCOL_VERSION

GENERATION = b"g" * 16
PREFIX = struct.Struct("<III")  # of a frame: bytes of message, slices, bytes a slice
HAS_SIZES = 1 << 30  # a flag among the slices

_ECHO = msgpack.encode(Echo())


def block_id(name):
    return digest("test block", name)


def next_mac(link_hash, head):
    if link_hash is None:
        return b""
    link_hash.update(head)
    return link_hash.digest()


def encode_frame(message, slices=(), link_hash=None, plain_bytes=0, sums=None):
    """With `plain_bytes`, the slices that are shorter pass for coded ones."""
    data = message if isinstance(message, bytes) else msgpack.encode(message)
    sums = array("Q", sums or range(len(slices))).tobytes()
    prefix = PREFIX.pack(len(data), len(slices), len(slices[0]) if slices else 0)
    if plain_bytes:
        prefix = PREFIX.pack(len(data), len(slices) | HAS_SIZES, plain_bytes)
        sums += array("I", map(len, slices)).tobytes()
    return b"".join([prefix, data, next_mac(link_hash, prefix + data), sums, *slices])


def get_request(request_id, blocks, size, stamps=()):
    count = len(blocks) // ID_BYTES
    job = Job(os.urandom(ID_BYTES), count * size, patience_s=60)
    part, wanted = Part((0,), (0,), size), array("Q", stamps).tobytes()
    return Get(request_id, job, part, blocks, count, patient=False, counts=True, wanted=wanted)


class RawLink:
    sent_hash = received_hash = None

    def __init__(self, target):
        """`target` is an address to call, or an accepted socket."""
        called = isinstance(target, str)
        self.sock = socket.create_connection(split_address(target), 20) if called else target
        self.sock.settimeout(20)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.sock.close()

    def send(self, message, slices=(), sums=None):
        self.sock.sendall(encode_frame(message, slices, self.sent_hash, sums=sums))

    def read(self, count):
        data = bytearray()
        while len(data) < count:
            if not (piece := self.sock.recv(count - len(data))):
                raise ConnectionResetError("closed")
            data += piece
        return bytes(data)

    def receive(self, kind):
        message_bytes, slices, slice_bytes = PREFIX.unpack(prefix := self.read(PREFIX.size))
        message = self.read(message_bytes)
        if self.received_hash:
            assert self.read(FRAME_MAC_BYTES) == next_mac(self.received_hash, prefix + message)
        if (
            message == _ECHO and kind is not Echo
        ):  # a node times its link, and manages without the reply
            return self.receive(kind)
        self.last = msgpack.decode(message, type=kind)
        self.read(8 * slices)
        self.slices = [self.read(slice_bytes) for _ in range(slices)]
        return self.last

    def shake_hands(self, purpose=PURPOSE, secret=b"", greeting=b"", version=PROTOCOL_VERSION):
        """The other side's proof or refusal."""
        address = numeric_address(self.sock.getpeername())
        hello = Hello(version, purpose, os.urandom(NONCE_BYTES), address, address)
        self.send(hello)
        if isinstance(challenge := self.receive(Challenge | Refusal), Refusal):
            return challenge
        self.send(prove([secret], "caller", hello, challenge, greeting))
        answer = self.receive(Proof | Refusal)
        if secret and isinstance(answer, Proof):
            self.sent_hash, self.received_hash = frame_hashes(secret, hello, challenge)
        return answer

    def send_last(self, data):
        """Send these bytes, and wait until the other side has dealt with them and closed."""
        try:
            self.sock.sendall(data)
            self.sock.shutdown(socket.SHUT_WR)
            while self.sock.recv(1 << 20):
                pass
        except OSError as error:
            if not isinstance(error, ConnectionError) and error.errno != errno.ENOTCONN:
                raise


class RawClient(RawLink):
    """Rank 0 of a replica, at a store node."""

    def __init__(self, address, secret=b"", greeting=b""):
        super().__init__(address)
        self._ids = itertools.count(2)
        assert isinstance(self.shake_hands(secret=secret, greeting=greeting), Proof)

    def ask(self, request, slices=()):
        self.send(request, slices)
        return self.receive(Answer)

    def put(self, block, data, ranks=1, generation=GENERATION):
        """Stage rank 0's slice, and return the offload's tag."""
        offload = Offload(os.urandom(16), generation, 1, ranks, ranks * len(data))
        (salt,) = array("Q", salts(block, array("Q", [first_stamp(offload.tag)]), b"\0"))
        put = Put(1, offload, Part((0,), (0,), len(data)), bytes(2), block)
        self.send(put, [data], [salt ^ xxh3_64_intdigest(data)])
        self.receive(Answer)
        return offload.tag

    def settle(self, tag, code=codes.STORED):
        self.send(Settle(tag, bytes([code])))
        self.ask(Ping(1))

    def store(self, block, data, **options):
        """Returns the write's stamp."""
        tag = self.put(block, data, **options)
        assert self.last.codes == bytes([codes.STORED])
        self.settle(tag)
        return first_stamp(tag)

    def get(self, block, size, stamp=0):
        """It never releases an answer, so each request has an id of its own."""
        self.ask(get_request(next(self._ids), block, size, [stamp] if stamp else []))
        return self.slices[0] if self.slices else None


def revoke(address, *entries, store=None):
    """In the log of the list that has only this node, unless another `store` is named."""
    with RawClient(address, greeting=store_id(store or address)) as client:
        assert client.ask(Revoke(1, b"".join(entries))).codes == b""


def retire(address, generation, store=None):
    revoke(address, retirement(generation), store=store)


def is_retired(address, generation):
    with RawClient(address) as client:
        client.put(os.urandom(ID_BYTES), b"new", generation=generation)
        return client.last.codes == bytes([codes.RETIRED])
