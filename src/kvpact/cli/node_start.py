"""Builds a store node from what its last process left. `kvpact store` and the simulation both
start nodes here, so the simulation tests the node that ships. Only the files differ."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from kvpact.memory import Region
from kvpact.migrations.expiries import OldExpiries
from kvpact.net.links import Network
from kvpact.node.disk.mounts import Mounts
from kvpact.node.disk.seam import Disks
from kvpact.node.index.index import Index
from kvpact.node.quarantine.seal import Seal
from kvpact.node.serve.erasures import Sync
from kvpact.node.serve.node import Node
from kvpact.node.serve.resuming import resume
from kvpact.node.volume.notes import FORKS, KNOWN_DRIVES, LISTS, MODELS, VERDICTS, Notes
from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.timer import Timer
from kvpact.node.volume.volume import Volume


@dataclass
class Directory:
    """What a data directory adds to a `Volume`."""

    is_new: bool
    mark_level: Callable[[int], None]
    sync_blocks: Sync
    synced_bytes: Callable[[], int]


@dataclass
class Files:
    """All that a starting node finds on its machine."""

    region: Region
    index: Index  # of the blocks in that
    volume: Volume
    saved_logs: SavedLogs | None  # the volume's, unless they end with the process
    directory: Directory | None
    mounts: Mounts
    disks: Disks | None
    notes: Notes
    seal: Seal
    boot: str  # names the uptime
    level: int  # that they are marked with
    first_level: int  # of a listed node that seems to be new, or else 0
    logs_at_address: SavedLogs | None  # for a listed node


def start_node(
    network: Network,
    listener: object,
    files: Files,
    rack: str,
    store_id: bytes = b"",
    addresses: Sequence[str] = (),
) -> Node:
    """With a `store_id` it is for a map, and must `join` next."""
    notes, directory, index = files.notes, files.directory, files.index
    node = Node(
        network,
        listener,
        files.region,
        index,
        network.clock,
        addresses,
        files.volume,
        store_id,
        files.disks,
        files.level,
        Timer(network, notes, files.boot),
    )
    OldExpiries(node.context, node.logs, files.volume, files.mounts.records, notes)
    node.rack = rack
    had_files = bool(directory and not directory.is_new)
    resume(node, notes, files.saved_logs, files.mounts, files.seal, had_files, files.first_level)
    node.uses.keep(notes.read_note(MODELS), partial(notes.try_to_write, MODELS))
    drives = node.erasures.drives
    drives.keep(notes.read_note(KNOWN_DRIVES), partial(notes.try_to_write, KNOWN_DRIVES))
    files.mounts.show_drives_to(drives.meet)
    node.fork_points.keep(notes.read_note(FORKS), partial(notes.write_soon, FORKS))
    node.entrusted.keep(
        notes.read_note(VERDICTS), partial(notes.write_soon, VERDICTS), notes.is_writing
    )
    if directory:
        if had_files:
            index.arena.note_expiry(node.clock())  # as in `Erasures`
        node.level.mark_with(directory.mark_level)
        node.erasures.sync = directory.sync_blocks
        node.erasures.synced_bytes = directory.synced_bytes
    if files.logs_at_address:
        node.logs.share_with_address(files.logs_at_address)
        node.context.lists.are_kept = bool(directory or files.disks)
        node.resume_lists(notes.read_note(LISTS), partial(notes.try_to_write, LISTS))
    return node
