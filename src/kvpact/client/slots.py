"""Which slots belong to the executor."""

from array import array
from collections.abc import Iterable

from kvpact.client._pack import count_users


class SlotClaims:
    """A reload has its slots to itself. Offloads may share. Slots come packed, four bytes each."""

    def __init__(self, slots: int) -> None:
        self._users = array("i", bytes(4 * slots))  # the offloads of each, or -1 for a reload

    def take(self, slots: bytes, reload: bool) -> None:
        """Raises ValueError, with nothing taken, if a slot is in use."""
        taken = count_users(self._users, slots, -1 if reload else 1, True)
        if 4 * taken == len(slots):
            return
        self.release(slots[: 4 * taken], reload)
        *earlier, slot = array("I", slots[: 4 * taken + 4])
        if slot in earlier:
            raise ValueError(f"a reload needs a different slot for each key, and has {slot} twice")
        raise ValueError(f"slot {slot} is in use until its completion is taken")

    def taken(self, slots: Iterable[int]) -> Iterable[int]:
        return filter(self._users.__getitem__, slots)

    def release(self, slots: bytes, reload: bool) -> None:
        count_users(self._users, slots, 1 if reload else -1, False)
