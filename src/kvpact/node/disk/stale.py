"""A data directory that release 0.12 or earlier has used looks like one that was closed cleanly,
even after a power cut has left a whole ledger that is older than its blocks. A drive's copy is
checked when it is read, so it takes the place of the restored one. Pure: no I/O and no clock.
"""

from array import array
from collections.abc import Iterator

from kvpact.node.disk.bay import Bay, find
from kvpact.node.index.published import Published


def prefer_drive(bay: Bay, published: Published) -> Iterator[None]:
    """Drops the restored blocks that this drive has with all their terms, a few at each step."""
    for segments in published.scan():
        entries = [
            entry
            for own in segments
            if published.policy.is_restored(own) and not own.from_disk
            for _, (_, region, entry) in find([bay], own.ids, own.stamps, range(own.count))
            if entry.keeping.amended(own.keeping) == entry.keeping and bay.has_saved(region, entry)
        ]
        if entries:
            published.drop([each.id for each in entries], array("Q", [e.stamp for e in entries]))
        yield
