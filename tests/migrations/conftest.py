import fcntl
import os
import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def old_addresses(cluster):
    """The fixtures' addresses are part of their blocks' identity, so tests take turns with them.
    Returns a function that puts a file into /dev/shm until the test ends."""
    network = os.stat("/proc/self/ns/net").st_ino
    lock = os.open(Path(tempfile.gettempdir(), f"kvpact-old-addresses-{network}"), os.O_CREAT)
    cluster.callback(os.close, lock)
    fcntl.flock(lock, fcntl.LOCK_EX)

    def share(name, data):
        cluster.callback((path := Path("/dev/shm", name)).unlink, missing_ok=True)
        path.write_bytes(data)

    return share
