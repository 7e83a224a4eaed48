"""Racks: sets of nodes that may be lost together. Pure: no I/O and no clock."""

MAX_NAME_CHARACTERS = 128


def checked_name(name: str) -> str:
    """Raises ValueError. Racks are equal only if their names are, so none may hide a character."""
    if not (0 < len(name) <= MAX_NAME_CHARACTERS and name.isprintable() and name == name.strip()):
        raise ValueError(
            f"a rack's name has 1 to {MAX_NAME_CHARACTERS} printable characters, and no space at "
            f"either end; {name[:40]!r} is none"
        )
    return name
