"""Racks: sets of nodes that may be lost together. Pure: no I/O and no clock."""

from kvpact.keys.chains import PLACES

MAX_NAME_CHARACTERS = 128
# These decide where a block lies. With one pattern, a rack could lie opposite to only one other.
_PATTERNS, _ODD = 32, 0x9E3779B1


def checked_name(name: str) -> str:
    """Raises ValueError. Racks are equal only if their names are, so none may hide a character."""
    if not (0 < len(name) <= MAX_NAME_CHARACTERS and name.isprintable() and name == name.strip()):
        raise ValueError(
            f"a rack's name has 1 to {MAX_NAME_CHARACTERS} printable characters, and no space at "
            f"either end; {name[:40]!r} is none"
        )
    return name


def opposite(place: int) -> int:
    """In a store with a map: a place that the map keeps in another rack, as far as the racks' sizes
    allow. The two are each other's opposite in a table of any size, and so are their groups."""
    return place ^ ((2 * (place % _PATTERNS) * _ODD + 1) * _PATTERNS) % PLACES
