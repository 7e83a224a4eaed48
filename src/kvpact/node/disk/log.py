"""A drive's log of revocations, in two files. Any call may raise OSError, or hang.

If the log is not whole, it may have revoked any block, and the drive must be emptied. So each
record is synced in a *copy* first. A torn write or a bad sector spoils only one of the two.

Release 0.10 writes only the log. So the copy stands in for it only if it has all that the log still
shows. A copy that cannot be kept current is removed.

The log has a seal, as in `saved_logs.py`, since a node in a new container has no other file.
"""

from pathlib import Path

from kvpact.node.disk.seam import Record
from kvpact.node.volume.saved_logs import LogFile, sync_folder
from kvpact.protocol.horizons import add_records

SEAL_SUFFIX = ".disk-note-seal"


class DriveLog:
    def __init__(self, path: Path) -> None:
        """It only reads, since the drive may be another node's."""
        self._main, failure = _read(path)
        copy, copys_failure = _read(path.with_name(f"{path.name}-copy"))
        self._copy: LogFile | None = copy
        self.records = dict(copy.records)
        add_records(self.records, list(self._main.records))
        stands_in = copy.is_whole and path.exists() and self.records == copy.records
        self.is_whole = self._main.is_whole or stands_in
        if not self.is_whole and (error := failure or copys_failure):
            raise error  # which says nothing of the bytes
        self._is_renewed = False
        self.sealed = self._main.sealed if self._main.has_seal else None

    def seal(self, content: bytes) -> None:
        if self._main.is_whole:
            self._main.seal(content)

    def mend(self) -> None:
        """As `Device.mend_log`."""
        self._renew()
        self.is_whole = True

    def add(self, records: list[Record]) -> None:
        """As `Device.add_to_log`."""
        if not self._is_renewed:
            self._renew()
        if self._copy:
            try:
                self._copy.add(records)
            except OSError:
                self._remove_copy(self._copy)
        self._main.add(records)

    def _renew(self) -> None:
        """Writes both anew, since what was read may never have been synced."""
        try:
            self._main.rewrite(self.records)
        except OSError:
            if not self._main.is_whole:  # or it has room for more, though its drive is full
                raise
        if self._copy:
            try:
                self._copy.rewrite(self.records)
            except OSError:
                self._remove_copy(self._copy)
        self._is_renewed = True

    def _remove_copy(self, copy: LogFile) -> None:
        copy.path.unlink(missing_ok=True)
        sync_folder(copy.path.parent)
        self._copy = None


def _read(path: Path) -> tuple[LogFile, OSError | None]:
    try:
        return LogFile(path, seal_suffix=SEAL_SUFFIX), None
    except OSError as error:
        return LogFile(path, is_lost=True, seal_suffix=SEAL_SUFFIX), error
