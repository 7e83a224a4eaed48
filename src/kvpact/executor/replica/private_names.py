"""Passes the ranks' tokens around, and tells the scheduler which private name they make.

`client/generations.py` has the rule. A name that is out of date here costs a failed operation and
nothing else, since a verdict needs the same generation in every vote.
"""

import logging
from collections.abc import Callable, Sequence

from msgspec import Struct, msgpack

from kvpact.executor.replica.switch_counts import behind
from kvpact.ipc.records import PrivateName, Token
from kvpact.timing import SUSPECT_S

RETELL_S = SUSPECT_S / 2
SILENT_S = 3 * SUSPECT_S

log = logging.getLogger(__name__)


class TokenNews(Struct, array_like=True, tag=31):
    token: Token
    seen: bytes | None  # the receiver's token, as far as the sender knows it
    first_met: tuple[int, ...] = ()  # every rank's opening, as the sender first saw them


class PrivateNames:
    def __init__(
        self,
        rank: int,
        size: int,
        send: Callable[[Sequence[int], TokenNews], None],
        publish: Callable[[bytes], None],
    ) -> None:
        self.token = Token()
        self._rank = rank
        self._size = size
        self._send = send
        self._publish = publish
        self._news: dict[int, TokenNews] = {}  # each linked peer's last
        self._first_met: tuple[int, ...] = ()
        self._published: PrivateName | None = None
        self._retell_s = 0.0
        self._named_s = 0.0  # when this rank last had a given name

    def own_changed(self, token: Token) -> None:
        if token.astray and not self.token.astray:
            log.warning(
                "a peer has switched more often, so work is refused until all ranks hold the same "
                "weights and this one calls switch_generation(None, same_weights=True)"
            )
        if token != self.token:
            self.token = token
            self._update()
            for peer in range(self._size):
                self.tell(peer)

    def tick(self, now: float) -> float | None:
        """Tokens use links that carry nothing else, and that TCP would retry ever more slowly after
        a cut. So they are told again and again. Returns since when no link should be silent."""
        if not self.token.own:
            self._named_s = now
        elif now >= self._retell_s:
            self._retell_s = now + RETELL_S
            for peer in self._news:
                self.tell(peer)
            if now - self._named_s > SILENT_S and all(n.token.own for n in self._news.values()):
                return now - SILENT_S
        return None

    def tell(self, peer: int) -> None:
        news = self._news.get(peer)
        self._send(
            (peer,), TokenNews(self.token, news.token.own if news else None, self._first_met)
        )

    def receive(self, peer: int, news: TokenNews) -> None:
        last, self._news[peer] = self._news.get(peer), news
        self._update()  # first, so that a rank whose switch has returned finds its peers ready
        if last is None or last.token.own != news.token.own:
            self.tell(peer)

    def link_down(self, peer: int) -> None:
        self._news.pop(peer, None)
        self._update()

    def _update(self) -> None:
        own, name = self.token.own, PrivateName(self.token.own)
        for token in [news.token for news in self._news.values()]:
            if token.visit > name.visits.get(token.visited, 0):
                name.visits[token.visited] = token.visit
        if len(self._news) == self._size - 1:
            ranks = [
                self._news[r].token if r != self._rank else self.token for r in range(self._size)
            ]
            if not self._first_met and all(token.count.opening for token in ranks):
                self._first_met = tuple(token.count.opening for token in ranks)
            if own and all(news.seen == own for news in self._news.values()):
                self._add_up(name, ranks)
        spent = self._rank in name.awaited and not (name.uneven or name.astray)
        if spent and self._published and not self._published.known:
            log.warning(
                "a rank has restarted, so the private generation is over: work is refused until "
                "this rank calls switch_generation(None)"
            )
        if name != self._published:
            self._published = name
            self._publish(msgpack.encode(name))

    def _add_up(self, name: PrivateName, ranks: list[Token]) -> None:
        name.known = True
        tokens = tuple(token.own for token in ranks)
        spent = {t for token in ranks if token.spent != tokens for t in token.spent}
        name.astray = tuple(rank for rank, token in enumerate(ranks) if token.astray)
        awaited = {rank for rank, token in enumerate(tokens) if not token or token in spent}
        if all(token.spent != tokens for token in ranks):
            met = [self._first_met, *(news.first_met for news in self._news.values())]
            caught_up = behind(ranks, [openings for openings in met if len(openings) == self._size])
            name.caught_up, name.uneven = caught_up.get(self._rank), bool(caught_up and not awaited)
            awaited = awaited or set(caught_up)
        name.awaited = tuple(sorted(awaited.union(name.astray)))
        if not name.awaited:
            name.tokens, name.vouched = tokens, any(token.vouched for token in ranks)
            name.level = tuple((token.count.opening, token.count.switches) for token in ranks)
