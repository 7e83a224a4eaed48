"""How an executor finds a store's nodes: in etcd, or else in a file that an earlier one has left.

Both can block, so a thread does the work. The file lies in the user's cache directory, and
says whom to ask for the map, and how late a map the earlier one has seen.
"""

import logging
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from queue import SimpleQueue

from msgspec import DecodeError, Struct, json

from kvpact.membership.client import Client, EtcdError
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import Location, login
from kvpact.membership.login_turns import LoginTurns
from kvpact.membership.storemap import StoreMap, unpack_map
from kvpact.membership.threads import start_beside
from kvpact.membership.timing import LEASE_S, ROUND_S
from kvpact.membership.trail import Trail
from kvpact.notes import cache_path, write_note
from kvpact.wire.address import parse_addresses
from kvpact.wire.links import EventLoop

# Between two looks. Only the first gaps are short, since every rank of a fleet may be looking.
GAP_GROWTH = 1.3

log = logging.getLogger(__name__)


class Seeds(Struct, frozen=True):
    store_id: bytes
    nodes: tuple[str, ...]
    trail: Trail = Trail()


class Finder:
    def __init__(
        self,
        location: Location,
        loop: EventLoop,
        found: Callable[[StoreMap], None],
        not_found: Callable[[str, Seeds | None], None],
    ) -> None:
        """The two are called on the loop's thread. The second is given the cause."""
        self._location, self._loop = location, loop
        self._found, self._not_found = found, not_found
        self._jobs = SimpleQueue[Callable[[], None]]()
        self._client = Client(location)
        self._turns = LoginTurns(self._path().with_suffix(".lock") if login() else None)
        self._look_s = inf  # when etcd may be asked again
        self._gap_s = ROUND_S / 4
        self.noted = Trail()  # by an earlier executor; set before either is called
        self._jobs.put(self._look)
        start_beside(loop, self._work)

    def look(self) -> None:
        """Asks etcd, unless that has just been done."""
        if time.monotonic() >= self._look_s:
            self._look_s = inf
            self._jobs.put(self._look)

    def remember(self, seeds: Seeds) -> None:
        self._jobs.put(partial(self._write_seeds, seeds))

    def _work(self) -> None:
        if seeds := self._read_seeds():
            self.noted = seeds.trail
        while True:
            self._jobs.get()()

    def _look(self) -> None:
        self._gap_s = min(GAP_GROWTH * self._gap_s, LEASE_S / 2)
        with self._turns.take() as is_own_turn:
            if is_own_turn:
                report = self._ask_etcd()
            else:
                cause = f"another rank on this machine is asking {self._location}"
                report = partial(self._not_found, cause, self._read_seeds())
        self._look_s = time.monotonic() + self._gap_s * random.uniform(0.5, 1.5)
        self._loop.call_from_thread(report)

    def _ask_etcd(self) -> Callable[[], None]:
        report: Callable[[], None]
        try:
            if packed := Etcd(self._client, self._location.name, time.monotonic).recent_map():
                report = partial(self._found, found := unpack_map(packed))
                self._share(found)
                self._gap_s = LEASE_S / 2
            else:
                report = partial(self._not_found, f"no node has joined {self._location}", None)
            self._client.move_on()  # a member that is cut off from its peers answers too
        except EtcdError as error:
            report = partial(self._not_found, str(error), self._read_seeds())
        except ValueError as error:
            cause = f"the map in etcd is not a kvpact store's: {error}"
            report = partial(self._not_found, cause, None)
            self._client.move_on()
        return report

    def _share(self, found: StoreMap) -> None:
        """Whether the map is later than the file's trail is for the follower to judge."""
        if self._turns.in_use:
            trail = seeds.trail if (seeds := self._read_seeds()) else Trail()
            self._write_seeds(Seeds(found.store_id(self._location.name), found.nodes, trail))
            self._turns.note_answer()

    def _path(self) -> Path:
        return cache_path("nodes", str(self._location))

    def _read_seeds(self) -> Seeds | None:
        with suppress(OSError, DecodeError, ValueError):
            seeds = json.decode(self._path().read_bytes(), type=Seeds)
            return Seeds(seeds.store_id, tuple(parse_addresses(seeds.nodes)), seeds.trail)
        return None

    def _write_seeds(self, seeds: Seeds) -> None:
        path = self._path()
        try:
            if seeds != self._read_seeds():
                write_note(path, seeds)
        except OSError as error:
            log.warning(
                "cannot write %s (%s), so this rank could not restart while etcd is away; "
                "set XDG_CACHE_HOME to a directory that it may write",
                path,
                error.strerror,
            )
