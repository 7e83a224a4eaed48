"""Makes a mapped file hold on its device what the mapping shows. A sync alone does not:

- Linux marks a page clean though its write has failed, and reports that only once, maybe to an
  earlier process. No later sync writes it.
- A mapping that has been detached changes its file no more; see `detaching.py`.

So the file is read past the page cache, and whatever differs is written again.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from mmap import mmap

from kvpact.linux import is_in_memory
from kvpact.memory import Region
from kvpact.node.memory._native import dirty_unless_equal

STEP_BYTES = 1 << 20


def write_through(region: Region) -> Iterator[int]:
    """Yields each step's bytes. Raises OSError. Other threads may write to the region meanwhile."""
    os.fdatasync(region.fd)
    if region.is_shared and is_in_memory(region.fd):
        return
    with ExitStack() as stack:
        stored, direct = memoryview(mmap(-1, STEP_BYTES)), -1
        try:
            direct = os.open(f"/proc/self/fd/{region.fd}", os.O_RDONLY | os.O_DIRECT)
            stack.callback(os.close, direct)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        for at in range(0, len(region.view), STEP_BYTES):
            shown, count = region.view[at : at + STEP_BYTES], 0
            with suppress(OSError):  # what cannot be read counts as different
                count = os.preadv(direct, [stored], at)
            is_due = dirty_unless_equal(shown, stored[:count]) and not region.is_shared
            if is_due and os.pwrite(region.fd, shown, at) < len(shown):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            yield len(shown)
    os.fdatasync(region.fd)
