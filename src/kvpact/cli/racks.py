"""What `kvpact status` says of racks."""

from collections.abc import Sequence

from kvpact.cli.survey import NodeStatus
from kvpact.sizes import format_size

HEADINGS = ("RACK", "NODES UP", "SHARE", "FILL", "CAPACITY")


def rack_rows(nodes: Sequence[NodeStatus]) -> list[Sequence[str]]:
    """With their headings. None if no node has a rack. A node of a fixed list that is down cannot
    say its own."""
    by_rack: dict[str | None, list[NodeStatus]] = {}
    for node in sorted(nodes, key=lambda node: (not node.rack, node.rack or "")):
        by_rack.setdefault(node.rack or ("" if node.stats else None), []).append(node)
    if not any(by_rack):
        return []
    return [HEADINGS, *(_row(rack, own, len(nodes)) for rack, own in by_rack.items())]


def _row(rack: str | None, nodes: Sequence[NodeStatus], all_nodes: int) -> Sequence[str]:
    up = [node.stats for node in nodes if node.stats]
    used, capacity = (sum(s[name] or 0 for s in up) for name in ("used_bytes", "capacity_bytes"))
    share = sum(1 / all_nodes if node.share is None else node.share for node in nodes)
    return [
        rack or ("(unknown)" if rack is None else "(no --rack)"),
        f"{len(up)}/{len(nodes)}",
        f"{share:.1%}",
        f"{used / capacity:.0%}" if capacity else "-",
        format_size(capacity),
    ]
