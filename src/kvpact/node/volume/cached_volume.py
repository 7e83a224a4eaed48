"""The volume of a node that has no data directory, and is listed or has drives."""

from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.volume import NoVolume


class CachedVolume(NoVolume):
    """Its log is in the cache folder. A fixed list has no etcd for it, and drives have no seal."""

    def __init__(self, key: str, node_id: bytes) -> None:
        super().__init__(node_id)
        self.saved_logs = SavedLogs.in_cache(key)
        self.logs = self.saved_logs.logs

    def append_log(self, store_id: bytes, entries: list[bytes]) -> None:
        self.saved_logs.append_log(store_id, entries)
