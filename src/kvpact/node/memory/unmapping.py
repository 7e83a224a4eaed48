"""Keeps a node whose blocks are on a disk quick to exit.

The kernel unmaps a file's small pages one by one, at 0.1 s a GiB, before it gives up the port and
tells the parent. So the node lets go of them as it runs. They stay in the page cache.
"""

import threading
import time
from pathlib import Path

from kvpact.memory import Region
from kvpact.timing import SWEEP_S

MOST_MAPPED_BYTES = 256 << 20


def keep_few_pages_mapped(region: Region) -> None:
    def watch() -> None:
        least_bytes = _mapped_file_bytes()
        while True:
            time.sleep(SWEEP_S / 4)
            if (mapped_bytes := _mapped_file_bytes()) > least_bytes + MOST_MAPPED_BYTES:
                region.unmap_pages()
                least_bytes = _mapped_file_bytes()
            least_bytes = min(least_bytes, mapped_bytes)

    threading.Thread(target=watch, name="unmapping", daemon=True).start()


def _mapped_file_bytes() -> int:
    """Those on a tmpfs do not count. A sandbox may not say."""
    rest = Path("/proc/self/status").read_text().partition("RssFile:")[2]
    return int(rest.split()[0]) << 10 if rest else 0
