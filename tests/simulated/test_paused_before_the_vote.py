"""A rank's own pause counts towards its doubt, since the node's time has gone on."""

import pytest

from kvpact import Kind, Verdict
from simulation.clock import Clock
from simulation.history import Write
from simulation.world import Setup, running


@pytest.mark.parametrize("pause_s", [8, 17])
@pytest.mark.parametrize("answer_read", [False, True])
@pytest.mark.parametrize("ranks", [1, 2])
def test_an_absent_block_is_not_stored_by_a_paused_replica_and_its_rival(
    ranks, answer_read, pause_s
):
    clock = Clock(0)
    with running(clock, Setup(ranks=ranks, replicas=2, nodes=2)) as world:
        world.wait_healthy()
        (paused, rival), (first, last) = world.replicas, world.nodes
        keys = world.keys_on(first, 1) + world.keys_on(last, 1) * answer_read
        last.process.pause(0.2)  # keeps the vote back
        offload = world.start(paused, Kind.OFFLOAD, keys)
        while not world.history.deliveries.hosts_of(offload):
            clock.step()
        clock.run(clock.now + 0.1 * answer_read)
        for rank in paused.ranks:
            rank.executor.pause(pause_s)
        world.checks.throttled_until_s = clock.now + pause_s
        clock.run(clock.now + pause_s - 0.5)
        assert world.finish(world.start(rival, Kind.OFFLOAD, keys[:1])).ok
        assert not world.finish(offload).first.ok[0]


def test_a_replica_that_is_cut_off_after_its_vote_keeps_its_write_beside_a_rivals():
    """A node cannot tell a silent replica from a dead one, so both writes are `stored`."""
    clock = Clock(0)
    with running(clock, Setup(ranks=1, replicas=2)) as world:
        world.wait_healthy()
        (silent, rival), keys = world.replicas, world.fresh_keys(1)
        offload = world.start(silent, Kind.OFFLOAD, keys)
        while not world.history.deliveries.hosts_of(offload):
            clock.step()
        world.network.cut(silent.ranks[0].name, world.nodes[0].name, 9)
        clock.run(clock.now + 8)
        second = world.finish(world.start(rival, Kind.OFFLOAD, keys))
        assert offload.first.verdicts == second.first.verdicts == (Verdict.STORED,)
        for _ in ("before the first verdict has come", "after it"):
            for write in (offload, second):
                exact_keys = write.first.completion.exact_keys
                reload = world.finish(world.start(rival, Kind.RELOAD, exact_keys))
                assert reload.ok and world.history.hits[reload, 0].operation is write
            clock.run(clock.now + 10)
        assert world.nodes[0].stats().blocks == 2


@pytest.mark.parametrize("healed_after_s", [n / 4 for n in range(24, 41)])
def test_a_plain_key_gives_only_the_later_of_two_stored_writes(healed_after_s):
    """If both are `stored`, a plain key never gave the first, and gives the second from then on."""
    clock = Clock(0)
    with running(clock, Setup(ranks=1, replicas=3, backs_off=False)) as world:
        world.wait_healthy()
        (silent, rival, reader), keys = world.replicas, world.fresh_keys(1)
        first = world.start(silent, Kind.OFFLOAD, keys)
        while not world.history.deliveries.hosts_of(first):
            clock.step()
        world.network.cut(silent.ranks[0].name, world.nodes[0].name, healed_after_s)
        offloads, began_s = [first], clock.now
        while clock.now < began_s + 13:
            offloads.append(world.start(rival, Kind.OFFLOAD, keys))
            world.start(reader, Kind.RELOAD, keys)
            clock.run(clock.now + 0.2)
        clock.run(clock.now + 2)
        stored = [offload for offload in offloads if Write(offload, 0).stored]
        assert {write.operation for write in world.history.hits.values()} == {stored[-1]}
        assert stored[0] is first and len(stored) <= 2
