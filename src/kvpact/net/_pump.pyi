from array import array
from collections.abc import Callable, Sequence, Sized
from hashlib import blake2b
from typing import TypeAlias

from kvpact.net.links import Handler
from kvpact.net.transfer import Binding, Payload

# See `Extents` in transfer.py.
_Memory: TypeAlias = memoryview | tuple[memoryview, ...]
_Slots: TypeAlias = tuple[bytes, Sequence[int]]
_Extents: TypeAlias = list[tuple[int, int]] | _Slots | tuple[_Slots, ...]

FASTEST_CODER: str  # on this processor; see `use_coder`

def gather(memory: _Memory, extents: _Extents, size: int, /) -> bytes:
    """The first `size` bytes of the extents."""

def scatter(memory: _Memory, extents: _Extents, data: memoryview, /) -> None:
    """Copy `data` to the start of the extents. A negative offset discards."""

def mix_checksums(
    memory: _Memory, extents: _Extents, slice_bytes: int, sums: array[int], /
) -> None:
    """XOR the XXH3-64 of each slice in the extents into its sum."""

def mix_stored_checksums(
    memory: _Memory, extents: _Extents, slice_bytes: int, sums: array[int], sizes: array[int], /
) -> None:
    """The same for slices as they are stored. A coded one that is damaged leaves its sum alone."""

def number_type(memory: _Memory, extents: _Extents, slice_bytes: int, /) -> int:
    """What the slices are best coded as, to judge by samples. 0 if they would hardly shrink."""

def encode(
    memory: _Memory, extents: _Extents, slice_bytes: int, sums: array[int], number_type: int, /
) -> tuple[bytes, bytes]:
    """The slices' packed sizes and stored bytes. It also does what `mix_checksums` does."""

def decode(
    memory: _Memory,
    extents: _Extents,
    slice_bytes: int,
    sums: array[int],
    sizes: array[int],
    data: bytes | memoryview,
    /,
) -> None:
    """The reverse, as far as `data` goes. Damage shows only in the sums."""

def encrypt(
    memory: _Memory,
    extents: _Extents,
    slice_bytes: int,
    sums: array[int],
    number_type: int,
    binding: Binding,
    /,
) -> tuple[bytes, bytes]:
    """As `encode`, but the checksums are the ciphertext's. With no type there are no sizes."""

def decrypt(
    memory: _Memory,
    extents: _Extents,
    slice_bytes: int,
    sums: array[int],
    sizes: array[int],
    data: bytes | memoryview,
    binding: Binding,
    /,
) -> None:
    """The reverse, as far as `data` goes. The sum of each whole slice becomes a `Decrypted`."""

def tag_of(memory: _Memory, extents: _Extents, key: bytes, nonce: bytes, /) -> bytes:
    """AEGISMAC-128X4. Never make known the tags of two texts under one key and nonce."""

def use_coder(name: str | None, /) -> str | None:
    """For tests: "avx512", "avx2", "portable", or None for the fastest. Returns its name, or None
    if this processor cannot run it."""

def trim_scratch() -> bool:
    """Give the kernel the scratch memory, unless a transfer holds some. Says whether it did."""

class Transfer:
    """Sends `head`, the extents of `memory`, and `sums` if `sums_follow`. With no head it receives
    them instead. Given the `files` that `memory` maps, a sender lends the kernel their pages, and
    with none it copies them. Unless `slice_bytes` is 0 it does what `mix_checksums` does on the
    way. The first `skip` bytes count as moved."""

    def __init__(
        self,
        socket: int,
        files: tuple[int, ...],
        head: bytes | bytearray | memoryview | None,
        memory: _Memory,
        extents: _Extents,
        sums: array[int],
        slice_bytes: int,
        sums_follow: bool,
        skip: int,
        /,
    ) -> None: ...
    @property
    def moved(self) -> int:
        """Bytes that encoding has saved count as moved."""

    @property
    def outcome(self) -> int | None:
        """None while unfinished, and then 0 or an errno."""

    def encode(self, number_type: int, /) -> None:
        """Have the first step code the slices. `head` is a bytearray that ends with their plain
        sizes, which that step corrects."""

    def decode(self, sizes: array[int], data: memoryview, /) -> None:
        """The slices come with these stored sizes, and `data` has been read of them already."""

    def encrypt(self, binding: Binding, /) -> None:
        """Send the slices encrypted, after any encoding."""

    def decrypt(self, binding: Binding, sizes: array[int], data: memoryview, /) -> None:
        """As `decode`, for encrypted slices. `sizes` is empty if none is coded."""

    def take_rest(self) -> bytearray:
        """A copy of all that is unsent. This ends a transfer that takes no checksums."""

    def discard_rest(self) -> None:
        """Throw away the slices that are yet to come. No worker may have the transfer."""

    @property
    def has_wrong_tag(self) -> bool:
        """Of a receiver that has finished."""

    def step(self) -> int | None:
        """Move what the socket allows, on this thread. Returns `outcome`."""

class Workers:
    """Transfers in one direction, in order for each socket. A socket's number is written to the
    pipe `notices` when a transfer on it fails, or has been received."""

    def __init__(self, epoll: int, notices: int, sending: bool, sockets: int, /) -> None: ...
    def work(self) -> None:
        """Take turns on this thread, until `notices` is added to `epoll`."""

    def add(self, transfer: Transfer, /) -> None: ...
    def forget(self, socket: int, /) -> None:
        """Drop the socket's transfers. Once this returns no thread touches their memory."""

class Poller:
    """The base of `loop.Loop`, which sets the private fields and has `_run_timers`."""

    now: float
    """Seconds that this process has run. A pause of our own must not time out its peers."""
    before_sleep: list[Callable[[], None]]
    _handlers: dict[int, Callable[[int], None]]
    _forgotten: set[int]  # since the last wait
    _epoll_fd: int
    _timer_s: float  # when `_run_timers` is due
    _max_step_s: float  # of `now`, in one turn

    def run_once(self, timeout_s: float, /) -> int:
        """Wait for events, handle them, and return their count. The caller flushes first."""

    def flush(self) -> None:
        """Make the calls in `before_sleep`, until there are none."""

class ProtocolError(Exception):
    """The other side broke the protocol. Raised by a handler, it costs that link and no more."""

class Framer:
    """The base of `connection.Connection`, which has the methods that are named here."""

    handler: Handler
    sent_hash: blake2b  # once these are set, each frame has a MAC: see `proofs.frame_hashes`
    received_hash: blake2b
    sent_tag_key: bytes  # with these too, each frame with slices ends in a tag
    received_tag_key: bytes
    max_message: int
    closed: bool
    sizes: array[int]
    written: int  # bytes given to `send`
    _sent: int
    _received: int
    _partial: bytearray  # the start of a frame's head
    _has_wrong_tag: bool  # the frame that is being handed over has come whole, and changed
    _takes_slices: bool  # so input is left to `_on_slices`

    def __init__(
        self,
        socket: int,
        before_sleep: list[Callable[[], None]],
        inbox: memoryview,
        transfers: Sized,
        /,
    ) -> None: ...
    def send(self, message: bytes, payload: Payload | None = None, /) -> None:
        """Queue a frame. One with a payload is left to `_send_slices`."""

    def flush(self) -> None:
        """Calls `_flush_behind` if there are `transfers`, or the socket does not take it all."""

    def _queue_head(
        self,
        message: bytes,
        sums: array[int],
        sizes: array[int] | bytes,
        slice_bytes: int,
        size: int,
        sums_follow: bool,
        /,
    ) -> None: ...
    def _queue_slices(self, memory: _Memory, extents: _Extents, /) -> None: ...
    def _pass_tag(self, transfer: Transfer, /) -> None:
        """It moves the slices of the head that was last queued, or is being handed over."""

    def _take_unsent(self) -> bytearray:
        """It may have slices, so it is for a `Transfer`, which zeroes such a head at its end."""
    def _on_events(self, events: int, /) -> None:
        """Reads once, and gives each frame to the handler. A payload then goes to `_receive`, a
        hang-up to `_on_broken`, and any exception to `_on_error`."""
