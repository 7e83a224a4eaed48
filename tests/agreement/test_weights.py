"""Members that serve several ranks, and successors that take their place in a seal."""

from itertools import permutations
from random import Random

import pytest
from agreement.test_agreement import Replica, all_voted

from kvpact.agreement.messages import Accept, Accepted, Offer, Promise, Sealed
from kvpact.protocol import codes

FIVE, THREE = range(5), range(5, 8)


def test_a_member_with_most_ranks_decides_and_seals_alone():
    replica = all_voted([FIVE, THREE], blocked=[(0, 5)])
    assert replica.wait() == ["0: stored"]
    replica.open([0, 5], 2), replica.vote([0], 2)
    assert replica.wait(0.05) == []
    replica.blocked.add((5, 0))
    assert replica.wait(30) == ["0: replica_incomplete", "5: replica_incomplete"]
    replica.blocked.clear()
    assert "5: stored" in replica.wait(0.5)


def test_most_members_are_no_majority_if_they_have_few_ranks():
    replica = all_voted([[0], [1], range(2, 8)], blocked=[(0, 2)])
    assert replica.wait() == []
    replica.kill(2)
    assert replica.wait(30) == []


@pytest.mark.parametrize("ranks", [FIVE, [3]])
def test_the_death_of_the_process_with_most_ranks_loses_no_verdict(ranks):
    replica = all_voted([FIVE, THREE], blocked=[(0, 5)])
    assert replica.wait() == ["0: stored"]
    replica.start(*ranks, after=replica.kill(0))
    assert replica.wait(0.5) == [f"{ranks[0]}: learned stored", "5: stored"]


def test_a_successor_keeps_to_what_its_predecessor_accepted_even_against_a_longer_log():
    replica = all_voted(3, blocked=[(0, 1), (0, 2)])
    replica.wait()
    replica.blocked |= {(1, 0), (2, 0)}
    replica.lost = (Sealed,)
    replica.members[1].link_down(0, replica.now)
    assert replica.wait(0.01) == ["2: replica_incomplete"]
    replica.kill(2), replica.start(1, after=replica.kill(1))
    replica.blocked, replica.lost = set(), ()
    assert replica.wait(0.5) == ["0: replica_incomplete"]


def test_a_member_is_gone_only_once_all_its_ranks_are_spoken_for():
    replica = all_voted([FIVE, THREE], blocked=[(0, 5)])
    replica.wait(), replica.kill(0), replica.start(0, 1, 2, 3)
    assert replica.wait(5) == []
    replica.start(4)
    assert replica.wait(0.5) == ["5: gives the epoch up", "5: undecided"]


def test_an_epoch_that_a_member_died_before_joining_has_no_positive_verdict():
    replica = Replica([[0], [1], range(2, 8)])
    replica.start(*range(2, 8), after=replica.kill(2))
    joiner = replica.members[2]
    joiner._on_other_epoch = lambda *_: None  # it dies before it reads that one has begun
    replica.wait(0.5), replica.open([1], 1), replica.vote([1], 1)
    assert replica.wait() == []
    replica.start(*range(2, 8), after=replica.kill(2))
    assert replica.wait(0.5) == ["1: replica_incomplete"]
    assert replica.running


@pytest.mark.parametrize("call", [(0, 1), Offer(0, b"name")])
def test_lateness_counts_from_the_first_rank_of_any_member(call):
    replica = Replica([FIVE, THREE])
    replica.members[5].expect(call, replica.now)
    replica.wait(0.6)
    replica.members[5].open(1, call, replica.now)
    replica.wait(), replica.vote([5], 1)
    assert replica.wait(0.3) == []
    assert replica.wait(0.2) == ["5: peer_late"]


@pytest.mark.parametrize("call", [(0, 1), Offer(0, b"name")])
def test_other_members_hear_why_a_call_failed_among_the_ranks_of_one(call):
    replica = Replica([FIVE, THREE])
    replica.members[0].open(1, call, replica.now)
    replica.members[5].decline(call, codes.DEADLINE)
    assert replica.wait() == ["0: deadline"]


def test_a_refusal_does_not_skip_an_earlier_id_that_is_still_being_gathered():
    replica = Replica([FIVE, THREE])
    replica.open([0], 1), replica.vote([0], 1), replica.members[5].decline((0, 2))
    assert replica.wait(0.5) == []
    replica.open([5], 1), replica.vote([5], 1)
    assert replica.wait() == ["0: stored", "5: stored"]


@pytest.mark.parametrize("seeds", [range(start, start + 100) for start in (0, 100, 200)], ids=str)
def test_however_executors_die_and_links_fail_all_learn_one_verdict(seeds):
    seen = set()
    for rng in map(Random, seeds):
        machine_of = [0, *rng.choices(range(rng.randint(2, 4)), k=6), 1]
        layout = [[r for r, own in enumerate(machine_of) if own == n] for n in set(machine_of)]
        paths = list(permutations([ranks[0] for ranks in layout], 2))
        replica, said = all_voted(layout), []
        for _ in range(8):
            replica.blocked = {path for path in paths if rng.random() < 0.35}
            replica.lost = tuple(rng.sample([Promise, Accept, Accepted, Sealed], rng.randrange(3)))
            said += replica.wait(rng.choice([0, 0.02, 0.4]))
            dead = replica.kill(rng.choice(layout)[0])
            replica.start(*dead.ranks, after=dead)
        replica.blocked, replica.lost = set(), ()
        said += replica.wait(2)
        assert replica.running and not any("gives" in line for line in said)
        stored = {line[0] for line in said if "stored" in line}
        assert not stored or (len(stored) == len(layout) and all("stored" in s for s in said))
        seen.add(bool(stored))
    assert seen == {False, True}
