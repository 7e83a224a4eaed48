"""Which ranks have made fewer switches than their peers, and so may hold older weights. Pure.

Ranks are compared from the last point at which they were level: a private name that was used, a
given name, or the opening at which they first met. A rank that has opened since then is not
compared, because nothing says which of its peers' switches its weights belong to.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from kvpact.ipc.records import Count, Token

_Progress = tuple[int, bytes]
"""A number of switches, and the given name that they followed, if any."""


def behind(tokens: Sequence[Token], first_met: Collection[tuple[int, ...]]) -> dict[int, Count]:
    """Those ranks, each with the count that would make it level.

    `first_met` has every rank's opening, as each executor first saw them.
    """
    groups: dict[object, dict[int, int]] = defaultdict(dict)  # each rank's switches when level
    for level in {token.level for token in tokens if len(token.level) == len(tokens)}:
        for rank, (opening, switches) in enumerate(level):
            if tokens[rank].count.opening == opening:
                groups[level][rank] = switches
    counts = [token.count for token in tokens]
    if not groups:
        for rank, count in enumerate(counts):
            if count.named or all(met[rank] == count.opening for met in first_met):
                groups[None][rank] = 0
    caught_up = {}
    for group in groups.values():
        furthest = max(_progress(counts[rank], since) for rank, since in group.items())
        for rank, since in group.items():
            if _progress(counts[rank], since) != furthest:
                caught_up[rank] = _count_at(furthest, counts[rank], since)
    return caught_up


def _progress(count: Count, since: int) -> _Progress:
    if count.named_at > since:
        return count.switches - count.named_at, count.named
    return count.switches - since, b""


def _count_at(progress: _Progress, count: Count, since: int) -> Count:
    switches, named = progress
    if named:
        return Count(count.opening, since + 1 + switches, named, since + 1)
    return Count(count.opening, since + switches)
