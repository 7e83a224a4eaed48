"""SGLang counts why its requests missed, and skips reads while the store is too slow."""

import time

from engines.sglang_rig import Rank, Replica, store_node
from prometheus_client import REGISTRY


class WatchedRank(Rank):
    def misses(self, cause):
        return REGISTRY.get_sample_value("sglang:kvpact_misses_total", {"cause": cause})

    def see_slow_reads(self, rank, until_s):
        prospects = self.controller.storage_backend._pages._prospects
        for _ in range(2 * (self.rank == rank)):
            prospects.note_end(0, 3600, True, time.monotonic())
            prospects._trial_at = time.monotonic() + until_s


def test_all_ranks_skip_a_read_that_one_takes_for_hopeless_and_then_try_a_part():
    with store_node() as node, Replica(node.address, ranks=2, rank_class=WatchedRank) as replica:
        assert replica.prefetch(1, 40, "a") == [[]] * 2
        assert replica.backup([1], 40, "a") == [[40]] * 2
        replica.see_slow_reads(0, 3600)
        assert replica.prefetch(1, 40, "a") == [[]] * 2
        assert replica.misses("never_stored") == replica.misses("too_slow") == [1, None]
        replica.see_slow_reads(0, 0)
        assert replica.prefetch(1, 40, "a") == [["a"] * 10] * 2
