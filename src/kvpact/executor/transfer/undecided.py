"""Aborts an offload that every rank has reported `undecided`.

Its verdict is lost, and without one its complete writes take up room and hold up rivals. But they
may be dropped only if nobody can have heard `stored`. Each executor's table outlives it, and
says what its ranks have reported. So the executors compare their tables.
"""

from collections.abc import Callable, Sequence

from msgspec import Struct

from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.protocol import codes
from kvpact.timing import COURIER_S


class Undecided(Struct, array_like=True, gc=False, tag=35):
    """By an offload's tag, the ranks that will never report it in any other way."""

    ranks: dict[bytes, tuple[int, ...]]


class Comparison:
    def __init__(
        self,
        size: int,
        verdicts: Verdicts,
        send: Callable[[Sequence[int], Undecided], None],
    ) -> None:
        self._verdicts = verdicts
        self._send = send
        self._ranks = range(size)
        self._heard: dict[int, Undecided] = {}  # each peer's latest
        self._told: list[bytes] = []

    def link_up(self, peer: int) -> None:
        if self._told:
            self._send((peer,), self._news(self._told))

    def receive(self, peer: int, news: Undecided) -> None:
        self._heard[peer] = news

    def tick(self, now: float) -> None:
        if (own := list(self._verdicts.undecided)) != self._told:
            if not set(own).issubset(self._told):
                self._send(self._ranks, self._news(own))
            self._told = own
        for tag in own:
            heard = (news.ranks.get(tag, ()) for news in (self._news([tag]), *self._heard.values()))
            if not set(self._ranks).difference(*heard):
                self._verdicts.end_undecided(tag, codes.whole(codes.REPLICA_INCOMPLETE))
            elif now - self._verdicts.undecided[tag] > COURIER_S:  # some rank has lost its table
                self._verdicts.end_undecided(tag, None)

    def _news(self, tags: list[bytes]) -> Undecided:
        known = filter(self._verdicts.undecided.__contains__, tags)
        return Undecided({tag: self._verdicts.abstainers(tag) for tag in known})
