"""The volume of a listed node that has no data directory."""

from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.volume import NoVolume


class CachedVolume(NoVolume):
    """A fixed list has no etcd to keep its log, so each node keeps a copy in the cache folder."""

    def __init__(self, address: str, node_id: bytes) -> None:
        super().__init__(node_id)
        self.saved_logs = SavedLogs.in_cache(address)
        self.logs = self.saved_logs.logs

    def append_log(self, store_id: bytes, entries: list[bytes]) -> None:
        self.saved_logs.append_log(store_id, entries)
