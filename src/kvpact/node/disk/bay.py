"""One drive, as the node's loop sees it. Pure: its calls go through a `Port`, and time is given.

Nothing here waits. A call that hangs cannot be stopped, so it keeps its buffers, and there are only
ever a few. Reads, writes and the log fail apart, since a full or frozen drive can still be read.

The drive's own log is in force before any of its blocks is listed. If that log is not whole, it may
have revoked any of them, and the drive starts empty.
"""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from heapq import merge
from itertools import chain, groupby, islice, repeat
from math import inf
from operator import itemgetter
from typing import Any, NamedTuple, Protocol, TypeVar

from kvpact.node.disk.drive import Block, Drive, Finding, Reading
from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.layout import Change, Entry, Label, Region, Trailer, Wear
from kvpact.node.disk.retries import BAD_SECTOR_S, Retries
from kvpact.node.disk.ring import Ring
from kvpact.node.disk.seam import Device, Port, Record
from kvpact.node.disk.wipe import DriveWipe, ExpiryWipe, Stride
from kvpact.node.index.lifetimes import Lifetimes
from kvpact.node.index.pins import MOST_SHARE
from kvpact.node.memory.arena import Numbers
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.queries import NodeStats
from kvpact.protocol.revocations import Log
from kvpact.timing import DRIVE_REST_S, DRIVE_S, EXPIRED_GRACE_S, RECOVERY_S, VERDICT_S

MOST_READS = 8  # at once
MOST_CALLS = MOST_READS + 4  # with a write, a check, a retry, and one of the log
MOST_FAILURES = 3  # in a row, before that kind of call rests
# A drive's share for retention, over that of memory. Its ring copies those blocks at every round.
DRIVES_PART = 0.5
LEAST_RETAINING_CELLS = 16  # a smaller ring has no room to carry retained blocks forward
RETRIED_BLOCKS, RETRIED_BYTES = 256, 32 << 20  # in one call, unless one block is larger
LOT_BYTES = 48 << 20  # of blocks that are copied. Two lots are in memory at a time
TURN_GROUPS = 32  # of the index, that change in one turn: about two milliseconds

_Result = TypeVar("_Result")

log = logging.getLogger(__name__)


class Past(Protocol):
    """What an earlier release has left to do on a drive. `migrations/expiries.py` does it."""

    @property
    def holds_the_log(self) -> bool:
        """Whether the drive must save no record yet."""

    def opened(self, records: list[Record]) -> None: ...

    def turn(self, has_listed_more: bool) -> None:
        """Before any search sees the blocks of earlier processes that have just been listed."""


class _Lane:
    """One kind of call."""

    def __init__(self, name: str, patience_s: float) -> None:
        self.calls = 0  # that are open
        self._name, self._patience_s = name, patience_s
        self._moved_s = self._rests_until_s = -inf
        self._failures, self._error = 0, ""

    @property
    def has_failed(self) -> bool:
        return self._failures > 0

    def is_well(self, now: float) -> bool:
        return now >= self._rests_until_s and not self._hangs(now)

    def trouble(self, now: float) -> str:
        if self._hangs(now):
            return f"{self._name} hang"
        return f"{self._name} fail: {self._error}" if self._failures >= MOST_FAILURES else ""

    def begin(self, now: float) -> None:
        self._moved_s = self._moved_s if self.calls else now
        self.calls += 1

    def end(self, error: Exception | None, now: float) -> None:
        self.calls, self._moved_s = self.calls - 1, now
        self._failures = self._failures + 1 if error else 0
        if self._failures >= MOST_FAILURES:
            self._error = getattr(error, "strerror", None) or str(error)
            self._rests_until_s = now + DRIVE_REST_S

    def get_on(self, now: float) -> None:
        """A long call has done a part."""
        self._moved_s = now

    def _hangs(self, now: float) -> bool:
        return self.calls > 0 and now - self._moved_s > self._patience_s


def _first(
    blocks: Iterable[tuple[Region, Entry]], most: int, most_bytes: int
) -> list[tuple[Region, Entry]]:
    first = list(islice(blocks, most))
    return first[: most_bytes // max([entry.size for _, entry in first], default=1) + 1]


def _lots(blocks: dict[Region, list[Entry]]) -> Iterator[list[tuple[Region, Entry]]]:
    lot, size_bytes = list[tuple[Region, Entry]](), 0
    for region, entries in blocks.items():
        for entry in entries:
            lot.append((region, entry))
            if (size_bytes := size_bytes + entry.size) >= LOT_BYTES:
                yield lot
                lot, size_bytes = [], 0
    yield lot


class Bay:
    def __init__(
        self,
        port: Port,
        label: Label,
        revoked: Log,
        lifetimes: Lifetimes,
        learn: Callable[[list[Record]], None],
        stats: NodeStats,
        retained_share: float,
    ) -> None:
        """`label` is for a new drive. `learn` puts a drive's records in force. `retained_share` is
        that of memory."""
        self.label, self.index = label, DriveIndex(lifetimes)
        self._clock, self._retained_share = lifetimes.clock, retained_share
        self.drive: Drive | None = None  # once it is open
        self.on_damage: Callable[[Entry], None] = lambda _: None
        self.is_indexed = False
        self.is_readable = False  # it changes only in `turn`, so one answer sees one state
        self.returns = 0  # how often its blocks have appeared, at the start or after it was lost
        self.is_rewriting = False  # a region in place, whose blocks are not listed meanwhile
        self.ring = Ring(label)
        self.packed: set[Region] = set()  # that the ring passes over, as `carrying.py` decides
        self.unsaved: dict[Record, None] = {}  # of the node's log
        self.past: Past | None = None
        self.wiped = 0  # of the log's `erasing` entries
        self._revoked = revoked
        self._wipe: tuple[DriveWipe, int] | None = None  # with the entries that it covers
        self._expiry_wipe: ExpiryWipe | None = None  # once it is open
        self._stride = Stride()
        self._stepped_s: float | None = None  # when a wipe's step began, until it has been timed
        self._port, self._learn, self._stats = port, learn, stats
        self._reads, self._writes = _Lane("reads", DRIVE_S), _Lane("writes", VERDICT_S)
        self._logging = _Lane("writes of its log", VERDICT_S)
        self._opening = _Lane("attempts to open it", RECOVERY_S)
        self._retrying, self._retries = _Lane("repeated reads", inf), Retries()
        self._findings: dict[int, Finding] = {}  # of unread lists, until the drive has taken them
        self._checks, self._is_doubted = _Lane("checks", inf), False
        self._device: Device | None = None
        self._told = deque[Change]()  # by the drive, on the thread of a call
        self._applying: Iterator[None] | None = None
        self._late_pairs: dict[tuple[bytes, int], Keeping] = {}  # for what is being written
        self._can_spare_more = True  # or it has found otherwise in this turn
        self._now = self._read_well_s = self._checked_s = 0.0
        self._took_blocks_s = inf  # until its first turn
        self._said = ""
        self._has_listed_more = False  # as in `Past.turn`

    @property
    def trouble(self) -> str:
        lanes = self._opening, self._reads, self._writes, self._logging
        troubles = ", ".join(filter(None, [lane.trouble(self._now) for lane in lanes]))
        return troubles and f"{self._port.name}: {troubles}"

    @property
    def is_starting(self) -> bool:
        """Whether it may have blocks that are about to be listed."""
        return not self.is_indexed and not self._opening.trouble(self._now)

    @property
    def knows_terms(self) -> bool:
        """Whether the index has every renewal that can be hoped for."""
        awaits_lists = self.drive and self.drive.unread and not self._retries.is_lasting
        return self.is_indexed and not awaits_lists

    @property
    def can_retain(self) -> bool:
        return self.label.cells >= LEAST_RETAINING_CELLS

    @property
    def unreadable_s(self) -> float:
        return self._now - self._read_well_s

    @property
    def is_lost(self) -> bool:
        """Whether it has long been unable to read."""
        return self.unreadable_s > RECOVERY_S

    @property
    def is_failing(self) -> bool:
        """Whether some of its blocks cannot be read, and do not count as lost yet."""
        return self._retries.is_hopeful(self._now) or not (self.is_readable or self.is_lost)

    @property
    def may_hide_blocks(self) -> bool:
        """Whether it may have sound blocks that cannot be read now. Bad sectors do not count."""
        has_unread = self._retries.due_s < inf and not self._retries.is_lasting
        is_unlisted = self.is_rewriting or not self.is_indexed
        return has_unread or is_unlisted or (self.index.blocks > 0 and not self.is_readable)

    @property
    def takes_blocks(self) -> bool:
        return self.is_indexed and self.is_readable and self._writes.is_well(self._now)

    @property
    def may_take_blocks(self) -> bool:
        """Now, or probably soon."""
        return self._now - self._took_blocks_s <= RECOVERY_S

    @property
    def is_out_for_now(self) -> bool:
        """Whether it takes no blocks, but its room still counts. A dead drive must not keep
        second copies from a full node for ever."""
        return 0 < self._now - self._took_blocks_s <= BAD_SECTOR_S and not self.is_starting

    @property
    def is_writing(self) -> bool:
        """Or it has yet to list what it wrote."""
        return bool(self._writes.calls or self._applying or self._told)

    @property
    def can_read_more(self) -> bool:
        return self.is_readable and self._reads.calls < MOST_READS

    @property
    def lacks_records(self) -> bool:
        """Whether it could bring a revoked block back after a reboot. A drive that cannot be
        opened is no part of the node, like one that has been unplugged."""
        return bool(self.unsaved or self._is_log_held) and (self.is_indexed or self.is_starting)

    @property
    def _is_log_held(self) -> bool:
        return self.past is not None and self.past.holds_the_log

    @property
    def first_expiry_s(self) -> float:
        """Of the writes whose bytes it may still have."""
        return self._expiry_wipe.first_expiry_s if self._expiry_wipe else inf

    @property
    def wipe_progress(self) -> int:
        return self.wiped * self.label.capacity_bytes + (self._wipe[0].at if self._wipe else 0)

    def amend(
        self, region: Region, entry: Entry, keeping: Keeping, is_promised: bool = False
    ) -> bool:
        """False if the block, which has just been found there, cannot be retained as long."""
        index, is_kept, held = self.index, True, entry.keeping
        if held.amended(keeping).retained_s > held.retained_s:
            has_room = held.retained_s > self._clock() or index.room_for(
                entry.tenant, entry.footprint, is_promised
            )
            is_kept = bool(has_room and self.takes_blocks and self._spare(region))
        index.amend(entry.id, entry.stamp, keeping if is_kept else Keeping(pair=keeping.pair))
        return is_kept

    def pair_up(self, writes: list[tuple[bytes, int]], pair: int) -> None:
        """Those that it has, can be read or not, and those that it is about to list."""
        for write in writes:
            self.index.amend(*write, keeping := Keeping(pair=pair))
            if write in self._late_pairs:
                self._late_pairs[write] = self._late_pairs[write].amended(keeping)

    def has_saved(self, region: Region, entry: Entry) -> bool:
        """Whether the block, which has just been found there, and its terms outlast a power cut."""
        is_committed = self.drive is not None and self.drive.has_committed(region, entry)
        return is_committed and entry[:2] not in self.index.notes

    def note_reading(self, region: Region, entry: Entry, reading: Reading) -> None:
        """A block that was not read well must miss, or no offload would mend it."""
        index, write = self.index, entry[:2]
        if not index.lists(region, entry):
            return
        was_unread = index.unread.pop(write, None) is not None
        if isinstance(reading, Trailer):
            index.relisted += was_unread
            return
        if reading is None:
            index.discard(*write)
        else:
            index.unread[write] = region, entry
        if not was_unread:
            self._stats.disk_damaged += 1
            self.on_damage(entry)
            index.on_loss(entry)
            if reading:
                self._retries.begin(self._now)

    def turn(self, now: float) -> bool:
        """True if the next should follow at once."""
        self._now, self._can_spare_more = now, True
        if not self._device:
            if not self._opening.calls and self._opening.is_well(now):
                self._told.clear()
                self._run(self._opening, self._open, self._opened)
        elif self._told or self._applying:
            self._writes.get_on(now)
            self._applying = self._applying or self._apply()
            if len(list(islice(self._applying, TURN_GROUPS))) < TURN_GROUPS:
                self._applying = None
        if not self.is_writing:
            self.index.beginnings.coming.clear()
            self.index.relisted += self.is_rewriting
            self.is_rewriting = False
        while self._late_pairs and not self.is_writing:
            write, keeping = self._late_pairs.popitem()
            if keeping.pair:
                self.index.amend(*write, keeping)
        if self.drive and not (self.is_writing or self.drive.awaits_commit):
            self.index.replaced.clear()
        could_scan = self.is_indexed and not self.is_lost
        self.is_indexed |= bool(self._device) and not self._applying
        self.is_readable = not self._reads.trouble(now)
        if self.is_readable:
            self._read_well_s = now
            self.returns += self.is_indexed and not could_scan
        if self.drive:
            self._watch(self.drive)
        self._took_blocks_s = (
            now
            if self.takes_blocks and not self._writes.trouble(now)
            else min(self._took_blocks_s, now)
        )
        if self.past and self.is_indexed:
            self.past.turn(self._has_listed_more)
            self._has_listed_more = False
        if self._device and self.unsaved and not self._is_log_held:
            self._save_log(self._device)
        if self._findings:
            if self.drive and not self.is_writing:
                call = partial(self.drive.list_unread, self._findings)
                self._run(self._writes, call, lambda _: self._findings.clear())
        elif now >= self._retries.due_s and self.is_readable and not self._retrying.calls:
            self._retry()
        if self._stepped_s is not None and not self._writes.calls:
            self._stride.note(now - self._stepped_s)
            self._stepped_s = None
        return self._applying is not None

    def wipe(self) -> bool:
        """Begins a step in the place of a write, if a wipe is due."""
        assert self.drive and self._expiry_wipe
        # The log comes first, or a reboot could list blocks that have been zeroed. And the blocks
        # of an unread list could not be told apart.
        is_held_up = self.lacks_records or self.drive.unread
        if self.wiped < len(self._revoked.erasing) and not is_held_up:
            self._wipe_some()
        elif self._expiry_wipe.is_due(self._clock()):
            step = partial(self._expiry_wipe.step, self._clock(), self._stride.size_bytes)
            self._run(self._writes, step, lambda _: None)
        else:
            return False
        self._stepped_s = self._now
        return True

    def note_expiry(self) -> None:
        """As `Below.note_expiry`. A drive that has yet to open counts on that anyway."""
        if self._expiry_wipe:
            self._expiry_wipe.note_anywhere(self._clock())

    def report(self) -> None:
        """Logs a change of its health."""
        if (trouble := self.trouble) != self._said:
            log.warning("%s", trouble or f"{self._port.name} is well again")
            self._said = trouble

    def read(
        self,
        region: Region,
        blocks: list[tuple[Entry, list[memoryview]]],
        done: Callable[[list[Reading] | Exception], None],
    ) -> None:
        assert self.drive
        self._run(self._reads, partial(self.drive.read, region, blocks), done)

    def write(
        self,
        old: dict[Region, list[Entry]],
        new: list[Block],
        wear: Wear,
        commits: bool,
        done: Callable[[Exception | None], None],
    ) -> None:
        """One call at a time. The `old` blocks are copied from the drive itself. It reads ahead of
        what it writes, so they may go to the very region that they are in."""
        drive, failed = self.drive, list[tuple[Region, Entry, Reading]]()
        assert drive and not self._writes.calls

        def load(lot: list[tuple[Region, Entry]]) -> list[Block]:
            blocks = list[Block]()
            for region, same in groupby(lot, itemgetter(0)):
                for entry, reading, data in drive.load(region, [entry for _, entry in same]):
                    if isinstance(reading, Trailer):
                        blocks.append((entry, reading, data))
                    else:
                        failed.append((region, entry, reading))
            return blocks

        def call() -> None:
            drive.wear, loaded = wear, list[Block]()
            for following in map(load, _lots(old)):
                drive.append(loaded)
                loaded = following
            drive.append(loaded + new)
            if commits:
                drive.commit()

        def written(error: Exception | None) -> None:
            for each in failed:
                self.note_reading(*each)
            done(error)

        coming = chain(*old.values(), (entry for entry, _, _ in new))
        self._late_pairs = dict.fromkeys([entry[:2] for entry in coming], Keeping())
        beginnings = self.index.beginnings
        beginnings.expect((e, beginnings.of(region, e)) for region in old for e in old[region])
        beginnings.expect((entry, trailer.written_s) for entry, trailer, _ in new)
        self._run(self._writes, call, written)

    def _watch(self, drive: Drive) -> None:
        """Promises and copies count on a drive, so it must not die unnoticed while it is idle."""

        def checked(error: Exception | None) -> None:
            self._is_doubted = error is not None

        if self._reads.calls or not self.index.blocks:
            self._checked_s = self._now
        elif self._now - self._checked_s >= DRIVE_REST_S:
            self._checked_s, self._is_doubted = self._now, self._checks.calls > 0
            if not self._checks.calls:
                self._run(self._checks, drive.probe, checked)
        is_doubted = self._is_doubted or self._reads.has_failed
        if is_doubted and not self._reads.calls and self._reads.is_well(self._now):
            self._is_doubted = False
            self._run(self._reads, drive.probe, lambda _: None)

    def _spare(self, region: Region) -> bool:
        """Whether the ring will pass over it from now on."""
        assert self.drive
        if region not in (retaining := self.index.retaining):
            if not (self._can_spare_more and self.ring.can_spare([region, *retaining])):
                self._can_spare_more = False
                return False
            retaining[region] = {}
        return self.drive.will_keep(region)

    def _retry(self) -> None:
        """Reads the unread lists, and those of the unread blocks that have waited longest. No
        write waits for that, since a bad sector may take seconds to fail."""
        drive, index, retries = self.drive, self.index, self._retries
        assert drive
        blocks = _first(index.unread.values(), RETRIED_BLOCKS, RETRIED_BYTES)
        gives_up = retries.is_lasting and self.wiped < len(self._revoked.erasing)
        readings, findings = list[tuple[Region, Entry, Reading]](), dict[int, Finding]()
        began_s = self._now

        def call() -> bool:
            try:
                findings.update(drive.read_unread(gives_up))
                readings.extend((r, entry, drive.load(r, [entry])[0][1]) for r, entry in blocks)
            except OSError:
                return False
            return True

        def tried(drive_reads: bool | Exception) -> None:
            before, self._findings = len(index.unread), findings
            for each in readings:
                self.note_reading(*each)
            if not (index.unread or drive.unread):
                retries.due_s = retries.due_s if self._told or self._applying else inf
            elif len(index.unread) == before and not findings:
                retries.go_on(self._now, self._now - began_s, drive_reads is True)

        self._run(self._retrying, call, tried)

    def _run(
        self, lane: _Lane, call: Callable[[], _Result], done: Callable[[_Result | Exception], None]
    ) -> None:
        def ended(outcome: Any) -> None:
            error = outcome if isinstance(outcome, Exception) else None
            self._stats.disk_errors += error is not None
            lane.end(error, self._now)
            done(outcome)

        lane.begin(self._now)
        self._port.run(call, ended)

    def _open(self) -> tuple[Device, Drive, list[Record]]:
        """Runs away from the loop."""
        records, is_whole = (device := self._port.open()).read_log()
        drive = Drive(device, self.label, self._told.append, keeps_blocks=is_whole)
        if not is_whole:
            device.mend_log()
        with suppress(OSError):  # a drive that takes no writes still gives its blocks
            device.add_to_log([])
        return device, drive, records

    def _opened(self, outcome: tuple[Device, Drive, list[Record]] | Exception) -> None:
        if not isinstance(outcome, Exception):
            self._learn(outcome[2])
            self._device, self.drive, self.label = outcome[0], outcome[1], outcome[1].label
            self.drive.spared, label = [self.index.retaining, self.packed], self.label
            if self.past:
                self.past.opened(outcome[2])
            self._expiry_wipe = ExpiryWipe(self.drive, self.index.end_s, self._clock())
            self.drive.listed = self.index.entries_in
            if self.drive.unread:
                self._retries.begin(self._now)
            self.index.cost_bytes, reserved = self.drive.cost_bytes, self.index.reserved
            self.ring = Ring(label, self.drive.cost_bytes)
            part_bytes = self.can_retain * DRIVES_PART * label.cells * label.cell_bytes
            reserved.limit_bytes = part_bytes * self._retained_share
            reserved.most_bytes = part_bytes * MOST_SHARE

    def _apply(self) -> Iterator[None]:
        while self._told:
            is_late = self.ring.follow(change := self._told.popleft())
            self.index.last_markable = self.ring.last_markable
            if change.entries and not change.are_lost and change.committed_s is None:
                self.index.beginnings.place(change.region, change.entries)
            for _ in self.index.apply(change):
                self._has_listed_more |= change.committed_s is not None
                yield
            self.index.relisted += is_late

    def _wipe_some(self) -> None:
        def stepped(outcome: bool | Exception) -> None:
            if outcome is not False:  # after a failure it begins again, as a sync may have failed
                self._wipe, self.wiped = None, entries if outcome is True else self.wiped

        assert self.drive
        log = self._revoked
        self._wipe = wipe, entries = self._wipe or (
            DriveWipe(self.drive, self.index.end_s, self._clock() - EXPIRED_GRACE_S),
            len(log.erasing),
        )
        self._run(self._writes, partial(wipe.step, self._stride.size_bytes), stepped)

    def _save_log(self, device: Device) -> None:
        def saved(records: list[Record], error: Exception | None) -> None:
            for record in () if error else records:
                self.unsaved.pop(record, None)

        if not self._logging.calls and self._logging.is_well(self._now):
            records = list(self.unsaved)
            self._run(self._logging, partial(device.add_to_log, records), partial(saved, records))


class Spot(NamedTuple):
    """Where a write lies."""

    bay: Bay
    region: Region
    entry: Entry

    @property
    def stamp(self) -> int:
        return self.entry.stamp

    @property
    def generation(self) -> bytes:
        return self.entry.generation

    @property
    def identity(self) -> bytes:
        return self.entry.identity

    @property
    def tenant(self) -> bytes:
        return self.entry.tenant

    @property
    def era(self) -> int:
        return self.entry.era

    @property
    def expires_s(self) -> float:
        return self.entry.expires_s

    @property
    def date_s(self) -> float:
        return self.entry.date_s

    @property
    def key_id(self) -> int:
        return self.entry.key_id

    @property
    def is_fork(self) -> bool:
        return self.entry.is_fork

    @property
    def keeping(self) -> Keeping:
        return self.entry.keeping


def note_use(bays: list[Bay], blocks: list[bytes]) -> None:
    for bay in bays:
        if bay.is_indexed:
            bay.index.note_use(blocks)


def find(
    bays: list[Bay], blocks: list[bytes], stamps: "Numbers | None", among: range, mark: int = 0
) -> Iterator[tuple[int, Spot]]:
    """As `Below.find`, with a `mark` as in `DriveIndex.find`."""
    first = among.start
    blocks, stamps = blocks[first : among.stop], stamps and stamps[first : among.stop]
    each = [
        zip(bay.index.find(blocks, stamps, mark), repeat(bay))
        for bay in bays
        if bay.is_readable and bay.is_indexed
    ]
    if len(each) == 1:
        for (at, region, entry), bay in each[0]:
            yield first + at, Spot(bay, region, entry)
        return
    for at, same in groupby(merge(*each, key=itemgetter(0)), lambda found: found[0][0]):
        # After a restart two drives may have one write, and only one of them its retention.
        spots = [Spot(bay, region, entry) for (_, region, entry), bay in same]
        copies = [spot for spot in spots if spot.stamp == spots[0].stamp]
        yield first + at, max(copies, key=lambda spot: spot.entry.retained_s)
