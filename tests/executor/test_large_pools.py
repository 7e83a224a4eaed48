"""K720: an executor keeps few small pages mapped, since each one delays its successor."""

import os

import psutil
import pytest
from cluster import NAMESPACE, eventually

from kvpact import Executor, HostPool, Span
from kvpact.executor.process import MOST_MAPPED_BYTES

RANKS, SLOTS, SLICE_BYTES = 8, 768, 2 << 20


@pytest.mark.slow
@pytest.mark.cores(4)
def test_an_executor_that_has_used_every_slot_has_few_of_them_mapped(cluster):
    """All ranks wrap one file, which maps 12 GiB and takes 1.5."""
    cluster.node()
    cluster.callback(os.close, fd := os.memfd_create("pool"))
    os.posix_fallocate(fd, 0, SLOTS * SLICE_BYTES)
    options = {"store": cluster.store, "namespace": NAMESPACE, "generation": "g1", "shard": 0}
    options |= {"ranks": cluster.rank_addresses(RANKS, 1), "peer_timeout_s": 10}
    pools = [HostPool.wrap(fd, SLOTS, [Span(0, SLICE_BYTES, SLICE_BYTES)]) for _ in range(RANKS)]
    ranks = [cluster.enter_context(Executor(p, rank=n, **options)) for n, p in enumerate(pools)]
    for rank in ranks:
        rank.wait_ready(30)
    keys = [b"%d" % number for number in range(16)]
    for start in range(0, SLOTS, len(keys)):
        calls = [
            rank.offload(start, keys, range(start, start + len(keys)), if_absent=True)
            for rank in ranks
        ]
        assert all(all(call.result(60).ok) for call in calls)
    executor = psutil.Process(ranks[0].stats().executor_pid)
    eventually(lambda: executor.memory_info().shared < 1.5 * MOST_MAPPED_BYTES, 5)
