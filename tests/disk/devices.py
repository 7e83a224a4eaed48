"""A device whose power can be cut, and a drive with its index as a node would hold them."""

import errno
import itertools
import random

from kvpact.keys.identity import digest
from kvpact.node.disk.drive import Drive
from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.layout import ENTRY, PAGE_BYTES, SECTOR_BYTES, Entry, Trailer, new_label
from kvpact.node.index.lifetimes import Lifetimes
from kvpact.protocol.revocations import Log

NODE, GENERATION, IDENTITY = digest("node"), digest("generation"), digest("identity")
_salts = itertools.count(1)


class Stopped(BaseException):
    """The process has ended in the middle of a call."""


class FakeDevice:
    name = "the fake drive"

    def __init__(self):
        self.seen = bytearray()  # by reads
        self.unsynced = {}  # by the sector's offset: each content that it has had since a sync
        self.before = lambda call, at, size: None  # may raise
        self.reads = []
        self.voided = set()  # the pages that were last to be overwritten with zeros
        self.log, self.is_log_whole = {}, False

    def size(self):
        return len(self.seen)

    def resize(self, size):
        self.before("resize", 0, size)
        self.seen = self.seen[:size].ljust(size, b"\0")

    def read(self, at, buffers):
        size = sum(map(len, buffers))
        self.before("read", at, size)
        assert 0 <= at <= at + size <= len(self.seen)
        self.reads.append(size)
        for buffer in buffers:
            buffer[:] = self.seen[at : at + len(buffer)]
            at += len(buffer)

    def write(self, at, buffers):
        data = b"".join(buffers)
        pages = set(range(at, at + len(data), PAGE_BYTES))
        if is_void := data == bytes(len(data)):
            self.voided |= pages
        self.before("write", at, len(data))
        if not is_void:
            self.voided -= pages
        assert 0 <= at <= at + len(data) <= len(self.seen)
        assert not at % SECTOR_BYTES
        assert not len(data) % SECTOR_BYTES
        for start in range(at, at + len(data), SECTOR_BYTES):
            contents = self.unsynced.setdefault(start, [self.seen[start : start + SECTOR_BYTES]])
            contents.append(data[start - at : start - at + SECTOR_BYTES])
        self.seen[at : at + len(data)] = data

    def sync(self):
        self.before("sync", 0, 0)
        self.unsynced.clear()

    def next_data(self, at):
        return at

    def read_log(self):
        self.before("read_log", 0, 0)
        return list(self.log), self.is_log_whole

    def mend_log(self):
        self.before("write_log", 0, 0)
        self.is_log_whole = True

    def add_to_log(self, records):
        if new := [record for record in records if record not in self.log]:
            self.before("write_log", 0, 0)
            self.log |= dict.fromkeys(new)

    def lose_unsynced(self, rng):
        """Each sector is left with any one of its contents, whatever became of the others."""
        kept_share = rng.choice([0, 0.5, 0.9])
        for start, contents in self.unsynced.items():
            left = contents[-1] if rng.random() < kept_share else rng.choice(contents)
            self.seen[start : start + SECTOR_BYTES] = left
        self.unsynced.clear()

    def fail(self, calls, start=0, stop=1 << 62, code=errno.EIO):
        def before(call, at, size):
            if call in calls and at < stop and start <= at + max(size - 1, 0):
                raise OSError(code, "as planned")

        self.before = before


def block(number, size, ranks=2, **fields):
    """An entry, a trailer and slices, all unique to the number."""
    rng = random.Random(number)
    entry = Entry(digest(number), 1 + number, GENERATION, IDENTITY, size, ranks)._replace(**fields)
    sums, sizes = rng.randbytes(8 * ranks), rng.randbytes(4 * ranks * (number % 2))
    return entry, Trailer(number / 2, number % 100, 2 * size, sums, sizes), rng.randbytes(size)


class Mounted:
    def __init__(self, device, capacity_bytes, node_id=NODE, revoked=None):
        self.index = DriveIndex(Lifetimes(revoked or Log()))
        self.listed = {}  # the ids in each region, as the drive has told
        label = new_label(node_id, next(_salts), capacity_bytes)
        self.drive = Drive(device, label, self.told)

    def told(self, change):
        list(self.index.apply(change))
        if change.entries is None:
            self.listed.pop(change.region, None)
        else:
            ids = self.listed.setdefault(change.region, set())
            told = {fields[0] for fields in ENTRY.iter_unpack(change.entries)}
            (ids.difference_update if change.are_lost else ids.update)(told)

    @property
    def ids(self):
        return set().union(*self.listed.values())

    def append(self, written):
        entry, trailer, data = written
        half = len(data) // 2
        self.drive.append([(entry, trailer, [memoryview(data)[:half], memoryview(data)[half:]])])

    def store(self, blocks):
        self.drive.append([(entry, trailer, [memoryview(data)]) for entry, trailer, data in blocks])
        self.drive.commit()

    def find(self, block, stamp=0):
        return next((found[1:] for found in self.index.find([block], [stamp])), None)

    def read(self, region, entry):
        data = bytearray(entry.size)
        (trailer,) = self.drive.read(region, [(entry, [memoryview(data)])])
        return trailer and (trailer, data)

    def has(self, written, **amendable):
        """False for a miss. Anything else must be the very block."""
        if not (found := self.find(written[0].id, written[0].stamp)):
            return False
        if not (read := self.read(*found)):
            return False
        assert (found[1]._replace(sector=0, **amendable), *read) == written
        return True
