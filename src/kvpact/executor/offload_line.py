"""Hands a rank's offloads to the dispatcher in the order submitted, although some wait for an id.
`offload_order.py` then keeps that order on the way to the nodes.

A call with an id can start at once, and one without must first be paired. Left alone, the later
could overtake the earlier, whose bytes would then replace its own. That matters only if they share
a key. Placed keys are written once, so their offloads do not come here.
"""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise

from kvpact.ipc.records import Submit

MAX_COMPARED = 256  # behind more offloads than this, a new one is taken to share a key


@dataclass
class _Offload:
    call: Submit
    has_id: bool = False  # its own or from the leader, and the agreement has taken it

    @cached_property
    def keys(self) -> set[bytes]:
        ends = accumulate(self.call.lengths, initial=0)
        return {self.call.keys[start:end] for start, end in pairwise(ends)}


class OffloadLine:
    def __init__(self, start: Callable[[int], None]) -> None:
        self._start = start
        # By handle, which rises from call to call.
        self._unpaired: OrderedDict[int, _Offload] = OrderedDict()  # each starts once it is paired
        self._line: OrderedDict[int, _Offload] = OrderedDict()  # each waits for all earlier ones

    def join(self, handle: int, call: Submit) -> None:
        offload, is_unpaired = _Offload(call), call.op_id is None
        # The leader pairs calls in their order, so those need no keeping apart here.
        ahead = (self._line,) if is_unpaired else (self._line, self._unpaired)
        if sum(map(len, ahead)) > MAX_COMPARED or any(
            not offload.keys.isdisjoint(other.keys) for some in ahead for other in some.values()
        ):
            self._line[handle] = offload
        elif is_unpaired:
            self._unpaired[handle] = offload

    def paired(self, handle: int) -> None:
        """The offload has its id, whether its own or from the leader."""
        if handle in self._line:
            self._line[handle].has_id = True
        else:
            self._unpaired.pop(handle, None)
            self._start(handle)
        self._advance()

    def leave(self, handle: int) -> None:
        self._unpaired.pop(handle, None)
        self._line.pop(handle, None)
        self._advance()

    def _advance(self) -> None:
        while self._line:
            handle, offload = next(iter(self._line.items()))
            if not offload.has_id or next(iter(self._unpaired), handle) < handle:
                return
            del self._line[handle]
            self._start(handle)
