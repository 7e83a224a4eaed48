"""Where ranks share a shard, an offload begins only once every rank has taken it.

One rank sends a shard's slices, so a write could be complete on its node while the other ranks
knew nothing of it. If that rank then died, nobody could abort the write, and it would keep
other writers out until it expired.

A rank also asks for a roll call if it must keep its peers from beginning (see `repeats.py`).
"""

from collections import OrderedDict
from collections.abc import Callable, Sequence

from msgspec import Struct

from kvpact.agreement.log import LEADER
from kvpact.agreement.messages import Operation

MAX_COUNTED = 1 << 16  # a rank may answer for an operation that the leader never takes


class Present(Struct, array_like=True, gc=False, tag=33):
    """To the leader: this executor has taken the offload. From the leader: all have."""

    epoch: int
    operation: Operation


class RollCall:
    def __init__(self, rank: int, send: Callable[[Sequence[int], Present], None]) -> None:
        self._rank = rank
        self._members: Sequence[int] = ()
        self._send = send
        self._epoch = 0
        self._waiting: dict[Operation, Callable[[], None]] = {}
        self._counts: OrderedDict[Operation, int] = OrderedDict()  # on the leader

    def join(self, epoch: int, members: Sequence[int]) -> None:
        self._epoch, self._members = epoch, members
        self._counts.clear()

    def answer(self, operation: Operation, all_present: Callable[[], None]) -> None:
        self._waiting[operation] = all_present
        if self._rank == LEADER:
            self.receive(Present(self._epoch, operation))
        else:
            self._send((LEADER,), Present(self._epoch, operation))

    def awaits(self, operation: Operation) -> bool:
        return operation in self._waiting

    def forget(self, operation: Operation) -> None:
        self._waiting.pop(operation, None)

    def receive(self, present: Present) -> None:
        if present.epoch != self._epoch:
            return
        if self._rank == LEADER:
            count = self._counts.pop(present.operation, 0) + 1
            if count < len(self._members):
                self._counts[present.operation] = count
                if len(self._counts) > MAX_COUNTED:
                    self._counts.popitem(last=False)
                return
            self._send(self._members[1:], present)
        if all_present := self._waiting.pop(present.operation, None):
            all_present()
