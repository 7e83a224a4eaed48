from array import array
from mmap import mmap
from typing import Generic, TypeVar

_Value = TypeVar("_Value")

def untrack(*objects: object) -> None:
    """Hide objects that are in no cycle from the garbage collector. It would otherwise stop a large
    node for a tenth of a second at a time, just to look at them."""

def mend_on_fault(view: memoryview, fd: int, /) -> None:
    """Of the mappings that `detach_on_fault` got, this one's unreadable pages become zeros."""

def is_detached() -> bool:
    """From the instant of the fault, on whichever thread."""

def punch_page(at: int, /) -> bool:
    """Makes a hole of it, in the file that `mend_on_fault` got. False if that fails."""

def dirty_unless_equal(mapped: memoryview, other: memoryview | bytes, /) -> bool:
    """If they differ, it writes to each page of the first, without changing it."""

def detach_on_fault(view: memoryview, fd: int, /) -> None:
    """For the mapping of a whole file, which it keeps. A SIGBUS in any such mapping makes them all
    private, and then goes to the Python handler, which must have been set before the first call."""

def note_departures(table: mmap, packed: bytes, cause: int, /) -> None: ...
def find_departures(table: mmap, packed: bytes, /) -> bytes: ...

class IdTable(Generic[_Value]):
    """Maps 16-byte ids to objects, which must not refer back to it. Bytes of any other length
    are never in it. `packed` is ids joined end to end. Unlike a dict it grows a little at a time,
    so it suits whatever a node may have hundreds of thousands of."""

    def __init__(self, *, by_name: bool = False) -> None: ...
    def __len__(self) -> int: ...
    def __contains__(self, block: bytes, /) -> bool: ...
    def __getitem__(self, block: bytes, /) -> _Value: ...
    def get(self, block: bytes, /) -> _Value | None: ...
    def put(self, packed: bytes, value: _Value, /) -> None: ...
    def remove(self, packed: bytes, /) -> None:
        """Raises KeyError at the first id that is not there."""

    def first(self, blocks: list[bytes], at: int = 0, /) -> tuple[int, _Value] | None:
        """The first of `blocks[at:]` that is there: where it is in `blocks`, and its value."""

    def named(self, packed_names: bytes, /) -> list[bytes]:
        """The ids that end with any of these names of 8 bytes. Only in a table `by_name`."""

    def some(self, cursor: int, /) -> tuple[list[_Value], int]:
        """About a thousandth of the values, and the next cursor. Begin with 0; an empty list is the
        end. An id that stays in the table meanwhile is met once, however the others change."""

def locate(packed: bytes, blocks: list[bytes], at: int, /) -> tuple[int, int]:
    """Where `blocks[at]` is among the packed ids, and where they stop following `blocks`."""

class Space:
    """Which units of some memory are free. Starts and lengths are in bytes, and lengths are rounded
    up to whole units. *Extents* are u64 pairs of a start and a length. A *gap* is free units that
    lie together. Freeing what is free raises ValueError."""

    def __init__(self, units: int, unit_bytes: int, /) -> None: ...
    @property
    def free_bytes(self) -> int: ...
    def take(self, count: int, length: int, /) -> bytes:
        """The lowest u64 starts for as many of `count` blocks as fit into gaps whole."""

    def take_extents(self, length: int, least_bytes: int, start: int, /) -> bytes:
        """Up to `length` bytes, from the gaps of `least_bytes` or more that follow `start`."""

    def bytes_in_gaps(self, least_bytes: int, enough_bytes: int, /) -> int:
        """How much lies in gaps of `least_bytes` or more, counting up to `enough_bytes`."""

    def give(self, starts: array[int], length: int, /) -> None: ...
    def give_extents(self, extents: array[int], /) -> None:
        """Every unit that they touch."""

    def wipe_gaps(self, memory: memoryview, other: Space, start: int, most_bytes: int, /) -> int:
        """Zeroes and takes some units from `start` on that are free both here and in `other`.
        Returns where to go on, or -1 at the end."""

    def wipe_around(self, memory: memoryview, extents: array[int], /) -> None:
        """Takes the free units that they touch, and zeroes what they leave of those."""

def cut(extents: array[int], offset: int, size: int, /) -> list[tuple[int, int]]:
    """The `size` bytes at `offset` in a block that lies in these extents."""

def survey_records(
    ledger: memoryview, free_cells: Space, /
) -> tuple[int, bytes, int, float, list[int], list[int]]:
    """Takes the cells of the records that count. Returns the XOR of their digests; the first cells
    of the published ones (u32, the oldest record first), how many blocks those show, and when the
    oldest was written; and the first cells of the records in doubt, and of the drafts.
    Raises ValueError if one makes no sense."""

def list_records(ledger: memoryview, first_cells: array[int], hints: mmap, arena: Space, /) -> None:
    """Takes the space of each shown block, and fills `hints`. That begins as zeros, with more than
    4 bytes for each block."""

def hinted_records(hints: mmap, unread: bytearray, blocks: list[bytes], /) -> list[int]:
    """Where in `first_cells` the records are that show any of these blocks, and rarely others too.
    `unread` has a byte for each record, and those with a zero are left out."""

def read_cells(ledger: memoryview, first_cell: int, /) -> tuple[bytes, bytes]:
    """A record's cells, as u64, and the record."""

def write_cells(ledger: memoryview, cells: array[int], record: bytes, /) -> None:
    """`cells` are u64."""

def clear_stack() -> None:
    """Zeroes what the caller's earlier calls have left on this thread's stack."""
