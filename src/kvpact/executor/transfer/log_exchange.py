"""A rank's copy of its store's log of revocations, and how it keeps the nodes' copies whole.

A node may come back with an old log, or none. So the rank compares logs whenever a link opens, and
brings what the node lacks ahead of its first batch. Whatever it learns later goes to every node
that it has a link to: at once, or if a node has announced it, as `heard_entries.py` says. But a ban
never waits behind work. No node thus serves this rank a block that the rank knows to be revoked.

The rank's own copy may be old too. So a link that has opened carries no work until the rank has
read the other copies that it can reach anew: its machine's, and those of other nodes.

That wait passes over silent nodes. A node whose own log may be old therefore withholds its old
blocks until a rank vouches for it, and the rank reads as many logs as that takes.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from itertools import count
from math import inf
from random import Random
from typing import NamedTuple, Protocol

from kvpact.backends.base import NodeClient
from kvpact.executor.transfer.heard_entries import HeardEntries
from kvpact.executor.transfer.vouching import Vouching
from kvpact.protocol.messages import LogPage, Offload
from kvpact.protocol.notices import has_witness
from kvpact.protocol.revocations import (
    BANS,
    MAX_ENTRIES,
    PAGE_ENTRIES,
    Log,
    erased_by,
    split_entries,
    withdrawal,
)
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S

_MACHINE = ""  # among the nodes' addresses, stands for the copy on this machine


class LogCopy(Protocol):
    """Where the log outlasts the executor."""

    def load(self) -> list[bytes]: ...

    def add_later(self, entries: Sequence[bytes]) -> None:
        """Returns at once."""

    def load_later(self, done: Callable[[list[bytes]], None]) -> None:
        """Returns at once. `done` gets at least the entries that others have added since."""


class _Wait(NamedTuple):
    """Of a new link, for the other copies."""

    serial: int  # only readings with a higher one began after the link opened
    until_s: dict[str, float]  # by copy that has yet to be read
    then: Callable[[], None]


def withdrawal_entry(offload: Offload) -> bytes:
    return withdrawal(first_stamp(offload.tag), offload.count)


class LogExchange:
    def __init__(
        self,
        copy: LogCopy | None,
        now: Callable[[], float],
        written_to: Callable[[str], None],
        call_others: Callable[[str], Mapping[str, float]],
        vouching: Vouching,
        rng: Random,
    ) -> None:
        """`written_to` is told of each node that is sent something between its batches.
        `call_others` dials the nodes whose logs a node's new link waits for, and says how long each
        may be silent."""
        self.log = Log(copy.load() if copy else ())
        self.sent_batches = 0  # so far
        self._erased_at: dict[bytes, int] = {}  # by tenant: that count when its era last rose
        self._erased_s = dict.fromkeys(erased_by(self.log.entries), now())  # and the time then
        self._copy, self._vouching = copy, vouching
        self._now, self._written_to, self._call_others = now, written_to, call_others
        self._serials, self._heard = count(), HeardEntries(rng)
        # By node, while its link is open.
        self._clients: dict[str, NodeClient] = {}
        self._comparing: set[str] = set()
        self._read: dict[str, int] = {}  # how many of its entries, if it has been brought ours
        self._waits: dict[str, _Wait] = {}
        # A node may contradict a witness entry, and does so before it answers. New links wait for
        # those answers, each until its time.
        self._unanswered_s: dict[int, float] = {}

    def is_informed(self, node: str) -> bool:
        return node in self._read and node not in self._waits

    def was_erased(self, tenant: bytes, sent_batches: int) -> bool:
        """Whether a batch after so many may have been served writes that are erased by now."""
        return self._erased_at.get(tenant, 0) > sent_batches

    def heard_of_erasure_s(self, tenant: bytes) -> float:
        """When this executor learned of that tenant's latest. It did not succeed any later."""
        return self._erased_s.get(tenant, -inf)

    def compare(self, node: str, client: NodeClient, then: Callable[[], None]) -> None:
        """`then` is called once the node is informed, which may be at once."""
        if node in self._clients:
            return
        self._clients[node] = client
        # Links that have stopped waiting for this log may still need it, to be vouched for.
        is_overdue = self._vouching.is_needed and not self.is_awaited(node)
        if client.log_sum == self.log.sum and not is_overdue:
            self._read[node] = len(self.log.entries)
        until_s = {other: self._now() + wait_s for other, wait_s in self._call_others(node).items()}
        self._waits[node] = wait = _Wait(next(self._serials), until_s, then)
        self._vouching.opened(node, client, wait.serial)
        for each in [node, *until_s]:
            self._fetch_if_needed(each)
        if self._copy:
            until_s[_MACHINE] = self._now() + OVERDUE_S
            self._copy.load_later(partial(self._loaded, next(self._serials)))
        self.tick()

    def tick(self) -> None:
        now = self._now()
        for node in self._heard.overdue(now):
            self._pass_on(node, self._heard.take(node))
        if self._unanswered_s:
            self._unanswered_s = {n: at_s for n, at_s in self._unanswered_s.items() if at_s >= now}
        for node, wait in [] if self._unanswered_s else list(self._waits.items()):
            is_over = node in self._read and all(now > each for each in wait.until_s.values())
            if is_over and self._waits.get(node) is wait:
                del self._waits[node]
                self.vouch()
                wait.then()

    def vouch(self) -> None:
        informed = {node for node in self._read if not self._heard.may_lack_a_ban(node)}
        for node in self._vouching.vouch(informed, self._begin_era):
            self._written_to(node)

    def read_again(self, node: str) -> None:
        """If its link is open, and no reading is under way."""
        if node in self._clients and node not in self._comparing:
            self._fetch(node, 0)
            self._written_to(node)

    def poll(self, rng: Random) -> None:
        """Ask one node for news, in a store whose nodes do not announce any."""
        if idle := [node for node in self._read if node not in self._comparing]:
            node = rng.choice(idle)
            self._fetch(node, self._read[node])
            self._written_to(node)

    def learn(self, entries: Iterable[bytes], source: str = "") -> None:
        if new := self._merge(entries):
            for node in [node for node in self._read if node != source]:
                self._pass_on(node, new)

    def hear(self, entries: Sequence[bytes], source: str, has_work: Callable[[str], bool]) -> None:
        """That node has announced them. `has_work` says whether a node has a batch of ours."""
        self._heard.remove(source, entries)
        if any(entry[0] in BANS for entry in entries):
            self._vouching.has_saved_bans(source)
        if has_witness(entries):  # a node may contradict it, and new links wait for that
            return self.learn(entries, source)
        if new := self._merge(entries):
            others = [node for node in self._read if node != source]
            self._heard.add(others, new, self._now())
            for node in filter(has_work, others):
                self._bring_bans(node)

    def before_batch(self, node: str) -> None:
        self.sent_batches += 1
        self._bring_bans(node)

    def closed(self, node: str) -> None:
        self._clients.pop(node, None)
        self._read.pop(node, None)
        self._comparing.discard(node)
        self._waits.pop(node, None)
        self._heard.take(node)
        self._vouching.closed(node)

    def is_awaited(self, node: str) -> bool:
        return any(node in wait.until_s for wait in self._waits.values())

    def unreachable(self, node: str) -> None:
        """An attempt to open a link to it has failed."""
        self._end_waits_for(node, next(self._serials))

    def _merge(self, entries: Iterable[bytes]) -> list[bytes]:
        """Returns those that were new."""
        if new := self.log.merge(entries):
            self._erased_at |= dict.fromkeys(erased_by(new), self.sent_batches)
            self._erased_s |= dict.fromkeys(erased_by(new), self._now())
            if self._copy:
                self._copy.add_later(new)
        return new

    def _bring_bans(self, node: str) -> None:
        """The node owes the answer to a batch, so it needs no probe."""
        if self._heard.may_lack_a_ban(node):
            self._bring(node, self._heard.take(node))

    def _pass_on(self, node: str, entries: list[bytes]) -> None:
        self._bring(node, entries)
        self._written_to(node)

    def _begin_era(self, started_s: float) -> None:
        if self.log.shared_eras:  # or a node begins one before any tenant writes
            self.learn(self.log.shared_era_from(started_s))

    def _loaded(self, serial: int, entries: list[bytes]) -> None:
        self.learn(entries)
        self._end_waits_for(_MACHINE, serial)

    def _end_waits_for(self, copy: str, serial: int) -> None:
        for wait in self._waits.values():
            if wait.serial < serial:
                wait.until_s.pop(copy, None)
        self.tick()

    def _fetch_if_needed(self, node: str) -> None:
        if node not in self._read or self.is_awaited(node):
            self.read_again(node)

    def _fetch(self, node: str, first: int) -> None:
        """Read the node's entries from `first` on. If those are all, bring it what it lacks."""
        client, theirs = self._clients[node], list[bytes]()
        known_sum, known, serial = self.log.sum, len(self.log.entries), next(self._serials)
        horizon_s, sinces_s = self.log.horizon_s, list[float]()

        def got(page: LogPage) -> None:
            sinces_s.append(page.whole_since_s)
            if page.sum == known_sum:
                has_shifted = self.log.horizon_s != horizon_s
                return done(self.log.entries[0 if has_shifted else known :], known)
            if page.total < first:  # it has lost its log, and kept its link
                return self._fetch(node, 0)
            theirs.extend(split_entries(page.entries))
            read = first + len(theirs)
            if page.entries and read < min(page.total, MAX_ENTRIES):
                for wait in self._waits.values():  # it is in reach, and may well know more
                    if node in wait.until_s:
                        wait.until_s[node] = self._now() + NODE_SILENCE_S
                return client.read_log(known_sum, read, got)
            self.learn(theirs, node)
            done([] if first else Log(theirs).lacks(self.log.entries), read)

        def done(lacking: list[bytes], read: int) -> None:
            self._comparing.discard(node)
            self._read[node] = read
            self._bring(node, lacking)
            self._vouching.has_read(node, serial, max(sinces_s))
            self._end_waits_for(node, serial)
            self._fetch_if_needed(node)

        self._comparing.add(node)
        client.read_log(known_sum, first, got)

    def _bring(self, node: str, entries: list[bytes]) -> None:
        for at in range(0, len(entries), PAGE_ENTRIES):
            page, serial = entries[at : at + PAGE_ENTRIES], next(self._serials)
            if self._waits and has_witness(page):
                self._unanswered_s[serial] = self._now() + NODE_SILENCE_S
            self._clients[node].revoke(b"".join(page), partial(self._answered, serial))

    def _answered(self, serial: int) -> None:
        if self._unanswered_s.pop(serial, None) is not None:
            self.tick()
