"""Keeps a node of a fixed list from serving writes that were replaced while it was away.

If an address leads to server A, then B, then A again, A has missed B's writes and cannot know it.
A fixed list has no arbiter, so the executors that met B are the witnesses. Each notes whom it met,
in memory that outlives its process, and tells the next two nodes of the list. Before it uses a new
link it consults its notes and those two nodes. If another server has answered at the address, it
says how long ago, and the node drops what it got before then. A restart loses nothing this way:
the earlier server last answered before the later one began. For that, an answer is dated by when
its request was sent, since a paused executor may read it long after its server has gone.
"""

import struct
from collections.abc import Sequence

NEIGHBOURS = 2

_NOTE = struct.Struct("8sd8sd")  # the last two servers, the latest first, and when each answered
_NOBODY = bytes(8)


class Notes:
    """Which servers this rank has met at each address."""

    def __init__(self, nodes: Sequence[str], memory: memoryview) -> None:
        self._nodes = nodes
        self._indexes = {node: index for index, node in enumerate(nodes)}
        self._memory = memory

    def neighbours(self, node: str) -> list[str]:
        nodes, index = self._nodes, self._indexes[node]
        steps = range(1, min(NEIGHBOURS + 1, len(nodes)))
        return [nodes[(index + step) % len(nodes)] for step in steps]

    def met(self, node: str, server: bytes, clock_s: float) -> float | None:
        """Note that the server answered then. Returns when another one last did."""
        offset = self._indexes[node] * _NOTE.size
        if offset + _NOTE.size > len(self._memory):  # past 2,048 nodes, only neighbours remember
            return None
        latest, latest_s, other, other_s = _NOTE.unpack_from(self._memory, offset)
        if latest != server[:8]:
            other, other_s = latest, latest_s
        _NOTE.pack_into(self._memory, offset, server, clock_s, other, other_s)
        return None if other == _NOBODY else float(other_s)
