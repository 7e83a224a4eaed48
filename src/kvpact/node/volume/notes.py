"""What a node must know at its next start, kept wherever its id is: a reboot may leave only one
drive of it."""

import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import Protocol

from msgspec import Raw

from kvpact.node.volume.clock_note import latest_first
from kvpact.notes import cache_path, write_note
from kvpact.threads import start_thread

NAMES = (
    "members",
    "lists",
    "clock",
    "models",
    "guess",
    "drives",
    "born",
    "forks",
    "verdicts",
    "standing",
    "known-drives",
    "etcd",
)
MEMBERS, LISTS, CLOCK, MODELS, GUESS, DRIVES, BORN, FORKS, VERDICTS, STANDING = NAMES[:10]
KNOWN_DRIVES, ETCD = NAMES[10:]


class Place(Protocol):
    def read_note(self, name: str) -> bytes:
        """Nothing or OSError, if it has none."""

    def write_note(self, name: str, data: bytes) -> None: ...


class InCache:
    """For a start at which no other place answers. A copy of the node's folders may run on the
    same machine, so what tells the two apart is not kept here."""

    def __init__(self, node_id: bytes) -> None:
        self._node_id = node_id.hex()

    def read_note(self, name: str) -> bytes:
        return cache_path("node-note", self._node_id, name).read_bytes()

    def write_note(self, name: str, data: bytes) -> None:
        if name == STANDING:
            return
        with suppress(OSError):
            write_note(cache_path("node-note", self._node_id, name), Raw(data))


class Notes:
    def __init__(self, places: Sequence[Place]) -> None:
        """The last is this machine's own. The one with the latest clock is believed first."""
        self._places, clocks = places, _read_all(places, CLOCK)
        self._latest_first = latest_first(clocks)
        self.has_run_here = bool(places) and clocks[places[-1]] == clocks[self._latest_first[0]]
        self._unwritten: dict[str, bytes] = {}
        self._writing = threading.Lock()

    def read_note(self, name: str) -> bytes:
        """Places that are new or behind then get it too."""
        found = _read_all(self._latest_first, name)
        data = next(filter(None, found.values()), b"")
        for place in [place for place in found if found[place] != data]:
            with suppress(OSError):
                place.write_note(name, data)
        return data

    def write_note(self, name: str, data: bytes) -> None:
        """Raises OSError unless the first place has it."""
        for place in reversed(self._places):
            place.write_note(name, data)

    def write_soon(self, name: str, data: bytes) -> None:
        """On a thread, since a sync may take seconds."""
        if self._places:
            self._unwritten[name] = data
            with suppress(RuntimeError):  # no thread can be had, so the next one writes it
                start_thread(self.flush)

    def is_writing(self) -> bool:
        return bool(self._unwritten) or self._writing.locked()

    def flush(self) -> None:
        with self._writing:
            while self._unwritten:
                self.try_to_write(*self._unwritten.popitem())

    def try_to_write(self, name: str, data: bytes) -> None:
        with suppress(OSError):
            self.write_note(name, data)


def _read_all(places: Sequence[Place], name: str) -> dict[Place, bytes]:
    found = dict.fromkeys(places, b"")
    for place in places:
        with suppress(OSError):
            found[place] = place.read_note(name)
    return found
