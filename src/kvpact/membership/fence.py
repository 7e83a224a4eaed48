"""What stands between requests and the index of a node in a map. Pure: the clock is given.

A plain key is served only while the node's lease lasts and its range is open, which is checked for
each block as it is answered. A placed key needs no lease, but its request must name the node's
tenure (see `storemap`).

The index knows a block by a name that depends on the era and on the map version that assigned the
range. So a range that is lost and regained starts empty, even on a node that slept through both or
kept its blocks on disk: the old blocks have no name left, and are evicted. Only its last owner's
blocks follow it, as `handover` allows.
"""

import struct
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from math import inf
from typing import NamedTuple

from msgspec import msgpack

from kvpact.identity import ID_BYTES, digest
from kvpact.membership.rank_clocks import RankClocks
from kvpact.membership.registry import Snapshot
from kvpact.membership.storemap import MAP_ID, Era, StoreMap
from kvpact.membership.trail import Trail
from kvpact.store.index import Index
from kvpact.store.segment import salted
from kvpact.wire.store_messages import NEEDS_LEASE, MapNews, date_of

CLOSED = bytes(ID_BYTES)  # the salt of a range that the node may not serve
SHOWS_RANGES = "r-"  # begins a `contents_id` that was made since release 0.6: see `salt_of`


class Lease(NamedTuple):
    """What the node may serve of plain keys."""

    until_s: float = -inf
    salts: Sequence[bytes] = (CLOSED,)  # one a range, to be mixed into its blocks' ids


class PlacedPermit(NamedTuple):
    """What the node may serve of placed keys, by the last map that it had a lease for."""

    tenure: int = 0
    salts: Sequence[bytes] = (CLOSED,)
    map_id: bytes = b""
    packed_map: bytes = b""  # for executors, which learn the map from the nodes
    plain_salts: Sequence[bytes] = (CLOSED,)  # only to drop plain keys, which needs no lease


def permit_of(snapshot: Snapshot, address: str, contents_id: str) -> PlacedPermit:
    """It need not wait for a handover, since a range's old owner is sent other keys."""
    if (current := snapshot.map) is None:
        return PlacedPermit()
    salts = _salts(current, current.placed_era, address, contents_id, inf)
    tenure, plain_salts = (
        current.tenure_of.get(address, 0),
        salts_of(current, address, contents_id, True),
    )
    return PlacedPermit(tenure, salts, current.id, snapshot.packed_map, plain_salts)


def salts_of(
    store_map: StoreMap | None, address: str, contents_id: str, handed_over: bool
) -> Sequence[bytes]:
    """For a lease."""
    if store_map is None:
        return Lease().salts
    open_before = inf if handed_over else store_map.handover
    return _salts(store_map, store_map.plain_era, address, contents_id, open_before)


def salt_of(contents_id: str, since: int, era: Era) -> bytes:
    """Data directories hold blocks under these, so the recipe must not change.

    The later recipe leaves a block's range as it is, so a handover finds exactly its blocks. And
    the era has a part of its own, so a copy keeps its era without anybody knowing which that is.
    """
    era_name = () if era.named_before_eras else (era.name,)
    if contents_id.startswith(SHOWS_RANGES):
        own, of_era = digest("tenure", contents_id, since), digest("era", *era_name)
        number = (int.from_bytes(own) ^ int.from_bytes(of_era)) | 1
        return bytes(4) + number.to_bytes(ID_BYTES)[4:]
    number = int.from_bytes(digest("tenure", contents_id, since, *era_name)) | 1
    return number.to_bytes(ID_BYTES, "little")


def _salts(
    store_map: StoreMap, era: Era, address: str, contents_id: str, open_before: float
) -> Sequence[bytes]:
    if address not in store_map.nodes:
        return Lease().salts
    salt = cache(lambda since: salt_of(contents_id, since, era))
    own = store_map.nodes.index(address)
    return [
        salt(since) if owner == own and since < open_before else CLOSED
        for owner, since in zip(store_map.owners, store_map.since, strict=True)
    ]


class MapFence:
    def __init__(self, index: Index, clock: Callable[[], float], date: Callable[[], float]) -> None:
        """`clock` must go on while the process is paused. `date` is what ranks' clocks show."""
        self.lease, self.permit = Lease(), PlacedPermit()
        self.store_id = b""  # executors that follow another store's maps are turned away
        self._index = index
        self._clock, self._date = clock, date
        self._rank_clocks = RankClocks(date(), clock())
        self.on_trail: Callable[[Trail], None] = lambda _: None
        self._retired: frozenset[bytes] = frozenset()
        self._applied = False

    @property
    def leased(self) -> bool:
        return self._clock() < self.lease.until_s

    @property
    def has_tenure(self) -> bool:
        return bool(self.permit.tenure)

    @property
    def map_id(self) -> bytes:
        return self.permit.map_id

    @property
    def map_version(self) -> int:
        return int(MAP_ID.unpack(self.map_id)[0]) if self.map_id else 0

    @property
    def placed_salts(self) -> set[bytes]:
        return set(self.permit.salts)

    def news(self, known_map_id: bytes) -> MapNews:
        map_id, packed_map = self.permit.map_id, self.permit.packed_map
        return MapNews(self.leased, map_id, b"" if map_id == known_map_id else packed_map)

    def hear(self, trail: bytes) -> None:
        self.on_trail(msgpack.decode(trail, type=Trail))

    def apply(
        self, lease: Lease, permit: PlacedPermit, retired: frozenset[bytes], store_id: bytes
    ) -> None:
        self._applied = True
        self._lasts(self._date())  # in case the machine's date has been set
        if retired is not self._retired:
            self.retire(sorted(retired - self._retired))
        self.lease, self.permit, self._retired, self.store_id = lease, permit, retired, store_id

    def retire(self, generations: Iterable[bytes]) -> None:
        """etcd keeps them, so they count even if an earlier store has filled the node's list."""
        for generation in generations:
            self._index.retire(generation, most=inf)

    def forget_retired(self) -> None:
        """For a node that finds itself in another store. Blocks that it has yet to drop have names
        that nobody can ask for there."""
        self._retired = frozenset()
        self._index.published.retired.clear()

    def resume(self, permit: PlacedPermit, retired: frozenset[bytes], store_id: bytes) -> None:
        """Go on as the last process did, unless etcd has answered by now. Call it a round after the
        start, or the node would serve what was retired while it was down."""
        if not self._applied:
            self.apply(Lease(), permit, retired, store_id)

    def names(self, blocks: Sequence[bytes], tenure: int = NEEDS_LEASE) -> list[bytes]:
        """What the index calls each block; empty for those that this node may not serve now.
        A request for placed keys names a `tenure`."""
        if tenure > 0:
            allowed, salts = tenure == self.permit.tenure, self.permit.salts
        else:
            allowed, salts = self._lasts(date_of(tenure)), self.lease.salts
        return _names(blocks, salts) if allowed else [b""] * len(blocks)

    def held_names(self, blocks: Sequence[bytes], tenure: int) -> list[bytes] | None:
        """The same, whether or not the node may serve them now. None while it has no map."""
        permit = self.permit
        salts = permit.salts if tenure > 0 else permit.plain_salts
        return _names(blocks, salts) if permit.map_id else None

    def _lasts(self, unix_s: float) -> bool:
        now, until_s = self._clock(), self.lease.until_s
        return self._rank_clocks.lasts(until_s, unix_s, now) and now < until_s


def _names(blocks: Sequence[bytes], salts: Sequence[bytes]) -> list[bytes]:
    ids, mask = b"".join(blocks), len(salts) - 1
    chosen = [salts[place & mask] for place in struct.unpack("<" + "I12x" * len(blocks), ids)]
    names = salted(ids, b"".join(chosen))
    if CLOSED not in chosen:
        return names
    return [b"" if salt is CLOSED else name for name, salt in zip(names, chosen, strict=True)]
