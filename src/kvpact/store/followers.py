"""The executors that learn the store's map from this node.

A question is held until the map changes, so that they hear of it as soon as the node does. But
never for long, since the answer is also their sign that the node is alive and has its lease.
"""

from typing import Protocol

from msgspec import Struct

from kvpact.timing import NODE_SILENCE_S
from kvpact.wire.store_messages import MapNews


class Source(Protocol):
    @property
    def map_id(self) -> bytes: ...

    def news(self, known_map_id: bytes) -> MapNews: ...

    def hear(self, trail: bytes) -> None: ...


class Asker(Protocol):
    def send(self, message: Struct) -> None: ...


class Followers:
    def __init__(self, source: Source) -> None:
        self._source = source
        self._told: dict[Asker, bytes] = {}  # the map that each was last told of
        self._held: dict[Asker, bytes] = {}  # questions, by the map that the asker has
        self._map_id, self._answer_s = b"", 0.0

    def ask(self, asker: Asker, known_map_id: bytes, trail: bytes = b"") -> None:
        if trail:
            self._source.hear(trail)
        if self._told.get(asker) == self._source.map_id:
            self._held[asker] = known_map_id
        else:
            self._answer(asker, known_map_id)

    def forget(self, asker: Asker) -> None:
        self._told.pop(asker, None)
        self._held.pop(asker, None)

    def turn(self, now: float) -> None:
        if now >= self._answer_s or self._source.map_id != self._map_id:
            self._map_id, self._answer_s = self._source.map_id, now + NODE_SILENCE_S / 4
            while self._held:
                self._answer(*self._held.popitem())

    def _answer(self, asker: Asker, known_map_id: bytes) -> None:
        self._told[asker] = self._source.map_id
        asker.send(self._source.news(known_map_id))
