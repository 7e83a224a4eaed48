"""The client of one of kvpact's store nodes: it sends requests, and acts on the answers."""

from array import array
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress, count
from math import inf

from msgspec import DecodeError, msgpack

from kvpact.backends.base import (
    CLAIM,
    GET,
    OFFER,
    PUT,
    WALK,
    Batch,
    Context,
    Task,
    pick,
    salts,
)
from kvpact.backends.native.addresses import AddressCheck, Occupants
from kvpact.backends.native.answers import answer_fits, reach_fits
from kvpact.keys.chains import PLACES
from kvpact.keys.identity import ID_BYTES
from kvpact.net.links import Attempt, Link, ProtocolError, Refusal
from kvpact.net.transfer import ZERO_COPY_BYTES, Payload
from kvpact.protocol import codes
from kvpact.protocol.messages import (
    ANNOUNCEMENT_ID,
    MAX_BATCH_BLOCKS,
    MAX_HOLD_TAGS,
    MAX_MESSAGE_BYTES,
    PURPOSE,
    TICKETS,
    Abstain,
    Answer,
    Ask,
    AskLog,
    Busy,
    Claim,
    Drop,
    Echo,
    Get,
    Grant,
    Hold,
    Identify,
    Job,
    LogPage,
    Lookup,
    Mark,
    NodeGreeting,
    Ping,
    Prefetch,
    Put,
    Reach,
    Release,
    Request,
    Revoke,
    Settle,
    Shed,
    Unsupported,
    Walk,
    Withdraw,
    Working,
)
from kvpact.protocol.revocations import ENTRY, split_entries
from kvpact.protocol.stamps import first_stamp
from kvpact.sizes import MAX_KEYS
from kvpact.timing import HEARTBEAT_S, OVERDUE_S

PING_ID = 0
FRAME_BYTES = 64 << 20
COPIED_FRAME_BYTES = 1 << 20  # a node's loop copies small slices, while its other clients wait
MAX_FRAME_EXTENTS = 1 << 16
MAX_IGNORED = 64  # they count towards the node's limit on open requests

# A stretch of these is copied in one step, where a range would make an object for each number.
_NUMBERS, _SHORT_NUMBERS = array("Q", range(MAX_KEYS)), array("H", range(MAX_KEYS))
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(
    Answer | Grant | Echo | Shed | Reach | Working | Busy | LogPage | Unsupported
).decode
_decode_greeting = msgpack.Decoder(NodeGreeting).decode


class NativeClient:
    def __init__(
        self,
        node: str,
        introduction: bytes,
        context: Context,
        occupants: Occupants,
        checks: dict[str, AddressCheck] | None = None,
    ) -> None:
        """`introduction` is what it greets the node with. While its link is open, it has an entry
        in `checks`."""
        self.node = node
        self.busy_s = -inf
        self.log_sum = b""
        self._network = context.network
        self._listener = context.listener
        self._introduction, self._occupants, self._checks = introduction, occupants, checks
        self._probing = False  # a probe has no answer yet
        self._pool, size = context.slots, context.slots.slice_bytes
        frame_bytes = COPIED_FRAME_BYTES if size < ZERO_COPY_BYTES else FRAME_BYTES
        fit = min(frame_bytes // size, MAX_FRAME_EXTENTS // len(self._pool.spans), MAX_BATCH_BLOCKS)
        self._most_slices = max(1, fit)  # in a frame
        self._received = self._progress = 0  # bytes, as `progress` last saw and gave them
        self._unprompted = False  # an echo or a `Busy` has come since then
        self._attempts: list[Attempt] = []  # once one has opened, that one alone
        self._link: Link | None = None
        self._identity: Identify | None = None  # the last one sent

        self._ids = count(PING_ID + 1)
        self._batches: dict[int, Batch] = {}  # by request, until they end or are abandoned
        self._requests: dict[Batch, int] = {}  # the reverse
        self._callbacks: dict[int, Callable[[Answer], None]] = {}  # the other requests
        self._log_readers: dict[int, Callable[[LogPage], None]] = {}
        self._sent_slices: dict[int, int] = {}  # by the request that asked for turns
        self._ignored: set[int] = set()  # abandoned gets that the node has yet to answer
        # For each abandoned batch: the id that came next, and its slices to get and to put.
        self._abandoned: deque[tuple[int, int, int]] = deque()
        # When each frame of several slices began: puts by request and start, and answers by None.
        self._frames_s: dict[tuple[int, int] | None, float] = {}
        self._receiving: Batch | None = None  # its slices are on their way into its slots
        self._put_bytes: int | None = None  # as the node has reported, during a slow frame
        self._unasked_bytes = 0  # that the node lets this link have in flight without a turn
        self._put_slices = self._get_slices = 0  # of batches that are open, or still on the link

    @property
    def looking_up(self) -> bool:
        if self._link:
            return False
        return any(attempt.started_s >= self._network.loop.now for attempt in self._attempts[:1])

    @property
    def answer_is_due(self) -> bool:
        return bool(self._callbacks or self._log_readers) or any(
            batch.step is not GET and request_id not in self._sent_slices
            for request_id, batch in self._batches.items()
        )

    @property
    def oldest_turn_s(self) -> float:
        return next(iter(self._frames_s.values()), inf)

    @property
    def has_unsent(self) -> bool:
        link = self._link
        return link is not None and link.progress() - link.received < link.written

    def arrived_bytes(self, writes: bool) -> int | None:
        if writes:
            return self._put_bytes
        return self._link.received if self._link and self._receiving else None

    def progress(self, writes: bool) -> int:
        """Only the node's own word counts, since a paused node's kernel goes on taking bytes."""
        received = self._link.received if self._link else 0
        # What a node sends of its own accord does not show that it hears this rank.
        self._progress += 0 if self._unprompted else received - self._received
        self._received, self._unprompted = received, False
        return self._progress

    def probe(self) -> None:
        attempts, network, self._probing = self._attempts, self._network, True
        if self._link:
            self.tell(Ping(PING_ID))
        elif not attempts or (len(attempts) == 1 and self._seems_lost(attempts[0])):
            opened = partial(self._opened, len(attempts))
            attempts.append(
                network.dial(self.node, PURPOSE, self._introduction, opened, self._failed)
            )

    def _seems_lost(self, attempt: Attempt) -> bool:
        """TCP itself waits a whole second before it repeats a lost first packet. But an attempt
        that has connected waits for a busy node, which a second one would only make busier."""
        connected = attempt.heard_s > attempt.started_s
        return not connected and self._network.loop.now - attempt.started_s > HEARTBEAT_S / 2

    def close(self) -> None:
        attempts, self._attempts, self._link = self._attempts, [], None
        self._batches.clear()
        if self._checks and (check := self._checks.pop(self.node, None)):
            check.close()
        for attempt in attempts:
            attempt.abandon()

    # Requests.

    def takes_offer(self, slices: int) -> bool:
        size_bytes = (self._put_slices + slices) * self._pool.slice_bytes
        return slices <= self._most_slices and size_bytes <= self._unasked_bytes

    def send(self, batch: Batch) -> None:
        task, step, positions, request_id = batch.task, batch.step, batch.positions, next(self._ids)
        self._batches[request_id], self._requests[batch] = batch, request_id
        if task.identity is not self._identity and task.identity:
            self._identity = task.identity
            self.tell(task.identity)
        if step is PUT or step is OFFER:
            return self._send_slices(request_id, batch)
        blocks = task.ids_at(positions)
        if step is GET:
            awaited_bytes = self._get_slices * self._pool.slice_bytes
            self._get_slices += len(positions)
            what = self._job(batch), task.part, blocks, self._most_slices
            how = task.patient, task.counts, awaited_bytes
            self.tell(Get(request_id, *what, *how, _wanted(task, positions)))
        elif step is WALK:
            self.tell(Walk(request_id, blocks, task.successors))
        elif task.offload is None:
            self.tell(Lookup(request_id, blocks, task.patient, _wanted(task, positions)))
        else:
            patience_s = max(task.patient_until_s + OVERDUE_S - self._network.loop.now, 0.0)
            where = task.offload, _packed(positions), blocks
            rest = _ticket(batch), task.earlier, batch.beside_rivals
            self.tell(Claim(request_id, *where, patience_s, *rest))

    def abandon(self, batch: Batch) -> bool:
        """The kernel may still read slices that it was lent. That is harmless: this rank will not
        vote for their write, so the node never serves it."""
        assert self._link
        request_id = self._requests[batch]
        # A node sends a few small slices more cheaply than it is told not to.
        few = self._get_slices * self._pool.slice_bytes < ZERO_COPY_BYTES
        unanswered = not batch.answered and batch is not self._receiving
        if batch.step is GET and few and unanswered and len(self._ignored) < MAX_IGNORED:
            self._ignored.add(request_id)
        elif batch.step is GET or request_id in self._sent_slices:
            self.tell(Withdraw(request_id))
        if batch is self._receiving:
            self._link.discard_slices()
        self._forget(batch, on_link=True)
        return True

    def settle(self, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        assert task.offload

        def answered(answer: Answer) -> None:
            if codes.MOVED in answer.codes:
                self._listener.passed_on(self.node, task, answer.map_version)
            elif answer.codes:
                return
            done()

        request_id = self._expect(answered)
        if verdict[0] == codes.UNDECIDED:
            self.tell(Abstain(request_id, task.offload.tag, *task.abstainer))
        else:
            self.tell(Settle(task.offload.tag, verdict, request_id))

    def mark_fork(self, block: bytes) -> None:
        self.tell(Mark(block))

    def prefetch(self, blocks: bytes) -> None:
        self.tell(Prefetch(blocks))

    def read_log(self, known_sum: bytes, skip: int, done: Callable[[LogPage], None]) -> None:
        self._log_readers[request_id := next(self._ids)] = done
        self.tell(AskLog(request_id, known_sum, skip))

    def revoke(self, entries: bytes, done: Callable[[], None]) -> None:
        def answered(answer: Answer) -> None:
            if codes.STORE_FULL in answer.codes:
                self._listener.failed(self.node, "its log of revocations is full", final=False)
            elif not answer.codes:
                done()

        self.tell(Revoke(self._expect(answered), entries))

    def hold(self, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        tags, held = [task.offload.tag for task in tasks if task.offload], list[bool]()
        now = self._network.loop.now
        still_s = [max(now - task.moved_s, 0.0) for task in tasks]
        long_s = [None if t.troubled else min(now - t.long_transfer_s, 1e12) for t in tasks]

        def answered(asked: int, answer: Answer) -> None:  # in the order of the requests
            if len(answer.codes) != asked:
                raise ProtocolError("an answer that does not match its request")
            held.extend(code == codes.STAGED for code in answer.codes)
            if len(held) == len(tags):
                done(held)

        for start in range(0, len(tags), MAX_HOLD_TAGS):
            some = slice(start, start + MAX_HOLD_TAGS)
            request_id = self._expect(partial(answered, len(tags[some])))
            self.tell(Hold(request_id, tags[some], still_s[some], long_s[some]))

    def _expect(self, callback: Callable[[Answer], None]) -> int:
        request_id = next(self._ids)
        self._callbacks[request_id] = callback
        return request_id

    def tell(self, request: Request) -> None:
        assert self._link
        self._link.send(_encode(request))

    def _job(self, batch: Batch) -> Job:
        task = batch.task
        patience_s = min(max(task.deadline_s - self._network.loop.now, 0.0), 1e12)
        blocks = len(batch.positions)
        width = len(task.codes) / blocks
        size_bytes, ticket = blocks * task.moved_bytes, _ticket(batch)
        return Job(task.job, size_bytes, patience_s, ticket, width, task.flooded, task.epoch)

    def _send_slices(self, request_id: int, batch: Batch) -> None:
        slices = len(batch.positions)
        unasked = batch.step is OFFER or self.takes_offer(slices)
        self._put_slices += slices
        if unasked:
            return self._put(request_id, batch, 0, slices)
        self._sent_slices[request_id] = 0
        self.tell(Ask(request_id, self._job(batch), batch.task.part, slices, self._most_slices))

    def _put(self, request_id: int, batch: Batch, start: int, slices: int) -> None:
        task, positions = batch.task, batch.positions[start : start + slices]
        assert self._link and task.pool and task.offload
        if task.wanted:
            sums = salts(task, positions, pick(task.wanted, positions))
        else:
            sums = salts(task, positions, pick(_NUMBERS, positions), first_stamp(task.offload.tag))
        payload = task.pool.payload(pick(task.slots, positions), sums)
        where = task.offload, task.part, _packed(positions), task.ids_at(positions)
        put = Put(request_id, *where, start, _wanted(task, positions), task.earlier)
        self._link.send(_encode(put), payload)
        if slices > 1:
            self._frames_s[request_id, start] = self._network.loop.now

    def _forget(self, batch: Batch, on_link: bool = False) -> None:
        """Slices that may be `on_link` count until the node has answered a later request.
        Otherwise more and more would go without a turn, and the node would see no queue."""
        request_id = self._requests.pop(batch)
        del self._batches[request_id]
        self._sent_slices.pop(request_id, None)
        gets = len(batch.positions) * (batch.step is GET)
        puts = len(batch.positions) * (batch.step is PUT or batch.step is OFFER)
        if on_link and (gets or puts):
            self._abandoned.append((next(self._ids), gets, puts))
        else:
            self._uncount(gets, puts)

    def _uncount(self, gets: int, puts: int) -> None:
        self._get_slices -= gets
        self._put_slices -= puts

    # What the link reports.

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> Payload | None:
        answer = _decode(message)
        if (self._ignored or self._abandoned) and isinstance(answer, Answer | Shed):
            self._ignored.discard(answer.id)
            while self._abandoned and self._abandoned[0][0] < answer.id:
                self._uncount(*self._abandoned.popleft()[1:])
        if isinstance(answer, Answer):
            self._unasked_bytes = answer.unasked_bytes
            self._frames_s.pop((answer.id, answer.start), None)
            if not sums:
                self._put_bytes = None
            if len(sums) > 1:
                self._frames_s[None] = self._network.loop.now
            return self._on_answer(answer, sums, slice_bytes)
        if isinstance(answer, Echo):
            assert self._link
            self._unprompted = True
            self.tell(Echo())
            self._link.flush()
        elif isinstance(answer, Busy):
            self._unprompted, self.busy_s = True, self._network.loop.now
        elif isinstance(answer, LogPage):
            self._on_log_page(answer)
        elif isinstance(answer, Unsupported):
            raise ProtocolError(answer.reason)  # this release sends only what all nodes must know
        elif isinstance(answer, Working):
            self._put_bytes = answer.received
            if answer.put:
                self._frames_s.pop(answer.put, None)
        elif (batch := self._batches.get(answer.id)) is None:
            pass
        elif isinstance(answer, Grant) and self._grant_fits(batch, answer):
            self._put(answer.id, batch, self._sent_slices[answer.id], answer.slices)
            self._sent_slices[answer.id] += answer.slices
        elif isinstance(answer, Shed) and batch.step in (GET, PUT, OFFER, CLAIM):
            self._forget(batch)
            self._listener.shed(batch, codes.DEADLINE if answer.for_deadline else codes.OVERLOADED)
        elif isinstance(answer, Reach) and reach_fits(batch, answer):
            if not answer.pending:
                self._forget(batch)
            self._listener.reached(batch, answer)
        else:
            raise ProtocolError("an answer that does not match its request")
        return None

    def on_close(self, cause: str) -> None:
        if self._link:  # or else we closed it
            self._failed(Refusal(cause, final=False))

    def _opened(self, index: int, link: Link, greeting: bytes) -> None:
        try:
            said = _decode_greeting(greeting)
        except DecodeError:
            return self._failed(Refusal("protocol error: a greeting that is no node's", False))
        link.handler, link.max_message = self, MAX_MESSAGE_BYTES
        winner = self._attempts.pop(index)
        for attempt in self._attempts:
            attempt.abandon()
        self._attempts, self._link = [winner], link
        self.log_sum = said.log_sum
        if self._checks is not None:
            moved = partial(self._listener.moved, self.node)
            self._checks[self.node] = AddressCheck(self._network, self.node, said.process, moved)
        if self._occupants.is_surprise(self.node, said.volume):
            self._listener.replaced(self.node)
        self._pinged()

    def _pinged(self) -> None:
        if self._probing:
            self._probing = False
            self._listener.answered(self.node)

    def _failed(self, refusal: Refusal) -> None:
        self._listener.failed(self.node, refusal.reason, refusal.final)

    def _on_log_page(self, page: LogPage) -> None:
        if len(page.entries) % ENTRY.size:
            raise ProtocolError("a page with a part of a revocation")
        if page.id == ANNOUNCEMENT_ID:
            self._unprompted = True
            self._listener.revoked(self.node, split_entries(page.entries))
        elif done := self._log_readers.pop(page.id, None):
            done(page)

    def _grant_fits(self, batch: Batch, grant: Grant) -> bool:
        left = len(batch.positions) - self._sent_slices.get(grant.id, len(batch.positions))
        return 0 < grant.slices <= min(left, self._most_slices)

    def _on_answer(self, answer: Answer, sums: "array[int]", slice_bytes: int) -> Payload | None:
        if sums and slice_bytes != self._pool.slice_bytes:
            raise ProtocolError("an answer with the wrong slices")
        if (batch := self._batches.get(answer.id)) is None:
            if answer.id == PING_ID:
                self._pinged()
            elif callback := self._callbacks.pop(answer.id, None):
                callback(answer)
            elif sums:  # for a batch that was abandoned
                payload = self._pool.payload((), sums)
                payload.discard()
                payload.arrived = lambda whole: self._release(answer) if whole else None
                return payload
        elif batch.step is WALK:
            self._forget(batch)
            self._listener.reached(batch, None)
        elif not answer_fits(batch, answer):
            raise ProtocolError("an answer that does not match its request")
        elif batch.step is GET:
            return self._on_slices(batch, answer, sums)
        else:
            batch.final, batch.rival_still_s = answer.final, answer.rival_still_s
            batch.rival_long_s = inf if answer.rival_long_s is None else answer.rival_long_s
            self._finish(batch, answer)
        return None

    def _finish(self, batch: Batch, answer: Answer) -> None:
        batch.map_version = max(batch.map_version, answer.map_version)
        if batch.answered + len(answer.codes) == len(batch.positions):
            self._forget(batch)
        self._listener.finished(batch, answer.codes, array("Q", answer.stamps), answer.start)

    def _release(self, answer: Answer) -> None:
        self._frames_s.pop(None, None)
        if answer.receipt:
            self.tell(Release(answer.receipt))

    # The slices of a reload.

    def _on_slices(self, batch: Batch, answer: Answer, sums: "array[int]") -> Payload | None:
        hits: Sequence[int] = range(len(answer.codes))  # indexes into the answer
        if answer.codes.count(codes.HIT) < len(hits):
            hits = list(compress(hits, map(codes.HIT.__eq__, answer.codes)))
        if len(hits) != len(sums):
            raise ProtocolError("an answer with the wrong slices")
        if not hits:
            self._finish(batch, answer)
            return None
        positions = pick(batch.positions[answer.start : answer.start + len(answer.codes)], hits)
        assert batch.task.pool
        self._receiving = batch
        payload = batch.task.pool.payload(pick(batch.task.slots, positions), sums)
        payload.arrived = partial(self._verify, batch, answer, hits, positions, sums)
        return payload

    def _verify(
        self,
        batch: Batch,
        answer: Answer,
        hits: Sequence[int],
        positions: Sequence[int],
        sums: "array[int]",
        whole: bool,
    ) -> None:
        """With each slice's checksum mixed into it again, a sum is its writer's salt."""
        self._receiving = None
        if not whole:
            return
        self._release(answer)
        if answer.id not in self._batches:
            return
        task, stamps = batch.task, pick(array("Q", answer.stamps), hits)
        if sums != (expected := salts(task, positions, stamps)):
            marked = bytearray(answer.codes)
            for n, index in enumerate(hits):
                if sums[n] != expected[n]:
                    marked[index] = codes.CHECKSUM
                    self.tell(Drop(task.blocks[positions[n]], stamps[n], task.part, expected[n]))
            answer.codes = bytes(marked)
        self._finish(batch, answer)


def _ticket(batch: Batch) -> int:
    """An id begins with its place, whose high bits are the same for all of a run. But a reload
    that is shed breaks no conversation, so each draws anew."""
    lot = batch.task.job if batch.step is GET else batch.task.packed_ids[-ID_BYTES:]
    return int.from_bytes(lot[:4], "little") * TICKETS // PLACES + 1


def _wanted(task: Task, positions: Sequence[int]) -> bytes:
    return array("Q", pick(task.wanted, positions)).tobytes() if task.wanted else b""


def _packed(positions: Sequence[int]) -> bytes:
    return array("H", pick(_SHORT_NUMBERS, positions)).tobytes()
