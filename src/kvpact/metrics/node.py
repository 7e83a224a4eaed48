"""A store node's metrics."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from kvpact.store.node import Node
from kvpact.wire.store_messages import HIT_RATIOS

_GAUGES = {
    "capacity_bytes": "Memory for blocks.",
    "used_bytes": "Memory that published and staged writes take.",
    "staged_bytes": "Bytes of writes that await their verdict.",
    "blocks": "Blocks held.",
    "staged_writes": "Writes that await their verdict.",
    "connections": "Open connections.",
}
_COUNTERS = {
    "requests": ("requests", "Messages handled."),
    "slices_in": ("received_slices", "Slices received."),
    "slices_out": ("sent_slices", "Slices sent."),
    "bytes_in": ("received_bytes", "Bytes of slices received."),
    "bytes_out": ("sent_bytes", "Bytes of slices sent."),
    "hits": ("hits", "Blocks that a reload found."),
    "misses": ("misses", "Blocks that a reload did not find."),
    "missed_new": ("missed_new_blocks", "Blocks stored that the node had never seen."),
    "missed_evicted": ("missed_evicted_blocks", "Blocks stored again after their eviction."),
    "published": ("published_writes", "Writes whose verdict was stored."),
    "aborted": ("aborted_writes", "Writes whose verdict was failed."),
    "expired": ("expired_writes", "Writes that were dropped without a verdict."),
    "evicted": ("evicted_blocks", "Blocks dropped to make room."),
}


class NodeMetrics(Collector):
    def __init__(self, node: Node) -> None:
        self._node = node

    def collect(self) -> Iterator[Metric]:
        stats = self._node.stats()
        about = "0 while the node holds no lease from etcd, and so serves nothing."
        yield GaugeMetricFamily("kvpact_node_serving", about, self._node.serving)
        for field, about in _GAUGES.items():
            yield GaugeMetricFamily(f"kvpact_node_{field}", about, getattr(stats, field))
        for field, (name, about) in _COUNTERS.items():
            yield CounterMetricFamily(f"kvpact_node_{name}", about, getattr(stats, field))
        if stats.eviction_age_s is not None:
            about = "How long the last evicted blocks had been stored."
            yield GaugeMetricFamily("kvpact_node_eviction_age_seconds", about, stats.eviction_age_s)
        if stats.hit_ratio is not None:
            about = "Of the bytes lately wanted, those held. Estimated, unless the scale is 1."
            ratios = GaugeMetricFamily("kvpact_node_hit_ratio", about, labels=["capacity_scale"])
            for scale, field in HIT_RATIOS.items():
                ratios.add_metric([f"{scale:g}"], getattr(stats, field))
            yield ratios
