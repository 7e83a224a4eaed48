"""One link to one of kvpact's store nodes: its requests, and the checks on their answers."""

from array import array
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress, count
from typing import Protocol

from msgspec import DecodeError, msgpack

from kvpact import codes
from kvpact.backends.base import (
    CLAIM,
    GET,
    LOOKUP,
    MAX_CLAIM_ATTEMPTS,
    OFFER,
    PUT,
    WALK,
    Batch,
    Context,
    Task,
    pick,
    salts,
)
from kvpact.sizes import MAX_KEYS
from kvpact.wire.links import Attempt, Link, ProtocolError, Refusal
from kvpact.wire.store_messages import (
    MAX_HOLD_TAGS,
    MAX_MESSAGE_BYTES,
    PURPOSE,
    Answer,
    Claim,
    Deferred,
    Displaced,
    Drop,
    Get,
    Hold,
    Identify,
    NodeGreeting,
    Ping,
    Put,
    Reach,
    Release,
    Request,
    Seen,
    Settle,
    Sightings,
    Walk,
    Working,
    first_stamp,
    lateness_s,
)
from kvpact.wire.transfer import DISCARD, ZERO_COPY_BYTES, Payload, is_lent

PING_ID = 0
SEEN_ID = 1  # the answer names the address, and one that comes unasked has the id 0
SECOND_DIAL_S = 0.1  # TCP itself waits a whole second before it repeats a lost first packet

# A stretch of these is copied in one step, where a range would make an object for each number.
_NUMBERS, _SHORT_NUMBERS = array("Q", range(MAX_KEYS)), array("H", range(MAX_KEYS))
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Answer | Reach | Deferred | Working | Sightings).decode
_decode_greeting = msgpack.Decoder(NodeGreeting).decode


class Owner(Protocol):
    def link_opened(self, link: "NodeLink") -> None: ...

    def link_pinged(self, link: "NodeLink") -> None: ...

    def link_failed(self, link: "NodeLink", refusal: Refusal) -> None: ...

    def link_sighted(self, link: "NodeLink", sightings: Sightings) -> None: ...


class NodeLink:
    def __init__(self, node: str, context: Context, owner: Owner) -> None:
        self.node = node
        self._network = context.network
        self._listener = context.listener
        self._slice_bytes = context.slots.slice_bytes
        self._owner = owner
        self.dialled_s = 0.0  # on the network's clock, which runs through pauses
        self._opened_s = 0.0  # likewise
        self._ids = count(PING_ID + 1)

        # `close` clears all of these.
        self.greeting: NodeGreeting | None = None  # while it is open
        self._reports: list[tuple[str, bytes, float]] = []  # for `report_server`, until it is
        self._attempts: list[Attempt] = []  # once one has opened, that one alone
        self._link: Link | None = None
        self._identity: Identify | None = None  # the last one sent
        self._batches: dict[int, Batch] = {}  # by request, until `finished`
        self._callbacks: dict[int, Callable[[Answer], None]] = {}  # the other requests
        self._put_ends: dict[int, int] = {}  # where each unanswered put ends in the stream
        self._abandoned: set[Batch] = set()  # reloads whose slices are to be thrown away
        self._receiving: Batch | None = None  # its slices are on their way into its slots
        self._taken_bytes = 0  # that the node says it has read

    @property
    def dialled(self) -> bool:
        """Whether it is open or opening."""
        return bool(self._attempts)

    @property
    def looking_up(self) -> bool:
        """Whether it waits for the system's resolver, which says nothing about the node."""
        now = self._network.loop.now
        return not self._link and any(attempt.started_s >= now for attempt in self._attempts[:1])

    def probe(self, greeting: bytes) -> None:
        attempts, network = self._attempts, self._network
        if self._link:
            self._tell(Ping(PING_ID))
        elif not attempts or (
            len(attempts) == 1 and network.loop.now - attempts[0].started_s > SECOND_DIAL_S
        ):
            self.dialled_s = self.dialled_s if attempts else network.clock()
            opened = partial(self._opened, len(attempts))
            attempts.append(network.dial(self.node, PURPOSE, greeting, opened, self._failed))

    def close(self) -> list[Batch]:
        """Returns the batches that are lost. It can be probed again."""
        attempts, lost = self._attempts, list(self._batches.values())
        self._attempts, self._link, self._identity, self._receiving = [], None, None, None
        self._batches, self._callbacks, self._put_ends = {}, {}, {}
        self._abandoned, self.greeting, self._reports = set(), None, []
        self._taken_bytes = 0
        for attempt in attempts:
            attempt.abandon()
        return lost

    def progress(self) -> int:
        """Only the node's own word counts, since a paused node's kernel goes on taking bytes."""
        assert self._link
        return self._link.received + self._taken_bytes

    def abandon(self, batch: Batch) -> bool:
        if batch.step is PUT or batch.step is OFFER:
            return not is_lent(self._slice_bytes, len(batch.positions))
        if batch is self._receiving:
            return False
        if batch.step is GET:
            self._abandoned.add(batch)
        return True

    # Requests.

    def send(self, batch: Batch) -> None:
        task, step, positions, request_id = batch.task, batch.step, batch.positions, next(self._ids)
        self._batches[request_id] = batch
        if task.identity is not self._identity and task.identity:
            self._identity = task.identity
            self._tell(task.identity)
        blocks, version = task.ids_at(positions), task.map_version
        if step is GET:
            self._tell(Get(request_id, version, task.part, blocks, task.patient, task.counts))
        elif step is WALK:
            self._tell(Walk(request_id, version, blocks))
        elif task.offload is None:
            self._tell(Get(request_id, version, None, blocks, task.patient))
        elif step is CLAIM:
            self._tell(Claim(request_id, version, task.offload, _packed(positions), blocks))
        else:
            assert self._link and task.pool
            sums = salts(task, positions, pick(_NUMBERS, positions), first_stamp(task.offload.tag))
            payload = task.pool.payload(pick(task.slots, positions), sums)
            where = task.offload, task.part, _packed(positions), blocks
            self._link.send(_encode(Put(request_id, version, *where, step is OFFER)), payload)
            self._put_ends[request_id] = self._link.written

    def settle(self, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        assert task.offload
        self._tell(Settle(task.offload.tag, verdict, self._expect(lambda _: done())))

    def hold(self, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        tags, held = [task.offload.tag for task in tasks if task.offload], list[bool]()

        def answered(asked: int, answer: Answer) -> None:  # in the order of the requests
            if len(answer.codes) != asked:
                raise ProtocolError("an answer that does not match its request")
            held.extend(code == codes.STAGED for code in answer.codes)
            if len(held) == len(tags):
                done(held)

        for start in range(0, len(tags), MAX_HOLD_TAGS):
            some = tags[start : start + MAX_HOLD_TAGS]
            self._tell(Hold(self._expect(partial(answered, len(some))), some))

    def confirm(self, done: Callable[[], None]) -> None:
        self._tell(Ping(self._expect(lambda _: done())))

    def report_server(self, address: str, server: bytes, met_s: float) -> None:
        """Tell this node who answered at its neighbour's address."""
        if self._link:
            self._tell(Seen(SEEN_ID, address, server, self._network.clock() - met_s, self._age_s))
        else:
            self._reports.append((address, server, met_s))

    def displace(self, age_s: float) -> None:
        """The node acts on this before any later request of this link."""
        self._tell(Displaced(self._expect(lambda _: None), age_s, self._age_s))

    @property
    def _age_s(self) -> float:
        return self._network.clock() - self.dialled_s

    def _expect(self, callback: Callable[[Answer], None]) -> int:
        request_id = next(self._ids)
        self._callbacks[request_id] = callback
        return request_id

    def _tell(self, request: Request) -> None:
        assert self._link
        self._link.send(_encode(request))

    # What the link reports.

    def on_frame(self, message: memoryview, sums: "array[int]", slice_bytes: int) -> Payload | None:
        answer = _decode(message)
        if isinstance(answer, Working):
            self._taken_bytes = max(self._taken_bytes, answer.received)
            return None
        if isinstance(answer, Sightings):
            late_s = lateness_s(answer.link_age_s, self._network.clock() - self._opened_s)
            answer.servers = [(server, age_s + late_s) for server, age_s in answer.servers]
            self._owner.link_sighted(self, answer)
            return None
        batch = self._batches.get(answer.id)
        if batch and isinstance(answer, Answer) and _fits(batch, answer):
            if batch.step is GET:
                return self._on_slices(batch, answer, sums, slice_bytes)
            self._taken_bytes = max(self._taken_bytes, self._put_ends.pop(answer.id, 0))
            if answer.final:
                batch.attempts = MAX_CLAIM_ATTEMPTS
            self._finish(answer)
        elif batch and isinstance(answer, Reach) and _reach_fits(batch, answer):
            self._listener.reached(self._batches.pop(answer.id), answer)
        elif batch and isinstance(answer, Deferred):
            batch.deferred = True
        elif answer.id == PING_ID:
            self._owner.link_pinged(self)
        elif isinstance(answer, Answer) and (callback := self._callbacks.pop(answer.id, None)):
            callback(answer)
        else:
            raise ProtocolError("an answer that does not match its request")
        return None

    def on_close(self, cause: str) -> None:
        if self._link:  # or else we closed it
            self._failed(Refusal(cause, final=False))

    def _opened(self, index: int, link: Link, greeting: bytes) -> None:
        try:
            self.greeting = _decode_greeting(greeting)
        except DecodeError:
            return self._failed(Refusal("protocol error: a greeting that is no node's", False))
        link.handler, link.max_message = self, MAX_MESSAGE_BYTES
        winner = self._attempts.pop(index)
        for attempt in self._attempts:
            attempt.abandon()
        self._attempts, self._link = [winner], link
        self._opened_s = self._network.clock()
        while self._reports:
            self.report_server(*self._reports.pop(0))
        self._owner.link_opened(self)

    def _failed(self, refusal: Refusal) -> None:
        self._owner.link_failed(self, refusal)

    def _finish(self, answer: Answer) -> None:
        self._listener.finished(
            self._batches.pop(answer.id), answer.codes, array("Q", answer.stamps)
        )

    # The slices of a reload.

    def _on_slices(
        self, batch: Batch, answer: Answer, sums: "array[int]", slice_bytes: int
    ) -> Payload | None:
        wanted = batch not in self._abandoned
        self._abandoned.discard(batch)
        hits: Sequence[int] = range(len(answer.codes))  # indexes into the batch
        if answer.codes.count(codes.HIT) < len(hits):
            hits = list(compress(hits, map(codes.HIT.__eq__, answer.codes)))
        if len(hits) != len(sums) or (hits and slice_bytes != self._slice_bytes):
            raise ProtocolError("an answer with the wrong slices")
        if not hits:
            self._finish(answer)
            return None
        pool, positions = batch.task.pool, pick(batch.positions, hits)
        assert pool
        if not wanted:
            nowhere = [(DISCARD, slice_bytes * len(hits))]
            return Payload(pool.region, nowhere, slice_bytes, sums, 0, partial(self._end, answer))
        self._receiving = batch
        payload = pool.payload(pick(batch.task.slots, positions), sums)
        payload.arrived = partial(self._verify, batch.task, answer, hits, positions, sums)
        return payload

    def _verify(
        self,
        task: Task,
        answer: Answer,
        hits: Sequence[int],
        positions: Sequence[int],
        sums: "array[int]",
        whole: bool,
    ) -> None:
        """With each slice's checksum mixed into it again, a sum is its writer's salt."""
        stamps = pick(array("Q", answer.stamps), hits)
        if whole and sums != (expected := salts(task, positions, stamps)):
            marked = bytearray(answer.codes)
            for n, index in enumerate(hits):
                if sums[n] != expected[n]:
                    marked[index] = codes.CHECKSUM
                    self._tell(Drop(task.blocks[positions[n]], stamps[n]))
            answer.codes = bytes(marked)
        self._end(answer, whole)

    def _end(self, answer: Answer, whole: bool) -> None:
        if whole:
            self._receiving = None
            if self._slice_bytes >= ZERO_COPY_BYTES:
                self._tell(Release(answer.id))
            self._finish(answer)


_NEGATIVE = bytes(range(codes.ABSENT, codes.UNDECIDED))
_ALLOWED = {
    CLAIM: _NEGATIVE + bytes((codes.STAGED, codes.HIT)),
    PUT: _NEGATIVE + bytes((codes.STAGED, codes.STORED, codes.HIT)),
    OFFER: _NEGATIVE + bytes((codes.STAGED, codes.STORED, codes.HIT)),
    GET: _NEGATIVE + bytes((codes.HIT,)),
    LOOKUP: _NEGATIVE + bytes((codes.HIT,)),
    WALK: b"",
}


def _packed(positions: Sequence[int]) -> bytes:
    return array("H", pick(_SHORT_NUMBERS, positions)).tobytes()


def _fits(batch: Batch, answer: Answer) -> bool:
    return (
        len(answer.codes) == len(batch.positions)
        and len(answer.stamps) == (0 if batch.step is PUT else 8 * len(batch.positions))
        and not answer.codes.strip(_ALLOWED[batch.step])
    )


def _reach_fits(batch: Batch, reach: Reach) -> bool:
    counts = (*reach.forks, reach.shared, reach.viral, reach.held)
    return (
        batch.step is WALK
        and min(counts) >= 0
        and max(counts) <= reach.held <= len(batch.positions)
    )
