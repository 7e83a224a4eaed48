"""A drive that can fill up, slow down, hang, fail and lose power.

It is ext4 on a loop device, whose one file is served by a process of ours (drive_server.py). That
process is the drive's volatile cache, so killing it loses just what a power cut does: all that was
not synced, direct writes included. What was synced is in this process's memory.
"""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from kvpact.harness.cluster.drive_server import Sickness
from kvpact.harness.cluster.process import Context, Process
from kvpact.harness.errors import HarnessError
from kvpact.linux import memfd_create

SPARE_BYTES = 64 << 20  # for the file system's own tables and journal, with SPARE_SHARE
SPARE_SHARE = 0.05
_PATH = f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin"


def why_no_drives() -> str | None:
    if os.geteuid():
        return "it takes root"
    for device in ("/dev/fuse", "/dev/loop-control"):
        if not os.access(device, os.W_OK):
            return f"it takes {device}"
    return None if shutil.which("mkfs.ext4", path=_PATH) else "it takes the package e2fsprogs"


def _run(*command: object, image: int = 0) -> None:
    done = subprocess.run(
        list(map(str, command)),
        capture_output=True,
        text=True,
        pass_fds=[image],
        env=os.environ | {"PATH": _PATH},
    )
    if done.returncode:
        raise HarnessError(f"a drive could not be staged: {done.stderr.strip()}")


class Drive(contextlib.ExitStack):
    """Mounted on `folder`, with room for `room_bytes` of files, until it is closed."""

    def __init__(self, folder: Path, room_bytes: int, context: Context | None = None) -> None:
        super().__init__()
        if reason := why_no_drives():
            raise HarnessError(f"a drive cannot be staged here: {reason}")
        self.folder, self._sicknesses = folder, list[Sickness]()
        folder.mkdir(0o700, parents=True, exist_ok=True)
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._image = image = memfd_create("kvpact drive")
            self.callback(os.close, image)
            os.ftruncate(image, round(room_bytes * (1 + SPARE_SHARE) + SPARE_BYTES) >> 20 << 20)
            # The image is all zeros already.
            lazy = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
            _run("mkfs.ext4", "-qm0", "-b4096", "-E", lazy, f"/proc/self/fd/{image}", image=image)
            command = [sys.executable, "-m", Sickness.__module__, str(image), str(folder)]
            self._server = Process(f"the drive at {folder}", command, context or Context())
            self.callback(self.cut_power)
            self.power_on()
            on_failure.pop_all()

    def power_on(self) -> None:
        """Mounting replays the file system's journal, as at a boot."""
        self._server.launch([self._image])
        self._server.wait_ready()
        self._tell()

    def cut_power(self) -> None:
        """Every call on a file that is still open then fails, a hung one included."""
        if self._server.alive:
            self._server.kill()
            _run("umount", "--lazy", self.folder)

    @contextlib.contextmanager
    def sick(self, sickness: Sickness) -> Iterator[None]:
        """After errors ext4 may stay read-only until the next `power_on`, as on a real drive."""
        self._sicknesses.append(sickness)
        self._tell()
        try:
            yield
        finally:
            self._sicknesses.remove(sickness)
            self._tell()

    def _tell(self) -> None:
        self._server.tell(msgspec.json.encode(self._sicknesses))

    def fill(self) -> None:
        """Takes all the free space, as another program might. It blocks while the drive hangs."""
        with contextlib.suppress(OSError), (self.folder / "filler").open("ab") as file:
            if os.fstat(file.fileno()).st_dev == self.folder.resolve().parent.stat().st_dev:
                return  # its power is off, so this is the file system beneath
            step = 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise  # the drive is failing too, and so has no room either
                    step //= 2

    def make_room(self) -> None:
        with contextlib.suppress(OSError):
            (self.folder / "filler").unlink()
