"""The names of a rank's recent calls, so that a second call with one name raises.

Each rank must check this itself. The leader could not tell a retry from a late first attempt.
"""

from collections import deque

# Names are kept in small tables, since growing or freeing a large one would hold a submit up.
TABLES = 32
NAMES_A_TABLE = 512


class NameUsedError(ValueError):
    """A call has the kind, keys and label of an earlier one."""


class UsedNames:
    """Remembers at least the last `TABLES * NAMES_A_TABLE` names."""

    def __init__(self) -> None:
        self._tables: deque[dict[bytes, None]] = deque([{}], maxlen=TABLES + 1)

    def check(self, name: bytes) -> None:
        for table in self._tables:
            if name in table:
                raise NameUsedError(
                    "this rank has already made a call with this kind, these keys and this label. "
                    "A name stands for one attempt, so give a retry a new label"
                )

    def add(self, name: bytes) -> None:
        if len(self._tables[-1]) == NAMES_A_TABLE:
            self._tables.append({})
        self._tables[-1][name] = None
