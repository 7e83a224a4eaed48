"""The racks of a fixed list, which its executors keep in the store's log.

All executors must form the same groups, also one that starts while a rack is dead. A node knows
only its own rack, and says so when a link opens. So the first executor that has heard every node
name a rack writes them all into the log. From then on, one that hears a node name another writes
that, with the next version. It does so only as the link opens, so no two executors can argue.

The log keeps every version, and so a walk can ask wherever an earlier one has put a run.
"""

import struct
from array import array
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import groupby
from operator import itemgetter

from kvpact.keys.chains import Groups
from kvpact.keys.identity import digest
from kvpact.protocol.revocations import ENTRY, RACK, Log

_SUBJECT = struct.Struct("<I12s")  # a node's position in the list, and its rack's id
_NO_RACK = bytes(12)


def _rack_id(name: str) -> bytes:
    return digest("rack", name, size=len(_NO_RACK)) if name else _NO_RACK


class ListedRacks:
    def __init__(
        self,
        nodes: Sequence[str],
        plain: Groups,
        heard: Mapping[str, str],
        log: Log,
        write: Callable[[list[bytes]], None],
        greet: Callable[[Iterable[str]], None],
    ) -> None:
        """`plain` is how the nodes form groups without racks. `heard` always has the racks that
        their greetings have named, by address."""
        self._heard = heard
        self._nodes, self._log, self._write, self._greet = nodes, log, write, greet
        self._positions = {node: position for position, node in enumerate(nodes)}
        self._history: tuple[Groups, ...] = (plain,)
        self._read = self._horizon_s = 0  # entries of the log, and its horizon at that time
        self._changes: list[tuple[int, int, bytes]] = []  # each a version, a position and a rack
        self._latest = [_NO_RACK] * len(nodes)
        self._has_greeted_all = False

    @property
    def history(self) -> tuple[Groups, ...]:
        """Each way in which the nodes have formed groups. The present one is last."""
        if self._read < len(self._log.entries) or self._horizon_s < self._log.horizon_s:
            self._read_log()
        return self._history

    def linked(self, node: str) -> None:
        """A link has opened, and that node's log has been read."""
        self._read_log()
        heard = self._heard
        if self._changes:
            is_news = _rack_id(heard.get(node, "")) != self._latest[self._positions[node]]
            self._enter([node] if is_news else [], self._changes[-1][0] + 1)
        elif len(heard) == len(self._nodes):
            self._enter(self._nodes, 1)
        elif heard and not self._has_greeted_all:
            self._has_greeted_all = True
            self._greet(self._nodes)

    def _enter(self, nodes: Sequence[str], version: int) -> None:
        heard = self._heard
        subjects = [_SUBJECT.pack(self._positions[n], _rack_id(heard.get(n, ""))) for n in nodes]
        self._write([ENTRY.pack(RACK, subject, version % (1 << 64)) for subject in subjects])

    def _read_log(self) -> None:
        if self._horizon_s < self._log.horizon_s:
            self._read, self._horizon_s, self._changes = 0, self._log.horizon_s, []
        new, self._read = self._log.entries[self._read :], len(self._log.entries)
        found = [(v, *_SUBJECT.unpack(s)) for kind, s, v in map(ENTRY.unpack, new) if kind == RACK]
        if found := [change for change in found if change[1] < len(self._nodes)]:
            self._changes = sorted(self._changes + found)
            self._replay()

    def _replay(self) -> None:
        """Racks count only while every node has one. Otherwise a store that gains them, one node
        after another, would form its groups in as many ways as it has nodes."""
        plain, self._latest = self._history[0], [_NO_RACK] * len(self._nodes)
        history = [plain]
        for _, changes in groupby(self._changes, itemgetter(0)):
            for _, position, rack in changes:
                self._latest[position] = rack
            history.append(plain if _NO_RACK in self._latest else in_racks(plain, self._latest))
        self._history = tuple(history)


def in_racks(plain: Groups, racks: Sequence[object]) -> Groups:
    """`racks` has that of each entry."""
    numbers = {rack: number for number, rack in enumerate(dict.fromkeys(racks))}
    packed = array("H", map(numbers.__getitem__, racks)).tobytes()
    return Groups(plain.entries, plain.width, packed) if len(numbers) > 1 else plain
