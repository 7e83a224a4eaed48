"""Keeps a node alive when its data directory's file system has no room for a write.

ZFS, and btrfs after a snapshot, need new space to overwrite a page. A write through a mapping can
then fail only by SIGBUS. So at that signal the node maps all its files again, privately. It keeps
every byte, and goes on in memory. The files stay as a kill at that instant would have left them.
So from then on it serves what it has, but confirms no write, verdict or retention.
Once there is room again, it restarts from the files.

A page that cannot be read raises that signal too. Among the blocks the node waits for it, and stays
attached. After 10 s it becomes zeros, so that only those miss whose checksums then fail.
"""

import logging
import os
import shutil
import signal
import time
from mmap import PAGESIZE, mmap
from pathlib import Path

from kvpact.linux import is_in_memory
from kvpact.memory import Region
from kvpact.node.memory._native import (
    detach_on_fault,
    dirty_unless_equal,
    mend_on_fault,
    punch_page,
)
from kvpact.node.volume.write_through import STEP_BYTES
from kvpact.threads import start_thread
from kvpact.timing import HEARTBEAT_S, RECOVERY_S

ROOM_BYTES = 1 << 30  # with less, a node that restarted would soon be full again

log = logging.getLogger(__name__)


class Detacher:
    """There can be one in a process, made on its main thread."""

    def __init__(self, path: Path, capacity_bytes: int) -> None:
        self._path, self._wanted_bytes = path, min(capacity_bytes, ROOM_BYTES)
        self.has_room_again = False  # after it had none
        self._regions: list[Region] = []
        signal.signal(signal.SIGBUS, self._detached)

    def watch(self, region: Region) -> None:
        self._regions.append(region)
        detach_on_fault(region.view, os.dup(region.fd))

    def _detached(self, *_: object) -> None:
        for region in self._regions:
            region.is_shared = region.sendable = False
        if self._has_room():
            log.error("the data directory is unreadable, so it takes no new block until a restart")
        else:
            log.error("the data directory is full, so it takes no new block until there is room")
            start_thread(self._await_room)

    def _has_room(self) -> bool:
        try:
            return shutil.disk_usage(self._path).free >= self._wanted_bytes
        except OSError:
            return False

    def _await_room(self) -> None:
        while not self._has_room():
            time.sleep(HEARTBEAT_S)
        self.has_room_again = True


def mend_bad_sectors(blocks: Region) -> None:
    """The kernel's own reads, as for a reload, raise no signal. So a thread looks for pages that
    stay unreadable, and takes them out of the file."""

    def search() -> None:
        at, failed_at, buffer = 0, -1, mmap(-1, STEP_BYTES)
        while at < len(blocks.view):
            try:
                at += os.preadv(fd, [buffer], at) or STEP_BYTES
            except OSError as error:
                if failed_at != (failed_at := at):  # it may pass
                    time.sleep(RECOVERY_S)
                    continue
                log.warning("giving up the blocks' page at %d: %s", at, error.strerror)
                if not punch_page(at):
                    dirty_unless_equal(blocks.view[at : at + PAGESIZE], b"")  # for the signal
                at += PAGESIZE

    if not is_in_memory(blocks.fd):
        fd = os.open(f"/proc/self/fd/{blocks.fd}", os.O_RDWR)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)  # or neighbouring pages fail together
        mend_on_fault(blocks.view, fd)
        start_thread(search)
