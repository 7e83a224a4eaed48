def write_record(
    ring: memoryview, position: int, record: bytes, read_position: int, /
) -> int | None:
    """The position after the record, or None if it does not fit."""

def read_record(ring: memoryview, position: int, /) -> tuple[bytes, int] | None:
    """The record at `position` and the position after it, if it is there in full."""

def ring_bell(eventfd: int, /) -> None: ...
def clear_bell(eventfd: int, /) -> None: ...
