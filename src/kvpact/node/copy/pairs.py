"""Keeps two copies of the blocks that were written with two. Pure: the clock is given.

One rule: a node offers each such block that it holds to its *keepers*, the owner and the second. If
it is neither, the block is a *stray*, which it deletes once both have confirmed, and one has the
very same bytes. It goes through all its blocks when the keepers change or one of them has restarted
or lost a drive, and offers single ones again whenever they are used or amended. So the other copy
ages no faster, and has the same terms.

A node that has just started, inherited ranges or lost a drive may lack blocks that others hold for
it. It is *refilling*, and says so in its answers, until those others have said that they owe it
nothing. Readers meanwhile ask them too. Nearly every walk ends in a miss, so walks are sent on only
for the ranges that are concerned. A damaged block counts as a lost drive does.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from math import inf
from typing import NamedTuple

from kvpact.keys.seconds import pair_of
from kvpact.node.copy.backlog import Backlog
from kvpact.node.copy.borrowing import Borrowing
from kvpact.node.copy.chores import Chore
from kvpact.node.copy.copier import Copier, Manner
from kvpact.node.copy.layouts import Layout
from kvpact.node.copy.moves import Outlets
from kvpact.node.copy.outcomes import GONE, IN_DOUBT, KEPT, PUT_OFF, SAVING, UNRETAINED, UNWANTED
from kvpact.node.copy.sender import Sender
from kvpact.node.copy.shelf import RETAINED, Write
from kvpact.protocol import codes
from kvpact.protocol.copies import MAX_BORROWERS, AskOwed
from kvpact.protocol.messages import MAX_BATCH_BLOCKS, Answer
from kvpact.timing import BRIEF_WAIT_S, OVERDUE_S, RECOVERY_S, SWEEP_S

PARTNERS_A_SWEEP = 8  # that are asked whether they are still there, and the same process
KEYS_A_TURN = 128  # whose keepers are worked out for the node's share
MOST_REST_S = 16.0  # between two offers to a node that has no room for them
MENDING_GAP_S = 60.0  # since a drive may go on decaying, and each mending has its partners scan


class _Route(NamedTuple):
    takers: tuple[str, ...]  # the keepers, but for this node
    is_stray: bool
    is_news: bool = False  # the takers are thought to have them already


@dataclass(slots=True)
class _Line:
    """The writes that have one route."""

    scanned: Backlog = field(default_factory=Backlog)
    later: dict[Write, None] = field(default_factory=dict)  # came since, or are to be tried again
    under_way: int = 0
    given_up: int = 0  # since a taker is silent. Its return, or its eviction, leads to a scan
    is_move: bool = False  # a scan has found some of them
    has_failed: bool = False
    is_put_off: bool = False
    is_refused: bool = False  # for lack of room, which may last
    rest_s: float = SWEEP_S / 2  # after a failure
    has_second: bool = False  # that has answered

    @property
    def count(self) -> int:
        return len(self.scanned) + len(self.later) + self.under_way + self.given_up

    def take(self) -> list[Write]:
        if not (batch := self.scanned.take()):
            for write in (batch := list(islice(self.later, MAX_BATCH_BLOCKS))):
                del self.later[write]
        self.under_way = len(batch)
        return batch


class Pairs:
    def __init__(
        self, copier: Copier, store_id: bytes, layout: Layout, reach: Callable[[str], Sender]
    ) -> None:
        """`reach` gives the link to a node."""
        self.layout = layout
        self._copier, self._shelf, self._loop = copier, copier.shelf, copier.loop
        self._pair, self._reach = pair_of(store_id, is_placed=True), reach
        self._lines: dict[_Route, _Line] = {}
        self._routes: dict[int, _Route] = {}  # by key, since the last scan began
        self._routed_in: object = None  # the state in which that began
        self._scanned: object = None  # the same, once it has ended
        self._restarts = 0  # and returns and losses of drives, of its partners
        self._losses = self._shelf.losses  # of its own drives, that it has acted on
        self._damaged = self._mendings = 0  # blocks that it has acted on, and how often
        self._next_mending_s = self._loop.now
        self._moved_in_s = -inf  # when a move last brought blocks, which the other keeper may lack
        self._their_losses: dict[str, int] = {}
        self._processes: dict[str, bytes] = {}  # by address, like the next two
        self._heard_s = defaultdict[str, float](partial(float, self._loop.now))  # or its own start
        self._silent_s: dict[str, float] = {}  # since it was last heard
        self._gone = frozenset[str]()  # those of them that are long silent
        self._called = set[str]()  # for their greetings, since they last came or returned
        self._asking, self._owing, self._quits = set[str](), set[str](), set[str]()
        self._awaited = set(layout.sources(()))  # that owe it blocks, or have yet to say
        self._full_by: Layout | None = None  # when it was last not refilling
        self._quits_then = frozenset[str]()
        self._share: tuple[object, float] = None, 0.0  # with the shape that it is for
        self.borrowing, self._borrowed_bytes = Borrowing(), dict[bytes, int]()
        self._orphans = set[Write]()  # in doubt, and in a line since the last scan
        copier.chores.start(self._weigh())
        copier.chores.start(self._scan())
        copier.chores.start(self._watch())

    @property
    def is_refilling(self) -> bool:
        return bool(self._awaited) or self._has_lost_more

    @property
    def losses(self) -> int:
        """How often it has asked its partners to offer all their blocks again."""
        return self._losses + self._mendings

    @property
    def _has_lost_more(self) -> bool:
        return self._damaged != self._shelf.damaged or self._shelf.has_lost_more(self._losses)

    def may_lack(self, block: bytes) -> bool:
        """Whether it is refilling the range of this placed block. One that it has owned since it
        was last full can gain only from a source that had no say then."""
        if not (self._awaited and self._full_by) or self._has_lost_more:
            return self.is_refilling
        layout = self.layout
        if layout.tenure(key := layout.key(block, 1)) != self._full_by.tenure(key):
            return True
        return not self._quits_then.issuperset(self._awaited.intersection(layout.sources_of(key)))

    @property
    def stray_keys(self) -> list[int]:
        """For the map to list. Not those for which it stands in for a silent second: they would
        change the map at every offload, and readers find them anyway."""
        routes = {way for way, line in self._lines.items() if way.is_stray and line.has_second}
        return [key for key, route in self._routes.items() if route in routes]

    @property
    def may_have_strays(self) -> bool:
        """A second copy becomes one only with its verdict, so a leaver must wait for that."""
        return bool(self.outlets()) or (
            self.layout.is_leaving
            and (self._shelf.has_unsettled_seconds or bool(self._new_orphans()))
        )

    @property
    def share(self) -> float | None:
        """Of all copies, that this node is to keep. It is worked out only once there is a quota.

        A listed node starts with all of them, since its last process may have stood in for all."""
        shape, share = self._share
        if shape is None and self._shelf.tenants.quotas and not self.layout.version:
            return 1.0
        return share if shape == self.layout.shape(self._gone) else None

    @property
    def may_stand_in(self) -> bool:
        """Whether others may give up on a silent node before this one does."""
        return not self.layout.version and len(self._silent_s) > len(self._gone)

    def outlets(self) -> Outlets:
        if self._scanned != self._state:
            return [()]
        return [route.takers for route in list(self._lines) if route.is_stray]

    @property
    def short_blocks(self) -> int:
        """Those that are not known to be at all their keepers. Any thread may ask."""
        lines = list(self._lines.items())
        return sum([line.count for route, line in lines if not route.is_news])

    def follow(self, layout: Layout, has_inherited: bool) -> None:
        self.layout = layout
        for known in (self._silent_s, self._heard_s, self._processes, self._their_losses):
            for address in known.keys() - layout.nodes:
                del known[address]
        self._owing.intersection_update(layout.nodes)
        self._called.intersection_update(layout.nodes)
        if has_inherited:
            self._quits.clear()
        self._review()

    def note(
        self, blocks: Sequence[bytes], stamps: Sequence[int], pair: int, is_move: bool = False
    ) -> None:
        """These writes are new here, or were used or amended."""
        self._moved_in_s = self._loop.now if is_move else self._moved_in_s
        for route, writes in self._sort(blocks, stamps, pair).items():
            line = self._line(route._replace(is_news=bool(route.takers) and not route.is_stray))
            line.later.update(dict.fromkeys(writes))

    def is_keeper(self, address: str, blocks: Sequence[bytes], pair: int) -> bool:
        """Of all of these, while no node is away."""
        keys = {self.layout.key(block, pair) for block in blocks}
        return all(address in self.layout.keepers(key, ()) for key in keys)

    def other_keepers(self, pairs: Mapping[Write, int]) -> list[tuple[Sender | None, list[Write]]]:
        """The links to those of these writes. None for a node that is silent."""
        by_node = defaultdict[str, list[Write]](list)
        for (block, stamp), pair in pairs.items():
            for route in self._sort([block], [stamp], pair):
                for taker in route.takers:
                    by_node[taker].append((block, stamp))
        links = {node: self._reach(node) for node in by_node if node not in self._silent_s}
        heard = {node: link for node, link in links.items() if link.silent_s < OVERDUE_S}
        return [(heard.get(node), own) for node, own in by_node.items()]

    def owes(self, ask: AskOwed) -> bool:
        if ask.address in self.layout.nodes:
            self._heard(ask.address, ask.process)
            self._note_losses(ask.address, ask.losses)
            self.borrowing.hear(ask.address, ask.borrowed_bytes, self._loop.now)
        is_behind = self.layout.version < ask.map_version or self._scanned != self._state
        return is_behind or any(ask.address in r.takers for r in self._lines if not r.is_news)

    # Giving.

    @property
    def _state(self) -> object:
        return self.layout.shape(self._gone), self._restarts, self._shelf.returns

    def _scan(self) -> Chore[None]:
        while True:
            if (state := self._state) != self._scanned:
                self._scanned, self._lines, self._routes = None, {}, {}
                self._routed_in, self._orphans = state, set()
                for some in self._shelf.scan():
                    for blocks, stamps, pair, worth in some:
                        for route, writes in self._sort(blocks, stamps, pair).items():
                            (line := self._line(route)).scanned.add(writes, worth)
                            line.is_move = True
                    yield self._shelf.scan_rest_s
                self._scanned = state
            if self.layout.is_leaving:  # its orphans may have been reported `stored`
                self._orphans.update(new := self._new_orphans())
                for (block, stamp), terms in self._shelf.terms(new).items() if new else ():
                    self.note([block], [stamp], terms.pair if terms else 0)
            yield BRIEF_WAIT_S

    def _new_orphans(self) -> list[Write]:
        return [write for write in self._shelf.orphaned(set) if write not in self._orphans]

    def _weigh(self) -> Chore[None]:
        while True:
            if self._shelf.tenants.quotas and self._share[0] != self.layout.shape(self._gone):
                if not self.layout.version:
                    yield from self._learn_racks()
                layout, gone, owned, kept = self.layout, self._gone, Counter[str](), Counter[str]()
                shape = layout.shape(gone)
                for key in range(layout.key_count):
                    kept.update(keepers := layout.keepers(key, gone))
                    owned[(layout.keepers(key, ()) if gone else keepers)[0]] += 1
                    if not (key + 1) % KEYS_A_TURN:
                        yield 0.0
                self._share = shape, kept[layout.own] / kept.total()
                self.borrowing.follow(layout.own, owned, kept)
            yield BRIEF_WAIT_S

    def _learn_racks(self) -> Chore[None]:
        """Only greetings tell those of a fixed list. So it waits for a node that it has never
        heard, until that is gone and keeps nothing."""
        unknown = set(self.layout.nodes) - {self.layout.own}
        while unknown := unknown - self._gone - self._called.intersection(self._processes):
            self._ask_each(sorted(unknown - self._called))
            yield BRIEF_WAIT_S

    def _sort(
        self, blocks: Sequence[bytes], stamps: Sequence[int], pair: int
    ) -> dict[_Route, list[Write]]:
        by_route, layout = defaultdict[_Route, list[Write]](list), self.layout
        for write in zip(blocks, stamps, strict=True) if pair | 1 == self._pair else ():
            if (route := self._routes.get(key := layout.key(write[0], pair))) is None:
                keepers = layout.keepers(key, self._gone)
                takers = tuple([node for node in keepers if node != layout.own])
                route = self._routes[key] = _Route(takers, layout.own not in keepers)
            by_route[route].append(write)
        return by_route

    def _line(self, route: _Route) -> _Line:
        if (line := self._lines.get(route)) is None:
            line = self._lines[route] = _Line()
            self._copier.chores.start(self._work(route, line))
        return line

    def _work(self, route: _Route, line: _Line) -> Chore[None]:
        while self._scanned is None and not route.is_news:  # or the best would not go first
            yield BRIEF_WAIT_S / 4
        while self._lines.get(route) is line:
            batch, left = line.take(), list[Write]()
            if not line.count:
                del self._lines[route]
                return
            if batch:
                left = yield from self._offer(route, line, batch)
            if self._lines.get(route) is not line:
                return
            if line.is_put_off and not route.is_news:
                line.scanned.add(left, RETAINED)  # so that the best still go first
                line.under_way, line.is_put_off = 0, False
                yield 2 * BRIEF_WAIT_S
                continue
            if self._silent_s.keys().isdisjoint(route.takers):
                again = self._line(route._replace(is_news=False)) if line.has_failed else line
                again.later.update(dict.fromkeys(left))
            elif not route.is_news:
                line.given_up += len(left)
            elif left:  # the scan has counted those that were only used, but not new ones
                short = self._line(route._replace(is_news=False))
                short.given_up += max(len(left) - short.count, 0)
            line.under_way = 0
            is_stuck = len(left) == len(batch) and not (line.scanned or line.given_up)
            if (line.scanned or len(line.later) >= MAX_BATCH_BLOCKS) and not is_stuck:
                yield 0.0
            elif is_stuck and line.is_refused and not (route.is_news or route.is_stray):
                yield from self._rest(line)
            else:  # news gathers meanwhile, so that a busy node sends few messages
                yield SWEEP_S / 2 if line.has_failed and not route.is_news else BRIEF_WAIT_S

    def _rest(self, line: _Line) -> Chore[None]:
        """Ever longer, unless other writes come."""
        count, until_s = line.count, self._loop.now + line.rest_s
        line.rest_s = min(2 * line.rest_s, MOST_REST_S)
        yield SWEEP_S / 2
        while self._loop.now < until_s and line.count == count:
            yield SWEEP_S / 2

    def _offer(self, route: _Route, line: _Line, batch: list[Write]) -> Chore[list[Write]]:
        """Returns those that it is not done with."""
        layout, left, has_failed = self.layout, set[Write](), not route.takers
        terms, routed_in = self._shelf.terms(batch) if route.is_stray else {}, self._routed_in
        unread = set[Write]()  # gone, in doubt, or on a drive that is sick and may return
        for taker in route.takers:
            link = None if taker in self._silent_s else (yield from self._open(taker))
            if self._state != routed_in:  # the greeting may have shown that it is no keeper
                return batch
            outcome = codes.whole(codes.NODE_UNHEALTHY) * len(batch)
            if link:
                line.has_second |= taker == route.takers[-1]
                view = layout.view(taker) if route.is_stray else b""
                is_recent = self._loop.now < self._moved_in_s + RECOVERY_S
                line.is_move |= is_recent and not route.is_news
                is_refresh = not (line.is_move or route.is_stray)
                has_two = len(route.takers) > 1
                manner = Manner(view, route.is_news, None, layout.version, is_refresh, has_two)
                outcome = yield from self._copier.give(link, batch, manner)
                if route.is_stray and layout.version:
                    outcome = outcome.replace(codes.whole(UNWANTED), codes.whole(KEPT))
            pairs = list(zip(batch, outcome, strict=True))
            unread.update([write for write, code in pairs if code in (GONE, IN_DOUBT)])
            left.update([write for write, code in pairs if code not in (KEPT, IN_DOUBT, GONE)])
            left.update(sick := self._shelf.on_drives([w for w, code in pairs if code == GONE]))
            has_failed |= bool(sick) or not {KEPT, IN_DOUBT, GONE, SAVING}.issuperset(outcome)
            line.is_put_off |= PUT_OFF in outcome
            line.is_refused = {codes.STORE_FULL, UNWANTED, UNRETAINED}.issuperset(outcome)
        line.has_failed = has_failed
        if not route.takers:  # they count as short until another rack comes, or they go
            left.update(map(batch.__getitem__, self._shelf.describe(batch)[0]))
            left.update(self._shelf.on_drives(batch))
        if route.is_stray:
            left.update([w for w in batch if not layout.is_asked_first(layout.key(w[0], 1))])
            if len(route.takers) > 1:
                given = [write for write in batch if write not in left and write not in unread]
                left.update((yield from self._unlike_both(route, given)))
            is_current = layout is self.layout and self._state == routed_in
            left.update(() if is_current else batch)
            self._shelf.drop(done := [w for w in batch if w not in left and w not in unread], terms)
            for taker in route.takers if done else ():
                self._copier.moves.note(taker, 0)
        return [write for write in batch if write in left]

    def _unlike_both(self, route: _Route, writes: list[Write]) -> Chore[list[Write]]:
        """Those that may be. One keeper may have filled the other, so this node may have the only
        sound copy. The second therefore makes way for it, unless a keeper's is surely sound."""
        unsure = list[Write]()
        for taker in route.takers:
            link, replaces = self._reach(taker), taker == route.takers[-1]
            yield link.opened
            pairs = list(
                zip(writes, (yield from self._copier.compare(link, writes, replaces)), strict=True)
            )
            unsure += [write for write, code in pairs if code not in (KEPT, codes.CHECKSUM)]
            writes = [write for write, code in pairs if code == codes.CHECKSUM]
        return unsure + writes

    # Its partners.

    def _watch(self) -> Chore[None]:
        turn = deque[str]()
        while True:
            losses, self._losses = self.losses, self._shelf.losses
            if self._damaged != self._shelf.damaged and self._loop.now >= self._next_mending_s:
                self._damaged, self._mendings = self._shelf.damaged, self._mendings + 1
                self._next_mending_s = self._loop.now + MENDING_GAP_S
            if self.losses != losses:
                self._full_by = None
                self._quits.clear()
                self._review()
            self._count_borrowed()
            turn = turn or deque(sorted(self._watched()))
            due = [turn.popleft() for _ in range(min(PARTNERS_A_SWEEP, len(turn)))]
            self._ask_each([*due, *self._silent_s, *sorted(self._awaited)])
            long_ago_s = self._loop.now - RECOVERY_S
            self._gone = frozenset([n for n, at_s in self._silent_s.items() if at_s < long_ago_s])
            yield SWEEP_S

    def _count_borrowed(self) -> None:
        """Each ask tells it, so what has not been told for a whole round of them is over."""
        round_s = SWEEP_S * len(self.layout.nodes) / PARTNERS_A_SWEEP
        self.borrowing.forget_before(self._loop.now - round_s - RECOVERY_S)
        self._borrowed_bytes = dict(islice(self._shelf.tenants.borrowed(), MAX_BORROWERS))

    def _watched(self) -> set[str]:
        """On a fixed list, its part of a quota depends on every node that others stand in for."""
        if self._shelf.tenants.quotas and not self.layout.version:
            return set(self.layout.nodes) - {self.layout.own}
        return {taker for route in self._routes.values() for taker in route.takers}

    def _ask_each(self, addresses: Sequence[str]) -> None:
        for address in addresses:
            if address not in self._asking and address in self.layout.nodes:
                self._asking.add(address)
                self._copier.chores.start(self._ask(address))

    def _ask(self, address: str) -> Chore[None]:
        link, layout = (yield from self._open(address)), self.layout
        answer, losses = None, self.losses
        if link.opened.result:
            own = layout.own, self._copier.ends.process, layout.version
            answer = yield link.ask(AskOwed(0, *own, losses, self._borrowed_bytes))
        self._asking.discard(address)
        if isinstance(answer, Answer):
            self._note_losses(address, int.from_bytes(answer.stamps))
        if not isinstance(answer, Answer):
            self._fell_silent(address)
        elif answer.codes:
            self._owing.add(address)
        elif layout is self.layout and losses == self.losses:
            self._owing.discard(address)
            self._quits.add(address)
        self._review()

    def _open(self, address: str) -> Chore[Sender]:
        link = self._reach(address)
        if greeting := (yield link.opened):
            self.layout.note_rack(address, greeting.rack)
            self._heard(address, greeting.process)
        else:
            self._fell_silent(address)
        self._called.add(address)
        return link

    def _heard(self, address: str, process: bytes) -> None:
        self._heard_s[address] = self._loop.now
        was_silent = self._silent_s.pop(address, None) is not None
        if self._processes.setdefault(address, process) != process or was_silent:
            self._processes[address], self._gone = process, self._gone - {address}
            self._restarts += 1
            self._quits.discard(address)
            self._called.discard(address)
            self._review()

    def _note_losses(self, address: str, losses: int) -> None:
        if self._their_losses.get(address, 0) != losses:
            self._their_losses[address] = losses
            self._restarts += 1

    def _fell_silent(self, address: str) -> None:
        self._owing.discard(address)
        if address not in self._silent_s and address in self.layout.nodes:
            self._silent_s[address] = self._heard_s[address]
            self._restarts += 1  # so that its blocks count as short

    def _review(self) -> None:
        unasked = set(self.layout.sources(self._silent_s)) - self._quits - self._owing
        self._awaited = unasked | self._owing
        if not self._awaited:
            self._full_by, self._quits_then = self.layout, frozenset(self._quits)
        self._ask_each(sorted(unasked))
