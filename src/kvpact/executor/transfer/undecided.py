"""Aborts an offload that every rank has reported `undecided`.

Its verdict is lost, and without one its complete writes take up room and hold up rivals. But they
may be dropped only if nobody can have heard `stored`. Each rank's table outlives its executors, and
says what that rank has reported. So the ranks compare their tables.
"""

from collections.abc import Callable, Sequence

from msgspec import Struct

from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.protocol import codes
from kvpact.timing import COURIER_S


class Undecided(Struct, array_like=True, gc=False, tag=35):
    """The tags of offloads that the sender's rank will never report in any other way."""

    tags: list[bytes]


class Comparison:
    def __init__(
        self,
        rank: int,
        size: int,
        verdicts: Verdicts,
        send: Callable[[Sequence[int], Undecided], None],
    ) -> None:
        self._verdicts = verdicts
        verdicts.abstainer = rank, size
        self._send = send
        self._heard = {peer: frozenset[bytes]() for peer in range(size) if peer != rank}
        self._told: list[bytes] = []

    def link_up(self, peer: int) -> None:
        if self._told:
            self._send((peer,), Undecided(self._told))

    def receive(self, peer: int, news: Undecided) -> None:
        self._heard[peer] = frozenset(news.tags)

    def tick(self, now: float) -> None:
        if (own := list(self._verdicts.undecided)) != self._told:
            if not set(own).issubset(self._told):
                self._send(list(self._heard), Undecided(own))
            self._told = own
        for tag in own:
            if all(tag in tags for tags in self._heard.values()):
                self._verdicts.end_undecided(tag, codes.whole(codes.REPLICA_INCOMPLETE))
            elif now - self._verdicts.undecided[tag] > COURIER_S:  # some rank has lost its table
                self._verdicts.end_undecided(tag, None)
