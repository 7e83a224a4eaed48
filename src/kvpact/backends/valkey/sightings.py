"""Which stores this machine has met at a URL's addresses, and when.

A rank's own record (see `visits`) ends with the rank. This one is a note in the cache folder, so
that a later replica on the machine is a witness too. It is read once, and written by a thread of
its own, so a slow disk holds no link up.
"""

import logging
import threading
from contextlib import suppress
from math import inf
from operator import itemgetter

from msgspec import MsgspecError, Struct, json

from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup
from kvpact.linux import own_network
from kvpact.notes import cache_path, write_note

MAX_STORES = 4
MAX_PROCESSES = 256  # of one store

log = logging.getLogger(__name__)


class _Store(Struct):
    names: set[str]  # of a cluster's members, or "" for a server that stands alone
    met: dict[str, tuple[float, str]]  # by process: when, on the monotonic clock, and its name


class Sightings:
    def __init__(self, location: ValkeyLocation) -> None:
        # Elsewhere, the same address may rightly lead to another store, and the clock differs.
        self._note = cache_path("met-on-valkey", own_network(), *location.seeds)
        self._stores = self._noted()
        self._changed = threading.Event()
        start_thread(self._keep_note)

    def replaced_s(self, setup: Setup) -> float | None:
        """When another process was met in this one's place, if that was in this one's life and it
        has not been told. That is one of another store, or one with the same name."""
        topology, since_s, others_s = setup.topology, setup.started_s, -inf
        for store in self._stores:
            is_another = store.names.isdisjoint(topology.slots)
            for process, (at_s, name) in store.met.items():
                if process == setup.process:
                    since_s = max(since_s, at_s)
                elif is_another or name == topology.myself:
                    others_s = max(others_s, at_s)
        return others_s if others_s > since_s else None

    def add(self, setup: Setup, at_s: float) -> None:
        """The process has been told what `replaced_s` said."""
        store = _Store(set(setup.topology.slots), {setup.process: (at_s, setup.topology.myself)})
        self._stores = _merged([*self._stores, store])
        self._changed.set()

    def _noted(self) -> list[_Store]:
        with suppress(OSError, MsgspecError):
            return json.decode(self._note.read_bytes(), type=list[_Store])
        return []

    def _keep_note(self) -> None:
        while self._changed.wait():
            self._changed.clear()
            try:
                write_note(self._note, _merged([*self._noted(), *self._stores]))
            except OSError as error:
                return log.info("cannot note which Valkey servers this machine has met: %s", error)


def _merged(stores: list[_Store]) -> list[_Store]:
    """Those that have a member in common are one."""
    merged: list[_Store] = []
    for store in stores:
        same = [store, *(other for other in merged if other.names & store.names)]
        merged = [other for other in merged if not other.names & store.names]
        met = sorted((item for each in same for item in each.met.items()), key=itemgetter(1))
        names = {name for each in same for name in each.names}
        merged.append(_Store(names, dict(met[-MAX_PROCESSES:])))
    return sorted(merged, key=lambda store: sorted(store.met.values())[-1:])[-MAX_STORES:]
