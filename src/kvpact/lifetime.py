"""Processes that end with their parent."""

import os
import select
import signal
import threading

from kvpact.linux import pidfd_open


def exit_with_parent() -> None:
    """Send this process SIGTERM when its parent ends, however it ends."""
    # PR_SET_PDEATHSIG would fire when the thread that started us ends; a pidfd watches the process.
    parent = os.getppid()
    parent_fd = pidfd_open(parent)

    def watch() -> None:
        if os.getppid() == parent:
            select.select([parent_fd], [], [])
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch, name="exit-with-parent", daemon=True).start()
