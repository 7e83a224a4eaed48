"""What a replica that ends without a verdict leaves on the server."""

import re

import pytest
from cluster import eventually, pause_after_its_vote

pytestmark = [pytest.mark.valkey, pytest.mark.slow]

KEYS, SLICE_BYTES = [b"key"], 1 << 18


def test_ranks_that_all_close_undecided_leave_no_write_in_doubt(cluster, start):
    store = start()
    options = {"store": store.url, "slice_bytes": SLICE_BYTES, "peer_timeout_s": 60}
    writer, reader = cluster.replica(2, **options), cluster.replica(2, **options)

    def received():
        return int(re.search(rb"total_net_input_bytes:(\d+)", store[0].ask("INFO", "stats"))[1])

    def send_slice(executor):
        before, call = received(), executor.offload(1, KEYS, [0], if_absent=True)
        eventually(lambda: received() > before + SLICE_BYTES)
        return call

    leader, follower = writer.ranks
    call = send_slice(leader)
    pause_after_its_vote(leader)  # `close` ends it
    send_slice(follower)
    writer.close()
    if not call.result().undecided:
        pytest.fail("the scene could not be set")
    eventually(lambda: not store.held())
    assert reader.run("offload", KEYS, [0]).ok == (True,)
