"""`kvpact erase`: make the whole store drop a tenant's blocks, and overwrite their bytes."""

import argparse
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING

from kvpact.cli.arguments import Subparsers, UnconfirmedError, add_gone, say
from kvpact.timing import EXPIRY_S, VERDICT_S

if TYPE_CHECKING:  # so that other commands start without them
    from kvpact.executor.transfer.log_file import LogFile
    from kvpact.protocol.queries import HeldTenant
    from kvpact.store_option.locator import EtcdStore, FixedStore, ValkeyStore

# The unfinished write of a dead replica holds its room, and so a wipe, until it expires.
PATIENCE_S = EXPIRY_S + 2 * VERDICT_S
FORCE_HINT = " If not, give --force"


def add_parser(subparsers: Subparsers) -> None:
    about = "make the whole store drop a tenant's blocks, and overwrite their bytes"
    epilog = "Exits with 0 once every node has confirmed, and otherwise names the others."
    parser = subparsers.add_parser("erase", help=about, description=about, epilog=epilog)
    parser.add_argument("tenant", metavar="TENANT")
    parser.add_argument("--store", required=True, help="HOST:PORT,..., etcd://... or valkey://...")
    parser.add_argument("--yes", action="store_true", help="do not ask first")
    parser.add_argument(
        "--force", action="store_true", help="even if the name has blank space at an end"
    )
    add_gone(parser)
    about = "the files on the drives that nodes now run without have been destroyed"
    parser.add_argument("--drives-gone", action="store_true", help=about)
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.cli.lists import check_gone
    from kvpact.executor.transfer.log_file import LogFile
    from kvpact.keys.identity import tenant_id
    from kvpact.store_option.locator import ValkeyStore, parse_store

    name, tenant, store = (
        arguments.tenant,
        tenant_id(arguments.tenant),
        parse_store(arguments.store),
    )
    check_gone(store, arguments.gone)
    if not arguments.yes:
        _confirm(name)
    if isinstance(store, ValkeyStore):
        if not arguments.force:  # a server cannot say whether it has the tenant
            check_name(name, [], FORCE_HINT)
        unconfirmed = _erase_on_valkey(store, name, tenant, LogFile(arguments.store))
    else:
        flags = arguments.force, arguments.gone, arguments.drives_gone
        unconfirmed = _erase_on_nodes(store, name, tenant, LogFile(arguments.store), *flags)
    for error in unconfirmed:
        say(f"kvpact erase: not confirmed by {error}")
    if unconfirmed:
        say(
            "kvpact erase: they may still hold its blocks. Run it again once they are back, "
            "until every node has confirmed"
        )
    return 1 if unconfirmed else 0


def check_name(name: str, held: "Iterable[HeldTenant]", hint: str = "") -> None:
    """A name that a script has read from a file may have its line's end, which nobody sees."""
    bare = name.strip().removeprefix("\ufeff")
    if bare != name and all(each == type(each)(each.tenant, era=each.era) for each in held):
        raise ValueError(
            f"no node reports {name!r}, so nothing was changed; did you mean {bare!r}?{hint}"
        )


def _confirm(name: str) -> None:
    if not sys.stdin.isatty():
        raise ValueError(f"erasing {name!r} cannot be undone; give --yes")
    print(f"Erase all blocks of {name!r} for good? [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise ValueError("nothing was erased")


def _erase_on_nodes(
    store: "FixedStore | EtcdStore",
    name: str,
    tenant: bytes,
    own_log: "LogFile",
    force: bool,
    gives_up: bool,
    gives_up_drives: bool,
) -> list[ConnectionError]:
    from kvpact.cli.lists import check_none_left_out
    from kvpact.cli.revoking import add_entry, ask_about, await_wipes
    from kvpact.cli.tenants import number_after
    from kvpact.protocol.revocations import Log, erasure

    held = ask_about(store, tenant)
    if not force:
        check_name(name, held.values(), FORCE_HINT)
    eras = [Log(own_log.load()).eras.get(tenant, 0), *(each.era for each in held.values())]
    entry = erasure(tenant, number_after(eras))
    outcome = add_entry(store, entry, gives_up).only_of(held)
    if outcome.confirmed:
        own_log.add([entry])  # this machine's ranks bring it to the other nodes
    unwiped = await_wipes(outcome, entry, PATIENCE_S, gives_up_drives)
    done, nodes = (
        len(outcome.confirmed) - len(unwiped),
        len(outcome.confirmed + outcome.unconfirmed),
    )
    print(f"erased {name!r} on {done} of {nodes} nodes")
    if done and not any(each.blocks or each.disk_bytes for each in held.values()):
        print("they held no block of that name")
    for node in outcome.drained:
        say(f"kvpact erase: {node} was drained, and is out of reach. Destroy its files")
    if outcome.unconfirmed or unwiped:
        return outcome.unconfirmed + unwiped
    if outcome.may_be_a_part:
        raise UnconfirmedError(
            "no replica has called these nodes since they were empty, so they cannot tell whether "
            "--store lacks a node; run this again once one has"
        )
    check_none_left_out(outcome.left_out)
    return []


def _erase_on_valkey(
    store: "ValkeyStore", name: str, tenant: bytes, own_log: "LogFile"
) -> list[ConnectionError]:
    from kvpact.backends.valkey.retire import erase, latest_era
    from kvpact.cli.tenants import number_after
    from kvpact.protocol.revocations import Log, erasure

    latest, untold = latest_era(store, tenant)
    era = number_after([Log(own_log.load()).eras.get(tenant, 0), latest])
    outcomes = erase(store, tenant, era)
    if None in outcomes:
        own_log.add([erasure(tenant, era)])
    print(f"erased {name!r} on {outcomes.count(None)} of {len(outcomes)} nodes")
    unconfirmed = list(filter(None, outcomes)) or untold  # one in a later era has ignored this
    if not unconfirmed:
        say(
            "kvpact erase: Valkey has deleted the blocks, but cannot overwrite their bytes. Those "
            "stay in its free memory, and in its RDB and AOF files until it rewrites them"
        )
    return unconfirmed
