"""The thread that talks to etcd."""

from collections.abc import Callable

from kvpact.net.links import EventLoop
from kvpact.threads import start_thread


def start_beside(loop: EventLoop, work: Callable[[], None]) -> None:
    """If `work` fails, so does the loop: a process with a frozen map must not run on."""

    def run() -> None:
        try:
            work()
        except BaseException as error:  # noqa: BLE001 - raised again on the loop's thread
            failure = error

            def fail() -> None:
                raise failure

            loop.call_from_thread(fail)

    start_thread(run)
