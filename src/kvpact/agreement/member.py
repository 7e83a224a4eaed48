"""One executor's part in the agreement: it runs an epoch, seals it, and forms the next.

An executor is one *member* of an epoch, and counts for as many ranks as it serves. A *peer* is
another executor, named by its lowest rank.

A positive verdict needs every member's vote, so an epoch is of no use once any member is in doubt.
The survivors then seal it: they agree on where its log ends, and all else in it is negative. The
next epoch takes a fresh ticket from every executor, which it issues only after it has settled the
last one. So it is in doubt about one epoch at most, and its peers keep that epoch's log for as long
as it is. The successor of a member that has died takes its place in the seal (see `saved.py`).

A rank may have two live processes, and peers may hear either. So a new process shows that the old
one is dead only if it has the same *seat*, which two processes cannot hold at once.

| Phase   | The member                           | Leaves it when                    | For     |
|---------|--------------------------------------|-----------------------------------|---------|
| SETTLED | refuses calls, and offers a ticket   | the leader names a roster with it | RUNNING |
| RUNNING | takes calls, votes, follows the log  | it or a peer doubts any member    | SEALING |
| SEALING | refuses calls, acknowledges no entry | it learns the final log, or that  | SETTLED |
|         |                                      | the epoch's majority is gone      |         |

Links must deliver in order or break, and report the break. No two links may have a rank in common.
The caller acts on `events` before it calls `flush`, and again before it sends `outbox`.
"""

from collections.abc import Iterable, Mapping, Sequence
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
from kvpact.agreement.saved import Memory, Saved, State
from kvpact.agreement.seal import Seal
from kvpact.agreement.sole import SoleCalls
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
        ranks: Sequence[int],
        size: int,
        peer_timeout_s: float,
        rng: Random,
        memory: Memory,
        inherited: int = 0,
    ) -> None:
        """It serves `ranks`, of `size` in all. `inherited` is the epoch in which it may speak for
        its predecessor: one of its ranks must have held its seat ever since."""
        self.ranks, self.rank = tuple(ranks), ranks[0]
        self.size = size
        self.is_sole = len(ranks) == size
        self.incarnation = rng.getrandbits(62) + 1  # names this executor process
        self.events: list[Event] = []
        self.outbox: Outbox = []
        self.phase = SETTLED
        self.starved = False  # set by the caller, while this process has to wait for a core
        # Kept by the caller: until when each call that is meant to wait may do so, by handle.
        self.wait_ends_s: dict[int, float] = {}
        self._peer_timeout_s = peer_timeout_s
        self._rng = rng
        self._saved = Saved(memory)
        self._unused = self._saved.unused()
        self._saved.put_unused((*self._unused, (self.incarnation, 0)))
        self._peers = tuple(rank for rank in range(size) if rank not in ranks)  # that there may be
        # As last seen: each peer's ranks, and each rank's seat and executor, or 0 for none.
        self._served = {self.rank: self.ranks}
        self._seats = [b""] * size
        self._incarnations = [self.incarnation if r in ranks else 0 for r in range(size)]
        self._serial = 0  # of the ticket on offer; it rises once a roster has named that ticket
        self._calls = (SoleCalls if self.is_sole else Calls)(self.events)
        self._leader: Leader | None = None  # on the leading member, while RUNNING
        self._seal: Seal | None = None  # while SEALING
        self._endings = Endings(self.rank, self.incarnation)
        self._statuses: dict[int, tuple[Status, float]] = {}  # each peer's last, and when it came
        self._contacts: dict[int, Contact] = {}  # with the peers that it watches in this epoch
        self._called_s = inf  # when it took the first call that the leader has not been told of
        self._leaving = False
        self._asked = False  # the leader waits to hear that this member holds its entries
        self._report_due = False
        self.heartbeat_s = 0.0  # `flush` is due by then, or peers take this member for a laggard
        self._propose_s = 0.0
        self._retry_s = OVERDUE_S
        self._proposals = 0  # in this seal
        self._enter(State((), 0, []), Log())
        if (state := self._saved.state()) and epoch_id(state.roster) == inherited:
            self._succeed(state)

    def _enter(self, state: State, log: Log) -> None:
        """Set all that belongs to one epoch: the current one, or else the last."""
        self._state, self._log = state, log
        self.roster = roster = state.roster
        self.epoch = epoch_id(roster)
        self.applied = log.base  # log entries acted on; never more than are committed
        tickets = list(dict.fromkeys(roster))
        self.members = tuple(map(roster.index, tickets))  # the lowest rank of each
        self._member_of = list(map(tickets.index, roster))  # by rank
        self._weights = list(map(roster.count, tickets))
        self._is_inherited = all(ticket[0] != self.incarnation for ticket in tickets)
        self._replaced: set[int] = set()  # ranks whose executor does not speak for their member
        self._dead: set[int] = set()  # ranks whose seat such an executor has held
        self._forgetful: set[int] = set()  # members

    def _succeed(self, state: State) -> None:
        self._enter(state, Log(self._saved))
        self.phase = SEALING
        if state.ending:
            self._settle(state.ending.tail if isinstance(state.ending, Sealed) else None, 0.0)
        else:
            self._seal = Seal(self.epoch, self._weights, self._log, state, self._saved)

    @property
    def idle(self) -> bool:
        """Nothing but heartbeats depends on the next tick."""
        if self.phase is not RUNNING:
            return self.phase is SETTLED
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
            if not isinstance(call, Offer):
                self.skip(call)
            self.events.append(Decided(handle, codes.whole(codes.REPLICA_INCOMPLETE)))

    def expect(self, call: Operation | Offer, called_s: float) -> None:
        """Some of its ranks have made the call, the first of them at that time."""
        if self.phase is RUNNING:
            self._calls.expect(call)
            self._called_s = min(self._called_s, called_s)

    def decline(self, call: Operation | Offer, code: int = codes.PEER_REFUSED) -> None:
        """Tell the peers that this member will never open the call."""
        if self.phase is RUNNING:
            self._calls.decline(call, code)
        elif isinstance(call, Offer):
            self._calls.missed.add(call)

    def skip(self, operation: Operation) -> None:
        """It will open no call up to this id. That costs no message, and a peer that has opened one
        fails a little later."""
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

    def link_up(self, seats: Mapping[int, bytes], incarnation: int, now: float) -> None:
        """`seats` has that of each rank that the peer serves."""
        self.link_down(peer := min(seats), now)
        self._served[peer] = tuple(seats)
        for rank, seat in seats.items():
            self._incarnations[rank], self._seats[rank] = incarnation, seat
        self.heartbeat_s = now

    def link_down(self, peer: int, now: float) -> None:
        self._statuses.pop(peer, None)
        if peer in self._contacts:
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
        elif not 0 <= getattr(message, "member", 0) < len(self.members):
            self._reject(message)
        elif isinstance(message, Forgotten):
            self._freeze(f"rank {peer} has given the epoch up", now)
            self._forgetful.add(message.member)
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
        if self._is_inherited:
            return False  # it does not know how its predecessor voted, or what that had applied
        skipped = self.applied - message.tail.base
        return skipped < 0 or self._unsound(message.tail.entries[skipped:])

    def _unsound(self, unapplied: list[Entry]) -> bool:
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
        held_up = self._calls.any_due_before(now - SUSPECT_S, self.wait_ends_s)
        for peer, contact in self._contacts.items():
            if now - contact.heard_s > SUSPECT_S:
                self._freeze(f"rank {peer} has been silent for {SUSPECT_S:g} s", now)
            elif contact.lags(now, self.starved) and held_up:
                self._freeze(f"the link from rank {peer} lags, and holds an operation up", now)
        if self._leader and (laggard := self._leader.laggard(now, SUSPECT_S)):
            self._freeze(f"rank {self.members[laggard]} is more than {SUSPECT_S:g} s behind", now)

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
            self.outbox.append((self.members[1:], append))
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
            self._leader.take(LEADER, report, now)
        else:
            report.sent_s, report.echo_s = now, self._contacts[LEADER].echo(now)
            report.starved = self.starved
            self.outbox.append(((LEADER,), report))

    def _on_report(self, leader: Leader, peer: int, report: Report | Held, now: float) -> None:
        member = self._member_of[peer]
        if peer not in self._contacts or leader.contradicts(member, report):
            self._reject(report)
        if type(report) is Held:
            leader.note_held(member, report.accepted, report.applied)
        else:
            self._contacts[peer].hear(report.sent_s, report.echo_s, report.starved, now)
            leader.take(member, report, now)

    def _hear_leader(self, peer: int, append: Append, now: float) -> None:
        log, start, entries = self._log, append.start, append.entries
        if peer != LEADER or not append.stable <= append.commit <= start + len(entries):
            self._reject(append)
        members = len(self.members)
        if len(append.echoes_s) not in (0, members - 1):
            self._reject(append)
        for pairing in append.pairings:
            if len(pairing.handles) != members:
                self._reject(append)
        # A sealing member acknowledges nothing, but may still learn what was committed.
        follows = start == log.end and not self._is_inherited
        if follows and entries and self._unsound(log.between(self.applied, start) + entries):
            self._reject(append)
        if contact := self._contacts.get(peer):
            echo_s = append.echoes_s[self._state.member - 1] if append.echoes_s else inf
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
                self._calls.paired(pairing, self._state.member)
            for operation in append.due:
                self._calls.hastened(operation)

    def _apply(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._calls.apply(entry, self.applied)
            self.applied += 1

    def _status(self) -> Status:
        ticket = (self.incarnation, self._serial)
        if self._leaving and self._serial:  # one that has been used
            ticket = (self.incarnation, self._serial - 1)
        seen, state = sum(self._incarnations) % 2**63, self._state
        return Status(
            self.phase, self.roster, ticket, seen, state.promised, state.member, self._unused
        )

    def _on_status(self, peer: int, status: Status, now: float) -> None:
        self._statuses[peer] = (status, now)
        if self.phase is not SETTLED:
            self._note_speaker(peer, status)
            serials = dict(self.roster)
            if any(serials.get(process, -1) >= serial for process, serial in status.unused):
                self.receive(peer, Sealed(self.epoch, Tail(0, [])), now)  # a member never voted
        if len(status.roster) != self.size:
            return
        if ending := self._endings.get(status.roster):
            if status.phase is SEALING:
                self.outbox.append(((peer,), ending))
        elif status.roster != self.roster:
            self._on_other_epoch(peer, status, now)
        elif status.phase is not RUNNING:
            self._freeze(f"rank {peer} is sealing the epoch", now)

    def _note_speaker(self, peer: int, status: Status) -> None:
        """A link alone would prove nothing: a dead process's last dial can arrive late."""
        speaks_for = status.member if status.roster == self.roster else None
        for rank in self._served[peer]:
            if status.ticket[0] == self.roster[rank][0] or speaks_for == self._member_of[rank]:
                self._replaced.discard(rank)
            else:
                self._replaced.add(rank)
                if self._seats[rank] == self._state.seats[rank]:
                    self._dead.add(rank)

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
            member = list(dict.fromkeys(status.roster)).index((incarnation, serial))
            self.outbox.append(((peer,), Forgotten(epoch, member)))
        else:
            # This process never joined that epoch, so nothing in it is positive. (Or every member
            # has offered a later ticket: then the peer has settled it, and ignores this.)
            self.outbox.append(((peer,), Sealed(epoch, Tail(0, []))))

    def _fresh_statuses(self, now: float) -> dict[int, Status]:
        return {p: s for p, (s, at_s) in self._statuses.items() if now - at_s < GOSSIP_S}

    def _form_epoch(self, now: float) -> None:
        own = self._status()
        statuses = self._fresh_statuses(now) | {self.rank: own}
        tickets = {
            rank: status.ticket
            for peer, status in statuses.items()
            if status.phase is SETTLED
            and status.peers_seen == own.peers_seen
            and status.ticket not in self.roster
            for rank in self._served[peer]
        }
        if len(tickets) == self.size:
            self._join(tuple(tickets[rank] for rank in range(self.size)), now)
            self.outbox.append((self._peers, self._status()))

    def _join(self, roster: Roster, now: float) -> None:
        assert self.phase is SETTLED, "a rank is in doubt about one epoch at most"
        assert roster[self.rank] == (self.incarnation, self._serial), "a ticket is used once"
        assert not self._calls.opened_s, "no call outlives its epoch"
        state = State(roster, len(set(roster[: self.rank])), self._seats[:])
        self._unused = ()
        self._saved.put_unused(((self.incarnation, self._serial + 1),))
        self._saved.clear()
        self._enter(state, Log(None if self.is_sole else self._saved))
        self._save_state()
        self.phase, self._asked = RUNNING, False
        self._serial += 1
        self._endings.release(roster)
        self._calls.missed.begin_epoch()
        watched = self.members[1:] if self.rank == LEADER else (LEADER,)
        self._contacts = {peer: Contact(now) for peer in watched}
        self._called_s = inf
        self.heartbeat_s = now
        if self.rank == LEADER:
            self._leader = Leader(self.epoch, self._member_of, self._log, self._peer_timeout_s)
        self.events.append(Joined(roster))

    def _save_state(self) -> None:
        if len(self.members) > 1:
            self._saved.put(self._state)

    def _freeze(self, cause: str, now: float) -> None:
        if self.phase is not RUNNING:
            return
        self.phase, self._leader = SEALING, None
        saved = None if self.is_sole else self._saved
        self._seal = Seal(self.epoch, self._weights, self._log, self._state, saved)
        self.heartbeat_s = now
        self._propose_s = now + PROPOSER_STAGGER_S * self._state.member
        self._retry_s, self._proposals = OVERDUE_S, 0
        self.events.append(Frozen(cause))
        self._calls.fail_unvoted()

    def _pursue_seal(self, now: float) -> None:
        helpers = self._members_beyond(self._replaced) - self._forgetful
        half_will_do = 2 * self._weight(self._members_beyond(self._dead)) == self.size
        if self._weight(helpers) < (self.size // 2 if half_will_do else majority(self.size)):
            self._settle(self._certain_tail(), now)
            return
        if now < self._propose_s:
            return
        assert self._seal
        heard = [s for s in self._fresh_statuses(now).values() if s.roster == self.roster]
        quorum = min(majority(self.size), self._weight(helpers))
        if self._weight(helpers & {self._state.member, *(s.member for s in heard)}) >= quorum:
            self._propose_s = now + self._retry_s * self._rng.uniform(0.75, 1.5)
            self._retry_s = min(self._retry_s * 1.25, SUSPECT_S)
            self._proposals += 1
            above = max((status.promised for status in heard), default=NO_BALLOT)
            self._tell_all(self._seal.propose(above, quorum), now)

    def _members_beyond(self, ranks: set[int]) -> set[int]:
        """Those that had some other rank."""
        return {member for rank, member in enumerate(self._member_of) if rank not in ranks}

    def _weight(self, members: Iterable[int]) -> int:
        return sum(self._weights[member] for member in members)

    def _certain_tail(self) -> Tail | None:
        """The final log, if this member can tell it without a quorum."""
        if self._state.member != LEADER:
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
                if accept := self._seal.on_promise(message):
                    self._tell_all(accept, now)
            case Accepted():
                if tail := self._seal.on_accepted(message):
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
        if tail is not None and self._is_inherited:
            self.events += [Learned(entry) for entry in tail.entries if codes.any_yes(entry.codes)]
        elif tail is not None:
            assert tail.base <= self.applied, "an entry is kept until every member has applied it"
            self._apply(tail.entries[self.applied - tail.base :])
        state = self._state
        state.ending = Sealed(self.epoch, tail) if tail else Forgotten(self.epoch, state.member)
        state.accepted = None
        self._save_state()
        self._endings.add(self.roster, state.ending)
        code = codes.UNDECIDED if tail is None else codes.REPLICA_INCOMPLETE
        self._calls.end_epoch(code)
        self.phase, self._seal, self.heartbeat_s = SETTLED, None, now
        self.events.append(Settled(code))
