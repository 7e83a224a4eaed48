"""Whether etcd's log is whole, as `protocol/vouching.py` means that.

A ban succeeds only once etcd has it, and etcd goes back only if all its members are started anew.
So a node whose log is whole, and equal to etcd's, writes a *seal* there that names the process of
one member. For as long as that process runs, etcd's log is whole.
"""

from collections.abc import Callable

from msgspec import json

from kvpact.cluster.etcd.log import EMPTY_SUM
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import LOG_HEAD, Change, Entries

SEALS = "seal/"  # by the member's id
# Seals name its revision, so those that are copied back into a running etcd do not count.
SEALED = "sealed"

Process = tuple[str, str]
"""The id of a member of etcd, and when it started."""


class EtcdSeal:
    def __init__(self, etcd: Etcd, ask_process: Callable[[], Process]) -> None:
        """`ask_process` is about the member that answers. All calls may raise EtcdError."""
        self._etcd, self._ask_process = etcd, ask_process

    def write(self, origin: int, whole_sum: Callable[[], bytes | None]) -> bool:
        """Whether etcd has it now. `origin` is the map's. `whole_sum` is called once the process
        is known, and gives the sum of the node's log if that is whole."""
        process, log_sum = self._ask_process(), whole_sum()
        if log_sum is None or (found := self._read_if_equal(log_sum)) is None:
            return False
        if SEALED not in found:
            self._etcd.commit(Change({SEALED: 0}, {SEALED: b"1"}))
            return False
        key, seal = SEALS + process[0], _seal(process, origin, found)
        expect = {each: found.get(each, (b"", 0))[1] for each in (LOG_HEAD, SEALED)}
        return found.get(key, (b"",))[0] == seal or self._etcd.commit(Change(expect, {key: seal}))

    def vouches_for(self, origin: int, log_sum: bytes) -> bool:
        """A log that had this sum before the call."""
        if SEALED not in (self._read_if_equal(log_sum) or ()):  # which costs etcd far less
            return False
        # On both sides of the reading, since the client may leave a slow member at any call.
        process, found = self._ask_process(), self._read_if_equal(log_sum)
        if not found or SEALED not in found or process != self._ask_process():
            return False
        return found.get(SEALS + process[0], (b"",))[0] == _seal(process, origin, found)

    def _read_if_equal(self, log_sum: bytes) -> Entries | None:
        found = self._etcd.get(LOG_HEAD, SEALED, SEALS, exact=True)
        return found if found.get(LOG_HEAD, (EMPTY_SUM,))[0] == log_sum else None


def _seal(process: Process, origin: int, found: Entries) -> bytes:
    return json.encode((process[1], origin, found[SEALED][1]))
