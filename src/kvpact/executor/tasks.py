"""Turns a call into what the store understands: block ids, runs and the name of its write."""

import logging
import struct
from array import array
from collections.abc import Callable, Iterator, Mapping, Sequence
from hashlib import blake2b
from itertools import accumulate, groupby, pairwise

from kvpact import codes
from kvpact.backends._blocks import block_ids
from kvpact.backends.base import CLAIM, GET, LOOKUP, PUT, Slots, Step, Task
from kvpact.chains import RUN, owner
from kvpact.executor.copier import CopyStep
from kvpact.executor.dispatch import Dispatcher
from kvpact.executor.layout import Layout
from kvpact.executor.nodes import NodeTrouble
from kvpact.identity import ID_BYTES
from kvpact.ipc.records import OFFLOAD, RELOAD, Config, Submit
from kvpact.wire.store_messages import Offload, Reach

_NAME_IN_ID = f"4x{ID_BYTES - 4}s"  # a placed block's id is its place and then its name
SUM_STEP_BYTES = 4 << 20
STEADY_AFTER_S = 20.0  # by then a node has stopped counting its absence in its load

log = logging.getLogger("kvpact.identity")


class Tasks:
    def __init__(
        self, config: Config, dispatcher: Dispatcher, generation_name: Callable[[], str]
    ) -> None:
        self.layout = Layout(0, [0], [1])  # until the replica has formed
        self._config = config
        self._generation_name = generation_name
        self._dispatcher = dispatcher
        self._scopes: dict[tuple[bytes, str], bytes] = {}  # the last one used

    def join(self, layout: Layout) -> None:
        self.layout, self._scopes = layout, {}

    def chain(self, match: Submit) -> tuple[list[bytes], list[bytes]]:
        """The hashes that a match walks, from a boundary on, and their blocks' names."""
        lengths, keys = match.lengths, match.keys
        if match.after:
            lengths = bytes(map(len, match.after.hashes)) + lengths
            keys = b"".join(match.after.hashes) + keys
        hashes = [keys[start:end] for start, end in pairwise(accumulate(lengths, initial=0))]
        ids = block_ids(self._scope(match.generation), lengths, keys, RUN.pack(0, len(lengths)))
        return hashes, list(struct.unpack(_NAME_IN_ID * len(lengths), ids))

    def build(self, handle: int, call: Submit | CopyStep, name: bytes) -> tuple[Task, Step]:
        """`name` is the same on all ranks, and belongs to no other operation."""
        layout, pool, scope = self.layout, None, self._scope(call.generation)
        slots: Sequence[int]
        if isinstance(call, CopyStep):
            stretches = [(place, len(list(same))) for place, same in groupby(call.places)]
            places = [place.to_bytes(4, "little") for place in call.places]
            ids = b"".join(map(bytes.__add__, places, call.names))
            slots, pool, if_absent = array("I", call.slots), call.buffer, True
        else:
            stretches = list(RUN.iter_unpack(call.runs))
            ids = block_ids(scope, call.lengths, call.keys, call.runs)
            slots, if_absent = array("I", call.slots), call.if_absent
        runs, start, count = [], 0, len(ids) // ID_BYTES
        for place, length in stretches:
            runs.append((place, start, start := start + length))
        offload, step = None, GET if call.kind == RELOAD else LOOKUP
        if call.kind == OFFLOAD:
            tag = blake2b(name, digest_size=ID_BYTES).digest()
            offload = Offload(tag, call.generation, count, len(layout.sizes), layout.block_bytes)
            step = CLAIM if if_absent else PUT
        task = Task(
            handle,
            layout.part,
            ids,
            hashes=array("Q", ids)[::2],
            slots=slots,
            offload=offload,
            codes=bytearray(codes.whole(codes.NODE_UNHEALTHY) * count),
            stamps=array("Q", bytes(8 * count) if step is GET or step is CLAIM else b""),
            runs=runs,
            placed=bool(runs),
            pool=pool,
            counts=layout.rank == 0 and pool is None,
        )
        return task, step

    def _scope(self, generation: bytes) -> bytes:
        """A digest of the identity. The nodes and the log are told what a new one stands for."""
        key = (generation, self._dispatcher.backend.scope)
        if key not in self._scopes:
            model, dtype, revision, layout = namespace = self._config.namespace
            scope = self.layout.scope(namespace, *key)
            parts = (
                f"model {model!r:.200}, dtype {dtype!r:.40}, revision {revision!r:.150}, layout "
                f"{layout!r:.200}, generation {self._generation_name()!r:.200}, {self.layout}"
            )
            self._scopes = {key: scope}
            self._dispatcher.identify(scope, generation, parts)
            if not self.layout.rank:
                log.info("blocks have identity %s: %s, store %.300s", scope.hex(), parts, key[1])
        return self._scopes[key]


def checksums(pool: Slots, slots: Sequence[int], sums: "array[int]") -> Iterator[None]:
    """Append each slot's checksum to `sums`, a few milliseconds' worth at a step."""
    step = max(1, SUM_STEP_BYTES // pool.slice_bytes)
    for start in range(0, len(slots), step):
        if start:
            yield
        some = slots[start : start + step]
        payload = pool.payload(some, array("Q", bytes(8 * len(some))))
        payload.mix_checksums()
        sums += payload.sums


class StoreView:
    """The store as a walk sees it."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher
        self._indexed: Sequence[str] = ()  # the table that `_entries` was made from
        self._entries: dict[str, list[int]] = {}
        self._first_entries: list[int] = []
        self._troubled_s: dict[str, float] = {}  # by node, when it last was

    @property
    def owners(self) -> Sequence[str]:
        return self._dispatcher.backend.owners

    @property
    def entries(self) -> Sequence[int]:
        self._index()
        return self._first_entries

    def usable(self, place: int) -> bool:
        return self._dispatcher.usable(place)

    def defers(self, place: int) -> bool:
        return self._dispatcher.defers(place)

    def steady(self, place: int) -> bool:
        return owner(self.owners, place) not in self._troubled_s

    def tick(self, now: float, troubled: Mapping[str, NodeTrouble]) -> None:
        for node, trouble in troubled.items():
            if trouble.cause or trouble.share:  # and not merely being greeted
                self._troubled_s[node] = now
        for node in [n for n, at_s in self._troubled_s.items() if now - at_s > STEADY_AFTER_S]:
            del self._troubled_s[node]

    def unusable_entries(self, most: int) -> tuple[int, ...]:
        sick = [node for node, trouble in self._dispatcher.troubles().items() if trouble.share < 1]
        if not sick:
            return ()
        self._index()
        lists = [self._entries.get(node, []) for node in sick]
        if sum(map(len, lists)) > most:
            return ()
        return tuple(entry for entries in lists for entry in entries)

    def walk(self, place: int, ids: bytes, done: Callable[[Reach | None], None]) -> None:
        self._dispatcher.walk(place, ids, done)

    def _index(self) -> None:
        if self.owners is not self._indexed:
            self._indexed, self._entries = self.owners, {}
            for entry, node in enumerate(self._indexed):
                self._entries.setdefault(node, []).append(entry)
            self._first_entries = [self._entries[node][0] for node in sorted(self._entries)]
