"""A copy of keys that are not `bytes`, and so may change after the call.

Making an object of each would take much of the millisecond that a submit has. So that waits until
somebody reads them.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import overload


class CopiedKeys(Sequence[bytes]):
    __slots__ = ("joined", "lengths")

    def __init__(self, lengths: bytes, joined: bytes) -> None:
        self.lengths, self.joined = lengths, joined

    def __len__(self) -> int:
        return len(self.lengths)

    def __iter__(self) -> Iterator[bytes]:
        bounds = pairwise(accumulate(self.lengths, initial=0))
        return iter([self.joined[start:stop] for start, stop in bounds])

    @overload
    def __getitem__(self, at: int) -> bytes: ...
    @overload
    def __getitem__(self, at: slice) -> Sequence[bytes]: ...
    def __getitem__(self, at: int | slice) -> bytes | Sequence[bytes]:
        if isinstance(at, slice):
            return tuple(self)[at]
        start = sum(self.lengths[:at])
        return self.joined[start : start + self.lengths[at]]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, tuple | CopiedKeys) and tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return hash(tuple(self))
