"""A list of a node's retired generations, outside its data directory.

A backup of the directory lacks whatever was retired after it was made, and a node may have no
directory. This list is kept beside the witness, and is only ever added to, so the node still knows
those after a restore or a restart. Each store in etcd has a list of its own.
"""

import logging
import os
import socket
import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from kvpact.identity import ID_BYTES, split_ids
from kvpact.store import seats
from kvpact.store.index import MAX_RETIRED

RETIRED_BYTES = MAX_RETIRED * ID_BYTES
CHECK_BYTES = 4
CHECKS_BYTES = MAX_RETIRED * CHECK_BYTES

log = logging.getLogger(__name__)


def parse_retired(data: bytes) -> list[bytes]:
    """The generations in either list, without its padding."""
    ids = split_ids(data[: len(data) // ID_BYTES * ID_BYTES])
    return [generation for generation in dict.fromkeys(ids) if any(generation)]


def checks_of(generations: Iterable[bytes]) -> bytes:
    return b"".join(zlib.crc32(name).to_bytes(CHECK_BYTES, "little") for name in generations)


def undamaged(generations: list[bytes], checks: bytes) -> list[bytes]:
    """Damage can make so many ids that no room is left for true ones."""
    sound = {checks[at : at + CHECK_BYTES] for at in range(0, len(checks), CHECK_BYTES)}
    return [name for name in generations if checks_of([name]) in sound]


def retired_copy_path(seat_name: str, store: str = "") -> Path:
    kind = f"retired-{store}" if store else "retired"
    return seats.FOLDER / f"kvpact-{kind}-{seat_name}"


class RetiredCopy:
    def __init__(self, listener: socket.socket, store: str = "", seat: int = 0) -> None:
        """`store` names one in etcd, whose nodes may all share a list."""
        self._path = retired_copy_path(seats.seat_name(listener, seat), store)
        self.generations: dict[bytes, None] = {}  # in the order of the file
        with suppress(OSError), seats.open_own(self._path, os.O_RDONLY) as file:
            self.generations = dict.fromkeys(parse_retired(file.read(RETIRED_BYTES)))

    def clear(self) -> None:
        self.generations.clear()
        with suppress(OSError):  # there is none, or it is another user's and so is never read
            self._path.unlink()

    def add(self, generations: Iterable[bytes]) -> None:
        if not (new := [name for name in generations if name not in self.generations]):
            return
        try:
            with seats.open_own(self._path, os.O_RDWR | os.O_CREAT) as file:
                os.pwrite(file.fileno(), b"".join(new), len(self.generations) * ID_BYTES)
        except OSError as error:  # a directory or etcd has them, and the next start tries again
            log.warning("cannot copy the retired generations to %s: %s", self._path, error)
        else:
            self.generations.update(dict.fromkeys(new))
