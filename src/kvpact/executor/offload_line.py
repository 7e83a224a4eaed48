"""Hands a rank's offloads to the dispatcher in the order submitted, although some wait for an id.
`offload_order.py` then keeps that order on the way to the nodes.

A call with an id can start at once, and one without must first be paired. Left alone, the later
could overtake the earlier, whose bytes would then replace its own. Placed keys are written once, so
nothing waits for them.
"""

from collections import OrderedDict
from collections.abc import Callable


class OffloadLine:
    def __init__(self, start: Callable[[int], None]) -> None:
        self._start = start
        self._unpaired: set[int] = set()  # plain offloads that are ahead of the whole line
        self._line: OrderedDict[int, bool] = OrderedDict()  # by handle: whether it has its id

    def join(self, handle: int, has_id: bool, placed: bool) -> None:
        if self._line or (has_id and self._unpaired):
            self._line[handle] = False
        elif not (has_id or placed):
            self._unpaired.add(handle)

    def paired(self, handle: int) -> None:
        """The offload has its id, whether its own or from the leader."""
        if handle in self._line:
            self._line[handle] = True
        else:
            self._unpaired.discard(handle)
            self._start(handle)
        self._advance()

    def leave(self, handle: int) -> None:
        self._unpaired.discard(handle)
        self._line.pop(handle, None)
        self._advance()

    def _advance(self) -> None:
        while self._line and not self._unpaired and next(iter(self._line.values())):
            self._start(self._line.popitem(last=False)[0])
