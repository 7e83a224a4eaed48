"""Processes that end with their parent."""

import os
import signal
import threading
import time

# Polling is the one way that works everywhere. Old kernels and sandboxes refuse `pidfd_open`, and
# PR_SET_PDEATHSIG fires when the thread that started us ends.
PARENT_CHECK_S = 0.1
STORE_OWNER = "KVPACT_STORE_OWNER"  # a variable with the id of a process that couriers end with


def _has_adopted_us(parent: int) -> bool:
    """A process begins in its parent's session, and leaves it only to lead one of its own."""
    try:
        return os.getsid(0) not in (os.getpid(), os.getsid(parent))
    except ProcessLookupError:
        return True


def exit_with_parent() -> None:
    """Send this process SIGTERM when its parent ends, however it ends, or has ended already."""
    parent = os.getppid()
    adopted = _has_adopted_us(parent)

    def watch() -> None:
        while not adopted and os.getppid() == parent:
            time.sleep(PARENT_CHECK_S)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch, name="exit-with-parent", daemon=True).start()
