"""A block is found wherever a copy of it is left."""

from contextlib import contextmanager

import pytest

from kvpact import Kind
from kvpact.keys.forms import stamp_of
from kvpact.timing import NODE_SILENCE_S, RECOVERY_S
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.places import moved_to, node_of
from simulation.racks import _name_racks as name_racks
from simulation.retention import _call as call
from simulation.world import Setup, running


@contextmanager
def store_of(nodes, racks=0, **more):
    setup = Setup(ranks=1, nodes=nodes, durable=True, **more)
    with running(Clock(0), setup) as world:
        for number, node in enumerate(world.nodes if racks else ()):
            node.put_in(f"rack{number % racks}")
        world.wait_healthy()
        yield world


def wait(world, seconds):
    world.clock.run(world.clock.now + seconds)


def store(world, chain, node=None, **terms):
    """Returns the exact keys."""
    match = call(world, Kind.MATCH, chain)
    keys = match.first.completion.keys
    offload = call(world, Kind.OFFLOAD, moved_to(node, keys, match) if node else keys, **terms)
    assert offload.ok
    return offload.first.completion.exact_keys


def store_twice(world, shared, blocks, once=0):
    """A chat whose prompt becomes a fork point after its match. Its end is stored only `once`."""
    prompt = world.fresh_keys(shared)
    store(world, prompt)
    slow = call(world, Kind.MATCH, chat := prompt + world.fresh_keys(blocks))
    for _ in range(4):
        store(world, prompt + world.fresh_keys(1))
    store(world, chat[: len(chat) - once])
    assert call(world, Kind.OFFLOAD, slow.first.completion.keys).ok
    return chat


def test_a_match_finds_a_copy_in_the_rack_of_its_dead_owner():
    """K685."""
    with store_of(4, racks=2) as world:
        chains = [world.fresh_keys(2) for _ in range(12)]
        for chain in chains:
            store(world, chain, copies=2)
        wait(world, 2)
        Faults(world).lose_nodes(world.nodes[:1], "death", 100)
        wait(world, 2 * RECOVERY_S)
        Faults(world).lose_nodes(world.nodes[1::2], "death", 100)
        wait(world, 2)
        assert all(call(world, Kind.MATCH, chain).ok for chain in chains)


def test_a_second_copy_is_found_after_its_owner_has_evicted_the_first():
    """K763."""
    with store_of(2, capacity_blocks=40) as world:
        keys = store(world, chain := world.fresh_keys(4), copies=2)
        (owner,) = [
            n for n in world.nodes if n.name == node_of(keys[0], world.history.operations[0])
        ]
        for _ in range(20):
            flood = store(world, world.fresh_keys(10), owner)
            call(world, Kind.RELOAD, flood)
        wait(world, 3)
        assert call(world, Kind.RELOAD, keys).ok and call(world, Kind.MATCH, chain).ok


@pytest.mark.parametrize("spared", range(4))
def test_the_silences_of_a_blocks_nodes_do_not_add_up(spared):
    with store_of(8, racks=4) as world:
        keys = store(world, world.fresh_keys(4), copies=2)
        wait(world, 2)
        lost = [node for node in world.nodes if node.rack != f"rack{spared}"]
        Faults(world).lose_nodes(lost, "pause", 9)
        reload = call(world, Kind.RELOAD, keys)
        assert reload.ended_s - reload.began_s < 2 * NODE_SILENCE_S


def test_a_match_asks_the_past_homes_of_every_run_that_may_go_on():
    """K765."""
    with store_of(8) as world:
        chats = [store_twice(world, 8, 56, once=24) for _ in range(4)]
        name_racks(world, Faults(world))
        assert all(call(world, Kind.MATCH, chat).ok for chat in chats)


@pytest.mark.parametrize("terms", [{"copies": 2}, {"retain_s": 600}], ids=str)
def test_a_match_names_the_write_that_is_kept_best(terms):
    """K687 and K688."""
    with store_of(6, racks=3) as world:
        kept = store(world, chat := store_twice(world, 16, 8), **terms)
        for _ in range(12):
            found = call(world, Kind.MATCH, chat + world.fresh_keys(1)).first.completion
            assert list(map(stamp_of, found.keys[: len(chat)])) == list(map(stamp_of, kept))


def test_a_match_names_the_home_at_which_a_shared_prompt_has_two_copies():
    """K586."""
    with store_of(6, racks=3) as world:
        store(world, prompt := world.fresh_keys(8))

        def first_keys():
            for _ in range(14):
                yield store(world, prompt + world.fresh_keys(1))[0]
                wait(world, 0.7)

        assert len(set(first_keys())) == 2
        kept = store(world, prompt, copies=2)
        assert set(first_keys()) == {kept[0]}


def test_a_match_retains_its_hits_for_the_keys_of_earlier_matches_too():
    """K766."""
    with store_of(6, racks=3) as world:
        store(world, prompt := world.fresh_keys(8))
        for _ in range(14):
            store(world, prompt + world.fresh_keys(1))
            wait(world, 0.7)
        assert all(call(world, Kind.MATCH, prompt, retain_s=600).first.completion.retained)
        assert [s.retentions for node in world.nodes if (s := node.stats()).retentions] == [8, 8]
