"""How often this scheduler has made each call that has no id. The leader pairs calls only if the
ranks' counts agree.

Old calls must be forgotten, and ranks that call in different orders forget at different times. So a
call first fades, and is only much later forgotten. It then has two counts: in all, and since it
faded. Whichever of the two steps the ranks differ on, they agree on one of the counts, and
the age of the second tells the leader on which.
"""

from collections import OrderedDict

from kvpact.ipc.records import RepeatCount

TABLES = 16  # a scheduler deals its calls to these, since rehashing one large table takes over 1 ms
MAX_CALLS = 256  # remembered in each, and as many again that have faded
REST_TIMEOUTS = 3  # a rank that has just opened is taken to be less late than so many peer timeouts

_Calls = OrderedDict[tuple[int, bytes], tuple[int, int, int, int, int]]
"""For each call: its count, the parts from before a rank opened and before it faded, how many
calls of any keys had been made when the rest began, and the last one's time."""


class Repeats:
    def __init__(self, peer_timeout_s: float) -> None:
        self._recent, self._faded = _Calls(), _Calls()
        self._made = 0
        self._rest_ns = int(REST_TIMEOUTS * peer_timeout_s * 1e9)

    def count(self, kind: int, keys: bytes, now_ns: int, rank_opened_ns: int) -> RepeatCount:
        """Note one more such call, and tell of the earlier ones. The rank that opened last counts
        from 0, so the others do too for calls that they last made well before."""
        recent, faded, call = self._recent, self._faded, (kind, keys)
        known = recent.pop(call, None)
        earlier, before_opening, before_fading, began, last_ns = known or faded.pop(
            call, (0, 0, 0, 0, now_ns)
        )
        if last_ns < rank_opened_ns - self._rest_ns:
            earlier = before_opening = before_fading = 0
        elif last_ns <= rank_opened_ns:
            before_opening, before_fading = earlier, 0
        if not known:
            before_fading = earlier
        self._made += 1
        if before_fading == earlier:
            began = self._made
        recent[call] = (earlier + 1, before_opening, before_fading, began, now_ns)
        if len(recent) > MAX_CALLS:
            oldest, record = recent.popitem(last=False)
            faded[oldest] = record
            if len(faded) > MAX_CALLS:
                faded.popitem(last=False)
        rested = earlier == before_fading or now_ns - last_ns > self._rest_ns
        return earlier, before_opening, before_fading, (self._made - began) / MAX_CALLS, rested
