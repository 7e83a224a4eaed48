"""What a starting node knows of its past and of how whole its log is, from its files."""

from contextlib import suppress
from functools import partial

from msgspec import DecodeError, Struct, json

from kvpact.node.disk.mounts import Mounts
from kvpact.node.serve.node import Node
from kvpact.node.serve.quarantine import Wholeness
from kvpact.node.volume.notes import BORN, NEW, Notes
from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.timer import NOTES_APART_S
from kvpact.protocol.vouching import ALWAYS


class _Birth(Struct):
    born_s: float
    level: int = 0  # of a listed node that began empty


def resume(
    node: Node, notes: Notes, logs: SavedLogs | None, mounts: Mounts, had_files: bool, level: int
) -> None:
    """`had_files` is for those of release 0.11 or later. Earlier ones cannot say since when they
    are whole, and a store must not lose its hits by an upgrade. `level` is as in `_Birth`."""
    had_files = had_files or bool(logs and logs.has_seal) or bool(mounts.seals - {None})
    had_files |= not mounts.are_all_read
    # Other nodes compare these times with theirs, and the timer leaves out every reboot.
    date_s, clock_s = node.timer.with_date()
    quarantine, whole = node.context.quarantine, Wholeness(max(date_s, clock_s))
    birth = _Birth(ALWAYS if had_files else whole.own_s, level)

    def save(whole: Wholeness) -> None:
        notes.try_to_write(BORN, json.encode(_Birth(quarantine.born_s, birth.level)))
        mounts.seal(json.encode(whole))
        if logs:
            logs.seal(json.encode(whole))

    with suppress(DecodeError, ValueError):
        note = json.decode(notes.read_note(BORN), type=_Birth | tuple[float, str, Wholeness])
        birth = note if isinstance(note, _Birth) else _Birth(note[0])
        whole.own_s = max(whole.own_s, birth.born_s + 1e-3)  # the date may have been set back
        whole.overlap_s = NOTES_APART_S * node.timer.has_gone_back
    whole.timer_behind_s = whole.own_s - clock_s
    # A new container has only the drives.
    seals = {logs.sealed} if logs and not logs.is_new else mounts.seals
    if len(seals) == 1:
        with suppress(DecodeError, ValueError):
            whole = json.decode(next(iter(seals)) or b"", type=Wholeness)
    quarantine.resume(birth.born_s, whole, save)
    quarantine.keep_new(notes.read_note(NEW), partial(notes.write_soon, NEW), clock_s)
    save(whole)
    node.level.presume(birth.level)
