"""Shared memory for the pools of the peers and the rings of bare sockets."""

import mmap
import os

import numpy as np

from kvpact.linux import memfd_create
from kvpact.memory import Region


def shared_file(size: int, huge_pages: bool) -> tuple[int, memoryview]:
    """A memfd with all its pages present, and its mapping. Huge pages come as kvpact's do."""
    if huge_pages:
        region = Region.create("compare", size)
    else:
        file = memfd_create("compare")
        os.ftruncate(file, size)
        region = Region(file)
    np.asarray(region.view)[:: mmap.PAGESIZE] = 0
    return region.fd, region.view
