"""Two live processes claim one rank."""

import time

import pytest
from cluster import NAMESPACE, eventually, pause_executor, resume_executor
from proxy import Proxy
from writes import new_keys

from kvpact import Executor, HostPool

TURNED_AWAY = "has not found this process there"


def stores(replica):
    return replica.run("offload", new_keys(1), [0]).ok[0]


@pytest.mark.slow
@pytest.mark.parametrize("size", [2, 3])
def test_a_replaced_rank_that_thaws_does_not_disturb_the_new_one(cluster, size):
    replica = cluster.replica(size, ready=False)
    replica.close()
    name = cluster.enter_context(Proxy(replica.addresses[-1], f"127.0.0.{size}"))
    listens, replica.addresses = replica.addresses, [*replica.addresses[:-1], name.address]
    replica.ranks = [replica.open_rank(rank, listen=at) for rank, at in enumerate(listens)]
    old = cluster.enter_context(replica.wait_ready().ranks[-1])
    pause_executor(pid := old.stats().executor_pid)
    try:
        name.target = cluster.address()
        replica.ranks[-1] = replica.open_rank(size - 1, listen=name.target)
        eventually(lambda: stores(replica))
    finally:
        resume_executor(pid)
    eventually(lambda: stores(replica) and TURNED_AWAY in old.stats().obstacle)
    until_s = time.monotonic() + 2
    while time.monotonic() < until_s:
        assert not old.stats().ready
        stores(replica)  # which checks that the ranks agree


@pytest.mark.slow
@pytest.mark.parametrize("rightful", ["running", "paused", "yet to open"])
def test_a_process_that_is_not_at_its_ranks_address_never_gets_in(cluster, rightful):
    cluster.node()
    addresses = cluster.rank_addresses(2)
    options = {"store": cluster.store, "ranks": addresses, "namespace": NAMESPACE}

    def open_rank(rank, listen=None):
        executor = Executor(HostPool(1, 8), rank=rank, listen=listen, generation="g", **options)
        return cluster.enter_context(executor)

    ranks = [open_rank(rank) for rank in range(1 if rightful == "yet to open" else 2)]
    if rightful == "paused":
        ranks[1].wait_ready()
        pause_executor(ranks[1].stats().executor_pid)
    stranger = open_rank(1, cluster.address())
    eventually(lambda: TURNED_AWAY in stranger.stats().obstacle)
    with pytest.raises(TimeoutError):
        stranger.wait_ready(3)
    assert not stranger.stats().epoch
    if rightful == "paused":
        resume_executor(ranks[1].stats().executor_pid)
    elif rightful == "yet to open":
        ranks.append(open_rank(1))
    for executor in ranks:
        executor.wait_ready()
