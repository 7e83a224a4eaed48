import time
from functools import partial

import pytest
from waits import WaitingMatches

from kvpact.backends.valkey.keys import key_in_slot
from tests.valkey.entries import blanket, debt, enter, expiries
from tests.valkey.steps import call, publish

pytestmark = pytest.mark.valkey


@pytest.fixture
def open_replica(cluster, start):
    return partial(cluster.replica, slice_bytes=64, store=start().url)


class TestOnValkey(WaitingMatches):
    pass


ENDS = {
    "expiry": lambda _, at_s: expiries([1], at_s),
    "debt": lambda name, at_s: [debt(name, time.time() + 1, at_s)],
    "blanket": lambda _, at_s: [blanket(b"", (0, 9), time.time(), at_s)],
}


@pytest.mark.parametrize("kind", ENDS)
def test_a_timed_walk_counts_a_time_that_only_the_log_has(start, kind):
    """K946. The match relies on its answer for that long."""
    (server,), key = start(), key_in_slot(0, b"0" * 32)
    server.connect()
    publish(server, key, 1)
    enter(server, *ENDS[kind](bytes(8), time.time() + 600))
    stamps = call(server, "walk", key, "go", "timed")[0]
    assert int(stamps[:16], 16) == 1 and 500_000 < int(stamps[16:], 16) <= 601_000
