"""Makes a replica's offloads of one plain key take effect in the order of their submits.

A node orders the writes of a block by when they become complete. That does not follow the order of
submission, since it serves short offloads first. So on each rank, an offload that shares a key with
an earlier one starts only once the rank's I/O for that one has ended. A write is complete with its
last rank's slice, so the earlier write is then complete first, or can never be published.

No rank waits here for another. But a claim waits at its node for an offload that needs all ranks,
so ranks must not hold back different ones. Calls with names may come in any order. So each goes
after the last id that any rank took before it, in the same epoch, and those after one id go in the
order in which the leader pairs them. Two calls that all ranks made in one order keep that order.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from itertools import accumulate, count, pairwise, repeat, takewhile
from math import inf
from operator import attrgetter

from msgspec import Struct, field

from kvpact.agreement.messages import NO_ID


class _Offload(Struct, eq=False):
    handle: int
    keys: list[bytes]
    place: tuple[int, float]  # its id and 0, or the id that it follows and a rising number
    earlier: int = 0  # offloads that share a key with it and are still here
    later: "list[_Offload]" = field(default_factory=list)  # those that count it in their `earlier`
    moved_s: float = -inf  # when one that it waits for last got further
    ended: bool = False  # it goes once it has ended and nothing is earlier


class OffloadOrder:
    def __init__(self) -> None:
        self.freed: list[int] = []  # handles that may now start; `Operations` takes them
        self._offloads: dict[int, _Offload] = {}  # by handle, the oldest first
        self._latest: dict[bytes, _Offload] = {}  # for each key
        self._unpaired: dict[int, None] = {}  # handles of those with names
        self._all_after = NO_ID  # of the last to be paired
        self._pairings = count(1)
        self._seen_id = NO_ID  # no call up to this one is still to come, whatever its keys
        # For which id each waits, and until when. The lowest id comes first.
        self._early: OrderedDict[int, tuple[int, float]] = OrderedDict()

    def enter(
        self, handle: int, lengths: bytes, packed_keys: bytes, op_id: int | None, after: int = NO_ID
    ) -> None:
        """One with a name has no `op_id`, and follows the id `after` on this rank."""
        ends = accumulate(lengths, initial=0)
        keys = [packed_keys[start:end] for start, end in pairwise(ends)]
        if op_id is None:
            self._unpaired[handle] = None
        offload = _Offload(handle, keys, (after, inf) if op_id is None else (op_id, 0))
        if any(earlier.place > offload.place for earlier in self._append(offload)):
            self._sort()

    def paired(self, handle: int, after: int, until_s: float, all_after: int = NO_ID) -> None:
        """It follows the id `after`, and passes the unpaired ones that do too. If this rank has
        yet to make that call, it may share a key, and is waited for until that time.

        Every rank had got as far as `all_after`, so no offload that is still unpaired is before it.
        """
        if (offload := self._offloads.get(handle)) is None:
            return
        self._unpaired.pop(handle, None)
        if after > self._seen_id:
            self._await_id(handle, after, until_s)
        moves = after != offload.place[0] or next(iter(self._unpaired), handle) < handle
        self._all_after, offload.place = all_after, (after, next(self._pairings))
        if moves and (offload.earlier or offload.later):
            self._sort()

    def _await_id(self, handle: int, after: int, until_s: float) -> None:
        early = self._early
        higher = [*takewhile(lambda other: early[other][0] > after, reversed(early))]
        early[handle] = after, min([until_s, *(early[other][1] for other in higher)])
        for other in reversed(higher):
            early.move_to_end(other)

    def passed(self, op_id: int, now: float) -> None:
        """The rank has made, refused or skipped every offload up to this id."""
        self._seen_id = max(self._seen_id, op_id)
        while self._early:
            handle, (after, until_s) = next(iter(self._early.items()))
            if after > self._seen_id and now < until_s:
                break
            self._seen_id = max(self._seen_id, after)
            del self._early[handle]
            self.freed.append(handle)

    def _sort(self) -> None:
        for handle in self._unpaired:
            offload = self._offloads[handle]
            offload.place = max(offload.place, (self._all_after, inf))
        offloads = [offload for offload in self._offloads.values() if not offload.ended]
        offloads.sort(key=attrgetter("place"))
        self._offloads, self._latest = {}, {}
        for offload in offloads:
            waited, offload.earlier, offload.later = offload.earlier, 0, []
            self._append(offload)
            if waited and not offload.earlier:
                self.freed.append(offload.handle)

    def _append(self, offload: _Offload) -> Iterable[_Offload]:
        """Returns those that it now waits for."""
        self._offloads[offload.handle], keys = offload, offload.keys
        awaited = dict.fromkeys(filter(None, map(self._latest.get, keys)))
        for earlier in awaited:
            earlier.later.append(offload)
            offload.earlier += 1
        self._latest.update(zip(keys, repeat(offload)))
        return awaited

    def holds_up(self, handle: int) -> bool:
        offload = self._offloads.get(handle)
        return offload is not None and (offload.earlier > 0 or handle in self._early)

    def moved_s(self, handle: int) -> float:
        return self._offloads[handle].moved_s if handle in self._offloads else -inf

    def pass_on_progress(self, moved_s: Callable[[int], float]) -> None:
        """Count an offload's progress for all that wait behind it, so that they time out only if
        the first one stands still."""
        for offload in self._offloads.values():
            if offload.later and not offload.earlier:
                offload.moved_s = max(offload.moved_s, moved_s(offload.handle))
            for later in offload.later:
                later.moved_s = max(later.moved_s, offload.moved_s)

    def leave(self, handle: int, moved_s: float) -> None:
        """The offload will send no more. `moved_s` is its last progress, or -inf if it failed."""
        if (offload := self._offloads.get(handle)) is None:
            return
        self._unpaired.pop(handle, None)
        self._early.pop(handle, None)
        offload.ended, offload.moved_s = True, max(offload.moved_s, moved_s)
        going = deque([] if offload.earlier else [offload])
        while going:
            del self._offloads[(offload := going.popleft()).handle]
            own = [k for k in offload.keys if self._latest[k] is offload] if offload.later else None
            deque(map(self._latest.pop, offload.keys if own is None else own, repeat(None)), 0)
            for later in offload.later:
                later.earlier -= 1
                later.moved_s = max(later.moved_s, offload.moved_s)
                if not later.earlier and later.ended:
                    going.append(later)
                elif not later.earlier:
                    self.freed.append(later.handle)
