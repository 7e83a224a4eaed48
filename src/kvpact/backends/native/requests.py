"""A batch as a request to a node. Pure: no I/O and no clock."""

from array import array
from collections.abc import Sequence

from msgspec.structs import replace

from kvpact.backends.positions import pick
from kvpact.backends.task import COPY, GET, WALK, Batch, Task
from kvpact.keys.chains import PLACES
from kvpact.keys.identity import ID_BYTES
from kvpact.net.transfer import ZERO_COPY_BYTES, Payload
from kvpact.protocol.clocks import Filter
from kvpact.protocol.copies import Copy
from kvpact.protocol.messages import (
    MAX_BATCH_BLOCKS,
    TICKETS,
    Ask,
    Claim,
    Get,
    Job,
    Lookup,
    Put,
    Walk,
)
from kvpact.sizes import MAX_KEYS
from kvpact.timing import OVERDUE_S

FRAME_BYTES = 64 << 20
COPIED_FRAME_BYTES = 1 << 20  # a node's loop copies small slices, while its other clients wait
MAX_FRAME_EXTENTS = 1 << 16
MAX_FRAME_SLICES = 1024  # as in framer.c

# A stretch of these is copied in one step, where a range would make an object for each number.
_NUMBERS = array("H", range(MAX_KEYS))


def size_bytes(batch: Batch) -> int:
    """Of its slices."""
    assert batch.task.slices
    return len(batch.positions) * batch.task.slices.pools.block_bytes


def most_blocks(task: Task) -> int:
    """In one frame."""
    assert task.slices
    pools = task.slices.pools
    frame_bytes = COPIED_FRAME_BYTES if pools.part.slice_bytes < ZERO_COPY_BYTES else FRAME_BYTES
    by_count = min(MAX_FRAME_EXTENTS // pools.span_count, MAX_FRAME_SLICES // len(pools.each))
    return max(1, min(frame_bytes // pools.block_bytes, by_count, MAX_BATCH_BLOCKS))


def question(
    request_id: int, batch: Batch, now: float, accepted: Filter
) -> Walk | Lookup | Claim | Copy:
    task, positions = batch.task, batch.positions
    blocks = task.ids_at(positions)
    if batch.step is WALK:
        return Walk(request_id, blocks, task.chain, task.terms, accepted)
    if task.offload is None:
        wanted, amendment = _wanted(task, positions), task.terms.amendment if task.terms else None
        if amendment:
            age_s = max(now - task.called_s, 0.0)
            amendment = replace(amendment, age_s=age_s, is_readers=not task.amends_offload)
        return Lookup(request_id, blocks, task.progress.patient, wanted, amendment, accepted)
    if batch.step is COPY:
        stamps = array("Q", pick(task.stamps, positions)).tobytes()
        return Copy(
            request_id, blocks, stamps, batch.second, None, task.offload.pair, batch.silence_s
        )
    patience_s = max(task.progress.patient_until_s + OVERDUE_S - now, 0.0)
    where = task.offload, _packed(positions), blocks
    claim = Claim(request_id, *where, patience_s, _ticket(batch), task.chain, batch.beside_rivals)
    claim.filter = accepted
    return claim


def get(request_id: int, batch: Batch, now: float, awaited_bytes: int, accepted: Filter) -> Get:
    if batch.skipped:
        batch = replace(batch, positions=batch.positions[batch.skipped :])
    task, positions = batch.task, batch.positions
    assert task.slices
    pools = task.slices.pools
    what = _job(batch, now), pools.part, task.ids_at(positions), most_blocks(task)
    how = task.progress.patient, pools.counts, awaited_bytes
    return Get(request_id, *what, *how, _wanted(task, positions), accepted)


def ask(request_id: int, batch: Batch, now: float) -> Ask:
    assert batch.task.slices
    part, blocks = batch.task.slices.pools.part, len(batch.positions)
    return Ask(request_id, _job(batch, now), part, blocks, most_blocks(batch.task))


def put(request_id: int, batch: Batch, start: int, blocks: int) -> tuple[Put, Payload]:
    task, positions = batch.task, batch.positions[start : start + blocks]
    assert task.slices and task.offload
    ids, stamps = task.ids_at(positions), task.own_stamps(positions)
    payload = task.slices.payload(positions, task.salts(ids, stamps))
    payload.compress, payload.binding = True, task.slices.pools.binding(ids, stamps)
    where = task.offload, task.slices.pools.part, _packed(positions), ids
    return Put(request_id, *where, start, _wanted(task, positions), task.chain), payload


def _job(batch: Batch, now: float) -> Job:
    task, blocks, job = batch.task, len(batch.positions), batch.task.job
    assert job
    patience_s = min(max(task.progress.deadline_s - now, 0.0), 1e12)
    size, width = blocks * job.size_bytes, task.count / blocks
    whose = job.flooded, job.replica, job.tenant
    return Job(job.name, size, patience_s, _ticket(batch), width, *whose)


def _ticket(batch: Batch) -> int:
    """An id begins with its place, whose high bits are the same for all of a run. But a reload
    that is shed breaks no conversation, so each draws anew."""
    task = batch.task
    lot = task.job.name if task.job and batch.step is GET else task.ids[-ID_BYTES:]
    return int.from_bytes(lot[:4], "little") * TICKETS // PLACES + 1


def _wanted(task: Task, positions: Sequence[int]) -> bytes:
    return array("Q", pick(task.wanted, positions)).tobytes() if task.wanted else b""


def _packed(positions: Sequence[int]) -> bytes:
    return array("H", pick(_NUMBERS, positions)).tobytes()
