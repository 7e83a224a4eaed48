"""Calls that have ended leave nothing queued, and what they have sent still counts."""

import pytest

from kvpact import Kind, Reason
from kvpact.executor.transfer import nodes
from simulation.clock import Clock
from simulation.world import Setup, running


@pytest.mark.parametrize("kind", [Kind.MATCH, Kind.LOOKUP])
def test_questions_do_not_pile_up_behind_a_slow_link(kind, monkeypatch):
    monkeypatch.setattr(nodes, "MAX_FLYING", 8)
    with running(Clock(0), Setup(ranks=1)) as world:
        world.wait_healthy()
        [replica], [node], clock = world.replicas, world.nodes, world.clock
        world.network.throttle([node.name], 8_000)
        world.checks.throttled_until_s = 60
        for _ in range(300):
            world.finish(world.start(replica, kind, world.fresh_keys(16), deadline_s=0.02))
        assert replica.ranks[0].api.stats().nodes[node.address] == 1
        began_s = clock.now
        done = world.finish(world.start(replica, Kind.LOOKUP, [b"key"])).first.completion
        assert done.reasons == (Reason.ABSENT,) and clock.now - began_s < 0.7


@pytest.mark.parametrize(("blocks", "slice_bytes"), [(4, 16 << 10), (1, 128 << 10)])
def test_reloads_with_a_deadline_use_a_full_link_and_blame_nobody(blocks, slice_bytes):
    link, seconds = 16e6, 3
    setup = Setup(ranks=2, slice_sizes=(slice_bytes,), slots=256, node_bytes_per_s=link, buffer_s=5)
    with running(Clock(0), setup) as world:
        world.wait_healthy()
        [replica], keys, clock = world.replicas, world.fresh_keys(blocks), world.clock
        assert world.store_plain(replica, keys).ok
        size_bytes, reloads = 2 * blocks * slice_bytes, []
        for _ in range(int(2 * link * seconds / size_bytes)):
            reloads.append(world.start(replica, Kind.RELOAD, keys, deadline_s=0.05))
            clock.run(clock.now + size_bytes / link / 2)
        late = [world.finish(reload) for reload in reloads[len(reloads) // 2 :]]
        assert not any(Reason.NODE_UNHEALTHY in r.first.completion.reasons for r in late)
        assert sum(reload.ok for reload in late) * size_bytes > 0.2 * link * seconds / 2
