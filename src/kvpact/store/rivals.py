"""Nodes in other containers whose place this one may have taken.

Containers may share /dev/shm and an inner address. A node that starts empty while such another is
down may be its stand-in, or a stranger: it is its *rival* until both have run at the same time. An
empty file says so.

That matters only once the node is told something that the rival would miss, and that nothing else
guards: a retirement, or a plain write at the node's own address. Behind a name or a proxy, terms
do that (see terms.py), and with etcd the map. A retirement empties the rival. A plain write costs
it only its plain keys.
"""

import socket
from contextlib import suppress
from pathlib import Path

from kvpact.store import seats
from kvpact.store.seats import Seat
from kvpact.store.witness import displace, pin_path, revoke, seats_elsewhere


def note_rivals(listener: socket.socket, seat: Seat, resumes: bool) -> None:
    """Call at each start, before the node can serve."""
    for mark in seats.FOLDER.glob(_mark(seat.name, "*").name):
        if seats.is_held(mark.name.partition("-of-")[2]):
            with suppress(OSError):
                mark.unlink()
    for name in set(seats_elsewhere(listener)) - {seat.name}:
        if seats.is_held(name):
            _mark(name, seat.name).unlink(missing_ok=True)
        elif not resumes:
            _touch_or_revoke(_mark(name, seat.name), name)


class Rivals:
    def __init__(self, seat: Seat) -> None:
        marks = seats.FOLDER.glob(_mark("*", seat.name).name)
        self._marks = {m.name.removeprefix("kvpact-rival-").partition("-of-")[0]: m for m in marks}
        self._done: set[tuple[bool, bool]] = set()

    def __bool__(self) -> bool:
        return bool(self._marks)

    def outdate(self, by_loopback: bool, only_plain_keys: bool) -> None:
        """A caller on loopback is in this network. It cannot have been a rival's, unless that has
        moved from network to network with it, as a pod does."""
        if (by_loopback, only_plain_keys) in self._done:
            return
        for name in [name for name, mark in self._marks.items() if mark.exists()]:
            if only_plain_keys:
                displace(name, only_if_moved=by_loopback)
            elif by_loopback:
                _touch_or_revoke(pin_path(name), name)
            else:
                revoke(name)
                self._marks[name].unlink(missing_ok=True)
        self._done.add((by_loopback, only_plain_keys))


def _mark(rival: str, of: str) -> Path:
    return seats.FOLDER / f"kvpact-rival-{rival}-of-{of}"


def _touch_or_revoke(path: Path, rival: str) -> None:
    try:
        path.touch(0o600)
    except OSError:
        revoke(rival)
