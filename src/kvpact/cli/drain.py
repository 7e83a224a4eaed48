"""`kvpact drain`: take a node out of a store in etcd, or let it back in."""

import argparse
from typing import Any

TIMEOUT_S = 60.0


def add_parser(subparsers: Any) -> None:
    about = "move a node's share to the others, and keep it out of the store"
    parser = subparsers.add_parser("drain", help=about, description=about)
    parser.add_argument("node", metavar="HOST:PORT")
    parser.add_argument("--store", required=True, metavar="etcd://HOST:PORT,.../NAME")
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--no-wait", action="store_true", help="return once the drain has begun")
    how.add_argument(
        "--gone",
        action="store_true",
        help="the node will never run again, so neither `kvpact retire` nor its heirs wait for it",
    )
    how.add_argument("--undo", action="store_true", help="let a drained node join again")
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> None:
    from kvpact.membership.admin import Admin
    from kvpact.store_option.locator import EtcdStore, parse_store
    from kvpact.wire.address import join_address, split_address

    location, node = parse_store(arguments.store), join_address(*split_address(arguments.node))
    if not isinstance(location, EtcdStore):
        raise ValueError(
            "only a store in etcd can drain a node; give --store etcd://HOST:PORT,.../NAME"
        )
    admin = Admin(location)
    if arguments.undo:
        if node not in (drained := admin.existing().unwanted):
            raise ValueError(
                f"{node} was not drained; these were: {', '.join(sorted(drained)) or 'none'}"
            )
        admin.end_drain(node)
        print(f"{node} may join {location} again")
        return
    if arguments.gone and admin.give_up_on(node):
        print(f"{location} no longer waits for the earlier node at {node}; the present one stays")
        return
    admin.start_drain(node, arguments.gone)
    print(f"draining {node}", flush=True)
    if not arguments.no_wait:
        admin.wait_drained(node, TIMEOUT_S)
        print(f"{node} has left {location}, and stays out until `kvpact drain --undo`")
        if node in admin.snapshot().unheard:
            print("it has not heard of this; if it is gone for good, run this again with --gone")
