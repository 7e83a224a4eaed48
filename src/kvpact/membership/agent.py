"""Runs a store node's steward against etcd."""

import logging
import os
import signal
import socket
import threading
import time
from functools import partial
from pathlib import Path
from random import SystemRandom

from kvpact.identity import digest
from kvpact.membership.etcd import Etcd, EtcdError
from kvpact.membership.fence import Fence
from kvpact.membership.location import Location
from kvpact.membership.registry import Snapshot
from kvpact.membership.steward import Steward
from kvpact.membership.threads import start_beside
from kvpact.store.node import Node
from kvpact.wire.address import join_address, split_address

IDLE_GAP_S = 0.4
BUSY_GAP_S = 0.05
QUIET_START_S = 2.0  # registering takes a moment, which is worth no warning

log = logging.getLogger(__name__)


def lease_clock() -> float:
    """Unlike the loop's clock, this one counts pauses, and a machine's suspension too."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _dialable(address: str) -> str:
    host, port = split_address(address)
    if not port or set(host) <= set("0.:"):
        raise ValueError(f"executors cannot dial {address}; give --advertise with what they can")
    return join_address(host, port)


def _seat_of(listener: socket.socket) -> str:
    """Whoever holds this socket knows that its last holder is dead."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    network = os.stat("/proc/self/ns/net").st_ino
    return digest(socket.gethostname(), boot, network, str(listener.getsockname())).hex()


class Agent:
    def __init__(
        self,
        location: Location,
        listener: socket.socket,
        address: str,
        capacity_bytes: int = 0,
        data_dir: Path | None = None,
    ) -> None:
        self._etcd = Etcd(location)
        self._steward = Steward(_dialable(address), _seat_of(listener), SystemRandom())
        self._trouble = self._steward.obstacle
        self._serving: bool | None = None
        self._started_s = self._kept_s = lease_clock()

    def leave(self) -> None:
        """The process is about to end."""

    def start(self, node: Node, resumed: bool = False) -> None:
        self._loop, self._fence = node.loop, Fence(node.index, lease_clock)
        node.fence_with(self._fence, self._obstacle)
        start_beside(self._loop, self._run)

    def _obstacle(self) -> str:
        return "" if self._fence.leased else f"it holds no lease: {self._trouble or 'it was away'}"

    def _run(self) -> None:
        while not self._steward.drained:
            try:
                gap_s = self._round()
            except EtcdError as error:
                self._trouble, gap_s = str(error), BUSY_GAP_S if self._serving else IDLE_GAP_S
            self._log_lease()
            time.sleep(gap_s)
        log.info("drained; exiting")
        os.kill(os.getpid(), signal.SIGTERM)

    def _round(self) -> float:
        """Returns how long to wait until the next."""
        steward, asked_s = self._steward, lease_clock()
        snapshot = self._etcd.snapshot()
        change = steward.observe(snapshot, asked_s, lease_clock())
        self._trouble = steward.obstacle
        # Waiting for the loop also lets a node whose loop is stuck fall silent and be evicted.
        applied = threading.Event()
        self._loop.call_from_thread(partial(self._apply, snapshot, applied))
        applied.wait()
        if asked_s - self._kept_s >= IDLE_GAP_S and not steward.obstacle:
            self._etcd.keep_alive()
            self._kept_s = asked_s
        if change and self._etcd.commit(change) and change.cause:
            log.info("%s", change.cause)
        return BUSY_GAP_S if change or steward.busy else IDLE_GAP_S

    def _apply(self, snapshot: Snapshot, applied: threading.Event) -> None:
        self._fence.apply(self._steward.tenure, snapshot.retired)
        applied.set()

    def _log_lease(self) -> None:
        serving = self._fence.leased
        starting = self._serving is None and lease_clock() - self._started_s < QUIET_START_S
        if serving and not self._serving:
            log.info("serving under a lease from %s", self._etcd.location)
        elif not serving and self._serving is not False and not starting:
            if not self._steward.drained:
                log.warning("not serving, and keeping its blocks: %s", self._obstacle())
        else:
            return
        self._serving = serving
