"""`kvpact status`: each node's health, fill and rates, and the load on its link."""

import argparse
import sys
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from kvpact.cli.tables import aligned, printable
from kvpact.sizes import format_size

if TYPE_CHECKING:
    from kvpact.cli.identities import Difference, Identity
    from kvpact.cli.survey import NodeStatus, StoreStatus

SECONDS = (0.05, 3600.0)
MAX_SHOWN_PARTS = 20  # two different models differ in hundreds of settings
CLEAR_SCREEN = "\x1b[H\x1b[J"
HEADINGS = (
    *("NODE", "HEALTH", "SHARE", "FILL", "CAPACITY", "BLOCKS", "IN/S", "OUT/S"),
    *("STORED/S", "HITS/S", "MISSES/S", "ONCE HELD", "EVICTED/S", "EVICTION AGE", "UP"),
)
LOAD_HEADINGS = (
    "NODE",
    "BUSY IN",
    "BUSY OUT",
    "WAIT IN",
    "WAIT OUT",
    "SHED/S",
    "STALLED",
    "RELEASE",
    "RACK",
)
DISK_HEADINGS = (
    *("NODE", "DRIVES", "FILL", "CAPACITY", "BLOCKS", "HITS/S", "READ/S", "WRITTEN/S"),
    *("SKIPPED/S", "WRITES/DAY", "WEAR", "BUDGET LEFT"),
)


def add_parser(subparsers: Any) -> None:
    about = "show each store node's health, fill and rates, and the load on its link"
    parser = subparsers.add_parser(
        "status",
        help=about,
        description=about,
        epilog="Exits with 0 if every node is ok, 1 if not, and 2 if etcd cannot be read.",
    )
    parser.add_argument(
        "--store",
        default="127.0.0.1:7400",
        help="HOST:PORT,... or etcd://HOST:PORT,.../NAME (default: only %(default)s)",
    )
    what = parser.add_mutually_exclusive_group()
    what.add_argument("--watch", action="store_true", help="go on until interrupted")
    what.add_argument(
        "--identities", action="store_true", help="list the models and generations that it holds"
    )
    what.add_argument("--tenants", action="store_true", help="list what each tenant holds")
    parser.add_argument("--json", action="store_true", help="one object a line")
    parser.add_argument(
        "--interval", type=float, default=1.0, metavar="SECONDS", help="for rates (default: 1)"
    )
    parser.add_argument(
        "--timeout", type=float, default=2.0, metavar="SECONDS", help="for a node (default: 2)"
    )
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from msgspec import json

    from kvpact.cli.survey import Survey

    for name in ("interval", "timeout"):
        if not SECONDS[0] <= getattr(arguments, name) <= SECONDS[1]:
            raise ValueError(f"--{name} is {SECONDS[0]:g} to {SECONDS[1]:g} seconds")
    if arguments.identities:
        return _show_identities(arguments)
    if arguments.tenants:
        return _show_tenants(arguments)
    survey = Survey(arguments.store, arguments.timeout)
    survey.look()
    while True:
        time.sleep(arguments.interval)
        status = survey.look()
        if arguments.json:
            print(json.encode(status).decode(), flush=True)
        else:
            live = CLEAR_SCREEN if sys.stdout.isatty() else "\n"
            print(live * arguments.watch + _table(status), flush=True)
        if not arguments.watch:
            return 0 if status.well else 1


def _show_identities(arguments: argparse.Namespace) -> int:
    from msgspec import json

    from kvpact.cli.identities import compare, list_identities
    from kvpact.cli.survey import parse_own_store

    store = parse_own_store(arguments.store)
    identities, unreached = list_identities(store, arguments.timeout)
    rows = [
        (i.id, f"{i.blocks:,}", format_size(i.stored_bytes), str(i.links), _duration(i.idle_s))
        for i in identities
    ]
    lines = aligned([("IDENTITY", "BLOCKS", "SIZE", "LINKS", "IDLE"), *rows], left=1)
    parts = ["PARTS", *map(_parts, identities)]
    differences = compare(identities, store, arguments.timeout)
    if arguments.json:
        print(json.encode({"identities": identities, "differences": differences}).decode())
    elif identities:
        lines = [f"{line}  {text}" for line, text in zip(lines, parts, strict=True)]
        print(printable([*lines, *(line for found in differences for line in _explained(found))]))
    else:
        print("no node that answered holds any")
    return _name_unreached(unreached)


def _show_tenants(arguments: argparse.Namespace) -> int:
    from msgspec import json

    from kvpact.cli.survey import parse_own_store
    from kvpact.cli.tenants import list_tenants, table

    tenants, unreached = list_tenants(parse_own_store(arguments.store), arguments.timeout)
    if arguments.json:
        print(json.encode({"tenants": tenants}).decode())
    else:
        print(table(tenants) if tenants else "no node that answered knows any")
    return _name_unreached(unreached)


def _name_unreached(unreached: Sequence[ConnectionError]) -> int:
    for error in unreached:
        print(f"kvpact status: could not reach {error}", file=sys.stderr)
    return 1 if unreached else 0


def _parts(identity: "Identity") -> str:
    if not identity.id.strip("0"):
        return "(written by release 0.1, which recorded none)"
    return identity.description or "(not used since the nodes started)"


def _explained(difference: "Difference") -> list[str]:
    lines = ["", f"{difference.id} shares nothing with {difference.other_id}:"]
    for name, (own, other) in list(difference.parts.items())[:MAX_SHOWN_PARTS]:
        lines.append(f"  {name}: {own or 'unset'}, against {other or 'unset'}")
    if (more := len(difference.parts) - MAX_SHOWN_PARTS) > 0:
        lines.append(f"  and {more} more, which --json lists")
    if not difference.parts:
        lines.append(
            "  the store is spelled differently, or the shards or a long name's end differ"
        )
    return lines


def _table(status: "StoreStatus") -> str:
    from kvpact.cli.racks import rack_rows
    from kvpact.cli.releases import describe_releases

    lines = aligned([HEADINGS, *map(_row, status.nodes)], left=2)
    if loads := [_load_row(node) for node in status.nodes if node.stats]:
        lines += ["", *aligned([LOAD_HEADINGS, *loads], left=1)]
    if tiered := [node for node in status.nodes if node.stats and node.stats["drives"]]:
        lines += ["", *aligned([DISK_HEADINGS, *map(_disk_row, tiered)], left=1)]
    if racks := rack_rows(status.nodes):
        lines += ["", *aligned(racks, left=1)]
    down = [f"{node.address} is {node.health}: {node.cause}" for node in status.nodes if node.cause]
    drained = [f"drained and kept out: {', '.join(status.drained)}"] * bool(status.drained)
    lines += ["", *down, *drained, *describe_releases(status.nodes), _summary(status)]
    if ratios := status.hit_ratios:
        lines.append(
            "memory's "
            * bool(tiered)
            + f"hit ratio {ratios['1']:.1%}; it would be about {ratios['0.5']:.1%} at half the "
            f"capacity, {ratios['2']:.1%} at twice, and {ratios['4']:.1%} at four times"
        )
    if tiered:
        lines.append(_tiers(tiered))
    lines += _retention(status.nodes)
    if short := sum(int(node.stats["short_blocks"] or 0) for node in status.nodes if node.stats):
        lines.append(f"{short:,} blocks are short of their second copy")
    if status.trouble:
        lines.append(f"these are the nodes last known: {status.trouble}")
    return printable(lines)


def _row(node: "NodeStatus") -> Sequence[str]:
    cells = [node.address, node.health, "" if node.share is None else f"{node.share:.1%}"]
    if stats := node.stats:
        cells += [
            f"{node.fill:.0%}",
            format_size(stats["capacity_bytes"] or 0),
            f"{stats['blocks']:,}",
        ]
        if rates := node.rates:
            cells += [format_size(rates["bytes_in"]), format_size(rates["bytes_out"])]
            # A match stops at its first miss, so a node learns of the rest when they are stored.
            missed = rates["missed_new"] + rates["missed_evicted"]
            cells += [f"{rate:,.0f}" for rate in (rates["published"], rates["hits"], missed)]
            cells += [f"{rates['missed_evicted'] / missed:.0%}" if missed else "-"]
            cells += [f"{rates['evicted']:,.0f}"]
        else:
            cells += ["-"] * 7
        cells += [_duration(stats["eviction_age_s"]), _duration(stats["uptime_s"])]
    return cells + [""] * (len(HEADINGS) - len(cells))


def _load_row(node: "NodeStatus") -> Sequence[str]:
    assert node.stats
    stats, rates = node.stats, node.rates
    # Busy time is counted in steps, so a short interval can show a little more than all of it.
    busy = [f"{min(rates[f'busy_{way}_s'], 1):.0%}" if rates else "-" for way in ("in", "out")]
    waits = [f"{1000 * (stats[f'wait_{way}_s'] or 0):,.0f} ms" for way in ("in", "out")]
    shed = f"{rates['shed_in'] + rates['shed_out']:,.1f}" if rates else "-"
    stalled = f"{stats['stalled_share']:.0%}"
    return [node.address, *busy, *waits, shed, stalled, node.release or "", node.rack or ""]


def _disk_row(node: "NodeStatus") -> Sequence[str]:
    assert node.stats
    stats, rates = {name: value or 0 for name, value in node.stats.items()}, node.rates
    capacity, spare = stats["disk_capacity_bytes"], node.stats["disk_spare_bytes"]
    cells = [node.address, f"{stats['drives_well']}/{stats['drives']}"]
    cells += [f"{stats['disk_used_bytes'] / capacity:.0%}", format_size(capacity)]
    cells += [f"{stats['disk_blocks']:,}"]
    if rates:
        cells += [f"{rates['disk_hits']:,.0f}", format_size(rates["disk_bytes_read"])]
        cells += [format_size(rates["disk_bytes_written"]), f"{rates['disk_skipped']:,.0f}"]
        cells += [f"{rates['disk_bytes_written'] * 86400 / capacity:,.1f}"]
    else:
        cells += ["-"] * 5
    cells += [f"{stats['disk_lifetime_bytes'] / capacity:,.1f}"]
    return [*cells, "unlimited" if spare is None else format_size(max(spare, 0))]


def _tiers(nodes: Sequence["NodeStatus"]) -> str:
    hits, from_disks, stored, for_space, for_budget = (
        sum(node.stats[name] or 0 for node in nodes if node.stats)
        for name in ("hits", "disk_hits", "published", "missed_for_space", "missed_for_budget")
    )
    wanted = max(hits + stored, 1)
    return (
        f"since their start, {max(hits - from_disks, 0) / wanted:.1%} hit in memory and "
        f"{from_disks / wanted:.1%} on disk; twice the disk would add "
        f"{100 * for_space / wanted:.1f} points, and unlimited writes up to "
        f"{100 * for_budget / wanted:.1f}"
    )


def _retention(nodes: Sequence["NodeStatus"]) -> list[str]:
    def total(name: str) -> int:
        return int(sum(node.stats[name] or 0 for node in nodes if node.stats))

    held = [total(f"{tier}retained_bytes") for tier in ("", "disk_")]
    limits = [total(f"{tier}retainable_bytes") for tier in ("", "disk_")]
    asked = total("retentions") + (refused := total("retentions_refused"))
    parts = [f"{format_size(a)} of {format_size(b)}" for a, b in zip(held, limits, strict=True)]
    line = f"retained: {parts[0]} in memory" + f", {parts[1]} on disk" * bool(limits[1])
    return [f"{line}; {refused:,} of {asked:,} blocks were refused"] * bool(asked or any(held))


def _summary(status: "StoreStatus") -> str:
    stats = [node.stats for node in status.nodes if node.stats]
    used, capacity = (sum(s[name] or 0 for s in stats) for name in ("used_bytes", "capacity_bytes"))
    written = sum(node.rates["bytes_in"] for node in status.nodes if node.rates)
    parts = [
        f"{len(stats)} of {len(status.nodes)} nodes up",
        f"{format_size(used)} of {format_size(capacity)}",
    ]
    if written:
        parts.append(
            f"{format_size(written)}/s written, which fills it in {_duration(capacity / written)}"
        )
    if status.map_version is not None:
        parts.append(f"map {status.map_version}")
    return "; ".join(parts)


def _duration(seconds: float | None) -> str:
    if seconds is None:
        return "-"
    for unit, length_s in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.1f} {unit}"
    return f"{seconds:.1f} s"
