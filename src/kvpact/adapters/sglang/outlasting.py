"""Which stored pages end later than this server's expiry asks, as of its last call about them.

SGLang's calls name no request, and a request that hits in SGLang's own cache makes none. So the
storage threads note pages here, and the scheduler's thread looks for those of each request.
"""

import threading
from collections import OrderedDict
from collections.abc import Iterable, Sequence

from kvpact import Completion, Reason
from kvpact.adapters.terms import ANSWERS

MAX_PAGES = 1 << 16


class Outlasting:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._pages: OrderedDict[str, None] = OrderedDict()  # the latest last

    def __len__(self) -> int:
        return len(self._pages)

    def note(self, pages: Sequence[str], call: Completion) -> None:
        """Of a lookup or an offload that had an `expire_s`."""
        with self._lock:
            # A chain's first page goes in last, since most requests have it.
            for page, reason in zip(pages[::-1], call.reasons[::-1], strict=True):
                if reason in ANSWERS:
                    self._pages.pop(page, None)
                if reason is Reason.OUTLASTS:
                    self._pages[page] = None
            while len(self._pages) > MAX_PAGES:
                self._pages.popitem(last=False)

    def forget(self, pages: Iterable[str]) -> None:
        """The store was found to lack them."""
        with self._lock:
            for page in pages if self._pages else ():
                self._pages.pop(page, None)

    def has_any(self, pages: Iterable[str]) -> bool:
        with self._lock:
            return any(map(self._pages.__contains__, pages))
