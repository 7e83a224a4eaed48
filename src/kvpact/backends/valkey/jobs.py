"""A batch or a verdict as Valkey commands. Jobs run on a link's thread.

A reader asks the library which write to serve, and in the same round trip fetches its slice from
the block's key. Only if the write lies under another key does it take a second round trip. A slice
counts only with the stamp that the library named.
"""

import struct
import time
from array import array
from binascii import hexlify, unhexlify
from collections.abc import Callable, Iterator, Mapping, Sequence

from kvpact.backends.base import Notice
from kvpact.backends.positions import pick
from kvpact.backends.task import Batch, Step, Task
from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import FULL, ServerError
from kvpact.backends.valkey.keys import block_keys, write_key
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.slices import Loan, SliceFields
from kvpact.backends.valkey.stream import REDIRECTS, RedirectError, Stream, command
from kvpact.backends.valkey.tags import Demands
from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.protocol import codes
from kvpact.protocol.keeping import with_lead
from kvpact.protocol.messages import HELD, LogPage, Reach, Serial
from kvpact.protocol.revocations import split_entries
from kvpact.protocol.stamps import first_stamp, stamps_from
from kvpact.timing import NODE_SILENCE_S, STILL_S

PATIENCE_S = 0.2  # of a writer, for a rival's verdict
MOVED = codes.NODE_UNHEALTHY  # the block's hash slot is elsewhere, or on its way
ELSEWHERE = 254  # the library's code for a hit that is not under the block's key
GIVE_UP = 255  # and for a rival that is not worth waiting for
FOREIGN = 252  # and for a block of which no write has a tag of the reader's secrets
ANSWER_BYTES = 17  # a code, and a stamp in hex
MAX_DETOURS = 4  # of a reload, after a write that is renamed each time just as it is fetched

NO_TOUCH, TOUCH = (command(b"CLIENT", b"NO-TOUCH", word) for word in (b"ON", b"OFF"))


class LinkJob:
    then: Callable[[], None]  # set by the link
    is_urgent = False  # it overtakes others, so that its answer does not grow old behind slices

    def send(self, stream: Stream) -> None:
        raise NotImplementedError

    def receive(self, stream: Stream) -> bool:
        """False if the job is to be sent again shortly. Like `send`, it may wait only for the
        stream: the loop breaks that when it closes the link, and then waits for the job."""
        raise NotImplementedError


class Check(LinkJob):
    """A round trip that fails unless the server serves keys."""

    def send(self, stream: Stream) -> None:
        stream.send([library_call(b"check")])

    def receive(self, stream: Stream) -> bool:
        stream.number(b":")
        return True


class MarkFork(Check):
    def __init__(self, block: bytes) -> None:
        self._command = library_call(b"mark", *block_keys([block], placed=True))

    def send(self, stream: Stream) -> None:
        stream.send([self._command])


class Open(LinkJob):
    """From now on the server obeys none of the rank's earlier links."""

    log_sum = b""

    def __init__(self, serial: Serial) -> None:
        self._serial = serial

    def send(self, stream: Stream) -> None:
        stream.send([library_call(b"open", *_words(self._serial))])

    def receive(self, stream: Stream) -> bool:
        self.log_sum = unhexlify(stream.string())
        return True


class ReadLog(LinkJob):
    page: LogPage

    def __init__(self, serial: Serial, known_sum: bytes, skip: int) -> None:
        self._command = _on_link(serial, b"read_log", hexlify(known_sum), b"%d" % skip)

    def send(self, stream: Stream) -> None:
        stream.send([self._command])

    def receive(self, stream: Stream) -> bool:
        stream.number(b"*")
        total, words = stream.number(b":"), unhexlify(stream.string())
        self.page = LogPage(0, words[:ID_BYTES], total, words[ID_BYTES:])
        return True


class AskBans(LinkJob):
    """For those that have come since a read began."""

    is_urgent = True
    entries: list[bytes]

    def __init__(self, serial: Serial, age_s: float) -> None:
        # The server counts back from when the question arrives, which may take a while.
        self._serial, self._since_s = serial, time.monotonic() - age_s - STILL_S

    def send(self, stream: Stream) -> None:
        age_ms = b"%d" % ((time.monotonic() - self._since_s) * 1000)
        stream.send([_on_link(self._serial, b"recent_bans", age_ms)])

    def receive(self, stream: Stream) -> bool:
        self.entries = split_entries(unhexlify(stream.string()))
        return True


class Revoke(LinkJob):
    is_saved = False

    def __init__(self, entries: bytes, dial: Callable[[], Server]) -> None:
        self._entries, self.dial = entries, dial

    def send(self, stream: Stream) -> None:
        stream.send([library_call(b"revoke", log.with_sums(split_entries(self._entries)))])

    def receive(self, stream: Stream) -> bool:
        self.has_unsaved = bool(stream.number(b":"))
        return True

    @staticmethod
    def save(jobs: "Sequence[Revoke]") -> None:
        """After their `receive`. It needs another connection, and so may take seconds."""
        try:
            if jobs[-1].has_unsaved:
                with jobs[-1].dial() as server:
                    log.save(server)
            for job in jobs:
                job.is_saved = True
        except ServerError as error:
            if str(error) != FULL:  # a full server goes on serving, with the entries in force
                raise


class WriteSteps(LinkJob):
    """Publishes, aborts, drops or holds some writes."""

    def __init__(
        self,
        calls: Sequence[tuple[bytes, list[bytes], Sequence[int]]],
        demand: Sequence[bytes] = (),
    ) -> None:
        """Each call is a step, the blocks' keys and the writes' tickets. A step is a name, and
        perhaps arguments of its own after spaces."""
        self.codes: list[bytes] = []  # for each call, one a write
        self._calls, self._demand = calls, demand

    def send(self, stream: Stream) -> None:
        for step, keys, tickets in self._calls:
            name, *more = step.split()
            stream.send([library_call(*self._demand, name, *pack_writes(keys, tickets), *more)])

    def receive(self, stream: Stream) -> bool:
        self.codes = [stream.string()[: len(keys)] for _, keys, _ in self._calls]
        return True

    def turned_away(self) -> list[tuple[bytes, bytes, int]]:
        """The step, key and ticket of each write whose hash slot is elsewhere."""
        return [
            (step, key, ticket)
            for (step, keys, tickets), answer in zip(self._calls, self.codes, strict=True)
            if MOVED in answer
            for key, ticket, code in zip(keys, tickets, answer, strict=True)
            if code == MOVED
        ]


class BatchJob(LinkJob):
    _if_foreign: int = codes.ABSENT

    def __init__(
        self,
        batch: Batch,
        slices: Sequence[SliceFields],
        queued_for_s: float,
        serial: Serial,
        demands: Demands,
    ) -> None:
        self.batch, self._serial, self._demands = batch, serial, demands
        self.codes = bytearray(codes.whole(codes.RIVAL_WRITE) * len(batch.positions))
        self.stamps = [0] * len(batch.positions)
        self._task, self._slices = batch.task, slices
        self._open = list(range(len(batch.positions)))  # indexes that have no answer yet
        patience_s = self._patience_s(queued_for_s) * batch.task.progress.patient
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

    def _request(self, *words: bytes) -> bytes:
        return _on_link(self._serial, *self._demands.words, *words)

    def _asked(self) -> tuple[list[int], list[bytes]]:
        self._asked_s = time.monotonic()
        positions = [self.batch.positions[i] for i in self._open]
        return positions, keys_at(self._task, positions)

    def _commands(
        self, positions: list[int], stamps: Sequence[int]
    ) -> "Iterator[list[tuple[SliceFields, bytes, Sequence[int], array[int]]]]":
        """For each block, the fields, id, slots and salts of each command that moves it."""
        task = self._task
        assert task.slices
        ids = task.ids_at(positions)
        salts, width = task.salts(ids, stamps), len(task.slices.slots)
        by_block = zip(*[pick(slots, positions) for slots in task.slices.slots], strict=True)
        parts = [(each, slice(n, n + each.count)) for n, each in enumerate(self._slices)]
        for n, slots in enumerate(by_block):
            own = salts[n * width : (n + 1) * width]
            block = ids[n * ID_BYTES : (n + 1) * ID_BYTES]
            yield [(fields, block, slots[some], own[some]) for fields, some in parts]

    def _read_answer(self, stream: Stream) -> dict[int, bytes]:
        """Returns the key of each ELSEWHERE, by index."""
        count, answer = len(self._open), stream.string()
        if len(answer) < (end := count * ANSWER_BYTES):
            raise ServerError("Valkey gave an answer of the wrong length")
        stamps = struct.unpack(f">{count}Q", unhexlify(answer[count:end]))
        for i, code, stamp in zip(self._open, answer[:count], stamps, strict=True):
            self.codes[i], self.stamps[i] = self._if_foreign if code == FOREIGN else code, stamp
        if len(answer) == end:
            return {}
        indexes = [i for i in self._open if self.codes[i] == ELSEWHERE]
        self.codes = self.codes.replace(codes.whole(ELSEWHERE), codes.whole(codes.HIT))
        return dict(zip(indexes, answer[end:].split(), strict=True))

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


class ReadJob(BatchJob):
    def _patience_s(self, queued_for_s: float) -> float:
        """How long to wait for the verdict on a write, less the time already spent in the queue.

        A verdict passes through a link's thread after `stored` has been reported, so on busy cores
        it can be late. A reader thus waits longer than a writer does, but not so long that the
        server would count as silent.
        """
        return NODE_SILENCE_S - queued_for_s

    def _question(self, positions: list[int], keys: list[bytes]) -> bytes:
        wanted = pick(self._task.wanted, positions) if self._task.wanted else ()
        for_copy = [b"copy"] * (self._task.handle < 0)
        return self._request(b"get", *pack_writes(keys, wanted), *for_copy)


class LookupJob(ReadJob):
    def send(self, stream: Stream) -> None:
        stream.send([self._question(*self._asked())])

    def receive(self, stream: Stream) -> bool:
        self._read_answer(stream)
        return self._done_waiting()


class ExpiryJob(LookupJob):
    """Checks the writes that a call with an `expire_s` has found or made."""

    def _question(self, positions: list[int], keys: list[bytes]) -> bytes:
        terms = self._task.terms
        assert terms and terms.expire_s is not None
        writes = pack_writes(keys, pick(self._task.wanted, positions))
        return self._request(b"ends_within", *writes, b"%d" % (terms.expire_s * 1000))


class ClaimJob(BatchJob):
    def send(self, stream: Stream) -> None:
        positions, keys = self._asked()
        assert self._task.offload
        writes = pack_writes(keys, tickets_at(self._task, positions))
        expires = [b"expires"] * bool(_life_ms(self._task))
        stream.send([self._request(b"claim", *writes, self._task.offload.generation, *expires)])

    def receive(self, stream: Stream) -> bool:
        self._read_answer(stream)
        return self._done_waiting() or codes.STAGED in self.codes  # others may wait for those


class GetJob(ReadJob):
    _abandoned, _detours, _if_foreign = False, 0, codes.CHECKSUM
    _elsewhere: Mapping[int, bytes] = {}  # as the last answer had it

    def send(self, stream: Stream) -> None:
        positions, keys = self._asked()
        # Replies that wait for this link count against the server's memory, and evict its blocks.
        self._abandoned = self._loan.has_ended
        if not self._abandoned:
            sources = map(self._elsewhere.get, self._open, keys) if self._elsewhere else keys
            fetches = [fields.fetch(key) for key in sources for fields in self._slices]
            stream.send([self._question(positions, keys), *fetches])

    def receive(self, stream: Stream) -> bool:
        if self._abandoned:
            self.codes[:] = codes.whole(codes.CANCELLED) * len(self.codes)
            return True
        fetched, self._elsewhere = self._elsewhere, self._read_answer(stream)
        positions = [self.batch.positions[i] for i in self._open]
        blocks = self._commands(positions, [self.stamps[i] for i in self._open])
        is_astray = False
        for i, commands in zip(self._open, blocks, strict=True):
            is_hit = self.codes[i] == codes.HIT
            if is_hit and fetched.get(i) != self._elsewhere.get(i):
                self.codes[i], is_astray = codes.RIVAL_WRITE, True
            for fields, block, slots, salts in commands:
                try:
                    if self.codes[i] == codes.HIT:
                        self.codes[i] = fields.read(
                            stream, self._loan, block, slots, self.stamps[i], salts
                        )
                    else:
                        stream.skip_reply()
                except RedirectError:
                    self.codes[i] = MOVED
            # Its verdict may have renamed it.
            if is_hit and self.codes[i] == codes.ABSENT and i in fetched:
                self.codes[i], is_astray = codes.RIVAL_WRITE, True
        if is_astray and self._detours < MAX_DETOURS and codes.RIVAL_WRITE in self.codes:
            self._detours += 1
            self._open = [i for i in self._open if self.codes[i] == codes.RIVAL_WRITE]
            return False
        return self._done_waiting()


def _life_ms(task: Task) -> bytes:
    expire_s = task.terms.expire_s if task.terms else None
    return b"" if expire_s is None else b"%d" % (with_lead(expire_s) * 1000)


def _tenancy(task: Task) -> list[bytes]:
    """The tenant, if there is one, and the era of a copy."""
    if not ((terms := task.terms) and terms.tenant):
        return []
    return [terms.tenant.hex().encode(), *([] if terms.era is None else [b"%d" % terms.era])]


class PutJob(BatchJob):
    """The slices are sent once. If the library cannot decide yet, only the question is repeated."""

    _sent = False

    def send(self, stream: Stream) -> None:
        task = self._task
        assert task.offload
        positions, keys = self._asked()
        tickets = tickets_at(task, positions)
        stamps = task.own_stamps(positions) if task.wanted else tickets
        self._sending = not (self._sent or self._loan.has_ended)
        if self._sending:
            self._sent, blocks = True, self._commands(positions, stamps)
            writes = zip(map(write_key, keys, tickets), stamps, blocks, strict=True)
            for key, stamp, commands in writes:
                for each, block, slots, salts in commands:
                    each.write(stream, key, block, slots, stamp, salts)
        if self._sent:
            fields = b"%d" % (self._slices[0].fields_a_slice * task.offload.ranks)
            details = task.offload.generation, fields, _hex(stamps if task.wanted else ())
            rest = b"again" * self.batch.repeated, _life_ms(task), *_tenancy(task)
            stream.send([self._request(b"put", *pack_writes(keys, tickets), *details, *rest)])

    def receive(self, stream: Stream) -> bool:
        if not self._sent:
            self.codes[:] = codes.whole(codes.CANCELLED) * len(self.codes)
            return True
        refused = {}
        if self._sending:
            for i in [i for i in self._open for _ in self._slices]:
                line = stream.line()
                stream.line()  # about its life
                if line.startswith(b"-OOM"):
                    refused[i] = codes.STORE_FULL
                elif line.startswith(REDIRECTS):
                    refused[i] = MOVED
                elif not line.startswith(b":"):
                    raise stream.unexpected(line)
            self._patient_until_s = time.monotonic() + PATIENCE_S * self._task.progress.patient
        self._read_answer(stream)
        for i, code in refused.items():
            self.codes[i] = code
        return self._done_waiting()


class WalkJob(ReadJob):
    reach: Reach | None = None  # none if the hash slot is elsewhere

    def send(self, stream: Stream) -> None:
        keys = b" ".join(block_keys(split_ids(self._task.ids), placed=True))
        patient = time.monotonic() < self._patient_until_s
        words = b"walk", keys, b"wait" if patient else b"go"
        if self._is_peek:  # it reads no slice, so a router may lag in a change of the secret
            stream.send([NO_TOUCH, _on_link(self._serial, *words, b"peek"), TOUCH])
        else:
            stream.send([self._request(*words, *[b"timed"] * self._is_timed)])

    def receive(self, stream: Stream) -> bool:
        if not self._is_peek:
            return self._read_reach(stream)
        stream.line()  # if an ACL refuses it, the peek only counts as a use of its keys
        has_ended = self._read_reach(stream)
        stream.line()
        return has_ended

    @property
    def _is_peek(self) -> bool:
        return bool(self._task.terms and self._task.terms.is_peek)

    @property
    def _is_timed(self) -> bool:
        return bool(self._task.terms and self._task.terms.wait_s)

    def _read_reach(self, stream: Stream) -> bool:
        if (length := stream.number(b"*")) == 1:
            stream.skip_reply()
        elif length:
            found = unhexlify(stream.string())
            stamps = array("Q", struct.unpack(f">{len(found) // 8}Q", found))
            lasts_s = stamps.pop() / 1000 if self._is_timed else None
            shared, viral, copy, *numbers = (stream.number(b":") for _ in range(length - 1))
            forks, marks = [n for n in numbers if n > 0], [-n for n in numbers if n < 0]
            held = (HELD * len(stamps)).ljust(len(self.batch.positions), b"\0")
            self.reach = Reach(0, held, forks, shared, viral, bool(copy), stamps=stamps.tobytes())
            self.reach.marks, self.reach.lasts_s = marks, lasts_s
        return length > 0


_JOBS: dict[Step, type[BatchJob]] = {
    Step.CLAIM: ClaimJob,
    Step.PUT: PutJob,
    Step.GET: GetJob,
    Step.LOOKUP: LookupJob,
    Step.WALK: WalkJob,
}


def job_for(batch: Batch) -> type[BatchJob]:
    has_expiry = (terms := batch.task.terms) and terms.expire_s is not None
    return ExpiryJob if has_expiry and batch.step is Step.LOOKUP else _JOBS[batch.step]


def tickets_at(task: Task | Notice, positions: Sequence[int]) -> "array[int]":
    """See rivals.lua."""
    assert task.offload
    return stamps_from(first_stamp(task.offload.tag), positions)


def keys_at(task: Task | Notice, positions: Sequence[int]) -> list[bytes]:
    blocks = [task.ids[at * ID_BYTES : (at + 1) * ID_BYTES] for at in positions]
    return block_keys(blocks, task.placed)


def library_call(*arguments: bytes) -> bytes:
    return command(b"FCALL", FUNCTION, b"0", *arguments)


def _on_link(serial: Serial, *arguments: bytes) -> bytes:
    return library_call(b"on_link", *_words(serial), b"%d" % (time.time() * 1000), *arguments)


def pack_writes(keys: list[bytes], numbers: Sequence[int]) -> tuple[bytes, bytes]:
    return b" ".join(keys), _hex(numbers)


def _hex(numbers: Sequence[int]) -> bytes:
    return hexlify(struct.pack(f">{len(numbers)}Q", *numbers))


def _words(serial: Serial) -> tuple[bytes, bytes]:
    return serial.caller, b"%d" % serial.number
