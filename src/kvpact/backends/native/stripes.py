"""Further connections to a node, for large batches of slices.

One connection moves only as much as one core copies, and a question waits for all slices that are
ahead of it. So a large batch leaves the first link to small requests, and is divided among
*stripes*. They open on demand, and close when idle. Work whose stripe does not open uses the first
link after all.

The node's other links do not vouch for a connection. So while there are several, each must answer,
and move its slices, by itself.
"""

from collections.abc import Callable, Container
from math import inf

from kvpact.backends.base import Context, Receiver
from kvpact.backends.native.division import Division
from kvpact.backends.native.link import NodeLink
from kvpact.backends.native.requests import size_bytes
from kvpact.backends.task import OFFER, Batch
from kvpact.health.pace import ONE_SILENT, TRICKLE, Pace
from kvpact.net.links import Refusal
from kvpact.protocol.messages import NodeGreeting
from kvpact.timing import IDLE_STRIPE_S, NODE_SILENCE_S, OVERDUE_S, PEERS_WORD_S, RAMP_S

MAX_STRIPES = 8
STRIPE_BYTES = 16 << 20  # of work for one stripe, before another is used: about 5 ms
# A turn is at least one block. A longer one than this holds a slow link up too long.
LONGEST_BLOCK_BYTES = 2 << 20
# The most that goes on the first link: of one block, and of a batch.
SMALL_BLOCK_BYTES, SMALL_BATCH_BYTES = 64 << 10, 1 << 20
SILENCE_S = NODE_SILENCE_S + PEERS_WORD_S  # of one link, while the node speaks on others


def is_large(batch: Batch) -> bool:
    size = size_bytes(batch)
    return size > SMALL_BATCH_BYTES or size > SMALL_BLOCK_BYTES * len(batch.positions)


class _Stripe(NodeLink):
    def __init__(
        self,
        node: str,
        introduction: Callable[[], bytes],
        context: Context,
        process: bytes,
        lost: "Callable[[_Stripe], None]",
    ) -> None:
        super().__init__(node, introduction, context)
        self.waiting: dict[Batch, Receiver] = {}  # until it is open
        self.is_open = False
        self.used_s = context.network.loop.now
        self._process, self._lost, self._slow_frames = process, lost, context.slow_frames
        self._paces: dict[bool, tuple[int, Pace]] = {}  # with the count of answers before the frame

    @property
    def load_bytes(self) -> int:
        return self.put_bytes + self.get_bytes + sum(map(size_bytes, self.waiting))

    def add(self, batch: Batch, receiver: Receiver) -> None:
        if self.is_open:
            self.used_s = self._network.loop.now
            self.request(batch, receiver)
        else:
            self.waiting[batch] = receiver

    def is_spent(self, now: float) -> bool:
        """Whether an idle stripe should be closed. If its last receipt has gone into a cut, TCP
        retries that ever more slowly, and later work would wait."""
        idle_s = now - self.used_s
        return idle_s > IDLE_STRIPE_S or (OVERDUE_S < idle_s < SILENCE_S and self.has_unsent)

    def trickles(self, writes: bool) -> bool:
        if (count := self.arrived_bytes(writes)) is None:
            return False
        now, known = self._network.loop.now, self._paces.get(writes)
        if known is None or known[0] != self._answers[writes]:
            known = self._answers[writes], Pace(self._slow_frames, count, now)
            self._paces[writes] = known
        return known[1].trickles(count, now)

    def _greeted(self, greeting: NodeGreeting) -> None:
        if greeting.process != self._process:  # claims and slices must reach the same node
            return self._lost(self)
        waiting, self.waiting, self.is_open = self.waiting, {}, True
        for batch, receiver in waiting.items():
            self.add(batch, receiver)

    def _failed(self, refusal: Refusal) -> None:
        if self.requests:
            self._listener.failed(self.node, refusal.reason, refusal.final)
        else:
            self._lost(self)


class Stripes:
    def __init__(
        self, first: NodeLink, introduction: Callable[[], bytes], context: Context, process: bytes
    ) -> None:
        """`process` is the one at the other end of the `first` link."""
        self.links: list[_Stripe] = []
        self._first, self._context, self._loop = first, context, context.network.loop
        self._introduction, self._process = introduction, process
        self._divisions: dict[Batch, Division] = {}
        self._dial_s = -inf  # no stripe is opened before this

    @property
    def are_busy(self) -> bool:
        return any(stripe.load_bytes for stripe in self.links)

    def takes_offer(self, batch: Batch) -> bool:
        """An offer is never divided, since a node may take one part and turn the next away.

        And it is only for an offload's last node. The next claim would wait for all its slices, so
        the nodes would get theirs one after another, each at the speed of one connection."""
        is_last = all(node <= batch.node for node in batch.task.nodes)
        stripe = self._least_loaded() if is_last and _count_of_parts(batch) == 1 else None
        return stripe is not None and stripe.takes_unasked(batch)

    def send(self, batch: Batch) -> None:
        listener = self._context.listener
        if batch.step is OFFER or (count := _count_of_parts(batch)) == 1:
            self._place(batch, listener, [])
            return
        division = self._divisions[batch] = Division(batch, count, listener, self.withdraw)
        taken: list[_Stripe] = []
        for part in division.parts:
            self._place(part, division, taken)

    def withdraw(self, batch: Batch) -> None:
        """From whichever link it is on, the first included."""
        division = self._divisions.pop(batch, None)
        for part in division.parts if division else (batch,):
            if part.answered < len(part.positions):
                for stripe in self.links:
                    stripe.waiting.pop(part, None)
                for link in (self._first, *self.links):
                    if part in link.requests:
                        link.withdraw(part)

    def tick(self) -> str:
        """Returns why the node is to be given up, if so."""
        now, is_busy = self._loop.now, False
        for stripe in self.links[:]:
            if not stripe.is_open:
                if now - stripe.used_s > OVERDUE_S:
                    self._lost(stripe)
                else:
                    stripe.dial()
            elif stripe.load_bytes:
                stripe.used_s, is_busy = now, True
                if stripe.silent_s() > SILENCE_S:
                    return ONE_SILENT
                if stripe.trickles(False) or stripe.trickles(True):
                    return TRICKLE
            elif stripe.is_spent(now):
                self._lost(stripe)
        if is_busy and self._first.silent_s() > SILENCE_S:
            return ONE_SILENT
        return ""

    def close(self) -> None:
        self._divisions.clear()
        while self.links:
            self.links.pop().close()

    def _least_loaded(self, taken: Container[_Stripe] = ()) -> _Stripe | None:
        """The earlier ones are preferred, so that the later ones become idle."""
        best, least_bytes = None, inf
        for stripe in self.links:
            if stripe not in taken and (load_bytes := stripe.load_bytes) < least_bytes:
                best, least_bytes = stripe, load_bytes
                if load_bytes < SMALL_BATCH_BYTES:
                    break
        return best

    def _place(self, batch: Batch, receiver: Receiver, taken: list[_Stripe]) -> None:
        stripe = self._least_loaded(taken)
        may_dial = len(self.links) < min(self._context.ranks, MAX_STRIPES)
        is_needed = stripe is None or stripe.load_bytes >= SMALL_BATCH_BYTES
        if is_needed and may_dial and self._loop.now >= self._dial_s:
            node = self._first.node
            stripe = _Stripe(node, self._introduction, self._context, self._process, self._lost)
            self.links.append(stripe)
            stripe.dial()
        if stripe is None:
            return self._first.request(batch, receiver)
        taken.append(stripe)
        stripe.add(batch, receiver)

    def _lost(self, stripe: _Stripe) -> None:
        """It has no request open."""
        self.links.remove(stripe)
        stripe.close()
        if not stripe.is_open:
            self._dial_s = self._loop.now + RAMP_S
        for batch, receiver in stripe.waiting.items():
            self._first.request(batch, receiver)


def _count_of_parts(batch: Batch) -> int:
    """A power of two, unless there are fewer ranks, so that the usual replica divides evenly."""
    assert batch.task.slices
    part = batch.task.slices.pools.part
    by_block, by_batch = (
        (part.size - 1) // LONGEST_BLOCK_BYTES,
        (size_bytes(batch) - 1) // STRIPE_BYTES,
    )
    return min(1 << max(by_block, by_batch).bit_length(), len(part.ranks), MAX_STRIPES)
