"""Closes the blankets that replicas of release 0.11 have left open, which would refuse long-lived
writes for good. `migrations/valkey/shortening.py` explains them."""

import threading
from binascii import unhexlify
from collections.abc import Sequence
from contextlib import ExitStack, suppress

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import prepare
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.migrations.valkey.shortening import closing_of, receipt_for, slots_of
from kvpact.timing import NODE_SILENCE_S


class Blankets:
    def __init__(self, location: ValkeyLocation) -> None:
        self._location, self._closing = location, threading.Lock()

    def close_open(self, server: Server, topology: Topology) -> None:
        """Those that `server` knows to be open, since whoever opened them may have gone. That dials
        servers which may be away, and so gets a thread of its own. What fails is offered again."""

        def close() -> None:
            _close(self._location, topology, list(map(unhexlify, blankets)))
            self._closing.release()

        if (blankets := server.call("open_blankets")) and self._closing.acquire(blocking=False):
            start_thread(close)


def _close(location: ValkeyLocation, topology: Topology, blankets: Sequence[bytes]) -> None:
    """A blanket stays open while any of its servers is away."""
    with suppress(ServerError), ExitStack() as stack:
        reached = {}
        for address in topology.servers:
            with suppress(ServerError):
                prepare(server := stack.enter_context(Server(location, address, NODE_SILENCE_S)))
                reached[address] = server
        owners = {each: topology.servers_of(*slots_of(each)) for each in blankets}
        if due := [each for each in blankets if owners[each] and owners[each] <= reached.keys()]:
            for server in reached.values():
                log.bring(server, [*due, *map(receipt_for, due)])
                log.save(server)
            now_ms = max(_date_ms(reached[owner]) for each in due for owner in owners[each])
            for server in reached.values():
                log.bring(server, [closing_of(each, now_ms) for each in due])
                log.save(server)


def _date_ms(server: Server) -> int:
    seconds, microseconds = map(int, server.ask("TIME"))
    return seconds * 1000 + microseconds // 1000
