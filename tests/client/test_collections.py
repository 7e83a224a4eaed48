"""Promise 4: no garbage collection starts inside a call, and the settings stay as they were."""

import gc

import pytest

from kvpact.client._collector import hold_collections, release_collections


@pytest.fixture(autouse=True)
def settings():
    thresholds, callbacks = gc.get_threshold(), gc.callbacks[:]
    yield
    gc.enable()
    gc.set_threshold(*thresholds)
    gc.callbacks[:] = callbacks


def test_collections_start_between_calls_and_never_inside(cluster):
    [executor] = cluster.replica(1, slots=64).ranks
    keys, inside, starts, kept = (b"key",), False, [], []
    gc.callbacks.append(lambda phase, _: starts.append(inside))
    gc.set_threshold(1, 50, 1000)
    for op_id in range(1, 60):
        slots = (op_id,)
        gc.collect(0)  # so that none is due already
        inside = True
        offload = executor.offload(op_id, keys, (0,), if_absent=True)
        reload = executor.reload(None, keys, slots, label=op_id)
        lookup = executor.lookup(op_id, keys)
        match = executor.match(op_id, keys, deadline_s=9)
        while not match.done():
            pass
        polled = executor.poll()
        inside = False
        kept.append([offload, reload, lookup, match, [[] for _ in polled]])
    assert starts and not any(starts)
    assert gc.get_threshold() == (1, 50, 1000)


def test_misuse_leaves_the_settings_as_they_were(cluster):
    [executor], before = cluster.replica(1).ranks, gc.get_threshold()
    with pytest.raises(ValueError, match="keys"):
        executor.lookup(1, [])
    assert gc.get_threshold() == before


def test_what_another_thread_sets_during_a_call_stands():
    hold_collections()
    assert gc.isenabled()
    gc.disable()
    gc.set_threshold(123, 4, 5)
    release_collections()
    assert (gc.isenabled(), gc.get_threshold()) == (False, (123, 4, 5))


def test_the_last_of_overlapping_calls_ends_the_hold():
    before = gc.get_threshold()
    hold_collections(), hold_collections(), release_collections()
    assert gc.get_threshold() != before
    release_collections()
    assert gc.get_threshold() == before
