"""The README's example does what it says."""

import re
import subprocess
import sys
from pathlib import Path

from cluster import Cluster

ROOT = Path(__file__).parents[1]


def test_the_readmes_example_prints_what_its_comment_says():
    readme = (ROOT / "README.md").read_text(encoding="utf-8")
    (example,) = re.findall(r"(?ms)^```python\n(.*?)^```", readme)
    expected = re.findall(r"(?m)^ *print\(.*\)  # (.+)$", example)
    with Cluster() as cluster:
        free = {7400: cluster.node().address, 7401: cluster.node().address, 7500: cluster.address()}
        example = re.sub(r"127\.0\.0\.1:(\d+)", lambda found: free[int(found[1])], example)
        done = subprocess.run(
            [sys.executable, "-c", example], capture_output=True, text=True, timeout=60, check=False
        )
    assert done.returncode == 0, done.stderr
    assert expected
    assert done.stdout.splitlines() == expected
