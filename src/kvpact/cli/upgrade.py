"""`kvpact upgrade`: finish a rolling upgrade, once every node runs this release."""

import argparse
import sys
from collections.abc import Sequence
from typing import Any

TIMEOUT_S = 5.0


def add_parser(subparsers: Any) -> None:
    about = "finish an upgrade: turn on this release's format, after which no node can go back"
    parser = subparsers.add_parser("upgrade", help=about, description=about)
    parser.add_argument("--store", required=True, help="HOST:PORT,..., etcd://... or valkey://...")
    parser.add_argument("--force", action="store_true", help="even if some nodes do not answer")
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.cli.revoking import add_entry
    from kvpact.cli.survey import Survey, parse_own_store
    from kvpact.cluster.operator.admin import Admin
    from kvpact.protocol.revocations import upgrade_to
    from kvpact.protocol.version import LEVEL
    from kvpact.store_option.locator import EtcdStore, ValkeyStore, parse_store

    if isinstance(parse_store(arguments.store), ValkeyStore):
        return _finish_on_valkey(arguments.store)
    nodes = Survey(arguments.store, TIMEOUT_S).look().nodes
    for node in nodes:
        if node.stats and (node.stats["level"] or 0) < LEVEL:
            raise ValueError(f"{node.address} still runs {node.release}; upgrade every node first")
        if not (node.stats or arguments.force):
            raise ValueError(
                f"{node.address} is {node.health}, so its release is unknown; bring it back, or "
                "give --force"
            )
    if isinstance(store := parse_own_store(arguments.store), EtcdStore):
        records = (admin := Admin(store)).snapshot().records
        for record in records.values():  # drained nodes have one too
            if record.level < LEVEL:
                raise ValueError(
                    f"{record.volume.address} still runs an earlier release; upgrade or stop it"
                )
    unconfirmed = add_entry(store, upgrade_to(LEVEL)).unconfirmed
    if isinstance(store, EtcdStore):
        admin.note_upgrade(LEVEL)
    return _report(unconfirmed, len(nodes))


def _report(unconfirmed: Sequence[ConnectionError], nodes: int) -> int:
    from kvpact.protocol.version import RELEASE

    for error in unconfirmed:
        print(f"kvpact upgrade: not confirmed by {error}", file=sys.stderr)
    if not unconfirmed:
        print(f"the upgrade to {RELEASE} is finished on all {nodes} nodes")
    return 1 if unconfirmed else 0


def _finish_on_valkey(store: str) -> int:
    from kvpact.backends.valkey.location import parse_location
    from kvpact.backends.valkey.retire import finish_upgrade

    outcomes = finish_upgrade(parse_location(store))
    return _report(list(filter(None, outcomes)), len(outcomes))
