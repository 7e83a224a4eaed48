"""What a machine remembers of a folder that it has given to a node, in the cache folder.

A bare mount point looks like a new drive. Only a record that lies elsewhere tells them apart.
"""

import errno
import os
import socket
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from kvpact.notes import cache_path, write_note


class _Note(Struct):
    node_id: bytes = b""
    real_path: str = ""
    mount_point: str = ""


class Site:
    def __init__(self, path: Path) -> None:
        """It does not touch the folder, whose drive may hang."""
        self.path = path
        self._note_path = cache_path("folder", socket.gethostname(), ascii(os.path.abspath(path)))
        self._saved = _Note()
        with suppress(OSError, DecodeError, ValueError):
            self._saved = json.decode(self._note_path.read_bytes(), type=_Note)
        self._seen = self._saved

    @property
    def node_id(self) -> bytes:
        """Of the last node here, if any. The folder may be another's by now."""
        return self._saved.node_id

    def check_mounted(self) -> None:
        """Raises OSError if the file system on which the folder last lay is missing."""
        real = Path(os.path.realpath(self.path))
        points = {Path(each.mountpoint) for each in psutil.disk_partitions(all=True)}
        point = next(filter(points.__contains__, (real, *real.parents)), Path(real.root))
        if str(real) == self._saved.real_path and not point.is_relative_to(self._saved.mount_point):
            raise OSError(
                errno.ENODEV,
                f"{self._saved.mount_point} is not mounted; mount it, or remove {self._note_path} "
                f"to use {self.path} without it",
            )
        self._seen = _Note(b"", str(real), str(point))

    def remember(self, node_id: bytes) -> None:
        """With what `check_mounted` has last seen."""
        if (note := replace(self._seen, node_id=node_id)) != self._saved:
            with suppress(OSError, UnicodeError):  # the node's log warns of such a cache folder
                write_note(self._note_path, note)
                self._saved = note
