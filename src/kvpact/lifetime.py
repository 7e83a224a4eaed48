"""Processes that end with their parent."""

import os
import signal
import threading
import time

# Polling is the one way that works everywhere. Old kernels and sandboxes refuse `pidfd_open`, and
# PR_SET_PDEATHSIG fires when the thread that started us ends.
PARENT_CHECK_S = 0.1


def exit_with_parent() -> None:
    """Send this process SIGTERM when its parent ends, however it ends."""
    parent = os.getppid()

    def watch() -> None:
        while os.getppid() == parent:
            time.sleep(PARENT_CHECK_S)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch, name="exit-with-parent", daemon=True).start()
