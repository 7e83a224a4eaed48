"""An epoch's log of verdicts, and the leader that writes it.

An epoch has one leader, so every member's log is a prefix of the leader's. An entry is committed
when members with a majority of the ranks hold it, and kept until every member has applied it.
"""

from collections import OrderedDict
from collections.abc import Sequence

from kvpact.agreement.calls import MAX_CLOSED
from kvpact.agreement.messages import Append, Entry, Held, Operation, Report, Tail
from kvpact.agreement.pairing import Pairer
from kvpact.agreement.saved import Saved
from kvpact.agreement.tally import Tally
from kvpact.protocol import codes

LEADER = 0


def majority(size: int) -> int:
    return size // 2 + 1


class Log:
    def __init__(self, saved: Saved | None = None) -> None:
        """It begins as `saved` has it, and is kept there. A sole member need not save its log."""
        tail = saved.tail() if saved else Tail(0, [])
        self.base = tail.base  # the index of the first entry that is still kept
        self.end = tail.base + len(tail.entries)
        self.entries = tail.entries
        self._saved = saved

    def extend(self, entries: list[Entry]) -> None:
        self.entries += entries
        self.end += len(entries)
        if self._saved:
            self._saved.extend(entries, self.end)

    def between(self, start: int, end: int) -> list[Entry]:
        assert self.base <= start <= end <= self.end
        return self.entries[start - self.base : end - self.base]

    def trim(self, stable: int) -> None:
        if stable > self.base:
            del self.entries[: stable - self.base]
            self.base = stable
            if self._saved:
                self._saved.trim(stable)

    def tail(self) -> Tail:
        return Tail(self.base, list(self.entries))


class Leader:
    def __init__(
        self, epoch: int, member_of: Sequence[int], log: Log, peer_timeout_s: float
    ) -> None:
        """`member_of` has each rank's member."""
        size = max(member_of) + 1
        self._member_of = member_of
        self._epoch = epoch
        self._log = log
        self._failed: OrderedDict[Operation, tuple[int, Entry]] = OrderedDict()  # with its index
        self._tally = Tally(size, peer_timeout_s)
        self._pairer = Pairer(size, peer_timeout_s)
        self._accepted = [0] * size  # by member: how many entries it holds
        self._applied = [0] * size  # by member: how many it has acted on
        self._majority = majority(len(member_of))
        self._sent = 0  # entries
        self._due: dict[Operation, None] = {}  # to be passed on
        self._commit = self._sent_commit = 0
        self._awaited = 0  # the length of log that every member should have held since `_awaited_s`
        self._awaited_s = 0.0

    @property
    def waiting(self) -> bool:
        return bool(self._tally.open or self._pairer.waiting)

    def contradicts(self, member: int, report: Report | Held) -> bool:
        """A member's log only grows, is a prefix of ours, and is acted on once it is committed."""
        grows = self._accepted[member] <= report.accepted <= self._sent
        return not (grows and self._applied[member] <= report.applied <= self._sent_commit)

    def note_held(self, member: int, accepted: int, applied: int) -> None:
        self._accepted[member], self._applied[member] = accepted, applied
        if accepted > self._commit:
            self._commit = sorted(map(self._accepted.__getitem__, self._member_of))[-self._majority]

    def take(self, member: int, report: Report, now: float) -> None:
        self.note_held(member, report.accepted, report.applied)
        called_s = min(now, report.echo_s) - max(0.0, report.held_s)
        self._tally.note_progress(member, report, called_s, now)
        for offer in report.begun_names:
            self._pairer.expect(offer, called_s)
        for offer in report.offers:
            self._pairer.take(member, offer, called_s, now)
        for operation in report.delayed:
            if operation not in self._failed:
                self._tally.open.setdefault(operation, {})
        for vote in report.votes:
            if failure := self._failed.get(vote.operation):
                # A late voter that has applied the entry, and forgotten it, is answered again.
                if report.applied > failure[0] and codes.any_yes(vote.codes):
                    self._append(failure[1])
            elif entry := self._tally.add(member, vote):
                self._append(entry)
        for operation in report.due:
            if operation in self._tally.open:
                self._due[operation] = None
        if report.unvoted is not None:
            for entry in self._tally.close_skipped(member, set(report.unvoted)):
                self._append(entry)

    def tick(self, now: float) -> None:
        for entry in self._tally.close_hopeless(now):
            self._append(entry)
        self._pairer.expire(now)

    def laggard(self, now: float, limit_s: float) -> int | None:
        """A member that has left an entry unacknowledged for too long, though it may still talk."""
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
