"""What a node answers to a walk that is to change nothing: no block counts as used, and no fork
point, mark or copy comes of it."""

from array import array
from itertools import compress

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.published import Published
from kvpact.protocol.messages import PENDING, Reach


def peek(published: Published, blocks: list[bytes], held: bytes) -> Reach:
    """As `Published.walk`, but it says only what leads a walk to blocks."""
    numbers = list(compress(range(1, len(held) + 1), held.replace(PENDING, b"\0")))
    found, stamps = [blocks[n - 1] for n in numbers], array("Q", bytes(8 * len(numbers)))
    reach = Reach(0, held, marks=published.marks.peek(blocks))
    for at, segment, start, stop in published.stretches(found):
        stamps[at : at + stop - start] = segment.stamps[start:stop]
        reach.restored |= published.policy.is_restored(segment)
        if stop == len(segment.stamps) and segment.branches and segment.branches.is_fork:
            reach.forks.append(numbers[at + stop - start - 1])
    for at, write in published.only_on_disk(found, None, SHOW_ALL) if 0 in stamps else ():
        stamps[at], branches = write.stamp, published.absent.by_block.get(found[at])
        reach.on_disk = reach.restored = True
        if write.is_fork or (branches and branches.is_fork):
            reach.forks.append(numbers[at])
    reach.forks.sort()
    reach.stamps = stamps.tobytes()
    return reach
