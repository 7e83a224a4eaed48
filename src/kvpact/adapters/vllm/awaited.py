"""The scheduler's side of a reload, from its order until its request runs.

A reload is asked for once: what misses, or comes too late, is recomputed. A filler is not a miss
yet. Its key is taken for good, so the real block has a spare key, and a second round asks for that.

A request whose reload is over is *parked* until vLLM has room for it. It holds blocks, but vLLM
neither drains nor preempts it. So the blocks are taken back if the weights may have changed.

A request that lacks the block with which another's reload begins *follows* that reload: it waits,
and then finds the blocks in vLLM's own cache. If that has brought it no block, as when the other
request was aborted, it reloads them itself. So waits add up only while they bring something.
"""

import math
import time
from collections import Counter
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from vllm.v1.request import Request, RequestStatus

from kvpact.adapters.prospects import Prospects
from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.hooks import WaitingRequests
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import DROPPED, Outcome, Page, StepPlan
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.weights import Weights

SILENCE_S = 1.0  # the workers end a reload at its deadline, so after this more the line is cut


@dataclass(slots=True, weakref_slot=True)
class _Reload:
    chain: Chain
    pages: dict[int, Page]  # by position in the chain
    tokens: int
    deadline_s: float
    step: int  # that took the present round to the workers
    asked: list[int] = field(default_factory=list)  # the positions of the present round
    spares: bool = False  # it is the second
    due_at: float = math.inf  # known once the workers have begun
    outcome: Outcome | None = None  # of the present round

    def note_outcome(self, outcome: Outcome) -> None:
        self.outcome = outcome

    def fillers(self) -> list[int]:
        """The positions that are known to have a filler, and whose real block has not come."""
        found = [self.asked[index] for index in self.outcome.fillers] if self.outcome else []
        return sorted({*found, *self._unanswered()}) if self.spares else found

    def count_loaded(self) -> int:
        """The leading blocks that are in vLLM's cache."""
        first_lacking = min(self.fillers() + self._unanswered()[:1], default=math.inf)
        return sum(position < first_lacking for position in self.pages)

    def has_arrived(self) -> bool:
        return self.outcome is not None and not (self.has_missed() or self.outcome.fillers)

    def has_missed(self) -> bool:
        return self.outcome is not None and self.outcome.blocks < len(self.asked)

    def _unanswered(self) -> list[int]:
        return self.asked[self.outcome.blocks if self.outcome else 0 :]


@dataclass(slots=True)
class _Following:
    leader: _Reload
    local: int  # the blocks that the follower had when it began to wait for that one
    due_at: float = math.inf  # for all of its waits and its own reload. Known once a leader's is
    left_s: float = math.inf  # of that time, when it last waited for the store


class AwaitedReloads:
    def __init__(
        self,
        layout: ChainLayout,
        chains: Chains,
        operations: OpenOperations,
        weights: Weights,
        waiting: WaitingRequests,
        counts: Counter[str],
        prospects: Prospects,
    ) -> None:
        self._layout = layout
        self._chains = chains
        self._operations = operations
        self._weights = weights
        self._waiting = waiting
        self._counts = counts
        self._prospects = prospects
        self._open: dict[str, _Reload] = {}  # by request
        self._parked: dict[str, _Reload] = {}
        self._leaders: WeakValueDictionary[bytes, _Reload] = WeakValueDictionary()  # by first block
        self._following: dict[str, _Following] = {}  # by request

    def __len__(self) -> int:
        return len(self._open)

    def follow(self, chain: Chain, tokens: int, deadline_s: float) -> int | None:
        """The store has so many tokens for the request, which may wait for `deadline_s`. Returns
        how many it is to reload itself, or None while it waits for another's reload."""
        request_id, now = chain.request.request_id, time.monotonic()
        following = self._following.get(request_id)
        if following is None or following.local < chain.local:
            leader = self._leaders.get(self._next_block(chain))
            if leader is None or not self._is_under_way(leader):
                return tokens
            following = self._following.setdefault(request_id, _Following(leader, chain.local))
            following.leader, following.local = leader, chain.local
        if not self._is_under_way(leader := following.leader):
            return tokens
        if leader.outcome is None:  # or else it waits only for vLLM's next steps
            began_at = leader.due_at - leader.deadline_s
            following.due_at = min(following.due_at, max(began_at, now) + deadline_s)
            following.left_s = following.due_at - now
        return None if following.left_s > 0 else 0

    def time_left_s(self, request_id: str) -> float:
        """For its own reload, after what it has spent on following."""
        following = self._following.get(request_id)
        return following.left_s if following else math.inf

    def order(self, chain: Chain, tokens: int, deadline_s: float) -> None:
        layout, request_id = self._layout, chain.request.request_id
        stop = chain.local + layout.blocks_in(tokens + layout.period_tokens - 1)
        in_chain = enumerate(layout.pages(request_id, chain.local, stop), chain.local)
        pages = {position: page for position, page in in_chain if page != DROPPED}
        reload = _Reload(chain, pages, tokens, deadline_s, self._operations.step)
        self._open[request_id] = self._leaders[self._next_block(chain)] = reload
        self._prospects.note_start(tokens, time.monotonic())
        self._ask(reload, [*pages], [chain.keys[position] for position in pages], deadline_s)

    def plan(self, plan: StepPlan) -> None:
        for request_id, reload in list(self._open.items()):
            if self._has_failed(reload):
                plan.abandoned[request_id] = self._abandon(reload)
                self._park(request_id)
            elif not reload.spares and (fillers := reload.fillers()):
                keys = [self._chains.spare_key(reload.chain, position) for position in fillers]
                left_s = min(reload.due_at - time.monotonic(), reload.deadline_s)
                reload.spares, reload.step, reload.due_at = True, plan.step, math.inf
                reload.deadline_s = max(left_s, 0)
                self._ask(reload, fillers, keys, reload.deadline_s)

    def take_arrived(self, reported_step: int) -> set[str]:
        """The requests whose whole reload is in."""
        arrived = set()
        for request_id, reload in list(self._open.items()):
            if reload.step <= reported_step:
                reload.due_at = min(reload.due_at, time.monotonic() + reload.deadline_s)
            if reload.has_arrived() and self._is_trusted(reload):
                self._counts["reloaded"] += len(reload.pages)
                self._park(request_id)
                arrived.add(request_id)
        return arrived

    def take_back(self) -> None:
        """Between steps: parked requests start again if their blocks are in doubt, or if they have
        kept none. One that has kept none may need more than is free, and would hold up those that
        are parked behind it, whose blocks it waits for."""
        for request_id, reload in list(self._parked.items()):
            request = reload.chain.request
            goes_on = self._is_trusted(reload) and request.num_computed_tokens
            if not goes_on and self._waiting.start_again(request):
                del self._parked[request_id]

    def note_start(self, request: Request) -> None:
        """vLLM has counted the whole reload as `cached_tokens` when it ordered it. A request that
        kept nothing is counted anew by vLLM itself, and one that was preempted not at all."""
        self._following.pop(request.request_id, None)
        was_parked = self._parked.pop(request.request_id, None)
        stats, kept = request.prefill_stats, request.num_computed_tokens
        if was_parked and stats and kept and not request.num_preemptions:
            local = min(stats.num_local_cached_tokens, kept)
            stats.set(request.num_prompt_tokens, local, kept - local)

    def forget(self, request_id: str) -> None:
        """The request has ended. A reload that is open ends with the next plan."""
        self._parked.pop(request_id, None)
        self._following.pop(request_id, None)

    def _next_block(self, chain: Chain) -> bytes:
        """vLLM's hash, which covers the tenant, of the first block that the request lacks."""
        return self._layout.hashes(chain.request, chain.local, chain.local + 1)[0]

    def _is_under_way(self, reload: _Reload) -> bool:
        """vLLM shares a reload's blocks from the step in which its request stops waiting."""
        request = reload.chain.request
        held = self._open.get(request.request_id) or self._parked.get(request.request_id)
        return held is reload and request.status == RequestStatus.WAITING_FOR_REMOTE_KVS

    def _ask(
        self, reload: _Reload, positions: list[int], keys: list[bytes], deadline_s: float
    ) -> None:
        reload.asked, reload.outcome = positions, None
        chain, pages = reload.chain, [reload.pages[position] for position in positions]
        request_id, tenant = chain.request.request_id, chain.order.terms.tenant
        self._operations.reload(
            chain.generation, request_id, keys, pages, deadline_s, tenant, reload.note_outcome
        )

    def _park(self, request_id: str) -> None:
        reload = self._open.pop(request_id)
        if (outcome := reload.outcome) and reload.pages and not reload.spares:
            tokens = reload.tokens * outcome.blocks // len(reload.pages)
            self._prospects.note_end(tokens, outcome.took_s, outcome.late, time.monotonic())
        if not reload.chain.request.is_finished():
            self._parked[request_id] = reload

    def _is_trusted(self, reload: _Reload) -> bool:
        """Whether its blocks are of the weights that the request will run on."""
        return self._chains.is_current(reload.chain) and not self._weights.in_doubt

    def _has_failed(self, reload: _Reload) -> bool:
        if reload.outcome is None:
            fell_short = self._is_overdue(reload)
        else:
            fell_short = not reload.has_arrived() if reload.spares else reload.has_missed()
        over = reload.chain.request.is_finished() or self._operations.stalled
        return fell_short or over or not self._is_trusted(reload)

    def _is_overdue(self, reload: _Reload) -> bool:
        return time.monotonic() > reload.due_at + SILENCE_S

    def _abandon(self, reload: _Reload) -> list[int] | None:
        """What vLLM recomputes is offloaded again. Returns the entry for `StepPlan.abandoned`."""
        in_part, chain = self._layout.keeps_partial_reloads, reload.chain
        kept = reload.count_loaded() if in_part and self._is_trusted(reload) else 0
        late = reload.outcome.late if reload.outcome else self._is_overdue(reload)
        if not late:  # late blocks are still in the store, which is better off without copies
            chain.fillers = reload.fillers()
            if not reload.spares:
                chain.offloaded = min(chain.offloaded, chain.local + kept)
        self._counts["reloaded"] += kept
        self._counts["late" if late else "lost"] += len(reload.pages) - kept
        return [block_id for _, block_id in reload.pages.values()][kept:] if in_part else None
