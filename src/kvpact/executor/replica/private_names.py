"""Passes the ranks' tokens around, and tells the scheduler which private name they make.

`client/generations.py` has the rule. A name that is out of date here costs a failed operation and
nothing else, since a verdict needs the same generation in every vote.
"""

import logging
from collections.abc import Callable, Sequence

from msgspec import Struct, msgpack, structs

from kvpact.executor.replica.levels import behind, joined_by, new_base
from kvpact.ipc.records import Level, Pledges, PrivateName, Token
from kvpact.timing import SUSPECT_S

RETELL_S = SUSPECT_S / 2
SILENT_S = 3 * SUSPECT_S

log = logging.getLogger(__name__)


class TokenNews(Struct, array_like=True, tag=31):
    token: Token
    seen: bytes | None  # the receiver's token, as far as the sender knows it
    joined: Pledges = ()  # as in `PrivateName`
    late: bool = False  # its pledge has met a rank that had a base without it, or was late
    newcomers: tuple[int, ...] = ()  # the openings that have come since it left a given name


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
        self._joined: Pledges = ()
        self._late_pledge: bytes | None = None
        self._openings: dict[int, int] = {}  # each peer's, when this rank last had a given name
        self._warned = False
        self._published: PrivateName | None = None
        self._retell_s = 0.0
        self._named_s = 0.0  # when this rank last had a given name

    @property
    def _is_late(self) -> bool:
        return self._late_pledge == self.token.level.pledge

    @property
    def _newcomers(self) -> tuple[int, ...]:
        openings = {peer: news.token.opening for peer, news in self._news.items()}
        return tuple(new for peer, new in openings.items() if new != self._openings.get(peer, new))

    def own_changed(self, token: Token) -> None:
        if token.level.base != self.token.level.base:  # a name may have come and gone unseen
            self._openings.clear()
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
            (peer,),
            TokenNews(
                self.token,
                news.token.own if news else None,
                self._joined,
                self._is_late,
                self._newcomers,
            ),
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
        for peer, token in [(peer, news.token) for peer, news in self._news.items()]:
            if token.opening and not (own and peer in self._openings):
                self._openings[peer] = token.opening
            if token.visit > name.visits.get(token.visited, 0):
                name.visits[token.visited] = token.visit
        news = [self._news.get(rank) for rank in range(self._size) if rank != self._rank]
        ranks = [each.token for each in news if each]
        ranks.insert(self._rank, self.token)
        levels = self._levels(ranks)
        if len(ranks) == self._size and own and all(each and each.seen == own for each in news):
            self._add_up(name, ranks, levels)
        name.joined = self._joined
        if name != self._published:
            self._published = name
            self._publish(msgpack.encode(name))

    def _levels(self, ranks: list[Token]) -> list[Level]:
        """With each pledge that has gone into a base, or does so now, replaced by that."""
        known = [self._joined, *(news.joined for news in self._news.values())]
        known += [token.level.base for token in ranks]
        levels = [token.level.joining(joined_by(token.level.pledge, known)) for token in ranks]
        # A rank that opens under a name which its peers have left may have missed their updates.
        newcomers = {*self._newcomers}.union(*(news.newcomers for news in self._news.values()))
        for at, token in enumerate(ranks):
            if token.opening in newcomers and len(levels[at].base) == 1:
                levels[at] = structs.replace(levels[at], base=())
        # Ranks that have restarted one after another did not open together.
        own, peer_is_late = self.token.level, any(news.late for news in self._news.values())
        has_base = own.base or joined_by(own.pledge, known)
        if not has_base and (peer_is_late or any(level.base for level in levels)):
            self._late_pledge = own.pledge
        may_join = len(ranks) == self._size and (not self._is_late or any(x.vouched for x in ranks))
        if may_join and (base := new_base(levels)):
            known, levels = [base], [level.joining(base) for level in levels]
        self._joined = joined_by(own.pledge, known) or self._joined
        return levels

    def _add_up(self, name: PrivateName, ranks: list[Token], levels: list[Level]) -> None:
        tokens = tuple(token.own for token in ranks)
        spent = {t for token in ranks if token.spent != tokens for t in token.spent}
        named, lagging = {rank for rank, token in enumerate(tokens) if not token}, behind(levels)
        stale = {rank for rank, token in enumerate(tokens) if token in spent}
        astray = {rank for rank, level in enumerate(levels) if level.astray}
        if lagging is None and not named:
            awaited = {r for r, x in enumerate(levels) if x.since_pledge or not x.offered}
            awaited = awaited or set(range(self._size))
        else:
            awaited = astray or named.union(lagging or ()) or stale
        name.known, name.awaited = True, tuple(sorted(awaited))
        name.unvouched = bool(astray or (awaited and not (lagging or named)))
        if lagging is not None:
            name.lapped = self._rank in lagging and not (stale or named)
            name.most_updates = max(level.updates for level in levels)
        if not awaited:
            name.tokens, name.vouched = tokens, any(token.vouched for token in ranks)
        self._warn(self._rank in awaited and name.unvouched and (lagging is None or bool(astray)))

    def _warn(self, must_vouch: bool) -> None:
        if must_vouch and not self._warned:
            log.warning(
                "a rank has restarted, or switched more often, so its weights may differ. "
                "Work is refused until all hold the same, and this rank calls "
                "switch_generation(None, same_weights=True)"
            )
        self._warned = must_vouch
