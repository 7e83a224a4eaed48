"""The scheduler's side: a request's life, from its arrival to its last offload.

1. `arrive` sends the match of the prompt's chain.
2. `stored_tokens` tells vLLM how much of it the store has, beyond vLLM's own hit.
3. `admit` orders the reload, and `record` says when it is in. It is asked for once: what misses,
   or comes too late, is recomputed.
4. `plan` offloads the blocks that each step fills, and `finish` keeps what is left for later steps.
"""

import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from vllm.config import VllmConfig
from vllm.v1.request import Request

from kvpact.adapters.deadlines import ANSWER_S
from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.foreign import ForeignBlocks
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import DROPPED, Outcome, Page, StepPlan, StepReport
from kvpact.adapters.vllm.offloads import OffloadPlanner
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.pace import Pace
from kvpact.adapters.vllm.resting import Resting
from kvpact.adapters.vllm.settings import Settings
from kvpact.adapters.vllm.weights import Weights


@dataclass(slots=True)
class _Awaited:
    """A reload that a request waits for."""

    chain: Chain
    pages: Sequence[Page]
    outcome: Outcome | None = None

    def note_outcome(self, outcome: Outcome) -> None:
        self.outcome = outcome

    @property
    def loaded(self) -> int:
        return self.outcome.blocks if self.outcome else 0


class Planner:
    def __init__(
        self,
        config: VllmConfig,
        settings: Settings,
        layout: ChainLayout,
        weights: Weights,
        foreign: ForeignBlocks | None,  # None if this is the only connector
    ) -> None:
        self.counts: Counter[str] = Counter()  # blocks by outcome, until vLLM takes them
        self._reads: bool = config.kv_transfer_config.is_kv_consumer
        self._writes: bool = config.kv_transfer_config.is_kv_producer
        self._encodes_elsewhere = config.ec_transfer_config is not None
        self._immutable_adapters = settings.immutable_adapters
        self._layout = layout
        self._weights = weights
        self._foreign = foreign
        self._pace = Pace(settings.deadline_margin_s)
        self._operations = OpenOperations(weights.ranks, self.counts, weights.doubt)
        self._chains = Chains(layout, weights, self._operations, self._pace)
        self._offloads = OffloadPlanner(layout, self._chains, self._operations, self.counts)
        self._resting = Resting(tokens_a_step=1 + config.num_speculative_tokens)
        self._planned_version = weights.version
        self._reloads: dict[str, _Awaited] = {}
        # When vLLM first tried to admit a request in this step. If it has, it is not asleep.
        self._asked_at: float | None = None

    def has_work(self) -> bool:
        """Whether the engine should keep stepping although no request needs it to."""
        moving = len(self._operations) > 0 and not self._operations.stalled
        return moving or bool(self._reloads) or self._offloads.has_tails()

    def close(self) -> None:
        self._operations.close()

    def arrive(self, request: Request) -> None:
        if self._is_cacheable(request) and not (self._weights.in_doubt or self._weights.mixed):
            self._chains.start_matching(self._chains.current(request))

    def stored_tokens(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after `local_tokens` can be reloaded, or None if not known yet."""
        self._asked_at = self._asked_at or time.monotonic()
        if self._foreign is not None:
            self._foreign.note_question(request, local_tokens)
        if self._weights.holds_requests():
            return None
        if not self._is_cacheable(request):
            return 0
        chain, layout = self._chains.current(request), self._layout
        if chain.admitted or self._weights.mixed or self._operations.stalled:
            return 0
        chain.local = layout.blocks_in(local_tokens)
        self._chains.start_matching(chain)
        if not self._reads or local_tokens % layout.period_tokens:
            return 0
        reloadable = layout.blocks_in(request.num_tokens - 1)  # one token is always computed
        wanted = min(reloadable, chain.to_match) - chain.local
        if wanted > 0 and self._is_worth_waiting(chain, layout.tokens_in(wanted), self._asked_at):
            return None
        if self._weights.holds_requests():  # a doubt came with the match
            return None
        return max(layout.tokens_in(min(chain.hits, reloadable)) - local_tokens, 0)

    def admit(self, request: Request, reload_tokens: int) -> None:
        """vLLM has given the request blocks, and waits for `reload_tokens` to arrive in them."""
        self._resting.wake(request.request_id)  # it may have been preempted
        if self._foreign is not None:
            self._foreign.note_admission(request, reload_tokens)
        chain = self._chains.get(request.request_id)
        if chain is None or chain.admitted:
            return
        chain.admitted = True
        if not reload_tokens:
            return
        layout = self._layout
        stop = chain.local + layout.blocks_in(reload_tokens + layout.period_tokens - 1)
        pages = layout.pages(request.request_id, chain.local, stop)
        keys = chain.keys[chain.local : stop]
        keys = [key for key, page in zip(keys, pages, strict=True) if page != DROPPED]
        pages = [page for page in pages if page != DROPPED]
        awaited = self._reloads[request.request_id] = _Awaited(chain, pages)
        deadline_s = self._pace.for_reload(reload_tokens)
        self._operations.reload(
            chain.generation, request.request_id, keys, pages, deadline_s, awaited.note_outcome
        )

    def plan(self, scheduled_tokens: dict[str, int]) -> StepPlan:
        plan = self._weights.begin_plan(
            self._operations.step,
            awake=self._asked_at is not None or bool(scheduled_tokens),
            fills_cache=bool(scheduled_tokens or self._reloads),
        )
        self._asked_at = None
        self._pace.note_plan(plan.step, sum(scheduled_tokens.values()))
        self._chains.send_matches()
        if self._foreign is not None:
            self._foreign.end_step()
        for request_id, awaited in list(self._reloads.items()):
            if self._has_failed(awaited):
                plan.abandoned[request_id] = self._abandon(self._reloads.pop(request_id))
        if self._writes and not self._weights.mixed:
            self._plan_offloads(scheduled_tokens)
        reads_free_blocks = self._offloads.plan_tails(usable=not self._weights.mixed)
        plan.await_copies = reads_free_blocks and self._foreign is not None
        self._operations.end_step(plan)
        return plan

    def record(self, report: StepReport) -> set[str]:
        """Take in the workers' report, and return the requests whose whole reload has arrived."""
        self._pace.note_report(report.step)
        for greeting in report.greetings:
            self._operations.greet(greeting)
        if report.doubts_weights:
            self._weights.doubt()
        for fingerprint in report.fingerprints:
            self._weights.note_fingerprint(fingerprint)
        self._operations.collect()
        arrived = {
            request_id
            for request_id, awaited in self._reloads.items()
            if awaited.loaded == len(awaited.pages) and self._is_trusted(awaited)
        }
        for request_id in arrived:
            self.counts["reloaded"] += self._reloads.pop(request_id).loaded
        return arrived

    def finish(self, request_id: str) -> None:
        self._resting.wake(request_id)
        if self._foreign is not None:
            self._foreign.forget(request_id)
        if (chain := self._chains.pop(request_id)) is not None:
            self._offloads.note_finished(chain)

    def _is_cacheable(self, request: Request) -> bool:
        if request.resumable:  # streamed input rewrites tokens that were hashed already
            return False
        if request.mm_features and self._encodes_elsewhere:  # by weights that we cannot see
            return False
        # The hash covers where an adapter was read from, not what was read.
        adapter = request.lora_request
        return adapter is None or (self._immutable_adapters and not adapter.load_inplace)

    def _is_worth_waiting(self, chain: Chain, tokens: int, asked_at: float) -> bool:
        """Whether the request should sit out this step for its match.

        The first time, the step itself waits a little, since a match takes far less than a step.
        """
        due_at = chain.matching_since + self._pace.for_match(tokens) + ANSWER_S
        wait_until = 0.0 if chain.asked else min(due_at, asked_at + self._pace.step_wait_s)
        chain.asked = True
        while chain.matching:
            wait_s = max(wait_until - time.monotonic(), 0)
            self._operations.collect(wait_s)
            if not wait_s:
                break
        return chain.matching and time.monotonic() < due_at

    def _plan_offloads(self, scheduled_tokens: dict[str, int]) -> None:
        if self._planned_version != self._weights.version:
            self._planned_version = self._weights.version
            self._resting.wake_all()
        # Beside other connectors, each step that reads a finished request's blocks waits for it.
        gather = self._foreign is None and self._layout.keeps_free_blocks()
        for request_id in self._resting.begin_step(scheduled_tokens):
            foreign = self._foreign is not None and request_id in self._foreign
            if foreign or (chain := self._chains.get(request_id)) is None:
                continue
            request = chain.request
            computed = request.num_computed_tokens + scheduled_tokens[request_id]
            decoding = request.num_output_tokens > 0 and computed >= request.num_tokens
            due = self._offloads.plan_running(chain, computed, gather=gather and decoding)
            if decoding:  # tokens that were guessed may be taken back, which only delays it
                self._resting.rest(request_id, due - computed)

    def _is_trusted(self, awaited: _Awaited) -> bool:
        """Whether its blocks are of the weights that the request will run on."""
        return self._chains.is_current(awaited.chain) and not self._weights.in_doubt

    def _has_failed(self, awaited: _Awaited) -> bool:
        fell_short = awaited.outcome is not None and awaited.loaded < len(awaited.pages)
        over = awaited.chain.request.is_finished() or self._operations.stalled
        return fell_short or over or not self._is_trusted(awaited)

    def _abandon(self, awaited: _Awaited) -> list[int] | None:
        """What vLLM recomputes is offloaded again. Returns the entry for `Plan.abandoned`."""
        in_part = self._layout.keeps_partial_reloads
        kept = awaited.loaded if in_part and self._is_trusted(awaited) else 0
        chain, late = awaited.chain, awaited.outcome is not None and awaited.outcome.late
        if not late:  # late blocks are still in the store, which is better off without copies
            chain.offloaded = chain.local + kept
        self.counts["reloaded"] += kept
        self.counts["late" if late else "lost"] += len(awaited.pages) - kept
        return [block_id for _, block_id in awaited.pages[kept:]] if in_part else None
