"""K541: an expiry reaches just the earlier writes on a node that its match did not hear."""

from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact import Kind, Reason
from kvpact.executor.transfer.owed_expiries import OwedExpiries
from kvpact.node.index.keeper import Keeper
from kvpact.timing import RECOVERY_S
from simulation.bugs import _disable as disable
from simulation.bugs import _edit as edit
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.retention import _call as call
from simulation.world import Setup, running

AWAY_S = 8


def store(world, chain, replica, **terms):
    """Returns the exact keys."""
    for _ in range(20):
        keys = call(world, Kind.MATCH, chain, replica).first.completion.keys
        if (offload := call(world, Kind.OFFLOAD, keys, replica, **terms)).ok:
            return offload.first.completion.exact_keys
    raise AssertionError("a node that is away fails expiring offloads")


def simulate(seed, away):
    clock = Clock(seed, given={"shape": ("apart", "together")[seed % 2]})
    setup = Setup(ranks=2, replicas=2, nodes=2, durable=True, drives=int(away == "power"))
    with running(clock, setup) as world:
        rng, (writer, other), faults = clock.rng, world.replicas, Faults(world)
        world.wait_healthy()
        # Each chain has blocks on both nodes.
        again, meanwhile, untouched = (tuple(world.fresh_keys(20)) for _ in range(3))
        first = store(world, again, other, expire_s=rng.choice((None, 600)))
        kept = store(world, untouched, other)
        clock.run(clock.now + 2)
        node, expire_s = rng.choice(world.nodes), rng.choice((1, 2 * AWAY_S))
        if away == "cut":
            for rank in writer.ranks:
                world.network.cut(rank.name, node.name, AWAY_S)
        else:
            faults.restart_now(node, AWAY_S)
        if away == "power":
            node.lose_power()
        for chain in (again, meanwhile):
            store(world, chain, writer, expire_s=expire_s if chain is again else 0.1)
        gone_s = clock.now + expire_s
        clock.run(clock.now + 0.2)
        kept += store(world, meanwhile, other)
        clock.run(max(clock.now + AWAY_S + 1, gone_s + 0.01))
        world.wait_healthy()
        hits = [call(world, Kind.RELOAD, keys, other).first.completion.ok for keys in (first, kept)]
        world.checks.require(not any(hits[0]), "expired", "the first write is served")
        world.checks.require(all(hits[1]), "saved means readable", "another write has gone")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("away", ["restart", "power", "cut"])
def test_the_earlier_time_holds_for_a_write_on_a_node_that_was_away(away, seed):
    simulate(seed, away)


def test_no_read_overtakes_the_many_expiries_that_its_executor_owes_a_node(monkeypatch):
    """K610. With a lower limit, fewer offloads make a backlog."""
    monkeypatch.setattr("kvpact.executor.transfer.owed_expiries.MOST_OPEN", 2)
    clock = Clock(0, given={"shape": "together"})
    with running(clock, Setup(ranks=2, replicas=1, nodes=2, durable=True, drives=0)) as world:
        (replica,) = world.replicas
        world.wait_healthy()
        last, earlier, untouched = (tuple(world.fresh_keys(20)) for _ in range(3))
        first, kept = store(world, last, replica), store(world, untouched, replica)
        clock.run(clock.now + 2)
        Faults(world).restart_now(world.nodes[0], 10 * AWAY_S)
        back_s = clock.now + 10 * AWAY_S
        for chain in [earlier] * 200 + [last]:
            store(world, chain, replica, expire_s=1 if chain is last else 600)
        assert clock.now + 1 < back_s
        clock.run(back_s)
        reasons = ()
        while reasons != (Reason.ABSENT,) * len(first) + (None,) * len(kept):
            reasons = call(world, Kind.LOOKUP, first + kept).first.completion.reasons
            assert None not in reasons[: len(first)] and clock.now < back_s + RECOVERY_S


BUGS = {
    "restart": (partial(disable, OwedExpiries, "note_match"), "expired"),
    "power": (partial(disable, Keeper, "read_outlasting"), "expired"),
    "cut": (
        partial(edit, Keeper, "outlasting_in_memory", "<= begun_by_s", "<= inf"),
        "saved means readable",
    ),
}


@pytest.mark.parametrize("away", BUGS)
def test_a_planted_bug_is_caught(away):
    assert_caught(*BUGS[away], partial(simulate, away=away), 3)


def test_an_executor_keeps_only_so_much_for_a_node_that_stays_away():
    no_room = partial(patch, "kvpact.executor.transfer.owed_expiries.MOST_OWED_BYTES", 0)
    assert_caught(no_room, "expired", partial(simulate, away="restart"), 1)
