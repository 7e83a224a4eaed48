"""A node's files and its machine's memory, as `start_node` takes them. They outlive its process."""

from collections import defaultdict
from copy import deepcopy
from types import SimpleNamespace

from kvpact.cli.node_start import Directory, Files
from kvpact.keys.identity import ID_BYTES
from kvpact.node.index.index import Index
from kvpact.node.quarantine.seal import Seal
from kvpact.node.volume.ledger import CELL_BYTES, LEDGER_WORDS, Ledger
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.version import LEVEL
from simulation.drive import Survey
from simulation.process import new_region


class Notes(dict):
    has_run_here = True

    def read_note(self, name):
        return self.get(name, b"")

    try_to_write = write_soon = dict.__setitem__

    def is_writing(self):
        return False

    def flush(self):
        pass


class Volume(NoVolume):
    """It is its own `SavedLogs`."""

    def __init__(self, node_id):
        super().__init__(node_id)
        self.is_new, self.sealed = True, b""

    def seal(self, content):
        self.is_new, self.sealed = False, content


class SealInMemory(Seal):
    def __init__(self):
        self._records = []

    def read(self):
        return iter(self._records)

    def add(self, store_id, windows):
        self._records.append((store_id, list(windows)))

    def clear(self):
        self._records = []


class NodeFiles:
    """Faults change it only while its node is down."""

    def __init__(self, rng, capacity_bytes, ledger_cells, drives=()):
        """With `ledger_cells` it has a data directory, which is in memory. Any node keeps its log,
        as a listed one does in the cache folder."""
        self.drives, self.notes, self.boots = drives, Notes(), 1
        self.volume, self._at_address = Volume(rng.randbytes(ID_BYTES)), Volume(b"")
        self._rng, self._seals, self._host = rng, defaultdict(SealInMemory), None
        sizes = [ledger_cells * (1 + CELL_BYTES), 8 * LEDGER_WORDS] if ledger_cells else []
        self._regions = [new_region(size) for size in (capacity_bytes, *sizes)]
        self._has_header = False

    @property
    def has_directory(self):
        return len(self._regions) > 1

    def open(self, process, is_listed):
        if self._host not in (None, process.host):
            self.reboot()  # as far as its files can tell
        self._host, (region, *ledger) = process.host, self._regions
        index, directory = Index(len(region.view)), None
        if ledger:
            cells, words = ledger
            index = Index(len(region.view), saved := Ledger(cells.view, words.view.cast("Q")))
            index.restore(saved.load())
            directory = Directory(not self._has_header, _ignore, lambda done: done(None), int)
            self._has_header = True
        else:
            self.volume.abstentions = []
            if not self.drives:
                self.volume.id, self.notes = self._rng.randbytes(ID_BYTES), Notes()
        survey = Survey(self.drives)
        return Files(
            region=region,
            index=index,
            volume=self.volume,
            saved_logs=self.volume if is_listed or ledger or self.drives else None,
            directory=directory,
            mounts=survey,
            disks=survey.disks(self.volume.id, process),
            notes=self.notes,
            seal=self._seals[self.volume.id] if ledger or self.drives else Seal(),
            boot=str(self.boots),
            level=LEVEL,
            first_level=0,
            logs_at_address=_as_read_now(self._at_address) if is_listed else None,
        )

    def reboot(self):
        """A seal beside a log names the boot."""
        self.boots, self.volume.sealed = self.boots + 1, b""
        self._seals = defaultdict(SealInMemory)
        for drive in self.drives:
            drive.sealed = drive.sealed and b""

    def lose_power(self):
        """Only its drives are left, and its cache folder if it has none."""
        self.reboot()
        for drive in self.drives:
            drive.lose_unsynced()
        self.renew_regions()
        self.volume.abstentions, self._has_header = [], False
        if self.drives:
            self.lose_log()

    def renew_regions(self):
        self._regions = [new_region(len(region.view)) for region in self._regions]

    def resize(self, capacity_bytes):
        """While it has no blocks."""
        self._regions[0] = new_region(capacity_bytes)

    def lose_log(self):
        for volume in self.volume, self._at_address:
            volume.logs.clear()
            volume.is_new, volume.sealed = True, b""

    def back_up(self):
        """All but the drives and the memory, as it is now."""
        files = self._regions * self.has_directory
        return [bytes(file.view) for file in files], *deepcopy(
            [self.volume, self._at_address, self.notes]
        )

    def restore(self, backup, is_snapshot):
        """A snapshot of the volume brings back the seal beside the log, which a copy breaks."""
        contents, self.volume, self._at_address, self.notes = deepcopy(backup)
        self.volume.sealed *= is_snapshot
        for file, content in zip(self._regions * self.has_directory, contents, strict=True):
            file.view[:] = content


def _as_read_now(volume):
    return SimpleNamespace(logs=deepcopy(volume.logs), append_log=volume.append_log)


def _ignore(_):
    pass
