"""How a rank finds a store's nodes: in etcd, or else in a file that an earlier rank has left.

Both can block, so a thread does the work. The file lies in the user's cache directory.
"""

import logging
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from queue import SimpleQueue

from msgspec import DecodeError, Struct, json

from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import Location, login
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.etcd.threads import start_beside
from kvpact.cluster.map.storemap import StoreMap, unpack_map
from kvpact.cluster.rank.login_turns import LoginTurns
from kvpact.cluster.timing import ROUND_S
from kvpact.net.address import parse_addresses
from kvpact.net.links import EventLoop
from kvpact.notes import cache_path, write_note

# Between two looks. Only the first gaps are short, since every rank of a fleet may be looking.
GAP_GROWTH, LONGEST_GAP_S = 1.3, 2.5

log = logging.getLogger(__name__)


class Seeds(Struct, frozen=True):
    nodes: tuple[str, ...]


def seeds_path(location: Location) -> Path:
    return cache_path("nodes", str(location._replace(seeds=())))


def read_seeds(location: Location) -> list[str]:
    """Whom to ask for the map while etcd is away."""
    noted: list[str] = []
    with suppress(OSError, DecodeError, ValueError):
        noted = parse_addresses(json.decode(seeds_path(location).read_bytes(), type=Seeds).nodes)
    return sorted({*location.seeds, *noted})


class Finder:
    def __init__(
        self,
        location: Location,
        loop: EventLoop,
        found: Callable[[StoreMap], None],
        not_found: Callable[[str, Sequence[str]], None],
    ) -> None:
        """The two are called on the loop's thread. The second is given the cause, and seeds."""
        self._location, self._loop = location, loop
        self._found, self._not_found = found, not_found
        self._jobs = SimpleQueue[Callable[[], None] | None]()
        self._client = Client(location)
        self._turns = LoginTurns(seeds_path(location).with_suffix(".lock") if login() else None)
        self._look_s = inf  # when etcd may be asked again
        self._gap_s = ROUND_S / 4
        self._jobs.put(self._look)
        start_beside(loop, self._work)

    def look(self) -> None:
        """Asks etcd, unless that has just been done."""
        if time.monotonic() >= self._look_s:
            self._look_s = inf
            self._jobs.put(self._look)

    def remember(self, nodes: Sequence[str]) -> None:
        self._jobs.put(partial(self._write_seeds, nodes))

    def close(self) -> None:
        self._jobs.put(None)

    def _work(self) -> None:
        while job := self._jobs.get():
            job()

    def _look(self) -> None:
        self._gap_s = min(GAP_GROWTH * self._gap_s, LONGEST_GAP_S)
        with self._turns.take() as is_own_turn:
            if is_own_turn:
                report = self._ask_etcd()
            else:
                cause = f"another rank on this machine is asking {self._location}"
                report = partial(self._not_found, cause, read_seeds(self._location))
        self._look_s = time.monotonic() + self._gap_s * random.uniform(0.5, 1.5)
        self._loop.call_from_thread(report)

    def _ask_etcd(self) -> Callable[[], None]:
        try:
            packed = Etcd(self._client, self._location.name).recent_map()
            self._client.move_on()  # a member that is cut off from its peers answers too
            if packed:
                found, self._gap_s = unpack_map(packed), LONGEST_GAP_S
                if self._turns.in_use:
                    self._write_seeds(found.nodes)
                    self._turns.note_answer()
                return partial(self._found, found)
            cause = f"no node has joined {self._location}"
            self._client.cluster_id = 0  # an etcd without the store must not keep its own one out
        except EtcdError as error:
            return partial(self._not_found, str(error), read_seeds(self._location))
        except ValueError as error:
            cause = f"the map in etcd is not a kvpact store's: {error}"
        return partial(self._not_found, cause, ())

    def _write_seeds(self, nodes: Sequence[str]) -> None:
        path = seeds_path(self._location)
        try:
            if sorted(nodes) != read_seeds(self._location._replace(seeds=())):
                write_note(path, Seeds(tuple(nodes)))
        except OSError as error:
            log.warning(
                "cannot write %s (%s), so this rank could not restart while etcd is away; "
                "set XDG_CACHE_HOME to a directory that it may write",
                path,
                error.strerror,
            )
