"""Which node owns each range of block ids, and how that changes. Pure: no I/O and no clock.

A block's range is the low bits of its id, read little-endian. The table doubles as the store grows.
Doubling moves nothing, since both halves of a range keep its owner and its version.

A placed key names the map under which it was matched, and is only ever sent to the node that owned
its range in that map. That node is known by its *tenure*, a random number that changes when another
machine takes its address. So all who use a key meet in one index, however old their maps are, and
no lease is needed. models/tenure.pml checks this.
"""

import heapq
import struct
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from math import ceil, floor
from random import Random

from msgspec import DecodeError, Struct, msgpack, structs

from kvpact.identity import digest
from kvpact.sizes import MIN_RANGES

MAX_RANGES = 1 << 17  # the map must fit in one request to etcd
MAX_NEWS_BYTES = 2 << 20  # of a message with a map: more than etcd lets one have
RANGES_A_NODE = 24  # at least; so one range more or less changes a share by under 5%
RAMP_STEPS = 3  # a node takes or gives up its share in up to this many maps
SMALL_STEP = 1 / 256  # of all ranges: so much may always move at once
MAX_REMEMBERED = 256
MAX_ERAS = 16
FIRST_TENURE = 1  # of each member of a map that lists none
MAP_ID = struct.Struct("<II")  # a version and its stamp

Capacities = Mapping[str, int]  # of the nodes that should own ranges


class Era(Struct, frozen=True):
    name: str
    named_before_eras: bool


class Departed(Struct, frozen=True):
    """What a node's last record said: see `succession`."""

    address: str
    socket_id: str
    arena_id: str
    shm_id: str
    keeps_blocks: bool
    stopped: bool


class Move(Struct, frozen=True):
    """Ranges whose blocks follow them: see `handover`."""

    by: bytes  # the id of the map that moved them
    giver: str
    taker: str
    since: int  # the version that had assigned them to the giver
    ranges: tuple[int, ...]
    of: int  # so many ranges, which that map had

    def __post_init__(self) -> None:
        if len(self.by) != MAP_ID.size or not all(0 <= index < self.of for index in self.ranges):
            raise ValueError("a move does not add up")

    @property
    def version(self) -> int:
        return int(MAP_ID.unpack(self.by)[0])


class StoreMap(Struct, frozen=True):
    version: int
    nodes: tuple[str, ...]  # the members; one that has just come or is about to go owns nothing
    owners: tuple[int, ...]  # for each range, an index into `nodes`
    since: tuple[int, ...]  # the version that assigned each range
    handover: int  # the last version that took ranges from nodes that may still be serving them
    lost: tuple[str, ...]  # nodes that were evicted and have not been let back in
    givers: tuple[str, ...] = ()  # those nodes of the last handover
    stamps: tuple[int, ...] = ()  # a random number for each recent version; this one's is last
    era: str = ""  # random. No plain key outlives its era. Empty in a map of release 0.1
    named_before_eras: bool = True  # the era began with the blocks of such a map, and kept them
    kept_era: Era | None = None  # an earlier one, whose placed keys live on
    tenures: tuple[int, ...] = ()  # one for each of `nodes`
    first_era: str = ""  # see `origin`
    past_eras: tuple[str, ...] = ()  # the latest that led to this one
    seized: int = 0  # the last version that took ranges from a node which may not know it
    elders: tuple[str, ...] | None = None  # see `succession`; None up to release 0.5
    departed: tuple[Departed, ...] = ()  # likewise
    moves: tuple[Move, ...] = ()  # of this era; a step leaves out those that have ended
    returning: tuple[str, ...] = ()  # were evicted and let back in, and lack some of their share

    def __post_init__(self) -> None:
        count = len(self.owners)
        if not MIN_RANGES <= count == len(self.since) <= MAX_RANGES or count.bit_count() != 1:
            raise ValueError(f"a map cannot have {count} ranges")
        if not 0 <= min(self.owners) <= max(self.owners) < len(self.nodes):
            raise ValueError("a range has no owner")
        if self.era and not self.stamps:
            raise ValueError("the map has no stamp")
        if len(self.tenures) not in (0, len(self.nodes)):
            raise ValueError("a node has no tenure")
        if any(move.of > count for move in self.moves):
            raise ValueError("a move has too many ranges")

    @property
    def id(self) -> bytes:
        """The stamp tells it from a map of the same version that a restore of etcd has undone."""
        return MAP_ID.pack(self.version, self.stamps[-1] if self.stamps else 0)

    @property
    def plain_era(self) -> Era:
        return Era(self.era, self.named_before_eras)

    @property
    def placed_era(self) -> Era:
        return self.kept_era or self.plain_era

    @property
    def origin(self) -> str:
        """Tells the store from one of the same name in another etcd. It outlasts every era."""
        return self.first_era or self.placed_era.name

    def must_hear(self, node: str) -> int:
        """The version that this member must say that it has, before the last handover opens."""
        if self.seized >= self.handover:
            return self.seized
        return self.handover if node in self.givers else 0

    def stands(self, move: Move) -> bool:
        """Whether its giver is still a member, and its taker still has any of those ranges."""
        version = move.version
        return move.giver in self.nodes and any(self.since[i] == version for i in move.ranges)

    def leaves_alone(self, move: Move) -> bool:
        """Whether this version has neither let the giver go, nor moved those ranges on."""
        halves = (self.since[index :: move.of] for index in move.ranges)
        return move.giver in self.nodes and not any(self.version in each for each in halves)

    def descends_from(self, version: int, stamp: int) -> bool:
        """Whether that map is this one, or one of the recent ones that led to it."""
        age = self.version - version
        return 0 <= age < len(self.stamps) and self.stamps[-1 - age] == stamp

    @property
    def tenure_of(self) -> dict[str, int]:
        """By member."""
        return dict(zip(self.nodes, self.tenures or [FIRST_TENURE] * len(self.nodes), strict=True))

    def unmoved(self, map_ids: bytes, places: Iterable[int]) -> list[bool]:
        """For each place, whether it has the same owner and tenure here as in all those maps."""
        maps = list(MAP_ID.iter_unpack(map_ids))
        oldest = min(maps)[0] if all(self.descends_from(*each) for each in maps) else 0
        return [self.since[place % len(self.since)] <= oldest for place in places]

    def shares(self) -> dict[str, int]:
        """How many ranges each member owns."""
        counts = Counter(self.owners)
        return {node: counts[index] for index, node in enumerate(self.nodes)}

    @property
    def owning(self) -> tuple[str, ...]:
        """The members that have a range."""
        return tuple(self.nodes[index] for index in sorted(set(self.owners)))

    def store_id(self, name: str) -> bytes:
        """What an executor and a node compare, to be sure that they follow the same maps."""
        return digest("store", name, self.placed_era.name)


def encode_map(store_map: StoreMap) -> bytes:
    return zlib.compress(msgpack.encode(store_map))


def unpack_map(data: bytes) -> StoreMap:
    """Raises ValueError."""
    try:
        return msgpack.decode(zlib.decompress(data), type=StoreMap)
    except (zlib.error, DecodeError) as error:
        raise ValueError(str(error)) from None


decode_map = lru_cache(1)(unpack_map)  # the same bytes give the same object


def first_map(capacities: Capacities, rng: Random) -> StoreMap:
    nodes, ranges = tuple(sorted(capacities)), _ranges_for(capacities)
    total, running = sum(capacities.values()), 0
    owners: list[int] = []
    for index, node in enumerate(nodes):
        running += capacities[node]
        owners += [index] * (ranges * running // total - len(owners))
    tenures = tuple(_new_tenure(rng) for _ in nodes)
    return begin_era(StoreMap(0, nodes, tuple(owners), (1,) * ranges, 0, (), tenures=tenures), rng)


def next_version(old: StoreMap, rng: Random) -> StoreMap:
    stamps = (*old.stamps, rng.getrandbits(32))[-MAX_REMEMBERED:]
    return structs.replace(old, version=old.version + 1, stamps=stamps)


def begin_era(old: StoreMap, rng: Random, keep_blocks: bool = False) -> StoreMap:
    """The same owners, with every range empty. Only a map that has no era can `keep_blocks`."""
    assert not (keep_blocks and old.era)
    era = rng.randbytes(12).hex()
    past = tuple(filter(None, (*old.past_eras, old.era)))[-MAX_ERAS:]
    new = structs.replace(next_version(old, rng), first_era=old.origin or era, past_eras=past)
    new = structs.replace(new, moves=())
    return structs.replace(new, era=era, named_before_eras=keep_blocks, kept_era=None)


def forget_plain_keys(old: StoreMap, rng: Random) -> StoreMap:
    """A new era that keeps the placed keys, which are right whatever has happened to etcd."""
    return structs.replace(begin_era(old, rng), kept_era=old.placed_era if old.era else None)


def begin_tenure(old: StoreMap, address: str, rng: Random) -> StoreMap:
    """The node's ranges count as newly assigned, so no earlier placed key is sent to it."""
    new = next_version(old, rng)
    tenures = [_new_tenure(rng) if n == address else kept for n, kept in old.tenure_of.items()]
    since = [
        new.version if old.nodes[owner] == address else version
        for owner, version in zip(old.owners, old.since, strict=True)
    ]
    return structs.replace(new, tenures=tuple(tenures), since=tuple(since))


def seize(new: StoreMap, handed_over: bool) -> StoreMap:
    """Keeps this version's new ranges closed, as in a handover, until the members know of it.
    Their old owner may come back with a restored etcd, and nobody must vouch for that."""
    if handed_over:
        new = structs.replace(new, handover=new.version, givers=())
    return structs.replace(new, seized=new.version)


def _new_tenure(rng: Random) -> int:
    return rng.randrange(FIRST_TENURE + 1, 1 << 32)


def evict(old: StoreMap, victims: Collection[str], heirs: Capacities, rng: Random) -> StoreMap:
    """Deal out all ranges of nodes that have certainly stopped serving."""
    draft = _Draft(old, heirs, len(old.owners))
    poorest = draft.heap(heirs, 1)
    for victim in victims:
        while draft.held.get(victim):
            heir = poorest[0][1]
            draft.move(victim, heir)
            heapq.heapreplace(poorest, (draft.surplus(heir), heir))
        draft.held.pop(victim, None)
    return draft.finish(victims, rng)


def is_even(store_map: StoreMap, capacities: Capacities) -> bool:
    """Whether exactly these nodes are members, each within one range of its fair share."""
    shares, ranges = store_map.shares(), len(store_map.owners)
    return (
        shares.keys() == capacities.keys()
        and ranges >= _ranges_for(capacities)
        and all(abs(shares[n] - fair) < 1 for n, fair in _fair(capacities, ranges).items())
    )


def step(
    old: StoreMap,
    capacities: Capacities,
    silent: Collection[str],
    rng: Random,
    expected: Collection[str] = (),
    spared: Collection[Move] = (),
) -> StoreMap | None:
    """One step towards fair shares, or None if none can be made without the `silent` nodes.

    A newcomer owns nothing in its first map, so that executors can connect before it does. A
    leaver stays for one map after its last range, in which it lets go of that range. The
    `expected` nodes are not let in yet, but their shares are not given to other newcomers. The
    givers of the `spared` moves stay, and their ranges are the last to move on.
    """
    draft = _Draft(old, capacities, max(len(old.owners), _ranges_for(capacities)))
    draft.give_last(spared)
    staying = {*capacities, *(move.giver for move in spared)}
    for leaver in old.nodes:
        if leaver not in staying and not draft.held[leaver]:
            del draft.held[leaver]
    draft.even_out([node for node in old.nodes if node in draft.held and node not in silent])
    for node in expected:
        del draft.held[node]
    new = structs.replace(draft.finish((), rng), moves=())
    back = (node for node in (*old.returning, *old.lost) if node in draft.held)
    new = structs.replace(new, returning=tuple(n for n in back if draft.surplus(n) <= -1))
    count = len(new.owners)
    if moves := tuple(Move(new.id, *key, tuple(at), count) for key, at in draft.moved.items()):
        givers = tuple(sorted({move.giver for move in moves}))
        return structs.replace(new, handover=new.version, givers=givers, moves=moves)
    return None if (new.nodes, len(new.owners)) == (old.nodes, len(old.owners)) else new


def _ranges_for(capacities: Capacities) -> int:
    """Enough for the smallest node, unless it is under a quarter of the mean."""
    total = sum(capacities.values())
    needed = RANGES_A_NODE * min(total / min(capacities.values()), 4 * len(capacities))
    return min(max(1 << (ceil(needed) - 1).bit_length(), MIN_RANGES), MAX_RANGES)


def _fair(capacities: Capacities, ranges: int) -> dict[str, float]:
    total = sum(capacities.values())
    return {node: ranges * capacity / total for node, capacity in capacities.items()}


class _Draft:
    def __init__(self, old: StoreMap, capacities: Capacities, ranges: int) -> None:
        self.held: dict[str, list[int]] = {node: [] for node in (*old.nodes, *capacities)}
        self.moved = defaultdict[tuple[str, str, int], list[int]](list)  # as in `Move`
        self._old = old
        self._fair = _fair(capacities, ranges)
        owners = old.owners * (ranges // len(old.owners))
        self._since = list(old.since) * (ranges // len(old.owners))
        # The range that a node gives up first is its newest, which holds the fewest blocks.
        for index in sorted(range(ranges), key=self._since.__getitem__):
            self.held[old.nodes[owners[index]]].append(index)

    def give_last(self, moves: Collection[Move]) -> None:
        count = len(self._since)
        last = {half for m in moves for index in m.ranges for half in range(index, count, m.of)}
        for taker in self.held.keys() & {move.taker for move in moves}:
            self.held[taker].sort(key=lambda index: index not in last)

    def surplus(self, node: str) -> float:
        return len(self.held[node]) - self._fair.get(node, 0)

    def heap(self, nodes: Iterable[str], sign: int) -> list[tuple[float, str]]:
        return sorted((sign * self.surplus(node), node) for node in nodes)

    def move(self, giver: str, taker: str) -> None:
        index = self.held[giver].pop()
        self.held[taker].append(index)
        self.moved[giver, taker, self._since[index]].append(index)
        self._since[index] = self._old.version + 1

    def even_out(self, nodes: list[str]) -> None:
        """A range moves only from above a fair share to below one, and only while one of the two
        is a whole range off. A node that is less off waits for those that are, even if they have
        no part in this step. So no range moves twice, and none for a rounding's sake."""
        small = floor(len(self._since) * SMALL_STEP)
        mean = len(self._since) / len(self._fair)
        left = {n: max(ceil(self._fair.get(n, mean) / RAMP_STEPS), small) for n in nodes}
        richest, poorest = self.heap(nodes, -1), self.heap(nodes, 1)
        later = [0, *(self.surplus(node) for node in self.held if node not in left)]
        more_extra, more_lack = max(later), -min(later)
        while richest and poorest:
            giver, taker = richest[0][1], poorest[0][1]
            extra, lack = self.surplus(giver), -self.surplus(taker)
            if min(extra, lack) <= 0 or max(extra, lack) < 1:
                break
            if extra < 1 <= more_extra or lack < 1 <= more_lack:
                break
            self.move(giver, taker)
            left[taker] -= 1
            left[giver] -= giver not in self._fair  # only a leaver's giving is ramped
            if left[taker]:
                heapq.heapreplace(poorest, (self.surplus(taker), taker))
            else:
                heapq.heappop(poorest)
                more_lack = max(more_lack, lack - 1)
            if left[giver]:
                heapq.heapreplace(richest, (-self.surplus(giver), giver))
            else:
                heapq.heappop(richest)
                more_extra = max(more_extra, extra - 1)

    def finish(self, victims: Collection[str], rng: Random) -> StoreMap:
        nodes, owners = tuple(sorted(self.held)), [0] * len(self._since)
        for place, node in enumerate(nodes):
            for index in self.held[node]:
                owners[index] = place
        lost = [n for n in dict.fromkeys((*self._old.lost, *victims)) if n not in self.held]
        tenures = self._old.tenure_of
        return structs.replace(
            next_version(self._old, rng),
            nodes=nodes,
            owners=tuple(owners),
            since=tuple(self._since),
            lost=tuple(lost[-MAX_REMEMBERED:]),
            tenures=tuple(tenures.get(node) or _new_tenure(rng) for node in nodes),
        )
