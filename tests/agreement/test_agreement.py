"""Transcripts: each step is an input, and what every rank then has to say."""

from collections import deque
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kvpact.agreement.member import Member
from kvpact.agreement.messages import (
    Decided,
    Due,
    Learned,
    Offer,
    Phase,
    Sealed,
    Settled,
    Started,
    Vote,
)
from kvpact.agreement.tally import Tally, combine
from kvpact.ipc.table import Table
from kvpact.protocol import codes

NAMES = {value: name.lower() for name, value in vars(codes).items() if isinstance(value, int)}


def new_memory():
    return memoryview(bytearray(1 << 16))


class Replica:
    """Members joined by links that deliver at once, except where the test blocks a path.
    Each is named by its lowest rank."""

    def __init__(self, layout):
        """`layout` has each member's ranks, or is the number of members with one rank each."""
        layout = [[rank] for rank in range(layout)] if isinstance(layout, int) else layout
        self.now = 0.0
        self.size = size = sum(map(len, layout))
        self.blocked = set()
        self.lost = ()  # kinds of message that never arrive
        self.members = {}
        self.seats = [b"%d" % rank for rank in range(size)]
        self._rng = Random(0)
        self._queues = {}
        self._said = []
        self._started = {}
        self._memories = {}
        for ranks in layout:
            self.start(*ranks)
        self.wait(0.05)
        assert self.running

    @property
    def running(self):
        return all(member.phase is Phase.RUNNING for member in self.members.values())

    def start(self, *ranks, elsewhere=False, after=None):
        """`after` is a dead predecessor, whose memory and epoch it inherits."""
        memory, epoch = (self._memories[after], after.epoch) if after else (new_memory(), 0)
        member = Member(ranks, self.size, 1.0, self._rng, Table(memory), epoch)
        self._memories[member] = memory
        for rank in ranks:
            self.seats[rank] += b"'" * elsewhere
        self.link(member)

    def link(self, member):
        for other in self.members.values():
            for own, peer in ((member, other), (other, member)):
                self._queues[own.rank, peer.rank] = deque()
                own.link_up({r: self.seats[r] for r in peer.ranks}, peer.incarnation, self.now)
        self.members[member.rank] = member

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

    def call(self, ranks, handle, name=None, refused=False):
        """A call without an id. Unless a name is given, each handle has its own."""
        offer = Offer(0, name or b"%d" % handle)
        for rank in ranks:
            if refused:
                self.members[rank].decline(offer)
            else:
                self.members[rank].open(handle, offer, self.now)

    def store(self, handle, name=None):
        """Every rank makes the call and, if it is paired, votes yes."""
        self.call(range(self.size), handle, name)
        said = self.wait()
        self.vote(range(self.size), handle)
        return said + self.wait()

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
                    self.members[target].receive(source, queue.popleft(), self.now)
                    busy = True

    def _take(self, rank, member):
        for event in member.events:
            if isinstance(event, Decided):
                self._said.append(f"{rank}: {NAMES[event.codes[0]]}")
            elif isinstance(event, Started):
                self._started[rank, event.handle] = event.operation
            elif isinstance(event, Due):
                self._said.append(f"{rank}: due")
            elif isinstance(event, Learned):
                self._said.append(f"{rank}: learned {NAMES[event.entry.codes[0]]}")
            elif isinstance(event, Settled) and event.code == codes.UNDECIDED:
                self._said.append(f"{rank}: gives the epoch up")
        for peers, message in member.outbox:
            for peer in () if isinstance(message, self.lost) else peers:
                self._queues.get((rank, peer), deque()).append(message)
        member.events.clear()
        member.outbox.clear()


def all_voted(layout, blocked=()):
    replica = Replica(layout)
    replica.blocked.update(blocked)
    replica.open(replica.members, 1)
    replica.vote(replica.members, 1)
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


def test_an_operation_that_a_rank_delays_fails_without_a_vote_if_a_peer_skips_it_or_is_late():
    replica = Replica(2)
    for op_id in (1, 2, 3):
        replica.open([0, 1] if op_id == 2 else [1], op_id)
        replica.members[1].delay(op_id)
    assert replica.wait(0.1) == ["1: peer_skipped"]
    assert replica.wait(1) == ["1: peer_late"]
    replica.vote([0, 1], 2)
    assert replica.wait() == STORED
    assert replica.members[0].idle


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


@pytest.mark.parametrize("deaf", [(1,), (2, 4), (1, 2, 3)])
def test_a_verdict_waits_for_no_minority_that_does_not_answer(deaf):
    replica = all_voted(8, blocked=[(0, rank) for rank in deaf])
    assert replica.wait() == [f"{rank}: stored" for rank in range(8) if rank not in deaf]


def test_a_deadline_reaches_the_ranks_at_work_and_one_that_makes_the_call_later():
    replica = Replica(4)
    replica.open([0, 1, 2], 1)
    replica.vote([1, 2], 1)
    replica.members[1].hasten(1)
    assert replica.wait() == ["0: due"]
    replica.open([3], 1)
    assert replica.wait() == ["3: due"]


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
    replica.wait()
    replica.start(1, after=replica.kill(1))  # before it had recorded the verdict
    assert replica.wait(0.3) == ["1: learned stored"]
    assert replica.running


def test_a_lone_ranks_successor_has_nothing_to_doubt():
    replica = Replica(1)
    replica.start(0, after=replica.kill(0))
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


def test_a_refusal_without_an_id_fails_that_call_and_not_the_next():
    replica = Replica(2)
    replica.call([0], 1)
    replica.call([1], 1, refused=True)
    assert replica.store(2) == ["0: peer_refused", *STORED]


def test_a_skipped_name_fails_and_costs_no_other_call():
    replica = Replica(2)
    replica.call([0], 1)
    assert replica.store(2) == STORED
    assert replica.wait(0.9) == []
    assert replica.wait(0.2) == ["0: peer_late"]
    assert replica.store(3) == STORED


def test_a_rank_that_is_late_for_a_name_hears_so_at_once():
    replica = Replica(2)
    replica.call([0], 1)
    assert replica.wait(1.1) == ["0: peer_late"]
    replica.call([1], 1)
    assert replica.wait() == ["1: peer_late"]


def test_a_name_that_a_rank_offers_twice_fails_both_times():
    replica = Replica(2)
    replica.call([0], 1, b"name")
    assert replica.store(2, b"name") == ["0: peer_mismatch"] * 2 + ["1: peer_mismatch"]


def test_a_forgotten_name_gets_a_new_id():
    replica = Replica(2)
    assert replica.store(1, b"name") == replica.store(2, b"name") == STORED
    assert replica._started[0, 1] != replica._started[0, 2]


@pytest.mark.parametrize("seed", range(20))
def test_calls_in_any_order_are_paired_exactly_when_every_rank_made_them(seed):
    rng, replica = Random(seed), Replica(3)
    calls = [(rank, handle) for rank in range(3) for handle in range(30) if rng.random() < 0.9]
    for rank, handle in rng.sample(calls, len(calls)):
        replica.call([rank], handle)
        replica.wait()
    whole = [h for h in range(30) if all((rank, h) in calls for rank in range(3))]
    assert sorted(replica._started) == [(rank, h) for rank in range(3) for h in whole]
    assert len(set(replica._started.values())) == len(whole)
    assert all(len({replica._started[rank, h] for rank in range(3)}) == 1 for h in whole)
    assert len(replica.wait(1.1)) == len(calls) - 3 * len(whole)


ONE_BLOCK = st.tuples(st.integers(codes.STAGED, codes.ABSENT), st.sampled_from([b"a", b"b"]))


@settings(derandomize=True)
@given(st.lists(st.lists(ONE_BLOCK, min_size=3, max_size=3), min_size=1, max_size=4))
def test_a_block_is_positive_exactly_when_all_say_yes_to_one_complete_write(ranks):
    votes = [
        Vote((0, 1), b"keys", bytes(c for c, _ in rank), b"".join(w * 8 for _, w in rank))
        for rank in ranks
    ]
    verdict, stamps = combine(votes)
    for at, (code, block) in enumerate(zip(verdict, zip(*ranks, strict=True), strict=True)):
        said = {c for c, _ in block}
        writes = {write for c, write in block if c == codes.HIT or codes.HIT not in said}
        agreed = codes.ABSENT not in said and len(writes) == 1 and said != {codes.STAGED}
        assert not agreed or (code == codes.HIT) == (codes.HIT in said)
        assert not agreed or stamps[8 * at : 8 * at + 8] == writes.pop() * 8
        assert (code <= codes.HIT) == agreed


@pytest.mark.parametrize("path", [(0, 2), (2, 0)])
@pytest.mark.parametrize("after_s", [0, 0.5, 1.2, 3])
def test_one_hiccup_does_not_end_an_old_operation_or_its_epoch(path, after_s):
    replica = Replica(3)
    epoch = replica.members[0].epoch
    replica.open(range(3), 1)
    replica.vote([0, 1], 1)
    replica.wait(after_s)
    replica.blocked = {path}
    replica.wait(0.75)
    replica.blocked = set()
    assert replica.wait(3) == []
    replica.vote([2], 1)
    assert replica.wait() == ["0: stored", "1: stored", "2: stored"]
    assert replica.members[0].epoch == epoch


def test_a_rank_that_is_too_late_has_voted_no_even_if_no_peer_has_voted_yet():
    replica = Replica(2)
    replica.open([0, 1], 1)
    replica.open([0], 2)
    replica.wait(1.1)
    replica.open([1], 2), replica.open([0, 1], 3)
    replica.wait(0.1)
    for op_id, said in ((1, STORED), (2, ["0: peer_late", "1: peer_late"]), (3, STORED)):
        replica.vote([0, 1], op_id)
        assert replica.wait(0.05) == said
    assert not replica.members[0]._leader._tally._late


def test_a_peer_hears_that_a_named_call_met_its_deadline_before_it_was_paired():
    replica = Replica(2)
    replica.call([0], 1)
    replica.members[0].cancel(1, codes.DEADLINE)
    assert replica.wait() == ["0: deadline"]
    replica.call([1], 1)
    assert replica.wait() == ["1: deadline"]


@settings(derandomize=True)
@given(st.lists(st.integers(0, 5), min_size=1, max_size=4))
def test_ranks_that_meet_a_deadline_agree_on_the_shortest_of_their_prefixes(prefixes):
    def prefix(hits):
        return codes.whole(codes.HIT) * hits + codes.whole(codes.DEADLINE) * (5 - hits)

    tally = Tally(len(prefixes), 1.0)
    votes = [Vote((1, 1), b"keys", prefix(n), (b"write--1" * n).ljust(40, b"\0")) for n in prefixes]
    entries = (tally.add(rank, vote) for rank, vote in enumerate(votes))
    assert next(filter(None, entries)).codes == prefix(min(prefixes))


@pytest.mark.parametrize(("slow", "starved"), [(False, []), (True, []), (True, [0]), (True, [2])])
def test_an_old_operation_ends_only_if_the_links_are_slow(slow, starved):
    replica = Replica(3)
    for rank in starved:
        replica.members[rank].starved = True
    replica.wait(0.2)
    replica.open(range(3), 1)
    replica.vote([0, 1], 1)
    said = []
    for _ in range(3):
        replica.blocked = {(2, 0)} if slow else set()
        said += replica.wait(0.55)
        replica.blocked = set()
        said += replica.wait(0.05)
    assert len(said) == (3 if slow and not starved else 0)
