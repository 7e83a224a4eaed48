"""Makes the earlier expiries on one server outlast its crash or a failover, on a thread of its own.

The library counts those that it has given, and confirms none until it is told that so many last.
"""

import logging
import threading
import time
from collections.abc import Callable
from math import inf

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.lasting import make_expiries_lasting
from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.server import Server

PATIENCE_S = 2.5  # of calls, for one round. Valkey gives its append-only file 2 s to be synced

log = logging.getLogger(__name__)


class Syncer:
    def __init__(self, address: str, dial: Callable[[], Server]) -> None:
        self._address, self._dial, self._lock = address, dial, threading.Lock()
        self._is_wanted = self._has_warned = False
        self._began_s = inf  # of the round that is under way
        self._failed_s = -inf

    def is_worth_awaiting(self, since_s: float) -> bool:
        """For a job that began then. It asks for another round, and any thread may call it."""
        with self._lock:
            self._is_wanted, now_s = True, time.monotonic()
            if self._began_s == inf:
                self._began_s = now_s
                start_thread(self._run)
            is_slow = now_s - self._began_s > PATIENCE_S
        if is_slow:
            self._warn("saving takes it too long; set save '' or appendonly yes")
        return not is_slow and self._failed_s < since_s

    def _run(self) -> None:
        while self._begin_round():
            try:
                with self._dial() as server:
                    given, lasting = server.call("lasting", 0)
                    if lasting < given:
                        make_expiries_lasting(server)
                        server.call("lasting", given)
            except ServerError as error:
                self._failed_s = time.monotonic()
                self._warn(str(error))

    def _begin_round(self) -> bool:
        with self._lock:
            is_wanted, self._is_wanted = self._is_wanted, False
            self._began_s = time.monotonic() if is_wanted else inf
            return is_wanted

    def _warn(self, cause: str) -> None:
        if not self._has_warned:
            self._has_warned = True
            log.warning("Valkey at %s cannot confirm an earlier expiry: %s", self._address, cause)
