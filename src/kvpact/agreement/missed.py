"""Names that this rank has left behind without an id, kept for a peer that has yet to get there.

While an epoch is broken, ranks are refused at once and run ahead of one that is held up. The next
leader knows none of those names. If each call is waited for, the rank behind would spend a whole
peer timeout on each of them, while its peers wait as long for it. So they are offered again, as
refusals. That costs the leader work, so it begins only once some rank has proved to be late. Only
the latest few are offered at once.
"""

from collections import deque

from kvpact.agreement.messages import Offer

MAX_MISSED = 16384
MAX_UNASKED = 256
OFFERS_A_TICK = 2048  # from all ranks together


class MissedNames:
    def __init__(self) -> None:
        self._names: deque[Offer] = deque(maxlen=MAX_MISSED)
        self._unknown: list[Offer] = []  # to this epoch's leader
        self._wanted = 0  # of those, how many are to be offered
        self._added = 0  # since the last epoch began

    @property
    def due(self) -> bool:
        return bool(self._wanted and self._unknown)

    def add(self, offer: Offer) -> None:
        self._names.append(offer)
        self._added += 1

    def begin_epoch(self) -> None:
        self._unknown, self._wanted = list(self._names), min(self._added, MAX_UNASKED)
        self._added = 0

    def rank_is_late(self) -> None:
        self._wanted = MAX_MISSED

    def take_some(self, ranks: int) -> list[Offer]:
        """The newest first, since the rank behind has passed the oldest."""
        count = min(OFFERS_A_TICK // ranks, len(self._unknown), self._wanted)
        self._wanted -= count
        return [self._unknown.pop() for _ in range(count)]
