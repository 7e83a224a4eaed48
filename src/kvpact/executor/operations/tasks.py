"""Turns a call into what the store understands: block ids, places and the name of its write."""

import logging
import struct
from array import array
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from hashlib import blake2b
from io import BytesIO
from itertools import groupby

from kvpact.backends._blocks import block_ids
from kvpact.backends.progress import Progress
from kvpact.backends.protection import Protection
from kvpact.backends.slices import Pools, Slices, Slots
from kvpact.backends.task import CLAIM, GET, LOOKUP, Step, Task
from kvpact.executor.matching.lineages import Lineages
from kvpact.executor.operations.copier import CopyStep
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.transfer.transfers import Transfers
from kvpact.ipc.records import OFFLOAD, RELOAD, Config, Submit
from kvpact.keys.chains import PIECE
from kvpact.keys.identity import ID_BYTES, tenant_scope
from kvpact.keys.seconds import pair_of
from kvpact.protocol.messages import Job, Offload
from kvpact.protocol.revocations import described_model, store_id
from kvpact.protocol.terms import Terms

_NAME_IN_ID = f"4x{ID_BYTES - 4}s"  # a placed block's id is its place and then its name
SUM_STEP_BYTES = 4 << 20

_unpack_slots = partial(array, "I")

log = logging.getLogger("kvpact.identity")


class Tasks:
    def __init__(
        self, config: Config, transfers: Transfers, generation_name: Callable[[], str]
    ) -> None:
        self.layout = ShardLayout([0], [0], [1])  # until the replica has formed
        self.lineages = Lineages()
        self._config = config
        self._generation_name = generation_name
        self._transfers = transfers
        self._scopes: dict[tuple[bytes, str], bytes] = {}  # the last one used
        self._pools: dict[tuple[Slots, tuple[int, ...]], Pools] = {}

    def join(self, layout: ShardLayout) -> None:
        self.layout, self._scopes, self._pools = layout, {}, {}

    def chain(self, match: Submit) -> tuple[list[bytes], list[bytes]]:
        """The hashes that a match walks, from a boundary on, and their blocks' names."""
        lengths, keys = match.lengths, match.keys
        tenant = match.terms.tenant if match.terms else b""
        if match.after:
            lengths = bytes(map(len, match.after.hashes)) + lengths
            keys = b"".join(match.after.hashes) + keys
        return name_chain(self.scope(match.generation), tenant, lengths, keys)

    def terms_of_copies(self, match: Submit) -> Terms | None:
        """No node serves this executor a write of an era before the one that it knows. So copies
        that are read from now on, and get that era, outlast no erasure of their originals."""
        if not (match.terms and (tenant := match.terms.tenant)):
            return None
        return Terms(tenant, era=self._transfers.nodes.revocations.log.eras.get(tenant, 0))

    def build(
        self,
        handle: int,
        call: Submit | CopyStep,
        slots: Sequence[bytes],
        name: bytes,
        draw: int,
        operation: tuple[int, int, int],
        taken_s: float,
        deadline_s: float,
    ) -> Task:
        """`slots` are those of each rank's call. `name` and `draw` are the same for all executors,
        and `name` belongs to no other operation."""
        layout, transfers, scope = self.layout, self._transfers, self.scope(call.generation)
        terms, tenant = call.terms, call.terms.tenant if call.terms else b""
        if isinstance(call, CopyStep):
            pieces = [(place, len(list(same))) for place, same in groupby(call.places)]
            places = [place.to_bytes(4, "little") for place in call.places]
            ids = b"".join(map(bytes.__add__, places, call.names))
            pools, chain, wanted = call.buffer, b"", array("Q", call.stamps)
            slots = [array("I", call.slots).tobytes()] * len(pools)
        else:
            pieces = list(PIECE.iter_unpack(call.pieces))
            ids = block_ids(tenant_scope(scope, tenant), call.lengths, call.keys, call.pieces)
            pools, chain = transfers.pools, self._earlier(call, pieces)
            wanted = array("Q", b"" if call.kind == OFFLOAD else call.wanted)
        stretches, start = [], 0
        for place, length in pieces:
            stretches.append((place, start, start := start + length))
        step: Step | None = LOOKUP
        offload = slices = None
        tag, moved_bytes = blake2b(name, digest_size=ID_BYTES).digest(), layout.reloaded_bytes
        if call.kind == OFFLOAD:
            count, moved_bytes = len(ids) // ID_BYTES, layout.block_bytes
            offload = Offload(tag, call.generation, count, len(layout.sizes), moved_bytes, terms)
            if terms and terms.copies > 1:
                offload.pair = pair_of(store_id(transfers.backend.scope), is_placed=bool(pieces))
            slices = self._slices(pools, slots, layout.senders(draw))
            step = CLAIM if slices else None
        elif call.kind == RELOAD:
            step, slices = GET, self._slices(pools, slots, layout.indexes)
        elif terms and terms.amendment:  # the times go to the writes once those are found
            terms = Terms(tenant, terms.tenant_name)
        flooded = transfers.is_flooded
        job = Job(tag, moved_bytes, 0.0, flooded=flooded, replica=operation[0], tenant=tenant)
        blocks = ids, stretches, wanted, chain, transfers.walks.identity
        progress = Progress(taken_s, deadline_s)
        work = offload, slices, job, operation, terms
        return Task(handle, step, *blocks, *work, progress=progress)

    def _earlier(self, call: Submit, pieces: Sequence[tuple[int, int]]) -> bytes:
        """As `Put.earlier`. The order of plain keys is learned from lookups."""
        if call.kind == OFFLOAD and pieces:
            return self.lineages.leading_to(pieces[-1][0])
        if call.kind == OFFLOAD:
            return self.lineages.leading_to_key(call.keys[: call.lengths[0]])
        if call.kind != RELOAD and not pieces:
            self.lineages.note_lookup(call.lengths, call.keys)
        return b""

    def _slices(
        self, pools: Sequence[Slots], slots: Sequence[bytes], indexes: tuple[int, ...]
    ) -> Slices | None:
        """Of those of the executor's ranks."""
        if not indexes:
            return None
        if (chosen := self._pools.get(key := (pools[0], indexes))) is None:
            counts = 0 in self.layout.ranks and pools is self._transfers.pools
            some = [pools[at] for at in indexes]
            protection = Protection(self._config.keyring, self._config.secret)
            chosen = self._pools[key] = Pools(self.layout.part(indexes), some, counts, protection)
        return Slices(chosen, list(map(_unpack_slots, map(slots.__getitem__, indexes))))

    def comparable(self, sums: "array[int]", task: Task) -> bytes:
        """A twin's `checksums`, as it may tell them to other executors."""
        assert task.offload
        keyring, packed = self._config.keyring, sums.tobytes()
        return keyring.conceal(packed, task.offload.tag) if keyring else packed

    def scope(self, generation: bytes) -> bytes:
        """A digest of the identity. The nodes and the log are told what a new one stands for."""
        key = (generation, self._transfers.backend.scope)
        if key not in self._scopes:
            model, dtype, revision, layout = namespace = self._config.namespace
            scope = self.layout.shape.scope(namespace, *key)
            parts = (
                f"{described_model(model)}, dtype {dtype!r:.40}, revision {revision!r:.150}, "
                f"layout {layout!r:.200}, generation {self._generation_name()!r:.200}, "
                f"{self.layout}"
            )
            self._scopes = {key: scope}
            self._transfers.identify(scope, generation, parts, self._config.layout_parts)
            if 0 in self.layout.ranks:
                log.info("blocks have identity %s: %s, store %.300s", scope.hex(), parts, key[1])
        return self._scopes[key]


def name_chain(
    scope: bytes, tenant: bytes, lengths: bytes, keys: bytes
) -> tuple[list[bytes], list[bytes]]:
    """A chain's hashes and its blocks' names, for a walk. The hashes choose homes, so each follows
    the tenant's id."""
    hashes = list(map(BytesIO(keys).read, lengths))
    if tenant:
        hashes = list(map(tenant.__add__, hashes))
    ids = block_ids(tenant_scope(scope, tenant), lengths, keys, PIECE.pack(0, len(lengths)))
    return hashes, list(struct.unpack(_NAME_IN_ID * len(lengths), ids))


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
