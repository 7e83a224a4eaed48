"""Keeps a node alive when its data directory's file system has no room for a write.

ZFS, and btrfs after a snapshot, need new space to overwrite a page. A write through a mapping can
then fail only by SIGBUS. So at that signal the node maps all its files again, privately. It keeps
every byte, and goes on in memory. The files stay as a kill at that instant would have left them.
"""

import logging
import os
import signal
from collections.abc import Sequence

from kvpact.memory import Region
from kvpact.node.memory._native import detach_on_fault

log = logging.getLogger(__name__)


def detach_when_full(regions: Sequence[Region]) -> None:
    """Once in a process, on its main thread."""

    def detached(*_: object) -> None:
        for region in regions:
            region.is_shared = region.sendable = False
        log.error("the data directory takes no more writes, so later blocks will not outlast this process")

    signal.signal(signal.SIGBUS, detached)
    for region in regions:
        detach_on_fault(region.view, os.dup(region.fd))
