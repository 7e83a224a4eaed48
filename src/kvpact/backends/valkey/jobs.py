"""A batch or a verdict as Valkey commands. Jobs run on a link's thread.

A reader asks the library which write to serve and fetches its slice in the same round trip. Another
write may be published in between, so a slice counts only with the stamp that the library named.
"""

import struct
import time
from binascii import hexlify, unhexlify
from collections.abc import Callable, Sequence
from functools import cache

from kvpact import codes
from kvpact.backends.base import Batch, Step, Task, salts
from kvpact.backends.valkey.keys import block_keys, write_key
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.slices import FIELDS_A_SLICE, Loan, SliceFields
from kvpact.backends.valkey.stream import REDIRECTS, RedirectError, Stream, command
from kvpact.linux import own_network
from kvpact.timing import NODE_SILENCE_S
from kvpact.wire.stamps import first_stamp
from kvpact.wire.store_messages import HELD, Reach, Serial

PATIENCE_S = 0.2  # of a writer, for a rival's verdict
MOVED = codes.NODE_UNHEALTHY  # the block's hash slot is elsewhere, or on its way
ASK_AGAIN = 254  # the call had no time left to relabel the block's hash slot; the next gets further
GIVE_UP = 255  # the library's code for a rival that is not worth waiting for
ANSWER_BYTES = 17  # a code, and a stamp in hex


class LinkJob:
    then: Callable[[], None]  # set by the link
    relabelled = False  # its latest round trip was spent on that

    def send(self, stream: Stream) -> None:
        raise NotImplementedError

    def receive(self, stream: Stream) -> bool:
        """False if the job is to be sent again shortly."""
        raise NotImplementedError


class Check(LinkJob):
    """A round trip that checks the setup, and says when another server last answered there."""

    def __init__(self, replaced_s: float | None = None) -> None:
        self.emptied = False  # the server had missed writes, and has dropped its blocks
        self.sent_s = 0.0
        self._replaced_s = replaced_s

    def send(self, stream: Stream) -> None:
        self.sent_s = time.monotonic()
        ago = b"" if self._replaced_s is None else _ms(self.sent_s - self._replaced_s)
        clocks = b"wall", _ms(time.time()), _monotonic_clock(), _ms(self.sent_s)
        stream.send([_call(b"check", ago, *clocks)])

    def receive(self, stream: Stream) -> bool:
        self.emptied = bool(stream.number(b":"))
        return True


class Open(LinkJob):
    """From now on the server completes no write for the rank's earlier links."""

    def __init__(self, serial: Serial, address_kind: bytes) -> None:
        self._serial, self._address_kind = serial, address_kind

    def send(self, stream: Stream) -> None:
        stream.send([_call(b"open", *_words(self._serial), self._address_kind)])

    def receive(self, stream: Stream) -> bool:
        stream.number(b":")
        return True


class Purge(LinkJob):
    def __init__(self, packed_ids: bytes) -> None:
        self.cluster_nodes = ""  # as CLUSTER NODES gives them, in a cluster
        self._packed_ids = packed_ids

    def send(self, stream: Stream) -> None:
        stream.send([_call(b"purge", hexlify(self._packed_ids))])

    def receive(self, stream: Stream) -> bool:
        self.cluster_nodes = stream.read(stream.number(b"$") + 2)[:-2].decode()
        return True


class WriteSteps(LinkJob):
    """Publishes, aborts, drops or holds some writes."""

    def __init__(self, calls: list[tuple[bytes, list[bytes], list[int]]]) -> None:
        """Each call is a step, the blocks' keys and the writes' stamps. A step is a name, and
        perhaps arguments of its own after spaces."""
        self.codes: list[bytes] = []  # for each call, one a write
        self._calls = calls

    def send(self, stream: Stream) -> None:
        calls = [(step.split(), keys, stamps) for step, keys, stamps in self._calls]
        stream.send([_for_each_block(s[0], keys, stamps, *s[1:]) for s, keys, stamps in calls])

    def receive(self, stream: Stream) -> bool:
        counts = [len(keys) for _, keys, _ in self._calls]
        self.codes = [stream.string(count * ANSWER_BYTES)[:count] for count in counts]
        return True

    def turned_away(self) -> list[tuple[bytes, bytes, int]]:
        """The step, key and stamp of each write whose hash slot is elsewhere."""
        return [
            (step, key, stamp)
            for (step, keys, stamps), answer in zip(self._calls, self.codes, strict=True)
            if MOVED in answer
            for key, stamp, code in zip(keys, stamps, answer, strict=True)
            if code == MOVED
        ]


class BatchJob(LinkJob):
    def __init__(
        self, batch: Batch, slices: SliceFields, queued_for_s: float, serial: Serial
    ) -> None:
        self.batch, self._serial = batch, serial
        self.codes = bytearray(codes.whole(codes.RIVAL_WRITE) * len(batch.positions))
        self.stamps = [0] * len(batch.positions)
        self._task, self._slices = batch.task, slices
        self._open = list(range(len(batch.positions)))  # indexes that have no answer yet
        patience_s = self._patience_s(queued_for_s) * batch.task.patient
        self._patient_until_s = time.monotonic() + patience_s
        self._loan = Loan()

    def abandon(self) -> None:
        """Called on the loop's thread. The job writes to no slot from now on.

        Slices that are being sent may still be read. That is harmless: this rank will not vote for
        their write, so it is never served.
        """
        self._loan.end()

    def _patience_s(self, queued_for_s: float) -> float:
        return PATIENCE_S

    def _asked(self) -> tuple[list[int], list[bytes]]:
        self._asked_s = time.monotonic()
        positions = [self.batch.positions[i] for i in self._open]
        return positions, keys_at(self._task, positions)

    def _read_answer(self, stream: Stream) -> None:
        count = len(self._open)
        answer = stream.string(count * ANSWER_BYTES)
        stamps = struct.unpack(f">{count}Q", unhexlify(answer[count:]))
        for i, code, stamp in zip(self._open, answer[:count], stamps, strict=True):
            self.codes[i], self.stamps[i] = code, stamp

    def _done_waiting(self) -> bool:
        out_of_time = self._asked_s >= self._patient_until_s  # the answer is no older than that
        if GIVE_UP in self.codes:  # but its verdict may be on its way, so this job waits its time
            self.codes = self.codes.replace(codes.whole(GIVE_UP), codes.whole(codes.RIVAL_WRITE))
            if out_of_time:
                self.batch.final = True
        if codes.RIVAL_WRITE not in self.codes or self._task.stopped:
            return True
        self._open = [i for i in self._open if self.codes[i] == codes.RIVAL_WRITE]
        return out_of_time


class _Read(BatchJob):
    def _patience_s(self, queued_for_s: float) -> float:
        """How long to wait for a newer write's verdict, less the time already spent in the queue.

        A verdict passes through a link's thread after `stored` has been reported, so on busy cores
        it can be late. A reader thus waits longer than a writer does, but not so long that the
        server would count as silent.
        """
        return NODE_SILENCE_S - queued_for_s


class LookupJob(_Read):
    def send(self, stream: Stream) -> None:
        stream.send([_for_each_block(b"get", self._asked()[1], [])])

    def receive(self, stream: Stream) -> bool:
        self._read_answer(stream)
        return self._done_waiting()


class ClaimJob(BatchJob):
    def send(self, stream: Stream) -> None:
        positions, keys = self._asked()
        assert self._task.offload
        stamps, generation = own_stamps(self._task, positions), self._task.offload.generation
        stream.send([_for_each_block(b"claim", keys, stamps, generation)])

    def receive(self, stream: Stream) -> bool:
        self._read_answer(stream)
        return self._done_waiting() or codes.STAGED in self.codes  # others may wait for those


class GetJob(_Read):
    """While it waits for a verdict it fetches no slices, or each retry would carry them again."""

    _fetching, _abandoned = True, False

    def send(self, stream: Stream) -> None:
        keys = self._asked()[1]
        # Replies that wait for this link count against the server's memory, and evict its blocks.
        self._abandoned = self._loan.has_ended
        if self._abandoned:
            return
        fetches = map(self._slices.fetch, keys) if self._fetching else ()
        stream.send([_for_each_block(b"get", keys, []), *fetches])

    def receive(self, stream: Stream) -> bool:
        if self._abandoned:
            self.codes[:] = codes.whole(codes.CANCELLED) * len(self.codes)
            return True
        self._read_answer(stream)
        if not self._fetching:
            self._fetching = any(self.codes[i] == codes.HIT for i in self._open)
            return not self._fetching and self._done_waiting()
        self._fetching = False
        positions, slots = [self.batch.positions[i] for i in self._open], self._task.slots
        salted = salts(self._task, positions, [self.stamps[i] for i in self._open])
        for i, position, salt in zip(self._open, positions, salted, strict=True):
            try:
                self._read_slice(stream, i, slots[position], salt)
            except RedirectError:
                self.codes[i] = MOVED
        return self._done_waiting()

    def _read_slice(self, stream: Stream, i: int, slot: int, salt: int) -> None:
        if self.codes[i] != codes.HIT:
            stream.skip_reply()
        else:
            self.codes[i] = self._slices.read(stream, self._loan, slot, self.stamps[i], salt)


class PutJob(BatchJob):
    """The slices are sent once. If the library cannot decide yet, only the question is repeated."""

    _sent = False

    def send(self, stream: Stream) -> None:
        task = self._task
        assert task.offload
        positions, keys = self._asked()
        stamps = own_stamps(task, positions)
        self._sending = not (self._sent or self._loan.has_ended)
        if self._sending:
            self._sent, salted = True, salts(task, positions, stamps)
            for position, key, stamp, salt in zip(positions, keys, stamps, salted, strict=True):
                self._slices.write(stream, write_key(key, stamp), task.slots[position], stamp, salt)
        if self._sent:
            fields = b"%d" % (FIELDS_A_SLICE * task.offload.ranks)
            manner = b"if_absent" if task.if_absent else b"replace"
            details = fields, task.offload.generation, manner, *[b"again"] * self.batch.repeated
            put = _call(b"on_link", *_words(self._serial), b"put", *_writes(keys, stamps), *details)
            stream.send([put])

    def receive(self, stream: Stream) -> bool:
        if not self._sent:
            self.codes[:] = codes.whole(codes.CANCELLED) * len(self.codes)
            return True
        refused = {}
        if self._sending:
            for i in self._open:
                line = stream.line()
                stream.line()  # about its life
                if line.startswith(b"-OOM"):
                    refused[i] = codes.STORE_FULL
                elif line.startswith(REDIRECTS):
                    refused[i] = MOVED
                elif not line.startswith(b":"):
                    raise stream.unexpected(line)
            self._patient_until_s = time.monotonic() + PATIENCE_S * self._task.patient
        self._read_answer(stream)
        for i, code in refused.items():
            self.codes[i] = code
        self.relabelled = ASK_AGAIN in self.codes
        if self.relabelled:
            self.codes = self.codes.replace(codes.whole(ASK_AGAIN), codes.whole(codes.RIVAL_WRITE))
            self._patient_until_s = time.monotonic() + PATIENCE_S
        return self._done_waiting()


class WalkJob(_Read):
    reach: Reach | None = None  # none if the hash slot is elsewhere

    def send(self, stream: Stream) -> None:
        keys = b" ".join(block_keys(self._task.blocks, placed=True))
        patient = time.monotonic() < self._patient_until_s
        stream.send([_call(b"walk", keys, b"wait" if patient else b"go", b"pass")])

    def receive(self, stream: Stream) -> bool:
        numbers = [stream.number(b":") for _ in range(stream.number(b"*"))]
        if len(numbers) > 1:
            count, shared, viral, copy, *forks, copy_pass = numbers
            held = (HELD * count).ljust(len(self.batch.positions), b"\0")
            self.reach = Reach(0, held, forks, shared, viral, bool(copy), copy_pass=copy_pass)
        return bool(numbers)


JOBS: dict[Step, type[BatchJob]] = {
    Step.CLAIM: ClaimJob,
    Step.PUT: PutJob,
    Step.GET: GetJob,
    Step.LOOKUP: LookupJob,
    Step.WALK: WalkJob,
}


def own_stamps(task: Task, positions: Sequence[int]) -> list[int]:
    assert task.offload
    first = first_stamp(task.offload.tag)
    return [first + position for position in positions]


def keys_at(task: Task, positions: Sequence[int]) -> list[bytes]:
    return block_keys([task.blocks[position] for position in positions], task.placed)


def _call(*arguments: bytes) -> bytes:
    return command(b"FCALL", FUNCTION, b"0", *arguments)


def _for_each_block(step: bytes, keys: list[bytes], stamps: list[int], *more: bytes) -> bytes:
    return _call(step, *_writes(keys, stamps), *more)


def _writes(keys: list[bytes], stamps: list[int]) -> tuple[bytes, bytes]:
    return b" ".join(keys), hexlify(struct.pack(f">{len(stamps)}Q", *stamps))


def _ms(seconds: float) -> bytes:
    return b"%d" % (seconds * 1000)


@cache
def _monotonic_clock() -> bytes:
    """A name that only processes with the same one share."""
    return own_network().encode()


def _words(serial: Serial) -> tuple[bytes, bytes]:
    return serial.caller, b"%d" % serial.number
