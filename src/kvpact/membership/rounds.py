"""A node's loop over etcd. The simulation runs it as it is, with a clock and an etcd of its own."""

import logging
from collections.abc import Callable
from math import inf

from kvpact.membership.client import EtcdError
from kvpact.membership.etcd import Etcd
from kvpact.membership.lease import LeaseKeeper
from kvpact.membership.probes import Connect, Probes
from kvpact.membership.registry import Snapshot

IDLE_GAP_S = 0.4
BUSY_GAP_S = 0.05
MAX_GAP_S = 0.8  # well within the time for which etcd keeps a silent node's key
ROUNDS_A_SECOND = 1250  # of all nodes together; a larger store has longer gaps

log = logging.getLogger(__name__)


class Rounds:
    def __init__(
        self,
        etcd: Etcd,
        keeper: LeaseKeeper,
        address: str,
        clock: Callable[[], float],
        enforce: Callable[[Snapshot], None],
        connect: Connect,
    ) -> None:
        """`enforce` returns once the keeper's memory is saved and its lease is in force."""
        self.trouble = keeper.obstacle  # why the last round gave no lease
        self._etcd, self._keeper, self._address = etcd, keeper, address
        self._clock, self._enforce = clock, enforce
        self._probes = Probes(connect)
        self._kept_s = -inf
        self._crowd_gap_s = 0.0
        self._retry_gap_s = BUSY_GAP_S  # doubles with each failure in a row

    def run_one(self) -> float:
        """Returns how long to wait until the next."""
        began_s = self._clock()
        try:
            gap_s, lost_s, self._retry_gap_s = self._round(), 0.0, BUSY_GAP_S
        except EtcdError as error:
            self.trouble = str(error)
            # Not before a first try, or it would serve what was retired while it was down.
            if self._keeper.remembered:
                self._enforce(self._keeper.remembered)
            gap_s, self._retry_gap_s = self._retry_gap_s, min(2 * self._retry_gap_s, IDLE_GAP_S)
            lost_s = self._clock() - began_s  # a timeout is gap enough, and the others are counting
        at_risk = self.trouble and self._clock() < self._keeper.lease.until_s
        hurry = 4 if at_risk or self._keeper.reads_all else 1
        gap_s = max(max(gap_s, self._crowd_gap_s / hurry) - lost_s, min(gap_s, BUSY_GAP_S))
        due_s = self._keeper.probation_ends_s - self._clock()
        return due_s if 0 < due_s < gap_s else gap_s

    def _round(self) -> float:
        """Returns the gap that a small store would leave."""
        keeper, asked_s = self._keeper, self._clock()
        snapshot = self._etcd.snapshot(None if keeper.reads_all else self._address)
        change = keeper.observe(snapshot, asked_s, self._clock(), self._probes.refusing())
        self._probes.aim_at(keeper.suspects, self._clock())
        self.trouble = keeper.obstacle
        self._enforce(snapshot)
        self._crowd_gap_s = min(snapshot.alive_count / ROUNDS_A_SECOND, MAX_GAP_S)
        # Busy rounds may skip it, but it is never more than MAX_GAP_S behind (see `silences`).
        due_after_s = min(IDLE_GAP_S, MAX_GAP_S - self._crowd_gap_s)
        if keeper.registered and asked_s - self._kept_s >= due_after_s:
            self._etcd.keep_alive()
            self._kept_s = asked_s
        if change and self._etcd.commit(change):
            if change.cause:
                log.info("%s", change.cause)
            return 0.0  # its effect is the next thing to act on
        return BUSY_GAP_S if change or keeper.busy else IDLE_GAP_S
