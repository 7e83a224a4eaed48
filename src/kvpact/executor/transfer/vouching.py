"""Tells nodes that their logs are whole, as `protocol/vouching.py` describes. Pure: no I/O and no
clock. Serials order the opening of links and the beginning of readings."""

from collections.abc import Callable, Collection
from heapq import nsmallest

from kvpact.backends.base import Vouchee
from kvpact.protocol.vouching import ALWAYS


class Vouching:
    def __init__(self, members: Callable[[], Collection[str]], has_absent: Callable[[], bool]):
        self._members, self._has_absent = members, has_absent
        self._links: dict[str, tuple[Vouchee, int]] = {}  # of nodes that are not whole; serials
        self._read: dict[str, int] = {}  # the serial of each node's last reading
        self._whole: set[str] = set()  # at that reading
        self._last_whole = -1  # the serial of the last reading of a whole log

    @property
    def is_needed(self) -> bool:
        """Also for a node with no old write. It may be given some, or be the one that others need
        after their reboot."""
        return bool(self._links)

    def opened(self, node: str, client: object, serial: int) -> None:
        if isinstance(client, Vouchee) and client.whole_since_s != ALWAYS:
            self._links[node] = client, serial

    def closed(self, node: str) -> None:
        self._links.pop(node, None)
        if node not in self._members():
            self._read.pop(node, None)
            self._whole.discard(node)

    def has_read(self, node: str, serial: int, since_s: float) -> None:
        self._read[node] = serial
        if since_s == ALWAYS:
            self._whole.add(node)
            self._last_whole = max(self._last_whole, serial)
        else:
            self._whole.discard(node)

    def has_saved_bans(self, node: str) -> None:
        """While it was saving them, it did not say that its log is whole."""
        if node not in self._whole:
            self._read.pop(node, None)

    def vouch(self, informed: Collection[str], guess: Callable[[float], None]) -> list[str]:
        """To those that have been brought all that was read. Returns the ones that it has told.
        `guess` is first given the date of each one's start, if no log was whole."""
        told: list[str] = []
        stalest = nsmallest(2, self._members(), key=self._serial_of) if self._links else []
        for node, (client, serial) in list(self._links.items()):
            has_all = all(self._serial_of(each) > serial for each in stalest if each != node)
            has_whole = self._last_whole > serial
            if node in informed and (has_whole or (has_all and not self._has_absent())):
                if not has_whole:
                    guess(client.whole_since_s)
                client.vouch(ALWAYS)
                told.append(node)
                del self._links[node]
        return told

    def wanted(self) -> list[str]:
        """The nodes whose logs could make the first one's whole, the likeliest first. Its own log
        then does for the others."""
        if not self._links:
            return []
        node, (_, serial) = next(iter(self._links.items()))
        unread = [e for e in self._members() if self._serial_of(e) < serial and e != node]
        return sorted(unread, key=lambda each: each not in self._whole)

    def _serial_of(self, node: str) -> int:
        return self._read.get(node, -1)
