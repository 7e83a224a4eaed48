"""Refuses a plain link that a stranger could tamper with. `net/exposure.py` has the rule."""

from contextlib import suppress
from os.path import exists

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.server import Server
from kvpact.migrations.valkey import has_earlier_release, mark_earlier_release
from kvpact.net.exposure import EXPOSED, is_exposed
from kvpact.notes import cache_path, write_note
from kvpact.protocol.revocations import Log
from kvpact.timing import OVERDUE_S


class Exposure:
    def __init__(self, location: ValkeyLocation, secret: bytes, own_log: Log) -> None:
        self._secret, self._own_log, self._is_spared = secret, own_log, False
        # A server that restarts empty in the middle of an upgrade looks like a new one.
        self._note = cache_path("earlier-valkey", *location.seeds)

    def check(self, server: Server) -> None:
        """Raises ServerError. Any thread may call it."""
        if is_exposed(server.sock, self._secret):
            if not self._is_spared:
                self._spare(server)
            mark_earlier_release(server)  # for machines that have no note

    def _spare(self, server: Server) -> None:
        is_upgraded = log.UPGRADED in self._own_log or log.UPGRADED in log.saved(server)
        if is_upgraded or not (exists(self._note) or _is_of_earlier_store(server)):
            raise ServerError(EXPOSED, final=True)
        self._is_spared = True
        with suppress(OSError):
            write_note(self._note, True)


def _is_of_earlier_store(server: Server) -> bool:
    """It may have joined its cluster only lately."""
    if has_earlier_release(server):
        return True
    for address in server.topology().addresses.values():
        with suppress(ServerError), server.dial(address, OVERDUE_S) as member:
            if has_earlier_release(member):
                return True
    return False
