"""One rank's shared memory, and its two doorbells. It outlives any executor process."""

import mmap

from kvpact.ipc.bells import Bell
from kvpact.ipc.records import DOWN
from kvpact.ipc.ring import Cell, Ring
from kvpact.ipc.unpaired import UNPAIRED_BYTES
from kvpact.ipc.writes import REPEATS_BYTES
from kvpact.sizes import MAX_KEY_BYTES, MAX_KEYS

# Words of 8 bytes. The executor's side writes these:
REQUESTS_READ, STATE, HEARTBEAT_NS, KEEPER_PID, EXECUTOR_PID, RESTARTS = range(6)
WATCHING_NS = 6  # until this time the executor reads the request ring without being rung
LOAD = 7  # in thousandths: how near the replica is to shedding work
RETRY_AFTER_US = 8  # for an operation that was shed
TURNED_AWAY = 9  # of SHARES: how many new requests every rank is to refuse
SHARES = 1 << 16
EPOCH = 10  # in which the rank's open calls may have been voted for, or 0
STOPPED = 23  # 1 once an executor has read the rank's `Stop`
# The scheduler's side writes these:
SWITCHING = 11  # 1 from the start of a switch of generation until one has succeeded
RESULTS_READ, REQUEST_BYTES = 12, 13
GENERATION_PRIVATE, GENERATION_RETIRED = 14, 15  # 0 or 1
QUEUED = 16  # blocks, by kind
REFUSALS = 24  # submits, by pressure
OUTCOMES = 32  # blocks, by kind and then code
CODES = 32
MISSES = OUTCOMES + 4 * CODES  # calls, by kind and then cause; as many words for a kind
MAX_RECORD_BYTES = MAX_KEYS * (MAX_KEY_BYTES + 24)

_WORDS_BYTES, _MEETING_BYTES = 4 << 10, 128  # the second are the end of the first
_SMALL_CELL_BYTES = 4 << 10
_LARGE_CELL_BYTES = 512 << 10
_CELLS = (_SMALL_CELL_BYTES, _LARGE_CELL_BYTES, _LARGE_CELL_BYTES)
_UNPAIRED_BYTES = -(-UNPAIRED_BYTES // mmap.PAGESIZE) * mmap.PAGESIZE
_PARTS = (_WORDS_BYTES, *_CELLS, REPEATS_BYTES, _UNPAIRED_BYTES)  # only pages in use take memory
RINGS_AT = sum(_PARTS)
_REQUEST_BYTES_A_BLOCK = 128
_MATCH_REQUEST_BYTES = 1200  # for the sixteen hashes that matches have for a block of the limit
# Three kinds can each have a call open for every block of the limit, and crashes may repeat a
# call's result. So can matches, whose plans, stamps and details take the rest.
_RESULT_BYTES_A_BLOCK = 4 * 192 + 832
_MIN_RESULT_BYTES = 128 * MAX_KEYS


def _request_bytes(queue_blocks: int) -> int:
    matches = min(queue_blocks, MAX_KEYS) * _MATCH_REQUEST_BYTES  # the largest burst, not all
    return 3 * MAX_RECORD_BYTES + queue_blocks * _REQUEST_BYTES_A_BLOCK + matches


def channel_bytes(queue_blocks: int) -> int:
    result_bytes = _MIN_RESULT_BYTES + queue_blocks * _RESULT_BYTES_A_BLOCK
    return RINGS_AT + _request_bytes(queue_blocks) + result_bytes


class Channel:
    def __init__(
        self, memory: memoryview, request_bell: Bell, result_bell: Bell, queue_blocks: int = 0
    ) -> None:
        """`queue_blocks` is given by the side that sets up `channel_bytes` of zeroed memory."""
        self.request_bell = request_bell
        self.result_bell = result_bell
        parts = []
        for size in _PARTS:
            parts.append(memory[:size])
            memory = memory[size:]
        words, generation, config, readiness, repeats, unpaired = parts
        self.repeats = repeats  # see `writes.py`
        self.unpaired = unpaired  # see `unpaired.py`
        self.words = words[:-_MEETING_BYTES].cast("Q")
        self.meeting = Cell(words[-_MEETING_BYTES:])  # the socket's name, for later keepers
        self.config = Cell(config)
        self.generation = Cell(generation)  # the start of its name, for logs
        self.readiness = Cell(readiness)
        if queue_blocks:
            self.words[REQUEST_BYTES] = _request_bytes(queue_blocks)
        self.requests = Ring(memory[: self.words[REQUEST_BYTES]])
        self.results = Ring(memory[self.words[REQUEST_BYTES] :])
        self._rings = memory

    def touch_pages(self) -> None:
        """Take the page faults now, and not in a submit."""
        self._rings[:: mmap.PAGESIZE].tobytes()

    def note_executor_death(self) -> None:
        self.words[STATE] = DOWN
        self.words[RESTARTS] += 1
