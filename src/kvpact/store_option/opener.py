"""The backend for a `store=`."""

from kvpact.backends.base import Backend, Context
from kvpact.backends.native.backend import NativeBackend
from kvpact.backends.placement import FixedList
from kvpact.store_option.locator import EtcdStore, ValkeyStore, parse_store


def open_backend(store: str, context: Context) -> Backend:
    parsed = parse_store(store)
    if isinstance(parsed, EtcdStore):
        from kvpact.cluster.rank.finder import Finder
        from kvpact.cluster.rank.follower import Follower

        follower = Follower(parsed, context.network, context.listener.nodes_changed, Finder)
        return NativeBackend(follower, context)
    if isinstance(parsed, ValkeyStore):
        from kvpact.backends.valkey.backend import ValkeyBackend

        return ValkeyBackend(parsed, context)
    return NativeBackend(FixedList(list(parsed.nodes)), context)
