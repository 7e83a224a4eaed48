"""How often this scheduler has made each call that has no id. The leader pairs calls only if the
ranks' counts agree."""

from collections import OrderedDict

MAX_CALLS = 4096  # remembered; ranks that make the same calls forget the same ones


class Repeats:
    def __init__(self) -> None:
        self._counts: OrderedDict[tuple[int, bytes], int] = OrderedDict()

    def count(self, kind: int, keys: bytes) -> int:
        """Note one more such call, and return how many came before it."""
        counts, call = self._counts, (kind, keys)
        earlier = counts.pop(call, 0)
        counts[call] = earlier + 1
        if len(counts) > MAX_CALLS:
            counts.popitem(last=False)
        return earlier
