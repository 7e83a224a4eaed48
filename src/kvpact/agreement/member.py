"""One rank's part in the agreement: it runs an epoch, seals it, and forms the next.

A positive verdict needs every rank's vote, so an epoch is of no use once any rank is in doubt.
The survivors then seal it: they agree on where its log ends, and all else in it is negative. The
next epoch takes a fresh ticket from every rank, which a rank issues only after it has settled the
last one. So a rank is in doubt about one epoch at most, and its peers keep that epoch's log for
as long as it is.

A rank may have two live processes, and peers may hear either. So a new process shows that the old
one is dead only if it has the same *seat*, which two processes cannot hold at once.

| Phase   | The rank                             | Leaves it when                    | For     |
|---------|--------------------------------------|-----------------------------------|---------|
| SETTLED | refuses calls, and offers a ticket   | the leader names a roster with it | RUNNING |
| RUNNING | takes calls, votes, follows the log  | it or a peer doubts any rank      | SEALING |
| SEALING | refuses calls, acknowledges no entry | it learns the final log, or that  | SETTLED |
|         |                                      | the epoch's majority is gone      |         |

Links must deliver in order or break, and report the break. The caller acts on `events`, and
records `Joined`, `Settled` and `applied` where a successor finds them, before it sends `outbox`.
"""

from hashlib import blake2b
from math import inf
from random import Random

from kvpact.agreement.calls import Calls
from kvpact.agreement.endings import Endings
from kvpact.agreement.lag import Contact
from kvpact.agreement.log import LEADER, Leader, Log, majority
from kvpact.agreement.messages import (
    NO_BALLOT,
    RUNNING,
    SEALING,
    SETTLED,
    Accept,
    Accepted,
    Append,
    Decided,
    Entry,
    Event,
    Forgotten,
    Frozen,
    Held,
    Joined,
    Learned,
    Message,
    Offer,
    Operation,
    Outbox,
    Prepare,
    Promise,
    Report,
    Roster,
    Sealed,
    SealMessage,
    Settled,
    Status,
    Tail,
    Vote,
)
from kvpact.agreement.seal import Seal
from kvpact.protocol import codes
from kvpact.timing import GOSSIP_S, HEARTBEAT_S, OVERDUE_S, PROPOSER_STAGGER_S, SUSPECT_S

HASTY_PROPOSALS = 2  # a quorum on quick links has sealed an epoch by a rank's second attempt


class ContradictionError(Exception):
    """A peer's message would break an invariant, which no working peer's does."""


def epoch_id(roster: Roster) -> int:
    return int.from_bytes(blake2b(repr(roster).encode(), digest_size=8).digest()) if roster else 0


class Member:
    def __init__(
        self,
        rank: int,
        size: int,
        peer_timeout_s: float,
        rng: Random,
        inherited: Roster = (),
        applied: int = 0,
    ) -> None:
        """`inherited` is the epoch that this rank's last executor died in, after `applied`."""
        self.rank = rank
        self.size = size
        self.incarnation = rng.getrandbits(62) + 1  # names this executor process
        self.events: list[Event] = []
        self.outbox: Outbox = []
        self.phase = SEALING if inherited else SETTLED
        self.roster = inherited  # of the current epoch, or else the last one
        self.epoch = epoch_id(inherited)
        self.applied = applied  # log entries acted on; never more than are committed
        self.starved = False  # set by the caller, while this process has to wait for a core
        self._peer_timeout_s = peer_timeout_s
        self._rng = rng
        self._peers = tuple(peer for peer in range(size) if peer != rank)
        self._watched = self._peers if rank == LEADER else (LEADER,)
        # Each rank's executor process as last seen, or 0 for one that has never been seen.
        self._incarnations = [self.incarnation if r == rank else 0 for r in range(size)]
        self._serial = 0  # of the ticket on offer; it rises once a roster has named that ticket
        self._calls = Calls(rank, self.events)
        self._log = Log()
        self._leader: Leader | None = None  # on the leading rank, while RUNNING
        self._seal: Seal | None = None  # while SEALING, unless the epoch is a predecessor's
        self._endings = Endings(rank, self.incarnation)
        self._seats = [b""] * size  # of the processes in `_incarnations`
        self._member_seats = [b""] * size  # of those in the roster
        # The ranks whose process in the roster cannot help to seal, as far as this one knows.
        self._replaced = {rank} if inherited else set()  # another process speaks for the rank
        self._dead: set[int] = set()
        self._forgetful: set[int] = set()
        self._statuses: dict[int, tuple[Status, float]] = {}  # each peer's last, and when it came
        self._contacts: dict[int, Contact] = {}  # with the watched ranks, in this epoch
        self._called_s = inf  # when it took the first call that the leader has not been told of
        self._leaving = False
        self._asked = False  # the leader waits to hear that this rank holds its entries
        self._report_due = False
        self.heartbeat_s = 0.0  # `flush` is due by then, or peers take this rank for a lagging one
        self._propose_s = 0.0
        self._retry_s = OVERDUE_S
        self._proposals = 0  # in this seal

    @property
    def idle(self) -> bool:
        """Nothing but heartbeats depends on the next tick."""
        if self.phase is not RUNNING:
            return self.phase is SETTLED or self._seal is None
        return not (self._calls.waiting or (self._leader and self._leader.waiting))

    @property
    def has_news(self) -> bool:
        """Whether acting on events has given `flush` more to say."""
        return self._calls.urgent or self.phase is not RUNNING

    @property
    def is_needed(self) -> bool:
        """After `leave`: whether this rank or a linked peer has yet to learn how the epoch ends."""
        statuses = [self._status(), *(status for status, _ in self._statuses.values())]
        return self._leaving and any(map(self._is_unsettled, statuses))

    def _is_unsettled(self, status: Status) -> bool:
        """A rank sends none while it runs, so its last may be the one whose ticket it joined by."""
        if status.roster == self.roster:
            return status.phase is not SETTLED
        return status.ticket in self.roster

    def open(self, handle: int, call: Operation | Offer, now: float) -> None:
        """Take a call. It gets one `Decided`, after `Started` if it is worth any I/O."""
        if self.phase is RUNNING:
            self._calls.open(handle, call, now)
            self._called_s = min(self._called_s, now)
        else:
            self.decline(call)
            self.events.append(Decided(handle, codes.whole(codes.REPLICA_INCOMPLETE)))

    def decline(self, call: Operation | Offer) -> None:
        """Tell the peers that this rank refused a call."""
        if self.phase is RUNNING:
            self._calls.decline(call, codes.PEER_REFUSED)
        elif isinstance(call, Offer):
            self._calls.missed.add(call)
        else:
            self._calls.pass_over(call)

    def skip(self, operation: Operation) -> None:
        """Refuse a call at no cost in messages. A peer that did accept it fails a little later."""
        self._calls.skip(operation)

    def vote(self, handle: int, vote: Vote) -> None:
        """A vote that comes after the call's verdict is ignored."""
        self._calls.vote(handle, vote)

    def cancel(self, handle: int, code: int = codes.CANCELLED) -> None:
        if self.phase is RUNNING:
            self._calls.cancel(handle, code)

    def leave(self, now: float) -> None:
        """Seal the epoch while this rank can still help, and offer no ticket for another. Peers
        that have voted yes might otherwise be left without a majority."""
        self._leaving = True
        self._freeze("this rank is closing", now)

    def delay(self, handle: int) -> None:
        """This rank's vote will be a while, so the leader must not wait for it to find out whether
        another has skipped the call or is late."""
        self._calls.delay(handle)

    def hasten(self, handle: int) -> None:
        """The call's deadline has come. Ranks that have yet to vote get `Due`, or else this one
        would wait for the latest of their deadlines."""
        if self.phase is RUNNING:
            self._calls.hasten(handle)

    def link_up(self, peer: int, incarnation: int, seat: bytes, now: float) -> None:
        self.link_down(peer, now)
        self._incarnations[peer], self._seats[peer] = incarnation, seat
        self.heartbeat_s = now

    def link_down(self, peer: int, now: float) -> None:
        self._statuses.pop(peer, None)
        if peer in self._watched:
            self._freeze(f"the link to rank {peer} broke", now)

    def receive(self, peer: int, message: Message, now: float) -> None:
        """Raises ContradictionError, with nothing changed."""
        if type(message) is Status:
            self._on_status(peer, message, now)
        elif message.epoch != self.epoch or self.phase is SETTLED:
            return
        elif type(message) is Append:
            self._hear_leader(peer, message, now)
        elif type(message) is Report or type(message) is Held:
            if self._leader:
                self._on_report(self._leader, peer, message, now)
        elif isinstance(message, Forgotten):
            self._freeze(f"rank {peer} has given the epoch up", now)
            if self._incarnations[peer] == self.roster[peer][0]:
                self._forgetful.add(peer)
        else:
            if self._contradicts_seal(message):
                self._reject(message)
            self._freeze(f"rank {peer} is sealing the epoch", now)
            if isinstance(message, Sealed):
                self._settle(message.tail, now)
            else:
                self._on_seal_message(peer, message, now)

    def _reject(self, message: Message) -> None:
        raise ContradictionError(f"{type(message).__name__} contradicts what has been agreed")

    def _contradicts_seal(self, message: SealMessage | Sealed) -> bool:
        if isinstance(message, Prepare | Accepted):
            return False
        if isinstance(message, Accept) and self._seal and self._seal.contradicts(message):
            return True
        skipped = self.applied - message.tail.base
        return skipped < 0 or self._unsound(message.tail.entries[skipped:])

    def _unsound(self, unapplied: list[Entry]) -> bool:
        if self.phase is not RUNNING and self._seal is None:
            return False  # a successor does not know how its predecessor voted
        earlier: set[Operation] = set()
        for entry in unapplied:
            awaited = self._calls.voted_yes(entry.operation) and entry.operation not in earlier
            if not awaited and codes.any_yes(entry.codes):
                return True
            earlier.add(entry.operation)
        return False

    def tick(self, now: float) -> None:
        if self.phase is not RUNNING:
            return
        self._report_due = self._calls.unreported
        self._calls.offer_missed(self.size)
        if self._leader:
            self._leader.tick(now)
        # Links that are slow but hold nothing up for long are left alone.
        held_up = self._calls.oldest_age_s(now) > SUSPECT_S
        for peer, contact in self._contacts.items():
            if now - contact.heard_s > SUSPECT_S:
                self._freeze(f"rank {peer} has been silent for {SUSPECT_S:g} s", now)
            elif contact.lags(now, self.starved) and held_up:
                self._freeze(f"the link from rank {peer} lags, and holds an operation up", now)
        if self._leader and (laggard := self._leader.laggard(now, SUSPECT_S)):
            self._freeze(f"rank {laggard} is more than {SUSPECT_S:g} s behind", now)

    def flush(self, now: float) -> None:
        """Turn all input since the last call into messages. Call it after every batch of input."""
        if self.phase is not RUNNING:
            self._between_epochs(now)
        if heartbeat := now >= self.heartbeat_s:
            self.heartbeat_s = now + HEARTBEAT_S
        if self.phase is not RUNNING:
            if heartbeat:
                self.outbox.append((self._peers, self._status()))
            return
        # News of a call may wait for the next tick, unless that is much of the peer timeout.
        self._report_due |= self._calls.unreported and self._peer_timeout_s < SUSPECT_S / 2
        if heartbeat or self._calls.urgent or self._report_due:
            self._report(heartbeat, now)
        elif self._asked:
            self._asked = False
            self.outbox.append(((LEADER,), Held(self.epoch, self._log.end, self.applied)))
        if self._leader and (append := self._leader.news(heartbeat, now)):
            append.starved = self.starved
            if heartbeat:
                append.echoes_s = tuple(contact.echo(now) for contact in self._contacts.values())
            self.outbox.append((self._peers, append))
            self._follow(append)

    def _between_epochs(self, now: float) -> None:
        if self.phase is SEALING:
            self._pursue_seal(now)
        if self.phase is SETTLED and self.rank == LEADER:
            self._form_epoch(now)

    def _report(self, heartbeat: bool, now: float) -> None:
        calls = self._calls
        report = calls.report(self.epoch, self._log.end, self.applied)
        if heartbeat and calls.oldest_age_s(now) > OVERDUE_S:
            report.unvoted = calls.unvoted()
        if now > self._called_s:
            report.held_s = now - self._called_s
        self._called_s, self._asked, self._report_due = inf, False, False
        if self._leader:
            self._leader.take(self.rank, report, now)
        else:
            report.sent_s, report.echo_s = now, self._contacts[LEADER].echo(now)
            report.starved = self.starved
            self.outbox.append(((LEADER,), report))

    def _on_report(self, leader: Leader, peer: int, report: Report | Held, now: float) -> None:
        if leader.contradicts(peer, report):
            self._reject(report)
        if type(report) is Held:
            leader.note_held(peer, report.accepted, report.applied)
        else:
            self._contacts[peer].hear(report.sent_s, report.echo_s, report.starved, now)
            leader.take(peer, report, now)

    def _hear_leader(self, peer: int, append: Append, now: float) -> None:
        log, start, entries = self._log, append.start, append.entries
        if peer != LEADER or not append.stable <= append.commit <= start + len(entries):
            self._reject(append)
        # A sealing rank acknowledges nothing, but may still learn what was committed.
        follows = start == log.end and (self.phase is RUNNING or self._seal)
        if follows and entries and self._unsound(log.between(self.applied, start) + entries):
            self._reject(append)
        if contact := self._contacts.get(peer):
            echo_s = append.echoes_s[self.rank - 1] if append.echoes_s else inf
            contact.hear(append.sent_s, echo_s, append.starved, now)
        if follows:
            self._on_append(append)

    def _on_append(self, append: Append) -> None:
        if append.entries:
            self._log.extend(append.entries)
            self._asked = True
        self._follow(append)

    def _follow(self, append: Append) -> None:
        assert append.commit <= self._log.end, "the leader commits only what it has sent"
        if append.commit > self.applied:
            self._apply(self._log.between(self.applied, append.commit))
        if self.phase is RUNNING:
            assert append.stable <= self.applied, "an entry is kept until every rank applies it"
            self._log.trim(append.stable)
            for pairing in append.pairings:
                self._calls.paired(pairing)
            for operation in append.due:
                self._calls.hastened(operation)

    def _apply(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._calls.apply(entry, self.applied)
            self.applied += 1

    def _status(self) -> Status:
        promised = self._seal.promised if self._seal else NO_BALLOT
        ticket = (self.incarnation, self._serial)
        if self._leaving and self._serial:  # one that has been used
            ticket = (self.incarnation, self._serial - 1)
        return Status(self.phase, self.roster, ticket, sum(self._incarnations) % 2**63, promised)

    def _on_status(self, peer: int, status: Status, now: float) -> None:
        self._statuses[peer] = (status, now)
        if self.phase is not SETTLED:
            self._note_speaker(peer, status.ticket[0])
        if len(status.roster) != self.size:
            return
        if ending := self._endings.get(status.roster):
            if status.phase is SEALING:
                self.outbox.append(((peer,), ending))
        elif status.roster != self.roster:
            self._on_other_epoch(peer, status, now)
        elif status.phase is not RUNNING:
            self._freeze(f"rank {peer} is sealing the epoch", now)

    def _note_speaker(self, peer: int, incarnation: int) -> None:
        """A link alone would prove nothing: a dead process's last dial can arrive late."""
        if incarnation == self.roster[peer][0]:
            self._replaced.discard(peer)
        else:
            self._replaced.add(peer)
            if self._seats[peer] == self._member_seats[peer]:
                self._dead.add(peer)

    def _on_other_epoch(self, peer: int, status: Status, now: float) -> None:
        incarnation, serial = status.roster[self.rank]
        if incarnation != self.incarnation:
            return
        if self.phase is SETTLED and serial == self._serial:
            known = [ticket[0] for ticket in status.roster] == self._incarnations
            if status.phase is RUNNING and known:
                self._join(status.roster, now)
                return
            self._serial += 1
            self.heartbeat_s = now
        if status.phase is SETTLED:
            return
        epoch = epoch_id(status.roster)
        if self._endings.may_have_forgotten(serial):
            self.outbox.append(((peer,), Forgotten(epoch)))
        else:
            # This process never joined that epoch, so nothing in it is positive. (Or every member
            # has offered a later ticket: then the peer has settled it, and ignores this.)
            self.outbox.append(((peer,), Sealed(epoch, Tail(0, []))))

    def _fresh_statuses(self, now: float) -> dict[int, Status]:
        return {p: s for p, (s, at_s) in self._statuses.items() if now - at_s < GOSSIP_S}

    def _form_epoch(self, now: float) -> None:
        own = self._status()
        statuses = self._fresh_statuses(now) | {self.rank: own}
        roster = tuple(
            status.ticket
            for _, status in sorted(statuses.items())
            if status.phase is SETTLED
            and status.peers_seen == own.peers_seen
            and status.ticket not in self.roster
        )
        if len(roster) == self.size:
            self._join(roster, now)
            self.outbox.append((self._peers, self._status()))

    def _join(self, roster: Roster, now: float) -> None:
        assert self.phase is SETTLED, "a rank is in doubt about one epoch at most"
        assert roster[self.rank] == (self.incarnation, self._serial), "a ticket is used once"
        assert not self._calls.opened_s, "no call outlives its epoch"
        self.phase, self.roster, self.epoch = RUNNING, roster, epoch_id(roster)
        self._serial += 1
        self._log = Log()
        self._endings.release(roster)
        self._calls.missed.begin_epoch()
        self._member_seats = self._seats[:]
        self._replaced, self._dead, self._forgetful = set(), set(), set()
        self.applied, self._asked = 0, False
        self._contacts = {peer: Contact(now) for peer in self._watched}
        self._called_s = inf
        self.heartbeat_s = now
        if self.rank == LEADER:
            self._leader = Leader(self.epoch, self.size, self._log, self._peer_timeout_s)
        self.events.append(Joined(roster))

    def _freeze(self, cause: str, now: float) -> None:
        if self.phase is not RUNNING:
            return
        self.phase, self._leader = SEALING, None
        self._seal = Seal(self.epoch, self.rank, self._log)
        self.heartbeat_s = now
        self._propose_s = now + PROPOSER_STAGGER_S * self.rank
        self._retry_s, self._proposals = OVERDUE_S, 0
        self.events.append(Frozen(cause))
        self._calls.fail_unvoted()

    def _pursue_seal(self, now: float) -> None:
        members = set(range(self.size)) - self._replaced - self._forgetful
        # A successor does not know who is dead, so it leaves a half to decide for itself.
        half_will_do = self._seal is None or 2 * len(self._dead) == self.size
        if len(members) < ((self.size + 1) // 2 if half_will_do else majority(self.size)):
            self._settle(self._certain_tail(), now)
            return
        if self._seal is None or now < self._propose_s:
            return
        statuses = self._fresh_statuses(now)
        heard = [s for p, s in statuses.items() if p in members and s.roster == self.roster]
        quorum = min(majority(self.size), len(members))
        if len(heard) + 1 >= quorum:
            self._propose_s = now + self._retry_s * self._rng.uniform(0.75, 1.5)
            self._retry_s = min(self._retry_s * 1.25, SUSPECT_S)
            self._proposals += 1
            above = max((status.promised for status in heard), default=NO_BALLOT)
            self._tell_all(self._seal.propose(above, quorum), now)

    def _certain_tail(self) -> Tail | None:
        """The final log, if this rank can tell it without a quorum."""
        if self.size == 1:  # it has no peer that could have reported what it has not
            return Tail(self.applied, [])
        if self.rank != LEADER or self._seal is None:
            return None
        # Any seal keeps all that is committed, and nothing that the leader has not written.
        uncommitted = self._log.between(self.applied, self._log.end)
        return None if any(codes.any_yes(e.codes) for e in uncommitted) else self._log.tail()

    def _tell_all(self, message: Message, now: float) -> None:
        self.outbox.append((self._peers, message))
        self.receive(self.rank, message, now)

    def _on_seal_message(self, peer: int, message: SealMessage, now: float) -> None:
        if self._seal is None:
            return
        reply: Message | None = None
        match message:
            case Prepare():
                reply = self._seal.on_prepare(message)
            case Accept():
                reply = self._seal.on_accept(message)
            case Promise():
                if accept := self._seal.on_promise(peer, message):
                    self._tell_all(accept, now)
            case Accepted():
                if tail := self._seal.on_accepted(peer, message):
                    self._tell_all(Sealed(self.epoch, tail), now)
        if reply and self._proposals >= HASTY_PROPOSALS:
            # Links are slow, so leave the ballot that has just got further time for its next step.
            self._propose_s = max(self._propose_s, now + SUSPECT_S * self._rng.uniform(0.75, 1))
        if reply and peer == self.rank:
            self.receive(peer, reply, now)
        elif reply:
            self.outbox.append(((peer,), reply))

    def _settle(self, tail: Tail | None, now: float) -> None:
        """End the epoch with its final log, or with none if its majority is gone for good."""
        assert self.phase is SEALING
        if tail is not None:
            assert tail.base <= self.applied, "an entry is kept until every rank has applied it"
            entries = tail.entries[self.applied - tail.base :]
            if self._seal:
                self._apply(entries)
            else:
                self.events += [Learned(self.epoch, e) for e in entries if codes.any_yes(e.codes)]
        self._endings.add(
            self.roster, Forgotten(self.epoch) if tail is None else Sealed(self.epoch, tail)
        )
        code = codes.UNDECIDED if tail is None else codes.REPLICA_INCOMPLETE
        self._calls.end_epoch(code)
        self.phase, self._seal, self.heartbeat_s = SETTLED, None, now
        self.events.append(Settled(code))
