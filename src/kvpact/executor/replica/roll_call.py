"""Where ranks share a shard, an offload begins only once every rank has taken it.

One rank sends a shard's slices, so a write could be complete on its node while the other ranks
knew nothing of it. If that rank then died, nobody could abort the write, and it would keep
other writers out until it expired.

A rank also asks for a roll call if it must keep its peers from beginning (see `repeats.py`).

One executor asks the nodes for a whole match or lookup. It begins only once all others have taken
the call, or a late rank would be given hits that were banned, or had expired, before it called.
"""

from collections import OrderedDict
from collections.abc import Callable, Sequence

from msgspec import Struct

from kvpact.agreement.log import LEADER
from kvpact.agreement.messages import Operation

MAX_COUNTED = 1 << 16  # a rank may answer for an operation that the leader never takes


class Present(Struct, array_like=True, gc=False, tag=33):
    """To the leader: this executor has taken the offload. From the leader: all have.
    To the executor that asks for a read: this one has taken that."""

    epoch: int
    operation: Operation
    is_read: bool = False


class RollCall:
    def __init__(self, rank: int, send: Callable[[Sequence[int], Present], None]) -> None:
        self._rank = rank
        self._members: Sequence[int] = ()
        self._send = send
        self._epoch = 0
        self._waiting: dict[Operation, Callable[[], None]] = {}
        self._counts: OrderedDict[tuple[int, Operation], int] = OrderedDict()  # with the epoch

    def join(self, epoch: int, members: Sequence[int]) -> None:
        self._epoch, self._members = epoch, members
        self._counts = OrderedDict(each for each in self._counts.items() if each[0][0] == epoch)

    def answer(self, operation: Operation, all_present: Callable[[], None]) -> None:
        self._waiting[operation] = all_present
        if self._rank == LEADER:
            self.receive(Present(self._epoch, operation))
        else:
            self._send((LEADER,), Present(self._epoch, operation))

    def tell_asker(self, operation: Operation, asker: int) -> None:
        """`asker` is the lowest rank of its executor."""
        self._send((asker,), Present(self._epoch, operation, is_read=True))

    def wait_for_others(self, operation: Operation, all_present: Callable[[], None]) -> None:
        """For the executor that the others tell."""
        self._waiting[operation] = all_present
        self.receive(Present(self._epoch, operation, is_read=True))

    def awaits(self, operation: Operation) -> bool:
        return operation in self._waiting

    def forget(self, operation: Operation) -> None:
        self._waiting.pop(operation, None)

    def receive(self, present: Present) -> None:
        is_current = present.epoch == self._epoch
        if not (is_current or present.is_read):  # an asker may join an epoch after its peers
            return
        if present.is_read or self._rank == LEADER:
            count = self._counts.pop(key := (present.epoch, present.operation), 0) + 1
            if count < len(self._members) or not is_current:
                self._counts[key] = count
                if len(self._counts) > MAX_COUNTED:
                    self._counts.popitem(last=False)
                return
            if not present.is_read:
                self._send(self._members[1:], present)
        if all_present := self._waiting.pop(present.operation, None):
            all_present()
