"""Switching weights, going back to earlier ones, and what a rank says while it waits."""

import pickle

import pytest
from cluster import agreed, eventually

from kvpact import GenerationError, Pressure, Reason

CHAIN = [b"one", b"two"]


def switch(replica, name, **options):
    for executor in replica.ranks:
        executor.switch_generation(name, **options)


def match(replica):
    submissions = replica.submit("match", CHAIN)
    assert len({submission.result(10).keys for submission in submissions}) == 1
    return agreed(submissions)


def refusals(replica, *call, **options):
    return {submission.pressure for submission in replica.submit(*call, **options)}


@pytest.mark.parametrize(("name", "why"), [("g1", "was left"), ("g2", "is the current one")])
def test_after_a_refused_switch_work_is_refused_until_one_succeeds(cluster, name, why):
    replica = cluster.replica(1)
    switch(replica, "g2")
    assert all(replica.run("offload", [b"key"], [0]).ok)
    with pytest.raises(ValueError, match=why):
        switch(replica, name)
    assert refusals(replica, "reload", [b"key"], [0]) == {Pressure.WRONG_GENERATION}
    stats = replica.ranks[0].stats()
    assert not stats.ready and "switch_generation" in stats.obstacle
    switch(replica, "g3")
    assert replica.run("reload", [b"key"], [0]).reasons == (Reason.ABSENT,)


@pytest.mark.parametrize("between", [[], ["canary"], ["canary", None]])
def test_a_return_finds_the_old_blocks_and_refuses_the_old_keys(cluster, between):
    replica, fleet = cluster.replica(2), cluster.replica(2)
    assert all(fleet.run("offload", match(fleet).keys, [0, 1]).ok)
    for _ in range(2):
        old = match(replica)
        end = pickle.loads(pickle.dumps(old.end))
        for name in between:
            switch(replica, name, same_weights=True)
        switch(replica, "g1", same_weights=True)
        for keys in (old.keys, old.extend([b"3", b"4"]), end.grow([b"3"])[1].extend([b"4", b"5"])):
            for kind in ("offload", "reload"):
                assert refusals(replica, kind, keys, [0, 1]) == {Pressure.WRONG_GENERATION}
        assert refusals(replica, "match", [b"3"], after=end) == {Pressure.WRONG_GENERATION}
        with pytest.raises(GenerationError):
            old.submission.result()
        new = match(replica)
        assert new.leading_hits == 2
        assert all(replica.run("reload", new.keys, [0, 1]).ok)
        assert all(replica.run("offload", new.extend([b"3"]), [0], generation="g1").ok)
        assert all(fleet.run("reload", (old.keys[0], *new.extend([b"3"])), [0, 1]).ok)
        mixed = (new.keys[0], old.keys[1])
        assert refusals(replica, "reload", mixed, [0, 1]) == {Pressure.WRONG_GENERATION}


def test_ranks_that_restart_after_a_return_get_the_same_keys_as_their_peers(cluster):
    replica = cluster.replica(2)
    switch(replica, "canary")
    switch(replica, "g1", same_weights=True)
    for rank in range(2):
        replica.ranks[rank].close()
        eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
        replica.ranks[rank] = replica.open_rank(rank)
        assert all(replica.wait_ready().run("offload", match(replica).keys, [0, 1]).ok)


def test_after_a_restart_under_a_private_name_every_rank_says_whose_switch_it_awaits(
    cluster, capfd
):
    replica = cluster.replica(3, generation=None)
    assert all(replica.run("offload", [b"key"], [0]).ok)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    awaited = "switch_generation(None, same_weights=True) on rank 0, 2"
    eventually(lambda: all(awaited in executor.stats().obstacle for executor in replica.ranks))
    assert refusals(replica, "offload", [b"key"], [0]) == {Pressure.AWAITING_SWITCH}
    assert capfd.readouterr().err.count("calls switch_generation(None, same_weights=True)") == 2
    for rank in (0, 2):
        replica.ranks[rank].switch_generation(None, same_weights=True)
    assert all(replica.wait_ready().run("offload", [b"key"], [0]).ok)
