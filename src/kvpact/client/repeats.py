"""How often this scheduler has made each call that has no id. The leader pairs calls only if the
ranks' counts agree."""

from collections import OrderedDict

MAX_CALLS = 4096  # remembered; ranks that make the same calls forget the same ones


class Repeats:
    def __init__(self, peer_timeout_s: float) -> None:
        # For each call: its count, and the times of the first and the last.
        self._calls: OrderedDict[tuple[int, bytes], tuple[int, int, int]] = OrderedDict()
        self._margin_ns = int(3e9 * peer_timeout_s)

    def count(self, kind: int, keys: bytes, now_ns: int, rank_opened_ns: int) -> tuple[int, bool]:
        """Note one more such call. Returns how many came before it, and whether the rank that
        opened last may have missed some. That rank counts from 0, so the others do too for calls
        that they last made well before."""
        calls, call = self._calls, (kind, keys)
        earlier, first_ns, last_ns = calls.pop(call, (0, now_ns, now_ns))
        if last_ns < rank_opened_ns - self._margin_ns:
            earlier, first_ns = 0, now_ns
        calls[call] = (earlier + 1, first_ns, now_ns)
        if len(calls) > MAX_CALLS:
            calls.popitem(last=False)
        return earlier, first_ns <= rank_opened_ns
