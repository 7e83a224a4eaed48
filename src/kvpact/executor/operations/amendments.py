"""The last step of a call with `retain_s` or `expire_s`, between its I/O and its vote.

It names each write that the call has found or completed to that write's node, in a lookup of exact
keys. So the terms follow a block along its route like any read. What the nodes have promised goes
into the vote, and is agreed with it.
"""

from array import array
from collections.abc import Mapping, Sequence
from itertools import chain, count, groupby, islice, repeat

from msgspec import Struct

from kvpact.agreement.messages import Vote
from kvpact.backends.positions import pick, put_at
from kvpact.backends.progress import Progress
from kvpact.backends.task import EXPIRE, LOOKUP, Stretch, Task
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
        for position in self.positions:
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


class _Round(Amending, gc=False):
    def ended_vote(self) -> Vote:
        own = bytearray(self.vote.codes)
        put_at(own, self.positions, bytes(self.task.codes))
        self.vote.codes = bytes(own)
        return self.vote


def of_round(task: Task, terms: Terms, vote: Vote, progress: Progress) -> Amending | None:
    """It follows that of `of_keys`; see `transfer/expiry_rounds.py`."""
    confirmed = codes.HIT, codes.STORED if task.offload else codes.ABSENT
    if not (positions := [at for at, code in enumerate(vote.codes) if code in confirmed]):
        return None
    ids, called_s = task.ids_at(positions), task.progress.taken_s
    to_all = Task(task.handle, EXPIRE, ids, terms=terms, called_s=called_s, progress=progress)
    to_all.codes[:] = pick(vote.codes, positions)
    to_all.nodes.update(task.nodes)
    return _Round(to_all, vote, positions, task.count)


def of_keys(
    task: Task, terms: Terms, vote: Vote, progress: Progress, twins: Mapping[int, Sequence[int]]
) -> Amending | None:
    """For an offload or a lookup. `twins` has the other places at which matches have found a
    place's lane. They may have given keys for those, so the copies there are retained too."""
    positions = [at for at, code in enumerate(task.codes) if code in (codes.STORED, codes.HIT)]
    if not positions:
        return None
    places = [*chain(*[repeat(place, stop - start) for place, start, stop in task.stretches])]
    hits = (
        [at for at in positions if task.codes[at] == codes.HIT] if terms.retain_s and places else []
    )
    copies = [(at, to) for at in hits for to in twins.get(places[at], ())][
        : MAX_KEYS - len(positions)
    ]
    ids = task.ids_at(positions)
    ids += b"".join([to.to_bytes(4, "little") + task.ids_at([at])[4:] for at, to in copies])
    places = [*pick(places, positions), *[to for _, to in copies]] if places else []
    stamps = array("Q", [*pick(task.stamps, positions), *[task.stamps[at] for at, _ in copies]])
    blocks = ids, _stretches(places), stamps, b"", task.identity
    called_s = task.progress.taken_s
    lookup = Task(task.handle, LOOKUP, *blocks, terms=terms, called_s=called_s, progress=progress)
    return Amending(lookup, vote, positions + [at for at, _ in copies], task.count, len(copies))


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


def _stretches(places: Sequence[int]) -> list[Stretch]:
    stretches, start = [], 0
    for place, same in groupby(places):
        stretches.append((place, start, start := start + len(list(same))))
    return stretches
