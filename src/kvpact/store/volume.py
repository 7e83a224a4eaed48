"""What a node keeps for its next process, apart from its blocks."""

from kvpact.store.staging import Abstentions


class Volume:
    """This one is in memory. A subclass saves what it is given."""

    def __init__(self, node_id: bytes) -> None:
        self.id = node_id
        self.logs: dict[bytes, list[bytes]] = {}  # entries, by the id of their store
        self.abstentions: Abstentions = []

    def append_log(self, store_id: bytes, entries: list[bytes]) -> None:
        """Raises OSError unless they are kept."""
        self.logs.setdefault(store_id, []).extend(entries)

    def save_abstentions(self, abstentions: Abstentions) -> None:
        self.abstentions = abstentions
