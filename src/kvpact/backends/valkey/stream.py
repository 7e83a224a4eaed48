"""RESP on the data path. The client library would copy each slice several times on its way."""

import io
import os
import socket
import ssl
import struct
from collections.abc import Sequence

from kvpact.backends.valkey.errors import ServerError, error_from_reply
from kvpact.net.address import tune

READ_BUFFER_BYTES = 256 << 10
CHUNK_BYTES = 1 << 20  # of what is copied before it is sent, or read to be thrown away
PIECE_BYTES = 256 << 10  # it stays in a core's cache
MAX_LINE_BYTES = 1024
REDIRECTS = (b"-MOVED ", b"-ASK ", b"-CLUSTERDOWN Hash slot not served")

Buffer = bytes | memoryview


def command(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join([b"$%d\r\n%b\r\n" % (len(w), w) for w in words])


class RedirectError(ServerError):
    """The key's hash slot is elsewhere. The reply has been read in full, so the link can go on."""


class Stream:
    """Blocks without a timeout. Shutting the socket down ends any call with an OSError."""

    def __init__(self, sock: socket.socket) -> None:
        tune(sock)
        sock.setblocking(True)
        # What is unsent at the close is dropped, so that a recovering server gets no backlog.
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.slice_bytes_read = 0
        self._sock = sock
        self._piece = memoryview(b"")
        self._unsent: list[Buffer] = []
        self._unsent_bytes = 0
        self.sends_files = is_bare = not isinstance(sock, ssl.SSLSocket)
        raw = io.FileIO(sock.fileno(), closefd=False) if is_bare else socket.SocketIO(sock, "rb")
        self._reader = io.BufferedReader(raw, READ_BUFFER_BYTES)

    def send(self, buffers: Sequence[Buffer]) -> None:
        """The buffers may be read as late as the next `flush`."""
        self._unsent += buffers
        self._unsent_bytes += sum(map(len, buffers))
        if self._unsent_bytes > CHUNK_BYTES:
            self.flush()

    def flush(self, flags: int = 0) -> None:
        self._sock.sendall(b"".join(self._unsent), flags)
        self._unsent, self._unsent_bytes = [], 0

    def send_file(self, fd: int, extents: Sequence[tuple[int, int]]) -> None:
        self.flush(socket.MSG_MORE)
        for offset, length in extents:
            end = offset + length
            while offset < end:
                offset += os.sendfile(self._sock.fileno(), fd, offset, end - offset)

    def line(self) -> bytes:
        """A reply's first line, which may be an error."""
        line = self._reader.readline(MAX_LINE_BYTES)
        if not line:
            raise ServerError("Valkey closed the connection")
        return line

    def number(self, kind: bytes) -> int:
        """The number in a reply's first line."""
        line = self.line()
        if line[:1] != kind or not line[1:].strip(b"-\r\n").isdigit():
            raise self.unexpected(line)
        return int(line[1:])

    def string(self) -> bytes:
        if not 0 <= (length := self.number(b"$")) <= CHUNK_BYTES:
            raise ServerError("Valkey gave an answer of the wrong length")
        return self.read(length + 2)[:length]

    def read(self, count: int) -> bytes:
        data = self._reader.read(count)
        if len(data) != count:
            raise ServerError("Valkey closed the connection")
        return data

    def room(self, count: int) -> memoryview:
        """For some of a slice. The next call gives the same memory."""
        if len(self._piece) < count:
            self._piece = memoryview(bytearray(count))
        return self._piece[:count]

    def read_into(self, room: memoryview) -> None:
        if self._reader.readinto(room) != len(room):
            raise ServerError("Valkey closed the connection")
        self.slice_bytes_read += len(room)

    def skip_string(self, length: int) -> None:
        """The rest of a string whose length has been read. A null's is negative."""
        count = length + 2 if length >= 0 else 0
        while count:
            count -= len(self.read(min(count, CHUNK_BYTES)))

    def skip_reply(self) -> int:
        """Returns the number in its first line."""
        line = self.line()
        kind, number = line[:1], line[1:].strip()
        if kind == b"+":
            return 0
        if kind not in (b"*", b"$", b":") or not number.lstrip(b"-").isdigit():
            raise self.unexpected(line)
        if kind == b"$":
            self.skip_string(int(number))
        for _ in range(int(number) if kind == b"*" else 0):
            self.skip_reply()
        return int(number)

    @staticmethod
    def unexpected(line: bytes) -> ServerError:
        if line.startswith(REDIRECTS):
            return RedirectError("a hash slot has moved")
        return error_from_reply(line.decode(errors="replace").strip("-\r\n"))
