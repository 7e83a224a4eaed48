"""The one place that reads `store=`. The scheduler's side imports this, so it imports no backend.

Everything else calls `parse_store`, and tells the kinds apart with `isinstance` or `match`.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from kvpact.backends.valkey import location as valkey
from kvpact.backends.valkey.location import ValkeyLocation as ValkeyStore
from kvpact.cluster.etcd import location as etcd
from kvpact.cluster.etcd.location import Location as EtcdStore
from kvpact.net.address import parse_addresses, split_address

__all__ = [
    "FORMS",
    "EtcdStore",
    "FixedStore",
    "Store",
    "ValkeyStore",
    "normalize_store",
    "parse_store",
]

FORMS = "HOST:PORT,HOST:PORT,... or etcd://HOST:PORT,.../NAME or valkey://HOST:PORT"


@dataclass(frozen=True)
class FixedStore:
    nodes: tuple[str, ...]  # sorted, and each in one spelling


Store = FixedStore | EtcdStore | ValkeyStore


def parse_store(store: str | Sequence[str]) -> Store:
    """Raises ValueError if `store` names none. No message repeats a password."""
    text = store if isinstance(store, str) else ",".join(map(str, store))
    scheme, is_url, _ = text.strip().lower().partition("://")
    if is_url and scheme == "etcd":
        return etcd.parse_location(text)
    if is_url and scheme in ("valkey", "valkeys"):
        return valkey.parse_location(text)
    if is_url:
        raise ValueError(f"unknown kind of store {scheme[:20]!r}; a store is {FORMS}")
    if "@" in text:
        raise ValueError(f"a list of store nodes takes no login; a store is {FORMS}")
    try:
        nodes = parse_addresses(store)
    except ValueError as error:
        raise ValueError(f"{error}. A store is {FORMS}") from None
    for node in nodes:
        if split_address(node)[1] == 0:
            raise ValueError(f"no node listens at {node}; give the port that it printed")
    return FixedStore(tuple(sorted(set(nodes))))


def normalize_store(store: str | Sequence[str]) -> str:
    """One spelling for each store, which `parse_store` reads back. It may hold a password."""
    parsed = parse_store(store)
    if isinstance(parsed, FixedStore):
        return ",".join(parsed.nodes)
    return parsed.url() if isinstance(parsed, ValkeyStore) else str(parsed)
