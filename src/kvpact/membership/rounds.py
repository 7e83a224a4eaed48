"""A node's loop over etcd. The simulation runs it as it is, with a clock and an etcd of its own."""

import logging
from collections import deque
from collections.abc import Callable
from math import inf

from kvpact.membership.client import LOCKED_OUT, EtcdError
from kvpact.membership.continuity import Look
from kvpact.membership.etcd import Etcd
from kvpact.membership.lease import LeaseKeeper
from kvpact.membership.peers import FetchMap
from kvpact.membership.probes import Connect, Probes
from kvpact.membership.registry import Snapshot
from kvpact.membership.timing import CALL_TIMEOUT_S, HURRIED_ROUND_S, LONGEST_ROUND_S, ROUND_S

PEERS_ASKED = 4  # for their maps, about once a second while etcd is away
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
        look: Look = lambda found: None,
        fetch_map: FetchMap = lambda *_: None,
    ) -> None:
        """`enforce` returns once the keeper's memory is saved and its lease is in force."""
        self.trouble = keeper.obstacle  # why the last round gave no lease
        self.failing = False  # etcd did not answer in the last round
        self._etcd, self._keeper, self._address = etcd, keeper, address
        self._clock, self._enforce, self._look = clock, enforce, look
        self._probes = Probes(connect)
        self._fetch_map = fetch_map
        self._fetched = deque[bytes](maxlen=PEERS_ASKED)
        self._fetch_s = self._kept_s = -inf
        self._crowd_gap_s = 0.0
        self._retry_gap_s = HURRIED_ROUND_S  # doubles with each failure in a row

    def run_one(self) -> float:
        """Returns how long to wait until the next."""
        began_s = self._clock()
        try:
            gap_s, lost_s, self._retry_gap_s = self._round(), 0.0, HURRIED_ROUND_S
            self.failing = False
        except EtcdError as error:
            self.trouble = str(error)
            self.failing = True
            gap_s, self._retry_gap_s = self._retry_gap_s, min(2 * self._retry_gap_s, ROUND_S)
            if LOCKED_OUT in self.trouble and (last := self._keeper.note_own_lock_out()):
                self._enforce(last)
            self._catch_up()
            lost_s = self._clock() - began_s  # time spent on a timeout counts as the gap
        at_risk = self.trouble and self._clock() < self._keeper.lease.until_s
        hurry = 4 if at_risk or self._keeper.reads_all else 1
        gap_s = max(max(gap_s, self._crowd_gap_s / hurry) - lost_s, min(gap_s, HURRIED_ROUND_S))
        due_s = self._keeper.probation_ends_s - self._clock()
        return due_s if 0 < due_s < gap_s else gap_s

    def _catch_up(self) -> None:
        """Ask other members at random, in case etcd went away just after a change of the map."""
        keeper = self._keeper
        while self._fetched:
            if (packed := self._fetched.popleft()) and (snapshot := keeper.catch_up(packed)):
                self._enforce(snapshot)
        last = keeper.memory.last
        if last and self._clock() > self._fetch_s and (own := last.snapshot().map):
            self._fetch_s = self._clock() + CALL_TIMEOUT_S
            others = [node for node in own.nodes if node != self._address]
            for node in keeper.rng.sample(others, min(len(others), PEERS_ASKED)):
                self._fetch_map(node, own.store_id(self._etcd.name), own.id, self._fetched.append)

    def _round(self) -> float:
        """Returns the gap that a small store would leave."""
        keeper, asked_s = self._keeper, self._clock()
        snapshot = self._etcd.snapshot(None if keeper.reads_all else self._address)
        keeper.note_locked_out(self._probes.locked_out(), self._clock())
        change = keeper.observe(snapshot, asked_s, self._clock(), self._probes.refusing())
        self._probes.aim_at(keeper.suspects, self._clock())
        if keeper.reads_all and keeper.registered:
            keeper.continuity.look(self._look, self._clock)
        self.trouble = keeper.obstacle
        self._enforce(snapshot)
        self._crowd_gap_s = min(snapshot.alive_count / ROUNDS_A_SECOND, LONGEST_ROUND_S)
        # Busy rounds may skip it, but never by more than LONGEST_ROUND_S (see `silences`).
        due_after_s = min(ROUND_S, LONGEST_ROUND_S - self._crowd_gap_s)
        if keeper.registered and asked_s - self._kept_s >= due_after_s:
            self._etcd.keep_alive()
            self._kept_s = asked_s
        if change and self._etcd.commit(change):
            if change.cause:
                log.info("%s", change.cause)
            return 0.0  # its effect is the next thing to act on
        return HURRIED_ROUND_S if change or keeper.busy else ROUND_S
