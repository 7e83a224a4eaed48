"""Turns a call into what the store understands: block ids, places and the name of its write."""

import logging
import struct
from array import array
from collections.abc import Callable, Iterator, Sequence
from hashlib import blake2b
from itertools import accumulate, groupby, pairwise

from kvpact.backends._blocks import block_ids
from kvpact.backends.base import CLAIM, GET, LOOKUP, Slots, Step, Task, own_stamps
from kvpact.executor.matching.lineages import Lineages
from kvpact.executor.operations.copier import CopyStep
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.transfer.transfers import Transfers
from kvpact.ipc.records import OFFLOAD, RELOAD, Config, Submit
from kvpact.keys.chains import PIECE
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload

_NAME_IN_ID = f"4x{ID_BYTES - 4}s"  # a placed block's id is its place and then its name
SUM_STEP_BYTES = 4 << 20

log = logging.getLogger("kvpact.identity")


class Tasks:
    def __init__(
        self, config: Config, transfers: Transfers, generation_name: Callable[[], str]
    ) -> None:
        self.layout = ShardLayout(0, [0], [1])  # until the replica has formed
        self.lineages = Lineages()
        self._config = config
        self._generation_name = generation_name
        self._transfers = transfers
        self._scopes: dict[tuple[bytes, str], bytes] = {}  # the last one used

    def join(self, layout: ShardLayout) -> None:
        self.layout, self._scopes = layout, {}

    def chain(self, match: Submit) -> tuple[list[bytes], list[bytes]]:
        """The hashes that a match walks, from a boundary on, and their blocks' names."""
        lengths, keys = match.lengths, match.keys
        if match.after:
            lengths = bytes(map(len, match.after.hashes)) + lengths
            keys = b"".join(match.after.hashes) + keys
        hashes = [keys[start:end] for start, end in pairwise(accumulate(lengths, initial=0))]
        ids = block_ids(self.scope(match.generation), lengths, keys, PIECE.pack(0, len(lengths)))
        return hashes, list(struct.unpack(_NAME_IN_ID * len(lengths), ids))

    def build(self, handle: int, call: Submit | CopyStep, name: bytes) -> tuple[Task, Step]:
        """`name` is the same on all ranks, and belongs to no other operation."""
        layout, pool, scope = self.layout, None, self.scope(call.generation)
        if isinstance(call, CopyStep):
            pieces = [(place, len(list(same))) for place, same in groupby(call.places)]
            places = [place.to_bytes(4, "little") for place in call.places]
            ids = b"".join(map(bytes.__add__, places, call.names))
            pool, wanted = call.buffer, array("Q", call.stamps)
        else:
            pieces = list(PIECE.iter_unpack(call.pieces))
            ids = block_ids(scope, call.lengths, call.keys, call.pieces)
            wanted = array("Q", b"" if call.kind == OFFLOAD else call.wanted)
        stretches, start, count = [], 0, len(ids) // ID_BYTES
        for place, length in pieces:
            stretches.append((place, start, start := start + length))
        offload, step = None, GET if call.kind == RELOAD else LOOKUP
        tag, moved_bytes = blake2b(name, digest_size=ID_BYTES).digest(), layout.reloaded_bytes
        if call.kind == OFFLOAD:
            moved_bytes = layout.block_bytes
            offload = Offload(tag, call.generation, count, len(layout.sizes), layout.block_bytes)
            step = CLAIM
        task = Task(
            handle,
            layout.part,
            ids,
            hashes=array("Q", ids)[::2],
            slots=array("I", call.slots),
            offload=offload,
            codes=bytearray(codes.whole(codes.NODE_UNHEALTHY) * count),
            stamps=array("Q", bytes(8 * count)),
            stretches=stretches,
            placed=bool(stretches),
            wanted=wanted,
            job=tag,
            moved_bytes=moved_bytes,
            pool=pool,
            counts=layout.rank == 0 and pool is None,
        )
        if offload:
            task.stamps = own_stamps(task, range(count))
            if pieces and pool is None:
                task.earlier = self.lineages.leading_to(pieces[-1][0])
        if not pieces and isinstance(call, Submit):
            if offload:
                task.earlier = self.lineages.leading_to_key(call.keys[: call.lengths[0]])
            elif step is LOOKUP:
                self.lineages.note_lookup(call.lengths, call.keys)
        return task, step

    def scope(self, generation: bytes) -> bytes:
        """A digest of the identity. The nodes and the log are told what a new one stands for."""
        key = (generation, self._transfers.backend.scope)
        if key not in self._scopes:
            model, dtype, revision, layout = namespace = self._config.namespace
            scope = self.layout.scope(namespace, *key)
            parts = (
                f"model {model!r:.200}, dtype {dtype!r:.40}, revision {revision!r:.150}, layout "
                f"{layout!r:.200}, generation {self._generation_name()!r:.200}, {self.layout}"
            )
            self._scopes = {key: scope}
            self._transfers.identify(scope, generation, parts, self._config.layout_parts)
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
