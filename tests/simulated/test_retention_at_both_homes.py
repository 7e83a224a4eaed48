"""K873: a shared prompt's retention holds at both its homes, since matches give keys for either."""

import pytest

from kvpact import Kind
from kvpact.executor.transfer.nodes import Nodes
from simulation.clock import Clock
from simulation.retention import _call as call
from simulation.world import Setup, running


@pytest.mark.parametrize("caller", ["matched", "unmatched", "unmatched, after a restart"])
@pytest.mark.parametrize("kind", [Kind.OFFLOAD, Kind.LOOKUP])
@pytest.mark.parametrize("blocks", [4, 40])
def test_a_call_with_the_keys_of_one_home_retains_the_other(kind, caller, blocks):
    setup = Setup(2, replicas=2, nodes=6, slots=400, slice_sizes=(2048,), durable=True)
    with running(clock := Clock(0), setup) as world:
        world.wait_healthy()
        replica, prompt = world.replicas[0], tuple(world.fresh_keys(blocks))
        assert world.store_chain(replica, prompt).ok

        def retentions():
            held = [each for node in world.nodes for each in node.holdings(b"")["memory"]]
            return [kept for size, kept, _ in held for _ in range(size // 4096)]

        for _ in range(40):
            keys = world.match(replica, (*prompt, *world.fresh_keys(1))).first.completion.keys
            clock.run(clock.now + 0.3)
            if len(retentions()) == 2 * blocks:  # so no match has seen both copies
                break
        if caller.endswith("restart"):
            clock.run(clock.now + 2)
            for node in world.nodes:
                node.crash(), node.start()
            clock.run(clock.now + 12)
        replica = world.replicas[caller != "matched"]
        retaining = call(world, kind, keys[:blocks], replica, retain_s=600)
        assert all(retaining.first.completion.retained)
        assert retentions() == [True] * 2 * blocks


@pytest.mark.xfail(reason="K873", strict=True, raises=AssertionError)
def test_it_does_so_if_only_release_0_10_has_seen_the_prompt_matched(monkeypatch):
    monkeypatch.setattr(Nodes, "note_head", lambda *_: False)
    test_a_call_with_the_keys_of_one_home_retains_the_other(Kind.LOOKUP, "unmatched", 4)
