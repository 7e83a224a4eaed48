"""What a machine remembers of a folder that it has given to a node, in the cache folder.

A bare mount point looks like a new drive. Only a record that lies elsewhere tells them apart.
"""

import errno
import os
import re
import socket
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from kvpact.notes import cache_path, write_note


class Spot(NamedTuple):
    path: str
    depth: int  # of the folder, in its own file system

    def is_beneath(self, earlier: "Spot") -> bool:
        """Whether this may be the bare mount point of that one's file system. A bind mount, as in a
        container, is there in either case. But the mount point lies deeper than a root does."""
        return self.path == earlier.path and self.depth > earlier.depth


class _Note(Struct):
    node_id: bytes = b""
    real_path: str = ""
    mount_point: str = ""
    spot: Spot | None = None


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

    def check_mounted(self) -> Spot:
        """Raises OSError if the file system on which the folder last lay is missing."""
        real = Path(os.path.realpath(self.path))
        roots, saved = _roots_of_mounts(), self._saved
        point = next(filter(roots.__contains__, (real, *real.parents)), Path(real.root))
        within = roots.get(point, point) / real.relative_to(point)
        spot = Spot(_printable(os.path.abspath(self.path)), len(within.parents))
        missing = ""
        if str(real) != saved.real_path:
            pass  # the operator has pointed a link elsewhere
        elif not point.is_relative_to(saved.mount_point):
            missing = saved.mount_point
        elif saved.spot and spot.is_beneath(saved.spot) and not any(real.glob("kvpact.*")):
            missing = f"the file system behind {point}"
        if missing:
            raise OSError(
                errno.ENODEV,
                f"{missing} is not mounted; mount it, or remove {self._note_path} "
                f"to use {self.path} without it",
            )
        self._seen = _Note(b"", str(real), str(point), spot)
        return spot

    def remember(self, node_id: bytes) -> None:
        """With what `check_mounted` has last seen."""
        if (note := replace(self._seen, node_id=node_id)) != self._saved:
            with suppress(OSError, UnicodeError):  # the node's log warns of such a cache folder
                write_note(self._note_path, note)
                self._saved = note


def _roots_of_mounts() -> dict[Path, Path]:
    """By mount point, the folder of its file system that shows there. See proc_pid_mountinfo(5)."""

    def path(field: bytes) -> Path:
        plain = re.sub(rb"\\([0-7]{3})", lambda found: bytes([int(found[1], 8)]), field)
        return Path(os.fsdecode(plain))

    lines = Path("/proc/self/mountinfo").read_bytes().split(b"\n")[:-1]
    return {path(point): path(root) for root, point in (line.split(b" ")[3:5] for line in lines)}


def _printable(path: str) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")
