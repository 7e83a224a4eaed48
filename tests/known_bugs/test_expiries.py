"""Open bugs of `expire_s`."""

import pytest
from retention.test_stepped_dates import REBOOTED, WRONG, restart_behind


def open_bug(bug):
    return pytest.mark.xfail(reason=bug, strict=True, raises=pytest.fail.Exception)


@pytest.mark.slow
@open_bug("K638")
def test_a_reboot_that_no_executor_has_timed_adds_no_time(cluster, tmp_path):
    code = WRONG.format(-15) + REBOOTED
    *_, (prompt,) = restart_behind(cluster, tmp_path, code, 25, is_timed=False)
    if prompt.hits():
        pytest.fail("expired blocks are served")
