"""The log of revocations in etcd, and one reader's copy of it.

Its entries lie end to end in numbered pages, of which only the last is ever rewritten. The head
has their sum. A reader goes on from where it left off, and if its sum then differs, as after a
restore, it reads all again.

Passing entries have pages of their own. Whoever adds a horizon then takes those that it replaces
out of their pages. Readers ignore them anyway, so that changes no sum, and may stop at any point.
"""

from collections.abc import Iterable, Sequence

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import LOG_HEAD, LOG_PAGES, PASSING_PAGES, Change
from kvpact.protocol.horizons import FOR_EVER, horizon_of, needed_until
from kvpact.protocol.revocations import Log, split_entries

PAGE_ENTRIES = 128
MOST_PAGES = 64  # in one transaction; etcd allows 128 operations
EMPTY_SUM = Log().sum


def _page(number: int) -> str:
    return f"{number:08x}"


class EtcdLog:
    def __init__(self, etcd: Etcd) -> None:
        self.copy = Log()
        self._etcd = etcd
        self._last_passing = 0  # the number of the last such page that it has read

    def assume(self, entries: Iterable[bytes]) -> None:
        """Saves reading it, if the caller has a log with the same sum."""
        self.copy = Log(entries)

    def read(self, head: bytes) -> None:
        """Afterwards `copy` has at least what the log had when that was its head."""
        if (head or EMPTY_SUM) == self.copy.sum:
            return
        self._read_on(head)
        if self.copy.sum != head and self.copy.sum != self._head()[0]:
            self.copy, self._last_passing = Log(), 0
            self._read_on(head)

    def append(self, entries: Sequence[bytes]) -> bool:
        """Whether etcd has them all now. If not, another writer came first, or they are many."""
        head, revision = self._head()
        self.read(head)
        if not (lacking := self.copy.lacks(entries)):
            return True
        if self.copy.sum != head and self._head()[1] != revision:
            return False
        new, put = lacking[: (MOST_PAGES - 1) * PAGE_ENTRIES], dict[str, bytes]()
        if lasting := [entry for entry in new if needed_until(entry) == FOR_EVER]:
            key = LOG_PAGES + _page(first := self.copy.lasting // PAGE_ENTRIES)
            begun = self._etcd.get(key, exact=True).get(key, (b"", 0))[0]
            put |= _pages(LOG_PAGES, first, _entries_of(begun) + lasting)
        if horizon_s := horizon_of(new):
            put[LOG_HEAD] = Log(self.copy.entries + new).sum
        else:
            total = int.from_bytes(self.copy.sum) ^ int.from_bytes(Log(new).sum)
            put[LOG_HEAD] = total.to_bytes(len(EMPTY_SUM))
        if passing := [entry for entry in new if needed_until(entry) < FOR_EVER]:
            tail = self._read_passing() + passing
            put |= _pages(PASSING_PAGES, self._last_passing, tail)
        if not self._etcd.commit(Change({LOG_HEAD: revision}, put)):
            return False
        self.copy.merge(new)
        if horizon_s:
            self._prune(horizon_s)
        return len(new) == len(lacking)

    def _head(self) -> tuple[bytes, int]:
        return self._etcd.get(LOG_HEAD, exact=True).get(LOG_HEAD, (EMPTY_SUM, 0))

    def _read_on(self, head: bytes) -> None:
        """If a call fails, the next reading goes on from there."""
        first = _page(self.copy.lasting // PAGE_ENTRIES)
        for _, packed in self._etcd.scan(LOG_PAGES, first, exact=True):
            self.copy.merge(_entries_of(packed))
        if self.copy.sum != (head or EMPTY_SUM):
            self._read_passing()

    def _read_passing(self) -> list[bytes]:
        """Returns the entries of the last page."""
        entries: list[bytes] = []
        for name, packed in self._etcd.scan(PASSING_PAGES, _page(self._last_passing), exact=True):
            self.copy.merge(entries := _entries_of(packed))
            self._last_passing = _number_of(name)
        return entries

    def _prune(self, horizon_s: int) -> None:
        def pruned(page: bytes) -> bytes:
            return b"".join([e for e in _entries_of(page) if needed_until(e) >= horizon_s])

        pages = self._etcd.scan(PASSING_PAGES, exact=True)
        keys = [PASSING_PAGES + name for name, page in pages if pruned(page) != page]
        for at in range(0, len(keys), MOST_PAGES):
            found = self._etcd.get(*keys[at : at + MOST_PAGES], exact=True)
            expect = {key: revision for key, (_, revision) in found.items()}
            put = {key: left for key, (page, _) in found.items() if (left := pruned(page))}
            self._etcd.commit(Change(expect, put, tuple([key for key in found if key not in put])))


def _pages(prefix: str, first: int, entries: list[bytes]) -> dict[str, bytes]:
    return {
        prefix + _page(number): b"".join(entries[at : at + PAGE_ENTRIES])
        for number, at in enumerate(range(0, len(entries), PAGE_ENTRIES), first)
    }


def _number_of(page: str) -> int:
    try:
        return int(page, 16)
    except ValueError:
        raise EtcdError(f"its keys in etcd are not a kvpact store's: {page!r}") from None


def _entries_of(page: bytes) -> list[bytes]:
    try:
        return split_entries(page)
    except ValueError as error:
        raise EtcdError(f"its keys in etcd are not a kvpact store's: {error}") from None
