"""A second list of a node's retired generations, outside its data directory.

A backup of the directory lacks whatever was retired after it was made. This list is kept beside
the witness, and is only ever added to, so the node still knows those after a restore.
"""

import logging
import os
import socket
from contextlib import suppress
from io import FileIO
from pathlib import Path

from kvpact.identity import ID_BYTES, split_ids
from kvpact.store.index import MAX_RETIRED
from kvpact.store.witness import witness_path

RETIRED_BYTES = MAX_RETIRED * ID_BYTES

log = logging.getLogger(__name__)


def parse_retired(data: bytes) -> list[bytes]:
    """The generations in either list, without its padding."""
    ids = split_ids(data[: len(data) // ID_BYTES * ID_BYTES])
    return [generation for generation in dict.fromkeys(ids) if any(generation)]


def retired_copy_path(listener: socket.socket) -> Path:
    witness = witness_path(listener)
    return witness.with_name(witness.name.replace("witness", "retired"))


class RetiredCopy:
    def __init__(self, listener: socket.socket) -> None:
        self._path = retired_copy_path(listener)
        self.generations: dict[bytes, None] = {}  # in the order of the file
        with suppress(OSError), self._open(os.O_RDONLY) as file:
            self.generations = dict.fromkeys(parse_retired(file.read(RETIRED_BYTES)))

    def clear(self) -> None:
        self.generations.clear()
        with suppress(OSError):  # there is none, or it is another user's and so is never read
            self._path.unlink()

    def add(self, generations: list[bytes]) -> None:
        if not (new := [name for name in generations if name not in self.generations]):
            return
        try:
            with self._open(os.O_RDWR | os.O_CREAT) as file:
                os.pwrite(file.fileno(), b"".join(new), len(self.generations) * ID_BYTES)
        except OSError as error:  # the directory has them, and the next start tries again
            log.warning("cannot copy the retired generations to %s: %s", self._path, error)
        else:
            self.generations.update(dict.fromkeys(new))

    def _open(self, flags: int) -> FileIO:
        file = FileIO(os.open(self._path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600))
        if os.fstat(file.fileno()).st_uid != os.geteuid():
            file.close()
            raise PermissionError("it is another user's")
        return file
