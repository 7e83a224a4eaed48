"""Single-decree Paxos on where an epoch's log ends.

A rank that promises has stopped acknowledging the leader. A committed entry is held by a
majority, so the longest log among any majority of promises contains it. Only the epoch's own
members take part: a restarted rank has forgotten its promises.

A quorum is a majority, or exactly half once the other half is known to be dead. That half meets
every majority, and two halves cannot each have outlived the other. A process that has only been
replaced may live on, so that is not enough.
"""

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


class Seal:
    def __init__(self, epoch: int, rank: int, log: Log) -> None:
        self._epoch = epoch
        self._rank = rank
        self._log = log
        # As an acceptor. What it has accepted is never above what it has promised.
        self.promised = NO_BALLOT
        self._accepted: Accept | None = None
        # As a proposer. A ballot has one proposal at most.
        self._ballot = NO_BALLOT
        self._quorum = 0
        self._promises: dict[int, Promise] = {}
        self._proposal: Tail | None = None
        self._acceptors: set[int] = set()

    def propose(self, above: Ballot, quorum: int) -> Prepare:
        self._quorum = quorum
        self._ballot = (max(above, self.promised, self._ballot)[0] + 1, self._rank)
        self._promises, self._proposal, self._acceptors = {}, None, set()
        return Prepare(self._epoch, self._ballot)

    def on_prepare(self, prepare: Prepare) -> Promise | None:
        if prepare.ballot <= self.promised:
            return None
        self.promised = prepare.ballot
        if self._accepted is None:
            return Promise(self._epoch, prepare.ballot, NO_BALLOT, self._log.tail())
        return Promise(self._epoch, prepare.ballot, self._accepted.ballot, self._accepted.tail)

    def on_promise(self, rank: int, promise: Promise) -> Accept | None:
        if promise.ballot != self._ballot or self._proposal is not None:
            return None
        self._promises[rank] = promise
        if len(self._promises) < self._quorum:
            return None
        best = max(
            self._promises.values(), key=lambda p: (p.accepted, p.tail.base + len(p.tail.entries))
        )
        self._proposal = best.tail
        return Accept(self._epoch, self._ballot, best.tail)

    def contradicts(self, accept: Accept) -> bool:
        mine = self._accepted
        return mine is not None and mine.ballot == accept.ballot and mine.tail != accept.tail

    def on_accept(self, accept: Accept) -> Accepted | None:
        if accept.ballot < self.promised:
            return None
        assert not self.contradicts(accept), "a ballot has one proposal"
        self.promised, self._accepted = accept.ballot, accept
        return Accepted(self._epoch, accept.ballot)

    def on_accepted(self, rank: int, accepted: Accepted) -> Tail | None:
        """The final log, once a quorum has accepted it."""
        if accepted.ballot != self._ballot:
            return None
        self._acceptors.add(rank)
        return self._proposal if len(self._acceptors) >= self._quorum else None
