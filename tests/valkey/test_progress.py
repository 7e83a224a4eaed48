"""What counts as a sign of life from a server that is being sent slices."""

import socket
import time
from contextlib import suppress

from kvpact.backends.valkey.progress import Progress


def fill(sock):
    """Sends until both kernels' buffers are full."""
    for _ in range(10):
        with suppress(BlockingIOError):
            while True:
                sock.send(bytes(1 << 20))
        time.sleep(0.04)


def test_only_what_the_server_reads_or_sends_is_progress():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        with socket.create_connection(listener.getsockname()) as near, listener.accept()[0] as far:
            for _ in range(200):  # until the window has grown to its full size
                near.sendall(bytes(32 << 10))
                far.recv(32 << 10, socket.MSG_WAITALL)
            far.sendall(b"+")
            near.recv(1)
            near.setblocking(False)
            progress = Progress()
            progress.follow(near)
            before = progress.count()
            fill(near)
            assert progress.count() == before
            far.recv(1 << 20, socket.MSG_WAITALL)
            fill(near)
            assert (read := progress.count()) > before + (512 << 10)
            far.sendall(b"+")
            assert progress.count() == read + 1
