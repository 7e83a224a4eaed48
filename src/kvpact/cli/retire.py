"""`kvpact retire`: make the whole store drop a generation and refuse it from then on."""

import argparse
import sys
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, NamedTuple

from kvpact.cli.arguments import add_gone

if TYPE_CHECKING:  # so that other commands start without them
    from kvpact.cli.identities import Listing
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
    parser.add_argument("--model", help="retire it only for this model (default: for all)")
    parser.add_argument(
        "--force", action="store_true", help="even if it is in use, or unknown to the store"
    )
    add_gone(parser)
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.cli.lists import check_gone, check_none_left_out
    from kvpact.cli.revoking import add_entry, await_wipes
    from kvpact.client.generations import check_name
    from kvpact.executor.transfer.log_file import LogFile
    from kvpact.keys.identity import generation_id
    from kvpact.protocol.revocations import identity_retirement, retirement
    from kvpact.store_option.locator import EtcdStore, ValkeyStore, parse_store

    generation, model = arguments.generation, arguments.model
    check_name(generation)
    store, name = parse_store(arguments.store), repr(generation)
    check_gone(store, arguments.gone)
    entry, of_model = retirement(generation_id(generation)), None
    if model is not None:
        entry = of_model = _entry_for(store, generation, model)
        name += f" of model {model!r}"
    if not arguments.force:
        _confirm(name, _use_of(store, generation, of_model))
    if isinstance(store, ValkeyStore):
        from kvpact.backends.valkey.retire import retire

        if done := (outcomes := retire(store, generation)).count(None):
            LogFile(arguments.store).add([entry])
        return _report(name, done, list(filter(None, outcomes)))
    # Only the nodes that a replica has told of an identity know its model.
    implied = [
        identity_retirement(bytes.fromhex(each.id))
        for each in (_identities(store, generation, of_model).identities if of_model else ())
    ]
    *others, last = (add_entry(store, each, arguments.gone) for each in (*implied, entry))
    outcome = min([last, *others], key=lambda each: not each.unconfirmed)
    if outcome.confirmed or isinstance(store, EtcdStore):
        LogFile(arguments.store).add([entry])  # this machine's ranks bring it to the other nodes
    for error in await_wipes(outcome, entry, TIMEOUT_S):
        print(f"its bytes are not yet overwritten on {error}")
    if isinstance(store, EtcdStore):
        return _report_of_etcd(name, store, outcome.unconfirmed)
    if not (status := _report(name, len(outcome.confirmed), outcome.unconfirmed)):
        check_none_left_out(outcome.left_out, " with --force")
    return status


def _entry_for(store: "Store", generation: str, model: str) -> bytes:
    """Raises ValueError unless the whole store can tell that model from others."""
    from kvpact.cli.identities import nodes_of
    from kvpact.keys.identity import generation_id
    from kvpact.net.query import ask_nodes
    from kvpact.protocol.queries import AskStats, NodeStats
    from kvpact.protocol.revocations import MAX_MODEL_CHARS, described_model, model_retirement
    from kvpact.protocol.version import TERMS_LEVEL
    from kvpact.store_option.locator import ValkeyStore

    if isinstance(store, ValkeyStore):
        raise ValueError("Valkey does not know a block's model, so it cannot obey --model")
    if not model or len(repr(model)) > MAX_MODEL_CHARS:
        raise ValueError(f"--model takes a name of 1 to {MAX_MODEL_CHARS - 2} characters")
    nodes, store_id = nodes_of(store)
    for stats in ask_nodes(nodes, AskStats(0), None, TIMEOUT_S, store_id):
        if isinstance(stats, NodeStats) and stats.level_in_force < TERMS_LEVEL:
            raise ValueError("--model needs a finished upgrade; run `kvpact upgrade` first")
    return model_retirement(generation_id(generation), described_model(model))


def _use_of(store: "Store", generation: str, of_model: bytes | None) -> GenerationUse:
    """`of_model` is the entry that retires only one model."""
    from kvpact.store_option.locator import ValkeyStore

    if isinstance(store, ValkeyStore):
        from kvpact.backends.valkey.retire import idle_times

        outcomes = idle_times(store, generation)
        idle = [outcome for outcome in outcomes if isinstance(outcome, float)]
        unreached = [outcome for outcome in outcomes if isinstance(outcome, ConnectionError)]
        return GenerationUse(bool(idle), 0, min(idle, default=None), unreached)
    identities, unreached = _identities(store, generation, of_model)
    idle = [identity.idle_s for identity in identities if identity.idle_s is not None]
    links = sum(identity.links for identity in identities)
    return GenerationUse(bool(identities), links, min(idle, default=None), unreached)


def _identities(
    store: "FixedStore | EtcdStore", generation: str, of_model: bytes | None
) -> "Listing":
    from kvpact.cli.identities import Listing, list_identities
    from kvpact.keys.identity import generation_id
    from kvpact.protocol.revocations import model_retirement

    identities, unreached = list_identities(store, TIMEOUT_S, generation_id(generation))
    if of_model:
        named = partial(model_retirement, generation_id(generation))
        identities = [each for each in identities if named(each.description) == of_model]
    return Listing(identities, unreached)


def _confirm(name: str, use: GenerationUse) -> None:
    """Retiring cannot be undone. Raises ValueError unless it is clearly what was meant."""
    if not use.known:
        unreached = f" (could not reach {use.unreached[0]})" if use.unreached else ""
        raise ValueError(
            f"the store knows no generation {name}{unreached}. Check the name (on kvpact's "
            "own nodes, with `kvpact status --identities`), or give --force"
        )
    if use.idle_s is not None and use.idle_s < IN_USE_S:
        sign = f"it was used {use.idle_s:.0f} s ago"
    elif use.links:
        sign = "running replicas used it last"
    else:
        return
    warning = f"{name} seems to be in use: {sign}. Its replicas would stop caching"
    if not sys.stdin.isatty():
        raise ValueError(f"{warning}. Switch them first, or give --force")
    print(f"{warning}. Retire it for good? [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise ValueError("nothing was retired")


def _report_of_etcd(name: str, store: "EtcdStore", unconfirmed: Sequence[ConnectionError]) -> int:
    if not unconfirmed:
        print(f"retired {name} in {store}")
        return 0
    for error in unconfirmed:
        print(f"kvpact retire: not confirmed by {error}", file=sys.stderr)
    print(
        "kvpact retire: they may serve it until they reach etcd; run this again with --force. "
        "For a node that is gone for good, first run `kvpact drain --gone`",
        file=sys.stderr,
    )
    return 1


def _report(name: str, done: int, missed: Sequence[ConnectionError]) -> int:
    print(f"retired {name} on {done} of {done + len(missed)} nodes")
    for error in missed:
        print(f"kvpact retire: could not reach {error}", file=sys.stderr)
    if missed:
        print(
            "kvpact retire: they may still serve it; run this again with --force", file=sys.stderr
        )
    return 1 if missed else 0
