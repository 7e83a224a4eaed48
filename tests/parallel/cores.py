"""One queue for the machine's cores, shared by every process that names the same file.

As a program, `cores.py COUNT SECONDS COMMAND...` waits for its turn and runs the command on so
many cores. SECONDS is a guess at its length. It needs nothing but the standard library.
"""

import fcntl
import json
import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

QUEUE_VARIABLE = "KVPACT_TEST_QUEUE"
POLL_S = 0.02


class Queue:
    """The longest job goes first, and none passes it while it waits for more cores."""

    def __init__(self, path, cores=None, pid=None):
        self._path, self._pid = path, pid or os.getpid()
        self._cores = sorted(cores or os.sched_getaffinity(0))

    def take(self, count, seconds):
        """The cores, or None if the caller is to ask again. It keeps its place meanwhile."""
        count = min(count, len(self._cores))
        with self._state() as (holders, waiters):
            waiters[self._pid] = seconds
            free = [core for core in self._cores if core not in holders]
            if len(free) < count or max(waiters.values()) > seconds:
                return None
            del waiters[self._pid]
            holders |= dict.fromkeys(free[:count], self._pid)
            return free[:count]

    def give_back(self, cores):
        with self._state() as (holders, _):
            for core in cores:
                del holders[core]

    @contextmanager
    def _state(self):
        """Who holds each core, and the length of each waiter's job. Dead processes drop out."""
        with open(self._path, "a+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            held, waiting = json.loads(before := file.read() or "[[], []]")
            living = set(filter(_lives, {pid for _, pid in held}))
            holders = {core: pid for core, pid in held if pid in living}
            waiters = {pid: seconds for pid, seconds in waiting if _lives(pid)}
            yield holders, waiters
            if (now := json.dumps([[*holders.items()], [*waiters.items()]])) != before:
                file.truncate(0)
                file.write(now)


def _lives(pid):
    return Path(f"/proc/{pid}").exists()


def main():
    count, seconds, *command = sys.argv[1:]
    # What the command starts must not queue again, for cores that it holds itself.
    if path := os.environ.pop(QUEUE_VARIABLE, None):
        queue = Queue(path)
        while not (cores := queue.take(int(count), float(seconds))):
            time.sleep(POLL_S)
        os.sched_setaffinity(0, cores)
    sys.exit(subprocess.call(command))


if __name__ == "__main__":
    main()
