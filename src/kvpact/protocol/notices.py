"""How a fixed list's log tells of the bans that its nodes got under other lists. Pure.

Such a *foreign* ban may be this store's own, from a time when its list was another, or that of a
store which borrowed a node. The nodes cannot tell. In the first case its blocks must miss, and in
the second they must not be destroyed. So the ban itself never enters this log. A *notice* of it
does, which only hides them. Being an entry, a notice is saved and passed on like any other, by
release 0.11 too.

The notices of one other list stand until no node of this list has that list's log any more. Each
node that has it says so in a *witness* entry, and an emptied node takes back its predecessor's.
So the log grows by the number of bans plus the number of nodes, and not by their product.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from kvpact.protocol.revocations import BANS as BANS
from kvpact.protocol.revocations import ENTRY, ERA, Log

WITNESS = 50
NOTICE = 50  # plus the ban's kind. The subject is the ban's, and the number names its list
NOBODY = 0

_KINDS = frozenset({WITNESS, *(NOTICE + kind for kind in BANS)})
_WITNESS = struct.Struct("<QQQII")  # the kind, the other list, the node, its position, a version
_MAX_VERSION = (1 << 32) - 1


class Witness(NamedTuple):
    """What is known of one position in the list. The highest holds."""

    version: int = 0
    node: int = NOBODY  # that has the other list's log


def short(full_id: bytes) -> int:
    """A store's or a node's id, as these entries have it."""
    return int.from_bytes(full_id[:8], "little") or 1


def urgent_among(entries: list[bytes]) -> list[bytes]:
    """Notices and witness entries, and the eras that come with them. A caller must see these before
    its first read, however slow a disk is. One that is lost is only made again."""
    if _KINDS.isdisjoint(entry[0] for entry in entries):
        return []
    return [entry for entry in entries if entry[0] in _KINDS or entry[0] == ERA]


def has_witness(entries: Iterable[bytes]) -> bool:
    return any(entry[0] == WITNESS for entry in entries)


def notice(source: int, ban: bytes) -> bytes:
    kind, subject, _ = ENTRY.unpack(ban)
    return ENTRY.pack(NOTICE + kind, subject, source)


def witness(source: int, position: int, node: int, replaces: Witness) -> bytes:
    return _WITNESS.pack(WITNESS, source, node, position, min(replaces.version + 1, _MAX_VERSION))


class Notices:
    """Those of one log. A *source* is another list."""

    def __init__(self, entries: Iterable[bytes]) -> None:
        self.witnesses: dict[int, dict[int, Witness]] = {}  # by source, and then by position
        self.bans: dict[int, Log] = {}  # by source, like the next
        self.standing: dict[int, Log] = {}
        self.add(entries)

    def add(self, entries: Iterable[bytes]) -> set[int]:
        """Of any kinds. Returns the positions that they speak of."""
        bans, positions = defaultdict[int, list[bytes]](list), set()
        for entry in [entry for entry in entries if entry[0] in _KINDS]:
            kind, subject, number = ENTRY.unpack(entry)
            if kind == WITNESS:
                _, source, node, position, version = _WITNESS.unpack(entry)
                said = max(Witness(version, node), self.witness_at(source, position))
                self.witnesses.setdefault(source, {})[position] = said
                positions.add(position)
            else:
                bans[number].append(ENTRY.pack(kind - NOTICE, subject, 0))
        for source, more in bans.items():
            self.bans.setdefault(source, Log()).merge(more)
        if bans or positions:
            self.standing = {s: each for s, each in self.bans.items() if self._stand(s)}
        return positions

    def witness_at(self, source: int, position: int) -> Witness:
        return self.witnesses.get(source, {}).get(position, Witness())

    def positions_with(self, source: int) -> list[int]:
        return [at for at, each in self.witnesses.get(source, {}).items() if each.node != NOBODY]

    def _stand(self, source: int) -> bool:
        """Until it is known that no node has that log, and so before any witness has come."""
        return source not in self.witnesses or bool(self.positions_with(source))
