"""Single-decree Paxos on where an epoch's log ends.

A member that promises has stopped acknowledging the leader. A committed entry is held by a
majority, so the longest log among any majority of promises contains it. Each member counts for as
many ranks as it had in the epoch. Its successor may answer for it, since promises are saved.

A quorum is a majority, or exactly half once the other half is known to be dead. That half meets
every majority, and two halves cannot each have outlived the other. A member that has only been
replaced may live on, so that is not enough.
"""

from collections.abc import Iterable, Sequence

from kvpact.agreement.log import Log
from kvpact.agreement.messages import (
    NO_BALLOT,
    Accept,
    Accepted,
    Ballot,
    Prepare,
    Promise,
    Tail,
)
from kvpact.agreement.saved import Saved, State


class Seal:
    def __init__(
        self, epoch: int, weights: Sequence[int], log: Log, state: State, saved: Saved | None
    ) -> None:
        self._epoch = epoch
        self._weights = weights
        self._log = log
        # As an acceptor. What it has accepted is never above what it has promised.
        self._state, self._saved = state, saved
        # As a proposer. A ballot has one proposal at most, since its proposer promises it first.
        self._ballot = NO_BALLOT
        self._quorum = 0
        self._promises: dict[int, Promise] = {}
        self._proposal: Tail | None = None
        self._acceptors: set[int] = set()

    def propose(self, above: Ballot, quorum: int) -> Prepare:
        self._quorum = quorum
        self._ballot = (max(above, self._state.promised, self._ballot)[0] + 1, self._state.member)
        self._promises, self._proposal, self._acceptors = {}, None, set()
        return Prepare(self._epoch, self._ballot)

    def on_prepare(self, prepare: Prepare) -> Promise | None:
        state, ballot = self._state, prepare.ballot
        if ballot <= state.promised:
            return None
        self._bind(ballot, accepted := state.accepted)
        if accepted is None:
            return Promise(self._epoch, ballot, NO_BALLOT, self._log.tail(), state.member)
        return Promise(self._epoch, ballot, accepted.ballot, accepted.tail, state.member)

    def on_promise(self, promise: Promise) -> Accept | None:
        if promise.ballot != self._ballot or self._proposal is not None:
            return None
        self._promises[promise.member] = promise
        if not self._is_quorum(self._promises):
            return None
        best = max(
            self._promises.values(), key=lambda p: (p.accepted, p.tail.base + len(p.tail.entries))
        )
        self._proposal = best.tail
        return Accept(self._epoch, self._ballot, best.tail)

    def contradicts(self, accept: Accept) -> bool:
        mine = self._state.accepted
        return mine is not None and mine.ballot == accept.ballot and mine.tail != accept.tail

    def on_accept(self, accept: Accept) -> Accepted | None:
        if accept.ballot < self._state.promised:
            return None
        assert not self.contradicts(accept), "a ballot has one proposal"
        self._bind(accept.ballot, accept)
        return Accepted(self._epoch, accept.ballot, self._state.member)

    def on_accepted(self, accepted: Accepted) -> Tail | None:
        """The final log, once a quorum has accepted it."""
        if accepted.ballot != self._ballot:
            return None
        self._acceptors.add(accepted.member)
        return self._proposal if self._is_quorum(self._acceptors) else None

    def _is_quorum(self, members: Iterable[int]) -> bool:
        return sum(self._weights[member] for member in members) >= self._quorum

    def _bind(self, promised: Ballot, accepted: Accept | None) -> None:
        self._state.promised, self._state.accepted = promised, accepted
        if self._saved:
            self._saved.put(self._state)
