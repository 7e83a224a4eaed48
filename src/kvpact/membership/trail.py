"""What is enough to tell that etcd has lost a map. Pure: no I/O and no clock."""

from msgspec import Struct

from kvpact.membership.storemap import StoreMap


class Trail(Struct, frozen=True):
    eras: tuple[str, ...] = ()  # the map's own is last
    version: int = 0
    stamp: int = 0

    @classmethod
    def of(cls, seen: StoreMap) -> "Trail":
        return (
            cls((*seen.past_eras, seen.era), seen.version, seen.stamps[-1]) if seen.era else cls()
        )

    def contradicts(self, other: StoreMap | None) -> bool:
        """Whether that map is earlier, or on another branch. An era that is not on the trail began
        with no plain keys, so nothing from before it matters to them."""
        if other is None:
            return False
        if self.eras[-1:] != (other.era,):
            return other.era in self.eras
        age = other.version - self.version
        return age < 0 or (age < len(other.stamps) and other.stamps[-1 - age] != self.stamp)
