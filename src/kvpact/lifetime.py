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
        return os.getsid(0) != os.getsid(parent)
    except ProcessLookupError:
        return True


def exit_with_parent(named: int | None = None) -> None:
    """Send this process SIGTERM when its parent ends, however it ends, or has ended already.

    The kernel keeps no trace of a first parent, so only its `named` id is sure to tell it from a
    process that has adopted this one. Without that, their sessions must tell.
    """
    parent = os.getppid()
    if named is None and os.getsid(0) == os.getpid():
        raise ValueError(
            "a process that leads its own session cannot tell whether its parent has ended "
            "already; give the parent's id, as in --exit-with-parent $$"
        )
    adopted = _has_adopted_us(parent) if named is None else parent != named

    def watch() -> None:
        while not adopted and os.getppid() == parent:
            time.sleep(PARENT_CHECK_S)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch, name="exit-with-parent", daemon=True).start()
