"""An epoch's log of verdicts, and the leader that writes it.

An epoch has one leader, so every rank's log is a prefix of the leader's. An entry is committed
when a majority holds it, and kept until every rank has applied it.

A new entry goes first to just enough ranks for a majority. The others get it with its commit, which
saves each a wake-up. That is safe to count on for a positive entry, since all ranks have just voted
for it. A negative entry, and one that is still not committed at a tick, is put to all of them.
"""

from collections import OrderedDict

from kvpact import codes
from kvpact.agreement.calls import MAX_CLOSED
from kvpact.agreement.messages import Append, Entry, Held, Operation, Report, Tail
from kvpact.agreement.pairing import Pairer
from kvpact.agreement.tally import Tally

LEADER = 0
FEW_RANKS = 4  # so few are all asked at once: leaving one out would save too little

News = list[tuple[tuple[int, ...], Append]]
"""Messages, each with the ranks that are to get it."""


def majority(size: int) -> int:
    return size // 2 + 1


class Log:
    def __init__(self) -> None:
        self.base = 0  # the index of the first entry that is still kept
        self.end = 0
        self.entries: list[Entry] = []

    def extend(self, entries: list[Entry]) -> None:
        self.entries += entries
        self.end += len(entries)

    def between(self, start: int, end: int) -> list[Entry]:
        assert self.base <= start <= end <= self.end
        return self.entries[start - self.base : end - self.base]

    def trim(self, stable: int) -> None:
        if stable > self.base:
            del self.entries[: stable - self.base]
            self.base = stable

    def tail(self) -> Tail:
        return Tail(self.base, list(self.entries))


class Leader:
    def __init__(self, epoch: int, size: int, log: Log, peer_timeout_s: float) -> None:
        self._epoch = epoch
        self._log = log
        self._failed: OrderedDict[Operation, tuple[int, int]] = OrderedDict()  # index and code
        self._tally = Tally(size, peer_timeout_s)
        self._pairer = Pairer(size, peer_timeout_s)
        self._accepted = [0] * size  # by rank: how many entries it holds
        self._applied = [0] * size  # by rank: how many it has acted on
        self._size, self._majority = size, majority(size)
        self._asked = size if size <= FEW_RANKS else self._majority
        self._first = tuple(range(1, self._asked))  # are sent each entry at once
        self._rest = tuple(range(self._asked, size))
        self._sent = self._sent_to_rest = 0  # entries
        self._asks_all = False
        self._due: dict[Operation, None] = {}  # to be passed on
        self._commit = self._sent_commit = 0
        self._awaited = 0  # the length of log that every rank should have held since `_awaited_s`
        self._awaited_s = 0.0

    @property
    def waiting(self) -> bool:
        return bool(self._tally.open or self._pairer.waiting)

    def contradicts(self, rank: int, report: Report | Held) -> bool:
        """A rank's log only grows, is a prefix of ours, and is acted on once it is committed."""
        grows = self._accepted[rank] <= report.accepted <= self._sent
        return not (grows and self._applied[rank] <= report.applied <= self._sent_commit)

    def note_held(self, rank: int, accepted: int, applied: int) -> None:
        self._accepted[rank], self._applied[rank] = accepted, applied
        if accepted > self._commit:
            self._commit = sorted(self._accepted)[-self._majority]

    def take(self, rank: int, report: Report, now: float) -> None:
        self.note_held(rank, report.accepted, report.applied)
        called_s = min(now, report.echo_s) - max(0.0, report.held_s)
        self._tally.note_progress(rank, report, called_s, now)
        for offer in report.offers:
            self._pairer.take(rank, offer, called_s, now)
        for operation in report.delayed:
            if operation not in self._failed:
                self._tally.open.setdefault(operation, {})
        for vote in report.votes:
            if failure := self._failed.get(vote.operation):
                # A late voter that has applied the entry, and forgotten it, is answered again.
                if report.applied > failure[0] and codes.any_yes(vote.codes):
                    self._append(Entry(vote.operation, codes.whole(failure[1])))
            elif entry := self._tally.add(rank, vote):
                self._append(entry)
        for operation in report.due:
            if operation in self._tally.open:
                self._due[operation] = None
        if report.unvoted is not None:
            for entry in self._tally.close_skipped(rank, set(report.unvoted)):
                self._append(entry)

    def tick(self, now: float) -> None:
        for entry in self._tally.close_hopeless(now):
            self._append(entry)
        self._pairer.expire(now)
        self._asks_all = bool(self._rest) and self._commit < self._log.end

    def laggard(self, now: float, limit_s: float) -> int | None:
        """A rank that has left an entry unacknowledged for too long, though it may still talk."""
        accepted = min(self._accepted)
        if accepted >= self._awaited:
            self._awaited, self._awaited_s = self._sent, now
        return self._accepted.index(accepted) if now - self._awaited_s > limit_s else None

    def news(self, heartbeat: bool, now: float) -> News:
        """Everything that has become ready since the last call. Any one of the messages has all
        that the leader itself must act on."""
        log, commit, pairings = self._log, self._commit, self._pairer.pairings
        to_all = heartbeat or self._asks_all or pairings or self._due or commit > self._sent_commit
        if not to_all and log.end == self._sent:
            return []
        assert commit >= self._sent_commit, "what is committed stays so"
        asked = self._size if self._asks_all else self._asked
        rest = pairings, commit, min(self._applied), asked, self._asks_all, now
        first = Append(self._epoch, self._sent, log.between(self._sent, log.end), *rest)
        news = [(self._first, first)]
        if to_all and self._rest:
            entries = log.between(self._sent_to_rest, log.end)
            news.append((self._rest, Append(self._epoch, self._sent_to_rest, entries, *rest)))
            self._sent_to_rest = log.end
        if self._due:
            for _, append in news:
                append.due = tuple(self._due)
            self._due.clear()
        self._sent, self._sent_commit, self._asks_all = log.end, commit, False
        self._pairer.pairings = []
        return news

    def _append(self, entry: Entry) -> None:
        self._tally.open.pop(entry.operation, None)
        if codes.any_yes(entry.codes):
            assert entry.operation not in self._failed, "a positive entry comes first"
        else:
            self._asks_all = bool(self._rest)
            self._failed[entry.operation] = (self._log.end, max(entry.codes))
            if len(self._failed) > MAX_CLOSED:
                self._failed.popitem(last=False)
        self._log.extend([entry])
        self.note_held(LEADER, self._log.end, self._applied[LEADER])
