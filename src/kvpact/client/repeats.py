"""How often this scheduler has made each call that has no id. The leader pairs calls only if the
ranks' counts agree."""

from collections import OrderedDict

from kvpact.ipc.records import RepeatCount

MAX_CALLS = 4096  # remembered; ranks that make the same calls forget the same ones
REST_TIMEOUTS = 3  # a rank that has just opened is taken to be less late than so many peer timeouts


class Repeats:
    def __init__(self, peer_timeout_s: float) -> None:
        # For each call: its count, the part from before a rank opened, and the last one's time.
        self._calls: OrderedDict[tuple[int, bytes], tuple[int, int, int]] = OrderedDict()
        self._rest_ns = int(REST_TIMEOUTS * peer_timeout_s * 1e9)

    def count(self, kind: int, keys: bytes, now_ns: int, rank_opened_ns: int) -> RepeatCount:
        """Note one more such call, and tell of the earlier ones. The rank that opened last counts
        from 0, so the others do too for calls that they last made well before."""
        calls, call = self._calls, (kind, keys)
        earlier, before_opening, last_ns = calls.pop(call, (0, 0, now_ns))
        if last_ns < rank_opened_ns - self._rest_ns:
            earlier = before_opening = 0
        elif last_ns <= rank_opened_ns:
            before_opening = earlier
        calls[call] = (earlier + 1, before_opening, now_ns)
        if len(calls) > MAX_CALLS:
            calls.popitem(last=False)
        return earlier, before_opening, not earlier or now_ns - last_ns > self._rest_ns
