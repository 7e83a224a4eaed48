"""Naming weights, switching them, and going back to earlier ones."""

import pickle

import pytest
from cluster import agreed, eventually, together_and_apart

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


@together_and_apart
@pytest.mark.parametrize("between", [[], ["canary"], ["canary", "another"]])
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


@together_and_apart
def test_ranks_that_restart_after_a_return_get_the_same_keys_as_their_peers(cluster):
    replica = cluster.replica(2)
    switch(replica, "canary")
    switch(replica, "g1", same_weights=True)
    for rank in range(2):
        replica.ranks[rank].close()
        eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
        replica.ranks[rank] = replica.open_rank(rank)
        assert all(replica.wait_ready().run("offload", match(replica).keys, [0, 1]).ok)


@together_and_apart
def test_a_replica_that_has_rolled_back_takes_the_keys_of_one_that_never_switched(cluster):
    canary, fleet = cluster.replica(2), cluster.replica(2)
    own, theirs = match(canary).keys, match(fleet).keys
    switch(canary, "g2")
    switch(canary, "g1", same_weights=True)
    assert refusals(canary, "offload", own, [0, 1]) == {Pressure.WRONG_GENERATION}
    assert all(canary.run("offload", theirs, [0, 1]).ok)
    assert all(canary.run("reload", match(fleet).exact_keys, [0, 1]).ok)


@together_and_apart
@pytest.mark.parametrize("restarted", [0, 1])
def test_keys_from_before_and_after_a_restart_stay_refused_after_a_return(cluster, restarted):
    replica = cluster.replica(2)
    before = match(replica).keys
    replica.ranks[restarted].close()
    eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
    replica.ranks[restarted] = replica.open_rank(restarted)
    after = match(replica.wait_ready()).keys
    assert all(replica.run("offload", before, [0, 1]).ok)
    switch(replica, "canary")
    switch(replica, "g1", same_weights=True)
    assert refusals(replica, "offload", after, [0, 1]) == {Pressure.WRONG_GENERATION}
    assert not any(replica.run("offload", before, [0, 1]).ok)


@together_and_apart
@pytest.mark.parametrize("by_exchange", [False, True])
def test_several_ranks_must_name_their_weights(cluster, by_exchange):
    replica = cluster.replica(2)
    replica.ranks[0].close()
    exchange = {"exchange": lambda _: replica.addresses, "listen": replica.addresses[0]}
    options = exchange | {"ranks": None} if by_exchange else {}
    with pytest.raises(ValueError, match=r"name its weights.*make one up on one rank"):
        replica.open_rank(0, generation=None, **options)
    replica.ranks[0] = replica.open_rank(0, **options)
    for executor in replica.wait_ready().ranks:
        with pytest.raises(ValueError, match="name its weights"):
            executor.switch_generation(None)
    assert refusals(replica, "lookup", CHAIN) == {Pressure.WRONG_GENERATION}
    switch(replica, "g2")
    assert all(replica.run("offload", CHAIN, [0, 1]).ok)


def test_a_lone_rank_gets_a_new_private_name_at_each_opening_and_switch(cluster):
    replica, names = cluster.replica(1, generation=None), set()
    for same_weights in (False, True, None, False):
        assert all(replica.run("offload", CHAIN, [0, 1]).ok)
        assert replica.ranks[0].stats().generation_private
        names.add(replica.ranks[0].generation)
        if same_weights is None:
            replica.close()
            replica.ranks[0] = replica.open_rank(0)
        else:
            switch(replica, None, same_weights=same_weights)
        assert not any(replica.wait_ready().run("lookup", CHAIN).ok)
    assert len(names) == 4


def test_no_key_of_another_replica_reaches_the_generation_that_was_left(cluster):
    canary, fleet = cluster.replica(1), cluster.replica(1)
    placed = fleet.run("offload", match(fleet).keys, [0, 1]).exact_keys
    plain = fleet.run("offload", [b"a", b"b"], [0, 1]).exact_keys
    switch(canary, "g2")
    for kind in ("offload", "reload"):
        assert refusals(canary, kind, placed, [0, 1]) == {Pressure.WRONG_GENERATION}
    assert not any(any(canary.run("reload", keys, [0, 1]).ok) for keys in (plain, [b"a", b"b"]))


@pytest.mark.parametrize("names", [["g2"], ["g2", "g1"]], ids=["onward", "there and back"])
def test_after_a_switch_an_offload_of_plain_keys_must_name_its_generation(cluster, names):
    (executor,) = (replica := cluster.replica(1)).ranks
    assert all(executor.offload(1, [b"before"], [0], if_absent=True).result(20).ok)
    for name in names:
        switch(replica, name, same_weights=True)
    with pytest.raises(ValueError, match="generation=NAME"):
        executor.offload(2, [b"key"], [0], if_absent=True)
    assert executor.lookup(2, [b"key"]).result(20).reasons == (Reason.ABSENT,)
    # That has used up neither the id nor the slot.
    done = executor.offload(2, [b"key"], [0], if_absent=True, generation=names[-1]).result(20)
    assert all(done.ok)
    # Exact and placed keys know their generation, but not that of a plain key beside them.
    assert all(executor.offload(3, done.exact_keys, [0], if_absent=True).result(20).ok)
    assert all(executor.offload(4, executor.match(4, CHAIN).result(20).keys, [0, 1]).result(20).ok)
    with pytest.raises(ValueError, match="generation=NAME"):
        executor.offload(5, [*done.exact_keys, b"other"], [0, 1], if_absent=True)
