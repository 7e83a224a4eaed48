"""Which node owns each range of block ids, and who else may hold some. Pure: no I/O and no clock.

A block's range is the low bits of its id, read little-endian. The table doubles as the store grows.
Doubling moves nothing, since both halves of a range keep its owner and its version.

A node's *name* is its directory's id in hex. A node with no directory is named by its address, so
each process there takes over the share of the last.
"""

import struct
import zlib
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from typing import Any, NamedTuple

from msgspec import DecodeError, Struct, convert, msgpack, structs

from kvpact.protocol.version import OLDEST_LEVEL, TERMS_LEVEL
from kvpact.sizes import MIN_RANGES

MAX_RANGES = 1 << 17  # the map must fit in one request to etcd
MAX_NEWS_BYTES = 2 << 20  # of a message with a map: more than etcd lets one have
MAX_UNPACKED_BYTES = 64 << 20
MAX_VERSION = 1 << 62
_ID = struct.Struct("<QQI")


class MapId(NamedTuple):
    """The maps of one store are ordered by version, and versions never go back."""

    origin: int = 0  # random, from the store's first map
    version: int = 0  # 0 for no map
    stamp: int = 0  # random. It orders two maps that a restored etcd has given one version

    @classmethod
    def unpack(cls, packed: bytes) -> "MapId":
        """Whatever is no map's id stands for no map."""
        found = cls(*_ID.unpack(packed)) if len(packed) == _ID.size else cls()
        return found if found.version < MAX_VERSION // 2 else cls()

    def pack(self) -> bytes:
        return _ID.pack(*self)

    def follows(self, other: "MapId") -> bool:
        """Only etcd can choose between maps of two origins."""
        return self > other and (self.origin == other.origin or not other.version)


class Volume(Struct, frozen=True):
    """A node, as the map knows it."""

    name: str
    address: str  # where it is now, or was last
    capacity_bytes: int = 0  # its weight, as in `node/weight.py`. 0 if unknown
    has_directory: bool = True


class Holding(Struct, frozen=True):
    """Ranges of which a node that does not own them may have blocks."""

    name: str
    version: int  # of the map that listed it
    ranges: tuple[int, ...]
    is_owed: bool = False  # the node was evicted, and gets these back when it returns


class StoreMap(Struct, frozen=True):
    id: MapId
    members: tuple[Volume, ...]  # one that has just come or is about to go owns nothing
    owners: tuple[int, ...]  # for each range, an index into `members`
    since: tuple[int, ...]  # the version that assigned each range
    holdings: tuple[Holding, ...] = ()  # oldest first
    absent: tuple[Volume, ...] = ()  # were evicted, and may return with their blocks
    drained: tuple[Volume, ...] = ()  # must hand over their blocks, leave and stay out
    unknown: dict[str, Any] = {}  # fields of a later release, which each new map keeps
    first_level: int = OLDEST_LEVEL  # in force when the store was founded
    # Not in `Volume`, since an editor of release 0.9 keeps unknown fields only at this level.
    racks: dict[str, str] = {}  # of the members that name one, by name
    racks_since: int = 0  # no member has changed its rack after this version; 0 if none had one
    barred: tuple[str, ...] = ()  # drained nodes' addresses, at which a new node is drained too
    outdated: tuple[str, ...] = ()  # names of nodes that are drained until they are upgraded
    # Of which `kvpact upgrade` has found all nodes to be. The log cannot say that: its entry comes
    # back from any cache folder, also to a store that was restored to before the upgrade.
    upgraded_to: int = 0

    def __post_init__(self) -> None:
        count = len(self.owners)
        if not MIN_RANGES <= count == len(self.since) <= MAX_RANGES or count.bit_count() != 1:
            raise ValueError(f"a map cannot have {count} ranges")
        if not 0 <= min(self.owners) <= max(self.owners) < len(self.members):
            raise ValueError("a range has no owner")
        origin, version, stamp = self.id
        if not (0 <= origin < 1 << 64 and 0 < version < MAX_VERSION and 0 <= stamp < 1 << 32):
            raise ValueError("the map has no proper id")
        known = names((*self.members, *self.absent))
        if len(known) < len(self.members) + len(self.absent):
            raise ValueError("the map has a node twice")
        for holding in self.holdings:
            ranges = holding.ranges
            if not (holding.name in known and ranges and 0 <= min(ranges) <= max(ranges) < count):
                raise ValueError("a holding does not add up")

    @property
    def version(self) -> int:
        return self.id.version

    @property
    def least_level(self) -> int:
        """That a node must speak. A store that seems new may be one of the last release that has
        lost etcd, and whose other nodes are yet to come."""
        return max(self.upgraded_to, min(self.first_level, TERMS_LEVEL))

    @property
    def nodes(self) -> tuple[str, ...]:
        """The members' addresses."""
        return tuple(member.address for member in self.members)

    def racks_by_address(self) -> dict[str, str]:
        return {m.address: self.racks[m.name] for m in self.members if m.name in self.racks}

    def shares(self) -> dict[str, int]:
        """How many ranges each member owns, by name."""
        counts = Counter(self.owners)
        return {member.name: counts[index] for index, member in enumerate(self.members)}

    def held_by(self, name: str) -> set[int]:
        return {index for each in self.holdings if each.name == name for index in each.ranges}

    def holders(self) -> dict[int, list[str]]:
        """By range, the addresses of the members that hold it without owning it, oldest first."""
        addresses = {member.name: member.address for member in self.members}
        holders: dict[int, list[str]] = {}
        for holding in self.holdings:
            if address := addresses.get(holding.name):
                for index in holding.ranges:
                    holders.setdefault(index, []).append(address)
        return holders


def names(volumes: Iterable[Volume]) -> set[str]:
    return {volume.name for volume in volumes}


def encode_map(store_map: StoreMap) -> bytes:
    fields = structs.asdict(store_map)
    if not store_map.upgraded_to:
        del fields["upgraded_to"]
    return zlib.compress(msgpack.encode(fields.pop("unknown") | fields))


def unpack_map(data: bytes) -> StoreMap:
    """Raises ValueError."""
    try:
        unpacked = zlib.decompressobj().decompress(data, MAX_UNPACKED_BYTES)
        fields = msgpack.decode(unpacked, type=dict[str, Any])
        unknown = {key: fields[key] for key in fields.keys() - StoreMap.__struct_fields__}
        return convert(fields | {"unknown": unknown}, StoreMap)
    except (zlib.error, DecodeError, RecursionError) as error:
        raise ValueError(str(error)) from None


decode_map = lru_cache(1)(unpack_map)  # the same bytes give the same object
