"""A node that is short of CPU is slow at each step of opening a link, and is not silent."""

import time
from contextlib import suppress

from proxy import DOWN, Proxy

from kvpact.timing import NODE_SILENCE_S


class SlowToGreet(Proxy):
    """Holds a connection's challenge and its greeting, which together outlast a node's silence."""

    def _copy(self, source, sink, direction):
        for _ in range(2 if direction == DOWN else 0):
            with suppress(OSError):
                data = source.recv(64 << 10)
                time.sleep(0.55 * NODE_SILENCE_S)
                sink.sendall(data)
        super()._copy(source, sink, direction)


def test_each_step_of_a_handshake_is_a_sign_of_life(cluster):
    proxy = cluster.enter_context(SlowToGreet(cluster.node().address))
    replica = cluster.replica(ranks=1, store=proxy.address)
    assert replica.run("offload", [b"key"], [0]).ok[0]
