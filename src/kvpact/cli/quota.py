"""`kvpact quota`: cap a tenant's share of the store."""

import argparse

from kvpact.cli.arguments import Subparsers, say
from kvpact.sizes import format_size, parse_size

UNLIMITED = "unlimited"


def add_parser(subparsers: Subparsers) -> None:
    about = "cap a tenant's share of the store"
    parser = subparsers.add_parser("quota", help=about, description=about)
    parser.add_argument("tenant", metavar="TENANT")
    parser.add_argument("size", metavar="SIZE", help=f"such as 50GiB or 0; `{UNLIMITED}` lifts it")
    parser.add_argument("--store", required=True, help="HOST:PORT,... or etcd://...")
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> int:
    from kvpact.cli.erase import check_name
    from kvpact.cli.revoking import add_entry, ask_about
    from kvpact.cli.tenants import number_after
    from kvpact.executor.transfer.log_file import LogFile
    from kvpact.keys.identity import tenant_id
    from kvpact.protocol.revocations import NO_QUOTA, Log, quota
    from kvpact.store_option.locator import FixedStore, ValkeyStore, parse_store

    tenant, store = tenant_id(arguments.tenant), parse_store(arguments.store)
    size_bytes = entry_bytes = NO_QUOTA
    if arguments.size != UNLIMITED:
        if (size_bytes := 0 if arguments.size == "0" else parse_size(arguments.size)) >= NO_QUOTA:
            raise ValueError(f"{arguments.size} is too large; `{UNLIMITED}` lifts a quota")
        entry_bytes = size_bytes // (len(store.nodes) if isinstance(store, FixedStore) else 1)
    if isinstance(store, ValkeyStore):
        raise ValueError("Valkey chooses by itself what to evict, so it cannot keep a quota")
    check_name(arguments.tenant, (held := ask_about(store, tenant)).values())
    versions = [each.quota_version for each in held.values()]
    if known := Log((own_log := LogFile(arguments.store)).load()).quotas.get(tenant):
        versions.append(known.version)
    entry = quota(tenant, number_after(versions), entry_bytes)
    outcome = add_entry(store, entry).only_of(held)
    if outcome.confirmed:
        own_log.add([entry])  # this machine's ranks bring it to the other nodes
    limit = "no quota" if size_bytes == NO_QUOTA else f"a quota of {format_size(size_bytes)}"
    done, nodes = len(outcome.confirmed), len(outcome.confirmed) + len(outcome.unconfirmed)
    print(f"{arguments.tenant!r} has {limit}; {done} of {nodes} nodes have confirmed it")
    for error in outcome.unconfirmed:
        say(f"kvpact quota: not confirmed by {error}")
    return 1 if outcome.unconfirmed else 0
