"""A member's log and promises, kept where its successor finds them.

Each is saved before it is acted on or sent. A successor thus knows all that any peer has heard from
this member, and can seal the epoch in its place.
"""

from collections import deque
from typing import Protocol

from msgspec import msgpack

from kvpact.agreement.messages import (
    NO_BALLOT,
    Accept,
    Ballot,
    Entry,
    Forgotten,
    Plain,
    Roster,
    Sealed,
    Tail,
    Ticket,
)
from kvpact.keys.identity import ID_BYTES

MAX_UNUSED = 64  # a crash, or a rank that comes or goes, adds one
# Every other key is the end of a stretch of the log.
_STATE, _UNUSED = b"\xff" * ID_BYTES, b"\xfe" * ID_BYTES

_encode = msgpack.Encoder().encode


class Memory(Protocol):
    """A dictionary that outlives the process. Each change is made whole or not at all."""

    entries: dict[bytes, bytes]

    def put(self, key: bytes, value: bytes) -> None: ...
    def remove(self, key: bytes) -> None: ...


class State(Plain):
    roster: Roster
    member: int  # this one's number in it
    seats: list[bytes]  # of its ranks
    promised: Ballot = NO_BALLOT
    accepted: Accept | None = None
    ending: Sealed | Forgotten | None = None


class Saved:
    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self._ends = deque(sorted(int.from_bytes(key) for key in memory.entries if key < _UNUSED))

    def state(self) -> State | None:
        data = self._memory.entries.get(_STATE)
        return msgpack.decode(data, type=State) if data else None

    def unused(self) -> tuple[Ticket, ...]:
        """As in `Status`."""
        data = self._memory.entries.get(_UNUSED)
        return msgpack.decode(data, type=tuple[Ticket, ...]) if data else ()

    def put_unused(self, tickets: tuple[Ticket, ...]) -> None:
        self._memory.put(_UNUSED, _encode(tickets[-MAX_UNUSED:]))

    def tail(self) -> Tail:
        entries = []
        for end in self._ends:
            entries += msgpack.decode(self._memory.entries[_key(end)], type=list[Entry])
        return Tail(self._ends[-1] - len(entries) if entries else 0, entries)

    def clear(self) -> None:
        self._memory.remove(_STATE)
        while self._ends:
            self._memory.remove(_key(self._ends.pop()))

    def put(self, state: State) -> None:
        self._memory.put(_STATE, _encode(state))

    def extend(self, entries: list[Entry], end: int) -> None:
        self._memory.put(_key(end), _encode(entries))
        self._ends.append(end)

    def trim(self, stable: int) -> None:
        """The last stretch stays, since it says where the log ends."""
        while len(self._ends) > 1 and self._ends[0] <= stable:
            self._memory.remove(_key(self._ends.popleft()))


def _key(end: int) -> bytes:
    return end.to_bytes(ID_BYTES)
