"""Links that are slow, stalled or silent for some of an operation's blocks."""

import time
from contextlib import ExitStack

import pytest
from cluster import agreed, eventually, together_and_apart
from proxy import DOWN, UP, Proxy

from kvpact import Reason
from kvpact.keys.chains import owner
from kvpact.keys.forms import place_of
from kvpact.timing import RECOVERY_S, VERDICT_S

HASHES = [b"%d" % n for n in range(64)]
SLOTS, OTHER_SLOTS = range(64), range(64, 128)


@pytest.fixture
def proxies(cluster):
    with ExitStack() as stack:
        yield [stack.enter_context(Proxy(cluster.node().address)) for _ in range(4)]


def open_replica(cluster, proxies, slice_bytes):
    store = ",".join(proxy.address for proxy in proxies)
    replica = cluster.replica(ranks=2, slots=128, slice_bytes=slice_bytes, store=store)
    for slot in SLOTS:
        replica.fill(slot, slot)

    def spread_keys():
        """A match leaves out a node that answers a moment later than the others."""
        keys = replica.run("match", HASHES).keys
        return len({owner(proxies, place_of(key)) for key in keys}) == len(proxies) and keys

    return replica, eventually(spread_keys)


def is_well(replica):
    return all(set(e.stats().nodes.values()) == {1} for e in replica.ranks)


@pytest.mark.parametrize("direction", [UP, DOWN])
@together_and_apart
def test_a_link_that_stalls_among_slices_fails_only_its_own_blocks(cluster, proxies, direction):
    replica, keys = open_replica(cluster, proxies, 64 << 10)
    if direction == DOWN:
        assert all(replica.run("offload", keys, SLOTS).ok)
    proxies[0].hold(direction, after_bytes=200_000)
    began_s, kind = time.monotonic(), "offload" if direction == UP else "reload"
    done = replica.run(kind, keys, SLOTS)
    assert time.monotonic() - began_s < VERDICT_S
    assert set(done.reasons) == {None, Reason.NODE_UNHEALTHY} and sum(done.ok) >= 48
    proxies[0].release()
    eventually(lambda: all(replica.run("offload", keys, SLOTS).ok), RECOVERY_S)
    assert all(replica.run("reload", keys, OTHER_SLOTS).ok)
    assert all(replica.holds(64 + slot, slot) for slot in SLOTS)


@pytest.mark.parametrize("silent", [(0,), (3,), (0, 1), (1, 2)])
def test_silent_nodes_cost_an_offload_no_block_on_the_others(cluster, proxies, silent):
    """Its claims go to the nodes in the order of their addresses."""
    replica, keys = open_replica(cluster, proxies, 64)
    for number in silent:
        sorted(proxies, key=lambda proxy: proxy.address)[number].hold(UP)
    began_s, done = time.monotonic(), replica.run("offload", keys, SLOTS)
    assert time.monotonic() - began_s < VERDICT_S
    assert sum(done.ok) == 64 - 16 * len(silent)


@pytest.mark.slow
def test_a_slow_node_is_waited_for_and_stays_well(cluster, proxies):
    replica, keys = open_replica(cluster, proxies, 128 << 10)
    proxies[0].bytes_per_s = 700_000  # so its piece takes 3 s each way
    assert all(replica.run("offload", keys, SLOTS).ok) and is_well(replica)
    assert all(replica.run("reload", keys, OTHER_SLOTS).ok) and is_well(replica)
    assert all(replica.holds(64 + slot, slot) for slot in SLOTS)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["offload", "reload"])
@together_and_apart
def test_cancelling_a_slow_transfer_frees_its_slots_and_costs_no_other(cluster, proxies, kind):
    replica, keys = open_replica(cluster, proxies[:1], 64 << 10)
    proxies[0].bytes_per_s = 700_000  # from the start: a link that slows down may cost any call
    assert all(replica.run("offload", keys, SLOTS).ok)
    kept = replica.submit("reload", keys[:16], OTHER_SLOTS[:16])
    unwanted = replica.submit(kind, keys if kind == "reload" else HASHES, SLOTS)
    time.sleep(0.3)
    began_s = time.monotonic()
    unwanted[0].cancel()
    assert not any(agreed(unwanted).ok) and time.monotonic() - began_s < 1
    for slot in SLOTS:
        replica.fill(slot, "mine")
    assert all(agreed(kept).ok) and all(replica.holds(64 + slot, slot) for slot in range(16))
    assert not any(replica.run("reload", HASHES[:1], [127]).ok)  # so the link is drained
    assert all(replica.holds(slot, "mine") for slot in SLOTS) and is_well(replica)


@together_and_apart
def test_a_deadline_keeps_the_blocks_before_a_silent_nodes_first(cluster, proxies):
    replica, keys = open_replica(cluster, proxies, 4096)
    assert all(replica.run("offload", keys, SLOTS).ok)
    found = []
    for proxy in proxies:
        assert all(replica.run("reload", keys, OTHER_SLOTS).ok)
        proxy.hold(DOWN)
        done = replica.run("reload", keys, OTHER_SLOTS, deadline_s=0.3)
        proxy.release()
        hits = done.leading_hits
        assert done.reasons == (None,) * hits + (Reason.DEADLINE,) * (64 - hits)
        assert all(replica.holds(64 + slot, slot) for slot in range(hits))
        found.append(hits)
    assert sorted(found) == [0, 16, 32, 48]
