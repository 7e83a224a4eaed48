"""Blocks and requests by outcome, in vLLM's own log and metrics. docs/vllm.md lists them."""

from collections import Counter
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

from kvpact import MissCause
from kvpact.adapters.prospects import TOO_SLOW

_MISS = "as "  # since blocks and misses can both be `lost`


def miss(cause: str) -> str:
    """The name under which it is counted."""
    return _MISS + cause


OUTCOMES = {
    "blocks": ("reloaded", "late", "lost", "offloaded", "dropped", "not_retained"),
    "requests": ("prefill_hit", "prefill_missed", "bad_arguments", "outlasted"),
    "misses": tuple(map(miss, (*MissCause, TOO_SLOW))),
}
_COUNTED = {outcome: what for what, outcomes in OUTCOMES.items() for outcome in outcomes}


class BlockCounts(KVConnectorStats):
    data: dict[str, int]

    def reset(self) -> None:
        self.data = {}

    def aggregate(self, other: "BlockCounts") -> "BlockCounts":
        self.data = dict(Counter(self.data) + Counter(other.data))
        return self

    def reduce(self) -> dict[str, int]:
        return {f"kvpact {_COUNTED[name]} {name}": count for name, count in self.data.items()}

    def is_empty(self) -> bool:
        return not self.data


class BlockMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        counters = {
            what: self._counter_cls(
                name=f"vllm:kvpact_{what}",
                documentation=f"What became of {what} in the kvpact connector.",
                labelnames=[*self._labelnames, "outcome"],
            )
            for what in OUTCOMES
        }
        self._series = {
            (engine, outcome): counters[what].labels(*labels, outcome.removeprefix(_MISS))
            for engine, labels in self.per_engine_labelvalues.items()
            for outcome, what in _COUNTED.items()
        }

    def observe(self, transfer_stats_data: dict[str, int], engine_idx: int = 0) -> None:
        for outcome, count in transfer_stats_data.items():
            self._series[engine_idx, outcome].inc(count)
