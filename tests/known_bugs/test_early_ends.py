"""Open bugs in which a block ends before its time. See the README."""

import pytest
from retention.test_stepped_dates import REBOOTED, WRONG, restart_behind


@pytest.mark.xfail(reason="K898", strict=True, raises=pytest.fail.Exception)
def test_a_block_with_a_year_to_live_outlasts_a_reboot_with_the_date_behind(cluster, tmp_path):
    *_, [_, lasting] = restart_behind(cluster, tmp_path, WRONG.format(-3600) + REBOOTED, 6, 3e7)
    if lasting.hits() < 4:
        pytest.fail("it was dropped")
