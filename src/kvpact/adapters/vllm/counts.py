"""Blocks by what became of them, in vLLM's own log and metrics. docs/vllm.md lists the outcomes."""

from collections import Counter
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

OUTCOMES = ("reloaded", "late", "lost", "offloaded", "dropped")


class BlockCounts(KVConnectorStats):
    data: dict[str, int]

    def reset(self) -> None:
        self.data = {}

    def aggregate(self, other: "BlockCounts") -> "BlockCounts":
        self.data = dict(Counter(self.data) + Counter(other.data))
        return self

    def reduce(self) -> dict[str, int]:
        return {f"kvpact blocks {outcome}": count for outcome, count in self.data.items()}

    def is_empty(self) -> bool:
        return not self.data


class BlockMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        counter = self._counter_cls(
            name="vllm:kvpact_blocks",
            documentation="Blocks that kvpact was to reload or offload, by outcome.",
            labelnames=[*self._labelnames, "outcome"],
        )
        self._series = {
            (engine, outcome): counter.labels(*labels, outcome)
            for engine, labels in self.per_engine_labelvalues.items()
            for outcome in OUTCOMES
        }

    def observe(self, transfer_stats_data: dict[str, int], engine_idx: int = 0) -> None:
        for outcome, count in transfer_stats_data.items():
            self._series[engine_idx, outcome].inc(count)
