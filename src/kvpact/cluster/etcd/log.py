"""The log of revocations in etcd, and one reader's copy of it.

Its entries lie end to end in numbered pages, of which only the last is ever rewritten. The head
has their sum. A reader goes on from where it left off, and if its sum then differs, as after a
restore, it reads all again.
"""

from collections.abc import Iterable, Sequence

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import LOG_HEAD, LOG_PAGES, Change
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

    def assume(self, entries: Iterable[bytes]) -> None:
        """Saves reading it, if the caller has a log with the same sum."""
        self.copy = Log(entries)

    def read(self, head: bytes) -> None:
        """Afterwards `copy` has at least what the log had when that was its head."""
        if (head or EMPTY_SUM) == self.copy.sum:
            return
        self._read_from(len(self.copy.entries) // PAGE_ENTRIES)
        if self.copy.sum != head and self.copy.sum != self._head()[0]:
            self.copy = Log()
            self._read_from(0)

    def append(self, entries: Sequence[bytes]) -> bool:
        """Whether etcd has them all now. If not, another writer came first, or they are many."""
        head, revision = self._head()
        self.read(head)
        if not (lacking := self.copy.lacks(entries)):
            return True
        if self.copy.sum != head and self._head()[1] != revision:
            return False
        first = len(self.copy.entries) // PAGE_ENTRIES
        begun = self._etcd.get(key := LOG_PAGES + _page(first), exact=True).get(key, (b"", 0))[0]
        new = lacking[: (MOST_PAGES - 1) * PAGE_ENTRIES]
        tail = _entries_of(begun) + new
        put = {
            LOG_PAGES + _page(first + n): b"".join(tail[at : at + PAGE_ENTRIES])
            for n, at in enumerate(range(0, len(tail), PAGE_ENTRIES))
        }
        total = int.from_bytes(self.copy.sum) ^ int.from_bytes(Log(new).sum)
        put[LOG_HEAD] = total.to_bytes(len(EMPTY_SUM))
        if not self._etcd.commit(Change({LOG_HEAD: revision}, put)):
            return False
        self.copy.merge(new)
        return len(new) == len(lacking)

    def _head(self) -> tuple[bytes, int]:
        return self._etcd.get(LOG_HEAD, exact=True).get(LOG_HEAD, (EMPTY_SUM, 0))

    def _read_from(self, page: int) -> None:
        """If a call fails, the next reading goes on from there."""
        for _, packed in self._etcd.scan(LOG_PAGES, _page(page), exact=True):
            self.copy.merge(_entries_of(packed))


def _entries_of(page: bytes) -> list[bytes]:
    try:
        return split_entries(page)
    except ValueError as error:
        raise EtcdError(f"its keys in etcd are not a kvpact store's: {error}") from None
