"""Name look-ups that never hold up the loop, or each other."""

import errno
import socket
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

from kvpact.net.links import OWN_SHORTAGE
from kvpact.net.loop import Loop
from kvpact.threads import start_thread

SLOW_S = 0.1
KEEP_S = 5.0
ASK_AGAIN_S = 1.0  # the system's resolver repeats a lost query only after 5 s
MAX_THREADS_A_NAME = 4

Target = tuple[socket.AddressFamily, tuple[Any, ...]]
"""A family and a socket address, whose port is not filled in."""
Answer = list[Target] | str
"""Where a name leads, best first, or why it leads nowhere."""


class Names:
    """A look-up cannot be cancelled and may hang, so each has a thread of its own, and all who
    want the same name share the first answer. A slow answer is kept for a while: whoever asked may
    have given up, and would otherwise never get further on the next attempt."""

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._waiting: dict[str, list[Callable[[Answer], None]]] = {}
        self._began_s: dict[str, list[float]] = {}  # the look-ups that they wait for
        self._threads = Counter[str]()  # those, and the ones that were overtaken
        self._kept: dict[str, Answer] = {}

    def look_up(self, host: str, done: Callable[[Answer], None]) -> None:
        """`done` is called from the loop, after this has returned."""
        if host in self._waiting:
            self._waiting[host].append(done)
            is_due = self._loop.now - self._began_s[host][-1] > ASK_AGAIN_S
            if is_due and self._threads[host] < MAX_THREADS_A_NAME:
                self._ask(host)
            return
        known = self._kept.get(host) or _look_up(host, socket.AI_NUMERICHOST)
        if isinstance(known, list) or host in self._kept:
            self._loop.call_later(0, partial(done, known))
            return
        self._waiting[host], self._began_s[host] = [done], []
        self._ask(host)

    def withdraw(self, host: str, done: Callable[[Answer], None]) -> None:
        if done in self._waiting.get(host, ()):
            self._waiting[host].remove(done)

    def _ask(self, host: str) -> None:
        self._threads[host] += 1
        self._began_s[host].append(self._loop.now)
        finish = partial(self._finish, host, self._began_s[host])

        def work() -> None:
            self._loop.call_from_thread(partial(finish, _look_up(host)))

        try:
            start_thread(work)
        except RuntimeError as error:  # the process may start no more threads
            self._loop.call_later(0, partial(finish, f"cannot look up {host}: {error}"))

    def _finish(self, host: str, began_s: list[float], answer: Answer) -> None:
        self._threads -= Counter([host])
        if self._began_s.get(host) is not began_s:  # another has been answered first
            return
        del self._began_s[host]
        if self._loop.now - began_s[0] > SLOW_S:
            self._kept[host] = answer
            self._loop.call_later(KEEP_S, partial(self._kept.__delitem__, host))
        for done in self._waiting.pop(host):
            done(answer)


def _look_up(host: str, flags: int = 0) -> Answer:
    try:
        found = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM, flags=flags)
    except (OSError, UnicodeError) as error:
        is_own = getattr(error, "errno", 0) in (errno.EMFILE, errno.ENFILE)
        return f"{OWN_SHORTAGE * is_own}cannot look up {host}: {getattr(error, 'strerror', error)}"
    return list(dict.fromkeys((family, target) for family, _, _, _, target in found))
