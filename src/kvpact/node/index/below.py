"""What a node's memory asks of the disks below it. `node/disk/tier.py` answers."""

from collections.abc import Iterator
from typing import Protocol

from kvpact.node.index.hiding import Described
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment
from kvpact.protocol.keeping import Keeping


class OnDisk(Described, Protocol):
    """One write of a block."""

    @property
    def stamp(self) -> int: ...

    @property
    def is_fork(self) -> bool: ...

    @property
    def keeping(self) -> Keeping: ...


class Recorded(OnDisk, Protocol):
    """With what tells whether it is revoked."""


class Stream(Protocol):
    """Brings a request's blocks into memory, in order and a little ahead of their use."""

    moved_s: float  # when the drive that `ready` waits for last got on with its line of reads

    def ready(self, first: int, most: int) -> int:
        """How many blocks from this one on need no disk: they are in memory, or nowhere.
        If none, ask again once the tier has woken the node."""

    def give_up(self) -> None:
        """On the drive that `ready` has just waited for. Its blocks are nowhere from now on."""


class Below(Protocol):
    """Stamps are as in `Listing.exactly`. Revoked and expired blocks are absent, and so are
    those of sick drives."""

    @property
    def is_starting(self) -> bool:
        """Whether a drive may have blocks that are about to be listed."""

    def holds_any(self, blocks: list[bytes]) -> bool:
        """Revoked ones may count."""

    def find(
        self, blocks: list[bytes], stamps: "Numbers | None", among: range
    ) -> Iterator[tuple[int, OnDisk]]:
        """Each with its place in `blocks`, in order."""

    def ids_named(self, names: list[bytes]) -> list[bytes]:
        """Of the blocks with these names, revoked ones and those on sick drives too."""

    def lasting_writes(self, blocks: list[bytes], begun_by_s: float) -> Iterator[Recorded]:
        """All that a drive may yet serve, but for those that are known to have begun later."""

    def all_writes(self, blocks: list[bytes]) -> Iterator[Recorded]:
        """Of these blocks, revoked ones and those on sick drives too."""

    def retain(self, segment: Segment) -> None:
        """It has been pinned. It is unpinned once a drive has it, and will keep it as long."""

    def amend(
        self,
        blocks: list[bytes],
        stamps: Numbers,
        among: range,
        keeping: Keeping,
        is_promised: bool = False,
    ) -> bool:
        """As `Keeper.amend`. True if all are on drives, and now have those terms."""

    def save_terms(self, blocks: list[bytes], stamps: Numbers, among: set[int]) -> list[int]:
        """Returns the retained ones whose terms their drives have yet to commit, and hurries that.
        The tier then wakes the node."""

    def stream(self, blocks: list[bytes], stamps: "Numbers | None", is_use: bool) -> Stream:
        """A handover is no use of its blocks."""

    def offer(self, segments: list[Segment]) -> None:
        """A stretch of a chain was published or used, so it may be worth writing."""

    def count_new(self, segments: list[Segment]) -> None:
        """They were published."""

    def keep(self, blocks: list[bytes]) -> None:
        """An offload found these, and counts on them. Some may not be in memory."""

    def note_expiry(self) -> None:
        """Writes have just ended whose entries do not say so. They may lie anywhere."""

    def discard(self, blocks: list[bytes], stamps: Numbers) -> None:
        """These very writes."""
