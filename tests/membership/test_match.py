"""What a match says of a node that may not serve."""

import time

import pytest
from cluster import eventually

from kvpact import Reason
from kvpact.membership.timing import LEASE_OVER_S

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


def test_a_stored_block_is_never_called_absent_while_etcd_is_away(store_alone):
    store_alone.nodes(1)
    replica, hashes = store_alone.replica(ranks=1), [b"first", b"second"]
    eventually(lambda: all(replica.run("offload", replica.run("match", hashes).keys, [0, 1]).ok))
    store_alone.members[0].pause()
    reasons, end_s = set(), time.monotonic() + LEASE_OVER_S + 2
    while time.monotonic() < end_s:
        reasons.add(replica.run("match", hashes).reasons[0])
        time.sleep(0.05)
    store_alone.members[0].resume()
    assert None in reasons and Reason.ABSENT not in reasons
    eventually(lambda: replica.run("match", hashes).leading_hits == 2)
