"""A lookup with an `expire_s`, on a node of release 0.11.

That node would shorten each write that ends later, where newer ones answer OUTLASTS. So it is first
asked when each write ends, and the lookup leaves out those that end too late.

It says that only for a block's latest write. It shortens any other, which then does end in time.
"""

from array import array
from collections.abc import Sequence
from functools import partial

from kvpact.backends.base import Receiver
from kvpact.backends.native.link import NodeLink
from kvpact.backends.task import Batch
from kvpact.protocol import codes
from kvpact.protocol.messages import Reach
from kvpact.protocol.terms import Terms

_PEEK = Terms(wait_s=1.0, is_peek=True)  # only a walk that may wait is told `lasts_s`


class SparingLookup:
    """The `Receiver` of the lookup that it makes in the batch's place."""

    def __init__(self, link: NodeLink, batch: Batch, expire_s: float, receiver: Receiver) -> None:
        self._link, self._batch, self._expire_s, self._receiver = link, batch, expire_s, receiver
        self._unanswered = 0
        self._outlasting: set[int] = set()  # positions
        self._is_refused = False

    def start(self) -> None:
        task = self._batch.task
        found = [at for at in self._batch.positions if task.wanted[at] not in task.made]
        self._unanswered = len(found)
        for at in found:
            self._link.peek(task.ids_at([at]), _PEEK, partial(self._reached, at))
        if not found:
            self._link.request(self._batch, self._receiver)

    def _reached(self, at: int, reach: Reach) -> None:
        batch = self._batch
        batch.map_version = max(batch.map_version, reach.map_version)
        if reach.lasts_s is None:
            self._is_refused |= reach.jammed
        elif reach.lasts_s > self._expire_s and batch.task.wanted[at] in array("Q", reach.stamps):
            self._outlasting.add(at)
        self._unanswered -= 1
        if not self._unanswered:
            self._look_up_the_rest()

    def _look_up_the_rest(self) -> None:
        batch = self._batch
        if self._is_refused:
            self.shed(batch, codes.OVERLOADED)
        elif rest := [at for at in batch.positions if at not in self._outlasting]:
            self._link.request(Batch(batch.task, batch.node, batch.step, rest), self)
        else:
            self._finish({})

    def finished(
        self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int = 0
    ) -> None:
        """A node answers a lookup whole, and an amendment with the stamps that it was given."""
        self._batch.map_version, self._batch.is_refilling = batch.map_version, batch.is_refilling
        self._finish(dict(zip(batch.positions, block_codes, strict=False)))

    def shed(self, batch: Batch, code: int) -> None:
        self._receiver.shed(self._batch, code)

    def _finish(self, answers: dict[int, int]) -> None:
        batch, answers = self._batch, answers | dict.fromkeys(self._outlasting, codes.OUTLASTS)
        outcome = bytes(answers.get(at, codes.NODE_UNHEALTHY) for at in batch.positions)
        self._receiver.finished(batch, outcome, [batch.task.wanted[at] for at in batch.positions])
