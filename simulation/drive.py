"""A drive under the shipped disk tier (`kvpact.node.disk.seam`)."""

import errno
from contextlib import suppress
from functools import partial
from math import inf

from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.drive import read_label
from kvpact.node.disk.layout import SECTOR_BYTES
from kvpact.node.disk.seam import Disks, Port
from simulation.process import new_region

ROOMY_BYTES = 64 << 20
CALL_S = 0.002  # the most that a call takes on a drive that is well


class Survey:
    """What a starting node finds on its drives, as in `Mounts`. It does not wait for a sick one."""

    def __init__(self, drives):
        self._drives, self.are_all_read = drives, True
        self.records, self.versions, self.seals = [], set(), set()
        for drive in drives:
            try:
                label, records = drive.survey()
            except OSError:
                self.are_all_read = False
                continue
            self.records += records
            if label:
                self.versions.add(label.version)
                self.seals.add(drive.sealed)

    def disks(self, node_id, process):
        if not self._drives:
            return None
        ports = [drive.port(process) for drive in self._drives]
        return Disks(node_id, self._drives[0].capacity_bytes, Allowance(), ports, self.records)

    def seal(self, content):
        for drive in self._drives:
            drive.sealed = content

    def show_clocks_to(self, meet):
        """Simulated drives have no notes of their own."""

    def show_drives_to(self, meet):
        """None is ever left out."""


class _Interrupted(BaseException):
    """Unwinds the call in which the process ends."""


class Drive:
    """Each call of the tier takes effect at one instant, and they do so in any order."""

    def __init__(self, clock, name, capacity_bytes=ROOMY_BYTES):
        self.name, self.capacity_bytes = name, capacity_bytes
        self.sealed = None  # as in `DriveFile`
        self._clock = clock
        self._bytes, self._size = new_region(capacity_bytes).view, 0
        self._unsynced = {}  # by a sector's offset: each content that it has had since a sync
        self._written = []  # offsets and sizes
        self._log, self._log_is_whole = {}, False
        self._calls = {}  # that have yet to take effect, as an ordered set
        self._steps_left = inf
        self._hung_until_s = self._slow_until_s = self._slow_s = 0.0
        self._errors = {}  # by step: until when it fails, and with what

    def port(self, process):
        return Port(self.name, lambda: self, partial(self._run, process))

    # Faults.

    def slow_down(self, seconds, call_s):
        self._slow_until_s, self._slow_s = self._clock.now + seconds, call_s

    def hang(self, seconds):
        self._hung_until_s = max(self._hung_until_s, self._clock.now + seconds)

    def fail(self, steps, seconds, code=errno.EIO):
        self._errors |= dict.fromkeys(steps, (self._clock.now + seconds, code))

    def rot(self):
        """Damages a byte of something that was written."""
        if self._written:
            at, size = self._clock.rng.choice(self._written)
            self._bytes[at + int(size * self._clock.rng.random() ** 3)] ^= 1

    def interrupt(self):
        """The process has ended, with each of its open calls at any step."""
        calls, self._calls = self._calls, {}
        for call in calls:
            self._steps_left = self._clock.rng.randint(0, 6)
            with suppress(_Interrupted, OSError):
                call()
        self._steps_left = inf

    def lose_unsynced(self):
        """Each sector is left with any one of its contents, whatever became of the others."""
        kept_share = self._clock.rng.choice((0, 0.5, 0.9))
        for at, contents in self._unsynced.items():
            if not self._clock.chance(kept_share):
                self._bytes[at : at + SECTOR_BYTES] = self._clock.rng.choice(contents)
        self._unsynced.clear()

    @property
    def contents(self):
        return self._bytes

    def survey(self):
        if self._clock.now < self._hung_until_s:
            raise TimeoutError
        return read_label(self), self.read_log()[0]

    # As a `Device`.

    def size(self):
        return self._size

    def resize(self, size):
        self._step("resize")
        self._bytes[size : self._size] = bytes(max(self._size - size, 0))
        self._size = size

    def read(self, at, buffers):
        self._step("read")
        for buffer in buffers:
            buffer[:] = self._bytes[at : (at := at + len(buffer))]

    def write(self, at, buffers):
        data = b"".join(buffers)
        assert at + len(data) <= self._size and not (at % SECTOR_BYTES or len(data) % SECTOR_BYTES)
        sectors = range(0, len(data), SECTOR_BYTES)
        try:
            self._step("write")
        except (_Interrupted, OSError):
            sectors = [start for start in sectors if self._clock.chance(0.5)]
            raise
        finally:
            for start in sectors:
                sector = self._bytes[at + start :][:SECTOR_BYTES]
                self._unsynced.setdefault(at + start, []).append(bytes(sector))
                sector[:] = data[start : start + SECTOR_BYTES]
        self._written += [(at, len(data))] * bool(data)

    def sync(self):
        try:
            self._step("sync")
        except OSError:  # Linux does not try those writes again
            self.lose_unsynced()
            raise
        self._unsynced.clear()

    def next_data(self, at):
        return at

    def read_log(self):
        self._step("read")
        return list(self._log), self._log_is_whole

    def mend_log(self):
        self._step("write")
        self._log_is_whole = True

    def add_to_log(self, records):
        for record in records:
            if record not in self._log:
                self._step("write")
                self._log[record] = None

    def _step(self, name):
        self._steps_left -= 1
        if self._steps_left < 0:
            raise _Interrupted
        until_s, code = self._errors.get(name, (0, 0))
        if self._clock.now < until_s:
            raise OSError(code, errno.errorcode[code])

    def _run(self, process, call, done):
        clock, call = self._clock, partial(call)  # which is equal to no other
        self._calls[call] = None
        most_s = self._slow_s if clock.now < self._slow_until_s else CALL_S
        clock.after(most_s * clock.rng.random(), self._take_effect, process, call, done)

    def _take_effect(self, process, call, done):
        clock = self._clock
        if call not in self._calls:
            return
        if clock.now < (until_s := max(self._hung_until_s, process.paused_until_s)):
            clock.at(until_s + CALL_S * clock.rng.random(), self._take_effect, process, call, done)
            return
        del self._calls[call]
        try:
            outcome = call()
        except OSError as error:
            outcome = error
        clock.after(CALL_S * clock.rng.random() ** 3, process.post, done, outcome)
