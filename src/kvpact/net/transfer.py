"""Slices on their way between a socket and shared memory."""

from array import array
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from itertools import chain
from typing import NamedTuple

from msgspec import Struct

from kvpact.memory import Region
from kvpact.net._pump import Transfer, mix_checksums, mix_stored_checksums, number_type
from kvpact.sizes import ALL_PLAIN, ENCRYPTION_BYTES, Extent

DISCARD = -1
"""The offset of bytes that are read and thrown away."""
ZERO_COPY_BYTES = 32 << 10
LONG_OFFLOAD_BYTES = 256 << 10
_NO_MEMORY = memoryview(bytearray())
_NO_SUMS = array("Q")

SomeSlots = tuple[bytes, Sequence[int]]
"""A pool's `pack_spans`, and some of its slots."""
Extents = list[Extent] | SomeSlots | tuple[SomeSlots, ...]
"""Where bytes lie: listed one by one, or as slots. `Regions` have equally many slots each, and take
turns: the first slot of each, then the second of each, and so on."""


class Regions:
    """Several pools, as the memory of one payload."""

    def __init__(self, regions: Sequence[Region]) -> None:
        self.view = tuple(region.view for region in regions)
        self.each = regions


def pack_spans(spans: Iterable[tuple[int, int, int]]) -> bytes:
    """Each span is an offset, a length, and the stride from one slot to the next."""
    return array("q", chain.from_iterable(spans)).tobytes()


def is_lent(slice_bytes: int, offloaded: int) -> bool:
    """Whether slices are *lent*: sent straight from their memory, which must then stay as it is
    until the other side has them. Other slices are copied when they are sent.

    An offload learns of their arrival from its answer. A node needs an extra message for that,
    which small slices are not worth, so it gives 0 for `offloaded`.
    """
    return slice_bytes >= ZERO_COPY_BYTES or slice_bytes * offloaded >= LONG_OFFLOAD_BYTES


class Binding(NamedTuple):
    """What some blocks' slices are encrypted with, and what they can be decrypted as."""

    keys: bytes  # as `Keyring.packed`
    ids: bytes
    stamps: bytes
    shards: bytes  # of each block's slices


class Decrypted(IntEnum):
    """What has become of a slice. After the last two, its memory is zeros."""

    BY_FIRST_KEY = 0
    BY_OTHER_KEY = 1
    UNKNOWN_KEY = 2
    DAMAGED = 3


class Payload(Struct, gc=False):
    """Equal slices and one sum for each.

    If it is `checksummed`, each slice's checksum is XORed into its sum as it is sent or arrives,
    so what the writer put there comes out at the reader if the bytes did. A receiver may read
    `sums` only once the payload has `arrived`.

    Slices may travel coded. The memory of a `checksummed` payload holds them plain, so its link
    encodes and decodes. That of any other holds them as they travel. With a `binding` the link also
    encrypts and decrypts, and each of a receiver's sums becomes a `Decrypted`.

    On a link with a secret, slices that have changed on their way close the link. So do lent ones
    that their sender has changed. If the receiver `survives_wrong_tag`, the link stays open, and
    they have merely not arrived.
    """

    region: Region | Regions
    extents: Extents
    slice_bytes: int
    sums: "array[int]"
    checksummed: int = False
    arrived: Callable[[bool], None] | None = None  # told whether all of it came
    sizes: "array[int]" = ALL_PLAIN  # as they travel; a link that decodes fills them in
    compress: bool = False  # for a sender that takes checksums: code them if they shrink
    binding: Binding | None = None  # `slice_bytes` then includes ENCRYPTION_BYTES
    survives_wrong_tag: bool = False

    @property
    def plain_bytes(self) -> int:
        """Of a slice."""
        return self.slice_bytes - ENCRYPTION_BYTES if self.binding else self.slice_bytes

    @property
    def size(self) -> int:
        return sum(self.sizes) or self.slice_bytes * len(self.sums)

    @property
    def lent(self) -> bool:
        """For a sender. Only an offload's takes checksums."""
        if self.binding:
            return True
        return is_lent(self.slice_bytes, len(self.sums) if self.checksummed else 0)

    def mix_checksums(self) -> None:
        slices = self.region.view, self.extents, self.slice_bytes, self.sums
        if self.sizes and not self.checksummed:
            mix_stored_checksums(*slices, self.sizes)
        else:
            mix_checksums(*slices)

    def number_type(self) -> int:
        """What to code the slices as. 0 if they are better sent plain."""
        return number_type(self.region.view, self.extents, self.plain_bytes)

    def discard(self) -> None:
        """For a receiver that no longer wants the slices."""
        self.extents, self.checksummed, self.binding = [(DISCARD, self.size)], False, None

    def lending(self, fd: int, head: bytes | bytearray) -> Transfer:
        """The sums follow the slices if they are checksummed, and else belong in `head`."""
        region, follow = self.region, bool(self.checksummed)
        hashed_bytes = self.plain_bytes * follow
        each = region.each if isinstance(region, Regions) else [region]
        files = tuple([one.fd for one in each if one.sendable])
        if len(files) < len(each):
            files = ()
        return Transfer(
            fd, files, head, region.view, self.extents, self.sums, hashed_bytes, follow, 0
        )

    def copying(self, fd: int, head: bytes | bytearray) -> Transfer:
        """Takes no checksum. What it has moved no longer depends on the region."""
        return Transfer(fd, (), head, self.region.view, self.extents, _NO_SUMS, 0, False, 0)

    def receiving(self, fd: int, sums_follow: bool, skip: int) -> Transfer:
        memory, hashed_bytes = self.region.view, self.plain_bytes if self.checksummed else 0
        return Transfer(
            fd, (), None, memory, self.extents, self.sums, hashed_bytes, sums_follow, skip
        )


def sending_bytes(fd: int, data: bytes | bytearray | memoryview) -> Transfer:
    return Transfer(fd, (), data, _NO_MEMORY, [], _NO_SUMS, 0, False, 0)
