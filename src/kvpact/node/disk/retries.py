"""When a drive tries again to read what it could not. Pure: no I/O and no clock."""

from math import inf

from kvpact.timing import DRIVE_REST_S, RECOVERY_S

# A list that stays unreadable for so long, on a drive that otherwise reads, holds up no wipe.
BAD_SECTOR_S = 120.0
REST_SHARE = 1 / 16  # of the time that it has lasted, since a read of a bad sector can be slow
MOST_REST_S = 60.0


class Retries:
    def __init__(self) -> None:
        self.due_s = inf
        self._failed_s = -inf  # when the last read failed that had not failed before
        self._in_vain_s = 0.0  # since then, while the drive as a whole could be read

    @property
    def is_lasting(self) -> bool:
        return self._in_vain_s >= BAD_SECTOR_S

    def is_hopeful(self, now: float) -> bool:
        """Whether a move should wait."""
        return self.due_s < inf and now - self._failed_s <= RECOVERY_S

    def begin(self, now: float) -> None:
        self._failed_s, self._in_vain_s = now, 0.0
        self.due_s = min(self.due_s, now + DRIVE_REST_S)

    def go_on(self, now: float, took_s: float, drive_reads: bool) -> None:
        rest_s = min(max(self._in_vain_s * REST_SHARE, took_s, DRIVE_REST_S), MOST_REST_S)
        self._in_vain_s += rest_s * drive_reads
        self.due_s = now + rest_s
