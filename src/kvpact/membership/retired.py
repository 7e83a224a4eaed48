"""A copy of the retired generations in etcd. They can be too many to read in one call, or again
at every change, so a reader adds the latest to what it has, and checks the count. No I/O."""

from collections.abc import Callable
from typing import NamedTuple

from kvpact.identity import ID_BYTES, split_ids
from kvpact.membership.client import EtcdError
from kvpact.membership.registry import LAST_RETIRED, Snapshot

PAGE_KEYS = 1000
UNKNOWN = b"", -1


class Page(NamedTuple):
    names: list[str]  # of keys under RETIRED
    total: int  # of all such keys, from the first of these on
    marker: tuple[bytes, int]  # the value and revision of LAST_RETIRED


ReadPage = Callable[[str, int], Page]
"""Up to so many keys, from this name on."""


class RetiredReader:
    def __init__(self, remembered: frozenset[bytes] = frozenset()) -> None:
        """What an earlier process `remembered` is used only where that saves calls."""
        # For which `_known` is right. An absent marker says nothing: release 0.1 wrote none.
        self._marker = UNKNOWN
        self._known = remembered if len(remembered) > PAGE_KEYS else frozenset()
        # A reading of all of them goes on where it failed, so that it ends even on a busy etcd.
        self._paged: set[bytes] = set()
        self._next_name = ""

    def read(self, snapshot: Snapshot, read_page: ReadPage) -> frozenset[bytes]:
        """As they were at the snapshot or later. The same object until they change."""
        if (snapshot.last_retired, snapshot.revisions.get(LAST_RETIRED, 0)) != self._marker:
            self._marker = UNKNOWN
            if not self._add_latest(read_page):
                self._read_all(read_page)
                if not self._add_latest(read_page):
                    raise EtcdError("the retired generations changed while they were read")
        return self._known

    def _add_latest(self, read_page: ReadPage) -> bool:
        """Whether that makes them complete."""
        page = read_page("", 1)
        latest = page.marker[0]
        known = self._known.union(split_ids(latest[: len(latest) // ID_BYTES * ID_BYTES]))
        if len(known) != page.total:
            return False
        self._known, self._marker, self._paged, self._next_name = known, page.marker, set(), ""
        return True

    def _read_all(self, read_page: ReadPage) -> None:
        while names := read_page(self._next_name, PAGE_KEYS).names:
            try:
                self._paged.update(map(bytes.fromhex, names))
            except ValueError as error:
                raise EtcdError(f"its keys in etcd are not a kvpact store's: {error}") from None
            self._next_name = names[-1] + "\0"
        self._known, self._paged, self._next_name = frozenset(self._paged), set(), ""
