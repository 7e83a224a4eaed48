"""How much this process runs, and how long it waits for a core, as the kernel counts them."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from kvpact.net.loop import Loop
from kvpact.timing import OVERDUE_S

OWN_THREAD = Path("/proc/thread-self")
THREADS = Path("/proc/self/task")


class CoreUse(NamedTuple):
    """In seconds, or else in seconds for each second."""

    ran: float
    waited: float

    @property
    def wanted(self) -> float:
        return self.ran + self.waited


def loop_use() -> CoreUse:
    """Of the calling thread."""
    return _use([OWN_THREAD]) or CoreUse(time.thread_time(), 0.0)


def process_use() -> CoreUse:
    return _use(THREADS.iterdir()) or CoreUse(time.process_time(), 0.0)


def watch(loop: Loop, read: Callable[[], CoreUse], tell: Callable[[CoreUse], None]) -> None:
    """From now on, say every so often what the use has lately been, for each second."""

    def look(before: CoreUse, before_s: float) -> None:
        use, now_s = read(), time.monotonic()
        took_s = now_s - before_s
        tell(CoreUse((use.ran - before.ran) / took_s, (use.waited - before.waited) / took_s))
        loop.call_later(OVERDUE_S, lambda: look(use, now_s))

    first = read(), time.monotonic()
    loop.call_later(OVERDUE_S, lambda: look(*first))


def _use(threads: Iterable[Path]) -> CoreUse | None:
    try:
        rows = [(thread / "schedstat").read_bytes().split() for thread in threads]
    except OSError:  # a sandbox's kernel may not keep count, and descriptors may be short
        return None
    return CoreUse(sum(int(row[0]) for row in rows) / 1e9, sum(int(row[1]) for row in rows) / 1e9)
