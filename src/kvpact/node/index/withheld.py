"""The segments that may have expired unknown to the node. Pure: no I/O and no clock.

They keep their room and their pins, but are not listed by their ids. So nothing serves, copies or
saves them, and their blocks can be stored anew. `serve/withholding.py` decides which they are.
"""

from collections.abc import Iterable

from kvpact.node.memory.segment import Segment
from kvpact.protocol.debts import NAME_BYTES


class Withheld:
    def __init__(self) -> None:
        self.returns = 0  # segments that have been listed again
        self._by_name: dict[bytes, dict[tuple[bytes, int], Segment]] = {}  # then by id and stamp

    def __bool__(self) -> bool:
        return bool(self._by_name)

    def __contains__(self, segment: Segment) -> bool:
        return bool(self._by_name) and self.get((segment.first_id, segment.stamps[0])) is not None

    def get(self, write: tuple[bytes, int]) -> Segment | None:
        return self._by_name.get(write[0][-NAME_BYTES:], {}).get(write)

    def named(self, names: Iterable[bytes]) -> list[tuple[bytes, Segment]]:
        """The id of each write, with its segment."""
        found = filter(None, map(self._by_name.get, names)) if self._by_name else ()
        return [(block, segment) for same in found for (block, _), segment in same.items()]

    def segments(self) -> list[Segment]:
        return list({each: None for same in self._by_name.values() for each in same.values()})

    def add(self, segment: Segment) -> None:
        for write in segment.writes:
            self._by_name.setdefault(write[0][-NAME_BYTES:], {})[write] = segment

    def remove(self, segment: Segment) -> None:
        for write in segment.writes:
            del self._by_name[name := write[0][-NAME_BYTES:]][write]
            if not self._by_name[name]:
                del self._by_name[name]
