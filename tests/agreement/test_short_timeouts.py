"""A peer timeout that is shorter than a tick."""

import pytest
from agreement.test_agreement import STORED, Replica


@pytest.mark.parametrize("slow", [0, 1])
def test_a_rank_that_calls_on_time_and_votes_later_is_not_late(slow):
    replica = Replica(2)
    for member in replica.members.values():
        member._peer_timeout_s = 0.02
    replica.members[0].link_down(1, replica.now)  # the next epoch has that timeout
    replica.wait(1)
    replica.open([0, 1], 1)
    replica.vote([1 - slow], 1)
    assert replica.wait(0.2) == []
    replica.vote([slow], 1)
    assert replica.wait() == STORED
