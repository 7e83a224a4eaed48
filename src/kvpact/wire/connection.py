"""Frames on one non-blocking socket.

A frame is three lengths, a message, one 8-byte sum for each slice, and the slices. Small slices
are copied through a buffer with their neighbours; large ones go straight between the socket and
shared memory, on a worker thread if there is enough to move. A sender that takes large slices'
checksums does so as it sends them, so there the sums follow the slices, and a flag says so.
"""

import fcntl
import os
import socket
import struct
import sys
import termios
from array import array
from collections import deque
from select import EPOLLIN

from msgspec import DecodeError

from kvpact.wire._pump import Transfer, gather, scatter
from kvpact.wire.links import Handler, ProtocolError
from kvpact.wire.loop import READ_BYTES, Loop
from kvpact.wire.pump import Pump
from kvpact.wire.transfer import ZERO_COPY_BYTES, Payload, sending_bytes

PREFIX = struct.Struct("<III")  # bytes of message, slices, bytes a slice
PREFIX_BYTES = PREFIX.size
SUMS_FOLLOW = 1 << 31  # added to the number of slices
MAX_SLICES = 1024
MAX_QUEUED_BYTES = 32 << 20
MAX_QUEUED_TRANSFERS = 1024
FLUSH_BYTES = 256 << 10
WORKER_BYTES = 512 << 10
# After a large payload, so that the next is not read through the buffer. It holds any batch's head.
HEAD_READ_BYTES = 8 << 10

_SEND_FLAGS = int(socket.MSG_NOSIGNAL)
_NO_SUMS = array("Q")
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


def frame(message: bytes) -> bytes:
    return PREFIX.pack(len(message), 0, 0) + message


def _for_worker(payload: Payload) -> bool:
    """Batches of small slices are short, and moving one costs less than handing it over."""
    slice_bytes = payload.slice_bytes
    return slice_bytes >= ZERO_COPY_BYTES and slice_bytes * len(payload.sums) >= WORKER_BYTES


def _cause(error: OSError) -> str:
    return (error.strerror or str(error)).lower()


class Connection:
    def __init__(
        self, loop: Loop, pump: Pump, sock: socket.socket, handler: Handler, max_message: int
    ) -> None:
        self.handler = handler
        self.max_message = max_message
        self.closed = False
        self._loop = loop
        self._pump = pump
        self._sock = sock
        self._fd = sock.fileno()
        self.written = 0  # bytes given to `send`
        self._sent = self._received = 0
        self._partial = bytearray()  # the start of a frame's head
        self._wanted_bytes = 0  # of `_partial`, before there is any use in parsing it
        self._read_bytes = HEAD_READ_BYTES
        self._receiving: tuple[Transfer, Payload] | None = None
        self._reading = True  # the loop, and no worker, reads
        self._offloads: list[tuple[Transfer, int]] = []  # they go before `_unsent`
        self._unsent: list[bytes] = []
        self._with_workers: deque[tuple[Transfer, int]] = deque()  # and the bytes copied for each
        self._copied_bytes = 0
        loop.watch(self._fd, EPOLLIN, self._on_events)
        pump.listeners[self._fd] = self._on_pumped

    @property
    def busy(self) -> bool:
        """Whether a frame is half-way in or waits to go out."""
        self._reap()
        return bool(self._with_workers or self._partial or self._receiving)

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
        waiting = self._with_workers
        return sum(count for t, count in waiting if t.outcome is None) if waiting else 0

    def progress(self, up_to: int = sys.maxsize) -> int:
        """Bytes received, plus those of the first `up_to` written that the other kernel has."""
        unsent = array("i", [0])
        fcntl.ioctl(self._fd, termios.TIOCOUTQ, unsent)
        taken = self._sent + sum(t.moved for t, _ in self._with_workers) - unsent[0]
        return self.received + min(taken, up_to)

    def send(self, message: bytes, payload: Payload | None = None) -> None:
        """Queue a frame. Slices that are `lent` are read until the other side has them or the
        connection is closed. Others are copied now."""
        if self.closed:
            return
        if not self._unsent:
            self._loop.before_sleep.append(self.flush)
        if payload is None:
            self._unsent.append(data := frame(message))
            self.written += len(data)
            return
        sums, slice_bytes = payload.sums, payload.slice_bytes
        size = len(sums) * slice_bytes
        self.written += PREFIX_BYTES + len(message) + 8 * len(sums) + size
        copied = not payload.lent
        sums_follow = bool(payload.checksummed) and not copied
        if copied and payload.checksummed:
            payload.mix_checksums()
        self._unsent += (
            PREFIX.pack(len(message), len(sums) + SUMS_FOLLOW * sums_follow, slice_bytes),
            message,
            b"" if sums_follow else sums.tobytes(),
        )
        if copied and size < READ_BYTES:  # it shares a system call with its neighbours
            self._unsent.append(gather(payload.region.view, payload.extents, size))
            self._copied_bytes += size
            return
        head, self._unsent, self._copied_bytes = b"".join(self._unsent), [], 0
        if sums_follow and not _for_worker(payload):
            # Reading the slices empties the caches, so it waits for the end of the turn.
            self._offloads.append((payload.lending(self._fd, head), len(head)))
            return
        self._start_offloads()
        if copied:
            self._send_copy(head, payload, size)
        else:
            self._start_sending(payload.lending(self._fd, head), len(head), _for_worker(payload))

    def _start_offloads(self) -> None:
        for transfer, head_bytes in self._offloads:
            self._start_sending(transfer, head_bytes, False)
        self._offloads.clear()

    def _send_copy(self, head: bytes, payload: Payload, size: int) -> None:
        """The kernel copies what it has room for, and we copy only the rest."""
        self._reap()
        transfer = payload.copying(self._fd, head)
        if not self._with_workers:
            transfer.step()
        self._sent += transfer.moved
        if transfer.moved < len(head):
            self._send_rest(head, transfer.moved)
        if transfer.moved < len(head) + size:
            body = gather(payload.region.view, payload.extents, size)
            self._send_rest(body, max(0, transfer.moved - len(head)))

    def _send_rest(self, data: bytes, start: int) -> None:
        self._start_sending(sending_bytes(self._fd, memoryview(data)[start:]), len(data), False)

    def flush(self) -> None:
        if self.closed:
            return
        if self._offloads:
            self._start_offloads()
        if self._unsent:
            data, self._unsent, self._copied_bytes = b"".join(self._unsent), [], 0
            try:
                count = 0 if self._with_workers else self._sock.send(data, _SEND_FLAGS)
            except BlockingIOError:
                count = 0
            except OSError as error:
                return self.close(_cause(error))
            self._sent += count
            if count < len(data):
                self._send_rest(data, count)
        if self._with_workers:
            self._check_sending()

    def discard_slices(self) -> None:
        if not self._receiving:
            return
        transfer, payload = self._receiving
        self._pump.receiving.workers.forget(self._fd)
        payload.discard()
        if transfer.outcome is None:
            # The old transfer may have asked the kernel to gather bytes before it wakes anybody.
            self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            rest = payload.receiving(self._fd, False, transfer.moved)
            self._receiving = (rest, payload)
            if not self._reading:
                self._pump.receiving.add(rest)

    def close(self, cause: str, reset: bool = True) -> None:
        """After this nothing touches a payload's memory. A reset also tells the other side to
        drop what it has not read, so that a node that wakes up does no expired work."""
        if self.closed:
            return
        self.closed = True
        self._pump.forget(self._fd)
        self._loop.forget(self._fd)
        if reset:
            self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        self._sock.close()
        self._with_workers.clear()
        self._offloads.clear()
        receiving, self._receiving = self._receiving, None
        if receiving and receiving[1].arrived:
            receiving[1].arrived(False)
        self.handler.on_close(cause)

    def _start_sending(self, transfer: Transfer, copied_bytes: int, for_worker: bool) -> None:
        """Never closes the connection: a failure waits in line for `_check_sending`."""
        if self._with_workers:
            self._reap()
        outcome = None if self._with_workers or for_worker else transfer.step()
        if outcome == 0:
            self._sent += transfer.moved
            return
        self._with_workers.append((transfer, copied_bytes))
        if outcome is None:
            self._pump.sending.add(transfer)

    def _reap(self) -> None:
        waiting = self._with_workers
        while waiting and waiting[0][0].outcome == 0:
            self._sent += waiting.popleft()[0].moved

    def _check_sending(self) -> None:
        self._reap()
        waiting = self._with_workers
        if waiting and (code := waiting[0][0].outcome):
            self.close(os.strerror(code).lower())
        elif len(waiting) > MAX_QUEUED_TRANSFERS or self.queued_bytes > MAX_QUEUED_BYTES:
            self.close("the other side does not read")

    def _on_pumped(self) -> None:
        if self._with_workers:
            self._check_sending()
        if self._receiving and not self._reading:
            self._after_receiving(self._receiving[0].outcome)

    def _on_events(self, events: int) -> None:
        if self.closed:
            return
        if events != EPOLLIN:  # epoll adds only errors and hang-ups
            return self._on_broken()
        try:
            if self._receiving:
                if self._reading:
                    self._after_receiving(self._receiving[0].step())
                return
            inbox = self._loop.inbox
            if not (count := self._sock.recv_into(inbox, self._read_bytes)):
                return self.close("connection closed")
            self._received += count
            data = inbox[:count]
            if self._partial:
                self._partial += data
                if len(self._partial) < self._wanted_bytes:
                    return
                data, self._partial = memoryview(self._partial), bytearray()
            self._parse(data)
        except BlockingIOError:
            pass
        except OSError as error:
            self.close(_cause(error))
        except (ProtocolError, DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.close(f"protocol error: {error}")

    def _on_broken(self) -> None:
        self._check_sending()
        if not self.closed:
            code = self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            self.close(os.strerror(code).lower() if code else "connection closed")

    def _parse(self, data: memoryview) -> None:
        start, end, wanted_bytes = 0, len(data), PREFIX_BYTES
        if end == HEAD_READ_BYTES:
            self._read_bytes = READ_BYTES
        while start + PREFIX_BYTES <= end and not self.closed:
            message_bytes, slices, slice_bytes = PREFIX.unpack_from(data, start)
            if sums_follow := slices >= SUMS_FOLLOW:
                slices -= SUMS_FOLLOW
            if message_bytes > self.max_message or slices > MAX_SLICES:
                raise ProtocolError("oversized frame")
            sums_at = start + PREFIX_BYTES + message_bytes
            slices_at = sums_at if sums_follow else sums_at + 8 * slices
            if slices_at > end:
                wanted_bytes = slices_at - start
                break
            sums = _NO_SUMS
            if slices:
                sums = array("Q", bytes(8 * slices if sums_follow else data[sums_at:slices_at]))
                self._read_bytes = (
                    READ_BYTES if slices * slice_bytes < READ_BYTES else HEAD_READ_BYTES
                )
            payload = self.handler.on_frame(data[start + PREFIX_BYTES : sums_at], sums, slice_bytes)
            start = sums_at + slices * (8 + slice_bytes)
            if payload is not None:
                self._receive(payload, data[slices_at:start], start <= end, sums_follow)
            elif slices:
                raise ProtocolError("slices where none belong")
            if self._copied_bytes > FLUSH_BYTES:
                self.flush()
        if start < end:
            self._partial += data[start:]
            self._wanted_bytes = wanted_bytes

    def _receive(self, payload: Payload, data: memoryview, whole: bool, sums_follow: bool) -> None:
        """`data` is as much of what follows the frame's head as has been read."""
        size = len(payload.sums) * payload.slice_bytes
        if sums_follow and payload.checksummed:
            raise ProtocolError("sums that come too late to be checked")
        scatter(payload.region.view, payload.extents, data[:size])
        if len(data) > size:
            memoryview(payload.sums).cast("B")[: len(data) - size] = data[size:]
        if whole:
            if payload.checksummed:
                payload.mix_checksums()
            if payload.arrived:
                payload.arrived(True)
            return
        self._received -= len(data)
        transfer = payload.receiving(self._fd, sums_follow, len(data))
        self._receiving = (transfer, payload)
        if not _for_worker(payload):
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
            if not self._reading:
                self._reading = True
                self._loop.modify(self._fd, EPOLLIN)
            if payload.arrived:
                payload.arrived(True)
