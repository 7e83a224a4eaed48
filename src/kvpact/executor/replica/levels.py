"""Whether the ranks hold the same weights, as far as their switches show. Pure.

`client/generations.py` has the rule.
"""

from collections.abc import Iterable, Sequence

from kvpact.ipc.records import Level, Pledges


def joined_by(pledge: bytes, known: Iterable[Pledges]) -> Pledges:
    """The base that this pledge has gone into, if any."""
    return next((pledges for pledges in known if pledge in pledges), ())


def new_base(levels: Sequence[Level]) -> Pledges:
    """Every rank's pledge, if those make a base."""
    if all(level.offered for level in levels) and len({x.since_pledge for x in levels}) == 1:
        return tuple(level.pledge for level in levels)
    return ()


def behind(levels: Sequence[Level]) -> set[int] | None:
    """The ranks that have had fewer updates. None if they count from different bases."""
    if len({level.base for level in levels}) > 1 or not levels[0].base:
        return None
    most = max(level.updates for level in levels)
    return {rank for rank, level in enumerate(levels) if level.updates < most}
