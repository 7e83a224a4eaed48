"""Refuses a plain link that a stranger could tamper with. `net/exposure.py` has the rule."""

from typing import TypeVar, cast

from kvpact.cluster.etcd.client import Client, EtcdError, Request
from kvpact.cluster.etcd.location import Location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import LOG_PAGES
from kvpact.cluster.map.storemap import unpack_map
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.net.exposure import EXPOSED, is_exposed
from kvpact.protocol.revocations import level_after, split_entries
from kvpact.protocol.version import NAMES_LEVEL

R = TypeVar("R")


class GuardedClient(Client):
    def __init__(self, location: Location, secret: bytes) -> None:
        super().__init__(location)
        self._name, self._secret = location.name, secret
        self.is_spared = False  # it has had such a link, to a store of an earlier release

    def call(self, path: str, request: Request, reply: type[R]) -> R:
        if not self.is_spared and self._is_exposed():
            if not _is_of_earlier_release(Etcd(cast("Client", super()), self._name)):
                self.move_on()  # a member that is cut off may lack the map
                raise EtcdError(f"etcd: {EXPOSED}")
            self.is_spared = True
        return super().call(path, request, reply)

    def _is_exposed(self) -> bool:
        with self._member():
            return is_exposed(self._connected(CALL_TIMEOUT_S).sock, self._secret)


def _is_of_earlier_release(etcd: Etcd) -> bool:
    try:
        if unpack_map(etcd.recent_map()).first_level >= NAMES_LEVEL:
            return False
        pages = [page for _, page in etcd.scan(LOG_PAGES)]
        return level_after(split_entries(b"".join(pages))) < NAMES_LEVEL
    except ValueError:  # it has no map
        return False
