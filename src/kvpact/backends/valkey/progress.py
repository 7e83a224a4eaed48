"""How far a link's bytes have got. Valkey says nothing until a command has arrived in full."""

import socket
import struct

TCP_INFO = struct.Struct("120xQQ92xI")  # bytes_acked, bytes_received and snd_wnd
DRIFT = 1 / 8  # of what a kernel takes; it packs bytes better than its window allows for


class Progress:
    """Counts the bytes that the server has sent or read.

    Acknowledgements do not show that it reads. A paused server's kernel goes on taking bytes for up
    to a second, which would put off the timeout and also lengthen it. But its window then shrinks
    by as much as it takes, so what counts is how far the window's end has moved.
    """

    def __init__(self) -> None:
        self._sock: socket.socket | None = None
        self._acked = self._window_end = self._read = 0

    def follow(self, sock: socket.socket) -> None:
        """Go on counting on a new connection. The one before is closed."""
        self._read, self._acked, self._window_end = self.count(), 0, 0
        if self._sock:
            self._sock.close()
        self._sock = sock

    def count(self) -> int:
        if self._sock is None:
            return 0
        info = self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
        # Linux before 5.4 gives no window.
        acked, received, window = TCP_INFO.unpack(info.ljust(TCP_INFO.size, b"\0"))
        opened = acked + window - self._window_end
        if opened > DRIFT * (acked - self._acked):
            self._read += opened
        self._acked, self._window_end = acked, acked + window
        return int(self._read + received)
