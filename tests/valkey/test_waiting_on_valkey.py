from functools import partial

import pytest
from waits import WaitingMatches

pytestmark = pytest.mark.valkey


@pytest.fixture
def open_replica(cluster, start):
    return partial(cluster.replica, slice_bytes=64, store=start().url)


class TestOnValkey(WaitingMatches):
    pass
