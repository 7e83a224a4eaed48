"""The ranks and nodes that learn the store's map from this node.

A question is held until the map changes, so that they hear of it as soon as the node does. But
never for long, since the answer is also their sign that the node is alive.
"""

from collections.abc import Callable
from typing import Generic, TypeVar

from kvpact.cluster.map.storemap import MapId
from kvpact.node.serve.member import Asker
from kvpact.protocol.messages import MapNews
from kvpact.timing import NODE_SILENCE_S

Q = TypeVar("Q")


class Followers(Generic[Q]):
    def __init__(self, news: Callable[[Q], MapNews]) -> None:
        """`news` answers a question."""
        self._news = news
        self._told: dict[Asker, MapId] = {}  # the map that each was last told of
        self._held: dict[Asker, Q] = {}
        self._map_id, self._answer_s = MapId(), 0.0

    def ask(self, asker: Asker, question: Q) -> None:
        if self._told.get(asker) == self._map_id:
            self._held[asker] = question
        else:
            self._answer(asker, question)

    def forget(self, asker: Asker) -> None:
        self._told.pop(asker, None)
        self._held.pop(asker, None)

    def turn(self, map_id: MapId, now: float) -> None:
        if now >= self._answer_s or map_id != self._map_id:
            self._map_id, self._answer_s = map_id, now + NODE_SILENCE_S / 4
            while self._held:
                self._answer(*self._held.popitem())

    def _answer(self, asker: Asker, question: Q) -> None:
        self._told[asker] = self._map_id
        asker.send(self._news(question))
