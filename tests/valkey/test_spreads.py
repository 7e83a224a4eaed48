"""An executor writes and reads the fields of all its ranks."""

import pytest
from spreads import SHARDS, check_that_all_spreads_share_blocks

pytestmark = pytest.mark.valkey


@pytest.mark.parametrize(("slice_bytes", "shards"), [(20, "some shared"), (200_001, "none shared")])
def test_replicas_share_blocks_however_their_ranks_are_spread(cluster, start, slice_bytes, shards):
    check_that_all_spreads_share_blocks(cluster, start().url, slice_bytes, SHARDS[shards])
