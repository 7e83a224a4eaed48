"""Keeps every server's list of retired generations complete.

A server refuses the generations in its library's list, which a restart empties. Three things fill
it again: the marks that `retire` leaves among the server's libraries, if it has kept its files;
the other servers of its cluster; and any executor that has ever read such a list.
"""

import threading
from binascii import unhexlify
from collections.abc import Iterable
from hashlib import sha1

from kvpact.backends.valkey.keys import retirement
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.upgrade import GENERATIONS_A_CALL


class Retirements:
    """Those that one executor knows. Any thread may use it."""

    def __init__(self) -> None:
        self._known: set[bytes] = set()
        self._sum = 0  # as in retired.lua
        self._lock = threading.Lock()

    def exchange(self, server: Server) -> None:
        """Afterwards each knows what the other did."""
        libraries = int(server.info("memory")["number_of_libraries"])
        libraries_read, *differing = server.call("retired", self._sum)
        if not differing and libraries_read == libraries:
            return
        listed = set(differing[0]) if differing else set()
        known = self._learn(listed | (_marks(server) if libraries_read != libraries else set()))
        lacking = sorted(known - listed)
        for at in range(0, len(lacking), GENERATIONS_A_CALL):
            server.call("retire", "", *lacking[at : at + GENERATIONS_A_CALL])
        server.call("retire", libraries)

    def _learn(self, generations: Iterable[bytes]) -> set[bytes]:
        with self._lock:
            for new in set(generations) - self._known:
                self._known.add(new)
                digest = sha1(new, usedforsecurity=False).digest()
                self._sum = (self._sum + int.from_bytes(digest[:6])) % (1 << 48)
            return set(self._known)


def _marks(server: Server) -> set[bytes]:
    prefix = retirement(b"")
    libraries = server.ask("FUNCTION", "LIST", "LIBRARYNAME", prefix + b"*")
    return {unhexlify(fields[1].removeprefix(prefix)) for fields in libraries}
