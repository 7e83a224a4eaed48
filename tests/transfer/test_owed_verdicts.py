"""K1186: a node that left the map gets every verdict that it missed when it returns."""

import pytest
from transfer.moving_store import Map, Rank, Store, block_id

from kvpact.backends.task import CLAIM


@pytest.mark.parametrize("table_bytes", [1 << 20, 1 << 19], ids=["roomy", "full"])
def test_a_returning_node_gets_the_verdicts_of_all_offloads_that_were_open(table_bytes):
    store = Store("abab")
    rank, tags = Rank(store, memoryview(bytearray(table_bytes))), set()

    def offload(number, place):
        tag = number.to_bytes(16, "little")
        return rank.finish(rank.start(CLAIM, [block_id(place, number)], tag=tag))

    def end(task):
        rank.transfers.settle(task, bytes(task.codes))
        rank.verdicts.reported(task)
        rank.done.clear()

    tasks = [offload(number, 1) for number in range(1, 1400)]
    store.nodes["b"].is_silent = True
    store.maps.append(Map(tuple("aaaa")))
    store.tell_all()
    for task in tasks:
        tags.add(task.offload.tag)
        end(task)
    store.run(1)
    for task in [offload(number, 0) for number in range(2000, 3400)]:
        end(task)
    store.nodes["b"].is_silent = False
    store.maps.append(Map(tuple("abab")))
    store.tell_all()
    store.run(10)
    assert len(tags - set(store.nodes["b"].verdicts)) == 0
