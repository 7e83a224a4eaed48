"""Tells nodes since when their logs are whole, as `protocol/vouching.py` describes. Pure: no I/O
and no clock. Serials order the opening of links and the beginning of readings."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from math import inf

from kvpact.backends.base import Vouchee
from kvpact.protocol.vouching import ALWAYS


@dataclass(slots=True)
class _Link:
    client: Vouchee
    serial: int
    since_s: float


class Vouching:
    def __init__(self, members: Callable[[], Collection[str]], has_absent: Callable[[], bool]):
        self._members, self._has_absent = members, has_absent
        self._links: dict[str, _Link] = {}  # of the nodes that could be whole for longer
        self._withholding: dict[str, int] = {}  # those of them, with their links' serials
        self._read: dict[str, tuple[int, float]] = {}  # the last reading's serial, and what it said

    @property
    def is_needed(self) -> bool:
        """Whether some node withholds its blocks."""
        return bool(self._withholding)

    def opened(self, node: str, client: object, serial: int) -> None:
        if isinstance(client, Vouchee) and client.whole_since_s > ALWAYS:
            self._links[node] = _Link(client, serial, client.whole_since_s)
            if client.whole_since_s > client.born_s:
                self._withholding[node] = serial

    def closed(self, node: str) -> None:
        self._links.pop(node, None)
        self._withholding.pop(node, None)
        if node not in self._members():
            self._read.pop(node, None)

    def has_read(self, node: str, serial: int, since_s: float) -> None:
        self._read[node] = serial, since_s

    def vouch(self, informed: Collection[str], guess: Callable[[float], None]) -> list[str]:
        """To those that have been brought all that was read. Returns the ones that it has told.
        `guess` is first given the start of each that gets ALWAYS though no log had that."""
        told: list[str] = []
        if not self._links:
            return told
        # From the latest reading back, each one that is whole for longer than all later ones.
        best: list[tuple[float, float]] = [(inf, inf)]
        for serial, since_s in sorted(self._read.values(), reverse=True):
            if since_s < best[-1][1]:
                best.append((serial, since_s))
        stalest = sorted(self._members(), key=self._serial_of)[:2]
        for node, link in list(self._links.items()):
            since_s = min(since_s for serial, since_s in best if serial > link.serial)
            has_all = all(self._serial_of(each) > link.serial for each in stalest if each != node)
            if has_all and node in informed and not self._has_absent():
                if since_s > ALWAYS:
                    guess(link.client.whole_since_s)
                since_s = ALWAYS
            if node in informed and since_s < link.since_s:
                link.since_s = since_s
                link.client.vouch(since_s)
                told.append(node)
                if since_s <= link.client.born_s:
                    self._withholding.pop(node, None)
                if since_s == ALWAYS:
                    del self._links[node]
        return told

    def wanted(self) -> list[str]:
        """The nodes whose logs could free the blocks of the first that withholds,
        the likeliest first. Its own log then frees those of the others."""
        node, serial = next(iter(self._withholding.items()), ("", -1))
        unread = [each for each in self._members() if self._serial_of(each) < serial]
        unread.sort(key=lambda each: self._read.get(each, (0, inf))[1])
        return [each for each in unread if each != node]

    def _serial_of(self, node: str) -> int:
        return self._read.get(node, (-1, inf))[0]
