"""Decides which blocks to offload: each that the store lacks.

A prompt's blocks go in the step that fills them, and an answer's a few at a time. Blocks that find
no slot are tried again in later steps, even after their request has ended. They are not held back
for that. vLLM keeps a finished request's blocks in its prefix cache until it needs the memory, and
a block is read only while it still has the hash that it had.

Only a request that a decoder waits for is *held*: it keeps its blocks until they are on their way.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from kvpact.adapters.fingerprint import FINGERPRINT_BYTES
from kvpact.adapters.terms import EngineTerms
from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.layout import CachedBlock, ChainLayout
from kvpact.adapters.vllm.messages import DROPPED, Page
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.keys.forms import hash_of, inexact

GATHERED_TOKENS = 128  # of an answer go together: offloading 8 blocks costs little more than 1


@dataclass(slots=True)
class _Tail:
    """What a finished request has left to offload."""

    chain: Chain
    start: int  # the position of the first of `blocks`
    blocks: Sequence[CachedBlock]

    def pages(self, start: int, stop: int) -> list[Page]:
        """Those before the first that vLLM has evicted. Fillers are never evicted, so they go only
        for the sake of a real block after them. That bounds the tails by vLLM's cache."""
        rest = (self.blocks[at] for at in range(start - self.start, len(self.blocks)))
        real = next((block for block in rest if block.page != DROPPED), None)
        if real is None or not real.is_intact():
            return []
        pages = []
        for block in self.blocks[start - self.start : stop - self.start]:
            if not block.is_intact():
                break
            pages.append(block.page)
        return pages


class OffloadPlanner:
    def __init__(
        self, layout: ChainLayout, chains: Chains, operations: OpenOperations, counts: Counter[str]
    ) -> None:
        self._layout = layout
        self._chains = chains
        self._operations = operations
        self._counts = counts
        self._gathered_blocks = layout.blocks_in(GATHERED_TOKENS)
        self._tails: deque[_Tail] = deque()  # oldest first
        self._held_tails: deque[_Tail] = deque()
        self._released: set[str] = set()

    def has_tails(self) -> bool:
        return bool(self._tails or self._held_tails)

    def take_released(self) -> set[str]:
        """The held requests whose blocks vLLM may now reuse."""
        released, self._released = self._released, set()
        return released

    def plan_running(self, chain: Chain, computed_tokens: int, *, gather: bool) -> int:
        """Offload a running request's filled blocks. Returns how many tokens it must have computed
        before this is worth calling again.

        `computed_tokens` includes those of the step being planned. With `gather`, fewer blocks than
        GATHERED_TOKENS fill are left for a later step.
        """
        layout, request = self._layout, chain.request
        if not self._chains.is_current(chain):
            chain = self._chains.current(request)
        chain.admitted = True
        chain.filled = layout.filled_blocks(request, computed_tokens)
        if chain.fillers and not (chain.given_up or self._operations.sheds_offloads()):
            self._replace_fillers(chain)
        waiting = chain.filled - chain.offloaded
        gathering = gather and chain.end is not None and waiting < self._gathered_blocks
        if waiting > 0 and not (chain.given_up or gathering):
            # The chain is given up for good, so that a store that recovers gets no backlog.
            chain.given_up = self._operations.sheds_offloads()
            if not chain.given_up:
                self._chains.start_matching(chain)
                self._issue(chain, partial(layout.pages, request.request_id))
                if chain.offloaded < chain.filled:
                    return computed_tokens
        return layout.tokens_to_fill_more(chain.filled)

    def note_finished(self, chain: Chain, *, hold: bool) -> bool:
        """Called while the request still has its blocks. Returns whether it is now held."""
        if chain.offloaded >= chain.filled:
            return False
        blocks = self._layout.cached_blocks(chain.request.request_id, chain.offloaded, chain.filled)
        (self._held_tails if hold else self._tails).append(_Tail(chain, chain.offloaded, blocks))
        return hold

    def plan_tails(self, *, usable: bool, held: bool) -> bool:
        """Use the slots that are free. Returns whether any block is read."""
        tails = self._held_tails if held else self._tails
        issued, usable = False, usable and not self._operations.sheds_offloads()
        while tails:
            tail = tails[0]
            chain = tail.chain
            if usable and self._chains.is_current(chain) and not chain.given_up:
                issued |= self._issue(chain, tail.pages)
                if tail.pages(chain.offloaded, chain.offloaded + 1):
                    break
            self._counts["dropped"] += max(chain.filled - chain.offloaded, 0)
            chain.given_up = True
            tails.popleft()
            if held:
                self._released.add(chain.request.request_id)
        return issued

    def is_storing_prompt(self, chain: Chain) -> bool:
        """Whether some of its prompt's blocks are yet to be sent, or are on their way."""
        blocks = min(chain.filled, self._layout.blocks_in(chain.request.num_prompt_tokens))
        has_unsent = chain.offloaded < blocks and self._chains.is_current(chain)
        sent = _keys(chain, 0, min(blocks, chain.offloaded, len(chain.keys)))
        return (has_unsent and not chain.given_up) or self._operations.sent.any_open(sent)

    def has_lasting_rival(self, chain: Chain) -> bool:
        """Whether this replica is storing some of its blocks for a request that ends later."""
        layout, expire_s = self._layout, chain.order.terms.expire_s or 0
        own = layout.hashes(chain.request, 0, chain.filled)

        def ends_later(terms: EngineTerms) -> bool:
            return terms.expire_s is None or terms.expire_s > expire_s

        for other in (*self._chains, *(tail.chain for tail in (*self._tails, *self._held_tails))):
            at = other.offloaded
            is_due = at < min(other.filled, len(own)) and not other.given_up
            is_own = is_due and layout.hashes(other.request, at, at + 1) == [own[at]]
            if is_own and ends_later(other.order.terms):
                return True
        sendings = (each for each in self._operations.open_offloads() if ends_later(each.terms))
        sent = (hash_of(key)[FINGERPRINT_BYTES:] for each in sendings for key in each.keys)
        return not set(own).isdisjoint(sent)

    def _replace_fillers(self, chain: Chain) -> None:
        """Offload, under their spare keys, the blocks that were recomputed because of fillers."""
        while chain.fillers and (position := chain.fillers[0]) < chain.filled:
            pages = self._layout.pages(chain.request.request_id, position, position + 1)
            if pages != [DROPPED]:
                if not (slots := self._operations.free_slots(1)):
                    return
                blocks = [self._chains.spare_key(chain, position)], pages, slots.start
                request = chain.order.terms, chain.arrived_at
                self._operations.offload(chain.generation, *blocks, *request, spare=True)
            del chain.fillers[0]

    def _issue(self, chain: Chain, find_pages: Callable[[int, int], list[Page]]) -> bool:
        if chain.end is None or chain.matching:
            return False
        issued, terms = False, chain.order.terms
        self._chains.place(chain, chain.filled)
        while chain.offloaded < chain.filled:
            unsent = _keys(chain, chain.offloaded, chain.filled)
            chain.offloaded += self._operations.sent.count_leading(
                unsent, terms, chain.matching_since
            )
            start = chain.offloaded
            slots = self._operations.free_slots(chain.filled - start)
            if not (pages := find_pages(start, start + len(slots))):
                break
            chain.offloaded += len(pages)
            keys = list(_keys(chain, start, chain.offloaded))
            self._operations.offload(
                chain.generation, keys, pages, slots.start, terms, chain.arrived_at
            )
            issued = True
        return issued


def _keys(chain: Chain, start: int, stop: int) -> Iterator[bytes]:
    """None is exact, or it would not be seen that another request has these blocks too."""
    keys = map(chain.keys.__getitem__, range(start, stop))
    return map(inexact, keys) if start < chain.hits else keys
