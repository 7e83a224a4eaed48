"""Runs `Searches` on a thread of its own, for callers on any other."""

import threading
from concurrent.futures import Future

from kvpact.catalog.peeks import Peek, Question
from kvpact.catalog.searches import Searches
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork


class Searcher:
    def __init__(self, store: str, secret: bytes) -> None:
        self._loop = loop = Loop()
        self._pump = Pump(loop, 1)
        self._searches = Searches(TcpNetwork(loop, self._pump, secret), store)
        self._closing = threading.RLock()  # so that no question comes after the loop's last turn
        self._is_closed = self._has_ended = False
        self._unanswered: set[Future[Peek]] = set()
        self.failure = ""  # why its thread has died
        self._thread = threading.Thread(target=self._run, name="kvpact catalog", daemon=True)
        self._thread.start()

    @property
    def obstacle(self) -> str:
        return self.failure or self._searches.obstacle

    def ask(self, question: Question) -> "Future[Peek]":
        answer: Future[Peek] = Future()
        answer.set_running_or_notify_cancel()  # it ends by its own timeout
        if self._thread.is_alive():  # which it is not in a forked child
            with self._closing:
                if not self._is_closed:
                    self._unanswered.add(answer)
                    answer.add_done_callback(self._unanswered.discard)
                    self._loop.call_from_thread(
                        lambda: self._searches.ask(question, answer.set_result)
                    )
                    return answer
        raise RuntimeError(
            self.failure or "the catalog is closed, or belongs to this process's parent"
        )

    def close(self) -> None:
        if not self._thread.is_alive():
            return
        with self._closing:
            self._is_closed = True
            self._loop.call_from_thread(self._end)
        if threading.current_thread() is not self._thread:  # the collector may run on that
            self._thread.join()

    def _end(self) -> None:
        self._has_ended = True

    def _run(self) -> None:
        try:
            while not self._has_ended:
                self._loop.run_once(self._searches.turn())
        except BaseException as error:
            with self._closing:
                self._is_closed, self.failure = True, f"the catalog has failed: {error!r}"
            for answer in list(self._unanswered):
                answer.set_exception(RuntimeError(self.failure))
            raise
        self._searches.close()
        self._pump.close()
        self._loop.close()
