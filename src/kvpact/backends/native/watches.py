"""What one link knows of the blocks at some places. See `node/serve/inventories.py`."""

from array import array
from collections.abc import Callable
from math import inf

from kvpact.net.links import ProtocolError
from kvpact.protocol.messages import SUCCESSOR_BYTES, Inventory, Watch
from kvpact.timing import SWEEP_S

MAX_PLACES = 1024


class Watches:
    def __init__(self, tell: Callable[[Watch], None]) -> None:
        self._tell = tell
        self._names: dict[int, set[int]] = {}  # by place
        self._ask_s: dict[int, float] = {}  # when each place may be asked for again

    def may_hold(self, place: int, name: bytes, now: float) -> bool:
        """True too while the place is not watched, which it soon will be."""
        if (names := self._names.get(place)) is not None:
            return int.from_bytes(name[:SUCCESSOR_BYTES], "little") in names
        if now >= self._ask_s.get(place, -inf):
            self._ask_s = {other: at_s for other, at_s in self._ask_s.items() if at_s > now}
            if len(self._ask_s) < MAX_PLACES:
                self._ask_s[place] = inf
                self._tell(Watch(place))
        return True

    def hear(self, inventory: Inventory, now: float) -> None:
        if self._ask_s.get(inventory.place) != inf or len(inventory.names or b"") % SUCCESSOR_BYTES:
            raise ProtocolError("an answer that does not match its request")
        if inventory.names is None:
            self._names.pop(inventory.place, None)
            self._ask_s[inventory.place] = now + SWEEP_S
        else:
            self._names.setdefault(inventory.place, set()).update(array("I", inventory.names))
