"""One client's link to a node. `offloads.py` and `reloads.py` serve its requests about blocks."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import TYPE_CHECKING

from msgspec import Struct, msgpack

from kvpact import crashpoints
from kvpact.store.arena import Numbers
from kvpact.store.batches import unpack_ids
from kvpact.store.caller_dates import CallerDates
from kvpact.store.identities import Use
from kvpact.store.offloads import Offloads
from kvpact.store.reloads import Reloads
from kvpact.store.turns import Transfer, Turns
from kvpact.timing import LONGEST_WAIT_S, RECOVERY_S, SWEEP_S, TERM_S, VERDICT_WAIT_S
from kvpact.wire.address import is_loopback
from kvpact.wire.links import Link, ProtocolError
from kvpact.wire.store_messages import (
    FIXED_LIST,
    MAX_OPEN_REQUESTS,
    PLACED_IN_LIST,
    Abstain,
    Answer,
    Ask,
    AskCopies,
    AskIdentities,
    AskMap,
    AskState,
    AskStats,
    Claim,
    Clocks,
    Displaced,
    Drop,
    Echo,
    Get,
    Hold,
    Identify,
    Job,
    ListRequest,
    Lookup,
    Ping,
    Purge,
    Put,
    Release,
    Request,
    Retire,
    Retired,
    Seen,
    Settle,
    Shed,
    Tenure,
    Walk,
    Withdraw,
    date_of,
)
from kvpact.wire.transfer import ZERO_COPY_BYTES, Payload

if TYPE_CHECKING:
    from kvpact.store.node import Node

MAX_WATCHED_ADDRESSES = 16
MAX_WAITERS = 8192  # on a node, which tries them all at every tick; each holds up to 32 KiB
MAX_UNCOUNTED_BYTES = 256 << 10  # copies count as backlog only once they are flushed

_decode = msgpack.Decoder(Request).decode
_encode = msgpack.Encoder().encode

Attempt = Callable[[bool], bool]
"""Answers a request and returns True, unless a rival's write is in the way and it may wait."""


def _is_plain(tenure: Tenure) -> bool:
    return tenure <= FIXED_LIST and tenure != PLACED_IN_LIST


@dataclass(slots=True, eq=False)
class Waiter:
    """A request that waits for the verdict on a rival's write."""

    session: "Session"
    attempt: Attempt
    deadline_s: float


class Session:
    def __init__(self, node: "Node", link: Link, address: str) -> None:
        """`address` is the one that the client dialled, if it has a fixed list."""
        self.node = node
        self.link = link
        self.waiting = 0  # its requests among the node's waiters
        self.asked_s: float | None = None  # when it last sent a request
        self.echo_sent_s = self.echo_back_s = -inf  # when the last to leave, and to return, left
        self.use: Use | None = None
        self.watched: set[str] = set()  # addresses whose new servers it wants to hear of
        self.offloads = Offloads(self)
        self.reloads = Reloads(self)
        self.dates = CallerDates(self)
        self._address = address
        self._uses_plain_keys = False
        self._opened_s = node.clock()
        self._index = node.index
        self._echoes: deque[tuple[float, Callable[[], None]]] = deque()  # that are out, since when
        self._uncounted_bytes = 0
        self._charged_s = -inf
        self._progress = -1
        self._progress_s = 0.0

    def on_frame(self, message: bytes, sums: Numbers, slice_bytes: int) -> Payload | None:
        request, node, index = _decode(message), self.node, self._index
        index.stats.requests += 1
        index.clock_s = node.clock()
        now = self.asked_s = node.loop.now
        if now - self._charged_s > SWEEP_S:  # often enough to tell the idlest client
            self._charged_s = now
            node.clients.note_use(self)
        match request:
            case Put():
                self._check_map(request)
                if node.outdate_rivals and self._is_unguarded(request.tenure):
                    self._outdate_rivals(only_plain_keys=True)
                return self.offloads.put(request, sums, slice_bytes)
            case Release():
                self.reloads.release(request.receipt)
            case Get():
                self._check_map(request)
                self.reloads.get(request)
            case Claim():
                self._check_map(request)
                self.offloads.claim(request)
            case Ask():
                self.offloads.ask(request)
            case Walk():
                self._check_map(request)
                self.reloads.walk(request)
            case Settle():
                index.settle(request.tag, request.codes)
                node.settled = True
                crashpoints.reach("published")
                if request.id:
                    self.answer(Answer(request.id))
            case Abstain():
                node.settled |= index.abstain(request.tag, request.rank, request.ranks)
                node.abstained = True
                self.answer(Answer(request.id))
            case Lookup():
                self._check_map(request)
                self.reloads.lookup(request)
            case Hold():
                self.offloads.hold(request)
            case AskMap():
                if node.followers is None:
                    raise ProtocolError("a node of a fixed list has no map")
                node.followers.ask(self, request.known_map_id, request.trail)
            case AskCopies():
                self.dates.hear(request.unix_s)
                self.send(node.copies(request))
            case Ping():
                self.answer(Answer(request.id))
            case Echo():
                if self._echoes:
                    self.echo_back_s, came_back = self._echoes.popleft()
                    came_back()
            case Clocks():
                self.dates.hear_clocks(request)
            case Withdraw():
                self._withdraw(request.id)
            case Drop():
                self.reloads.drop(request)
            case Purge():
                self.reloads.purge(request)
            case AskState() | Retired() | Seen() | Displaced():
                self._about_the_list(request)
            case _:
                self._about_the_node(request)
        node.keep_talking()
        return None

    def on_close(self, cause: str) -> None:
        self.node.clients.remove(self)
        if self.node.followers:
            self.node.followers.forget(self)
        self.offloads.close()
        self.reloads.close()

    # For its two halves.

    def names(
        self, blocks: list[bytes], tenure: Tenure, to_read: bool = False, to_claim: bool = False
    ) -> list[bytes]:
        """What the index calls each block, or NOT_SERVED."""
        if self.node.fence:
            blocks = self.node.fence.names(blocks, tenure)
        elif self._address and _is_plain(tenure):
            self._uses_plain_keys = True
            blocks = self.node.terms.names(self._address, blocks)
        if not _is_plain(tenure):
            return blocks
        suspected_s = self.node.rewinds.suspected_s  # that may end, so only a claim drops for it
        self._index.drop_displaced(blocks, suspected_s if to_claim else 0.0)
        if suspected_s and to_read:
            return self._index.published.hide_written_before(suspected_s, blocks)
        return blocks

    def held_names(self, blocks: list[bytes], tenure: Tenure) -> list[bytes] | None:
        """The same, whether or not the node may serve them now. None if it cannot tell."""
        if self.node.fence:
            return self.node.fence.held_names(blocks, tenure)
        if _is_plain(tenure) and self._address:
            return self.node.terms.names(self._address, blocks, to_drop=True)
        return blocks

    def attempt(self, attempt: Attempt) -> None:
        """Now, and if need be again after each verdict, for a short while. If too many wait
        already, it is answered as if that while were over: waiting is no fault of a client's."""
        if not attempt(self.waiting < MAX_OPEN_REQUESTS and len(self.node.waiters) < MAX_WAITERS):
            self.waiting += 1
            deadline_s = self.node.loop.now + VERDICT_WAIT_S
            self.node.waiters.append(Waiter(self, attempt, deadline_s))

    def line_up(self, turns: Turns, request_id: int, transfer: Transfer, job: Job) -> None:
        if turns.add(transfer, job, self.node.loop.now):
            self.node.clients.charge(self)
        else:
            self.shed(request_id, job.patience_s < min(turns.wait_s, LONGEST_WAIT_S))

    def shed(self, request_id: int, for_deadline: bool = False) -> None:
        self._withdraw(request_id)
        self.send(Shed(request_id, for_deadline))

    def time_round_trip(self, turns: Turns) -> None:
        loop = self.node.loop
        if not self._echoes:
            sent_s = loop.now
            self.echo(lambda: turns.echoed(loop.now - sent_s, loop.now))

    def echo(self, came_back: Callable[[], None], wants_clocks: bool = False) -> None:
        self.echo_sent_s = self.node.loop.now
        self._echoes.append((self.node.loop.now, came_back))
        self.send(Echo(wants_clocks))
        self.link.flush()  # or it would share a packet with slices, and wait for them

    @property
    def unechoed_s(self) -> float:
        """For how long its oldest echo has been out."""
        return self.node.loop.now - self._echoes[0][0] if self._echoes else 0.0

    def answer(self, answer: Answer, payload: Payload | None = None) -> None:
        answer.unasked_bytes = self.node.inbound.unasked_bytes
        self.send(answer, payload)

    def send(self, message: Struct, payload: Payload | None = None) -> None:
        self.link.send(_encode(message), payload)
        if payload is None and not self.link.queued_bytes:
            return  # its backlog has not grown
        if payload and payload.slice_bytes < ZERO_COPY_BYTES:
            self._uncounted_bytes += payload.slice_bytes * len(payload.sums)
            if self._uncounted_bytes > MAX_UNCOUNTED_BYTES:
                self._uncounted_bytes = 0
                self.link.flush()
        self.node.clients.charge(self)

    # For the node.

    def backlog_bytes(self) -> int:
        """About how much memory its unfinished requests hold, apart from the arena."""
        return self.link.queued_bytes + self.reloads.cost_bytes

    def check_progress(self, now: float) -> None:
        """A client that stops half-way must not keep space, or a place in a queue, for ever."""
        link = self.link
        owes = link.busy or self.reloads.owes_receipts or self.offloads.owes_slices
        progress = link.progress() if owes else -1
        if progress < 0 or progress != self._progress:
            self._progress, self._progress_s = progress, now
        elif now - self._progress_s > RECOVERY_S:
            link.close("stalled")
        if self.reloads.keeps_an_answer(progress, now):
            link.close("keeps an answer without reading it")

    def check_address(self) -> None:
        """A link outlives a move of its address, so the client must be made to dial again. If that
        leads here once more, as a cached name may, it matters only to plain keys."""
        node, moved_s = self.node, self.node.terms.elsewhere_s(self._address)
        is_stuck = self._uses_plain_keys and node.clock() > self._opened_s + TERM_S
        if moved_s < inf and (self._opened_s < moved_s or is_stuck):
            self.link.close("its address leads to another node")

    def _withdraw(self, request_id: int) -> None:
        self.offloads.withdraw(request_id)
        self.reloads.withdraw(request_id)

    def _outdate_rivals(self, only_plain_keys: bool) -> None:
        if self.node.outdate_rivals:
            self.node.outdate_rivals(is_loopback(self.link.reached), only_plain_keys)

    def _is_unguarded(self, tenure: Tenure) -> bool:
        return _is_plain(tenure) and (not self._address or self.node.terms.is_own(self._address))

    def _check_map(self, request: Put | Claim | Get | Lookup | Walk) -> None:
        # A node restarted without its `--join` holds no lease, so it must not serve that store.
        is_dated = request.tenure < PLACED_IN_LIST
        has_list = (
            bool(self._address) if is_dated else request.tenure in (FIXED_LIST, PLACED_IN_LIST)
        )
        if has_list != (self.node.fence is None):
            raise ProtocolError("one side uses a map in etcd, and the other a fixed list")
        if is_dated:
            self.dates.hear(date_of(request.tenure))
        if self.use:
            self.use.used_s = self._index.clock_s

    def _about_the_list(self, request: ListRequest) -> None:
        if (node := self.node).fence:
            raise ProtocolError("one side uses a map in etcd, and the other a fixed list")
        match request:
            case AskState():
                if request.clocks:
                    self.dates.hear_clocks(request.clocks)
                self.dates.hear(request.unix_s)
                self.answer(Answer(request.id, state=node.state(request)))
            case Retired():
                node.retire(unpack_ids(request.generations))
            case Seen():
                if len(self.watched) < MAX_WATCHED_ADDRESSES:
                    self.watched.add(request.address)
                request.clock_s = min(request.clock_s, self._index.clock_s)
                self.send(node.seen(request))
            case Displaced():
                node.displaced(request.clock_s)
                self.answer(Answer(request.id))

    def _about_the_node(self, request: Identify | Retire | AskStats | AskIdentities) -> None:
        node, index = self.node, self._index
        match request:
            case Identify():
                self.use = node.uses.named(request)
            case Retire():
                self._outdate_rivals(only_plain_keys=False)
                if not node.retire([request.generation]):
                    raise ProtocolError("a generation that cannot be retired")
                self.answer(Answer(request.id))
            case AskStats():
                self.send(node.stats())
            case AskIdentities():
                uses = [session.use for session in node.clients if session.use]
                self.send(node.uses.report(request, index.published.holdings, uses, index.clock_s))
