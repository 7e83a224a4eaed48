"""`kvpact retire`: make the whole store drop a generation and refuse it from then on."""

import argparse
import sys
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:  # so that other commands start without them
    from kvpact.store_option.locator import EtcdStore, FixedStore, Store

IN_USE_S = 60.0  # since the last request
TIMEOUT_S = 5.0


class GenerationUse(NamedTuple):
    """What a store knows of a generation."""

    known: bool
    links: int  # open, from executors
    idle_s: float | None
    unreached: list[ConnectionError]


def add_parser(subparsers: Any) -> None:
    about = "make the whole store drop a generation and refuse it from then on"
    parser = subparsers.add_parser("retire", help=about, description=about)
    parser.add_argument("generation", metavar="GENERATION")
    parser.add_argument("--store", required=True, help="HOST:PORT,..., etcd://... or valkey://...")
    parser.add_argument(
        "--force", action="store_true", help="even if it is in use, or unknown to the store"
    )
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.client.generations import check_name
    from kvpact.executor.transfer.log_file import LogFile
    from kvpact.keys.identity import generation_id
    from kvpact.protocol.revocations import retirement
    from kvpact.store_option.locator import EtcdStore, FixedStore, parse_store

    generation = arguments.generation
    check_name(generation)
    store = parse_store(arguments.store)
    if not arguments.force:
        _confirm(generation, _use_of(store, generation))
    entry = retirement(generation_id(generation))
    if isinstance(store, EtcdStore):
        status = _retire_in_etcd(store, generation, entry)
        LogFile(arguments.store).add([entry])
        return status
    outcomes: Sequence[object]
    if isinstance(store, FixedStore):
        outcomes = _revoke_in_list(store, entry)
    else:
        from kvpact.backends.valkey.retire import retire

        outcomes = retire(store, generation)
    if not all(isinstance(outcome, ConnectionError) for outcome in outcomes):
        LogFile(arguments.store).add([entry])  # this machine's ranks bring it to the other nodes
    return _report(outcomes, generation)


def _use_of(store: "Store", generation: str) -> GenerationUse:
    from kvpact.cli.identities import list_identities
    from kvpact.keys.identity import generation_id
    from kvpact.store_option.locator import ValkeyStore

    if isinstance(store, ValkeyStore):
        from kvpact.backends.valkey.retire import idle_times

        outcomes = idle_times(store, generation)
        idle = [outcome for outcome in outcomes if isinstance(outcome, float)]
        unreached = [outcome for outcome in outcomes if isinstance(outcome, ConnectionError)]
        return GenerationUse(bool(idle), 0, min(idle, default=None), unreached)
    identities, unreached = list_identities(store, TIMEOUT_S, generation_id(generation))
    idle = [identity.idle_s for identity in identities if identity.idle_s is not None]
    links = sum(identity.links for identity in identities)
    return GenerationUse(bool(identities), links, min(idle, default=None), unreached)


def _confirm(generation: str, use: GenerationUse) -> None:
    """Retiring cannot be undone. Raises ValueError unless it is clearly what was meant."""
    if not use.known:
        unreached = f" (could not reach {use.unreached[0]})" if use.unreached else ""
        raise ValueError(
            f"the store knows no generation {generation!r}{unreached}. Check the name (on kvpact's "
            "own nodes, with `kvpact status --identities`), or give --force"
        )
    if use.idle_s is not None and use.idle_s < IN_USE_S:
        sign = f"it was used {use.idle_s:.0f} s ago"
    elif use.links:
        sign = "running replicas used it last"
    else:
        return
    warning = f"{generation!r} seems to be in use: {sign}. Its replicas would stop caching"
    if not sys.stdin.isatty():
        raise ValueError(f"{warning}. Switch them first, or give --force")
    print(f"{warning}. Retire it for good? [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise ValueError("nothing was retired")


def _revoke_in_list(store: "FixedStore", entry: bytes) -> list[object]:
    from kvpact.backends.placement import FixedList
    from kvpact.net.query import ask_nodes
    from kvpact.protocol.messages import Answer, Revoke
    from kvpact.protocol.revocations import store_id

    greeting = store_id(FixedList(store.nodes).scope)
    outcomes = ask_nodes(store.nodes, Revoke(1, entry), None, TIMEOUT_S, greeting)
    return [
        ConnectionError(f"{node}: it could not save the revocation; {_why(node, greeting)}")
        if isinstance(outcome, Answer) and outcome.codes
        else outcome
        for node, outcome in zip(store.nodes, outcomes, strict=True)
    ]


def _why(node: str, greeting: bytes) -> str:
    from kvpact.net.query import ask_nodes
    from kvpact.protocol.messages import AskStats, NodeStats
    from kvpact.timing import VERDICT_S

    for wait_s in (0, VERDICT_S):  # a node takes that long to call a write hung
        time.sleep(wait_s)
        (stats,) = ask_nodes([node], AskStats(0), None, TIMEOUT_S, greeting)
        if not (isinstance(stats, NodeStats) and stats.drives):
            break
        if stats.disk_trouble:
            return stats.disk_trouble
    return "see its log"


def _retire_in_etcd(store: "EtcdStore", generation: str, entry: bytes) -> int:
    from kvpact.cluster.operator.admin import Admin

    if not (unconfirmed := Admin(store).revoke(entry)):
        print(f"retired {generation!r} in {store}")
        return 0
    for error in unconfirmed:
        print(f"kvpact retire: not confirmed by {error}", file=sys.stderr)
    print(
        "kvpact retire: they may serve it until they reach etcd; run this again with --force. "
        "For a node that is gone for good, first run `kvpact drain --gone`",
        file=sys.stderr,
    )
    return 1


def _report(outcomes: Sequence[object], generation: str) -> int:
    missed = [outcome for outcome in outcomes if isinstance(outcome, ConnectionError)]
    print(f"retired {generation!r} on {len(outcomes) - len(missed)} of {len(outcomes)} nodes")
    for error in missed:
        print(f"kvpact retire: could not reach {error}", file=sys.stderr)
    if missed:
        print(
            "kvpact retire: they may still serve it; run this again with --force", file=sys.stderr
        )
    return 1 if missed else 0
