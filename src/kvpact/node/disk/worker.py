"""Makes one drive's calls on threads of its own, so that a sick drive holds up nothing else."""

import logging
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any

from kvpact.node.memory._native import clear_stack
from kvpact.threads import start_thread

log = logging.getLogger(__name__)


def run_once(
    name: str,
    post: Callable[[Callable[[], None]], None],
    call: Callable[[], Any],
    done: Callable[[Any], None],
) -> None:
    """As `Workers.run`, on a thread that then ends."""
    start_thread(partial(_make, name, post, call, done))


class Workers:
    def __init__(self, name: str, count: int, post: Callable[[Callable[[], None]], None]) -> None:
        """`post` runs a function on the caller's loop, as `Loop.call_from_thread` does."""
        self._name, self._post = name, post
        self._jobs = SimpleQueue[tuple[Callable[[], Any], Callable[[Any], None]]]()
        for _ in range(count):
            start_thread(self._work)

    def run(self, call: Callable[[], Any], done: Callable[[Any], None]) -> None:
        """As `Port.run`."""
        self._jobs.put((call, done))

    def _work(self) -> None:
        while True:
            _make(self._name, self._post, *self._jobs.get())


def _make(
    name: str,
    post: Callable[[Callable[[], None]], None],
    call: Callable[[], Any],
    done: Callable[[Any], None],
) -> None:
    try:
        outcome = call()
    except Exception as error:
        outcome = error
        if not isinstance(error, OSError | ValueError):
            log.exception("a call on %s has a bug", name)
    clear_stack()  # where registers with slices' bytes were saved, which no wipe would reach
    post(partial(done, outcome))
