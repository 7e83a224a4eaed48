"""The scheduler's side: decide what to match, reload and offload. It does no I/O.

A request matches its prompt's chain, reloads the stored blocks that follow its local hit, and
offloads each block that the store lacks in the step that fills it. It asks once: a reload that
misses is recomputed. A block is named by the weights' fingerprint and vLLM's own chained hash,
which covers the tokens, the cache salt, the adapter's name and path, and the multimodal inputs.
"""

from functools import partial

from vllm.config import VllmConfig
from vllm.v1.request import Request

from kvpact import Kind
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.vllm.chains import Chain, Reload
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import DROPPED, Outcome, Plan, Report
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.settings import Settings
from kvpact.adapters.vllm.weights import Weights
from kvpact.sizes import MAX_KEYS


class Planner:
    def __init__(
        self,
        config: VllmConfig,
        settings: Settings,
        layout: ChainLayout,
        weights: Weights,
        operations: OpenOperations,
    ) -> None:
        self._reads: bool = config.kv_transfer_config.is_kv_consumer
        self._writes: bool = config.kv_transfer_config.is_kv_producer
        self._encodes_elsewhere = config.ec_transfer_config is not None
        self._immutable_adapters = settings.immutable_adapters
        self._layout = layout
        self._weights = weights
        self._operations = operations
        self._asked = False  # vLLM tried to admit a request in this step, so it is not asleep
        self._chains: dict[str, Chain] = {}
        self._unmatched: dict[str, Chain] = {}  # waiting to send a match, oldest first
        self._reloads: dict[str, Reload] = {}  # oldest first

    def has_work(self) -> bool:
        """Whether the engine should keep stepping although no request needs it to."""
        return bool(self._reloads) or (len(self._operations) > 0 and not self._operations.stalled)

    def stored_tokens(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after `local_tokens` can be reloaded, or None if not known yet."""
        self._asked = True
        if self._weights.holds_requests():
            return None
        if not self._is_cacheable(request):
            return 0
        chain = self._current_chain(request)
        if chain.admitted or self._weights.mixed or self._operations.stalled:
            return 0
        layout = self._layout
        chain.local = layout.blocks_in(local_tokens)
        self._start_matching(chain)
        if chain.matching:
            # With nothing to reload or to offload in its first step, the request need not wait.
            return None if chain.to_match > chain.local else 0
        if not self._reads or local_tokens % layout.period_tokens:
            return 0
        reloadable = layout.blocks_in(request.num_tokens - 1)  # one token is always computed
        return max(layout.tokens_in(min(chain.hits, reloadable)) - local_tokens, 0)

    def admit(self, request: Request, reload_tokens: int) -> None:
        """vLLM has given the request blocks, and waits for `reload_tokens` to arrive in them."""
        chain = self._chains.get(request.request_id)
        if chain is None or chain.admitted:
            return
        chain.admitted = True
        if reload_tokens:
            layout = self._layout
            stop = chain.local + layout.blocks_in(reload_tokens + layout.period_tokens - 1)
            pages = layout.pages(request.request_id, chain.local, stop)
            keys = chain.keys[chain.local : stop]
            keys = [key for key, page in zip(keys, pages, strict=True) if page != DROPPED]
            pages = [page for page in pages if page != DROPPED]
            self._reloads[request.request_id] = Reload(chain, keys, pages, end=len(keys))

    def forget(self, request_id: str) -> None:
        self._chains.pop(request_id, None)
        self._unmatched.pop(request_id, None)

    def plan(self, scheduled_tokens: dict[str, int]) -> Plan:
        plan = self._weights.begin_plan(
            self._operations.step,
            awake=self._asked or bool(scheduled_tokens),
            fills_cache=bool(scheduled_tokens or self._reloads),
        )
        self._asked = False
        for request_id, reload in list(self._reloads.items()):
            if reload.loaded < reload.end and self._is_wanted(reload):
                self._issue_reloads(reload)
            else:
                plan.abandoned[request_id] = self._abandon(self._reloads.pop(request_id))
        if not self._weights.mixed:
            if self._writes:
                self._plan_offloads(scheduled_tokens)
            self._issue_matches()
        plan.operations = self._operations.end_step()
        return plan

    def record(self, report: Report) -> set[str]:
        """Take in the workers' report, and return the requests whose whole reload has arrived."""
        if report.doubts_weights:
            self._weights.doubt()
        for fingerprint in report.fingerprints:
            self._weights.note_fingerprint(fingerprint)
        for outcome in report.outcomes:
            self._operations.record(outcome)
        arrived = {
            request_id
            for request_id, reload in self._reloads.items()
            if reload.loaded == len(reload.keys) and self._is_trusted(reload)
        }
        for request_id in arrived:
            del self._reloads[request_id]
        return arrived

    # Chains and their matches

    def _is_cacheable(self, request: Request) -> bool:
        if request.resumable:  # streamed input rewrites tokens that were hashed already
            return False
        if request.mm_features and self._encodes_elsewhere:  # by weights that we cannot see
            return False
        # The hash covers where an adapter was read from, not what was read.
        adapter = request.lora_request
        return adapter is None or (self._immutable_adapters and not adapter.load_inplace)

    def _is_current(self, chain: Chain) -> bool:
        return (
            chain.weights_version == self._weights.version
            and chain.preemptions == chain.request.num_preemptions
        )

    def _current_chain(self, request: Request) -> Chain:
        chain = self._chains.get(request.request_id)
        if chain is None or not self._is_current(chain):
            self.forget(request.request_id)
            chain = Chain(request, self._weights.version, request.num_preemptions)
            self._chains[request.request_id] = chain
        return chain

    def _hashes(self, chain: Chain, start: int, stop: int) -> list[bytes]:
        hashes = self._layout.hashes(chain.request, start, stop)
        return keys_under(self._weights.fingerprint, hashes)

    def _start_matching(self, chain: Chain) -> None:
        """The local hit is included: what the store has lost of it is offloaded again."""
        if not chain.to_match and (blocks := self._layout.hashed_blocks(chain.request)):
            chain.to_match, chain.matching = blocks, True
            self._unmatched[chain.request.request_id] = chain

    def _issue_matches(self) -> None:
        for request_id, chain in list(self._unmatched.items()):
            stop = min(chain.to_match, len(chain.keys) + MAX_KEYS)
            if stop - len(chain.keys) > self._operations.match_room:
                break
            del self._unmatched[request_id]
            if self._is_current(chain):
                hashes = self._hashes(chain, len(chain.keys), stop)
                answer = partial(self._note_match, chain)
                self._operations.open(
                    Kind.MATCH, request_id, hashes, after=chain.end, on_answer=answer
                )

    def _note_match(self, chain: Chain, outcome: Outcome) -> None:
        chain.note_match(outcome)
        request_id = chain.request.request_id
        if chain.matching and self._chains.get(request_id) is chain:
            self._unmatched[request_id] = chain  # all of a long chain's first part was stored

    # Reloads

    def _is_trusted(self, reload: Reload) -> bool:
        """Whether its blocks are of the weights that the request will run on."""
        return self._is_current(reload.chain) and not self._weights.in_doubt

    def _is_wanted(self, reload: Reload) -> bool:
        over = reload.chain.request.is_finished() or self._operations.stalled
        return self._is_trusted(reload) and not over

    def _issue_reloads(self, reload: Reload) -> None:
        request_id = reload.chain.request.request_id
        while reload.issued < reload.end and (
            slots := self._operations.free_slots(Kind.RELOAD, reload.end - reload.issued)
        ):
            start, stop = reload.issued, reload.issued + len(slots)
            keys, pages = reload.keys[start:stop], reload.pages[start:stop]
            answer = partial(reload.note_piece, start, stop)
            self._operations.open(Kind.RELOAD, request_id, keys, pages, slots, on_answer=answer)
            reload.issued = stop

    def _abandon(self, reload: Reload) -> list[int] | None:
        """What vLLM recomputes is offloaded again. Returns the entry for `Plan.abandoned`."""
        in_part = self._layout.keeps_partial_reloads
        kept = reload.loaded if in_part and self._is_trusted(reload) else 0
        reload.chain.offloaded = reload.chain.local + kept
        return [block_id for _, block_id in reload.pages[kept:]] if in_part else None

    # Offloads

    def _plan_offloads(self, scheduled_tokens: dict[str, int]) -> None:
        shedding = self._operations.sheds_offloads()
        blocks_in, version = self._layout.blocks_in, self._weights.version
        for request_id, tokens in scheduled_tokens.items():
            chain = self._chains.get(request_id)
            if chain is None:
                continue
            request = chain.request
            filled = blocks_in(request.num_computed_tokens + tokens)
            if filled <= chain.offloaded and chain.weights_version == version:
                continue
            chain = self._current_chain(request)
            chain.admitted = True
            chain.given_up |= shedding  # for good: a store that recovers gets no backlog
            if not chain.given_up:
                self._start_matching(chain)
                if chain.end is not None and not chain.matching:
                    self._issue_offloads(chain, min(filled, self._layout.hashed_blocks(request)))

    def _issue_offloads(self, chain: Chain, filled: int) -> None:
        """Whatever finds no slot now is tried again in the request's next step."""
        assert chain.end is not None
        request_id = chain.request.request_id
        if filled > len(chain.keys):
            keys, chain.end = chain.end.grow(self._hashes(chain, len(chain.keys), filled))
            chain.keys += keys
        while chain.offloaded < filled and (
            slots := self._operations.free_slots(Kind.OFFLOAD, filled - chain.offloaded)
        ):
            start, stop = chain.offloaded, chain.offloaded + len(slots)
            pages = self._layout.pages(request_id, start, stop)
            self._operations.open(Kind.OFFLOAD, request_id, chain.keys[start:stop], pages, slots)
            chain.offloaded = stop
