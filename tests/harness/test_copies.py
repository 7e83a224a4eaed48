"""`kvpact bench --block-copies 2` through the loss of a rack, and its check of a planted bug."""

import os

import pytest
from faults.test_replay import replay

pytestmark = [pytest.mark.slow, pytest.mark.etcd, pytest.mark.cores(2)]
ONLY_CLAIMS_TO_COPY = """
import sys
if "store" in sys.orig_argv:
    from kvpact.node.copy.copier import Copier
    def give(self, to, writes, *rest):
        yield 0.0
        return bytes([3]) * len(writes)
    Copier.give = give
"""


@pytest.mark.parametrize("bug", ["", ONLY_CLAIMS_TO_COPY], ids=["as shipped", "planted"])
def test_the_check_knows_whether_blocks_outlast_a_rack(tmp_path, bug):
    (tmp_path / "sitecustomize.py").write_text(bug)
    times_ms = [*range(0, 2500, 50), *range(5500, 7500, 50)]
    options = ["--store-nodes", "3", "--racks", "3", "--block-copies", "2"]
    env = os.environ | {"PYTHONPATH": str(tmp_path)}
    report, broken = replay(tmp_path, times_ms, "3 kill rack:1", *options, env=env)
    assert report["checks"]["one_copy"]["checked"] > 500
    assert ("one_copy" in broken) == bool(bug), broken
