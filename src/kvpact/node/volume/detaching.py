"""Keeps a node alive when its data directory's file system has no room for a write.

ZFS, and btrfs after a snapshot, need new space to overwrite a page. A write through a mapping can
then fail only by SIGBUS. So at that signal the node maps all its files again, privately. It keeps
every byte, and goes on in memory. The files stay as a kill at that instant would have left them.
"""

import logging
import os
import signal

from kvpact.memory import Region
from kvpact.node.memory._native import detach_on_fault

log = logging.getLogger(__name__)


class Detacher:
    """There can be one in a process, made on its main thread."""

    def __init__(self) -> None:
        self._regions: list[Region] = []
        signal.signal(signal.SIGBUS, self._detached)

    def watch(self, region: Region) -> None:
        self._regions.append(region)
        detach_on_fault(region.view, os.dup(region.fd))

    def _detached(self, *_: object) -> None:
        for region in self._regions:
            region.is_shared = region.sendable = False
        log.error("the data directory is full, so it keeps no more blocks until the next start")
