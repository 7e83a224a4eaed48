"""How blocks follow their range. Pure: the clock is given.

One rule: a node gives every block that its map assigns elsewhere to the owner, and deletes it once
the owner has confirmed. That needs no saved state, so it goes on after any restart, and it covers
joins, drains, returns and old directories alike.

No block is lost, because a *taker* confirms only blocks that it owns, by the very map that the
*giver* has from asking until deleting. So the taker can give a block on only later, and not to that
giver. No write fails, because a giver goes on taking writes of a range until its new owner has
that map.

A taker with disks confirms a block from the giver's disk only once a power cut would spare it. The
giver goes on meanwhile, and asks about such blocks again.

A write follows once it has its verdict. If its writer has long been silent it follows in doubt,
since it may have been reported `stored`. The giver keeps that one too, so that it can still act on
the verdict. But it may be about to leave the store by then, so it also has the verdict's sender
tell all other nodes.

Each owner is served by a chore of its own, the most valuable blocks first, in the time that the
replicas leave on both links. Blocks with two copies are left to `node/copy/pairs.py`.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from itertools import compress
from math import inf

from kvpact.cluster.map.registry import Report
from kvpact.cluster.map.storemap import StoreMap, Volume, names
from kvpact.cluster.timing import HURRIED_ROUND_S, LONGEST_ROUND_S
from kvpact.keys.identity import ID_BYTES
from kvpact.node.copy.backlog import Backlog
from kvpact.node.copy.chores import Chore, Pending
from kvpact.node.copy.copier import Manner
from kvpact.node.copy.moves import Outlets
from kvpact.node.copy.outcomes import IN_DOUBT, KEPT, PUT_OFF, SAVING, UNWANTED
from kvpact.node.copy.service import Copying
from kvpact.node.copy.shelf import RETAINED, Write
from kvpact.protocol import codes
from kvpact.protocol.copies import Hand, Handed
from kvpact.protocol.messages import MAX_BATCH_BLOCKS
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import COMMIT_S, RECOVERY_S, TICK_S

MAX_PASSED_ON = 1 << 19  # offloads; a node holds no more orphans than this
CLOSING_S = 1.5 * RECOVERY_S  # an owner that is still a member by then has read the map
_UNHEARD = (codes.MOVED, codes.NODE_UNHEALTHY)


def view_of(current: StoreMap, address: str) -> bytes:
    """As in `Check`."""
    return current.id.pack() + address.encode(errors="replace")


class Ranges:
    """The ranges whose blocks a node takes, by its latest map."""

    def __init__(self, node: Volume) -> None:
        self.map: StoreMap | None = None
        self.is_member = self.is_drained = False
        self.owned: frozenset[int] = frozenset()
        self.displaced: frozenset[int] = frozenset()  # of those: the map has another address
        self.leaving: set[int] = set()  # lost, but their new owners may not know that yet
        self.closed = 0  # how often it has stopped taking some
        self.node, self._mask = node, 0

    def follow(self, current: StoreMap) -> None:
        """Until the map knows that it has moved, ranks bring it the share of its address too."""
        node, count = self.node, len(current.owners)
        own = {
            number
            for number, member in enumerate(current.members)
            if member.name == node.name or member.address == node.address
        }
        taken = {h for i in self.owned | self.leaving for h in range(i, count, self._mask + 1)}
        self.owned = frozenset(i for i, owner in enumerate(current.owners) if owner in own)
        away = {number for number in own if current.members[number].address != node.address}
        self.displaced = frozenset(i for i in self.owned if current.owners[i] in away)
        self.leaving = taken - self.owned
        if not own or count <= self._mask:  # no rank with this map would ask it first
            self.close(set(self.leaving))
        self.map, self.is_member, self._mask = current, bool(own), count - 1
        self.is_drained = node.name in names(current.drained)

    def close(self, ranges: set[int]) -> None:
        self.leaving -= ranges
        self.closed += 1

    def of(self, block: bytes) -> int:
        return int.from_bytes(block[:4], "little") & self._mask

    def takes(self, index: int) -> bool:
        return index in self.owned or index in self.leaving

    def elsewhere(self, blocks: list[bytes]) -> set[bytes]:
        places = memoryview(b"".join(blocks)).cast("I")[:: ID_BYTES // 4]
        mask, owned, leaving = self._mask, self.owned, self.leaving
        others = {p for p in set(places) if p & mask not in owned and p & mask not in leaving}
        return set(compress(blocks, map(others.__contains__, places))) if others else set()


class Giver:
    def __init__(self, store_id: bytes, ranges: Ranges, copying: Copying) -> None:
        self._copying, copier = copying, copying.copier
        self._store_id, self._ranges = store_id, ranges
        self._copier, self._shelf, self._loop = copier, copier.shelf, copier.loop
        self._strays: dict[str, Backlog] = {}  # that it has yet to give, by their owners' addresses
        self._stray_ranges: set[int] = set()
        self._listed_by: StoreMap | None = None  # the latest map that gave them those owners
        self._copied: set[Write] = set()  # in doubt, and confirmed since it last closed a range
        self._scanned: object = None  # the state that the last scan began in, unless it found some
        self._listed_in = -1, 0  # `Ranges.closed`, and the count of ranges, as of `_strays`
        self._clean_since = -1  # `Ranges.closed`, when it had nothing left to give
        self._whole_since = -1  # the same, when it also waited for no drive
        self._returns = 0  # of the shelf's drives, as of the last scan
        self._closing: dict[str, Pending] = {}  # chores by address, like the next
        self._giving: dict[str, Pending] = {}
        self._closing_by: tuple[StoreMap | None, float] = None, 0.0  # a map, and since when
        self._gave_s = -inf  # when it last got rid of a block
        # By `first_stamp`, which a copy's tag shares. An earlier process may have passed on any.
        self._passed_on = OrderedDict.fromkeys(map(first_stamp, self._shelf.awaited()))
        copier.moves.sources.append(self._outlets)
        copier.receiver.is_parting = lambda: ranges.is_drained and not ranges.owned and self.is_idle

    def has_passed_on(self, tag: bytes) -> bool:
        return first_stamp(tag) in self._passed_on

    @property
    def is_idle(self) -> bool:
        pairs, shelf = self._copying.pairs_of(self._store_id), self._shelf
        if self._is_moving and (
            shelf.returns != self._returns or shelf.awaits_drives(self._ranges.is_drained)
        ):
            return False
        return not (self._outlets() or (pairs and pairs.may_have_strays))

    def report(self) -> Report:
        ranges = self._ranges
        if (current := ranges.map) is None:
            return Report()
        if self.is_idle:
            return Report(clean_at=current.version)
        unlisted = ranges.leaving.union(self._stray_ranges if self._is_listed(current) else ())
        if pairs := self._copying.pairs_of(self._store_id):
            unlisted.update([key % len(current.owners) for key in pairs.stray_keys])
        unlisted -= ranges.owned | current.held_by(ranges.node.name)
        return Report(0, tuple(sorted(unlisted)), len(current.owners)) if unlisted else Report()

    def run(self) -> Chore[None]:
        start = self._copier.chores.start
        while True:
            self._closing, self._giving = _running(self._closing), _running(self._giving)
            # It may have taken writes for an earlier node at its address, and been drained before
            # any map made it a member.
            if (current := self._ranges.map) and (
                self._ranges.is_member or self._ranges.is_drained
            ):
                for address, ranges in _by_owner(current, sorted(self._ranges.leaving)).items():
                    if address not in self._closing:
                        self._closing[address] = start(self._close(current, address, ranges))
                yield from self._look_for_strays(current)
                for address in self._strays:
                    if address not in self._giving:
                        self._giving[address] = start(self._give(address))
                if self._whole_since != self._ranges.closed and self.is_idle:
                    self._whole_since = self._ranges.closed
            yield HURRIED_ROUND_S

    @property
    def _is_moving(self) -> bool:
        """Or else a drive that falls sick has nothing to give."""
        return self._ranges.is_drained or self._whole_since != self._ranges.closed

    def _outlets(self) -> Outlets:
        ranges = self._ranges
        if ranges.leaving or self._listed_in[0] != ranges.closed:
            return [()]
        if self._clean_since == ranges.closed:
            return []
        return [(address,) for address in list(self._strays)] or [()]

    def _have_other_owners(self, current: StoreMap) -> bool:
        """Those must not wait behind the strays for a node that puts them off."""
        old, self._listed_by = self._listed_by, current
        if old is None or old is current:
            return False
        ranges = sorted(self._stray_ranges)
        return _by_owner(old, ranges) != _by_owner(current, ranges)

    def _is_listed(self, current: StoreMap) -> bool:
        return self._listed_in == (self._ranges.closed, len(current.owners))

    def _close(self, current: StoreMap, address: str, ranges: list[int]) -> Chore[None]:
        """Once their new owner has that map. A leaver may be one that cannot reach the others."""
        if self._closing_by[0] is not current:
            self._closing_by = current, self._loop.now
        yield (owner := self._copier.sender(self._store_id, address)).opened
        answer = yield owner.ask(Hand(current.id.pack(), []))
        is_overdue = self._ranges.is_drained and self._loop.now > self._closing_by[1] + CLOSING_S
        if (
            answer.map_id == current.id.pack() if answer else is_overdue
        ) and current is self._ranges.map:
            self._ranges.close(set(ranges))
        elif not answer:
            yield LONGEST_ROUND_S / 4

    def _look_for_strays(self, current: StoreMap) -> Chore[None]:
        """A stray appears only when a range is closed, when a write there gets its verdict or
        becomes an orphan's, or when a drive returns."""
        ranges, shelf, closed = self._ranges, self._shelf, self._ranges.closed
        if shelf.returns != self._returns:
            self._returns, self._scanned, self._clean_since = shelf.returns, None, -1
        if not (is_listed := self._is_listed(current) and not self._have_other_owners(current)):
            self._listed_by, self._listed_in = current, (-1, 0)
        if is_listed and (self._strays or self._scanned == (closed, set(), [])):
            return
        unsettled = ranges.elsewhere(list(shelf.unsettled()))
        orphaned = shelf.orphaned(ranges.elsewhere)
        if (state := (closed, unsettled, orphaned)) != self._scanned or not is_listed:
            self._copied.intersection_update(orphaned if is_listed else ())
            strays, found = defaultdict[str, Backlog](Backlog), set[int]()
            nodes, owners, mask = current.nodes, current.owners, len(current.owners) - 1

            def note(writes: Iterable[Write], worth: int) -> None:
                by_owner = defaultdict[int, list[Write]](list)
                for write in writes:
                    found.add(index := int.from_bytes(write[0][:4], "little") & mask)
                    by_owner[owners[index]].append(write)
                for owner, own in by_owner.items():
                    strays[nodes[owner]].add(own, worth)

            note([write for write in orphaned if write not in self._copied], 0)
            for some in shelf.scan():
                singles = [held for held in some if not held.pair]
                astray = ranges.elsewhere([block for held in singles for block in held.blocks])
                for blocks, stamps, _, worth in singles if astray else ():
                    note([w for w in zip(blocks, stamps, strict=True) if w[0] in astray], worth)
                yield shelf.scan_rest_s
            self._strays, self._stray_ranges = dict(strays), found
            self._listed_in, self._scanned = (closed, mask + 1), None if strays else state
        self._clean_since = -1 if unsettled or self._strays else closed

    def _give(self, address: str) -> Chore[None]:
        """The next scan finds the blocks that the taker has no room for, or has lost, and those
        that have another owner by now."""
        saving, saved_s, began_s = list[Write](), self._loop.now, self._loop.now
        while left := self._strays.get(address):
            batch = left.take()
            outcome = yield from self._hand(address, batch)
            saving += [write for write, code in outcome.items() if code == SAVING]
            if unheard := [w for w, code in outcome.items() if code in _UNHEARD]:
                left.add(unheard, RETAINED if codes.MOVED in outcome.values() else 0)
                yield HURRIED_ROUND_S if codes.MOVED in outcome.values() else LONGEST_ROUND_S / 2
            if put_off := [write for write, code in outcome.items() if code == PUT_OFF]:
                left.add(put_off, RETAINED)
                yield HURRIED_ROUND_S if len(put_off) < len(outcome) else LONGEST_ROUND_S / 4
            if saving and (put_off or not left or self._loop.now > saved_s + COMMIT_S):
                yield from self._drop_when_saved(address, saving)
                saved_s = self._loop.now
            yield 0.0
        if self._gave_s < began_s:  # so the next scan would find the same
            yield LONGEST_ROUND_S / 4
        if not self._strays.get(address, True):
            del self._strays[address]

    def _drop_when_saved(self, address: str, saving: list[Write]) -> Chore[None]:
        while asked := saving[:MAX_BATCH_BLOCKS]:
            outcome = yield from self._hand(address, asked)
            saving[: len(asked)] = [write for write, code in outcome.items() if code == SAVING]
            yield TICK_S if SAVING in outcome.values() else 0.0

    def _hand(self, address: str, writes: list[Write]) -> Chore[dict[Write, int]]:
        """Gives those that belong there, and deletes what is confirmed. Returns their outcomes,
        which are MOVED unless both nodes have had one map throughout."""
        yield (owner := self._copier.sender(self._store_id, address)).opened
        current, writes = self._ranges.map, [w for w in writes if self._owner_of(w[0]) == address]
        assert current
        for tag in self._shelf.doubted_tags(writes):
            self._passed_on[first_stamp(tag)] = None
            if len(self._passed_on) > MAX_PASSED_ON:
                self._passed_on.popitem(last=False)
        outcome, terms = dict.fromkeys(writes, codes.MOVED), self._shelf.terms(writes)

        def confirmed(found: bytes) -> None:
            if current is self._ranges.map:
                new = {
                    w: code for w, code in zip(writes, found, strict=False) if outcome[w] != code
                }
                outcome.update(new)
                self._copied.update([write for write, code in new.items() if code == IN_DOUBT])
                if done := [write for write, code in new.items() if code in (KEPT, UNWANTED)]:
                    self._shelf.drop(done, terms)
                    self._gave_s = self._loop.now

        manner = Manner(view_of(current, address))
        confirmed((yield from self._copier.give(owner, writes, manner, confirmed)))
        return outcome

    def _owner_of(self, block: bytes) -> str:
        """Its address, unless this node takes the block itself."""
        current, index = self._ranges.map, self._ranges.of(block)
        if current is None or self._ranges.takes(index):
            return ""
        return current.members[current.owners[index]].address


def answer_hand(ranges: Ranges, hand: Hand) -> Handed:
    agrees = ranges.map and hand.map_id == ranges.map.id.pack() and ranges.is_member
    return Handed(hand.map_id if agrees else b"")


def _running(chores: dict[str, Pending]) -> dict[str, Pending]:
    return {address: chore for address, chore in chores.items() if not chore.is_over}


def _by_owner(current: StoreMap, ranges: list[int]) -> dict[str, list[int]]:
    by_owner: dict[str, list[int]] = {}
    for index in ranges:
        by_owner.setdefault(current.members[current.owners[index]].address, []).append(index)
    return by_owner
