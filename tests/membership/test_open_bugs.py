"""Open bugs of a store in etcd that no other file here is about. The README describes each."""

import threading
import time

import pytest
from membership.blocks import KEYS, store_all
from membership.test_placed_keys import new_chain, write
from msgspec import json, structs

from kvpact.membership.registry import NODES, Change
from kvpact.membership.timing import LEASE_S
from simulation.membership import simulate
from simulation.membership.stories import FORMED_S

real = pytest.mark.etcd


def open_bug(bug, raises=AssertionError, strict=True):
    return pytest.mark.xfail(reason=bug, strict=strict, raises=raises)


@open_bug("K381")
def test_a_second_upgrade_from_release_0_5_keeps_the_blocks():
    def story(world):
        world.clock.run(FORMED_S)
        world.everywhere(world.write)
        node = world.nodes[0]
        node.stop_for_restart()
        record = structs.replace(world.snapshot().records[node.address], copied=None)
        world.operator.commit(Change(put={NODES + node.address: json.encode(record)}))
        world.start(node, with_blocks=True)
        world.clock.run(2 * FORMED_S)
        assert world.everywhere(world.read)

    simulate(0, story=story)


@real
@pytest.mark.slow
@open_bug("K382", strict=False)
def test_no_offload_fails_while_a_node_joins(store):
    store.nodes(2)
    replica = store.replica()
    store_all(replica, "a")
    joining = threading.Thread(target=lambda: (store.node(), store.admin.wait_even(3, 30)))
    joining.start()
    failed = 0
    while joining.is_alive():
        failed += len(KEYS) - sum(replica.run("offload", KEYS, range(len(KEYS))).ok)
    assert not failed


@real
@pytest.mark.slow
@open_bug("K383", raises=TimeoutError)
def test_a_rank_on_a_new_machine_starts_while_etcd_is_down(store_alone, tmp_path, monkeypatch):
    store_alone.nodes(2)
    store_alone.members[0].kill()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "another machine"))
    store_alone.replica(ranks=1, ready=False).ranks[0].wait_ready(timeout_s=10)


@real
@pytest.mark.slow
@open_bug("K384")
def test_plain_keys_are_stored_or_refused_while_etcd_is_down(store_alone):
    store_alone.nodes(2)
    replica = store_alone.replica(ranks=1)
    store_all(replica, "a")
    store_alone.members[0].kill()
    time.sleep(LEASE_S + 3)
    call = replica.ranks[0].offload(None, KEYS, range(len(KEYS)))
    assert not call.accepted or all(call.result(10).ok)


@real
@pytest.mark.slow
@open_bug("K187")
def test_keys_that_were_matched_before_a_join_hit_once_their_blocks_are_copied(store):
    store.nodes(2)
    replica = store.replica()
    chains = [replica.run("match", new_chain(2)).keys for _ in range(40)]
    if not all(all(write(replica, keys, "a").ok) for keys in chains):
        pytest.fail("the scene could not be set")
    store.node()
    store.admin.wait_even(3, 30)
    time.sleep(2)
    assert all(all(replica.run("lookup", keys).ok) for keys in chains)
