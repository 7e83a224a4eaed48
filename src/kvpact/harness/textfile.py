"""Reads the lines of a file that a user gave."""

import itertools
from collections.abc import Iterator
from pathlib import Path

from kvpact.harness.errors import HarnessError

MAX_LINE_CHARS = 1 << 20


def numbered_lines(path: Path, max_chars: int = MAX_LINE_CHARS) -> Iterator[tuple[int, str]]:
    """Each line that is not blank, stripped, with its number."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            for number in itertools.count(1):
                line = file.readline(max_chars + 1)
                if not line:
                    return
                if len(line) > max_chars:
                    raise HarnessError(f"{path}, line {number}: over {max_chars} characters")
                if "\0" in line:
                    raise HarnessError(f"{path}, line {number}: NUL bytes; save it as UTF-8 text")
                if stripped := line.strip():
                    yield number, stripped
    except UnicodeDecodeError as error:
        raise HarnessError(f"{path} is not UTF-8 text ({error.reason}); save it as UTF-8") from None
    except OSError as error:
        raise HarnessError(f"cannot read {path}: {error.strerror}") from None
