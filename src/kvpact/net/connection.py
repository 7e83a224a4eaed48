"""Frames on one non-blocking socket.

A frame is three lengths, a message, their MAC if the link has a secret, one 8-byte sum for each
slice, and the slices. Small slices are copied through a buffer with their neighbours; large ones go
straight between the socket and shared memory, on a worker thread if there is enough to move. A
sender that takes large slices' checksums does so as it sends them, so there the sums follow the
slices, and a flag says so. Another flag says that slices may be coded: then each one's stored size,
in 4 bytes, comes just before the first slice. With a secret, a frame that has slices ends in a tag.

`native/framer.c` writes and reads the frames' heads. This file moves the slices.
"""

import fcntl
import os
import socket
import struct
import sys
import termios
from array import array
from collections import deque
from functools import cached_property
from math import inf
from select import EPOLLIN

from msgspec import DecodeError

from kvpact.net._pump import Framer, Transfer, decode, decrypt, encode, scatter
from kvpact.net.links import Handler, ProtocolError
from kvpact.net.loop import READ_BYTES, Loop
from kvpact.net.pump import Pump
from kvpact.net.transfer import Payload, sending_bytes
from kvpact.sizes import ENCRYPTION_BYTES

MAX_QUEUED_BYTES = 32 << 20
MAX_QUEUED_TRANSFERS = 1024

_MIN_RTT, _NO_SAMPLE = struct.Struct("148xI"), (1 << 32) - 1  # of `struct tcp_info`


class Connection(Framer):
    def __init__(
        self, loop: Loop, pump: Pump, sock: socket.socket, handler: Handler, max_message: int
    ) -> None:
        self.reached = ""
        self._loop = loop
        self._pump = pump
        self.sock = sock
        self._fd = sock.fileno()
        self._receiving: tuple[Transfer, Payload] | None = None
        self._reading = True  # the loop, and no worker, reads
        # In the order of the wire, until they are seen to end; and the bytes copied for each.
        self._sending: deque[tuple[Transfer, int]] = deque()
        self._put_off = 0  # so many at its end have not been started
        super().__init__(self._fd, loop.before_sleep, loop.inbox, self._sending)
        self.handler, self.max_message = handler, max_message
        loop.watch(self._fd, EPOLLIN, self._on_events)
        pump.listeners[self._fd] = self._on_pumped

    def end_by_reset(self, reset: bool) -> None:
        """Whether unsent bytes are dropped when the socket closes, also by the process's death."""
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))

    @property
    def busy(self) -> bool:
        """Whether a frame is half-way in or waits to go out."""
        self._reap()
        return bool(self._sending or self._partial or self._receiving)

    @property
    def receiving(self) -> bool:
        return bool(self._partial or self._receiving)

    @property
    def received(self) -> int:
        if not self._receiving:
            return self._received
        unread = array("i", [0])  # a payload's bytes gather in the kernel before a thread is woken
        fcntl.ioctl(self._fd, termios.FIONREAD, unread)
        return self._received + self._receiving[0].moved + unread[0]

    @property
    def queued_bytes(self) -> int:
        """Memory held by copies that the other side has not taken."""
        waiting = self._sending
        return sum(count for t, count in waiting if t.outcome is None) if waiting else 0

    @cached_property
    def host(self) -> str:
        try:
            peer = self.sock.getpeername()
        except OSError:  # it has been reset
            return ""
        return str(peer[0]) if isinstance(peer, tuple) else ""

    @property
    def least_round_trip_s(self) -> float:
        try:
            info = self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_RTT.size)
        except OSError:
            return inf
        (least_us,) = _MIN_RTT.unpack(info.ljust(_MIN_RTT.size, b"\0"))
        return inf if least_us == _NO_SAMPLE else float(least_us / 1e6)

    def progress(self, up_to: int = sys.maxsize) -> int:
        """Bytes received, plus those of the first `up_to` written that the other kernel has."""
        unsent = array("i", [0])
        fcntl.ioctl(self._fd, termios.TIOCOUTQ, unsent)
        taken = self._sent + sum(t.moved for t, _ in self._sending) - unsent[0]
        return self.received + min(taken, up_to)

    def _send_slices(self, message: bytes, payload: Payload) -> None:
        """Slices that are `lent` are read until the other side has them or the connection is
        closed. Others are copied now."""
        sums, slice_bytes, lent = payload.sums, payload.slice_bytes, payload.lent
        size, sums_follow = payload.size, lent and bool(payload.checksummed)
        number_type = payload.compress and self._pump.number_type(payload)
        if number_type and not lent:
            return self._queue_coded(message, payload, number_type)
        if payload.checksummed and not lent:
            payload.mix_checksums()
        sizes = array("I", [slice_bytes]) * len(sums) if number_type else payload.sizes
        self._queue_head(message, sums, sizes, slice_bytes, size, sums_follow)
        if not lent and size < READ_BYTES:  # it shares a system call with its neighbours
            return self._queue_slices(payload.region.view, payload.extents)
        head = self._take_unsent()
        if not lent:
            return self._send_copy(head, payload)
        transfer = payload.lending(self._fd, head)
        self._pass_tag(transfer)
        if payload.binding:
            transfer.encrypt(payload.binding)
        if number_type:
            self._pump.encode(transfer, number_type)
        for_worker = self._pump.takes(payload, bool(number_type or payload.binding))
        if sums_follow and not for_worker:
            # Reading the slices empties the caches, so it waits for the end of the turn.
            self._sending.append((transfer, len(head)))
            self._put_off += 1
        else:
            self._catch_up()
            self._start_sending(transfer, len(head), for_worker)

    def _queue_coded(self, message: bytes, payload: Payload, number_type: int) -> None:
        sums, slice_bytes = payload.sums, payload.slice_bytes
        sizes, data = encode(payload.region.view, payload.extents, slice_bytes, sums, number_type)
        self._queue_head(message, sums, sizes, slice_bytes, len(data), False)
        self._queue_slices(memoryview(data), [(0, len(data))])

    def _catch_up(self) -> None:
        """Start the transfers that were put off, and forget those that have ended."""
        put_off = []
        while self._put_off:
            self._put_off -= 1
            put_off.append(self._sending.pop())
        self._reap()
        while put_off:
            self._start_sending(*put_off.pop(), False)

    def _send_copy(self, head: bytearray, payload: Payload) -> None:
        """The kernel copies what it has room for, and we copy only the rest."""
        self._catch_up()
        transfer = payload.copying(self._fd, head)
        self._pass_tag(transfer)
        if not self._sending:
            transfer.step()
        self._sent += transfer.moved
        if rest := transfer.take_rest():
            self._send_rest(rest)

    def _send_rest(self, data: bytearray) -> None:
        self._start_sending(sending_bytes(self._fd, data), len(data), False)

    def _flush_behind(self) -> None:
        had_transfers = bool(self._sending)
        self._catch_up()
        if had_transfers and not self._sending:
            return self.flush()
        if data := self._take_unsent():
            self._send_rest(data)
        if self._sending:
            self._check_sending()

    def discard_slices(self) -> None:
        if not self._receiving:
            return
        transfer, payload = self._receiving
        self._pump.receiving.workers.forget(self._fd)
        payload.discard()
        if transfer.outcome is None:
            transfer.discard_rest()
            if not self._reading:
                self._pump.receiving.add(transfer)

    def close(self, cause: str, reset: bool = True) -> None:
        """After this nothing touches a payload's memory. A reset also tells the other side to
        drop what it has not read, so that a node that wakes up does no expired work."""
        if self.closed:
            return
        self.closed = True
        self._pump.forget(self._fd)
        self._loop.forget(self._fd)
        self.end_by_reset(reset)
        self.sock.close()
        self._sending.clear()
        self._put_off, self._takes_slices = 0, False
        receiving, self._receiving = self._receiving, None
        if receiving and receiving[1].arrived:
            receiving[1].arrived(False)
        self.handler.on_close(cause)
        del self.handler  # so that the two need no collector

    def _start_sending(self, transfer: Transfer, copied_bytes: int, for_worker: bool) -> None:
        """Never closes the connection: a failure waits in line for `_check_sending`."""
        outcome = None if self._sending or for_worker else transfer.step()
        if outcome == 0:
            self._sent += transfer.moved
            return
        self._sending.append((transfer, copied_bytes))
        if outcome is None:
            self._pump.sending.add(transfer)

    def _reap(self) -> None:
        waiting = self._sending
        while waiting and waiting[0][0].outcome == 0:
            self._sent += waiting.popleft()[0].moved

    def _check_sending(self) -> None:
        self._reap()
        waiting, started = self._sending, len(self._sending) - self._put_off
        if waiting and (code := waiting[0][0].outcome):
            self.close(os.strerror(code).lower())
        elif started > MAX_QUEUED_TRANSFERS or self.queued_bytes > MAX_QUEUED_BYTES:
            self.close("the other side does not read")

    def _on_pumped(self) -> None:
        if self._sending:
            self._check_sending()
        if self._receiving and not self._reading:
            self._after_receiving(self._receiving[0].outcome)

    def _on_slices(self) -> None:
        if self._receiving and self._reading:
            self._after_receiving(self._receiving[0].step())

    def _on_error(self, error: BaseException) -> None:
        if isinstance(error, OSError):
            self.close((error.strerror or str(error)).lower())
        elif isinstance(error, ProtocolError | DecodeError | UnicodeDecodeError | RecursionError):
            self.close(f"protocol error: {error}")
        else:
            raise error

    def _on_broken(self) -> None:
        self._check_sending()
        if not self.closed:
            code = self.sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            self.close(os.strerror(code).lower() if code else "connection closed")

    def _receive(self, payload: Payload, data: memoryview, whole: bool, sums_follow: bool) -> None:
        """`data` is as much of what follows the frame's head as has been read."""
        if sums_follow and payload.checksummed:
            raise ProtocolError("sums that come too late to be checked")
        if payload.binding:
            return self._receive_encrypted(payload, data, whole)
        if self.sizes and payload.checksummed:
            return self._receive_coded(payload, data, whole)
        if payload.sizes != self.sizes:
            if payload.arrived:
                payload.arrived(False)
            raise ProtocolError("coded slices where none belong")
        size = payload.size
        scatter(payload.region.view, payload.extents, data[:size])
        if len(data) > size:
            memoryview(payload.sums).cast("B")[: len(data) - size] = data[size:]
        if whole:
            if payload.checksummed:
                payload.mix_checksums()
            return self._end_frame(payload, self._has_wrong_tag)
        self._receive_rest(payload, payload.receiving(self._fd, sums_follow, len(data)), False)

    def _receive_coded(self, payload: Payload, data: memoryview, whole: bool) -> None:
        payload.sizes = sizes = self.sizes
        if whole:
            memory = payload.region.view
            decode(memory, payload.extents, payload.slice_bytes, payload.sums, sizes, data)
            return self._end_frame(payload, self._has_wrong_tag)
        transfer = payload.receiving(self._fd, False, 0)
        transfer.decode(sizes, data)
        self._receive_rest(payload, transfer, True)

    def _receive_encrypted(self, payload: Payload, data: memoryview, whole: bool) -> None:
        assert payload.binding
        payload.sizes = sizes = self.sizes
        if sizes and min(sizes) <= ENCRYPTION_BYTES:
            raise ProtocolError("a slice of an impossible size")
        if whole:
            slices = payload.region.view, payload.extents, payload.plain_bytes, payload.sums
            decrypt(*slices, sizes, data, payload.binding)
            return self._end_frame(payload, self._has_wrong_tag)
        transfer = payload.receiving(self._fd, False, 0)
        transfer.decrypt(payload.binding, sizes, data)
        self._receive_rest(payload, transfer, bool(sizes))

    def _receive_rest(self, payload: Payload, transfer: Transfer, coding: bool) -> None:
        self._pass_tag(transfer)
        self._received -= transfer.moved
        self._receiving, self._takes_slices = (transfer, payload), True
        if not self._pump.takes(payload, coding):
            self._after_receiving(transfer.step())
            return
        # epoll reports a hang-up whatever the mask, and the loop then closes the connection.
        self._reading = False
        self._loop.modify(self._fd, 0)
        self._pump.receiving.add(transfer)

    def _after_receiving(self, outcome: int | None) -> None:
        if outcome:
            self.close(os.strerror(outcome).lower())
        elif outcome == 0 and self._receiving:
            (transfer, payload), self._receiving = self._receiving, None
            self._received += transfer.moved
            self._takes_slices = False
            if not self._reading:
                self._reading = True
                self._loop.modify(self._fd, EPOLLIN)
            self._end_frame(payload, transfer.has_wrong_tag)

    def _end_frame(self, payload: Payload, has_wrong_tag: bool) -> None:
        if payload.arrived:
            payload.arrived(not has_wrong_tag)
        if has_wrong_tag and not payload.survives_wrong_tag:
            self.close("wrong tag: slices were changed on their way")
