"""A node's answers to a supervisor's probes. Each is why the probe fails, or empty if it passes.

They run on a scraper's thread and only read, so they answer even while the node's loop is stuck.
Neither depends on etcd, since an outage of that must not have all nodes restarted.
"""

from collections.abc import Callable

from kvpact.node.serve.node import Node
from kvpact.timing import RECOVERY_S, VERDICT_S


class NodeProbes:
    def __init__(self, node: Node, clock: Callable[[], float]) -> None:
        """`clock` is the one that the node's `stalls` are given."""
        self._node, self._clock = node, clock
        self.by_path = {
            "/livez": self.why_not_alive,
            "/healthz": self.why_not_alive,  # any unknown path gives the metrics, and so passes
            "/readyz": self.why_not_ready,
        }

    def why_not_alive(self) -> str:
        """Only what a restart would mend."""
        return self._stuck_for(RECOVERY_S)

    def why_not_ready(self) -> str:
        """A node is ready if ranks can find all its blocks, so that another may be stopped."""
        member, tier = self._node.context.member, self._node.context.tier
        if self._node.stopping:
            return "it is stopping"
        if tier and tier.is_starting:
            return "it is reading what its drives hold"
        return self._stuck_for(VERDICT_S) or (member.obstacle or member.absence if member else "")

    def _stuck_for(self, limit_s: float) -> str:
        still_s = self._node.stalls.open_s(self._clock())
        return f"its loop has not turned for {still_s:.0f} s" if still_s > limit_s else ""
