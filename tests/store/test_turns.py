"""A node's turns, on a modelled link."""

from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import count
from math import inf
from random import Random

import pytest

from kvpact.node.link.turns import Rank, Transfer, Turns
from kvpact.node.serve.context import OFFLOAD_STRETCH, RELOAD_STRETCH
from kvpact.node.serve.node import RELOAD_WIDENING
from kvpact.protocol import messages as store_messages
from kvpact.protocol.messages import TICKETS
from kvpact.timing import LONGEST_QUEUE_S, LONGEST_WAIT_S, TICK_S

RATE, ROUND_TRIP_S, SLICE_BYTES, RANKS = 100e6, 0.0005, 8 << 10, 4


@dataclass(eq=False)
class Job:
    blocks: int
    came_s: float
    ticket: int = TICKETS
    transfers: list = field(default_factory=list)
    admitted: list = field(default_factory=list)  # for each rank that has asked
    arrived: int = 0  # slices
    done_s: float = inf

    @property
    def link_s(self):
        return self.blocks * RANKS * SLICE_BYTES / RATE

    @property
    def took_s(self):
        return self.done_s - self.came_s


class Link:
    """A turn's slices reach the link a round trip after the grant, and cross it in order."""

    def __init__(self, stretch=RELOAD_STRETCH, round_trip_s=ROUND_TRIP_S):
        self.turns, self.now, self.moved_bytes = Turns(stretch), 0.0, 0
        self.longest_queue_s = 0.0  # that a question would have waited behind slices
        self.lag_s = lambda: 0.0  # until a rank has a turn's slices ready
        self.echo_lag_s = 0.0  # in the queue of the other direction
        self.rank_rate = inf  # of one connection
        self._round_trip_s, self._free_s = round_trip_s, 0.0
        self._events, self._numbers, self._open = [], count(), set()

    def offer(
        self, blocks, after_s=0.0, skews_s=(0,) * RANKS, pauses_s=(0,) * RANKS, patience_s=60
    ):
        """Each rank asks so much later, and sends nothing for so long after that."""
        job, name = Job(blocks, self.now + after_s), next(self._numbers).to_bytes(16)
        for skew_s, pause_s in zip(skews_s, pauses_s, strict=True):
            asks_s = job.came_s + skew_s
            self.at(asks_s, self._ask, job, name, asks_s + pause_s, patience_s)
        return job

    def at(self, when_s, action, *arguments):
        heappush(self._events, (when_s, next(self._numbers), action, arguments))

    def withdraw(self, job):
        for transfer in job.transfers:
            self.turns.remove(transfer, self.now)

    def run(self, seconds):
        end_s = self.now + seconds
        while self.now < end_s:
            while self._events and self._events[0][0] <= self.now:
                _, _, action, arguments = heappop(self._events)
                action(*arguments)
            sleep_s = min(self.turns.advance(self.now), TICK_S)
            assert sleep_s > -1e-9
            next_s = self._events[0][0] if self._events else inf
            self.now = min(self.now + max(sleep_s, 1e-6), next_s, end_s)

    def _ask(self, job, name, wakes_s, patience_s):
        def shed():
            assert not transfer.granted
            job.admitted[job.transfers.index(transfer)] = False
            self.turns.remove(transfer, self.now)

        transfer = Transfer(
            job.blocks, SLICE_BYTES, 128, lambda turn: self._granted(job, wakes_s, turn), shed
        )
        job.transfers.append(transfer)
        size_bytes = job.blocks * RANKS * SLICE_BYTES
        asked = store_messages.Job(name, size_bytes, patience_s, job.ticket)
        job.admitted.append(self.turns.add(transfer, asked, self.now))

    def _granted(self, job, wakes_s, turn):
        self._open = {t for t in self._open if t.transfer.job}
        others = [t.size_bytes for t in self._open if not t.lapsed]
        assert len(others) < 2 or sum(others) < self.turns.path.window_bytes
        assert turn.start + turn.slices == turn.transfer.granted <= job.blocks
        self._open.add(turn)
        if turn.timed:
            back_s = max(self.now, wakes_s) + self._round_trip_s + self.echo_lag_s
            self.at(back_s, self.turns.path.echoed, back_s - self.now)
        lag_s = self.lag_s() + max(turn.size_bytes / self.rank_rate - turn.size_bytes / RATE, 0)
        self.at(max(self.now, wakes_s) + self._round_trip_s + lag_s, self._send, job, turn)

    def _send(self, job, turn):
        self._free_s = max(self._free_s, self.now) + turn.size_bytes / RATE
        self.longest_queue_s = max(self.longest_queue_s, self._free_s - self.now)
        self.at(self._free_s, self._arrive, job, turn)

    def _arrive(self, job, turn):
        self._open.discard(turn)
        self.turns.ended(turn, self.now)
        self.moved_bytes += turn.size_bytes
        job.arrived += turn.slices
        if job.arrived == job.blocks * RANKS:
            job.done_s = self.now


def traffic(link, rng, load, seconds, **options):
    jobs, at_s = [], 0.0
    while at_s < seconds:
        skews_s = [rng.uniform(0, 0.003) for _ in range(RANKS)]
        jobs.append(link.offer(rng.choice((1, 4, 16, 64, 64, 400)), at_s, skews_s, **options))
        jobs[-1].ticket = rng.randint(1, TICKETS)
        at_s += jobs[-1].link_s / load * rng.uniform(0, 2)
    return jobs


def assert_empty(turns):
    assert not (turns.jobs or turns._queue or turns._flying)
    assert turns.wait_s == turns._flying_bytes == 0 and turns.unasked_bytes > 0


@pytest.mark.parametrize("stretch", [OFFLOAD_STRETCH, RELOAD_STRETCH])
@pytest.mark.parametrize("seed", range(3))
def test_a_load_that_the_link_carries_is_never_shed_and_questions_wait_little(seed, stretch):
    link = Link(stretch)
    jobs = traffic(link, Random(seed), 0.85, 6)
    link.run(10)
    assert all(all(job.admitted) and job.took_s < 3 for job in jobs)
    assert link.longest_queue_s < 0.01
    assert_empty(link.turns)


@pytest.mark.parametrize("round_trip_s", [0.0001, 0.002, 0.02])
def test_the_window_grows_to_fill_the_path(round_trip_s):
    link = Link(round_trip_s=round_trip_s)
    for number in range(20):
        link.offer(16, number * 0.1)
    link.run(2)
    for _ in range(3):
        link.offer(4096)
    link.run(1)
    before = link.moved_bytes
    link.run(1)
    assert link.moved_bytes - before > 0.95 * RATE


def test_a_rate_and_a_round_trip_that_seem_too_high_make_no_long_queue():
    link = Link()
    link.offer(16)
    link.run(0.1)
    link.echo_lag_s = 0.02
    for number in range(20):
        link.offer(4, number * 0.05)
    link.run(1)
    link.turns.path._best[1] = 10 * RATE  # as after a burst through a shaper
    job = link.offer(1500)
    link.run(1)
    assert link.longest_queue_s < 2 * LONGEST_QUEUE_S and job.took_s < 1.05 * job.link_s


def test_a_link_that_is_faster_than_one_connection_is_filled_by_several():
    link = Link()
    link.rank_rate = RATE / RANKS
    for number in range(10):
        link.offer(64, number * 0.1)
    link.run(1)
    job = link.offer(500)
    link.run(1)
    assert job.took_s < 1.3 * job.link_s


def test_such_a_job_gives_way_to_new_requests_but_not_for_long():
    link = Link()
    link.rank_rate = RATE / RANKS
    job = link.offer(1200)
    link.run(0.15)
    wide_bytes = link.turns.path.window_bytes
    link.turns.give_way(link.now)
    link.run(TICK_S / 2)
    assert link.turns.path.window_bytes < wide_bytes * 0.6
    for _ in range(300):
        link.turns.give_way(link.now)
        link.run(0.005)
    assert job.took_s < 1.4 * job.link_s


def test_a_short_job_passes_a_long_one():
    link = Link()
    alone = link.offer(4)
    link.run(0.1)
    long, short = link.offer(1500), link.offer(4, after_s=0.1)
    link.run(1)
    assert short.took_s < alone.took_s + 0.005 and long.took_s < 1.05 * long.link_s


def ends_of_equal_jobs():
    link = Link()
    jobs = [link.offer(400, after_s=number / 1000) for number in range(8)]
    link.run(2)
    return sorted(job.done_s / job.link_s for job in jobs)


@pytest.mark.xfail(reason="K183", strict=True, raises=AssertionError)
def test_equal_jobs_end_one_after_another():
    assert all(end < number + 1.5 for number, end in enumerate(ends_of_equal_jobs()))


def test_equal_jobs_end_nearly_one_after_another():
    ends = ends_of_equal_jobs()
    assert sum(ends) / 8 < 5.5 and ends[-1] < 8.2  # the mean is 4.5 at best, and 8 if all share


@pytest.mark.parametrize("stretch", [OFFLOAD_STRETCH, RELOAD_STRETCH])
def test_short_jobs_that_fill_the_link_do_not_starve_a_long_one(stretch):
    link = Link(stretch)
    long = link.offer(400, after_s=0.5)
    for number in range(round(4 / Job(16, 0).link_s)):
        link.offer(16, number * Job(16, 0).link_s)
    link.run(4)
    assert long.took_s < (stretch + 3) * long.link_s


@pytest.mark.parametrize("paused", [1, RANKS])
def test_ranks_that_pause_with_a_turn_do_not_idle_the_link(paused):
    link = Link()
    stuck = link.offer(200, pauses_s=[3] * paused + [0] * (RANKS - paused))
    other = link.offer(2000, after_s=0.001)
    link.run(1)
    assert other.took_s < other.link_s + stuck.link_s + 0.05 and stuck.done_s == inf
    assert not any(map(link.turns.is_moving, link.turns.jobs))
    link.run(3)
    assert stuck.done_s < 3.1
    assert_empty(link.turns)


def test_a_rank_that_has_stopped_gets_no_turns_for_its_other_jobs():
    turns, rank, granted = Turns(RELOAD_STRETCH), Rank(), []
    for number in range(100):
        transfer = Transfer(100, SLICE_BYTES, 128, granted.append, pytest.fail, rank)
        turns.add(transfer, store_messages.Job(number.to_bytes(16), 100 * SLICE_BYTES, 60), 0)
    for now in range(10):
        turns.advance(now)
    assert {turn.granted_s for turn in granted} == {0}
    assert not any(map(turns.is_moving, turns.jobs))  # so no rival waits for them
    for turn in list(granted):
        turns.ended(turn, 10)
    turns.advance(10)
    assert granted[-1].granted_s == 10


def test_a_rank_that_never_asks_leaves_no_wait_behind():
    link = Link()
    link.offer(400, skews_s=(0, 0), pauses_s=(0, 0))
    link.run(1)
    assert_empty(link.turns)


@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(2))
def test_overload_sheds_whole_jobs_by_ticket_keeps_the_link_full_and_then_ends(seed, load):
    link, rng = Link(OFFLOAD_STRETCH), Random(seed)
    jobs = traffic(link, rng, load, 9)
    link.run(9)
    assert link.moved_bytes > 0.95 * 9 * RATE
    link.run(2 * LONGEST_WAIT_S)
    assert {tuple(job.admitted) for job in jobs} == {(True,) * RANKS, (False,) * RANKS}
    late = [job for job in jobs if job.came_s > 5 and job.blocks == 64]
    assert all(job.admitted[0] for job in late if job.ticket < TICKETS / load / 2)
    high = [job.admitted[0] for job in late if job.ticket > TICKETS / load * 2]
    assert sum(high) < len(high) / 10
    assert link.turns.shed_jobs == sum(not job.admitted[0] for job in jobs)
    assert max(job.took_s for job in jobs if job.admitted[0]) < 2 * LONGEST_WAIT_S
    assert_empty(link.turns)
    jobs = traffic(link, rng, 0.8, 2)
    link.run(3)
    assert all(all(job.admitted) for job in jobs)


def test_a_flood_does_not_keep_the_lowest_tickets_out_while_its_first_jobs_are_served():
    link = Link(OFFLOAD_STRETCH)
    jobs = traffic(link, Random(0), 10, 4)
    link.run(4 + 2 * LONGEST_WAIT_S)
    lowest = [job for job in jobs if job.came_s > 2.2 and job.ticket < TICKETS / 30]
    assert lowest and all(job.took_s < 2 for job in lowest)


def test_short_jobs_are_not_shed_beside_one_that_takes_many_seconds():
    link = Link()
    link.offer(20_000)
    shorts = [link.offer(64, after_s=1 + number // 8) for number in range(40)]
    link.run(9)
    assert all(job.done_s < inf for job in shorts)


def test_a_burst_of_seconds_of_work_is_served_whole():
    link = Link(OFFLOAD_STRETCH)
    jobs = [link.offer(400, after_s=number / 1000) for number in range(50)]
    link.run(8)
    assert all(job.done_s < inf for job in jobs)


def test_ranks_that_are_often_late_get_a_window_that_keeps_the_link_busy():
    link = Link(OFFLOAD_STRETCH)
    for number in range(20):
        link.offer(16, number * 0.05)
    link.run(1)
    rng = Random(0)
    link.lag_s = lambda: rng.uniform(0, 0.004) * (int(link.now * 20) % 4 > 0)
    jobs = traffic(link, rng, 0.85, 10)
    link.run(12)
    assert all(job.took_s < 2 for job in jobs)


def test_a_job_that_cannot_begin_by_its_deadline_is_shed_before_any_turn():
    link = Link(OFFLOAD_STRETCH)
    for _ in range(20):
        link.offer(400)
    link.run(1)
    hasty, patient = link.offer(400, patience_s=0.05), link.offer(400, patience_s=3)
    link.run(3)
    assert (hasty.admitted, hasty.arrived) == ([False] * RANKS, 0) and patient.took_s < 3


@pytest.mark.parametrize("seed", range(8))
def test_nothing_is_left_however_ranks_lag_pause_and_withdraw(seed):
    rng = Random(seed)
    link, kept = Link(rng.choice((OFFLOAD_STRETCH, RELOAD_STRETCH))), []
    for _ in range(60):
        skews_s = [rng.choice((0, 0, 0.002, 0.3)) for _ in range(RANKS)]
        pauses_s = [rng.choice((0, 0, 0, 0, 0.01, 0.5)) for _ in range(RANKS)]
        job = link.offer(rng.choice((1, 9, 50, 200)), rng.uniform(0, 1.5), skews_s, pauses_s)
        if rng.random() < 0.3:
            link.at(job.came_s + rng.uniform(0, 0.1), link.withdraw, job)
        else:
            kept.append(job)
    link.run(5)
    assert all(job.done_s < inf for job in kept)
    assert_empty(link.turns)


@pytest.mark.parametrize(
    "times_fewer",
    [
        3,
        pytest.param(4, marks=pytest.mark.xfail(reason="K183", strict=True, raises=AssertionError)),
    ],
)
def test_a_node_that_is_short_of_cores_moves_as_much_in_far_fewer_turns(times_fewer):
    def turns_and_time(widening):
        link = Link()
        link.turns.path.widening = widening
        job = link.offer(4000)
        link.run(3)
        return sum(transfer.rounds for transfer in job.transfers), job.took_s

    (turns, took_s), (fewer, no_longer_s) = turns_and_time(1), turns_and_time(RELOAD_WIDENING)
    assert fewer < turns / times_fewer and no_longer_s < 1.05 * took_s


@pytest.mark.parametrize("since_s", [1, 0.5])
def test_one_hiccup_makes_no_transfer_need_a_turn_but_a_queue_does(since_s):
    turns = Turns(OFFLOAD_STRETCH)
    for _ in range(3):  # frames that were all half-way in
        turns.crowded(since_s, 1.03)
    assert turns.unasked_bytes
    turns.crowded(1.04, 1.07)
    assert not turns.unasked_bytes
