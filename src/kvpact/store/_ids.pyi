from typing import Generic, TypeVar

_Value = TypeVar("_Value")

class IdTable(Generic[_Value]):
    """Maps 16-byte ids to objects, which must not refer back to it. Bytes of any other length
    are never in it. `packed` is ids joined end to end."""

    def __len__(self) -> int: ...
    def __contains__(self, block: bytes, /) -> bool: ...
    def put(self, packed: bytes, value: _Value, /) -> None: ...
    def remove(self, packed: bytes, /) -> None:
        """Raises KeyError at the first id that is not there."""

    def first(self, blocks: list[bytes], at: int = 0, /) -> tuple[int, _Value] | None:
        """The first of `blocks[at:]` that is there: where it is in `blocks`, and its value."""

def locate(packed: bytes, blocks: list[bytes], at: int, /) -> tuple[int, int]:
    """Where `blocks[at]` is among the packed ids, and where they stop following `blocks`."""
