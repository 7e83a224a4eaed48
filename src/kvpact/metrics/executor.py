"""One rank's metrics. The counts live in its channel, so they outlast an executor process."""

import os
import time
from collections.abc import Callable, Iterator, Mapping

from prometheus_client import Histogram
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from kvpact.backends.protection import outdated_slices
from kvpact.client.results import KINDS, REASONS, VERDICTS, MissCause, Pressure
from kvpact.client.stats import read_stats
from kvpact.ipc.channel import CODES, HEARTBEAT_NS, MISSES, OUTCOMES, STATE, SWITCHING, Channel
from kvpact.ipc.records import MATCH, OFFLOAD, READY, RELOAD, Config, Readiness
from kvpact.protocol import codes
from kvpact.timing import SUSPECT_S

LATENCY_BUCKETS_S = (0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)

_ALWAYS = {
    *((OFFLOAD, code) for code in (codes.STORED, codes.UNDECIDED)),
    *((RELOAD, code) for code in (codes.HIT, codes.ABSENT, codes.CHECKSUM, codes.UNDECIDED)),
    (RELOAD, codes.WRONG_KEY),
    *((kind, codes.DEADLINE) for kind in (RELOAD, MATCH)),
}

Labels = tuple[str, ...]


class ExecutorMetrics(Collector):
    def __init__(
        self, config: Config, channel: Channel, readiness: Callable[[], Readiness]
    ) -> None:
        self._words = channel.words
        self._readiness = readiness
        self._limit = config.max_queued_blocks
        replica = os.environ.get("KVPACT_REPLICA") or config.ranks[0]
        self._who = {"replica": replica, "rank": str(config.rank)}
        self._latency = Histogram(
            "kvpact_rank_operation_seconds",
            "From the executor's taking an operation to its verdict.",
            [*self._who, "kind"],
            registry=None,
            buckets=LATENCY_BUCKETS_S,
        )
        self._timers = [self._latency.labels(**self._who, kind=kind) for kind in KINDS]
        self._open: dict[int, tuple[int, float]] = {}

    def taken(self, handle: int, kind: int) -> None:
        self._open[handle] = (kind, time.monotonic())

    def done(self, handle: int) -> None:
        kind, taken_s = self._open.pop(handle)
        self._timers[kind].observe(time.monotonic() - taken_s)

    def collect(self) -> Iterator[Metric]:
        # This thread answers even if the loop is stuck, and the scheduler then refuses all work.
        turning = time.monotonic_ns() - self._words[HEARTBEAT_NS] < SUSPECT_S * 1e9
        formed = turning and self._words[STATE] == READY and not self._words[SWITCHING]
        stats = read_stats(self._words, self._readiness(), formed, self._limit, None)
        for name, about, value in (
            ("ready", "1 while the rank takes work.", stats.ready),
            ("generation_private", "1 while it shares no blocks.", stats.generation_private),
            ("generation_retired", "1 once the store refuses it.", stats.generation_retired),
            ("prefix_blocks_total", "Blocks in the chains of matches.", stats.prefix_blocks),
            ("prefix_hits_total", "Of those, found: reloaded or not.", stats.prefix_hits),
        ):
            yield self._family(name, about, {(): value})
        yield self._family("pressure", "0 when idle, 1 when work is refused.", {(): stats.pressure})
        yield self._family(
            "queued_blocks",
            "Blocks whose completion the scheduler has not taken.",
            {(kind,): count for kind, count in stats.queued_blocks.items()},
            "kind",
        )
        yield self._family("max_queued_blocks", "The limit, for each kind.", {(): self._limit})
        yield self._family(
            "node_share",
            "The share of its blocks that a store node is sent, for nodes that do not get all.",
            {(node,): share for node, share in stats.nodes.items() if share < 1},
            "node",
        )
        yield self._family("nodes", "Store nodes that the rank knows.", {(): len(stats.nodes)})
        yield self._family(
            "blocks_total", "Blocks, by outcome.", self._outcomes(), "kind", "verdict", "reason"
        )
        about = "Calls that missed a block, by what had become of the first."
        yield self._family("misses_total", about, self._misses(), "kind", "cause")
        yield self._family(
            "refusals_total",
            "Operations refused at once.",
            {(pressure,): stats.refusals[pressure] for pressure in Pressure},
            "pressure",
        )
        yield self._family(
            "outdated_slices_total",
            "Slices that its executor reloaded by an older encryption key, or with no tag.",
            {(lack,): count for lack, count in outdated_slices.items()},
            "reason",
        )
        restarts = stats.executor_restarts
        yield self._family("executor_restarts_total", "Executors that died.", {(): restarts})
        for family in self._latency.collect():
            family.samples = [s for s in family.samples if not s.name.endswith("_created")]
            yield family

    def _misses(self) -> dict[Labels, int]:
        return {
            (kind, cause): count
            for index, kind in enumerate(KINDS)
            for at, cause in enumerate(MissCause)
            if (count := self._words[MISSES + index * CODES + at]) or index == MATCH
        }

    def _outcomes(self) -> dict[Labels, int]:
        """A series that starts above 0 shows no increase, so those for alerts always exist."""
        return {
            (kind, verdict, REASONS.get(code, "")): count
            for index, kind in enumerate(KINDS)
            for code, verdict in enumerate(VERDICTS[kind])
            if (count := self._words[OUTCOMES + index * CODES + code]) or (index, code) in _ALWAYS
        }

    def _family(self, name: str, about: str, values: Mapping[Labels, float], *by: str) -> Metric:
        name = f"kvpact_rank_{name}"
        kind = "counter" if name.endswith("_total") else "gauge"
        family = Metric(name.removesuffix("_total"), about, kind)
        for labels, value in values.items():
            family.add_sample(name, self._who | dict(zip(by, labels, strict=True)), value)
        return family
