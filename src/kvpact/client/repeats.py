"""How often this scheduler has made each call that has no id. The leader pairs calls only if the
ranks' counts agree."""

from collections import OrderedDict

MAX_CALLS = 4096  # remembered; ranks that make the same calls forget the same ones


class Repeats:
    def __init__(self, peer_timeout_s: float) -> None:
        self._calls: OrderedDict[tuple[int, bytes], tuple[int, int]] = OrderedDict()  # count, when
        self._margin_ns = int(3e9 * peer_timeout_s)

    def count(self, kind: int, keys: bytes, now_ns: int, rank_opened_ns: int) -> int:
        """Note one more such call, and return how many came before it. A rank that has just opened
        counts from 0, so the others do too for calls that they last made well before."""
        calls, call = self._calls, (kind, keys)
        earlier, last_ns = calls.pop(call, (0, 0))
        if last_ns < rank_opened_ns - self._margin_ns:
            earlier = 0
        calls[call] = (earlier + 1, now_ns)
        if len(calls) > MAX_CALLS:
            calls.popitem(last=False)
        return earlier
