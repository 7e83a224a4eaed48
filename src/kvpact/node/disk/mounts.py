"""Finds out whose a node's `--disk` folders are, before it starts.

A drive that has not answered may hold the node's id. If no other folder has one, the node goes by a
*guess*, which it only notes, and writes NO_ID for its id. So whatever that drive says later
contradicts nothing.
"""

import errno
import logging
import os
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from threading import Lock

from kvpact.keys.identity import ID_BYTES
from kvpact.node.disk.bay import MOST_CALLS
from kvpact.node.disk.drive import read_label
from kvpact.node.disk.file import NOTE, DriveFile
from kvpact.node.disk.layout import Label
from kvpact.node.disk.seam import Port, Record
from kvpact.node.disk.worker import Workers
from kvpact.node.volume.clock_note import latest_first
from kvpact.node.volume.known_drives import Drive
from kvpact.node.volume.notes import CLOCK, GUESS
from kvpact.node.volume.sites import Site, Spot
from kvpact.node.volume.volume import NO_ID, earlier_guess
from kvpact.timing import RECOVERY_S

SURVEY_S = 2.0  # the node then starts without the drives that have not answered
DRIVE_ID = "drive-id"  # a note that, unlike the others, differs on each drive
NOTE_CALLS = 2  # one that writes a drive's notes, and one that waits for it
# These are the operator's mistakes. Any other error is the drive's, and costs only its blocks.
_MISTAKES = errno.EACCES, errno.EPERM, errno.EEXIST, errno.ENOTDIR, errno.ELOOP, errno.EISDIR

_Finding = tuple[Label | None, list[Record]]

log = logging.getLogger(__name__)


class _Mount:
    """Its calls are made on the drive's threads."""

    def __init__(
        self,
        path: Path,
        capacity_bytes: int,
        latest_notes: dict[str, bytes],
        show_clock: Callable[[bytes], None],
        show_drive: Callable[[Drive], None],
    ) -> None:
        self.site, self.node_id = Site(path), b""
        self._capacity_bytes, self._latest_notes = capacity_bytes, latest_notes
        self.is_behind = True  # with the notes, and will catch up without being asked
        self.confirm_id: Callable[[], None] = lambda: None
        self.is_id_guessed = self._is_own = False
        self._show_clock, self._show_drive = show_clock, show_drive
        self._spot: Spot
        self._drive: Drive | None = None
        self._lock = Lock()
        self._file: DriveFile | None = None
        self.notes: dict[str, bytes] = {}  # as the drive has them
        self.sealed: bytes | None = None  # as in `DriveFile`, at the start
        self.to_seal = b""

    def survey(self, finding: Future[_Finding]) -> None:
        try:
            with self._lock:
                file, label = self._read_label()
                self.notes = file.read_notes()
                records, self.sealed = file.read_log()[0], file.sealed
                finding.set_result((label, records))
        except (OSError, ValueError) as error:
            finding.set_exception(error)

    def open(self) -> DriveFile:
        with self._lock:
            file, label = self._read_label()
            if not label and file.size() != self._capacity_bytes:
                file.empty()  # or old blocks would stay where no wipe of the new cells reaches
            elif label:
                file.fill_holes()
                self.notes = file.read_notes()
            self.site.remember(_id_in(label) or self.node_id)
            self._drive = self._drive or self._identify(file)
        self._show_drive(self._drive)
        if _id_in(label) == self.node_id:
            self.confirm_id()
        self._is_own = _id_in(label) in (b"", self.node_id)
        if self._is_own or self.is_id_guessed:
            self._show_clock(self.notes.get(CLOCK, b"") if label else b"")
            self.save_notes()
        return file

    def save_notes(self) -> None:
        """Those that fail are tried again with the next. A drive that has another id than the
        guess is used all the same, and so needs the clock, but its other notes are the right ones.
        """
        assert self._file
        with self._lock, suppress(OSError):
            self.is_behind = False
            if self._is_own:
                self._file.seal(self.to_seal)
            for name, data in self._latest_notes.copy().items() - self.notes.items():
                if self._is_own or name == CLOCK:
                    with suppress(OSError):  # a full drive may still take the next
                        self._file.write_note(name, data)
                        self.notes[name] = data

    def _identify(self, file: DriveFile) -> Drive:
        with suppress(OSError):
            if known := file.files.read(NOTE + DRIVE_ID):
                return Drive(known.hex(), self._spot, is_new=False)
        new = os.urandom(ID_BYTES)
        with suppress(OSError):  # it then replaces itself at the next start
            file.write_note(DRIVE_ID, new)
        return Drive(new.hex(), self._spot, is_new=True)

    def _read_label(self) -> tuple[DriveFile, Label | None]:
        if not self._file:
            self._spot = self.site.check_mounted()
            self._file = DriveFile(self.site.path)
        label = read_label(self._file)
        if label and label.capacity_bytes != self._capacity_bytes:
            raise ValueError(
                f"{self._file.name} was made with another capacity; give --disk-capacity "
                f"{label.capacity_bytes}, or remove that file to start the drive empty"
            )
        return self._file, label


class Mounts:
    def __init__(
        self,
        folders: Sequence[Path],
        capacity_bytes: int,
        post: Callable[[Callable[[], None]], None],
        knows_its_id: bool,
    ) -> None:
        """Raises ValueError for a folder that is not this node's to use, or of another size."""
        self._notes: dict[str, bytes] = {}
        self._meet_clock: list[Callable[[bytes], None]] = []
        self._meet_drive: list[Callable[[Drive], None]] = []

        def show_clock(note: bytes) -> None:
            post(partial(self._show_clock, note))

        def show_drive(drive: Drive) -> None:
            post(partial(self._show_drive, drive))

        self._mounts = [
            _Mount(path, capacity_bytes, self._notes, show_clock, show_drive) for path in folders
        ]
        self.ports = [
            Port(str(path), mount.open, Workers(str(path), MOST_CALLS + NOTE_CALLS, post).run)
            for path, mount in zip(folders, self._mounts, strict=True)
        ]
        self.ids: dict[str, bytes] = {}  # by folder, for those that have one
        self.versions: set[int] = set()  # of their labels
        self.records: list[Record] = []
        self.seals: set[bytes | None] = set()  # as in `DriveFile.sealed`, of those with a label
        # A wrong guess leaves a dead node in the map, so a blind one is worth a longer wait.
        has_a_clue = knows_its_id or any(mount.site.node_id for mount in self._mounts)
        labels = self._survey(SURVEY_S if has_a_clue else RECOVERY_S)
        self._unread = [mount for mount in self._mounts if mount not in labels]
        unnamed = [mount for mount, label in labels.items() if label and not _id_in(label)]
        noted = filter(None, [mount.site.node_id for mount in self._unread + unnamed])
        # For a node whose folders have none.
        self.new_id = earlier_guess(self.read_note(GUESS)) or next(noted, os.urandom(ID_BYTES))

    @property
    def are_all_read(self) -> bool:
        """If not, `new_id` is only a guess."""
        return not self._unread

    def give_to(self, node_id: bytes, confirm: Callable[[], None]) -> None:
        """Before any port is opened. A drive that has this id calls `confirm`, on its thread."""
        for mount in self._mounts:
            mount.node_id, mount.confirm_id = node_id, confirm
        for mount in self._unread:  # so that the next guess is the same
            mount.site.remember(node_id)
            mount.is_id_guessed = node_id == self.new_id

    def show_clocks_to(self, meet: Callable[[bytes], None]) -> None:
        """It is called on the loop, with the note of each drive that is about to open."""
        self._meet_clock.append(meet)

    def _show_clock(self, note: bytes) -> None:
        for meet in self._meet_clock:
            meet(note)

    def show_drives_to(self, meet: Callable[[Drive], None]) -> None:
        """It is called on the loop, for each drive that is about to open."""
        self._meet_drive.append(meet)

    def _show_drive(self, drive: Drive) -> None:
        for meet in self._meet_drive:
            meet(drive)

    def read_note(self, name: str) -> bytes:
        return self._notes.get(name, b"")

    def write_note(self, name: str, data: bytes) -> None:
        """It waits for no drive."""
        self._notes[name] = data
        self._catch_up()

    def seal(self, content: bytes) -> None:
        """It waits for no drive."""
        for mount in self._mounts:
            mount.to_seal = content
        self._catch_up()

    def _catch_up(self) -> None:
        for port, mount in zip(self.ports, self._mounts, strict=True):
            if not mount.is_behind:
                mount.is_behind = True
                port.run(mount.save_notes, lambda _: None)

    def _survey(self, patience_s: float) -> dict[_Mount, Label | None]:
        findings, labels = [Future[_Finding]() for _ in self.ports], {}
        drives = list(zip(self.ports, self._mounts, findings, strict=True))
        for port, mount, finding in drives:
            port.run(partial(mount.survey, finding), lambda _: None)
        wait(findings, patience_s)
        for port, mount, finding in drives:
            try:
                label, records = finding.result(0)
            except OSError as error:  # TimeoutError is one too
                if error.errno in (*_MISTAKES, errno.ENOENT):
                    raise ValueError(f"cannot use --disk {port.name}: {error.strerror}") from None
                log.warning("starting without %s: %s", port.name, error.strerror or "no answer")
                continue
            self.records += records
            labels[mount] = label
            if label:
                self.versions.add(label.version)
                self.seals.add(mount.sealed)
            if node_id := _id_in(label):
                self.ids[port.name] = node_id
        clocks = {mount: mount.notes.get(CLOCK, b"") for mount, label in labels.items() if label}
        for mount in reversed(latest_first(clocks)):
            self._notes.update(mount.notes)
        return labels


def _id_in(label: Label | None) -> bytes:
    return label.node_id if label and label.node_id != NO_ID else b""
