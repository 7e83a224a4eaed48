"""How the next map is made. Pure: no I/O and no clock.

Whoever loses a range is listed as its holder, so no change has to wait for blocks to move.
"""

import copy
import heapq
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from math import ceil, floor
from random import Random

from msgspec import structs

from kvpact.cluster.map.dealing import deal_by_racks, groups_of, in_whole_groups
from kvpact.cluster.map.storemap import MAX_RANGES, Holding, MapId, StoreMap, Volume
from kvpact.protocol.version import LEVEL
from kvpact.sizes import MIN_RANGES

RANGES_A_NODE = 24  # at least; so one range more or less changes a share by under 5%
RAMP_STEPS = 3  # a node takes or gives up its share in up to this many maps
SMALL_STEP = 1 / 256  # of all ranges: so much may always move at once
MAX_REMEMBERED = 4096  # absent nodes, and as many drained ones
# Absent in place of all earlier ones. No ban is confirmed until the operator gives up on it.
FORGOTTEN = Volume("0" * 32, "0.0.0.0:0")

Capacities = Mapping[str, int]  # of the nodes that should own ranges, by name


def capacities_of(volumes: Collection[Volume]) -> dict[str, int]:
    """One that is unknown counts as the mean."""
    known = [volume.capacity_bytes for volume in volumes if volume.capacity_bytes > 0] or [1]
    mean = sum(known) // len(known)
    return {volume.name: max(volume.capacity_bytes, 0) or mean for volume in volumes}


def first_map(
    volumes: Collection[Volume], rng: Random, racks: Mapping[str, str] | None = None
) -> StoreMap:
    """`racks` is by name."""
    members = tuple(sorted(volumes, key=lambda volume: volume.address))
    capacities = capacities_of(members)
    ranges, total, running = _ranges_for(capacities), sum(capacities.values()), 0
    owners: list[int] = []
    for index, capacity in enumerate(capacities.values()):
        running += capacity
        owners += [index] * (ranges * running // total - len(owners))
    first = MapId(rng.getrandbits(64), 1, rng.getrandbits(32))
    plain = StoreMap(first, members, tuple(owners), (1,) * ranges, first_level=LEVEL)
    if not (named := {name: rack for name, rack in (racks or {}).items() if rack}):
        return plain
    numbers = {member.name: number for number, member in enumerate(members)}
    counts = in_whole_groups(plain.shares(), _fair(capacities, ranges), named)
    dealt = deal_by_racks([""] * ranges, counts | {"": 0}, named)
    return structs.replace(plain, owners=tuple(map(numbers.get, dealt)), racks=named, racks_since=1)


def renumbered(old: StoreMap, after: int, rng: Random) -> StoreMap:
    """The same map, with a version later than its own and than `after`."""
    new = MapId(old.id.origin, max(old.version, after) + 1, rng.getrandbits(32))
    return structs.replace(old, id=new)


def is_even(store_map: StoreMap) -> bool:
    """Whether each member is within one range of its fair share."""
    shares, ranges = store_map.shares(), len(store_map.owners)
    capacities = capacities_of(store_map.members)
    return ranges >= _ranges_for(capacities) and all(
        abs(shares[name] - fair) < 1 for name, fair in _fair(capacities, ranges).items()
    )


def _ranges_for(capacities: Capacities) -> int:
    """Enough for the smallest node, unless it is under a quarter of the mean."""
    total = sum(capacities.values())
    needed = RANGES_A_NODE * min(total / min(capacities.values()), 4 * len(capacities))
    return min(max(1 << (ceil(needed) - 1).bit_length(), MIN_RANGES), MAX_RANGES)


def _fair(capacities: Capacities, ranges: int) -> dict[str, float]:
    total = sum(capacities.values())
    return {name: ranges * capacity / total for name, capacity in capacities.items()}


@dataclass(frozen=True)
class _Listing:
    """As in `Holding`."""

    version: int
    is_owed: bool = False


class Draft:
    """The map after `old`, while it is being made. Nodes go by their names."""

    def __init__(self, old: StoreMap) -> None:
        self.members = {volume.name: volume for volume in old.members}
        self.absent = {volume.name: volume for volume in old.absent}
        self.drained = {volume.name: volume for volume in old.drained}
        self.barred = {volume.address for volume in old.drained}.intersection(old.barred)
        self.outdated, self.upgraded_to = self.drained.keys() & old.outdated, old.upgraded_to
        self._old, self._version = old, old.version + 1
        self._racks, self._racks_since = dict(old.racks), old.racks_since
        self._since = list(old.since)
        self._fair: dict[str, float] = {}
        self._holdings: dict[str, dict[int, _Listing]] = {}  # by node and range
        for holding in old.holdings:
            listed = dict.fromkeys(holding.ranges, _Listing(holding.version, holding.is_owed))
            self._holdings.setdefault(holding.name, {}).update(listed)
        owed = {index for each in old.holdings if each.is_owed for index in each.ranges}
        self._owned: dict[str, list[int]] = {name: [] for name in self.members}
        # A node gives up the last of its list first, which holds the fewest blocks.
        for index in sorted(range(len(old.since)), key=lambda i: (i in owed, old.since[i])):
            self._owned[old.members[old.owners[index]].name].append(index)

    def knows(self, name: str) -> bool:
        return name in self.members or name in self.absent or name in self.drained

    def has_blocks(self, name: str) -> bool:
        return bool(self._owned.get(name) or self._holdings.get(name))

    def rename(self, old: str, new: str) -> None:
        for volumes in (self.members, self.absent, self.drained):
            if old in volumes:
                volumes[new] = structs.replace(volumes.pop(old), name=new)
        if old in self._owned:
            self._owned[new] = self._owned.pop(old)
        if old in self._holdings:
            self._holdings[new] = self._holdings.pop(old)

    def admit(self, volume: Volume) -> None:
        """A node that is new, has moved, or is back. The last gets its ranges back at once, since
        it has their blocks. Those who only inherited them from it are then owed them no more. A new
        one owns nothing yet, so ranks can connect before it does."""
        name = volume.name
        self.members[name] = volume
        self._owned.setdefault(name, [])
        if name in self.drained:
            self.drained[name] = volume
        if self.absent.pop(name, None) is None:
            return
        owed = {i: at.version for i, at in self._holdings.get(name, {}).items() if at.is_owed}
        for other, held in self._holdings.items():
            for index in owed.keys() & held.keys():
                is_heir = held[index].version >= owed[index] and name not in self.drained
                if other == name or is_heir:
                    held[index] = _Listing(held[index].version)
        if name not in self.drained:
            for heir, ranges in self._owned.items():
                if heir != name and not owed.keys().isdisjoint(ranges):
                    self._owned[heir] = [index for index in ranges if index not in owed]
                    for index in filter(owed.__contains__, ranges):
                        self._pass(index, heir, name)

    def remember(self, earlier: StoreMap) -> None:
        """The store was founded anew, but the nodes of that map may still have blocks."""
        known = {*self.members, *self.absent, *self.drained}
        self.upgraded_to = max(self.upgraded_to, earlier.upgraded_to)
        for volume in (*earlier.absent, *earlier.members):
            if volume.has_directory and volume.name not in known:
                self.absent[volume.name] = volume
        for volume in earlier.drained:
            if volume.name not in known:
                self.drained[volume.name] = volume
                self.barred |= {volume.address}.intersection(earlier.barred)
                self.outdated |= {volume.name}.intersection(earlier.outdated)

    def set_rack(self, name: str, rack: str) -> None:
        """Of a member. Empty for none."""
        if rack != self._racks.get(name, "") and (self._owned[name] or not self._racks_since):
            self._racks_since = self._version
        self._racks[name] = rack

    def evict_all(self, evicted: Collection[str], heirs: Collection[str]) -> None:
        trial = self._trial() if evicted else self
        for name in evicted:
            trial.evict(name, heirs)
        if trial is not self:
            self._deal_by_racks(trial, [*heirs, *evicted])
            for name in evicted:
                del self._owned[name]
                self.absent[name] = self.members.pop(name)

    def evict(self, name: str, heirs: Collection[str]) -> None:
        """A range is owed to every node that was evicted with it, since any may never return."""
        staying = [volume for other, volume in self.members.items() if other != name]
        self._fair = _fair(capacities_of(staying), len(self._since))
        poorest = self._heap(heirs, 1)
        for index in self._owned.pop(name):
            heir = poorest[0][1]
            self._pass(index, name, heir, is_owed=True)
            heapq.heapreplace(poorest, (self._surplus(heir), heir))
        self.absent[name] = self.members.pop(name)

    def forget(self, name: str) -> None:
        """A node that owns nothing, with whatever it holds. If it was drained, it stays so."""
        assert not self._owned.pop(name, None)
        self.members.pop(name, None)
        self.absent.pop(name, None)
        self._holdings.pop(name, None)

    def list_holder(self, name: str, ranges: Iterable[int]) -> None:
        held = self._holdings.setdefault(name, {})
        for index in set(ranges).difference(self._owned[name], held):
            held[index] = _Listing(self._version)

    def unlist_holder(self, name: str, up_to_version: int) -> None:
        held = self._holdings.get(name, {})
        self._holdings[name] = {i: at for i, at in held.items() if at.version > up_to_version}

    def even_out(self, wanted: Collection[str], ready: Sequence[str]) -> None:
        """One step towards fair shares for the `wanted`, in which only the `ready` give or take.

        A range moves only from above a fair share to below one, and only while one of the two
        is a whole range off. A node that is less off waits for those that are, even if they have
        no part in this step. So no range moves twice, and none for a rounding's sake.
        """
        capacities = capacities_of([self.members[name] for name in wanted])
        while len(self._since) < _ranges_for(capacities):
            self._double()
        (trial := self._trial())._step_towards(capacities, ready)
        # A member that is away for a moment is no reason to deal its groups anew.
        if trial is not self and (len(ready) == len(self.members) or trial._since != self._since):
            self._deal_by_racks(trial, ready)

    def _step_towards(self, capacities: Capacities, ready: Sequence[str]) -> None:
        self._fair = _fair(capacities, len(self._since))
        small = floor(len(self._since) * SMALL_STEP)
        mean = len(self._since) / len(self._fair)
        left = {n: max(ceil(self._fair.get(n, mean) / RAMP_STEPS), small) for n in ready}
        richest, poorest = self._heap(ready, -1), self._heap(ready, 1)
        later = [0, *(self._surplus(name) for name in self._owned if name not in left)]
        more_extra, more_lack = max(later), -min(later)
        while richest and poorest:
            giver, taker = richest[0][1], poorest[0][1]
            extra, lack = self._surplus(giver), -self._surplus(taker)
            if min(extra, lack) <= 0 or max(extra, lack) < 1:
                break
            if extra < 1 <= more_extra or lack < 1 <= more_lack:
                break
            if (index := self._take_for(taker, giver)) is None:
                heapq.heappop(poorest)
                more_lack = max(more_lack, lack)
                continue
            self._pass(index, giver, taker)
            left[taker] -= 1
            left[giver] -= giver not in self._fair  # only a leaver's giving is ramped
            if left[taker]:
                heapq.heapreplace(poorest, (self._surplus(taker), taker))
            else:
                heapq.heappop(poorest)
                more_lack = max(more_lack, lack - 1)
            if left[giver]:
                heapq.heapreplace(richest, (-self._surplus(giver), giver))
            else:
                heapq.heappop(richest)
                more_extra = max(more_extra, extra - 1)

    def finish(self, rng: Random) -> StoreMap | None:
        """None if nothing has changed."""
        for name in [name for name in self.absent if name != FORGOTTEN.name][:-MAX_REMEMBERED]:
            self.forget(name)
            self.absent[FORGOTTEN.name] = FORGOTTEN
        members = tuple(sorted(self.members.values(), key=lambda volume: volume.address))
        owners = [0] * len(self._since)
        for number, member in enumerate(members):
            for index in self._owned[member.name]:
                owners[index] = number
        grouped: dict[tuple[int, str, bool], list[int]] = {}
        for name, held in self._holdings.items():
            for index, listing in sorted(held.items()):
                grouped.setdefault((listing.version, name, listing.is_owed), []).append(index)
        new = structs.replace(
            self._old,
            members=members,
            owners=tuple(owners),
            since=tuple(self._since),
            holdings=tuple(
                Holding(name, version, tuple(ranges), is_owed)
                for (version, name, is_owed), ranges in sorted(grouped.items())
            ),
            absent=tuple(self.absent.values()),
            drained=tuple(self.drained.values())[-MAX_REMEMBERED:],
            racks={m.name: rack for m in members if (rack := self._racks.get(m.name))},
            racks_since=self._racks_since,
            barred=tuple(sorted(self.barred & {each.address for each in self.drained.values()})),
            outdated=tuple(sorted(self.outdated & self.drained.keys())),
            upgraded_to=self.upgraded_to,
        )
        return None if new == self._old else renumbered(new, 0, rng)

    def _trial(self) -> "Draft":
        """Where a change is made first. With racks that is a copy, which only shows how many ranges
        each node is to have. So an editor that knows no racks finds nothing to even out."""
        if not any(self._racks.get(name) for name in self.members):
            return self
        trial = copy.copy(self)
        trial.members, trial.absent = dict(self.members), {}
        trial._since = list(self._since)
        trial._owned = {name: list(ranges) for name, ranges in self._owned.items()}
        trial._holdings = {}
        return trial

    def _deal_by_racks(self, trial: "Draft", nodes: Iterable[str]) -> None:
        """A group waits while one of its takers still holds the range; `_take_for` says why."""
        owners = [""] * len(self._since)
        for name, ranges in self._owned.items():
            for index in ranges:
                owners[index] = name
        fair = {name: trial._fair.get(name, 0.0) for name in sorted(nodes)}
        counts = {name: len(trial._owned.get(name, ())) for name in self._owned}
        counts = in_whole_groups(counts, fair, self._racks)
        dealt = deal_by_racks(owners, {name: counts[name] for name in fair}, self._racks)
        for group in groups_of(len(owners)) if dealt != owners else ():
            moves = [(i, owners[i], dealt[i]) for i in group if owners[i] != dealt[i]]
            must_wait = any(i in self._holdings.get(taker, ()) for i, _, taker in moves)
            for index, giver, taker in moves:
                if (is_evicted := giver not in trial.members) or not must_wait:
                    self._owned[giver].remove(index)
                    self._pass(index, giver, taker, is_evicted)

    def _take_for(self, taker: str, giver: str) -> int | None:
        """Not a range that the taker still holds. Two maps would then put the two nodes in opposite
        orders, and ranks with different maps would send one block's slices to different nodes."""
        ranges, held = self._owned[giver], self._holdings.get(taker, {})
        at = next((at for at in reversed(range(len(ranges))) if ranges[at] not in held), None)
        return None if at is None else ranges.pop(at)

    def _pass(self, index: int, giver: str, taker: str, is_owed: bool = False) -> None:
        """The caller has taken the range off the giver's list."""
        self._owned[taker].append(index)
        self._since[index] = self._version
        self._holdings.get(taker, {}).pop(index, None)
        self._holdings.setdefault(giver, {})[index] = _Listing(self._version, is_owed)

    def _double(self) -> None:
        count = len(self._since)
        self._since *= 2
        for name, ranges in self._owned.items():
            self._owned[name] = [half for index in ranges for half in (index, index + count)]
        for held in self._holdings.values():
            held.update({index + count: listing for index, listing in held.items()})

    def _surplus(self, name: str) -> float:
        return len(self._owned[name]) - self._fair.get(name, 0)

    def _heap(self, nodes: Iterable[str], sign: int) -> list[tuple[float, str]]:
        return sorted((sign * self._surplus(name), name) for name in nodes)
