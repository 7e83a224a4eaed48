"""Has the nodes make the copies that a match asks for. Nothing waits for them, and if one is not
made, a later match asks again."""

from array import array
from collections import defaultdict
from collections.abc import Sequence

from kvpact.backends.base import CopyMaker
from kvpact.executor.matching.placing import Copy
from kvpact.executor.transfer.nodes import Nodes
from kvpact.keys.chains import owner
from kvpact.protocol.messages import MAX_BATCH_BLOCKS


def order_copies(nodes: Nodes, copies: Sequence[Copy], names: Sequence[bytes]) -> list[Copy]:
    """Returns those that are left to the executors, since their nodes cannot make any. `names` are
    by position in the chain."""
    by_places, left = defaultdict[tuple[int, int], list[Copy]](list), list[Copy]()
    for copy in copies:
        by_places[copy.source, copy.target].append(copy)
    for (source, target), same in by_places.items():
        ends = [nodes.in_use.get(owner(nodes.backend.owners, place)) for place in (source, target)]
        giver, taker = ends
        if not (giver and giver.linked and taker and taker.linked):
            continue
        if not isinstance(giver.client, CopyMaker):
            left += same
            continue
        for start in range(0, len(same), MAX_BATCH_BLOCKS):
            some, place = same[start : start + MAX_BATCH_BLOCKS], source.to_bytes(4, "little")
            ids = b"".join([place + names[copy.position] for copy in some])
            stamps = array("Q", [copy.stamp for copy in some]).tobytes()
            giver.client.order_copy(ids, stamps, taker.address, target)
        nodes.written_to(giver.address)
    return sorted(left, key=lambda copy: copy.position)
