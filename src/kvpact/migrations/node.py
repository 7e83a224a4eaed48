"""Brings a node's files from formats 1 to 6 to today's, before the node opens them.

The blocks stay where they lie. Up to format 5, a new ledger lists them under their ids, and is
written beside the old one. Replacing the header then commits the upgrade, so a kill at any step
loses nothing. Format 6 is today's without coded slices, and needs only a new header.
"""

import logging
import mmap
import os
import zlib
from array import array
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from itertools import chain, groupby
from pathlib import Path

from msgspec import json

from kvpact.keys.identity import ID_BYTES, digest
from kvpact.migrations import outside
from kvpact.migrations.ledgers import Block, read_blocks
from kvpact.migrations.names import PLACE_BYTES, named
from kvpact.migrations.salts import ListSalts, MapSalts
from kvpact.node.memory.arena import GRAIN_BYTES, Arena
from kvpact.node.memory.segment import Doubt, Origin, Segment
from kvpact.node.volume.directory import (
    BLOCKS,
    DIGEST,
    FILES,
    FORMATS,
    HEADER,
    LEDGER,
    LOG,
    MAX_HEADER_BYTES,
    UNREADABLE,
    Header,
    Versioned,
    new_ledger,
    renumber,
)
from kvpact.node.volume.folder import Folder
from kvpact.node.volume.ledger import RECORD_BLOCKS, Ledger
from kvpact.node.volume.saved_logs import LogFile, SavedLogs
from kvpact.protocol.revocations import retirement
from kvpact.protocol.version import OLDEST_LEVEL

# Retirements in fixed lists named no store. A listed node obeys this log, and passes none of it on.
SOME_LIST = bytes(ID_BYTES)
PLAIN_FORMAT = 6
FIRST_FORMAT = FORMATS[OLDEST_LEVEL]  # only `kvpact upgrade` goes further
NEXT_LEDGER = "kvpact.ledger.next"
RETIRED, CHECKS, TERMS, MOVED = (f"kvpact.{end}" for end in ("retired", "checks", "terms", "moved"))
OLD_FILES = (RETIRED, CHECKS, TERMS, MOVED, "kvpact.map", "kvpact.map.next", "kvpact.map.old")

OldStore = Callable[[], Mapping[str, bytes]]
"""Gives a store's keys in etcd. It may wait until etcd answers."""

log = logging.getLogger(__name__)


class OldHeader(Versioned):
    capacity_bytes: int
    address: str
    nonce: str
    first_stamps: tuple[int, ...] = ()
    seat: int = 0


def upgrade(data_dir: Path | None, address: str, old_store: OldStore | None) -> None:
    """`address` is the one that the node has bound, and `old_store` is None in a fixed list."""
    if data_dir:
        with closing(Folder(data_dir)) as folder:
            folder.check_names((*FILES, *OLD_FILES, NEXT_LEDGER))
            _upgrade_directory(folder, address, old_store)
    elif not old_store and (retired := outside.retired_in_a_list(outside.seat_name(address))):
        SavedLogs.in_cache(address).append_log(SOME_LIST, map(retirement, retired))
        outside.remove_files(outside.seat_name(address))


def _upgrade_directory(folder: Folder, address: str, old_store: OldStore | None) -> None:
    text, version = folder.read(HEADER, MAX_HEADER_BYTES), 1 if folder.status(RETIRED) else 0
    with suppress(*UNREADABLE):
        version = json.decode(text, type=Versioned).kvpact_data_version
    if version == PLAIN_FORMAT:
        _renumber(folder)
    elif 0 < version < PLAIN_FORMAT:
        # Without its header a directory has no blocks, but it still has its retirements.
        old = OldHeader(version, GRAIN_BYTES, address, os.urandom(ID_BYTES).hex())
        with suppress(*UNREADABLE):
            old = json.decode(text, type=OldHeader)
        try:
            _convert(folder, old, old_store)
        except OSError as error:
            folder.remove(NEXT_LEDGER, DIGEST, LOG, f"{LOG}.new")
            raise _failure(folder, error) from None
    if folder.status(NEXT_LEDGER):
        folder.remove(*OLD_FILES)
        folder.rename(NEXT_LEDGER, LEDGER)


def _failure(folder: Folder, error: OSError) -> OSError:
    message = f"cannot upgrade {folder.path}, which is left as it was: {error.strerror}"
    return OSError(error.errno, message)


def _renumber(folder: Folder) -> None:
    try:
        renumber(folder, FIRST_FORMAT)
    except OSError as error:
        raise _failure(folder, error) from None
    log.info("upgraded %s from format %d", folder.path, PLAIN_FORMAT)


def _convert(folder: Folder, old: OldHeader, old_store: OldStore | None) -> None:
    seat, own = (
        outside.seat_name(old.address, old.seat),
        outside.parse_retired(folder.read(RETIRED)),
    )
    listed = [*_undamaged(own, folder.read(CHECKS)), *outside.retired_in_a_list(seat)]
    retired = set(outside.retired_in_etcd(seat) if old_store else listed)
    try:
        blocks, address = _read_directory(folder, old, outside.read_witness(seat, own), old_store)
    except ValueError as why:
        blocks, address = [], ""
        log.warning("keeping no block of %s, of an earlier format: %s", folder.path, why)
    blocks = [block for block in blocks if block.source.generation not in retired]
    _write_ledger(folder, old.capacity_bytes, blocks)
    log_file = LogFile(folder.path / LOG)
    log_file.records = {(SOME_LIST, retirement(generation)): None for generation in listed}
    log_file.rewrite()
    Header(FIRST_FORMAT, digest(old.nonce).hex(), old.capacity_bytes, address).save(folder)
    outside.remove_files(seat)
    log.info("upgraded %s from format %d", folder.path, old.kvpact_data_version)


def _undamaged(generations: list[bytes], checks: bytes) -> list[bytes]:
    """From format 5 a file has the CRC-32 of each."""
    sound = set(array("I", checks[: len(checks) // 4 * 4]))
    return [name for name in generations if not checks or zlib.crc32(name) in sound]


def _read_directory(
    folder: Folder, old: OldHeader, witness: outside.Witness, old_store: OldStore | None
) -> tuple[list[Block], str]:
    """Its blocks, and the node's address in the old map. Raises ValueError."""
    with _mapped(folder, BLOCKS) as arena, _mapped(folder, LEDGER) as ledger:
        if len(arena) != old.capacity_bytes or folder.status(MOVED):
            raise ValueError("its files are damaged, or an earlier upgrade was broken off")
        blocks = read_blocks(ledger, witness.digests)
        if old_store is None:
            list_salts = ListSalts(folder.read(TERMS), old.first_stamps)
            return _apart(named(blocks, arena, list_salts, witness.displaced_s), len(arena)), ""
        salts = MapSalts(old_store())
        blocks = _apart(named(blocks, arena, salts, witness.displaced_s), len(arena))
    owners = Counter(salts.owner(int.from_bytes(b.name[:PLACE_BYTES], "little")) for b in blocks)
    return blocks, salts.address_of(old.nonce) or max(owners, key=owners.__getitem__, default="")


def _mapped(folder: Folder, name: str) -> mmap.mmap:
    if not folder.status(name):
        raise ValueError(f"{name} is missing")
    with folder.open(name) as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


def _apart(blocks: list[Block], capacity_bytes: int) -> list[Block]:
    """Raises ValueError unless each has space of its own, as a ledger with no witness may not."""
    end = 0
    for start, length in sorted(chain.from_iterable(block.extents for block in blocks)):
        if start < end or start % GRAIN_BYTES or not 0 < length <= capacity_bytes - start:
            raise ValueError("its ledger is damaged")
        end = start + length
    return blocks


def _write_ledger(folder: Folder, capacity_bytes: int, blocks: list[Block]) -> None:
    arena = Arena(capacity_bytes)
    with new_ledger(folder, capacity_bytes, NEXT_LEDGER, DIGEST) as ledger:
        for source, group in groupby(blocks, lambda block: block.source):
            same = list(group)
            for at in range(0, len(same), RECORD_BLOCKS):
                _add(ledger, arena, Origin(*source), same[at : at + RECORD_BLOCKS])


def _add(ledger: Ledger, arena: Arena, origin: Origin, blocks: list[Block]) -> None:
    starts = array("Q", [block.extents[0][0] for block in blocks])
    arena.scattered = {
        block.extents[0][0]: array("Q", chain.from_iterable(block.extents))
        for block in blocks
        if len(block.extents) > 1
    }
    ids, stamps = b"".join(block.name for block in blocks), [block.stamp for block in blocks]
    sums = array("Q", chain.from_iterable(block.sums for block in blocks))
    segment = Segment(origin, ids, starts, array("Q", stamps), sums)
    entries = ledger.add(segment, Doubt(bytes(ID_BYTES), 0, 0), arena)
    assert entries, "today's ledger is the largest, and no record grows"
    ledger.publish(entries)
    for entry, block in zip(entries, blocks, strict=True):
        if block.is_fork:
            ledger.mark_fork(entry)
