"""Passes the ranks' tokens around, and tells the scheduler which private name they make.

`client/generations.py` has the rule. A name that is out of date here costs a failed operation and
nothing else, since a verdict needs the same generation in every vote.
"""

import logging
from collections.abc import Callable, Sequence

from msgspec import Struct, msgpack, structs

from kvpact.executor.replica.company import Company
from kvpact.executor.replica.levels import behind, joined_by, new_base
from kvpact.ipc.records import Level, Openings, Pledges, PrivateName, Token
from kvpact.timing import SUSPECT_S

RETELL_S = SUSPECT_S / 2
SILENT_S = 3 * SUSPECT_S

log = logging.getLogger(__name__)


class TokenNews(Struct, array_like=True, tag=31):
    token: Token
    seen: bytes | None  # the receiver's token, as far as the sender knows it
    joined: Pledges = ()  # as in `PrivateName`
    company: Openings = ()
    ended: bool = False  # the sender's rank has, so a new opening may follow


class PrivateNames:
    def __init__(
        self,
        rank: int,
        size: int,
        company: Company,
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
        self._company = company
        self._ended = False
        self._announced = b""  # the last own token for which the name was known
        self._warned = False
        self._published: PrivateName | None = None
        self._retell_s = 0.0
        self._named_s = 0.0  # when this rank last had a given name

    def own_changed(self, token: Token) -> None:
        if token != self.token:
            self.token = token
            self._company.met(self._rank, token.opening)
            self._company.follow(token)
            self._update()
            self._tell_all()

    def rank_ended(self) -> None:
        self._ended = True
        self._tell_all()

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
        seen, company = news.token.own if news else None, self._company.openings
        self._send((peer,), TokenNews(self.token, seen, self._joined, company, self._ended))

    def receive(self, peer: int, news: TokenNews) -> None:
        last, self._news[peer] = self._news.get(peer), news
        had_met_all, joined = all(self._company.openings), self._joined
        self._company.met(peer, 0 if news.ended else news.token.opening)
        self._update()  # first, so that a rank whose switch has returned finds its peers ready
        if self._joined != joined or (all(self._company.openings) and not had_met_all):
            self._tell_all()
        elif last is None or last.token.own != news.token.own:
            self.tell(peer)

    def link_down(self, peer: int) -> None:
        self._news.pop(peer, None)
        self._update()

    def _tell_all(self) -> None:
        for peer in range(self._size):
            self.tell(peer)

    def _update(self) -> None:
        own, name = self.token.own, PrivateName(self.token.own)
        for token in (news.token for news in self._news.values()):
            if token.visit > name.visits.get(token.visited, 0):
                name.visits[token.visited] = token.visit
        news = [self._news.get(rank) for rank in range(self._size) if rank != self._rank]
        ranks = [each.token for each in news if each]
        ranks.insert(self._rank, self.token)
        companies = [each.company for each in news if each]
        companies.insert(self._rank, self._company.openings)
        is_seen = all(each and each.seen == own for each in news)
        levels = self._levels(ranks, companies, is_seen)
        have_met = len(ranks) == self._size and all(map(all, companies))
        # A switch returns once the name is known, and its peers must be ready by then.
        pledges = [(each.token.level.pledge, each.joined) for each in self._news.values()]
        all_told = all(pledge in joined for pledge, joined in pledges if pledge in self._joined)
        if have_met and own and is_seen and (all_told or self._announced == own):
            self._announced = own
            self._add_up(name, ranks, levels)
        name.joined = self._joined
        if name != self._published:
            self._published = name
            self._publish(msgpack.encode(name))

    def _levels(self, ranks: list[Token], companies: list[Openings], is_seen: bool) -> list[Level]:
        """With each pledge that has gone into a base, or does so now, replaced by that."""
        known = [self._joined, *(news.joined for news in self._news.values())]
        known += [token.level.base for token in ranks]
        levels = [token.level.joining(joined_by(token.level.pledge, known)) for token in ranks]
        openings = tuple(token.opening for token in ranks)
        knows_all = [company == openings for company in companies]
        if not all(knows_all):
            levels = [structs.replace(x, base=()) if x.counts_from_name else x for x in levels]
        if any(token.vouched for token in ranks):
            # Only news that answers the word shows that a peer had no update before it.
            may_join = self.token.vouched and is_seen and knows_all[self._rank]
        else:
            may_join = all(knows_all)
        if may_join and (base := new_base(levels)):
            known, levels = [base], [level.joining(base) for level in levels]
        self._joined = joined_by(self.token.level.pledge, known) or self._joined
        return levels

    def _add_up(self, name: PrivateName, ranks: list[Token], levels: list[Level]) -> None:
        tokens = tuple(token.own for token in ranks)
        spent = {t for token in ranks if token.spent != tokens for t in token.spent}
        named, lagging = {rank for rank, token in enumerate(tokens) if not token}, behind(levels)
        stale = {rank for rank, token in enumerate(tokens) if token in spent}
        if stale and all(x.vouched and (x.belated or x.own in spent) for x in ranks):
            stale, name.renewed = set(), True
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
