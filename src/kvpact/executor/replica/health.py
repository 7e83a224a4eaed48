"""Carries health reports to the leader's tracker, its view to every rank, and what the ranks'
slow frames move to each other."""

import logging
from math import inf

from kvpact.agreement.log import LEADER
from kvpact.executor.replica.peers import HealthNews, Peers
from kvpact.executor.transfer.nodes import Nodes
from kvpact.health.pace import Crawled
from kvpact.health.tracker import Healed, Standing, Tracker, Trouble, View
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, STILL_S

log = logging.getLogger(__name__)


class SharedHealth:
    def __init__(self, rank: int, size: int, peers: Peers, nodes: Nodes) -> None:
        self._rank = rank
        self._followers = [peer for peer in range(size) if peer != LEADER]
        self._peers = peers
        self._nodes = nodes
        self._tracker = Tracker()
        self._view = View({})
        self._slow_bytes, self._slow_s = 0, -inf  # the replica's count, and when it last grew
        self._told_s = 0.0  # when the peers were last sent a `Crawled`

    def report(self, message: Trouble | Healed) -> None:
        if self._rank == LEADER:
            self.receive(LEADER, message)
        else:
            self._peers.send((LEADER,), message)

    def receive(self, peer: int, message: HealthNews) -> None:
        now = self._peers.loop.now
        if isinstance(message, View):
            self._nodes.see(message)
        elif isinstance(message, Crawled):
            self._nodes.peer_crawled(message)
        elif isinstance(message, Trouble):
            self._tracker.trouble(peer, message, now)
        else:
            self._tracker.healed(message.node, now)

    def link_up(self, peer: int) -> None:
        if self._rank == LEADER:
            self._peers.send((peer,), self._view)

    def tick(self) -> None:
        self._tell_of_slow_frames(now := self._peers.loop.now)
        if self._rank != LEADER:
            return
        members = self._nodes.members
        self._tracker.keep_only(members)
        view = self._tracker.view(now)
        if view == self._view:
            return
        for node in self._view.nodes | view.nodes:
            standing = view.nodes.get(node)
            if node in members and _word(standing) != _word(self._view.nodes.get(node)):
                log.warning("store node %s is %s (%s)", node, _word(standing), _cause(standing))
        self._view = view
        self._peers.send(self._followers, view)
        self._nodes.see(view)

    def _tell_of_slow_frames(self, now: float) -> None:
        frames = self._nodes.slow_frames
        if frames.moved_bytes > self._slow_bytes:
            self._slow_bytes, self._slow_s = frames.moved_bytes, now
        if now - self._slow_s < STILL_S and now - self._told_s >= HEARTBEAT_S:
            heard = self._nodes.heard_since(max(self._told_s, now - OVERDUE_S))
            if heard or frames.untold_bytes > 0:
                news = Crawled(max(frames.untold_bytes, 0), heard)
                self._peers.send(list(self._peers.links), news)
            frames.untold_bytes, self._told_s = 0, now


def _cause(standing: Standing | None) -> str:
    if standing is None:
        return "its ramp is complete"
    if standing.prober is None:
        return "it answers probes again"
    return f"{standing.cause}, seen by rank {standing.prober}"


def _word(standing: Standing | None) -> str:
    if standing is None:
        return "healthy"
    return "recovering" if standing.prober is None else "sick"
