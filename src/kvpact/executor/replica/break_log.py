"""Logs that the replica broke and that it formed again, on one rank for all.

A break is logged by the lowest rank that is still heard from. The new epoch is logged by the lowest
rank that was also in the last one. Nothing is logged as a warning for the first epoch, or for
ranks that are closed at about the same time.
"""

import logging
from collections.abc import Sequence
from math import inf

from kvpact.executor.replica.peers import Peers
from kvpact.timing import GOSSIP_S, HEARTBEAT_S, OPENING_S

log = logging.getLogger(__name__)


class BreakLog:
    def __init__(self, ranks: Sequence[int], peers: Peers, has_joined: bool) -> None:
        self._ranks, self._rank = ranks, ranks[0]
        self._peers = peers
        self._has_joined = has_joined  # in this executor process or an earlier one
        self._schedulers: Sequence[int] = ()
        self._cause = "its executor was restarted"  # of a break that has not been logged
        self._broken_s = inf
        self._closed: set[int] = set()

    def closing(self, peer: int) -> None:
        self._closed.add(peer)

    def broken(self, cause: str) -> None:
        self._cause, self._broken_s = cause, self._peers.loop.now

    def tick(self) -> None:
        now = self._peers.loop.now
        if now - self._broken_s < (OPENING_S if self._closed else GOSSIP_S):
            return
        since_s = now - GOSSIP_S + HEARTBEAT_S  # a last word from before the break does not count
        links = self._peers.links.values()
        heard = {rank for link in links if link.heard_s > since_s for rank in link.schedulers}
        if all(peer > self._rank for peer in heard):
            away = sorted(set(range(self._peers.size)) - heard - set(self._ranks))
            waiting = f"; waiting for rank {', '.join(map(str, away))}" if away else ""
            log.warning("the replica is incomplete and refuses work (%s%s)", self._why(), waiting)
        self._cause, self._broken_s = "", inf

    def joined(self, epoch: int, schedulers: Sequence[int]) -> None:
        """`schedulers` has each rank's `Config.scheduler`."""
        lower_survivors = set(schedulers[: self._rank]).intersection(self._schedulers or schedulers)
        speaks = self._has_joined and not lower_survivors
        log.log(
            logging.WARNING if speaks else logging.INFO,
            "the replica has formed epoch %016x, led by rank 0 (%s)",
            epoch,
            f"after a break: {self._why()}" if self._has_joined and self._cause else "all are here",
        )
        self._has_joined, self._schedulers = True, schedulers
        self._cause, self._broken_s = "", inf
        self._closed.clear()

    def _why(self) -> str:
        return f"rank {min(self._closed)} was closed" if self._closed else self._cause
