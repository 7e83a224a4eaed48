"""A rank's copy of its store's log of revocations, and how it keeps the nodes' copies whole.

A node may come back with an old log, or none. So the rank compares logs whenever a link opens, and
brings what the node lacks ahead of its first batch. Whatever it learns later goes at once to every
node that it has a link to. No node thus serves this rank a block that the rank knows to be revoked.
"""

from collections.abc import Callable, Iterable, Sequence
from random import Random
from typing import Protocol

from kvpact.backends.base import NodeClient
from kvpact.protocol.messages import LogPage, Offload
from kvpact.protocol.revocations import MAX_ENTRIES, PAGE_ENTRIES, Log, split_entries, withdrawal
from kvpact.protocol.stamps import first_stamp


class LogCopy(Protocol):
    """Where the log outlasts the executor."""

    def load(self) -> list[bytes]: ...

    def add_later(self, entries: Sequence[bytes]) -> None:
        """Returns at once."""


def withdrawal_entry(offload: Offload) -> bytes:
    return withdrawal(first_stamp(offload.tag), offload.count)


class LogExchange:
    def __init__(self, copy: LogCopy | None, written_to: Callable[[str], None]) -> None:
        """`written_to` is told of each node that is sent something between its batches."""
        self.log = Log(copy.load() if copy else ())
        self._copy = copy
        self._written_to = written_to
        # By node, while its link is open.
        self._clients: dict[str, NodeClient] = {}
        self._comparing: set[str] = set()
        self._read: dict[str, int] = {}  # how many of its entries, if it has been brought ours

    def is_informed(self, node: str) -> bool:
        return node in self._read

    def compare(self, node: str, client: NodeClient, then: Callable[[], None]) -> None:
        """`then` is called once the node is informed, which may be at once."""
        self._clients[node] = client
        if client.log_sum == self.log.sum:
            self._read[node] = len(self.log.entries)
            then()
        elif node not in self._comparing:
            self._fetch(node, 0, then)

    def poll(self, rng: Random) -> None:
        """Ask one node for news, in a store whose nodes do not announce any."""
        if idle := [node for node in self._read if node not in self._comparing]:
            node = rng.choice(idle)
            self._fetch(node, self._read[node], _nothing)
            self._written_to(node)

    def learn(self, entries: Iterable[bytes], source: str = "") -> None:
        if new := self.log.merge(entries):
            if self._copy:
                self._copy.add_later(new)
            for node in [node for node in self._read if node != source]:
                self._bring(node, new)
                self._written_to(node)

    def closed(self, node: str) -> None:
        self._clients.pop(node, None)
        self._read.pop(node, None)
        self._comparing.discard(node)

    def _fetch(self, node: str, first: int, then: Callable[[], None]) -> None:
        """Read the node's entries from `first` on. If those are all, bring it what it lacks."""
        client, theirs = self._clients[node], list[bytes]()
        known_sum, known = self.log.sum, len(self.log.entries)

        def got(page: LogPage) -> None:
            if page.sum == known_sum:
                return done(self.log.entries[known:], known)
            if page.total < first:  # it has lost its log, and kept its link
                return self._fetch(node, 0, then)
            theirs.extend(split_entries(page.entries))
            read = first + len(theirs)
            if page.entries and read < min(page.total, MAX_ENTRIES):
                return client.read_log(known_sum, read, got)
            self.learn(theirs, node)
            done([] if first else Log(theirs).lacks(self.log.entries), read)

        def done(lacking: list[bytes], read: int) -> None:
            self._comparing.discard(node)
            self._read[node] = read
            self._bring(node, lacking)
            then()

        self._comparing.add(node)
        client.read_log(known_sum, first, got)

    def _bring(self, node: str, entries: list[bytes]) -> None:
        for at in range(0, len(entries), PAGE_ENTRIES):
            self._clients[node].revoke(b"".join(entries[at : at + PAGE_ENTRIES]), _nothing)


def _nothing() -> None:
    pass
