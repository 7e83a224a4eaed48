"""A drive's calls run on threads of their own, and end on the caller's loop."""

import subprocess
import sys
import threading
from queue import SimpleQueue

from kvpact.node.disk.worker import Workers

ENDS_DURING_A_CALL = """
import threading
from kvpact.node.disk.worker import Workers
began = threading.Event()
Workers("drive", 1, print).run(lambda: (began.set(), threading.Event().wait()), print)
began.wait()
"""


def test_a_hung_call_holds_up_no_other():
    loop, outcomes, is_well = SimpleQueue(), [], threading.Event()
    workers = Workers("drive", 2, loop.put)
    workers.run(is_well.wait, outcomes.append)
    workers.run(lambda: "read", outcomes.append)
    loop.get(timeout=20)()
    is_well.set()
    loop.get(timeout=20)()
    assert outcomes == ["read", True]


def test_a_bug_is_logged_and_does_not_end_the_thread(caplog):
    loop, outcomes = SimpleQueue(), []
    workers = Workers("drive", 1, loop.put)
    for call in (lambda: 1 / 0, lambda: "read"):
        workers.run(call, outcomes.append)
        loop.get(timeout=20)()
    assert isinstance(outcomes[0], ZeroDivisionError) and outcomes[1] == "read"
    assert "has a bug" in caplog.text


def test_the_process_does_not_wait_for_a_hung_call():
    subprocess.run([sys.executable, "-c", ENDS_DURING_A_CALL], check=True, timeout=60)
