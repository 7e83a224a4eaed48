"""Where else the lanes of this node lie, as those of a shared prompt do. Pure.

Matches give keys for either home, and a key does not name the other. So the node names it to
whoever retains a block here. `fork_points.py` keeps these *twins* among its heads.
"""

from collections.abc import Iterable
from itertools import islice

from kvpact.keys.identity import ID_BYTES
from kvpact.protocol.relays import MAX_FORKS

_PLACE_BYTES = 4


def names_twins(head: bytes) -> bool:
    return head[_PLACE_BYTES:ID_BYTES] == head[ID_BYTES + _PLACE_BYTES :]


class Twins:
    def __init__(self) -> None:
        self._by_place: dict[int, set[bytes]] = {}

    def add(self, head: bytes) -> None:
        if names_twins(head):
            self._by_place.setdefault(_place(head), set()).add(head)

    def discard(self, head: bytes) -> None:
        if own := self._by_place.get(place := _place(head)):
            own.discard(head)
            if not own:
                del self._by_place[place]

    def of(self, blocks: Iterable[bytes]) -> tuple[tuple[int, int], ...]:
        """As `Answer.twins`."""
        places = self._by_place.keys() & set(map(_place, blocks))
        pairs = {(at, _place(head[ID_BYTES:])) for at in places for head in self._by_place[at]}
        return tuple(islice(sorted(pairs), MAX_FORKS))


def _place(block: bytes) -> int:
    return int.from_bytes(block[:_PLACE_BYTES], "little")
