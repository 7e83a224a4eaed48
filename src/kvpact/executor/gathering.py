"""Pairs the calls of the ranks that share an executor.

Calls become an operation only once each of those ranks has made one with the same id or name, and
the same keys and generation. Any other call fails here. Nothing has been sent or voted for it, so
it has failed on every rank, whichever of them hears so.

A rank that comes to a failed call is told at once. If it waited out a timeout of its own, a caller
that blocks in each call would stay one call behind its peers for good.
"""

from collections import OrderedDict, deque
from collections.abc import Sequence
from math import inf

from msgspec import Struct

from kvpact.agreement.messages import KINDS, NO_ID
from kvpact.agreement.pairing import MAX_FAILED
from kvpact.ipc.records import MATCH, Submit
from kvpact.protocol import codes

Name = tuple[int, bytes]
Key = tuple[int, int | bytes]
"""A call's kind, and its id or else its name."""


class Call(Struct, eq=False, gc=False):
    """What the ranks have made so far under one key. Lists have one entry for each rank."""

    key: Key
    missing: int  # a bit for each rank that has yet to make it
    handles: list[int]  # 0 until then
    slots: list[bytes]
    submit: Submit | None = None  # what all must have in common
    first_s: float = 0.0
    deadline_s: float = inf  # the earliest
    draw: int = 0  # of all together
    code: int = 0  # why it has failed
    since_s: float = inf  # the earliest; see `Submit.since_ns`


class Failure(Struct, gc=False):
    key: Key
    code: int
    handles: dict[int, int]  # by the rank's index; 0 if it refused the call itself
    is_first: bool  # of this key, so other executors are yet to be told


class Gathering:
    def __init__(self, size: int, peer_timeout_s: float) -> None:
        self.waiting: dict[Key, Call] = {}  # the oldest first
        self.failures: list[Failure] = []  # for the caller to act on and clear
        self.due_s = inf  # when `meet_deadlines` may have something to do
        self.lags_until_s = -inf  # some rank may yet come to a call whose deadline has passed
        self._size, self._all = size, (1 << size) - 1
        self._peer_timeout_s = peer_timeout_s
        self.failed_names: OrderedDict[Key, Call] = OrderedDict()
        # Of the calls that have waited and not failed: how many there were, and each rank made.
        self._begun, self._made = 0, [0] * size
        # By kind and rank: its last id, and the calls with later ones that other ranks have made.
        self._last_ids = [[NO_ID] * size for _ in range(KINDS)]
        self._ahead = [[deque[Call]() for _ in range(size)] for _ in range(KINDS)]
        self._uneven: dict[int, list[int]] = {}  # those last ids that may differ

    def recall(self, failed: Sequence[Sequence[Name]]) -> None:
        """The names that each rank made in vain before this executor began."""
        made = list(map(set, failed))
        by_all = set.intersection(*made)
        for name in dict.fromkeys(name for names in failed for name in names if name not in by_all):
            missing = sum(1 << index for index, names in enumerate(made) if name not in names)
            self._remember(Call(name, missing, [], [], code=codes.PEER_REFUSED))

    def passed(self, kind: int) -> int:
        """No call up to this id can still become an operation."""
        return min(self._last_ids[kind])

    @property
    def is_even(self) -> bool:
        """True only if no rank is behind, and none has yet to come to a name that has failed."""
        return not (self._uneven or self.failed_names) and min(self._made) >= self._begun

    def is_behind(self, index: int) -> bool:
        """Whether some call waits for that rank, or another rank has passed its last id."""
        if self._made[index] < self._begun:
            return True
        return bool(self._uneven) and any(ids[index] < max(ids) for ids in self._uneven.values())

    def pass_together(self, kind: int, op_id: int | None, name: bytes) -> bool:
        """All ranks have come to one call. False if each must go through `take` or `refuse`."""
        if self.waiting or (kind, name) in self.failed_names:
            return False
        if op_id is not None:
            self._last_ids[kind] = [op_id] * self._size
            self._uneven.pop(kind, None)
        return True

    def take(self, index: int, handle: int, submit: Submit, deadline_s: float, now: float) -> Call:
        """The call is an operation if it now has neither `missing` nor `code`."""
        call = self._reach(index, submit.kind, submit.op_id, submit.name)
        slots, draw = submit.slots, submit.draw
        submit.slots, submit.draw, submit.deadline_ns, submit.since_ns = b"", 0, 0, 0
        if call.submit is None:
            if not call.code:
                call.submit, call.first_s = submit, now
        elif call.submit != submit:
            self.fail(call, codes.PEER_MISMATCH)
        if call.code:
            self.failures.append(Failure(call.key, call.code, {index: handle}, False))
            return call
        call.handles[index], call.slots[index] = handle, slots
        call.draw ^= draw
        self._made[index] += 1
        if deadline_s < call.deadline_s:
            call.deadline_s = deadline_s
            if submit.kind != MATCH:  # which gives the caller its keys, however late
                self.due_s = min(self.due_s, deadline_s)
        if not call.missing:
            del self.waiting[call.key]
            if not self.waiting:
                self.due_s = inf
        return call

    def refuse(self, index: int, kind: int, op_id: int | None, name: bytes) -> None:
        call = self._reach(index, kind, op_id, name)
        self.fail(call, codes.PEER_REFUSED)
        if name:
            self.failures.append(Failure(call.key, call.code, {index: 0}, False))

    def skip(self, index: int, kind: int, op_id: int) -> None:
        """A refusal that all ranks are expected to make, and which therefore leaves no trace."""
        self._last_ids[kind][index], ahead = op_id, self._ahead[kind][index]
        self._uneven[kind] = self._last_ids[kind]
        while ahead and ahead[0].key <= (kind, op_id):
            self.fail(ahead.popleft(), codes.PEER_SKIPPED)

    def fail(self, call: Call, code: int) -> None:
        """Unless it has failed already, or is an operation."""
        if self.waiting.get(call.key) is not call:
            return
        del self.waiting[call.key]
        handles = {index: handle for index, handle in enumerate(call.handles) if handle}
        self.failures.append(Failure(call.key, code, handles, True))
        self._begun -= 1
        for index in handles:
            self._made[index] -= 1
        call.code, call.submit, call.handles, call.slots = code, None, [], []
        if call.missing and isinstance(call.key[1], bytes):
            self._remember(call)

    def meet_deadlines(self, now: float) -> None:
        self.due_s = inf
        for call in [call for call in self.waiting.values() if call.key[0] != MATCH]:
            if call.deadline_s <= now:
                self.fail(call, codes.DEADLINE)
                self.lags_until_s = now + self._peer_timeout_s
            else:
                self.due_s = min(self.due_s, call.deadline_s)

    def tick(self, now: float) -> None:
        since_s = now - self._peer_timeout_s
        for call in [call for call in self.waiting.values() if call.first_s < since_s]:
            self.fail(call, codes.PEER_LATE)
        for by_rank in self._ahead:
            for ahead in filter(None, by_rank):
                while len(ahead) > MAX_FAILED // KINDS and ahead[0].code:
                    ahead.popleft()

    def _reach(self, index: int, kind: int, op_id: int | None, name: bytes) -> Call:
        """Note that the rank has come to a call, and return that."""
        if op_id is None:
            return self._reach_name(index, (kind, name))
        key, last_ids, ahead = (kind, op_id), self._last_ids[kind], self._ahead[kind][index]
        self._uneven[kind] = last_ids
        while ahead and ahead[0].key <= key:
            if (call := ahead.popleft()).key == key:
                call.missing ^= 1 << index
                last_ids[index] = op_id
                return call
            self.fail(call, codes.PEER_SKIPPED)
        call = self._begin(index, key)
        if op_id <= max(last_ids):
            self.fail(call, codes.PEER_SKIPPED)
        else:
            for other in self._ahead[kind]:
                other.append(call)
            ahead.pop()
        last_ids[index] = op_id
        return call

    def _reach_name(self, index: int, name: Name) -> Call:
        call = self.waiting.get(name) or self.failed_names.get(name)
        if call is None:
            return self._begin(index, name)
        if not call.missing >> index & 1:  # its scheduler has forgotten that it used the name
            self.fail(call, codes.PEER_MISMATCH)
        call.missing &= ~(1 << index)
        if call.code and not call.missing:
            del self.failed_names[name]
        return call

    def _begin(self, index: int, key: Key) -> Call:
        size = self._size
        self._begun += 1
        call = self.waiting[key] = Call(key, self._all ^ 1 << index, [0] * size, [b""] * size)
        return call

    def _remember(self, call: Call) -> None:
        self.failed_names[call.key] = call
        if len(self.failed_names) > MAX_FAILED:
            self.failed_names.popitem(last=False)
