"""A rank has two live processes, and its peers hear one and then the other."""

import pytest
from agreement.test_agreement import all_voted

from kvpact.agreement.endings import MAX_KEPT


def set_aside(replica, rank):
    """The process lives on, unheard."""
    return replica.seats[rank], replica.kill(rank)


def bring_back(replica, seat, member):
    rank = member.rank
    replica.kill(rank)
    replica.seats[rank] = seat
    replica.link(member)


@pytest.mark.parametrize(
    ("epochs", "said"),
    [
        (1, ["2: stored"]),
        (3, ["2: stored"]),
        (MAX_KEPT + 1, ["2: gives the epoch up", "2: undecided"]),
    ],
)
def test_a_process_that_missed_whole_epochs_learns_its_verdict_or_says_that_it_cannot(epochs, said):
    replica = all_voted(3, blocked=[(0, 2)])
    assert replica.wait() == ["0: stored", "1: stored"]
    old = set_aside(replica, 2)
    for epoch in range(epochs):
        if epoch:
            replica.kill(2)
        replica.start(2, elsewhere=True)
        assert replica.wait(0.5) == []
        assert replica.running
    bring_back(replica, *old)
    assert replica.wait(1) == said
    assert replica.running


@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.parametrize("gone", [0, 1])
def test_half_of_the_ranks_decide_only_if_the_others_are_known_to_be_dead(size, gone):
    halves = [range(size // 2), range(size // 2, size)]
    for elsewhere, verdict in (
        (True, "undecided"),
        (False, ["replica_incomplete", "stored"][gone]),
    ):
        replica = all_voted(size, blocked=[(0, rank) for rank in halves[1]])
        assert replica.wait() == []
        for rank in halves[gone]:
            replica.kill(rank)
        for rank in halves[gone]:
            replica.start(rank, elsewhere=elsewhere)
        said = [line for line in replica.wait(1) if "gives" not in line]
        assert said == [f"{rank}: {verdict}" for rank in halves[1 - gone]]
        assert replica.running


def test_a_successor_does_not_wait_for_a_peer_that_has_given_the_epoch_up():
    replica = all_voted(2, blocked=[(0, 1)])
    assert replica.wait() == []
    dead = replica.kill(1)
    replica.start(1, elsewhere=True)
    assert "0: gives the epoch up" in replica.wait(1)
    replica.kill(1)
    replica.start(1, after=dead)
    assert "1: gives the epoch up" in replica.wait(1)
    assert replica.running
