"""Records what a release leaves in etcd, for `test_upgrade.py`.

    python -m membership.released_stores COMMIT PATH_OF_ITS_PYTHON

Of five nodes, one is drained and one is evicted. One generation is retired.
"""

import base64
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from membership.conftest import running_etcd

from kvpact.cluster.etcd.client import Client, Transacted
from kvpact.cluster.etcd.location import parse_location

FILE = Path(__file__).with_suffix(".json")
*MEMBERS, DRAINED, EVICTED = NODES = [f"127.77.4.1:{17420 + n}" for n in range(5)]
PREFIX = b"/kvpact/old/"


def record(python):
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (etcd,) = stack.enter_context(running_etcd(1, folder))
        url, kvpact, nodes = f"etcd://{etcd.address}/old", [python, "-m", "kvpact"], []
        for address in NODES:
            command = [*kvpact, "store", "--listen", address, "--capacity", "1MiB", "--join", url]
            command += ["--data-dir", folder / address]
            nodes.append(subprocess.Popen(command, cwd=folder))
            stack.callback(nodes[-1].kill)
        time.sleep(10)
        usage = subprocess.run([*kvpact, "retire", "-h"], cwd=folder, capture_output=True).stdout
        for words in (
            ["retire", "retired", *["--force"] * (b"--force" in usage)],
            ["drain", DRAINED],
        ):
            subprocess.run([*kvpact, *words, "--store", url], cwd=folder, check=True)
        nodes[-1].kill()
        time.sleep(20)
        read = {"request_range": {"key": PREFIX, "range_end": PREFIX[:-1] + b"0"}}
        found = Client(parse_location(url)).call("kv/txn", {"success": [read]}, Transacted)
    return {
        pair.key.removeprefix(PREFIX).decode(): base64.b64encode(pair.value).decode()
        for pair in found.responses[0].response_range.kvs
    }


def recorded():
    """Each release's keys."""
    return {
        commit: {key: base64.b64decode(value) for key, value in keys.items()}
        for commit, keys in json.loads(FILE.read_text()).items()
    }


if __name__ == "__main__":
    keys = record(sys.argv[2])
    known = json.loads(FILE.read_text()) if FILE.exists() else {}
    FILE.write_text(json.dumps(known | {sys.argv[1]: keys}, indent=1) + "\n")
