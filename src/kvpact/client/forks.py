"""What a child must not inherit if it is forked while another thread opens an executor."""

import os
import socket
import threading
import weakref

no_fork = threading.RLock()
"""Hold it while a descriptor is open that a child could not be made to close."""
listeners: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()
"""A child closes these, or it would keep their ports."""


def _in_child() -> None:
    no_fork.release()
    for listener in list(listeners):
        listener.close()


os.register_at_fork(
    before=no_fork.acquire, after_in_parent=no_fork.release, after_in_child=_in_child
)
