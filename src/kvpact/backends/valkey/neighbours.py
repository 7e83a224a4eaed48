"""Keeps true what replicas of release 0.11 are confirmed while they work beside this one.

They still shorten expiries, through their own library, and this release's library obeys their
entries. `migrations/valkey/shortening.py` explains those. But they must also find this release's
writes. So in a store where they have used `expire_s`, each offload enters its life, and is
published through their library, which finds a block by its name only if it has published it.
"""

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
from kvpact.migrations.valkey.shortening import Lives, closing_of, receipt_for, slots_of
from kvpact.protocol.revocations import Log, upgrade_to
from kvpact.protocol.version import ENDS_LEVEL
from kvpact.timing import NODE_SILENCE_S

_UPGRADED = upgrade_to(ENDS_LEVEL)


class Neighbours:
    def __init__(self, location: ValkeyLocation, own_log: Log) -> None:
        self.lives = Lives(own_log)
        self.have_been_seen = False  # some server has their library
        self._location, self._log, self._closing = location, own_log, threading.Lock()

    @property
    def are_possible(self) -> bool:
        return self.have_been_seen or _UPGRADED not in self._log

    @property
    def shorten(self) -> bool:
        return self.are_possible and self.lives.are_kept

    def close_blankets(self, server: Server, topology: Topology) -> None:
        """Those that `server` knows to be open, since whoever opened them may have gone. That dials
        servers which may be away, and so gets a thread of its own. What fails is offered again."""

        def close() -> None:
            _close(self._location, topology, list(map(unhexlify, blankets)))
            self._closing.release()

        if (blankets := server.call("open_blankets")) and self._closing.acquire(blocking=False):
            start_thread(close)


def _close(location: ValkeyLocation, topology: Topology, blankets: Sequence[bytes]) -> None:
    """While a blanket's servers are away, a replica of 0.11 would only open another."""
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
                log.save(server)  # which takes the receipts to the library of 0.11
            now_ms = max(_date_ms(reached[owner]) for each in due for owner in owners[each])
            for server in reached.values():
                log.bring(server, [closing_of(each, now_ms) for each in due])
                log.save(server)


def _date_ms(server: Server) -> int:
    seconds, microseconds = map(int, server.ask("TIME"))
    return seconds * 1000 + microseconds // 1000
