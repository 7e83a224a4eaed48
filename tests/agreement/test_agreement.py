"""Transcripts: each step is an input, and what every rank then has to say."""

from collections import Counter, deque
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kvpact import codes
from kvpact.agreement.member import Member
from kvpact.agreement.messages import Decided, Learned, Offer, Phase, Sealed, Settled, Started, Vote
from kvpact.agreement.pairing import Pairer
from kvpact.agreement.tally import combine

NAMES = {value: name.lower() for name, value in vars(codes).items() if isinstance(value, int)}


class Replica:
    """Members joined by links that deliver at once, except where the test blocks a path."""

    def __init__(self, size):
        self.now = 0.0
        self.size = size
        self.kind = 0  # of calls without an id: offloads, or 1 for reloads
        self.blocked = set()
        self.lost = ()  # kinds of message that never arrive
        self.members = {}
        self._rng = Random(0)
        self._queues = {}
        self._said = []
        self._started = {}
        self._repeats = Counter()
        for rank in range(size):
            self.start(rank)
        self.wait(0.05)
        assert self.running

    @property
    def running(self):
        return all(member.phase is Phase.RUNNING for member in self.members.values())

    def start(self, rank, **inheritance):
        member = Member(rank, self.size, 1.0, self._rng, **inheritance)
        for peer, other in self.members.items():
            self._queues[rank, peer], self._queues[peer, rank] = deque(), deque()
            member.link_up(peer, other.incarnation, self.now)
            other.link_up(rank, member.incarnation, self.now)
        self.members[rank] = member

    def kill(self, rank):
        dead = self.members.pop(rank)
        self._queues = {path: queue for path, queue in self._queues.items() if rank not in path}
        self.blocked = {path for path in self.blocked if rank not in path}
        for member in self.members.values():
            member.link_down(rank, self.now)
        return dead

    def open(self, ranks, op_id):
        for rank in ranks:
            self.members[rank].open(op_id, (0, op_id), self.now)
            self._started[rank, op_id] = (0, op_id)

    def call(self, ranks, handle, keys=b"keys", refused=False, heard=True):
        """A call without an id. One that is not `heard` never reaches the executor."""
        for rank in ranks:
            offer = Offer(self.kind, keys, self._repeats[rank, keys])
            self._repeats[rank, keys] += 1
            if heard and refused:
                self.members[rank].decline(offer)
            elif heard:
                self.members[rank].open(handle, offer, self.now)

    def store(self, handle, keys=b"keys"):
        """Every rank makes the call and, if it is paired, votes yes."""
        self.call(range(self.size), handle, keys)
        said = self.wait()
        self.vote(range(self.size), handle)
        return said + self.wait(0.05)

    def vote(self, ranks, handle, code=codes.STORED, write=b"write--1"):
        for rank in ranks:
            if operation := self._started.get((rank, handle)):
                self.members[rank].vote(handle, Vote(operation, b"keys", bytes([code]), write))

    def wait(self, seconds=0.0):
        """Let time pass, and return the verdicts reported meanwhile."""
        end = self.now + seconds
        self._deliver()
        while self.now < end:
            self.now += 0.025
            for member in self.members.values():
                member.tick(self.now)
            self._deliver()
        said, self._said = sorted(self._said), []
        return said

    def _deliver(self):
        busy = True
        while busy:
            busy = False
            for rank, member in self.members.items():
                member.flush(self.now)
                self._take(rank, member)
            for (source, target), queue in self._queues.items():
                while queue and (source, target) not in self.blocked:
                    assert not self.members[target].contradicts(source, queue[0])
                    self.members[target].receive(source, queue.popleft(), self.now)
                    busy = True

    def _take(self, rank, member):
        for event in member.events:
            if isinstance(event, Decided):
                self._said.append(f"{rank}: {NAMES[event.codes[0]]}")
            elif isinstance(event, Started):
                self._started[rank, event.handle] = event.operation
            elif isinstance(event, Learned):
                self._said.append(f"{rank}: learned {NAMES[event.entry.codes[0]]}")
            elif isinstance(event, Settled) and event.code == codes.UNDECIDED:
                self._said.append(f"{rank}: gives the epoch up")
        for peers, message in member.outbox:
            for peer in () if isinstance(message, self.lost) else peers:
                self._queues.get((rank, peer), deque()).append(message)
        member.events.clear()
        member.outbox.clear()


def all_voted(size, blocked=()):
    replica = Replica(size)
    replica.blocked.update(blocked)
    replica.open(range(size), 1)
    replica.vote(range(size), 1)
    return replica


def test_stored_needs_every_rank_and_one_at_work_may_take_its_time():
    replica = Replica(3)
    replica.open([0, 1, 2], 1)
    replica.vote([0, 1], 1)
    assert replica.wait(5) == []
    replica.vote([2], 1)
    assert replica.wait() == ["0: stored", "1: stored", "2: stored"]


def test_a_hit_needs_the_same_write_on_every_rank():
    replica = Replica(2)
    replica.open([0, 1], 1)
    replica.vote([0], 1, codes.HIT, b"write--1")
    replica.vote([1], 1, codes.HIT, b"write--2")
    assert replica.wait() == ["0: rival_write", "1: rival_write"]


def test_an_operation_that_fails_on_every_rank_takes_one_entry():
    replica = Replica(8)
    replica.open(range(8), 1)
    replica.vote(range(8), 1, codes.NODE_UNHEALTHY)
    assert replica.wait(0.1) == [f"{rank}: node_unhealthy" for rank in range(8)]
    assert {member.applied for member in replica.members.values()} == {1}


def test_a_skipped_id_fails_as_soon_as_the_next_is_seen():
    replica = Replica(2)
    replica.open([0], 1)
    replica.vote([0], 1)
    replica.open([1], 2)
    assert replica.wait(0.05) == ["0: peer_skipped"]


def test_a_late_rank_has_voted_no_and_hears_so_at_once():
    replica = Replica(2)
    replica.open([0], 1)
    replica.vote([0], 1)
    assert replica.wait(0.9) == []
    assert replica.wait(0.2) == ["0: peer_late"]
    replica.open([1], 1)
    assert replica.wait() == ["1: peer_late"]


def test_lateness_counts_from_a_peers_call_and_not_from_its_vote():
    replica = Replica(2)
    replica.open([1], 1)
    assert replica.wait(1.1) == []
    replica.vote([1], 1)
    assert replica.wait() == ["1: peer_late"]


def test_a_crash_before_the_last_vote_fails_the_operation():
    replica = Replica(3)
    replica.open([0, 1, 2], 1)
    replica.vote([1, 2], 1)
    assert replica.wait() == []
    replica.kill(0)
    assert replica.wait(0.1) == ["1: replica_incomplete", "2: replica_incomplete"]
    replica.start(0)
    replica.wait(0.2)
    assert replica.running


def test_the_seal_keeps_a_verdict_that_only_one_survivor_holds():
    replica = all_voted(3, blocked=[(0, 1)])
    assert replica.wait() == ["0: stored", "2: stored"]
    replica.kill(0)
    assert replica.wait(0.1) == ["1: stored"]


def test_a_leader_that_nobody_hears_reports_nothing_until_it_hears_the_seal():
    replica = all_voted(3, blocked=[(0, 1), (0, 2)])
    assert replica.wait(0.9) == []
    assert replica.wait(0.3) == [f"{rank}: replica_incomplete" for rank in range(3)]


def test_a_later_ballot_keeps_an_earlier_choice_even_against_a_longer_log():
    replica = all_voted(3, blocked=[(0, 1), (0, 2)])
    replica.wait()
    replica.blocked |= {(1, 0), (2, 0)}
    replica.lost = (Sealed,)
    replica.members[1].link_down(0, replica.now)
    assert replica.wait(0.01) == ["2: replica_incomplete"]
    replica.kill(2)
    replica.blocked, replica.lost = set(), ()
    assert replica.wait(0.5) == ["0: replica_incomplete", "1: replica_incomplete"]


def test_a_rank_without_a_majority_waits_until_that_majority_is_provably_gone():
    replica = all_voted(3, blocked=[(0, 2)])
    assert replica.wait() == ["0: stored", "1: stored"]
    replica.kill(0)
    replica.kill(1)
    assert replica.wait(30) == []
    replica.start(0)
    assert replica.wait(5) == []
    replica.start(1)
    assert replica.wait(0.2) == ["2: gives the epoch up", "2: undecided"]
    assert replica.running


@pytest.mark.parametrize("size", [2, 3])
def test_a_successor_learns_its_dead_executors_verdict(size):
    replica = Replica(size)
    replica.open(range(size), 1)
    replica.vote(range(size), 1)
    roster = replica.members[1].roster
    replica.wait()
    replica.kill(1)  # before it had recorded the verdict
    replica.start(1, inherited=roster, applied=0)
    assert replica.wait(0.3) == ["1: learned stored"]
    assert replica.running


def test_a_lone_ranks_successor_has_nothing_to_doubt():
    replica = Replica(1)
    replica.start(0, inherited=replica.kill(0).roster)
    assert replica.wait(0.1) == []
    assert replica.running


def test_a_rank_that_talks_but_falls_behind_ends_the_epoch():
    replica = Replica(3)
    slow = replica.members[2]
    slow._on_append = lambda append: None  # it hears the leader, but gets nothing done
    replica.open(range(3), 1)
    replica.vote(range(3), 1)
    assert replica.wait(0.9) == ["0: stored", "1: stored"]
    assert replica.wait(0.3) == ["2: stored"]


STORED = ["0: stored", "1: stored"]
LATE = ["0: peer_late", "1: peer_late"]


def test_a_refusal_without_an_id_fails_that_call_and_not_the_next():
    replica = Replica(2)
    replica.call([0], 1)
    replica.call([1], 1, refused=True)
    assert replica.store(2) == ["0: peer_refused", *STORED]


def test_a_refusal_that_no_executor_heard_of_is_not_paired_over():
    replica = Replica(2)
    replica.call([0], 1)
    replica.call([1], 1, heard=False)
    assert replica.store(2) == ["0: peer_late", *LATE]


def test_a_late_call_without_an_id_is_not_paired_with_the_peers_next():
    replica = Replica(2)
    replica.call([0], 1)
    assert replica.wait(1.1) == ["0: peer_late"]
    replica.call([1], 1)
    replica.call([0], 2)
    assert replica.wait() == LATE


def test_an_offload_fails_if_a_rank_may_have_skipped_it():
    replica = Replica(2)
    replica.call([0], 1)
    replica.call([1], 2)  # it skipped the first, which nobody can know yet
    replica.wait()
    replica.call([0], 2)
    replica.vote([0], 1)
    replica.vote([1], 2)
    assert replica.wait(0.9) == []
    assert replica.wait(0.2) == ["0: peer_late", "0: peer_skipped", "1: peer_skipped"]


def test_repeated_offloads_are_stored_once_a_lagging_rank_has_made_them_all():
    replica = Replica(2)
    replica.call([0, 1], 1)
    replica.call([0], 2)
    replica.wait()
    replica.vote([0, 1], 1)
    assert replica.wait(0.5) == []
    replica.call([1], 2)
    assert replica.wait() == STORED
    replica.vote([0, 1], 2)
    assert replica.wait(0.7) == []  # rank 0 might yet make a third call
    assert replica.wait(0.1) == STORED


def test_an_offload_that_a_rank_may_yet_be_late_with_is_never_paired():
    replica = Replica(2)
    replica.call([0], 1)
    replica.wait(1.1)
    for handle in range(2, 20):
        assert replica.store(handle) == LATE
        assert replica.store(100 + handle, b"other keys") == STORED
        replica.wait(1.5)


def test_reads_in_doubt_work_again_once_the_ranks_are_level_and_others_at_once():
    replica = Replica(2)
    replica.kind = 1
    replica.call([0], 1)
    assert replica.wait(1.1) == ["0: peer_late"]
    assert replica.store(2, b"other keys") == STORED
    began_s, handles = replica.now, iter(range(3, 100))
    while (said := replica.store(next(handles))) == LATE:
        assert replica.store(1000 + next(handles), b"other keys") == STORED
    assert 2 < replica.now - began_s < 2.4
    assert said == replica.store(next(handles)) == STORED


@pytest.mark.parametrize("period_s", [1.5, 0.6])
def test_a_rank_that_is_whole_periods_late_is_never_paired_with_later_calls(period_s):
    replica, lag = Replica(2), int(1 / period_s) + 1
    for call in range(1, 30):
        replica.call([0], call)
        if call > lag:
            replica.call([1], call - lag)
        assert "0: stored" not in replica.wait()
        replica.vote([0], call), replica.vote([1], call - lag)
        assert "0: stored" not in replica.wait(period_s)


def test_a_late_rank_that_has_caught_up_costs_one_quiet_timeout():
    replica = Replica(2)
    replica.call([0], 1)
    replica.wait(1.1)
    replica.call([1], 1)
    assert replica.wait(1.1) == ["1: peer_late"]
    assert replica.store(2) == STORED


@pytest.mark.parametrize("seed", range(20))
def test_bursts_of_one_call_are_never_paired_askew_after_a_restart(seed):
    """Rank 0 has counted 7 calls more. Each rank lags by about the time between calls."""
    rng, now, arrivals = Random(seed), 0.0, []
    for call in range(3000):
        now += rng.choice([rng.uniform(0.001, 0.005)] * 3 + [rng.expovariate(30)])
        for rank in range(3):
            last_s = arrivals[-3][0] if call else 0
            arrivals.append((max(last_s, now + rng.uniform(0, 0.005)), call, rank))
    pairer = Pairer(3, 1.0, lambda entry: None)
    for at_s, call, rank in sorted(arrivals):
        missed = 7 * (rank == 0)
        pairer.take(rank, Offer(0, b"keys", call + missed, missed, handle=call), at_s)
    paired = [pairing.handles for pairing in pairer.pairings if pairing.operation]
    assert len(paired) > 2000
    assert all(len(set(handles)) == 1 for handles in paired)


ONE_BLOCK = st.tuples(st.integers(codes.STAGED, codes.ABSENT), st.sampled_from([b"a", b"b"]))


@settings(derandomize=True)
@given(st.lists(st.lists(ONE_BLOCK, min_size=3, max_size=3), min_size=1, max_size=4))
def test_a_block_is_positive_exactly_when_all_say_yes_to_one_complete_write(ranks):
    votes = [
        Vote((0, 1), b"keys", bytes(c for c, _ in rank), b"".join(w * 8 for _, w in rank))
        for rank in ranks
    ]
    for code, block in zip(combine(votes), zip(*ranks, strict=True), strict=True):
        said, writes = zip(*block, strict=True)
        agreed = codes.ABSENT not in said and len(set(writes)) == 1 and set(said) != {codes.STAGED}
        assert (code <= codes.HIT) == agreed


@pytest.mark.parametrize("slow", [False, True])
def test_an_old_operation_ends_only_if_the_links_are_slow(slow):
    replica = Replica(3)
    replica.open(range(3), 1)
    replica.vote([0, 1], 1)
    said = []
    for _ in range(3):
        replica.blocked = {(2, 0)} if slow else set()
        said += replica.wait(0.55)
        replica.blocked = set()
        said += replica.wait(0.05)
    assert len(said) == (3 if slow else 0)
