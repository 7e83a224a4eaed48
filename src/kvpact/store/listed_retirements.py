"""How a node of a fixed list keeps its retired generations through a restart and a reboot.

A reboot ends /dev/shm, and a data directory on a tmpfs. If it hits all nodes, as a power cut does,
nobody may be left to tell them. So the list is also in the cache folder, as the boot's id and then
16 bytes a generation. That file counts only after a reboot. Until then the node's other files do,
so that emptying those begins a new store.
"""

import logging
import os
import socket
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from kvpact.notes import cache_path
from kvpact.store.directory import BOOT_ID
from kvpact.store.index import Index
from kvpact.store.retired import RETIRED_BYTES, RetiredCopy, parse_retired

log = logging.getLogger(__name__)


def lasting_path(seat_name: str) -> Path:
    """Machines may share a home folder, and all listen on 0.0.0.0."""
    return cache_path("retired", socket.gethostname(), seat_name).with_suffix("")


class ListedRetirements:
    def __init__(
        self, index: Index, seat_name: str, copy: RetiredCopy, foreign: Collection[bytes]
    ) -> None:
        """Gives `index` those that it lacks. It may hold `foreign` ones from a data directory,
        which are not the list's unless they have been retired again."""
        self._copy, self._path, self._boot = copy, lasting_path(seat_name), BOOT_ID.read_bytes()
        known = dict(copy.generations)
        with suppress(OSError), self._path.open("rb") as file:
            if file.read(len(self._boot)) != self._boot:
                known |= dict.fromkeys(parse_retired(file.read(RETIRED_BYTES)))
        for generation in known:
            index.retire(generation)
        self.foreign = {name for name in foreign if name not in known}
        self._kept: dict[bytes, None] = {}
        self._is_current = False
        if own := [name for name in index.published.retired if name not in self.foreign]:
            self.add(own)
        else:
            with suppress(OSError):
                self._path.unlink()

    def add(self, generations: Iterable[bytes]) -> None:
        if not (new := dict.fromkeys(name for name in generations if name not in self._kept)):
            return
        self._kept |= new
        self._copy.add(new)
        try:
            if self._is_current and self._path.exists():
                _write(self._path, os.O_APPEND, b"".join(new))
            else:
                self._rewrite()
            self._is_current = True
        except OSError as error:
            self._is_current = False
            log.warning(
                "cannot write %s (%s), so a reboot may make this node forget its retired "
                "generations; set XDG_CACHE_HOME to a directory that it may write",
                self._path,
                error.strerror,
            )

    def _rewrite(self) -> None:
        self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
        draft = self._path.with_suffix(".new")
        _write(draft, os.O_TRUNC, self._boot + b"".join(self._kept))
        draft.rename(self._path)
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)


def _write(path: Path, flags: int, data: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
