"""Where a node keeps its `Memory` for the next process. Nothing is synced: after a reboot the
blocks are gone, and the socket is another."""

import errno
import logging
import os
import socket
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, json

from kvpact.membership.history import MAX_OTHER_STORES, Memory
from kvpact.notes import write_note
from kvpact.store.witness import revoke_witnesses, witness_path

SPARE_BYTES = 16 << 10

log = logging.getLogger(__name__)


class MemoryFile:
    def __init__(self, path: Path, store: str, listener: socket.socket, keeps_blocks: bool) -> None:
        """The file has a memory for each name of a store."""
        self.failing = False  # the last save did not reach `path`
        self._path, self._store = path, store
        self._listener, self._keeps_blocks = listener, keeps_blocks
        # While a data directory cannot be written, this stands for its file.
        witness = witness_path(listener)
        self._spare = witness.with_name(witness.name.replace("witness", "map"))
        self._stores = _read(path)

    @property
    def memory(self) -> Memory:
        """A node with a blank one cannot answer a roll call, and waits for etcd to serve at all."""
        return self._stores.get(self._store, Memory())

    def open(self, arena_id: str, resumed: bool) -> None:
        """Once the node knows which blocks it has."""
        spare = _read(self._spare, own_only=True) if resumed else {}
        if any(memory.arena_id == arena_id for memory in spare.values()):
            self._stores, self.failing = spare, True
        others = [name for name in self._stores if name != self._store][-MAX_OTHER_STORES:]
        kept = {name: self._stores[name].inherited(arena_id, resumed) for name in others}
        self._stores = kept | {self._store: self.memory}

    def save(self, memory: Memory) -> None:
        if memory == self.memory and not self.failing:
            return
        self._stores[self._store] = memory
        error = self._write(self._path)
        if error and self._keeps_blocks:  # an old one would vouch wrongly, and misname them
            spared = self._write(self._spare) is None
            if not (_remove(self._path) or spared) or not (spared or _remove(self._spare)):
                revoke_witnesses(self._listener)  # so the next process starts empty
            error = self._write(self._path)  # into the room that this has made
        if not error and self._keeps_blocks:
            _remove(self._spare)
        if error and not self.failing:
            log.warning(
                "cannot write %s (%s), so for now this node might not restart while etcd is away",
                self._path,
                error.strerror,
            )
        self.failing = error is not None

    def _write(self, path: Path) -> OSError | None:
        try:
            if self._keeps_blocks and path == self._path:
                _write_in_reserve(path, json.encode(self._stores))
            else:
                write_note(path, self._stores)
        except OSError as error:
            return error
        return None


def _write_in_reserve(path: Path, content: bytes) -> None:
    """Whole or not at all. Two files with room to spare take turns, so that a full disk costs
    nothing. Raises OSError."""
    draft, old = (path.with_name(f"{path.name}.{suffix}") for suffix in ("next", "old"))
    _overwrite(draft, content)
    with suppress(OSError):  # without it, a new draft is made
        old.unlink(missing_ok=True)
        os.link(path, old)
    os.replace(draft, path)
    with suppress(OSError):
        os.replace(old, draft)
    with suppress(OSError):
        _overwrite(draft, content)


def _overwrite(path: Path, content: bytes) -> None:
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        padded = content.ljust(os.fstat(fd).st_size)
        if os.pwrite(fd, padded, 0) < len(padded):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if (missing := 2 * len(content) + SPARE_BYTES - len(padded)) > 0:
            with suppress(OSError):
                os.pwrite(fd, b" " * missing, len(padded))
    finally:
        os.close(fd)


def _read(path: Path, own_only: bool = False) -> dict[str, Memory]:
    with suppress(OSError, DecodeError, ValueError):
        if not own_only or path.lstat().st_uid == os.geteuid():
            stores = json.decode(path.read_bytes(), type=dict[str, Memory])
            for memory in stores.values():
                if memory.last:
                    memory.last.snapshot()  # which may be damaged
            return stores
    return {}


def _remove(path: Path) -> bool:
    with suppress(OSError):
        path.unlink(missing_ok=True)
        return True
    return False
