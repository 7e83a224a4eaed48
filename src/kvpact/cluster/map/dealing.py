"""Which ranges each node owns in a store with racks. Pure: no I/O and no clock.

`shares.py` decides how many ranges a node owns, and this picks them. It aims at these, in order:

1. The four ranges of a group are in one rack, so a lost rack costs only its own share of the runs.
2. A group and its opposite are in different racks, so that a run can have a home in each.
3. The ranges of a group are on different nodes, so that a reload uses four links.
4. Few ranges change their owner.

The result depends only on the arguments, and dealing it again changes nothing. So the same rule
founds a store, follows any change of its nodes, and mends a map that was made without racks.
"""

import heapq
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from math import ceil

from kvpact.keys.chains import WIDTH, Groups
from kvpact.keys.racks import opposite
from kvpact.sizes import MIN_RANGES

_Group = tuple[int, ...]  # its ranges


def deal_by_racks(
    owners: Sequence[str], counts: Mapping[str, int], racks: Mapping[str, str]
) -> list[str]:
    """The new owner of each range. Only the nodes in `counts` give or take, and each ends with so
    many. Nodes that `racks` lacks count as one more rack."""
    racks, dealt = defaultdict(str, racks), list(owners)
    nodes = defaultdict[str, dict[str, int]](dict)
    for node, count in counts.items():
        if count:
            nodes[racks[node]][node] = count
    for rack, groups in _ToRacks(owners, counts, racks).deal().items():
        _ToNodes(dealt, groups, nodes[rack]).deal()
    return dealt


def in_whole_groups(
    counts: Mapping[str, int], fair: Mapping[str, float], racks: Mapping[str, str]
) -> dict[str, int]:
    """The counts, changed so that each rack's add up to whole groups, if that can be done by
    rounding some `fair` shares the other way. Other nodes keep theirs."""
    by_rack = defaultdict[str, list[str]](list)
    for node in sorted(counts):
        by_rack[racks.get(node, "")].append(node)
    roundings = [_Rounding(nodes, counts, fair) for nodes in by_rack.values()]
    if not all(rounding.allows(rounding.gain) for rounding in roundings):
        return dict(counts)
    while excess := sum(rounding.gain for rounding in roundings):
        step = -WIDTH if excess > 0 else WIDTH
        if not (able := [each for each in roundings if each.allows(each.gain + step)]):
            return dict(counts)
        min(able, key=lambda each: abs(each.gain + step)).gain += step
    rounded = dict(counts)
    for each in roundings:
        for node in each.under[: each.gain] if each.gain > 0 else each.over[: -each.gain]:
            rounded[node] += 1 if each.gain > 0 else -1
    return rounded


class _Rounding:
    """How many ranges one rack gains by that. Each node gains or loses one at most."""

    def __init__(self, nodes: list[str], counts: Mapping[str, int], fair: Mapping[str, float]):
        self.over = [node for node in nodes if counts[node] > fair.get(node, counts[node])]
        self.under = [node for node in nodes if counts[node] < fair.get(node, counts[node])]
        odd = sum(counts[node] for node in nodes) % WIDTH
        self.gain = min(-odd, WIDTH - odd, key=lambda gain: (not self.allows(gain), abs(gain)))

    def allows(self, gain: int) -> bool:
        return -len(self.over) <= gain <= len(self.under)


@lru_cache(2)
def groups_of(range_count: int) -> list[_Group]:
    lanes = Groups(MIN_RANGES, WIDTH).lanes
    firsts = [index for index in range(range_count) if index % MIN_RANGES < MIN_RANGES // WIDTH]
    return list(map(lanes, firsts))


class _Room:
    """How many more ranges each of some racks, or nodes, is to get."""

    def __init__(self, counts: Mapping[str, int]) -> None:
        self.left = Counter(counts)
        self._heap = sorted((-count, name) for name, count in counts.items())  # may be too high

    def roomiest(self, size: int, is_fit: Callable[[str], bool] = lambda _: True) -> str | None:
        heap, passed, found = self._heap, [], None
        while heap and found is None and -heap[0][0] >= size:
            if (left := self.left[name := heap[0][1]]) != -heap[0][0]:
                heapq.heapreplace(heap, (-left, name))
            elif is_fit(name):
                found = name
            else:
                passed.append(heapq.heappop(heap))
        for entry in passed:
            heapq.heappush(heap, entry)
        return found


class _ToRacks:
    """Groups go by their first range."""

    def __init__(
        self, owners: Sequence[str], counts: Mapping[str, int], racks: Mapping[str, str]
    ) -> None:
        self._owners, self._racks = owners, racks
        totals = Counter[str]()
        for node, count in counts.items():
            totals[racks[node]] += count
        self._room = _Room(totals)
        self._rack_of: dict[int, str] = {}  # those that have least reason to be there come last
        self._movable: dict[int, _Group] = {}
        self._crowded: set[str] = set()  # racks that have one of every two opposites
        self._claims: list[tuple[int, int, str]] = []  # how much of a group is in a rack already
        for group in groups_of(len(owners)):
            weights: dict[str, int] = {}
            for node in [owners[index] for index in group]:
                if weight := bool(counts[node]) if node in counts else WIDTH:
                    weights[racks[node]] = weights.get(racks[node], 0) + weight
            self._movable[group[0]] = tuple([i for i in group if owners[i] in counts])
            self._claims += [(weight, group[0], rack) for rack, weight in weights.items()]
        self._claims.sort(key=lambda claim: -claim[0])

    def deal(self) -> dict[str, list[_Group]]:
        """What each rack gets of each group."""
        self._place_all(apart=True)
        for first in self._homeless():
            self._place_by_swap(first)
        self._place_all(apart=False)
        dealt = defaultdict[str, list[_Group]](list)
        for first, rack in self._rack_of.items():
            dealt[rack].append(self._movable[first])
        for index, rack in self._fill_gaps().items():
            dealt[rack].append((index,))
        return dealt

    def _homeless(self) -> list[int]:
        return [first for first in self._movable if first not in self._rack_of]

    def _opposite_rack(self, first: int) -> str | None:
        groups = Groups(MIN_RANGES, WIDTH)
        return self._rack_of.get(min(groups.lanes(opposite(first) % len(self._owners))))

    def _place(self, first: int, rack: str) -> None:
        self._rack_of[first] = rack
        self._room.left[rack] -= len(self._movable[first])

    def _place_all(self, apart: bool) -> None:
        for _, first, rack in self._claims:
            fits = first not in self._rack_of and self._room.left[rack] >= len(self._movable[first])
            if fits and not (apart and rack == self._opposite_rack(first)):
                self._place(first, rack)
        for first in self._homeless():
            self._place_anywhere(first, self._opposite_rack(first) if apart else None)

    def _place_anywhere(self, first: int, shunned: str | None) -> None:
        rack = self._room.roomiest(len(self._movable[first]), lambda rack: rack != shunned)
        if rack is not None:
            self._place(first, rack)

    def _place_by_swap(self, first: int) -> None:
        """Only its opposite's rack has room. Another group may go there, and leave it a place."""
        size = len(self._movable[first])
        if (rack := self._room.roomiest(size)) is None or size < WIDTH or rack in self._crowded:
            return
        for other, left_rack in reversed(self._rack_of.items()):
            is_whole = len(self._movable[other]) == WIDTH
            if is_whole and rack not in (left_rack, self._opposite_rack(other)):
                self._place(other, rack)
                self._rack_of[first] = left_rack
                return
        self._crowded.add(rack)

    def _fill_gaps(self) -> dict[int, str]:
        """A small rack's share may be no multiple of four. The last few groups are then split."""
        ranges = [index for first in self._homeless() for index in self._movable[first]]
        room, chosen = self._room, dict[int, str]()
        for index in ranges:
            if room.left[own := self._racks[self._owners[index]]]:
                chosen[index] = own
                room.left[own] -= 1
        for index in ranges:
            if index not in chosen and (rack := room.roomiest(1)) is not None:
                chosen[index] = rack
                room.left[rack] -= 1
        return chosen


class _ToNodes:
    """Deals one rack's groups to its nodes, by changing `owners`."""

    def __init__(self, owners: list[str], groups: list[_Group], counts: Mapping[str, int]) -> None:
        self._owners, self._groups, self._counts = owners, groups, counts
        total = sum(counts.values())
        self._most = {node: ceil(WIDTH * count / total) for node, count in counts.items()}
        self._dealt: dict[int, str] = {}
        self._swappable = deque(groups)

    def deal(self) -> None:
        self._keep()
        room = _Room(Counter(self._counts) - Counter(self._dealt.values()))
        late = [(group, i) for group, i in self._open() if not self._give(group, i, room)]
        # These must share a node with more of their group than they should, so they need not move.
        for _, index in late:
            if room.left[node := self._owners[index]]:
                self._dealt[index] = node
                room.left[node] -= 1
        for (_, index), node in zip(self._open(), sorted(room.left.elements()), strict=True):
            self._dealt[index] = node
        for index, node in self._dealt.items():
            self._owners[index] = node

    def _open(self) -> list[tuple[_Group, int]]:
        return [(group, i) for group in self._groups for i in group if i not in self._dealt]

    def _may_join(self, node: str, group: _Group) -> bool:
        return list(map(self._dealt.get, group)).count(node) < self._most.get(node, 0)

    def _keep(self) -> None:
        """A node that has too many gives up ranges of groups that lose no other, since one taker
        could not have several of a group."""
        dealt, kept = self._dealt, defaultdict[str, list[tuple[_Group, int]]](list)
        for group, index in self._open():
            if self._may_join(node := self._owners[index], group):
                dealt[index] = node
                kept[node].append((group, index))
        for node, own in kept.items():
            if len(own) > self._counts[node]:
                own.sort(key=lambda each: sum(map(dealt.__contains__, each[0])))
                for _, index in own[self._counts[node] :]:
                    del dealt[index]

    def _give(self, group: _Group, index: int, room: _Room) -> bool:
        if (node := room.roomiest(1, lambda node: self._may_join(node, group))) is not None:
            self._dealt[index] = node
        elif (node := room.roomiest(1)) and (other := self._to_swap(node, group)) is not None:
            self._dealt[index], self._dealt[other] = self._dealt[other], node
        else:
            return False
        room.left[node] -= 1
        return True

    def _to_swap(self, node: str, group: _Group) -> int | None:
        """A range that the node may take instead, from one that may join this group."""
        for _ in range(len(self._swappable)):
            self._swappable.rotate()
            if self._may_join(node, other := self._swappable[0]):
                for index in other:
                    if index in self._dealt and self._may_join(self._dealt[index], group):
                        return index
        return None
