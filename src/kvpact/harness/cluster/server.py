"""Run with the command line of etcd or Valkey, it becomes that server, and ends with its parent."""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    print(f"starting {sys.argv[1]}", flush=True)  # fails if the parent has already ended
    os.set_blocking(sys.stdout.fileno(), False)  # a log that nobody reads must not stop the server
    os.execvp(sys.argv[1], sys.argv[1:])
