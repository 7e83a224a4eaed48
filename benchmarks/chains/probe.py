"""Puts the same requests to a store again and again, to count the prefix hits of each state.

It stores nothing unless asked to, so a loss is not healed while it is being measured.
"""

import contextlib
import heapq
import itertools
from collections.abc import Iterator, Sequence

from kvpact import Completion, Executor, HostPool
from kvpact.harness.cluster import reserve_port
from kvpact.harness.load.driver import generation_name
from kvpact.harness.load.rank import NAMESPACE
from kvpact.harness.load.recording import block_hash
from kvpact.harness.plan import Plan
from kvpact.harness.workloads import Race, Request

AT_ONCE = 8
SAMPLE_BLOCKS = 250_000


def sample(plan: Plan, later: int = 0) -> list[Request]:
    """The requests that would have followed the run, or the `later` lot of as many again."""
    workload, from_s = plan.workload, plan.seconds
    if isinstance(workload, Race) and not later:  # later rounds have nothing from earlier ones
        from_s = max(0, from_s - SAMPLE_BLOCKS / plan.replicas / workload.blocks_per_s)
    each = (workload.requests(r, plan.replicas, from_s) for r in range(plan.replicas))
    requests, blocks = [], 0
    for request in heapq.merge(*each, key=lambda request: request.due_s):
        blocks += len(request.chain)
        if blocks > (later + 1) * SAMPLE_BLOCKS:
            break
        if blocks > later * SAMPLE_BLOCKS:
            requests.append(request)
    return requests


class Probe(contextlib.ExitStack):
    """A new replica, which knows nothing of any node's health."""

    def __init__(self, plan: Plan) -> None:
        super().__init__()
        self._plan, self._ids = plan, itertools.count()
        addresses = [reserve_port(self) for _ in range(plan.ranks)]
        common = {"store": plan.store, "ranks": addresses, "namespace": NAMESPACE}
        common["generation"] = generation_name(plan, 0)
        slots = AT_ONCE * plan.workload.longest_request
        self._ranks = [
            self.enter_context(Executor(HostPool(slots, plan.slice_bytes), rank=rank, **common))
            for rank in range(plan.ranks)
        ]
        for executor in self._ranks:
            executor.wait_ready(60)

    def _run(self, kind: str, key_lists: Sequence[Sequence[bytes]]) -> list[Completion]:
        submissions, slot = [], 0
        for keys in filter(None, key_lists):
            slots = [range(slot, slot + len(keys))] if kind in ("reload", "offload") else []
            op_id, slot = next(self._ids), slot + len(keys)
            options = {"if_absent": True} if kind == "offload" else {}
            calls = [getattr(rank, kind) for rank in self._ranks]
            submissions.append([call(op_id, keys, *slots, **options) for call in calls])
        return [[each.result(30) for each in ranks][0] for ranks in submissions]  # noqa: RUF015

    def _matched(self, requests: list[Request]) -> Iterator[list[tuple[Request, Completion]]]:
        for start in range(0, len(requests), AT_ONCE):
            some = requests[start : start + AT_ONCE]
            chains = [list(map(block_hash, request.chain)) for request in some]
            found = self._run("match" if self._plan.placed_keys else "lookup", chains)
            yield list(zip(some, found, strict=True))

    def prefix_hits(self, requests: list[Request]) -> int:
        hits, cached = 0, self._plan.prompt_cache
        for some in self._matched(requests):
            prefixes = [done.exact_keys[cached * r.shared : done.leading_hits] for r, done in some]
            hits += sum(done.leading_hits for done in self._run("reload", prefixes))
        return hits

    def stored_whole(self, requests: list[Request]) -> float:
        """The share of the requests with new blocks that stored all of them."""
        whole = []
        for some in self._matched(requests):
            rests = [done.keys[done.leading_hits :] for _, done in some]
            whole += [all(done.ok) for done in self._run("offload", rests)]
        return sum(whole) / len(whole)
