"""A process that is refused memory says so, and does not hang (K964)."""

import subprocess
import sys

from kvpact.threads import start_thread

# An ended thread leaves its stack for the next, which so can be made, but cannot call anything.
PROGRAM = """
import resource, threading, time, psutil
from kvpact.net.loop import Loop
from kvpact.node.disk.worker import run_once

me = psutil.Process()
before = me.num_threads()
threading.Thread(target=int).start()
while me.num_threads() > before:
    time.sleep(0.01)
resource.setrlimit(resource.RLIMIT_AS, (me.memory_info().vms, resource.RLIM_INFINITY))
try:
    run_once("sync", print, int, print)
except RuntimeError as error:
    print(error)
"""


def test_a_thread_that_is_refused_memory_raises_where_it_was_started():
    done = subprocess.run(
        [sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=60, check=False
    )
    assert done.stdout == "a new thread was refused memory\n", done.stderr


def test_the_event_is_set_once_the_work_has_ended():
    results = []
    assert start_thread(lambda: results.append(1)).wait(60)
    assert results == [1]
