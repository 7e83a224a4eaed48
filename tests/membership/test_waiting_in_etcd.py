import asyncio

import pytest
from waits import LONG_S, chain
from waits import store as store_chain

from kvpact.aio import AsyncExecutor

pytestmark = pytest.mark.etcd


def test_matches_of_asyncio_go_on_waiting_while_nodes_join_and_drain(store):
    first, chains = store.node(), [chain(f"prompt {number}", 5) for number in range(8)]
    store.admin.wait_even(1, 30)
    writer, reader = (store.cluster.replica(1, store=store.url) for _ in range(2))

    def replace_the_node_and_store():
        store.node(), store.node()
        assert store.run("drain", first.address) == 0
        for hashes in chains:
            store_chain(writer, hashes)

    async def wait_for_all():
        executor = AsyncExecutor(reader.ranks[0])
        waiting = [executor.match(hashes, wait_s=LONG_S) for hashes in chains]
        return await asyncio.gather(*waiting, asyncio.to_thread(replace_the_node_and_store))

    assert [done.leading_hits for done in asyncio.run(wait_for_all())[:-1]] == [5] * 8
