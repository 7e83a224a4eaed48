"""Which places belong to one long chain. Pure: no I/O and no clock.

A node evicts a run from its end, but cannot tell that two places are parts of one chain. A chain
that is larger than the store would then evict its own head, and never hit. So an offload names its
chain's places, as the rank's matches have shown them.

Plain keys have no places, but a long lookup or match shows their order. Every 64th key of it is a
*landmark*, which stands for a place: an offload belongs to the first one from its own start on.
"""

from array import array
from collections import OrderedDict
from functools import lru_cache
from itertools import accumulate, pairwise
from zlib import crc32

from kvpact.keys.chains import LANE_BLOCKS, Cursor, Plan

MAX_PLACES = 1 << 14  # that a rank remembers
MAX_NAMED = 1024  # by one offload, which is enough for a quarter of a million blocks
MAX_KEYS_BYTES = 1 << 21  # that it remembers of long chains
LANDMARK_GAP = 64

_Keys = tuple[bytes, bytes]
"""The length of each, and the keys end to end."""


@lru_cache(2)
def _split(keys: _Keys) -> list[bytes]:
    lengths, packed = keys
    return [packed[start:end] for start, end in pairwise(accumulate(lengths, initial=0))]


class Lineages:
    def __init__(self) -> None:
        self._chains: OrderedDict[int, bytes] = OrderedDict()  # the last to be matched is last
        # Likewise. A match's are under its last place, and a lookup's under their last bytes.
        self._keys: OrderedDict[int | bytes | None, _Keys] = OrderedDict()
        self._keys_bytes = 0

    def note_lookup(self, lengths: bytes, keys: bytes) -> None:
        if len(lengths) >= LANE_BLOCKS:
            self._keep(keys[-lengths[-1] :], lengths, keys)

    def note(self, plan: Plan, after: Cursor | None, lengths: bytes, keys: bytes) -> None:
        """Of a match, the end that it went on from, and its hashes."""
        if after or len(lengths) >= LANE_BLOCKS:
            first_lengths, first_keys = self._take(after.tail.last_place if after else None)
            self._keep(plan.tail.last_place, first_lengths + lengths, first_keys + keys)
        if after is None and len(lengths) <= LANE_BLOCKS:
            return
        own, earlier = dict.fromkeys([place for place, _ in plan.pieces]), []
        if after and (last := after.tail.last_place) is not None:
            earlier = [*array("I", self.leading_to(last)), *after.tail.lanes, last]
        places = array("I", dict.fromkeys(earlier) | own)[:MAX_NAMED].tobytes()
        for place in own:
            self._chains[place] = places
            self._chains.move_to_end(place)
        while len(self._chains) > MAX_PLACES:
            self._chains.popitem(last=False)

    def leading_to(self, place: int) -> bytes:
        """As `Put.earlier`."""
        return self._chains.get(place, b"")

    def leading_to_key(self, key: bytes) -> bytes:
        """The same, for an offload that begins with this plain key."""
        for keys in reversed(self._keys.values()):
            if key in keys[1] and key in (chain := _split(keys)):
                # Past the last landmark, chains that share it must not pass for one.
                padded = chain + chain[-1:] * LANDMARK_GAP
                landmarks = padded[: chain.index(key) + LANDMARK_GAP : LANDMARK_GAP]
                return array("I", map(crc32, landmarks[:MAX_NAMED])).tobytes()
        return b""

    def _take(self, end: int | bytes | None) -> _Keys:
        keys = self._keys.pop(end, (b"", b""))
        self._keys_bytes -= len(keys[1])
        return keys

    def _keep(self, end: int | bytes | None, lengths: bytes, keys: bytes) -> None:
        self._take(end)
        self._keys[end] = lengths, keys
        self._keys_bytes += len(keys)
        while self._keys_bytes > MAX_KEYS_BYTES:
            self._take(next(iter(self._keys)))
