"""What a node keeps for its next process, apart from its blocks."""

from collections.abc import Mapping
from typing import Protocol

from kvpact.keys.identity import ID_BYTES
from kvpact.node.index.staging import Abstentions
from kvpact.protocol.horizons import horizon_of, needed

NO_ID = bytes(ID_BYTES)  # in the folders of a node that only guesses its id; see `disk/mounts.py`


class Volume(Protocol):
    @property
    def id(self) -> bytes: ...

    @property
    def logs(self) -> Mapping[bytes, list[bytes]]:
        """Entries, by the id of their store. The node reads them once, when it starts."""

    @property
    def abstentions(self) -> Abstentions: ...

    def append_log(self, store_id: bytes, entries: list[bytes]) -> None:
        """Raises OSError unless they are kept."""

    def save_abstentions(self, abstentions: Abstentions) -> None: ...
    def date_files(self) -> None: ...


def earlier_guess(note: bytes) -> bytes:
    return note if len(note) == ID_BYTES else b""


def only_id(ids: Mapping[str, bytes]) -> bytes:
    """The node's, given those of its folders. Nothing if none has one."""
    if len(set(ids.values())) > 1:
        each = ", ".join(f"{folder} to node {node_id.hex()}" for folder, node_id in ids.items())
        raise ValueError(
            f"these folders belong to different nodes: {each}; give each to its own node, or "
            "remove its kvpact.* files"
        )
    return next(iter(ids.values()), b"")


class NoVolume:
    """Keeps it all in memory."""

    def __init__(self, node_id: bytes) -> None:
        self.id = node_id
        self.logs: dict[bytes, list[bytes]] = {}
        self.abstentions: Abstentions = []

    def append_log(self, store_id: bytes, entries: list[bytes]) -> None:
        self.logs.setdefault(store_id, []).extend(entries)
        if horizon_of(entries):
            self.logs[store_id] = needed(self.logs[store_id])

    def save_abstentions(self, abstentions: Abstentions) -> None:
        self.abstentions = abstentions

    def date_files(self) -> None:
        """It has none."""
