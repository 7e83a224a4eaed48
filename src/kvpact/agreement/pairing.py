"""The leader gives an id to each name, once every member has made that call.

A name stands for one attempt, so calls are paired by their name and nothing else. Ids are never
given twice in an epoch, so two attempts cannot share a write id, even if they share a name.
"""

from collections import OrderedDict
from dataclasses import dataclass, field

from kvpact.agreement.messages import PAIRED_SERIES, Offer, Pairing
from kvpact.agreement.missed import MAX_MISSED
from kvpact.protocol import codes

MAX_FAILED = 2 * MAX_MISSED  # of this epoch, and of earlier ones

_Name = tuple[int, bytes]  # the kind, and the digest of the keys and the label


@dataclass(slots=True)
class _Attempt:
    first_s: float  # when the first rank made the call
    handles: dict[int, int | None] = field(default_factory=dict)  # by member; None if it refused
    code: int = 0  # why it has failed
    roll_call: bool = False


class Pairer:
    def __init__(self, size: int, peer_timeout_s: float) -> None:
        self.pairings: list[Pairing] = []  # not yet sent
        self.waiting: dict[_Name, _Attempt] = {}  # some members have yet to make these
        # One that comes to such a name is told at once. If it waited out a timeout of its own,
        # a caller that blocks in each call would stay one call behind its peers for good.
        self._failed: OrderedDict[_Name, _Attempt] = OrderedDict()
        self._size = size
        self._peer_timeout_s = peer_timeout_s
        self._last_id = 0

    def expect(self, offer: Offer, called_s: float) -> None:
        """Some of a member's ranks have made the call."""
        if (name := (offer.kind, offer.name)) not in self._failed:
            self.waiting.setdefault(name, _Attempt(called_s))

    def take(self, member: int, offer: Offer, called_s: float, now: float) -> None:
        """The member made the call between the two times."""
        name = (offer.kind, offer.name)
        attempt = self._failed.get(name) or self.waiting.setdefault(name, _Attempt(called_s))
        if not attempt.code:
            if offer.handle is None:
                self._fail(name, offer.code)
            elif member in attempt.handles:  # its scheduler has forgotten that it used the name
                self._fail(name, codes.PEER_MISMATCH)
            elif attempt.handles and self._overdue(attempt, now):
                self._fail(name, codes.PEER_LATE)
        attempt.handles[member] = offer.handle
        attempt.roll_call |= offer.roll_call
        attempt.first_s = min(attempt.first_s, called_s)
        if attempt.code:
            self._tell_failure({member: offer.handle}, attempt.code)
            if len(attempt.handles) == self._size:
                del self._failed[name]
        elif len(attempt.handles) == self._size:
            del self.waiting[name]
            self._last_id += 1
            operation = (PAIRED_SERIES + offer.kind, self._last_id)
            by_member = self._by_member(attempt.handles)
            self.pairings.append(Pairing(operation, by_member, roll_call=attempt.roll_call))

    def expire(self, now: float) -> None:
        for name in [name for name, each in self.waiting.items() if self._overdue(each, now)]:
            self._fail(name, codes.PEER_LATE)

    def _overdue(self, attempt: _Attempt, now: float) -> bool:
        return now - attempt.first_s > self._peer_timeout_s

    def _fail(self, name: _Name, code: int) -> None:
        attempt = self._failed[name] = self.waiting.pop(name)
        attempt.code = code
        self._tell_failure(attempt.handles, code)
        if len(self._failed) > MAX_FAILED:
            self._failed.popitem(last=False)

    def _tell_failure(self, handles: dict[int, int | None], code: int) -> None:
        if any(handle is not None for handle in handles.values()):
            self.pairings.append(Pairing(None, self._by_member(handles), code))

    def _by_member(self, handles: dict[int, int | None]) -> list[int | None]:
        return list(map(handles.get, range(self._size)))
