"""How long each node has been alive or silent, as one observer has seen it. Pure.

A node serves for LEASE_S from when it asked for the last snapshot that showed it alive, and each
revival rewrites its record. So a node that has been seen silent for LEASE_OVER_S, with the same
record throughout, has stopped serving. etcd's own leases only start that count: one that ends
early or late costs time, and nothing else.
"""

from math import inf

from kvpact.membership.registry import ALIVE, NODES, Snapshot

LEASE_S = 5.0
LEASE_OVER_S = LEASE_S * 1.05  # as another node's clock measures it
LOST_TOUCH_S = 2.0  # between two snapshots


class Silences:
    def __init__(self) -> None:
        self._now = -inf
        self._states: dict[str, tuple[tuple[bool, int], float]] = {}  # and when each was first seen

    def note(self, snapshot: Snapshot, now: float) -> None:
        if now - self._now > LOST_TOUCH_S:
            self.forget()
        members = snapshot.map.nodes if snapshot.map and snapshot.whole else ()
        states = {}
        for node in (*snapshot.records, *members):
            alive = node in snapshot.alive
            state = (alive, snapshot.revisions.get((ALIVE if alive else NODES) + node, 0))
            known = self._states.get(node)
            states[node] = known if known and known[0] == state else (state, now)
        self._now, self._states = now, states

    def forget(self) -> None:
        """Whatever kept this node from etcd may have kept the others, so they get a fresh start."""
        self._states.clear()

    def alive_s(self, node: str) -> float:
        (alive, _), since_s = self._states[node]
        return self._now - since_s if alive else 0

    def stopped(self) -> dict[str, float]:
        """The nodes that have certainly stopped serving, and for how long."""
        return {
            node: self._now - since_s - LEASE_OVER_S
            for node, ((alive, _), since_s) in self._states.items()
            if not alive and self._now - since_s > LEASE_OVER_S
        }
