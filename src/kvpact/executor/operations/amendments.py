"""The last step of a call with `retain_s` or `expire_s`, between its I/O and its vote.

It names each write that the call has found or completed to that write's node, in a lookup of exact
keys. So the terms follow a block along its route like any read. What the nodes have promised goes
into the vote, and is agreed with it. So does their word that a write outlasts the `expire_s`.
"""

from array import array
from collections.abc import Mapping, Sequence
from itertools import chain, count, groupby, islice, repeat

from msgspec import Struct

from kvpact.agreement.messages import Vote
from kvpact.backends.positions import pick
from kvpact.backends.progress import Progress
from kvpact.backends.task import LOOKUP, Stretch, Task
from kvpact.executor.matching.originals import Original
from kvpact.keys.chains import Plan
from kvpact.protocol import codes, details
from kvpact.protocol.keeping import RETAINED_HIT
from kvpact.protocol.messages import Identify
from kvpact.protocol.terms import Terms
from kvpact.sizes import MAX_KEYS


class Amending(Struct, gc=False):
    task: Task
    vote: Vote  # that waits for it
    positions: Sequence[int]  # of the task's blocks, among the call's. One may come twice
    count: int  # of the call's
    copies: int = 0  # the task's last blocks are other copies, which need not be there

    def ended_vote(self) -> Vote:
        vote, found = self.vote, self.task.codes
        retained, own = bytearray(vote.details.ljust(self.count, b"\0")), bytearray(vote.codes)
        must_confirm = self.task.terms and self.task.terms.expire_s is not None
        for position in self.positions[: len(found) - self.copies]:
            retained[position] = details.RETAINED
        for at, (position, code) in enumerate(zip(self.positions, found, strict=True)):
            is_own = at < len(found) - self.copies
            if code != RETAINED_HIT and (is_own or code != codes.ABSENT):
                retained[position] = 0
            if must_confirm and is_own and code > codes.HIT:
                if code != codes.ABSENT:
                    own[position] = code
                elif own[position] == codes.HIT:  # a new write that has gone needs no time
                    own[position] = codes.INCOMPLETE_WRITE
        vote.codes, vote.details = bytes(own), bytes(retained)
        return vote


def of_keys(task: Task, terms: Terms, vote: Vote, progress: Progress) -> Amending | None:
    """For an offload or a lookup."""
    positions = [at for at, code in enumerate(task.codes) if code in (codes.STORED, codes.HIT)]
    if not positions:
        return None
    places = pick(_places(task), positions) if task.placed else []
    stamps = array("Q", pick(task.stamps, positions))
    blocks = task.ids_at(positions), _stretches(places), stamps, b"", task.identity
    lookup = Task(
        task.handle,
        LOOKUP,
        *blocks,
        terms=terms,
        called_s=task.progress.taken_s,
        amends_offload=task.offload is not None,
        progress=progress,
    )
    return Amending(lookup, vote, positions, task.count)


def of_twins(
    task: Task, own: Amending, progress: Progress, known: Mapping[int, Sequence[int]]
) -> Amending | None:
    """It follows that of `of_keys`. Matches may have given keys for the hits' other homes, so the
    copies there are retained too. The nodes have named those, or they are `known` from walks."""
    if own.copies or not ((terms := own.task.terms) and terms.retain_s and task.placed):
        return None
    places = _places(task)
    twins = {place: set(known.get(place, ())) for place, _, _ in task.stretches}
    for place, other in own.task.twins:
        twins.setdefault(place, set()).add(other)
    hits = [at for at in own.positions if own.vote.codes[at] == codes.HIT]
    copies = [(to, at) for at in hits for to in twins[places[at]]]
    if not (copies := sorted(copies[:MAX_KEYS])):
        return None
    homes, positions = zip(*copies, strict=True)
    ids = b"".join([to.to_bytes(4, "little") + task.ids_at([at])[4:] for to, at in copies])
    stamps = array("Q", [task.stamps[at] for at in positions])
    blocks, called_s = (ids, _stretches(homes), stamps, b"", task.identity), own.task.called_s
    lookup = Task(task.handle, LOOKUP, *blocks, terms=terms, called_s=called_s, progress=progress)
    return Amending(lookup, own.vote, positions, task.count, len(copies))


def of_match(
    handle: int,
    terms: Terms,
    plan: Plan,
    originals: Sequence[Original],
    names: Sequence[bytes],
    identity: Identify | None,
    vote: Vote,
    progress: Progress,
) -> Amending | None:
    """`names` ends with those of the match's blocks. An earlier match may have given the keys of
    any of the `originals`, so all are retained."""
    if not plan.hits:
        return None
    places = [*chain(*[repeat(place, count) for place, count in plan.pieces])]
    names = names[-len(places) :]
    writes = [*zip(count(), places, array("Q", plan.stamps), strict=False)]
    for each in originals:
        writes += zip(count(each.start), repeat(each.place), array("Q", each.stamps), strict=False)
    positions, homes, stamps = zip(*islice(dict.fromkeys(writes), MAX_KEYS), strict=True)
    hits = zip(homes, positions, strict=True)
    ids = b"".join([place.to_bytes(4, "little") + names[at] for place, at in hits])
    blocks = ids, _stretches(homes), array("Q", stamps), b"", identity
    lookup = Task(handle, LOOKUP, *blocks, terms=terms, progress=progress)
    return Amending(lookup, vote, positions, plan.hits, len(positions) - plan.hits)


def _places(task: Task) -> list[int]:
    return [*chain(*[repeat(place, stop - start) for place, start, stop in task.stretches])]


def _stretches(places: Sequence[int]) -> list[Stretch]:
    stretches, start = [], 0
    for place, same in groupby(places):
        stretches.append((place, start, start := start + len(list(same))))
    return stretches
