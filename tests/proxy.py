"""A TCP proxy whose traffic a test can hold at a chosen byte, slow down, or swallow."""

import contextlib
import math
import socket
import threading
import time

from kvpact.net.address import split_address

UP, DOWN = "up", "down"


class Proxy:
    def __init__(self, target, host="127.0.0.1"):
        self.swallowing = False  # new connections are accepted, and never hear anything
        self.swallowed = self.held_bytes = 0
        self.target = target  # of new connections
        self.bytes_per_s = math.inf  # of each connection, each way
        self.piece_bytes = 64 << 10  # that it passes on at a time
        self.slowed = None  # keys of `sent_up`, if those two are to hold for them alone
        self.damaged = b""  # these bytes reach the caller as zeros
        self.sent_up = {}  # bytes, by connection
        self._stalled = set()
        self._listener = socket.create_server((host, 0))
        self.address = f"{host}:{self._listener.getsockname()[1]}"
        self._sockets = [self._listener]
        self._allowance = {UP: math.inf, DOWN: math.inf}
        self._changed = threading.Condition()
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.release()
        for sock in self._sockets:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)
            sock.close()

    def cut(self):
        """Ends the connections that are open now."""
        for sock in self._sockets[1:]:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)

    def hold(self, *directions, after_bytes=0):
        with self._changed:
            self._allowance |= dict.fromkeys(directions, after_bytes)

    def stall(self, connection):
        """Holds one of the keys of `sent_up`, and lets the other connections be."""
        self._stalled.add(connection)

    def release(self):
        with self._changed:
            self._stalled.clear()
            self._allowance = {UP: math.inf, DOWN: math.inf}
            self._changed.notify_all()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                self._sockets.append(near)
                if self.swallowing:
                    self.swallowed += 1
                else:
                    self._join(near)

    def _join(self, near):
        try:
            far = socket.create_connection(split_address(self.target))
        except OSError:
            near.close()
            return
        self._sockets.append(far)
        for source, sink, direction in ((near, far, UP), (far, near, DOWN)):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._copy, args=(source, sink, direction), daemon=True).start()

    def _copy(self, source, sink, direction):
        with contextlib.suppress(OSError):
            while data := source.recv(64 << 10):
                self._pass(direction, len(data))
                if direction == UP:
                    with self._changed:
                        self._changed.wait_for(lambda: source not in self._stalled)
                    self.sent_up[source] = self.sent_up.get(source, 0) + len(data)
                elif self.damaged:
                    data = data.replace(self.damaged, bytes(len(self.damaged)))
                self._send(source, sink, data)
        self._pass(direction, 1)  # a close is held like any other packet
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def _send(self, source, sink, data):
        if self.slowed is not None and source not in self.slowed:
            return sink.sendall(data)
        while piece := data[: self.piece_bytes]:
            sink.sendall(piece)
            time.sleep(len(piece) / self.bytes_per_s)
            data = data[len(piece) :]

    def _pass(self, direction, count):
        with self._changed:
            if self._allowance[direction] < count:
                self.held_bytes += count
                self._changed.wait_for(lambda: self._allowance[direction] >= count)
            self._allowance[direction] -= count
