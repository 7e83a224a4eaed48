"""The host memory that slices are sent from and received into."""

import operator
import os
import weakref
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple, Protocol, Self

from kvpact.client.slots import SlotClaims, SlotWaiters
from kvpact.inherited import fill_standard_streams
from kvpact.memory import Region
from kvpact.sizes import MAX_SLICE_BYTES

MAX_SPANS = 4096


class _HasFileno(Protocol):
    def fileno(self) -> int: ...


class Span(NamedTuple):
    """One piece of every slice: slot `i` has `length` bytes at `offset + i * stride`."""

    offset: int
    length: int
    stride: int


class HostPool:
    """Slots of one slice each, in memory that the executor process shares."""

    def __init__(self, slots: int, slice_bytes: int) -> None:
        self._describe(slots, [Span(0, slice_bytes, slice_bytes)])
        fill_standard_streams()
        self._adopt(Region.create("kvpact-pool", slots * slice_bytes))

    @classmethod
    def wrap(
        cls, file: "int | _HasFileno | str | os.PathLike[str]", slots: int, spans: Sequence[Span]
    ) -> Self:
        """A pool over an engine's own shared memory, such as a memfd or a file in /dev/shm."""
        pool = cls.__new__(cls)
        pool._describe(slots, spans)
        fill_standard_streams()
        if isinstance(file, str | os.PathLike):
            fd = os.open(file, os.O_RDWR)
        else:
            fd = os.dup(file if isinstance(file, int) else file.fileno())
        try:
            _check_not_output(fd)
            _check_layout(pool.slots, pool.spans, os.fstat(fd).st_size)
            pool._adopt(Region(fd))
        except (ValueError, OSError):
            os.close(fd)
            raise
        return pool

    def _describe(self, slots: int, spans: Sequence[Span]) -> None:
        self.slots = operator.index(slots)
        self.spans = tuple(Span(*map(operator.index, span)) for span in spans)
        self.slice_bytes = sum(span.length for span in self.spans)
        if self.slots < 1:
            raise ValueError(f"a pool needs at least one slot, not {slots}")
        if not 1 <= self.slice_bytes <= MAX_SLICE_BYTES:
            raise ValueError(f"a slice is 1 byte to 64 MiB, not {self.slice_bytes} bytes")
        if len(self.spans) > MAX_SPANS:
            raise ValueError(f"a slice has at most {MAX_SPANS} spans, not {len(self.spans)}")

    def _adopt(self, region: Region) -> None:
        self._region = region
        self._claims: list[weakref.ref[SlotClaims]] = []  # of each executor over this pool
        self._waiters = SlotWaiters()
        self._close = weakref.finalize(self, region.close)

    @property
    def memory(self) -> memoryview:
        """The whole mapping."""
        self.fileno()
        return self._region.view[:]

    def fileno(self) -> int:
        if self._region.fd < 0:
            raise ValueError("the pool is closed")
        return self._region.fd

    def views(self, slot: int) -> list[memoryview]:
        """The slot's bytes, as one writable view for each span."""
        if not 0 <= slot < self.slots:
            raise IndexError(f"slot {slot} is outside this pool of {self.slots}")
        self.fileno()
        memory = self._region.view
        return [memory[at + slot * step : at + slot * step + n] for at, n, step in self.spans]

    def in_use(self, slots: Sequence[int]) -> set[int]:
        """Those of the slots that belong to an operation whose completion has not been taken."""
        return {slot for claims in _living(self._claims) for slot in claims.taken(slots)}

    def _watch(self, claims: SlotClaims) -> None:
        self._claims.append(weakref.ref(claims))
        claims.waiters = self._waiters
        for own in self._claims if len(self._claims) > 1 else ():
            if each := own():
                each.others = partial(_living, self._claims, own)

    def __getitem__(self, slot: int) -> memoryview:
        if len(self.spans) > 1:
            raise TypeError("this pool's slices have several spans; use pool.views(slot)")
        return self.views(slot)[0]

    def __len__(self) -> int:
        return self.slots

    def close(self) -> None:
        """Let go of the memory. It is freed once no view or executor uses it."""
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _living(references: list[weakref.ref[SlotClaims]], but: object = None) -> list[SlotClaims]:
    return [claims for each in references if each is not but and (claims := each())]


def _check_not_output(fd: int) -> None:
    for stream, name in ((1, "output"), (2, "error")):
        if os.path.sameopenfile(fd, stream):
            raise ValueError(
                f"the pool's file is this process's standard {name}, so whatever is printed would "
                f"land in its slots; open descriptor {stream} before you make the file"
            )


def _check_layout(slots: int, spans: Sequence[Span], file_bytes: int) -> None:
    for span in spans:
        if span.offset < 0 or span.length < 1 or (slots > 1 and span.stride < span.length):
            raise ValueError(f"{span} is empty, negative, or overlaps its own next slot")
        if _end(span, slots) > file_bytes:
            raise ValueError(f"{span} with {slots} slots passes the file's {file_bytes} bytes")
    ordered = sorted(spans)
    for i, span in enumerate(ordered):
        for later in ordered[i + 1 :]:
            if later.offset >= _end(span, slots):
                break
            if slots == 1 or _overlap(span, later, slots):
                raise ValueError(f"{span} and {later} overlap, so slots would share bytes")


def _end(span: Span, slots: int) -> int:
    return span.offset + (slots - 1) * span.stride + span.length


def _overlap(first: Span, later: Span, slots: int) -> bool:
    for slot in range(1 if first.stride == later.stride else slots):
        index, start = divmod(later.offset + slot * later.stride - first.offset, first.stride)
        reaches_next = start + later.length > first.stride and index + 1 < slots
        if (start < first.length and index < slots) or reaches_next:
            return True
    return False
