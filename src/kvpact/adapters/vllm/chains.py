"""What the scheduler knows of each request's chain, and the matches that tell it.

A block is named by the weights' fingerprint and vLLM's own chained hash, which covers the tokens,
the cache salt, the adapter's name and path, and the multimodal inputs.
"""

import logging
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from vllm.v1.request import Request

from kvpact import ChainEnd
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.terms import EngineTerms, RareWarning
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import EndCheck, Generation, Outcome
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.orders import Order, Orders
from kvpact.adapters.vllm.pace import Pace
from kvpact.adapters.vllm.weights import Weights
from kvpact.keys.identity import digest
from kvpact.sizes import MAX_KEYS

_OTHER_BLOCKS = (
    "kvpact: request %.100r is computed again, because the server that did its prefill has other "
    "settings or weights, or was sent another prompt or tenant. See `kvpact status --identities`"
)


@dataclass(eq=False, slots=True)
class Chain:
    """A request's blocks, until it is preempted, or gets other weights or another generation."""

    request: Request
    order: Order
    weights_version: int
    generation: Generation
    preemptions: int
    arrived_at: float  # its blocks are as old as that, whenever they are offloaded
    spans_switch: bool = False  # the request began to run in another generation
    admitted: bool = False  # vLLM has given it blocks, so it is too late for a reload
    local: int = 0  # leading blocks that vLLM has
    to_match: int = 0  # leading blocks to ask the store about; 0 until the asking begins
    matching: bool = False  # a match is open, or waits for room
    matching_since: float = 0.0
    wait_until: float = 0.0  # for another server to store the first `to_match` blocks
    waiting_match: int = 0  # the id of the open match, if it waits for that server
    keys: list[bytes] = field(default_factory=list)  # of the leading blocks; exact for the hits
    end: ChainEnd | None = None  # of `keys`; it places the blocks that follow
    hits: int = 0  # leading blocks that the store had
    miss_cause: str | None = None  # why it gave no more
    is_skipped: bool = False  # some of its hits are not worth reloading
    filled: int = 0  # leading blocks that vLLM has filled, or fills in a planned step
    offloaded: int = 0  # leading blocks that need no offload any more
    fillers: list[int] = field(default_factory=list)  # positions that need their spare key filled
    given_up: bool = False  # nothing more is offloaded


def spare_of(block_hash: bytes) -> bytes:
    """A plain key, for a block whose placed key is taken by a filler."""
    return block_hash + b"s"


class Chains:
    def __init__(
        self,
        layout: ChainLayout,
        weights: Weights,
        operations: OpenOperations,
        pace: Pace,
        orders: Orders,
        *,
        reads: bool,
    ) -> None:
        self.namespace: tuple[str, ...] = ()  # known once a worker has greeted
        self._orders = orders
        self._reads = reads
        self._warn_of_other_blocks = RareWarning(logging.getLogger("vllm.kvpact"), _OTHER_BLOCKS)
        self._layout = layout
        self._weights = weights
        self._operations = operations
        self._pace = pace
        self._by_request: dict[str, Chain] = {}
        self._unmatched: deque[Chain] = deque()  # waiting to send a match, oldest first

    def __len__(self) -> int:
        return len(self._by_request)

    def __iter__(self) -> Iterator[Chain]:
        return iter(self._by_request.values())

    def get(self, request_id: str) -> Chain | None:
        return self._by_request.get(request_id)

    def pop(self, request_id: str) -> Chain | None:
        """The request has ended, and so does its wait for another server."""
        if (chain := self._by_request.pop(request_id, None)) is not None:
            chain.wait_until = 0.0
            self._operations.cancel_wait(chain.waiting_match)
        return chain

    def is_current(self, chain: Chain) -> bool:
        return (
            chain.weights_version == self._weights.version
            and chain.preemptions == chain.request.num_preemptions
        )

    def current(self, request: Request) -> Chain:
        """The request's chain, begun afresh if it is out of date."""
        old, weights = self.get(request.request_id), self._weights
        if old is not None and self.is_current(old):
            return old
        order, arrived_at = self._orders.of(request), self._orders.arrived_at(request)
        life = weights.version, weights.generation, request.num_preemptions
        chain = Chain(request, order, *life, arrived_at)
        if old is not None:
            self._operations.cancel_wait(old.waiting_match)
            switched = old.admitted and old.generation != chain.generation
            chain.given_up = chain.spans_switch = old.spans_switch or switched
        self._by_request[request.request_id] = chain
        return chain

    def start_matching(self, chain: Chain) -> None:
        """The local hit is included: what the store has lost of it is offloaded again."""
        if not chain.to_match and (blocks := self._layout.hashed_blocks(chain.request)):
            chain.to_match, chain.matching, chain.matching_since = blocks, True, time.monotonic()
            if chain.order.receives and self._reads and (coming := self._count_coming(chain)):
                chain.to_match, chain.wait_until = coming, chain.order.wait_until
            self._unmatched.append(chain)
            self.send_matches()

    def send_matches(self) -> None:
        while self._unmatched:
            chain = self._unmatched[0]
            start = len(chain.keys)
            stop = min(chain.to_match, start + MAX_KEYS)
            if self.is_current(chain) and not self._operations.stalled:
                if stop - start > self._operations.match_room:
                    return
                self._send_match(chain, start, stop)
            else:
                chain.given_up, chain.matching = True, False
            self._unmatched.popleft()

    def renew(self, chain: Chain, start: int = 0, earlier: Outcome | None = None) -> None:
        """Have the store retain its blocks for longer. `earlier` is of those before `start`."""
        stop, after = min(len(chain.keys), start + MAX_KEYS), earlier.end if earlier else None
        usable = self.is_current(chain) and not self._operations.stalled and (after or not start)
        if usable and 0 < stop - start <= self._operations.match_room:
            hashes, go_on = self._hashes(chain, start, stop), partial(self.renew, chain, stop)
            self._operations.match(chain.generation, hashes, after, chain.order.match_terms, go_on)
            self._retain_spares(chain, start, stop)

    def check_ends(
        self, chain: Chain, blocks: int, deadline_s: float, hear: Callable[[bool | None], None]
    ) -> bool:
        """Ask whether any of its first blocks is stored, and outlasts its expiry. `hear` gets None
        if the store does not say. Returns False if there is no room to ask yet."""
        terms, due_at, words = chain.order.terms, time.monotonic() + deadline_s, set[bool | None]()

        def ask(start: int, after: ChainEnd | None) -> None:
            weights, stop = self._weights, min(blocks, start + MAX_KEYS)
            is_current = weights.have_been_read and chain.weights_version == weights.version
            if self._operations.stalled or not is_current:
                return hear(None)
            assert terms.expire_s is not None
            self._operations.match(
                chain.generation,
                self._hashes(chain, start, stop),
                after,
                EngineTerms(tenant=terms.tenant),
                partial(go_on, stop),
                deadline_s=max(due_at - time.monotonic(), 0),
                ends=EndCheck(terms.expire_s, self._spare_keys(chain, start, stop)),
            )
            return None

        def go_on(start: int, outcome: Outcome) -> None:
            words.add(outcome.is_outlasted)
            if outcome.end and start < blocks and not outcome.is_outlasted:
                ask(start, outcome.end)
            else:
                hear(outcome.is_outlasted or (None if None in words else False))

        if has_room := min(blocks, MAX_KEYS) <= self._operations.match_room:
            ask(0, None)
        return has_room

    def name_block(self, chain: Chain, position: int) -> str:
        """The same on two servers only if they can share that block, and so all before it."""
        (block,) = self._hashes(chain, position, position + 1)
        return digest(*self.namespace, chain.generation.name, block).hex()

    def place(self, chain: Chain, blocks: int) -> None:
        """Give a matched chain keys for its first `blocks` blocks."""
        assert chain.end is not None
        if blocks > len(chain.keys):
            keys, chain.end = chain.end.grow(self._hashes(chain, len(chain.keys), blocks))
            chain.keys += keys

    def spare_key(self, chain: Chain, position: int) -> bytes:
        return spare_of(self._hashes(chain, position, position + 1)[0])

    def _count_coming(self, chain: Chain) -> int:
        """The leading blocks that another server is storing for this request."""
        transfer, own = chain.order.transfer, chain.order.prompt_blocks
        if transfer is None or chain.admitted or chain.preemptions or transfer.kvpact_blocks == 0:
            return 0
        if (blocks := transfer.kvpact_blocks) is None:
            return own
        if blocks <= own and self.name_block(chain, blocks - 1) == transfer.kvpact_last_block:
            return blocks
        self._warn_of_other_blocks(chain.request.request_id)
        return 0

    def _send_match(self, chain: Chain, start: int, stop: int) -> None:
        """A request that already runs wants only the keys, and is in no hurry."""
        has_room = stop - start <= self._operations.wait_room
        wait_s = max(chain.wait_until - time.monotonic(), 0) if has_room else 0
        deadline_s = wait_s + self._pace.for_match(self._layout.tokens_in(chain.to_match))
        op_id = self._operations.match(
            chain.generation,
            self._hashes(chain, start, stop),
            chain.end,
            chain.order.match_terms,
            partial(self._note_match, chain),
            deadline_s=None if chain.admitted else deadline_s,
            wait_s=wait_s or None,
        )
        chain.waiting_match = op_id if wait_s else 0

    def _note_match(self, chain: Chain, outcome: Outcome) -> None:
        was_cancelled, chain.waiting_match = chain.waiting_match and not chain.wait_until, 0
        if was_cancelled and outcome.end is None and chain.filled:  # its answer needs keys
            self._unmatched.append(chain)
            self.send_matches()
            return
        chain.miss_cause = outcome.miss_cause
        if outcome.end is None:  # no keys, so offloads would leave a gap that nothing fills
            chain.given_up, chain.matching = True, False
            return
        chain.keys += outcome.keys
        chain.end = outcome.end
        chain.hits += outcome.blocks
        if self.is_current(chain):
            self._retain_spares(chain, chain.hits - outcome.blocks, chain.hits)
        chain.offloaded = 0 if chain.order.copies_hits else chain.hits
        if chain.order.terms.copies > 1:  # what vLLM has already got its copies when it came
            chain.offloaded = min(chain.offloaded, chain.local)
        chain.matching = chain.hits == len(chain.keys) < chain.to_match
        if chain.matching:  # all of a long chain's first part was stored
            self._unmatched.append(chain)
            self.send_matches()

    def _retain_spares(self, chain: Chain, start: int, stop: int) -> None:
        """A match retains only the fillers that stand for them."""
        terms = chain.order.match_terms
        if terms.retain_s and (keys := self._spare_keys(chain, start, stop)):
            self._operations.amend(chain.generation, keys, terms, lambda _: None)

    def _spare_keys(self, chain: Chain, start: int, stop: int) -> list[bytes]:
        positions = filter(self._layout.has_window, range(start, stop))
        return [self.spare_key(chain, position) for position in positions]

    def _hashes(self, chain: Chain, start: int, stop: int) -> list[bytes]:
        return keys_under(
            self._weights.fingerprint, self._layout.hashes(chain.request, start, stop)
        )
