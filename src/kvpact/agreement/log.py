"""An epoch's log of verdicts, and the leader that writes it.

An epoch has one leader, so every rank's log is a prefix of the leader's. An entry is committed
when a majority holds it, and kept until every rank has applied it.
"""

from collections import OrderedDict

from kvpact.agreement.calls import MAX_CLOSED
from kvpact.agreement.messages import Append, Entry, Held, Operation, Report, Tail
from kvpact.agreement.pairing import Pairer
from kvpact.agreement.tally import Tally
from kvpact.protocol import codes

LEADER = 0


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
        self._failed: OrderedDict[Operation, tuple[int, Entry]] = OrderedDict()  # with its index
        self._tally = Tally(size, peer_timeout_s)
        self._pairer = Pairer(size, peer_timeout_s)
        self._accepted = [0] * size  # by rank: how many entries it holds
        self._applied = [0] * size  # by rank: how many it has acted on
        self._majority = majority(size)
        self._sent = 0  # entries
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
                    self._append(failure[1])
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

    def laggard(self, now: float, limit_s: float) -> int | None:
        """A rank that has left an entry unacknowledged for too long, though it may still talk."""
        accepted = min(self._accepted)
        if accepted >= self._awaited:
            self._awaited, self._awaited_s = self._sent, now
        return self._accepted.index(accepted) if now - self._awaited_s > limit_s else None

    def news(self, heartbeat: bool, now: float) -> Append | None:
        """Everything that has become ready since the last call, as one message."""
        end, commit, pairings = self._log.end, self._commit, self._pairer.pairings
        if not (
            heartbeat or end > self._sent or commit > self._sent_commit or pairings or self._due
        ):
            return None
        assert commit >= self._sent_commit, "what is committed stays so"
        entries = self._log.between(self._sent, end)
        append = Append(self._epoch, self._sent, entries, pairings, commit, min(self._applied), now)
        append.due = tuple(self._due)
        self._sent, self._sent_commit, self._pairer.pairings, self._due = end, commit, [], {}
        return append

    def _append(self, entry: Entry) -> None:
        self._tally.open.pop(entry.operation, None)
        if codes.any_yes(entry.codes):
            assert entry.operation not in self._failed, "a positive entry comes first"
        else:
            self._failed[entry.operation] = (self._log.end, entry.without_blocks())
            if len(self._failed) > MAX_CLOSED:
                self._failed.popitem(last=False)
        self._log.extend([entry])
        self.note_held(LEADER, self._log.end, self._applied[LEADER])
