"""Starts the threads that a node or an executor makes while it serves."""

import _thread
import threading
import weakref
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue


def start_thread(work: Callable[[], object]) -> threading.Event:
    """Runs `work` on a daemon thread, and sets the event once it has ended. Raises RuntimeError
    if it cannot begin.

    `threading.Thread.start` waits for ever for a thread that is refused the memory for its first
    call. Such a thread can run no Python code, but it does let go of its function, and the weak
    reference reports that.
    """
    news, ended = SimpleQueue[object](), threading.Event()

    def run() -> None:
        news.put(None)
        try:
            work()
        finally:
            ended.set()

    call = partial(run)  # Python 3.11 leaks a plain function whose call is refused memory
    dropped = weakref.ref(call, news.put)
    _thread.start_new_thread(call, ())
    del call
    if news.get() is dropped:
        raise RuntimeError("a new thread was refused memory")
    return ended
