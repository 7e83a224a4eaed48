"""Keeps a node whose blocks are on a disk quick to exit.

The kernel unmaps a file's small pages one by one, at 0.1 s a GiB, before it gives up the port and
tells the parent. So the node lets go of them as it runs. They stay in the page cache.
"""

from functools import partial

from kvpact.memory import Region, keep_few_mapped, own_bytes

MOST_MAPPED_BYTES = 256 << 20


def keep_few_pages_mapped(region: Region) -> None:
    """Those on a tmpfs do not count."""
    keep_few_mapped([region], MOST_MAPPED_BYTES, partial(own_bytes, "RssFile"))
