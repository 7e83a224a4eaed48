"""The drives that a node has had. Pure: no I/O and no clock.

One that is left out of the node's flags keeps its bytes, so no erasure is complete until it is back
or the operator has given up on it.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from msgspec import DecodeError, json

from kvpact.node.volume.sites import Spot


class Drive(NamedTuple):
    id: str  # random, and kept in its folder, which may get another path
    spot: Spot
    is_new: bool  # its folder had no id


class KnownDrives:
    def __init__(self) -> None:
        self._spots: dict[str, Spot] = {}  # by id
        self._present: set[str] = set()
        self._save: Callable[[bytes], object]

    def keep(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        """Before it meets any."""
        with suppress(DecodeError, ValueError):
            self._spots = json.decode(saved, type=dict[str, Spot])
        self._save = save

    @property
    def left_out(self) -> tuple[str, ...]:
        """Their last paths. Until a drive has opened, it is among them."""
        return tuple(spot.path for id_, spot in self._spots.items() if id_ not in self._present)

    def meet(self, drive: Drive) -> None:
        """An empty folder in a drive's place is the operator's way to replace that drive."""
        self._present.add(drive.id)
        kept = {
            id_: spot
            for id_, spot in self._spots.items()
            if not (drive.is_new and spot.path == drive.spot.path) or drive.spot.is_beneath(spot)
        }
        self._note(kept | {drive.id: drive.spot})

    def give_up(self) -> None:
        self._note({id_: spot for id_, spot in self._spots.items() if id_ in self._present})

    def _note(self, spots: dict[str, Spot]) -> None:
        if spots != self._spots:
            self._spots = spots
            self._save(json.encode(spots))
