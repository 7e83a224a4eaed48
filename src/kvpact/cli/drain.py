"""`kvpact drain`: take a node out of a store in etcd, or let it back in."""

import argparse
import re
from typing import Any

from kvpact.cli.arguments import say

TIMEOUT_S, ASK_S = 60.0, 0.5


def add_parser(subparsers: Any) -> None:
    about = "move a node's share to the others, and keep it out of the store"
    parser = subparsers.add_parser("drain", help=about, description=about)
    parser.add_argument("node", metavar="HOST:PORT", help="or the id that `kvpact status` shows")
    parser.add_argument("--store", required=True, metavar="etcd://HOST:PORT,.../NAME")
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--no-wait", action="store_true", help="return once the drain has begun")
    how.add_argument(
        "--gone",
        action="store_true",
        help="the node will never run again, so `kvpact retire` need not wait for it",
    )
    how.add_argument("--undo", action="store_true", help="let a drained node join again")
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.cluster.operator.admin import Admin, described
    from kvpact.net.address import join_address, split_address
    from kvpact.net.query import ask_nodes
    from kvpact.protocol.queries import AskStats, NodeStats
    from kvpact.store_option.locator import EtcdStore, parse_store

    location, node = parse_store(arguments.store), arguments.node.lower()
    if not re.fullmatch("[0-9a-f]{32}", node):
        node = join_address(*split_address(arguments.node))
    if not isinstance(location, EtcdStore):
        raise ValueError(
            "only a store in etcd can drain a node; give --store etcd://HOST:PORT,.../NAME"
        )
    admin = Admin(location)
    if arguments.undo:
        drained = current.drained if (current := admin.existing().map) else ()
        known = current.members if current else ()
        if current and node not in current.barred:  # or no node can have come after the drained one
            known += current.absent
        if any(volume.address == node for volume in known if volume not in drained):
            drained = tuple(volume for volume in drained if volume.address != node)  # had it before
        if not any(node in (volume.name, volume.address) for volume in drained):
            others = ", ".join(sorted(volume.address for volume in drained)) or "none"
            raise ValueError(f"{node} was not drained; these were: {others}")
        admin.end_drain(node)
        print(f"{node} may join {location} again")
        return 0
    volumes = admin.find_dead(node) if arguments.gone else [admin.find(node)]
    for volume in volumes:
        admin.start_drain(volume.name, bars_address=not arguments.gone)
    print(f"draining {node}", flush=True)
    if arguments.no_wait:
        return 0
    (stats,) = ask_nodes([volumes[0].address], AskStats(0), None, ASK_S, admin.store_id)
    if isinstance(stats, NodeStats) and stats.disk_trouble:
        print(
            "the drain waits for a drive that cannot be read, unless the node is restarted "
            f"without that --disk: {stats.disk_trouble}"
        )
    for volume in reversed(volumes):  # which keeps their order among the drained
        has_left = admin.wait_drained(volume.name, TIMEOUT_S)
        if arguments.gone:
            admin.give_up_on(volume.name)
        elif not has_left:
            say(
                f"kvpact drain: {node} is silent, and still has its blocks. It hands them over if "
                "it returns; if it is gone for good, run this again with --gone"
            )
            return 1
        print(f"{described(volume)} has left {location}, and stays out until `kvpact drain --undo`")
    now = admin.snapshot()
    for volume in now.map.members if now.map and arguments.gone else ():
        if volume.address == node and volume.name not in now.running:
            say(f"kvpact drain: the present node at {node} is silent too; its id is {volume.name}")
            return 1
    return 0
