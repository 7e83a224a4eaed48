"""Plants a bug in a copy of the package, runs real processes on it, and prints what the check says.

    python experiments/planted_in_processes.py conversation_trace.jsonl [BUG ...]

The edits are textual, so they hold for the commit that last changed this file.
"""

import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import kvpact

BENCH = "-m kvpact bench --json --replicas 3 --ranks 3 --slice-bytes 512 --seconds 12"
CHAT = "--capacity 256MiB --rate 3000 --request-blocks 16 --prompts 1 --prompt-share 0.5"
PLAIN = f"{CHAT} --plain-keys --rewrite-share 0.3"
TRACE = f"--trace {sys.argv[1]} --speed 60 --capacity 256MiB"
FULL = f"{TRACE} --speed 4 --seconds 40 --copies 8 --echo 0.1 --capacity 19MiB --store-nodes 1"
FIND = "        stretches = list(self.published.stretches(blocks))\n"
LOSE = "        blocks = [block if block[-1] else block[::-1] for block in blocks]\n"
BUGS = {
    "none, chat": ("store/index.py", FIND, FIND, CHAT),
    "none, plain keys": ("store/index.py", FIND, FIND, PLAIN),
    "none, a full node": ("store/index.py", FIND, FIND, FULL),
    "a hit ignores write ids": (
        "agreement/tally.py",
        "{v.stamps for v in votes if v.stamps}",
        "set()",
        PLAIN,
    ),
    "one block in 256 is lost": ("store/index.py", FIND, LOSE + FIND, CHAT),
    "a walk passes fork points by": (
        "executor/matching/walk.py",
        "in (*reach.forks, reach.held)",
        "in (reach.held,)",
        TRACE,
    ),
    "a full node has no floor": ("store/eviction.py", "FLOOR_SHARE = 0.1", "FLOOR_SHARE = 0", FULL),
    "a full node evicts its newest blocks": (
        "store/eviction.py",
        "        long_ago = self._clock",
        "        return max(self._tails(), key=_turn, default=None); long_ago = self._clock",
        FULL,
    ),
    "block ids leave the generation out": (
        "executor/operations/layout.py",
        "*namespace, generation, store",
        "*namespace, store",
        f"{CHAT} --faults '5 switch replica:*'",
    ),
}


def violations(file, old, new, options):
    with tempfile.TemporaryDirectory() as folder:
        path = Path(shutil.copytree(Path(kvpact.__file__).parent, Path(folder, "kvpact")), file)
        assert old in path.read_text(), f"{file} has changed"
        path.write_text(path.read_text().replace(old, new))
        command = [sys.executable, *BENCH.split(), *shlex.split(options)]
        result = subprocess.run(
            command, env=os.environ | {"PYTHONPATH": folder}, capture_output=True
        )
    checks = json.loads(result.stdout)["checks"]
    found = {rule: tally["violations"] for rule, tally in checks.items() if tally["violations"]}
    return found, f"{checks['unmatched']['checked'] + checks['unreadable']['checked']} of promise 2"


if __name__ == "__main__":
    for name in sys.argv[2:] or BUGS:
        print(f"{name}: {violations(*BUGS[name])}", flush=True)
