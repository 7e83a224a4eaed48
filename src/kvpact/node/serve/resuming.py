"""What a starting node knows of how whole its log is, from its files."""

from contextlib import suppress

from msgspec import DecodeError, json

from kvpact.node.serve.quarantine import Quarantine, Wholeness
from kvpact.node.volume.dates import BOOT_ID
from kvpact.node.volume.notes import BORN, Notes
from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.protocol.vouching import ALWAYS


def resume_quarantine(
    quarantine: Quarantine, notes: Notes, logs: SavedLogs | None, had_files: bool, clock_s: float
) -> None:
    """`had_files` is for those of this release's format. Earlier ones cannot say since when they
    are whole, and a store must not lose its hits by an upgrade."""
    born_s, boot, whole = ALWAYS if had_files else clock_s, BOOT_ID.read_text(), Wholeness(clock_s)

    def save(whole: Wholeness) -> None:
        notes.try_to_write(BORN, json.encode((born_s, boot, whole)))
        if logs:
            logs.seal(json.encode(whole))

    with suppress(DecodeError, ValueError):
        note = json.decode(notes.read_note(BORN), type=tuple[float, str, Wholeness])
        born_s, last_boot, noted = note
        whole.own_s = max(clock_s, born_s + 1e-3)  # the date may have been set back
        if logs and logs.is_new and last_boot == boot:
            whole = noted  # a new container has only the drives, and those have no seal
    with suppress(DecodeError, ValueError):
        whole = json.decode(logs.sealed if logs else b"", type=Wholeness)
    save(whole)
    quarantine.resume(born_s, whole, save)
