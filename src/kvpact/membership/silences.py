"""How long each node has been alive or silent, as one observer has seen it. Pure.

A node serves for LEASE_S from when it asked for the last snapshot that showed it alive, and each
revival rewrites its record. So a node that has been seen silent for LEASE_OVER_S, with the same
record throughout, has stopped serving. etcd's own leases only start that count: one that ends
early or late costs time, and nothing else.

Promise 2 asks for more patience than safety does: a link broken for under 10 s loses no block. So a
silent node is awaited for RECOVERY_S, unless its address refuses connections (see `probes`).
That count starts only when the node's key ends, at least 1.2 s into the break. This margin covers
a call to etcd that is lost at the very end of the break.

A node that etcd has locked out is waiting for a restart with a new login. So it is awaited for as
long as it says so, and then for as long as a restart may take. After a node's own lock-out, all
members get that time.
"""

from collections.abc import Collection, Container, Iterable
from math import inf

from kvpact.membership.registry import ALIVE, NODES, Snapshot
from kvpact.membership.timing import ALIVE_TTL_S, CALL_TIMEOUT_S, LEASE_OVER_S, LEASE_S, RESTART_S
from kvpact.timing import RECOVERY_S

MAX_EARLY_PROBES = 64


class Silences:
    def __init__(self) -> None:
        self._now = -inf
        self._states: dict[str, tuple[tuple[bool, int], float]] = {}  # and when each was first seen
        self._refusing: Container[str] = ()
        self._locked_out_s: dict[str, float] = {}  # when each last said so

    def note(self, snapshot: Snapshot, refusing: Container[str], now: float) -> None:
        """`refusing` are the `suspects` whose addresses refuse connections."""
        if now - self._now > ALIVE_TTL_S or snapshot.is_full:
            self.forget()
        members = snapshot.map.nodes if snapshot.map and snapshot.whole else ()
        states = {}
        for node in (*snapshot.records, *members):
            alive = node in snapshot.alive
            state = (alive, snapshot.revisions.get((ALIVE if alive else NODES) + node, 0))
            known = self._states.get(node)
            states[node] = known if known and known[0] == state else (state, now)
        self._now, self._states, self._refusing = now, states, refusing
        self._locked_out_s = {
            node: said_s
            for node, said_s in self._locked_out_s.items()
            if now - said_s <= RESTART_S and node not in snapshot.alive
        }

    def note_locked_out(self, nodes: Iterable[str], now: float) -> None:
        self._locked_out_s.update(dict.fromkeys(nodes, now))

    def forget(self) -> None:
        """Whatever kept this node from etcd may have kept the others, so they get a fresh start."""
        self._states.clear()

    def alive_s(self, node: str) -> float:
        (alive, _), since_s = self._states[node]
        return self._now - since_s if alive else 0

    def silent_s(self, node: str) -> float:
        """Since its record last changed, too."""
        (alive, _), since_s = self._states[node]
        return 0 if alive else self._now - since_s

    def stopped(self) -> dict[str, float]:
        """The nodes that have certainly stopped serving, and for how long."""
        return {node: s - LEASE_OVER_S for node, s in self._silent_s().items() if s > LEASE_OVER_S}

    def awaited(self) -> set[str]:
        """The silent nodes that may be behind a link that breaks for under 10 s, or locked out."""
        silent_s = self._silent_s()
        broken = {n for n in silent_s if silent_s[n] <= RECOVERY_S and n not in self._refusing}
        return broken | (silent_s.keys() & self._locked_out_s)

    def locked_out(self) -> Collection[str]:
        return self._locked_out_s.keys()

    def suspects(self) -> list[str]:
        """The nodes for which a probe could change the wait."""
        silent_s = self._silent_s().items()
        # Soon enough that a slow name look-up delays no eviction. If they are few, at once, so that
        # one which is locked out is heard before it is restarted.
        early_s = LEASE_S - 2 * CALL_TIMEOUT_S if len(silent_s) > MAX_EARLY_PROBES else -inf
        return [n for n, s in silent_s if early_s < s <= RECOVERY_S or n in self._locked_out_s]

    def _silent_s(self) -> dict[str, float]:
        states = self._states.items()
        return {node: self._now - since_s for node, ((alive, _), since_s) in states if not alive}
