"""A machine's note of a cluster's members, for an executor that starts after its seeds left."""

from contextlib import suppress

from msgspec import MsgspecError, json

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.notes import cache_path, write_note
from kvpact.timing import NODE_SILENCE_S


class Members:
    """Its methods block."""

    def __init__(self, location: ValkeyLocation) -> None:
        self.path, self._location = cache_path("valkey-members", *location.seeds), location
        self._noted: dict[str, str] | None = None

    def note(self, topology: Topology) -> None:
        if topology.addresses != self._noted:
            with suppress(OSError):  # then it is tried again
                if topology.addresses != self._read():
                    write_note(self.path, topology.addresses)
                self._noted = topology.addresses

    def find(self) -> Topology | None:
        """None if a seed will do. A member counts only under its noted name, since its address may
        have gone to another cluster."""
        if not (noted := self._read()) or any(map(self._ask, self._location.seeds)):
            return None
        for name, address in noted.items():
            topology = None if address in self._location.seeds else self._ask(address)
            if topology and topology.myself == name:
                return topology.moved({name: address})
        return None

    def _ask(self, address: str) -> Topology | None:
        with (
            suppress(ServerError, ValueError),
            Server(self._location, address, NODE_SILENCE_S) as server,
        ):
            return topology if (topology := server.topology()).ranges else None
        return None

    def _read(self) -> dict[str, str]:
        try:
            return json.decode(self.path.read_bytes(), type=dict[str, str])
        except (OSError, MsgspecError, UnicodeDecodeError):
            return {}
