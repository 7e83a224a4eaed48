"""What one link knows of the blocks at some places. See `node/serve/inventories.py`."""

from collections.abc import Callable
from math import inf

from kvpact.net.links import ProtocolError
from kvpact.protocol.messages import SUCCESSOR_BYTES, Inventory, Watch
from kvpact.timing import SWEEP_S

MAX_PLACES = 1024


class Watches:
    def __init__(self, tell: Callable[[Watch], None]) -> None:
        self._tell = tell
        self._known: dict[int, tuple[set[bytes], set[bytes]]] = {}  # by place: names and forks
        self._ask_s: dict[int, float] = {}  # when each place may be asked for again

    def forks_without(self, place: int, names: set[bytes], now: float) -> set[bytes] | None:
        """None too while the place is not watched, which it soon will be."""
        if known := self._known.get(place):
            return known[1] if names.isdisjoint(known[0]) else None
        if now >= self._ask_s.get(place, -inf):
            self._ask_s = {other: at_s for other, at_s in self._ask_s.items() if at_s > now}
            if len(self._ask_s) < MAX_PLACES:
                self._ask_s[place] = inf
                self._tell(Watch(place))
        return None

    def hear(self, inventory: Inventory, now: float) -> None:
        if self._ask_s.get(inventory.place) != inf:
            raise ProtocolError("an answer that does not match its request")
        if inventory.names is None:
            self._known.pop(inventory.place, None)
            self._ask_s[inventory.place] = now + SWEEP_S
        else:
            names, forks = self._known.setdefault(inventory.place, (set(), set()))
            names.update(_split(inventory.names))
            forks.update(_split(inventory.forks))


def _split(packed: bytes) -> list[bytes]:
    if len(packed) % SUCCESSOR_BYTES:
        raise ProtocolError("an inventory with a part of a name")
    return [packed[at : at + SUCCESSOR_BYTES] for at in range(0, len(packed), SUCCESSOR_BYTES)]
