"""Open bugs of `expire_s`."""

import pytest
from retention.prompts import Prompt, replica_of


@pytest.mark.xfail(reason="K513", strict=True, raises=pytest.fail.Exception)
def test_entries_for_blocks_that_had_no_expiry_leave_the_log(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import expiries\nexpiries.MOST_LASTING = expiries.ASSURED = 1\n"
    )
    cluster.node(env={"PYTHONPATH": str(tmp_path)})
    first, second = (Prompt(replica, 1) for replica in [replica_of(cluster, machines=1)] * 2)
    assert all(first.offload(expire_s=0).ok) and not first.hits()
    is_confirmed = all(second.offload(expire_s=0).ok)
    assert second.hits() == (not is_confirmed)
    if not is_confirmed:
        pytest.fail("the log is full")
