"""Which slots belong to the executor."""

from array import array
from collections.abc import Callable, Iterable

from kvpact.client._pack import count_users, first_in_use


class SlotInUseError(ValueError):
    pass


class SlotWaiters(set[Callable[[], object]]):
    """Each is called, on any thread, when a slot of their pool may have become free."""

    def wake(self) -> None:
        for waiter in list(self):
            waiter()


class SlotClaims:
    """One executor's. A reload has its slots to itself, and offloads may share. Slots come packed,
    four bytes each."""

    def __init__(self, slots: int) -> None:
        self._users = array("i", bytes(4 * slots))  # the offloads of each, or -1 for a reload
        self.others: Callable[[], Iterable[SlotClaims]] | None = None  # of the same pool
        self.waiters = SlotWaiters()

    def take(self, slots: bytes, reload: bool) -> None:
        """Raises ValueError, with nothing taken, if a slot is in use."""
        taken = count_users(self._users, slots, -1 if reload else 1, True)
        if 4 * taken == len(slots):
            return self._check_others(self.others(), slots, reload) if self.others else None
        self.release(slots[: 4 * taken], reload)
        *earlier, slot = array("I", slots[: 4 * taken + 4])
        if slot in earlier:
            raise SlotInUseError(
                f"a reload needs a different slot for each key, and has {slot} twice"
            )
        raise SlotInUseError(f"slot {slot} is in use until its completion is taken")

    def _check_others(self, others: "Iterable[SlotClaims]", slots: bytes, reload: bool) -> None:
        """It comes after the claim, so of two threads that race at least one sees the other."""
        for other in others:
            if (slot := first_in_use(other._users, slots, reload)) >= 0:
                self.release(slots, reload)
                raise SlotInUseError(f"slot {slot} is in use by another executor of this pool")

    def reset(self, claims: Iterable[tuple[bytes, bool]]) -> None:
        """Keep these claims and no others."""
        users = array("i", bytes(4 * len(self._users)))
        for slots, reload in claims:
            count_users(users, slots, -1 if reload else 1, False)
        self._users = users
        self.waiters.wake()

    def taken(self, slots: Iterable[int]) -> Iterable[int]:
        return filter(self._users.__getitem__, slots)

    def release(self, slots: bytes, reload: bool) -> None:
        count_users(self._users, slots, 1 if reload else -1, False)
        if self.waiters:
            self.waiters.wake()
