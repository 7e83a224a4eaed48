"""Passes the ranks' tokens around, and tells the scheduler which private name they make.

`client/generations.py` has the rule. A name that is out of date here costs a failed operation and
nothing else, since a verdict needs the same generation in every vote.
"""

import logging
from collections.abc import Callable, Sequence

from msgspec import Struct, msgpack

from kvpact.ipc.records import PrivateName, Token
from kvpact.timing import SUSPECT_S

RETELL_S = SUSPECT_S / 2
SILENT_S = 3 * SUSPECT_S

log = logging.getLogger(__name__)


class TokenNews(Struct, array_like=True, tag=31):
    token: Token
    seen: bytes | None  # the receiver's token, as far as the sender knows it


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
        self._published: PrivateName | None = None
        self._retell_s = 0.0
        self._named_s = 0.0  # when this rank last had a given name

    def own_changed(self, token: Token) -> None:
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
        self._send((peer,), TokenNews(self.token, news.token.own if news else None))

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
        if own and len(self._news) == self._size - 1:
            name.known = all(news.seen == own for news in self._news.values())
            ranks = [
                self._news[r].token if r != self._rank else self.token for r in range(self._size)
            ]
            tokens = tuple(token.own for token in ranks)
            spent = {t for token in ranks if token.spent != tokens for t in token.spent}
            if name.known:
                name.awaited = tuple(r for r, t in enumerate(tokens) if not t or t in spent)
                name.tokens = () if name.awaited else tokens
        if self._rank in name.awaited and self._published and not self._published.known:
            log.warning(
                "a rank has restarted, so the private generation is over: work is refused until "
                "this rank calls switch_generation(None)"
            )
        if name != self._published:
            self._published = name
            self._publish(msgpack.encode(name))
