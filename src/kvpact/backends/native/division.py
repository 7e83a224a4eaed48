"""A batch that goes as several requests, each for some of its ranks. Pure: no I/O and no clock.

To the node they look like the requests of several executors. Their answers are put together as
those executors' votes would be: the highest code wins, and a hit must name one write.
"""

from array import array
from collections.abc import Callable, Sequence

from msgspec import structs

from kvpact.backends.base import Receiver
from kvpact.backends.task import Batch
from kvpact.net.links import ProtocolError
from kvpact.protocol import codes


class Division:
    def __init__(
        self, batch: Batch, count: int, receiver: Receiver, end: Callable[[Batch], object]
    ) -> None:
        """`end` is given the batch before its last answer, and withdraws the open parts."""
        assert batch.task.slices
        self._batch, self._receiver, self._end = batch, receiver, end
        self._told = 0  # blocks
        size = len(batch.positions)
        # With a code for each block, 0 until it has come, and a stamp.
        self.parts: dict[Batch, tuple[bytearray, array[int]]] = {}
        for slices in batch.task.slices.divided(count):
            part = structs.replace(batch, task=structs.replace(batch.task, slices=slices))
            self.parts[part] = bytearray(size + 1), array("Q", bytes(8 * size))

    def finished(
        self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int = 0
    ) -> None:
        """Passes on the blocks that all parts have answered, in order. There may be none."""
        (known, known_stamps), some = self.parts[batch], slice(start, start + len(block_codes))
        if any(known[some]):
            raise ProtocolError("two answers for one block")
        batch.answered += len(block_codes)
        known[some] = block_codes
        if stamps:
            known_stamps[some] = array("Q", stamps)
        whole = self._batch
        whole.map_version = max(whole.map_version, batch.map_version)
        # A block's answer is passed on later than some part's, so what any part has heard stays.
        whole.is_refilling |= batch.is_refilling
        told, self._told = self._told, min([each.find(0) for each, _ in self.parts.values()])
        if self._told == len(whole.positions):
            self._end(whole)
        merged = self._merged(slice(told, self._told)) if told < self._told else (b"", ())
        self._receiver.finished(whole, *merged, told)

    def shed(self, batch: Batch, code: int) -> None:
        self._end(self._batch)
        self._receiver.shed(self._batch, code)

    def _merged(self, some: slice) -> tuple[bytes, Sequence[int]]:
        answers = [(bytes(each[some]), stamps[some]) for each, stamps in self.parts.values()]
        if answers.count(answers[0]) == len(answers):
            return answers[0]
        merged = bytearray(map(max, answers[0][0], *{each for each, _ in answers}))
        named, at = array("Q", bytes(8 * len(merged))), -1
        while (at := merged.find(codes.HIT, at + 1)) >= 0:
            named[at], *others = {stamps[at] for each, stamps in answers if each[at] == codes.HIT}
            if others:
                merged[at] = codes.RIVAL_WRITE
        return bytes(merged), named
