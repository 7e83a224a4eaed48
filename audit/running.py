"""How a run of either audit begins and ends."""

import os
import sys
from collections import Counter

from msgspec import json

from audit.rig import SCRATCH

SHOWN_FLAGS = 5  # for each rule

# New network, mount and process namespaces: the run touches nothing else, and leaves nothing.
ISOLATED = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec"]
MOUNTS = 'mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; "$@"; exit'


def isolate(module, **variables):
    """Starts this command again in namespaces of its own, unless it is in them."""
    if os.getppid() == 1 and "AUDIT_ISOLATED" in os.environ:
        return
    variables |= {"AUDIT_ISOLATED": "", "KVPACT_SECRET": os.urandom(16).hex()}
    variables |= {"KVPACT_TRUSTED_NETWORK": "1"}
    variables |= {"OPENBLAS_NUM_THREADS": "1", "XDG_CACHE_HOME": str(SCRATCH / "cache")}
    command = [*ISOLATED, MOUNTS, "sh", sys.executable, "-m", module, *sys.argv[1:]]
    os.execvpe(command[0], command, os.environ | variables)


def show(totals, flags, folder):
    """Returns whether a rule fired."""
    (folder / "flags.jsonl").write_bytes(json.Encoder().encode_lines(flags))
    shown = Counter()
    for flag in flags:
        shown[flag["rule"]] += not flag["stalled"]
        if not flag["stalled"] and shown[flag["rule"]] <= SHOWN_FLAGS:
            print("{promise} {rule}, operation {op}: {problem}".format(**flag))
    print(json.encode(totals).decode())
    return bool(totals["flags"])
