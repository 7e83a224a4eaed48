"""Runs a store node's rounds against a real etcd, on a thread beside the node's loop."""

import logging
import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import SystemRandom

from msgspec import structs

from kvpact.identity import digest
from kvpact.membership.client import Client, EtcdError
from kvpact.membership.couriers import TcpCouriers
from kvpact.membership.etcd import Etcd
from kvpact.membership.fence import Lease, MapFence, PlacedPermit
from kvpact.membership.handover import Handover
from kvpact.membership.history import Memory
from kvpact.membership.lease import Applicant, LeaseKeeper, keep_ranges, keep_while_loading
from kvpact.membership.location import Location
from kvpact.membership.memory_file import MemoryFile
from kvpact.membership.peers import fetch_map_over
from kvpact.membership.probes import connect_over
from kvpact.membership.processes import look_with
from kvpact.membership.registry import Change, Snapshot
from kvpact.membership.rounds import Rounds
from kvpact.membership.succession import explain_wait
from kvpact.membership.threads import start_beside
from kvpact.membership.timing import (
    ALIVE_TTL_S,
    CALL_TIMEOUT_S,
    HURRIED_ROUND_S,
    LEASE_S,
    LEAVE_S,
    RESTART_S,
    ROUND_S,
)
from kvpact.notes import cache_path
from kvpact.store.node import Node
from kvpact.store.retired import RetiredCopy
from kvpact.store.seats import FOLDER as WITNESSES
from kvpact.store.shelf import Shelf
from kvpact.wire.address import join_address, split_address
from kvpact.wire.proofs import PROTOCOL_VERSION
from kvpact.wire.tcp import TcpNetwork

MEMORY_FILE = "kvpact.map"

log = logging.getLogger(__name__)


def lease_clock() -> float:
    """Unlike the loop's clock, this one counts pauses, and a machine's suspension too."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _dialable(address: str) -> str:
    host, port = split_address(address)
    if not port or set(host) <= set("0.:"):
        raise ValueError(f"executors cannot dial {address}; give --advertise with what they can")
    return join_address(host, port)


def _socket_id(listener: socket.socket, host_name: str) -> str:
    """Whoever holds this socket knows that its last holder is dead."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    network = os.stat("/proc/self/ns/net").st_ino
    return digest(host_name, boot, network, str(listener.getsockname())).hex()


def _shm_id() -> str:
    """No other folder can have these numbers while a witness in this one lasts."""
    with suppress(OSError):
        folder = WITNESSES.stat()
        return f"{folder.st_dev}:{folder.st_ino}"
    return "none"


class Agent:
    def __init__(
        self,
        location: Location,
        listener: socket.socket,
        address: str,
        capacity_bytes: int = 0,
        data_dir: Path | None = None,
    ) -> None:
        """Make it before loading `data_dir`: the node keeps its ranges however long that takes."""
        self._location, self._listener = location, listener
        address, self._keeps_blocks = _dialable(address), data_dir is not None
        cached = cache_path("node", str(location), address)
        path = data_dir / MEMORY_FILE if data_dir else cached
        self._file = MemoryFile(path, location.name, listener, self._keeps_blocks)
        # A machine that is renamed is still the one that has the directory's blocks.
        self._host_name = (data_dir and self._file.memory.host_name) or socket.gethostname()
        socket_id = _socket_id(listener, self._host_name)
        self._node = Applicant(
            address, socket_id, capacity_bytes, "", self._keeps_blocks, PROTOCOL_VERSION, _shm_id()
        )
        if self._file.memory.host_name == socket.gethostname():  # or the folder may be shared
            self._node = self._node._replace(follows=self._file.memory.arena_id)
        self._client = Client(location)  # for the loading thread, and then for the rounds
        self._leased_until_s = 0.0  # once it has left
        self._saving = threading.Lock()
        self._confirmed: frozenset[bytes] = frozenset()  # retired, perhaps since the last snapshot
        self._origin = ""  # of the store whose retirements are in force
        self._retired_copy: RetiredCopy | None = None  # of that store
        self._copied: frozenset[bytes] | None = None
        self._fence: MapFence | None = None
        self._loaded, self._left = threading.Event(), False
        self._loading = threading.Thread(target=self._keep_while_loading, name="etcd", daemon=True)
        self._loading.start()

    def start(self, node: Node, network: TcpNetwork, arena_id: bytes, resumed: bool) -> None:
        """`arena_id` is new whenever the node starts empty, and `resumed` says that it has not."""
        self._loaded.set()
        self._node = self._node._replace(arena_id=arena_id.hex())
        self._file.open(arena_id.hex(), resumed)
        self._keeper = LeaseKeeper(self._node, self._file.memory, resumed, SystemRandom())
        self._save_memory(self._keeper.memory)  # so that no later process believes more of the old
        etcd, address = Etcd(self._client, self._location.name, lease_clock), self._node.address
        connect = partial(connect_over, network)
        look, fetch = partial(look_with, Client(self._location)), partial(fetch_map_over, network)
        self._rounds = Rounds(
            etcd, self._keeper, address, lease_clock, self._enforce, connect, look, fetch
        )
        self._loop, self._fence = node.loop, MapFence(node.index, lease_clock, time.time)
        self._fence.on_trail = lambda trail: self._keeper.hear(trail, lease_clock())
        node.fence_with(self._fence, self._obstacle)
        shelf, couriers = Shelf(node, network.rng), TcpCouriers(network)
        self._handover = Handover(
            self._location.name, address, shelf, couriers, lambda: self._loop.now, network.rng
        )
        node.copies, self._keeper.copied = self._handover.answer, lambda: self._handover.copied
        self._keeper.misses_giver = lambda: self._handover.misses_giver
        node.note_retired = self._note_retired
        if (last := self._keeper.remembered) and last.map:
            etcd.start_from(last.retired)
            self._follow_retirements(last)
            held = self._keeper.permit, last.retired, last.map.store_id(self._location.name)
            self._keeper.resumes_s = lease_clock() + ROUND_S
            network.loop.call_later(ROUND_S, partial(self._fence.resume, *held))
        start_beside(self._loop, self._run)

    def leave(self) -> None:
        """Stops serving for good, on the loop's thread. The node is taken to be restarting, and
        asks to keep its ranges."""
        self._left = True
        self._loaded.set()
        etcd_is_away = self._fence and not self._fence.leased and self._rounds.failing
        if self._fence:
            with self._saving:
                self._leased_until_s = max(self._fence.lease.until_s, 0)
                self._save_memory(self._file.memory)
            self._fence.lease, self._fence.permit = Lease(), PlacedPermit()
        if self._fence and not (self._keeper.drained or etcd_is_away):
            etcd, deadline_s = self._for_record(self._client.copy()), lease_clock() + LEAVE_S
            while not self._tell(etcd, partial(keep_ranges, node=self._node, away_s=RESTART_S)):
                if lease_clock() > deadline_s:
                    log.warning("etcd did not answer, so this counts as a crash, not a restart")
                    return
                time.sleep(HURRIED_ROUND_S)

    def _for_record(self, client: Client) -> Etcd:
        return Etcd(client, self._location.name, lease_clock, with_retired=False)

    def _tell(self, etcd: Etcd, propose: Callable[[Snapshot], Change | None]) -> bool:
        with suppress(EtcdError):
            change = propose(etcd.snapshot(self._node.address))
            return change is None or etcd.commit(change)
        return False

    def _keep_while_loading(self) -> None:
        """Keep the node from being evicted while it loads. Most loads end before the first call."""
        etcd, load = self._for_record(self._client), os.urandom(12).hex()
        while self._keeps_blocks and not self._loaded.wait(ALIVE_TTL_S / 2):
            self._tell(etcd, partial(keep_while_loading, node=self._node, load=load))

    def _obstacle(self) -> str:
        if self._fence and self._fence.leased:
            return ""
        return f"it holds no lease: {self._rounds.trouble or 'it was away'}"

    def _run(self) -> None:
        self._loading.join()
        # Registering takes a moment, which is worth no warning.
        warn_s, serving = lease_clock() + 2 * CALL_TIMEOUT_S, None
        remind_s = lease_clock() + LEASE_S
        while not (self._keeper.drained or self._left):
            gap_s, obstacle = self._rounds.run_one(), self._obstacle()
            if not obstacle and not serving:
                log.info("serving under a lease from %s", self._location)
                serving, warn_s = True, 0
            elif obstacle and serving is not False and lease_clock() > warn_s:
                if not self._keeper.leaving:
                    what = "only placed keys" if self._keeper.permit.tenure else "nothing"
                    log.warning("serving %s, and keeping its blocks: %s", what, obstacle)
                serving = False
            if self._keeper.departed and lease_clock() > remind_s:
                log.warning("%s", explain_wait(self._keeper.departed))
                remind_s = lease_clock() + RESTART_S
            elif not self._keeper.departed:
                remind_s = lease_clock() + LEASE_S  # most such waits end within a round
            time.sleep(gap_s)
        if not self._left:
            log.info("drained; exiting")
            os.kill(os.getpid(), signal.SIGTERM)

    def _enforce(self, snapshot: Snapshot) -> None:
        """Waiting for the loop also lets a node whose loop is stuck fall silent and be evicted."""
        with self._saving:
            self._save_memory(self._keeper.memory)
        applied = threading.Event()
        self._loop.call_from_thread(partial(self._apply, snapshot, applied))
        applied.wait()

    def _apply(self, snapshot: Snapshot, applied: threading.Event) -> None:
        if self._fence and not self._left:
            self._follow_retirements(snapshot)
            store_id = snapshot.map.store_id(self._location.name) if snapshot.map else b""
            self._handover.follow(snapshot, snapshot.is_from_etcd and not self._keeper.obstacle)
            self._fence.apply(self._keeper.lease, self._keeper.permit, snapshot.retired, store_id)
            applied.set()

    def _follow_retirements(self, snapshot: Snapshot) -> None:
        """The copy has what a backup of etcd or of the node's memory may lack."""
        assert self._fence
        if snapshot.map and snapshot.map.origin != self._origin:
            if self._origin:
                self._fence.forget_retired()
                self._confirmed = frozenset()
            self._origin, self._copied = snapshot.map.origin, None
            store = digest(self._location.name, self._origin, size=8).hex()
            self._retired_copy = RetiredCopy(self._listener, store)
            self._fence.retire(self._retired_copy.generations)
        if self._retired_copy and snapshot.retired is not self._copied:
            self._copied = snapshot.retired
            self._retired_copy.add(snapshot.retired)

    def _note_retired(self, generations: list[bytes]) -> None:
        """Or a process that starts while etcd is away would serve them again."""
        if self._retired_copy:
            self._retired_copy.add(generations)
        with self._saving:
            self._confirmed |= set(generations)
            self._save_memory(self._file.memory)

    def _save_memory(self, memory: Memory) -> None:
        memory = structs.replace(
            memory, host_name=self._host_name, leased_until_s=self._leased_until_s
        )
        if (last := memory.last) and not self._confirmed <= last.retired:
            last = structs.replace(last, retired=last.retired | self._confirmed)
            memory = structs.replace(memory, last=last)
        self._file.save(memory)
