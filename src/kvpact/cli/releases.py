"""What `kvpact status` says of the releases in a store."""

from collections import Counter
from collections.abc import Sequence

from kvpact.cli.survey import NodeStatus


def describe_releases(nodes: Sequence[NodeStatus]) -> list[str]:
    counts = Counter(node.release for node in nodes if node.release)
    stats = [{name: n or 0 for name, n in node.stats.items()} for node in nodes if node.stats]
    lines = []
    if len(counts) > 1:
        each = ", ".join(f"{count} on {release}" for release, count in counts.most_common())
        lines.append(f"the nodes' releases differ: {each}")
    elif any(own["level_in_force"] < own["level"] for own in stats):
        lines.append("the upgrade is not finished, so nodes can go back; `kvpact upgrade` ends it")
    if older_links := sum(own["older_links"] for own in stats):
        lines.append(f"replicas of an earlier release have {older_links:,} links open")
    return lines
