"""A store node's metrics."""

import time
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from kvpact.node.serve.node import Node
from kvpact.protocol.queries import HIT_RATIOS
from kvpact.timing import NODE_SILENCE_S

_GAUGES = {
    "capacity_bytes": "Memory for blocks.",
    "used_bytes": "Memory that published and staged writes take.",
    "staged_bytes": "Bytes of writes that await their verdict.",
    "blocks": "Blocks held.",
    "short_blocks": "Blocks with two copies, whose other one is missing or not yet confirmed.",
    "staged_writes": "Writes that await their verdict.",
    "connections": "Open connections.",
    "tenants": "Tenants with blocks in memory.",
    "flooding_tenants": "Tenants that flood the node while others use it.",
    "retained_bytes": "Memory that is kept for retained blocks.",
    "retainable_bytes": "The most that may be, for all tenants together.",
}
_COUNTERS = {
    "requests": ("requests", "Messages handled."),
    "slices_in": ("received_slices", "Slices received."),
    "slices_out": ("sent_slices", "Slices sent."),
    "bytes_in": ("received_bytes", "Bytes of slices received."),
    "plain_bytes_in": ("received_plain_bytes", "Their bytes before they were compressed."),
    "bytes_out": ("sent_bytes", "Bytes of slices sent."),
    "copied_in_bytes": ("copied_in_bytes", "Bytes of blocks received from other nodes."),
    "copied_out_bytes": ("copied_out_bytes", "Bytes of blocks sent to other nodes."),
    "hits": ("hits", "Blocks that a reload found."),
    "misses": ("misses", "Blocks that a reload did not find."),
    "missed_new": ("missed_new_blocks", "Blocks stored that the node had never seen."),
    "missed_evicted": ("missed_evicted_blocks", "Blocks stored again after their eviction."),
    "published": ("published_writes", "Writes whose verdict was stored."),
    "aborted": ("aborted_writes", "Writes whose verdict was failed."),
    "expired": ("expired_writes", "Writes that were dropped without a verdict."),
    "wrong_tags": ("wrong_tags", "Frames of slices that had changed since they were sent."),
    "evicted": ("evicted_blocks", "Blocks dropped to make room."),
    "evicted_for_flooding": ("evicted_for_flooding_blocks", "Those of flooding tenants."),
    "evicted_for_quota": ("evicted_for_quota_blocks", "Those of tenants at their quotas."),
    "lapsed": ("lapsed_blocks", "Blocks dropped from memory since their `expire_s` was over."),
    "outlasted": ("outlasting_blocks", "Blocks found to end later than a call's `expire_s`."),
    "hidden_by_date": ("hidden_by_date_blocks", "Blocks that missed by the store's date alone."),
    "hidden_by_key": ("hidden_by_key_blocks", "Blocks passed over for a caller without their key."),
    "refused_for_clock": ("refused_for_clock", "Expiring offloads' requests with a date in doubt."),
    "retentions": ("retentions", "Blocks retained or renewed, each time that was asked for."),
    "retentions_refused": ("refused_retentions", "Blocks that could not be retained."),
    "hidden_by_foreign_bans": (
        "hidden_by_foreign_bans",
        "Times that it passed over blocks for a ban from another fixed list.",
    ),
    "shed_walks": ("shed_walks", "Matches' questions that it was too far behind to answer."),
    "trials": ("trials", "Times that the node has timed its link for a replica."),
    "failed_trials": ("failed_trials", "Trials in which its link was too slow."),
}
_DISK_GAUGES = {
    "drives": "Drives given with --disk.",
    "drives_well": "Those that are indexed, and neither hang nor fail.",
    "disk_capacity_bytes": "Space for blocks on all drives.",
    "disk_used_bytes": "Space of the regions that hold blocks.",
    "disk_retained_bytes": "Space of the retained blocks on the drives.",
    "disk_retainable_bytes": "The most that they may have, for all tenants together.",
    "disk_blocks": "Blocks on the drives.",
    "disk_lifetime_bytes": "Bytes written to the drives, by earlier processes too.",
}
_DISK_COUNTERS = {
    "disk_hits": ("disk_hits", "Those of the hits that were read from a drive."),
    "disk_bytes_read": ("disk_read_bytes", "Bytes read from the drives into memory."),
    "disk_bytes_written": ("disk_written_bytes", "Bytes written to the drives."),
    "disk_evicted": ("disk_evicted_blocks", "Blocks overwritten on the drives."),
    "disk_declined": ("disk_declined_blocks", "Blocks not written, to keep within the budget."),
    "disk_skipped": ("disk_skipped_blocks", "Blocks that left memory before a drive got to them."),
    "disk_damaged": ("disk_damaged_blocks", "Blocks that could not be read back."),
    "disk_errors": ("disk_errors", "Calls on a drive that failed."),
    "disk_late": ("disk_late_requests", "Reloads that gave up waiting for a drive."),
    "missed_for_space": ("missed_for_space_blocks", "Misses that twice the disk would have hit."),
    "missed_for_budget": (
        "missed_for_budget_blocks",
        "Misses that unlimited writes would have hit.",
    ),
}
# Each has a field of `NodeStats` for either direction of the link.
_LINK: dict[str, tuple[type[CounterMetricFamily | GaugeMetricFamily], str, str]] = {
    "busy_{}_s": (CounterMetricFamily, "link_busy_seconds", "Time with a turn in flight."),
    "wait_{}_s": (GaugeMetricFamily, "link_wait_seconds", "Time needed for all that is queued."),
    "shed_{}": (CounterMetricFamily, "shed_jobs", "Transfers turned away by a full link."),
}


class NodeMetrics(Collector):
    def __init__(self, node: Node) -> None:
        self._node = node
        self._stalled_s = 0.0

    def collect(self) -> Iterator[Metric]:
        node, stats = self._node, self._node.stats()
        # This thread answers even if the loop is stuck, and the loop counts a stall only after it.
        stuck_s = node.stalls.open_s(time.clock_gettime(time.CLOCK_BOOTTIME))  # as its loop reads
        # The loop may be just between the two, and Prometheus takes any fall for a restart.
        self._stalled_s = max(self._stalled_s, stats.stalled_s + stuck_s)
        about = "Time in which the node could not have answered."
        yield CounterMetricFamily("kvpact_node_stalled_seconds", about, self._stalled_s)
        member, revoked = node.context.member, node.index.published.revoked
        handing_over = bool(member and member.is_handing_over)
        for name, about, value in (
            ("serving", "1 while it answers ranks.", node.serving and stuck_s < NODE_SILENCE_S),
            ("isolated", "1 while it serves without etcd.", node.serving and bool(stats.obstacle)),
            ("map_version", "Of its map; 0 without etcd.", member.map_version if member else 0),
            ("handing_over", "1 while it gives blocks to their new owners.", handing_over),
            ("revocations", "Entries in force of the log of revocations.", len(revoked.entries)),
            ("unwiped_revocations", "Those whose bytes are yet to be overwritten.", stats.unwiped),
            (
                "unwiped_expiry_seconds",
                "Since the first expiry whose bytes may be left.",
                node.erasures.expired_for_s,
            ),
            ("date_ahead_seconds", "Its machine's date less the store's.", stats.date_ahead_s),
        ):
            yield GaugeMetricFamily(f"kvpact_node_{name}", about, value)
        rack = GaugeMetricFamily("kvpact_node_rack", "1, labelled with --rack.", labels=["rack"])
        rack.add_metric([stats.rack], 1)
        yield rack
        for field, about in (_GAUGES | _DISK_GAUGES).items():
            yield GaugeMetricFamily(f"kvpact_node_{field}", about, getattr(stats, field))
        for field, (name, about) in (_COUNTERS | _DISK_COUNTERS).items():
            yield CounterMetricFamily(f"kvpact_node_{name}", about, getattr(stats, field))
        for field, (kind, name, about) in _LINK.items():
            family = kind(f"kvpact_node_{name}", about, labels=["direction"])
            for direction in ("in", "out"):
                family.add_metric([direction], getattr(stats, field.format(direction)))
            yield family
        if stats.eviction_age_s is not None:
            about = "How long the last evicted blocks had been stored."
            yield GaugeMetricFamily("kvpact_node_eviction_age_seconds", about, stats.eviction_age_s)
        if stats.disk_spare_bytes is not None:
            about = "Bytes that the drives' budgets would allow now."
            yield GaugeMetricFamily("kvpact_node_disk_spare_bytes", about, stats.disk_spare_bytes)
        if stats.hit_ratio is not None:
            about = "Of the bytes lately wanted, those held. Estimated, unless the scale is 1."
            ratios = GaugeMetricFamily("kvpact_node_hit_ratio", about, labels=["capacity_scale"])
            for scale, field in HIT_RATIOS.items():
                ratios.add_metric([f"{scale:g}"], getattr(stats, field))
            yield ratios
