"""What blocks take of a node beside their bytes in the arena."""

from math import ceil

from kvpact.node.memory.arena import footprint
from kvpact.node.memory.segment import Origin, Segment

# The node's own memory: what it takes to list blocks, and how much of it they may have.
BLOCK_COST_BYTES = 88  # its id, start, stamp and ledger entry, and its slot in the table
SUM_COST_BYTES = 8  # or a size, with its share of a footprint
SEGMENT_COST_BYTES = 1600
MEMORY_SHARE, EXTRA_MEMORY_BYTES = 0.08, 20 << 20  # of the capacity, and on top of that
GHOSTS_SHARE = 1 / 6  # of that memory, for remembering evicted blocks
# The ledger: the most that it takes for them, in records that are half empty, and its size.
BLOCK_LEDGER_BYTES, SUM_LEDGER_BYTES, SEGMENT_LEDGER_BYTES = 64, 16, 128
LEDGER_SHARE = 0.03  # of the capacity


def listing_bytes(blocks: int, sums: int, segments: int) -> int:
    return blocks * BLOCK_COST_BYTES + sums * SUM_COST_BYTES + segments * SEGMENT_COST_BYTES


def is_costly(segment: Segment, listing_share: float, saved: bool) -> bool:
    """Whether a node full of such segments would overfill its lists, or its ledger."""
    blocks, total_bytes = segment.count, segment.total_bytes
    sums = len(segment.sums) + len(segment.sizes)
    ledger_bytes = blocks * BLOCK_LEDGER_BYTES + sums * SUM_LEDGER_BYTES + SEGMENT_LEDGER_BYTES
    overfills_ledger = saved and ledger_bytes > total_bytes * LEDGER_SHARE
    return overfills_ledger or listing_bytes(blocks, sums, 1) > total_bytes * listing_share


def least_blocks(segment: Segment, listing_share: float) -> int:
    """How many of its blocks a segment needs so that a node full of such would not overfill its
    lists. More than it has, if no number will do."""
    sums = len(segment.sums) + len(segment.sizes)
    spare_bytes = segment.total_bytes * listing_share - listing_bytes(segment.count, sums, 0)
    if spare_bytes < SEGMENT_COST_BYTES:
        return segment.count + 1
    return ceil(SEGMENT_COST_BYTES * segment.count / spare_bytes)


def worst_cost_bytes(origin: Origin, capacity_bytes: int) -> int:
    """The share of a node that one such block can use up, in its arena or its lists, as bytes."""
    memory_bytes = (capacity_bytes * MEMORY_SHARE + EXTRA_MEMORY_BYTES) * (1 - GHOSTS_SHARE)
    listing_share = listing_bytes(1, 2 * origin.ranks, 1) / memory_bytes
    return max(footprint(origin.size), int(listing_share * capacity_bytes))
