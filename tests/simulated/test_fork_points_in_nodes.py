"""A chat is found behind its prompt, whatever has become of the nodes that knew the fork point."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.membership import World
from simulation.places import node_of
from simulation.retention import _call as call
from simulation.world import Setup, running


def store_rest(world, replica, chain, **terms):
    match = world.match(replica, chain)
    done = match.first.completion
    assert call(world, Kind.OFFLOAD, done.keys[done.leading_hits :], replica, **terms).ok
    return {node_of(key, match) for key in done.keys[done.leading_hits :]}


@pytest.mark.parametrize("fault", ["all others come back empty", "all restart"])
@pytest.mark.parametrize("seed", range(2))
def test_on_a_fixed_list(seed, fault):
    """K16 and K584. The reader has never met the prompt."""
    setup = Setup(ranks=1, replicas=2, nodes=9, slots=100, capacity_blocks=400, delay_s=0.0005)
    setup.durable = fault == "all restart"
    with running(clock := Clock(seed), setup) as world:
        world.wait_healthy()
        (writer, reader), chat = world.replicas, tuple(world.fresh_keys(20))
        store_rest(world, writer, chat[:8], expire_s=2)
        world.match(writer, (*chat[:8], *world.fresh_keys(1)))
        holders = store_rest(world, writer, chat)
        clock.run(clock.now + 2.5)
        for node in world.nodes:
            if setup.durable or node.name not in holders:
                node.crash(), node.start()
        world.checks.throttled_until_s = clock.now + 10
        clock.run(clock.now + 8)
        world.wait_healthy()
        store_rest(world, reader, (*chat[:12], *world.fresh_keys(2)))
        assert world.match(reader, chat).ok


@pytest.mark.parametrize("drains", [False, True])
def test_after_joins_and_drains(drains):
    """K584."""

    def store(*chains):
        for chain in chains:
            done = yield "match", chain
            keys = done.keys[done.leading_hits :]
            assert all((yield "offload", keys, range(len(keys))).ok)

    def hits(chain):
        return (yield "match", chain).leading_hits

    with World(0) as world:
        world.copies, world.has_drives = 1, False
        nodes, writer, reader = [world.join() for _ in range(2)], world.replica(), world.replica()
        world.settle()
        chats = [[b"%d %d" % (chat, n) for n in range(20)] for chat in range(12)]
        writer.terms = {"expire_s": 5}
        world.finish(writer, store(*[chat[:8] for chat in chats]))
        writer.terms = {}
        for chat in chats:
            world.finish(writer, hits([*chat[:8], b"another"]))
            world.finish(writer, store(chat))
        joined = [world.join(durable=False) for _ in range(5)]
        world.settle()
        for node in nodes * drains:
            world.drain(node)
        world.wait(6)
        world.settle()
        assert world.living() == nodes * (not drains) + joined
        world.finish(reader, store(*[[*chat[:12], b"edited"] for chat in chats]))
        assert {world.finish(reader, hits(chat)) for chat in chats} == {20}
