"""Where runs may lie in a store whose map changes. Pure: no I/O and no clock.

A run's second home is its first candidate on another node than the first home, and so depends on
the map. A block never changes its place, so a walk also asks each candidate that can have been the
second home under an earlier map, as far as the ranges that have kept their owner since can tell.

If those two homes are in one rack, the first one's *opposite* takes the second's place. Earlier
writers may have chosen either, so a walk asks the other one too for its first missing block.
"""

from bisect import bisect
from collections.abc import Mapping, Sequence
from math import ceil, log

from kvpact.keys.chains import Groups, candidates, homes, owner
from kvpact.keys.racks import opposite

RUNS_A_LONE_HOME = 100  # at most one in so many runs has no second home ...
MAX_DEPTH = 5  # ... but in a store of two nodes, one in 32


class PastHomes:
    has_racks = False

    def __init__(self, owners: Sequence[str], since: Sequence[int], groups: Groups) -> None:
        """`since` has, for each entry of `owners`, the version of the map that assigned it."""
        self.owners = owners
        self._since = since
        self._groups = groups
        oldest = dict.fromkeys(owners, max(since))
        for node, version in zip(owners, since, strict=True):
            oldest[node] = min(oldest[node], version)
        self._owning_from = sorted(oldest.values())
        self._depth_now, self._first_depth = self._depth(self._owning_from[-1]), self._depth(1)

    def homes(self, head: bytes) -> tuple[list[int], list[int]]:
        """The homes for new blocks, and the other places that every walk asks."""
        return self._homes(head, self._depth_now)

    def deep_homes(self, head: bytes) -> list[int]:
        """The rest of those that may have been a home: deeper than writers now go, and moved since.
        A walk asks them only for its first missing block, or all walks would stay costly."""
        if self._first_depth == self._depth_now:
            return []
        current, former = self.homes(head)
        return [p for p in self._homes(head, MAX_DEPTH)[1] if p not in current + former]

    def deep_lanes(self, head: bytes) -> list[tuple[int, ...]]:
        """The places of their lanes."""
        return list(map(self._groups.lanes, self.deep_homes(head)))

    def all_lanes(self, head: bytes) -> list[tuple[int, ...]]:
        """Of each home that a walk may ask, deep or not."""
        current, former = self.homes(head)
        return [*map(self._groups.lanes, current + former), *self.deep_lanes(head)]

    def _homes(self, head: bytes, any_age_to: int) -> tuple[list[int], list[int]]:
        """Blocks follow their range, and so may be of any age. Beyond the depth `any_age_to`, only
        those count that never moved."""
        owners, since, places = self.owners, self._since, list(candidates(head))
        asked = homes(head, owners)
        current = [place for place in asked if places.index(place) <= self._depth_now]
        for depth, place in enumerate(places[: self._first_depth + 1]):  # none was ever deeper
            if place in asked:
                continue
            version = 1
            if depth > any_age_to:
                version = min([owner(since, lane) for lane in self._groups.lanes(place)])
                if depth > self._depth(version):
                    continue
            passed = {owner(owners, p) for p in places[:depth] if owner(since, p) <= version}
            own = owner(owners, place) if owner(since, place) <= version else None
            if len(passed) <= 1 and own not in passed:
                asked.append(place)
        return current, asked[len(current) :]

    def _depth(self, version: int) -> int:
        """How many candidates a writer has tried for a second home, at most, from that version on.
        Without such a limit, walks would have to ask more homes with each change of the map."""
        nodes = max(bisect(self._owning_from, version), 2)
        return min(ceil(log(RUNS_A_LONE_HOME, nodes)), MAX_DEPTH)


class HomesInRacks(PastHomes):
    """For a map that has racks, or had."""

    def __init__(
        self,
        owners: Sequence[str],
        since: Sequence[int],
        groups: Groups,
        racks: Mapping[str, str],
        racks_since: int,
    ) -> None:
        """`racks` is by node. None has changed its own after the version `racks_since`."""
        super().__init__(owners, since, groups)
        self.has_racks = len(set(racks.values())) > 1
        self._racks, self._racks_since = racks, racks_since

    def homes(self, head: bytes) -> tuple[list[int], list[int]]:
        current, former = super().homes(head)
        rack = self._rack(first := current[0])
        if self._rack(current[-1]) == rack != self._rack(opposite(first)):
            return [first, opposite(first)], former
        return current, former

    def deep_homes(self, head: bytes) -> list[int]:
        plain, deep = super().homes(head)[0], super().deep_homes(head)
        first, second, *_ = candidates(head)
        versions = owner(self._since, first), owner(self._since, second), self._racks_since
        if max(versions) == 1 and self._rack(first) != self._rack(second):
            return deep
        asked = set[int]().union(*self.homes(head))
        return [p for p in dict.fromkeys([*deep, *plain, opposite(first)]) if p not in asked]

    def _rack(self, place: int) -> str | None:
        return self._racks.get(owner(self.owners, place))


class ListedHomes(PastHomes):
    """For a fixed list that has racks, or had. No place changes its node there, but homes and lanes
    depend on the racks."""

    def __init__(self, owners: Sequence[str], history: Sequence[Groups]) -> None:
        """`history` has each way in which the nodes have formed groups. The present one is last."""
        self.owners, self.history, self._groups = owners, history, history[-1]
        self.has_racks = bool(self._groups.racks)
        self._all = list(dict.fromkeys(history))

    def homes(self, head: bytes) -> tuple[list[int], list[int]]:
        return self._groups.homes(head), []

    def deep_lanes(self, head: bytes) -> list[tuple[int, ...]]:
        return [groups.lanes(home) for groups in self._all for home in groups.homes(head)]

    all_lanes = deep_lanes


class FixedHomes(PastHomes):
    """For a store that moves places between its nodes and keeps no history: a Valkey cluster.

    A run lies only at its first two candidates, so that no move changes where a walk must ask. If
    those share a node, it has no second home. Earlier releases then went on to further candidates,
    so a walk also asks the one that they would choose now.
    """

    def __init__(self, owners: Sequence[str]) -> None:
        self.owners = owners

    def homes(self, head: bytes) -> tuple[list[int], list[int]]:
        first, second, *_ = candidates(head)
        chosen = homes(head, self.owners)
        return (chosen, []) if second in chosen else ([first], [second, *chosen[1:]])

    def deep_lanes(self, head: bytes) -> list[tuple[int, ...]]:
        return []

    all_lanes = deep_lanes  # since no move adds a home
