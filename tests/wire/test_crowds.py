"""A listener that falls behind a crowd of callers has the kernel keep most of them out."""

import socket
import struct
import time
from contextlib import ExitStack

from cluster import eventually

from kvpact.net import address
from kvpact.net.acceptor import ACCEPTS_A_TURN
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork


def most_queued(listener):
    """A listener has that in the `tcpi_sacked` of its `struct tcp_info`."""
    return struct.unpack("28xI", listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32))[0]


def test_the_queue_is_no_longer_than_a_turn_until_the_crowd_has_gone():
    with ExitStack() as stack:
        listener, loop = stack.enter_context(address.listen("127.0.0.1:0", b"")), Loop()
        stack.callback(loop.close)
        stack.callback((pump := Pump(loop, 1)).close)
        TcpNetwork(loop, pump, b"").accept(listener, "test", lambda _: b"", lambda *_: None)
        usual = most_queued(listener)
        for _ in range(5 * ACCEPTS_A_TURN):
            socket.create_connection(listener.getsockname(), 5).close()
        for _ in range(4):
            loop.run_once(0)
            time.sleep(0.15)
        assert most_queued(listener) <= ACCEPTS_A_TURN < usual
        eventually(lambda: loop.run_once(0.01) or most_queued(listener) == usual)
