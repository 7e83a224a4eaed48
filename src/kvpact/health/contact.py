"""When one executor connects to or probes one node, given the replica's view of it.

A node is presumed well until something fails. Gaps between attempts are random and never grow, so
a fleet neither comes back all at once nor stays away from a node that has healed.
"""

from collections.abc import Container
from random import Random

from kvpact.health.tracker import FULL_SHARE, Standing
from kvpact.timing import PROBE_GAP_S

GOOD_PROBES = 2
SHORTEST_GAP = 0.42  # of PROBE_GAP_S, so that a replica probes at most four times a second
READ_RAMP_SPEEDUP = 4  # a reload is worth more than an offload, and a restarted node has its blocks


class Contact:
    def __init__(self, ranks: Container[int], rng: Random) -> None:
        """The executor probes for any of its `ranks`: a predecessor may have had only some."""
        self._ranks = ranks
        self._rng = rng
        self._prober: int | None = None
        self._good_probes = 0
        self._greet = False
        self.share = self.read_share = FULL_SHARE
        self.connected = True  # no failure has come since the last answer
        self._next_s: float | None = 0.0  # None while an attempt is under way

    @property
    def is_sick(self) -> bool:
        return self._prober is not None

    @property
    def is_prober(self) -> bool:
        return self._prober in self._ranks

    def see(self, standing: Standing | None, now: float) -> None:
        prober = standing.prober if standing else None
        if self._prober is not None and prober is None and self._next_s is not None:
            self._next_s = now + self._rng.uniform(0, PROBE_GAP_S / 6)
        if prober != self._prober:
            self._good_probes = 0
        self._prober = prober
        self.share = standing.share if standing else FULL_SHARE
        self.read_share = min(self.share * READ_RAMP_SPEEDUP, FULL_SHARE)

    def greet(self) -> None:
        """Make one attempt soon, although the node is presumed well."""
        self._greet = True

    def put_off(self, now: float, is_urgent: bool) -> None:
        """The attempt has met a node that is about to serve. It is still presumed well."""
        self._greet = True
        self._next_s = now if is_urgent else now + SHORTEST_GAP * PROBE_GAP_S

    def due(self, now: float, alone: bool = False) -> bool:
        """Whether to connect, if need be, and ping now. Follow with `answered` or `failed`.
        A rank that is `alone` cannot count on the prober."""
        wanted = self._greet or not self.connected
        if self._prober is not None:
            wanted = self.is_prober or (alone and not self.connected)
        if not wanted or self._next_s is None or now < self._next_s:
            return False
        self._next_s = None
        return True

    def answered(self, now: float) -> bool:
        """Whether the node has now answered enough probes to count as healed."""
        self.connected, self._greet = True, False
        self._next_s = now + SHORTEST_GAP * PROBE_GAP_S
        self._good_probes += 1
        return self.is_prober and self._good_probes >= GOOD_PROBES

    def failed(self, now: float) -> None:
        first = self.connected and self._prober is None and not self._greet
        self.connected, self._good_probes = False, 0
        # After a first failure a whole fleet reconnects with no ramp, so this alone spreads it.
        self._next_s = now + PROBE_GAP_S * self._rng.uniform(0 if first else SHORTEST_GAP, 1)
