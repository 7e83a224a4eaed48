"""An open bug of clocks that stand still."""

import pytest
from simulated.test_dates import hits_after_a_shared_machine_stood_still


@pytest.mark.xfail(reason="K996", strict=True, raises=pytest.fail.Exception)
def test_the_first_read_after_a_shared_machine_has_stood_still_is_not_late():
    if hits_after_a_shared_machine_stood_still(0)[0]:
        pytest.fail("expired blocks are served")
