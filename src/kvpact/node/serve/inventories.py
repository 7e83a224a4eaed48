"""Tells executors what lies at the home of a viral prompt, so that they need not ask.

A few chains go on in the prompt's own run, or in one that begins at a fork point inside the prompt.
A walk that reads a copy of the prompt must know whether its chain is one of those, and nearly
always it is not. So the executor *watches* the places of those runs. It gets the *inventory* of the
blocks and fork points there, and then each addition. A name stays in the inventory after its block
has gone, which only costs a question.

Watchers learn of an addition before any writer can rely on it. Until each has returned an echo, the
node answers no put at that place, and reports a new fork point only as a mark, after which no
writer starts a run. A watcher whose echo stays away for QUIET_S has a fault, and is not waited for.
"""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.node.memory.segment import Segment
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Context
from kvpact.protocol.messages import MAX_INVENTORY_BLOCKS, SUCCESSOR_BYTES, Inventory, Reach
from kvpact.timing import QUIET_S, RECOVERY_S

MAX_PLACES = 256

_Found = tuple[Iterable[bytes], Iterable[bytes]]  # the ids of blocks, and of fork points


@dataclass(slots=True)
class _Inventory:
    names: set[bytes] = field(default_factory=set)
    forks: set[bytes] = field(default_factory=set)  # among those
    watchers: dict[Channel, None] = field(default_factory=dict)
    overflowed_s: float = inf  # from then on it has no names and no watchers


@dataclass(slots=True)
class News:
    """A change of an inventory, on its way to the watchers."""

    forks: set[bytes] | None  # that it adds. None if it ends the watch
    unheard: set[Channel]

    @property
    def is_awaited(self) -> bool:
        return any(not each.link.closed and each.unechoed_s < QUIET_S for each in self.unheard)


class Inventories:
    def __init__(self, node: Context) -> None:
        self._node = node
        self._by_place: dict[int, _Inventory] = {}  # the last to be asked for is last
        self._scans: dict[int, Iterator[_Found]] = {}  # for those that are not whole yet
        self._news: list[tuple[int, News]] = []  # each with its place
        self._returns = 0  # of the drives, when the inventories were begun
        node.index.published.on_listed = self._listed

    def watch(self, client: Channel, place: int) -> None:
        if self._node.copying.is_refilling:  # walks then go on to the place's second
            return client.send(Inventory(place, None))
        if self._node.tier and not self._by_place:
            self._returns = self._node.tier.returns
        inventory = self._by_place.pop(place, None)
        if inventory is None or self._node.loop.now > inventory.overflowed_s + RECOVERY_S:
            inventory, self._scans[place] = _Inventory(), self._scan(place.to_bytes(4, "little"))
        self._by_place[place] = inventory
        if inventory.overflowed_s < inf:
            return client.send(Inventory(place, None))
        inventory.watchers[client] = None
        if place not in self._scans:
            client.send(_message(place, inventory.names, inventory.forks))
        if len(self._by_place) > MAX_PLACES:
            self._end(next(iter(self._by_place)))

    def forget(self, client: Channel) -> None:
        for inventory in self._by_place.values():
            inventory.watchers.pop(client, None)

    def note_put(self, packed_ids: bytes) -> Sequence[News]:
        """Returns what its answer must wait for."""
        if not (self._by_place or self._news):
            return ()
        places = self._add_blocks(packed_ids)
        return [news for place, news in self._news if place in places]

    def note_mark(self, block: bytes) -> None:
        self._add(_place(block), (), [block])

    def note_reach(self, reach: Reach, blocks: list[bytes]) -> None:
        """Of a walk that asked for these. It may turn some of its fork points into marks."""
        for number in list(reach.forks) if self._by_place or self._news else ():
            self.note_mark(block := blocks[number - 1])
            own = [news.forks for place, news in self._news if place == _place(block)]
            if any(forks is None or _name(block) in forks for forks in own):
                reach.forks.remove(number)
                reach.marks = sorted({*reach.marks, number})

    def turn(self) -> bool:
        """One step of a scan. True if it took one."""
        if self._news:
            self._news = [(place, news) for place, news in self._news if news.is_awaited]
        if not self._by_place or ((tier := self._node.tier) and tier.is_starting):
            return False
        if tier and tier.returns != self._returns:
            self._returns = tier.returns
            for place in list(self._by_place):
                self._end(place)
        for place, scan in self._scans.items():
            if found := next(scan, None):
                self._add(place, *found)
                return True
            del self._scans[place]
            inventory = self._by_place[place]
            whole = _message(place, inventory.names, inventory.forks)
            for watcher in list(inventory.watchers):
                watcher.send(whole)
            return True
        return False

    def _scan(self, prefix: bytes) -> Iterator[_Found]:
        """In the order in which blocks move, so one that moves meanwhile is still found."""
        index, published = self._node.index, self._node.index.published
        for blocks in index.staged_blocks():
            yield blocks, ()
        for segments in published.scan():
            own = [each for each in segments if prefix in each.packed_ids]
            forks = [each.last_id for each in own if each.is_fork]
            yield [block for each in own for block in each.ids], forks
        for entries in self._node.tier.scan() if self._node.tier else ():
            yield [each.id for each in entries], [each.id for each in entries if each.is_fork]
        yield (), [block for block, known in published.absent.by_block.items() if known.is_fork]
        yield (), published.marks

    def _listed(self, segment: Segment) -> None:
        """For blocks that came by no put, such as those of another node."""
        if self._by_place:
            self._add_blocks(segment.packed_ids)

    def _add_blocks(self, packed_ids: bytes) -> set[int]:
        """Returns their places."""
        places = set(array("I", packed_ids)[:: ID_BYTES // 4])
        for place in self._by_place.keys() & places:
            self._add(place, split_ids(packed_ids), ())
        return places

    def _add(self, place: int, blocks: Iterable[bytes], fork_points: Iterable[bytes]) -> None:
        inventory = self._by_place.get(place)
        if inventory is None or inventory.overflowed_s < inf:
            return
        forks = _names_at(place, fork_points) - inventory.forks
        if not (names := _names_at(place, blocks) - inventory.names | forks):
            return
        inventory.names |= names
        inventory.forks |= forks
        if len(inventory.names) > MAX_INVENTORY_BLOCKS:
            self._end(place)
            self._by_place[place] = _Inventory(overflowed_s=self._node.loop.now)
        elif place not in self._scans:
            self._announce(inventory, _message(place, names, forks), forks)

    def _end(self, place: int) -> None:
        self._scans.pop(place, None)
        self._announce(self._by_place.pop(place), Inventory(place, None), None)

    def _announce(self, inventory: _Inventory, change: Inventory, forks: set[bytes] | None) -> None:
        news = News(forks, set())
        for watcher in list(inventory.watchers):
            watcher.send(change)
            if watcher.unechoed_s < QUIET_S:
                news.unheard.add(watcher)
                watcher.echo(partial(self._heard, news, watcher))
        if news.unheard:
            self._news.append((change.place, news))

    def _heard(self, news: News, watcher: Channel) -> None:
        news.unheard.remove(watcher)
        self._node.settled |= not news.unheard


def _place(block: bytes) -> int:
    return int.from_bytes(block[:4], "little")


def _name(block: bytes) -> bytes:
    return block[4 : 4 + SUCCESSOR_BYTES]


def _names_at(place: int, blocks: Iterable[bytes]) -> set[bytes]:
    prefix = place.to_bytes(4, "little")
    return {_name(block) for block in blocks if block.startswith(prefix)}


def _message(place: int, names: set[bytes], forks: set[bytes]) -> Inventory:
    return Inventory(place, b"".join(sorted(names)), b"".join(sorted(forks)))
