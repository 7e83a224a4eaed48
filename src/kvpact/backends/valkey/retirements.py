"""Keeps every server's list of retired generations complete.

A server refuses the generations in its library's list, which a restart empties. Four things fill
it again: the marks that `retire` leaves among the server's libraries, if it has kept its files;
the other servers of its cluster; any executor that has ever read such a list; and the note that
such an executor, or `retire`, leaves on its machine.
"""

import logging
import threading
from binascii import unhexlify
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha1

from msgspec import MsgspecError, json

from kvpact.backends.valkey.keys import retirement
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.upgrade import GENERATIONS_A_CALL
from kvpact.notes import cache_path, write_note

log = logging.getLogger(__name__)


class Retirements:
    """Those that one executor knows. Any thread may use it."""

    def __init__(self, location: ValkeyLocation | None = None) -> None:
        """With a location, the machine's note on that store is read and kept up."""
        self._note = cache_path("retired-on-valkey", *location.seeds) if location else None
        self._known: set[bytes] = set()
        self._sum = 0  # as in retired.lua
        self._lock = threading.Lock()
        self._add(self._noted())

    def exchange(self, server: Server) -> None:
        """Afterwards each knows what the other did."""
        libraries = int(server.info("memory")["number_of_libraries"])
        libraries_read, *differing = server.call("retired", self._sum)
        if not differing and libraries_read == libraries:
            return
        listed = set(differing[0]) if differing else set()
        known = self.learn(listed | (_marks(server) if libraries_read != libraries else set()))
        lacking = sorted(known - listed)
        for at in range(0, len(lacking), GENERATIONS_A_CALL):
            server.call("retire", "", *lacking[at : at + GENERATIONS_A_CALL])
        server.call("retire", libraries)

    def learn(self, generations: Iterable[bytes]) -> set[bytes]:
        """Returns all that are known."""
        with self._lock:
            if self._add(generations) and self._note:
                self._add(noted := self._noted())  # other ranks write it too
                try:
                    if noted != self._known:
                        write_note(self._note, sorted(self._known))
                except OSError as error:
                    log.warning("cannot note the retired generations on this machine: %s", error)
            return set(self._known)

    def _add(self, generations: Iterable[bytes]) -> bool:
        """Whether any is new."""
        new = set(generations) - self._known
        self._known |= new
        digests = (sha1(each, usedforsecurity=False).digest() for each in new)
        self._sum = (self._sum + sum(int.from_bytes(each[:6]) for each in digests)) % (1 << 48)
        return bool(new)

    def _noted(self) -> set[bytes]:
        with suppress(OSError, MsgspecError):
            if self._note:
                return json.decode(self._note.read_bytes(), type=set[bytes])
        return set()


def _marks(server: Server) -> set[bytes]:
    prefix = retirement(b"")
    libraries = server.ask("FUNCTION", "LIST", "LIBRARYNAME", prefix + b"*")
    return {unhexlify(fields[1].removeprefix(prefix)) for fields in libraries}
