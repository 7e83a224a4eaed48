"""Small files in the cache folder, for what a process must know at its next start."""

import os
from pathlib import Path
from tempfile import NamedTemporaryFile

from msgspec import json

from kvpact.keys.identity import digest


def cache_path(kind: str, *about: str) -> Path:
    """For a user with no home it is one that can be neither read nor written."""
    home = os.path.expanduser("~")
    cache = os.environ.get("XDG_CACHE_HOME") or (os.devnull if home == "~" else f"{home}/.cache")
    return Path(cache, "kvpact", f"{kind}-{digest(*about).hex()}.json")


def write_note(path: Path, content: object) -> None:
    """Whole or not at all, but not synced. Raises OSError."""
    path.parent.mkdir(0o700, parents=True, exist_ok=True)
    with NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False) as draft:
        try:
            draft.write(json.encode(content))
            draft.flush()
            os.replace(draft.name, path)
        except OSError:
            os.unlink(draft.name)
            raise
