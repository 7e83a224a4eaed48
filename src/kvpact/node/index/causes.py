"""Why a node lacks some blocks, as far as it knows. Pure: no I/O and no clock."""

from itertools import compress
from operator import not_

from kvpact.node.index.hiding import WITHHELD, Hiding
from kvpact.node.index.index import Index
from kvpact.protocol import codes, details

_HIDDEN_AS = {codes.ABSENT: details.EXPIRED, codes.RETIRED: details.REVOKED, WITHHELD: details.LOST}


def causes_of(
    index: Index,
    blocks: list[bytes],
    held: bytes,
    any_written: bool,
    hiding: Hiding | None,
) -> bytes:
    """As `Reach.causes`, for blocks that have just been looked for. `held` has a zero for each that
    was missing. `any_written` is False if no offload is writing any of them."""
    published = index.published
    causes = bytearray(published.departures.of(b"".join(blocks)))
    if (below := published.below) and below.holds_any(list(compress(blocks, map(not_, held)))):
        for at in compress(range(len(blocks)), map(not_, held)):
            for write in below.all_writes(blocks[at : at + 1]):
                # With no ban, its drive cannot read it now, or another write was wanted.
                cause = published.lifetimes.cause(write, write.stamp)
                causes[at] = cause or causes[at] or details.LOST
    for at, block in enumerate(blocks) if hiding and hiding.hidden else ():
        if not held[at] and hiding and (code := hiding.hidden.get(block)):
            causes[at] = _HIDDEN_AS.get(code, details.NEVER_STORED)
    for at in compress(range(len(blocks)), index.are_coming(blocks)) if any_written else ():
        causes[at] = details.IN_FLIGHT
    return bytes(causes.rstrip(b"\0"))
