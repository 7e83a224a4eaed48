"""The scheduler's side: a request's life, from its arrival to its last offload.

1. `arrive` sends the match of the prompt's chain.
2. `stored_tokens` tells vLLM how much of it the store has, beyond vLLM's own hit.
3. `admit` orders the reload, and `record` says when it is in.
4. `plan` offloads the blocks that each step fills, and `finish` keeps what is left for later steps.
"""

import math
import time
from collections import Counter
from typing import Any

from vllm.config import VllmConfig
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.request import Request

from kvpact import MissCause
from kvpact.adapters.deadlines import ANSWER_S
from kvpact.adapters.prospects import TOO_SLOW, Prospects
from kvpact.adapters.vllm.amendments import Amendments
from kvpact.adapters.vllm.answers import Answers
from kvpact.adapters.vllm.awaited import AwaitedReloads
from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.counts import miss
from kvpact.adapters.vllm.hooks import WaitingRequests, connectors_of
from kvpact.adapters.vllm.inputs import Inputs
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import StepPlan, StepReport
from kvpact.adapters.vllm.offloads import OffloadPlanner
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.orders import Orders
from kvpact.adapters.vllm.pace import PREFILL_TOKENS, Pace
from kvpact.adapters.vllm.provenance import Provenance
from kvpact.adapters.vllm.remote import RemotePrefills, goes_to_decoder
from kvpact.adapters.vllm.resting import Resting
from kvpact.adapters.vllm.settings import Settings
from kvpact.adapters.vllm.stages import Miscomputed
from kvpact.adapters.vllm.weights import Weights
from kvpact.adapters.wrapping import wrap
from kvpact.store_option.locator import ValkeyStore, parse_store

PAUSE_S = 2.0  # for this much of a pause, finished requests' blocks are still offloaded


class Planner:
    def __init__(
        self,
        config: VllmConfig,
        settings: Settings,
        layout: ChainLayout,
        weights: Weights,
        scheduler: Scheduler,
    ) -> None:
        self.counts: Counter[str] = Counter()  # by outcome, until vLLM takes them
        self._reads: bool = config.kv_transfer_config.is_kv_consumer
        self._writes: bool = config.kv_transfer_config.is_kv_producer
        self.inputs = Inputs(config, settings.immutable_adapters)
        self._alone = len(connectors_of(scheduler)) == 1
        self._requests: dict[str, Request] = scheduler.requests
        self._layout = layout
        self._weights = weights
        self._provenance = Provenance(
            scheduler.kv_cache_manager,
            self.inputs.sound_tokens,
            Miscomputed(config, scheduler.requests),
        )
        self._waiting = WaitingRequests(scheduler, self.take_back_reloads, self._holds)
        self._pace = Pace(settings.deadline_margin_s)
        self._prospects = Prospects(self._pace)
        self._operations = OpenOperations(weights.ranks, self.counts, weights.doubt)
        self._orders = Orders(settings, layout, alone=self._alone)
        self._chains = Chains(
            layout, weights, self._operations, self._pace, self._orders, reads=self._reads
        )
        self._remote = RemotePrefills(layout, self._chains, settings.prefill_retain_s, self.counts)
        self._why_no_copies = ""
        if not self._writes:
            self._why_no_copies = "a kv_consumer writes nothing, so it makes no second copy"
        elif isinstance(parse_store(settings.store), ValkeyStore):
            self._why_no_copies = "Valkey makes no second copy, so nothing is stored"
        self.amendments = Amendments(layout, weights, self._operations)
        self._prefill_wait_s = settings.prefill_wait_s
        self._offloads = OffloadPlanner(layout, self._chains, self._operations, self.counts)
        self._answers = Answers(layout, self._chains, self._offloads, self._pace, self.counts)
        wrap(scheduler, "update_from_output", self._answers.tell)
        self._resting = Resting(tokens_a_step=1 + config.num_speculative_tokens)
        self._planned_version = weights.version
        self._reloads = AwaitedReloads(
            layout,
            self._chains,
            self._operations,
            weights,
            self._waiting,
            self.counts,
            self._prospects,
        )
        self._unmatched: dict[str, Request] = {}  # they wait, and their match has had to as well
        self._paused_at = math.inf
        self._held = False  # some request sits this step out for the weights' sake
        self._asked = False  # vLLM has tried to admit a request in this step, so it is not asleep

    def has_work(self) -> bool:
        """Whether the engine should keep stepping although no request needs it to."""
        self.amendments.advance(may_step=not self._has_paused_long())
        has_blocks_to_move = bool(self._reloads) or self._offloads.has_tails()
        return self._operations.need_steps() or has_blocks_to_move or self._answers.are_waiting()

    def close(self) -> None:
        self._operations.close()

    def arrive(self, request: Request) -> None:
        self.inputs.arrive(request)
        order = self._orders.arrive(request, self.inputs.unhashed(request))
        self.counts["bad_arguments"] += bool(order.mistake)
        self._answers.arrive(
            request,
            order.mistake or self._why_no_copies * order.copies_hits,
            has_expiry=order.terms.expire_s is not None,
        )
        self._remote.arrive(request, order)
        if self._operations.stalled:  # the engine may have slept through the end of that
            self._operations.collect()
        self._unmatched[request.request_id] = request
        self._match_arrivals()

    def _match_arrivals(self) -> None:
        # A pause is over only once nothing is open, and requests keep coming meanwhile.
        if not (self._weights.in_doubt or self._weights.mixed or self._waiting.are_paused()):
            for request in filter(self._uses_store, self._unmatched.values()):
                self._chains.start_matching(self._chains.current(request))
            self._unmatched.clear()

    def name_weights(self, name: str) -> None:
        """Generations share no block, even if their weights are the same."""
        if name != self._weights.generation.name:
            self._weights.name(name)
            self._provenance.disown_cache()

    def take_back_reloads(self) -> None:
        self._reloads.take_back()

    def stored_tokens(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after `local_tokens` can be reloaded, or None if not known yet."""
        self._provenance.note_question(request, local_tokens)
        tokens = None if self._holds(request) else self._stored_tokens(request, local_tokens)
        return None if self._holds(request) else tokens  # a doubt may have come with the match

    def _holds(self, request: Request) -> bool:
        """vLLM is about to start this request. Whether it must sit the step out."""
        self._asked = True
        self._provenance.note_start(request)
        held = self._weights.holds_requests()
        self._held |= held
        return held

    def _uses_store(self, request: Request) -> bool:
        return self.inputs.is_cacheable(request) and not self._orders.of(request).mistake

    def _stored_tokens(self, request: Request, local_tokens: int) -> int | None:
        if not self._uses_store(request):
            return 0
        chain, layout = self._chains.current(request), self._layout
        unsure = self._weights.mixed or self._weights.in_doubt
        if chain.admitted or unsure or self._operations.stalled:
            return 0
        chain.local = layout.blocks_in(local_tokens)
        self._chains.start_matching(chain)
        may_reload = self._reads and not local_tokens % layout.period_tokens
        reloadable = layout.blocks_in(request.num_tokens - 1)  # one token is always computed
        wanted = max(min(reloadable, chain.to_match) - chain.local, 0) if may_reload else 0
        if wanted and self._is_worth_waiting(chain, layout.tokens_in(wanted)):
            return None
        if not may_reload:
            return 0
        stored = max(layout.tokens_in(min(chain.hits, reloadable)) - local_tokens, 0)
        tokens = stored and self._reloads.follow(chain, stored, self._deadline_s(chain, stored))
        if tokens is None:
            return None
        if not chain.order.receives:
            tokens = self._prospects.worth_reloading(tokens, layout.period_tokens, time.monotonic())
        chain.is_skipped = tokens < stored
        return tokens

    def admit(self, request: Request, reload_tokens: int) -> None:
        """vLLM has given the request blocks, and waits for `reload_tokens` to arrive in them."""
        self._resting.wake(request.request_id)  # it may have been preempted
        self._unmatched.pop(request.request_id, None)
        left_s = max(self._reloads.time_left_s(request.request_id), self._pace.for_reload(0))
        self._reloads.note_start(request)
        self._provenance.note_admission(request, reload_tokens)
        chain = self._chains.get(request.request_id)
        if chain is None or chain.admitted:
            return
        chain.admitted = True
        cause = MissCause.NOT_READ if chain.matching else chain.miss_cause
        if (
            self._reads
            and chain.local < chain.to_match
            and (cause := TOO_SLOW if chain.is_skipped else cause)
        ):
            self.counts[miss(cause)] += 1
        if reload_tokens:
            deadline_s = min(self._deadline_s(chain, reload_tokens), left_s)
            self._reloads.order(chain, reload_tokens, deadline_s)

    def _deadline_s(self, chain: Chain, tokens: int) -> float:
        """A decoder waits longer, since a prefill would hold up every request that it decodes."""
        return max(self._pace.for_reload(tokens), self._prefill_wait_s * chain.order.receives)

    def plan(self, scheduled_tokens: dict[str, int]) -> StepPlan:
        plan = self._weights.begin_plan(
            self._operations.step,
            awake=self._asked or bool(scheduled_tokens),
            fills_cache=bool(scheduled_tokens or self._reloads),
            held=self._held,
        )
        self._asked = self._held = False
        self._pace.note_plan(
            plan.step, sum(scheduled_tokens.values()), self._depth(scheduled_tokens)
        )
        self._match_arrivals()
        self._chains.send_matches()
        self._provenance.end_step(scheduled_tokens)
        self._reloads.plan(plan)
        self._remote.plan(scheduled_tokens)
        self._note_pause(computing=bool(scheduled_tokens))
        self.amendments.advance(may_step=not self._has_paused_long())
        usable = not (self._weights.mixed or self._has_paused_long())
        self._offloads.plan_tails(usable=usable, held=True)  # first, since decoders wait for them
        if self._writes and not self._weights.mixed:
            self._plan_offloads(scheduled_tokens)
        reads_free_blocks = self._offloads.plan_tails(usable=usable, held=False)
        plan.await_copies = reads_free_blocks and not self._alone
        self._operations.end_step(plan)
        return plan

    def record(self, report: StepReport) -> set[str]:
        """Take in the workers' report, and return the requests whose whole reload has arrived."""
        self._pace.note_report(report.step)
        for greeting in report.greetings:
            self._operations.greet(greeting)
            self._chains.namespace = greeting.namespace
        if report.doubts_weights:
            self._weights.doubt()
        for fingerprint in report.fingerprints:
            self._weights.note_fingerprint(fingerprint)
        self._operations.reported_step = report.step
        self._operations.collect()
        return self._reloads.take_arrived(report.step)

    def take_released(self) -> set[str]:
        return self._offloads.take_released()

    def finish(self, request: Request) -> tuple[bool, dict[str, Any] | None]:
        """Whether it keeps its blocks until `take_released` names it, and the `kv_transfer_params`
        of its answer."""
        request_id, order = request.request_id, self._orders.of(request)
        self._orders.forget(request_id)
        self._unmatched.pop(request_id, None)
        self._remote.forget(request_id)
        self._resting.wake(request_id)
        self._reloads.forget(request_id)
        self._provenance.forget(request_id)
        self.inputs.forget(request_id)
        chain, sends = self._chains.pop(request_id), goes_to_decoder(request, order)
        held = chain is not None and self._offloads.note_finished(chain, hold=sends)
        self._answers.finish(request_id, chain)
        self.amendments.finish(request, order, copies=order.copies_hits and not self._why_no_copies)
        return held, self._remote.params_for_decoder(chain) if sends else None

    def _depth(self, scheduled_tokens: dict[str, int]) -> int:
        """Where in its prompt the step's largest prefill begins, or 0 if it has none."""
        if max(scheduled_tokens.values(), default=0) < PREFILL_TOKENS:
            return 0
        largest = max(scheduled_tokens, key=scheduled_tokens.__getitem__)
        return int(self._requests[largest].num_computed_tokens)

    def _note_pause(self, *, computing: bool) -> None:
        """A pause ends only once the connector has no work, and tails may be the whole cache. The
        time does not count while the pause waits for running requests anyway."""
        now, waits_for_us = time.monotonic(), self._waiting.are_paused() and not computing
        self._paused_at = min(self._paused_at, now) if waits_for_us else math.inf

    def _has_paused_long(self) -> bool:
        return self._waiting.are_paused() and time.monotonic() - self._paused_at > PAUSE_S

    def _is_worth_waiting(self, chain: Chain, tokens: int) -> bool:
        """Whether the request should sit out this step for its match. The step never waits."""
        if chain.matching:
            self._operations.collect()
        due_at = (
            max(chain.matching_since, chain.wait_until) + self._pace.for_match(tokens) + ANSWER_S
        )
        return chain.matching and time.monotonic() < due_at

    def _plan_offloads(self, scheduled_tokens: dict[str, int]) -> None:
        if self._planned_version != self._weights.version:
            self._planned_version = self._weights.version
            self._resting.wake_all()
        # Beside other connectors, each step that reads a finished request's blocks waits for it.
        gather = self._alone and self._layout.keeps_free_blocks()
        for request_id in self._resting.begin_step(scheduled_tokens):
            chain, sound = self._chains.get(request_id), self._provenance.sound_prefix(request_id)
            if chain is None or not sound or (sound < math.inf and not self._alone):
                continue
            if not self.inputs.is_cacheable(request := chain.request):
                continue
            computed = request.num_computed_tokens + scheduled_tokens[request_id]
            decoding = request.num_output_tokens > 0 and computed >= request.num_tokens
            due = self._offloads.plan_running(
                chain, int(min(computed, sound)), gather=gather and decoding
            )
            if decoding:  # tokens that were guessed may be taken back, which only delays it
                self._resting.rest(request_id, due - computed)
