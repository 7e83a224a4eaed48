"""How an executor guesses the store date, and how witnesses confirm it."""

from math import inf
from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from kvpact.backends.store_date import UNLINKED_VOTE_S, StoreDate
from kvpact.backends.witnesses import CALLING_S, FRESH_S, Witnesses
from kvpact.node.serve.dates import Dates
from kvpact.protocol.clocks import Clocks
from kvpact.protocol.messages import ClockNews
from kvpact.protocol.version import LEVEL
from kvpact.timing import LATE_S, NODE_SILENCE_S, TICK_S

HOUR_S, FIRST_S, TRIP_S = 3600, 1.8e9, 0.0002


def nodes_on(*machines, each=1):
    return [f"{machine}:{port}" for machine in machines for port in range(1, each + 1)]


def names(count):
    return [f"m{number}" for number in range(count)]


class Store:
    """The executor's machine is `own`, and a node's is its host. It plays the executor's links."""

    def __init__(self, members, linked=None, **errors_s):
        self.members, self.errors_s = frozenset(members), errors_s
        self.now, self.stood_s, self.questions = 0.0, 0.0, 0
        self.linked, self.silent, self.down, self.hosts = set(), set(), set(), {}
        self.count = None  # that the nodes pass on
        self.asked = []  # each node, with the uptime then
        self.dates = StoreDate(
            b"own", lambda: self.date_on("own"), self.uptime, lambda: self.members
        )
        self.witnesses = Witnesses(self.dates, self, self.uptime, Random(0))
        self.dial_ahead(members if linked is None else linked)
        self.answer()
        self.questions = 0

    def uptime(self):
        return self.now - self.stood_s + 77

    def date_on(self, machine):
        return FIRST_S + self.now + self.errors_s.get(machine, 0)

    def stand_still(self, seconds, *others):
        """The executor's machine does, and so do these."""
        self.now, self.stood_s = self.now + seconds, self.stood_s + seconds
        for machine in ("own", *others):
            self.errors_s[machine] = self.errors_s.get(machine, 0) - seconds

    def is_up(self, node):
        return node in self.members - self.down

    def dial_ahead(self, nodes):
        for node in nodes:
            if node not in self.linked and node not in dict(self.asked):
                self.ask(node)

    def keep_link(self, node):
        assert node in self.linked

    written_to = keep_link

    def ask(self, node):
        self.asked.append((node, self.uptime()))
        self.questions += 1

    def hear(self, node, asked_s, out_s=TRIP_S / 2, back_s=TRIP_S / 2):
        self.now += out_s
        machine = self.hosts.get(node, node.partition(":")[0])
        clocks = Clocks(machine.encode(), self.date_on(machine), self.now, self.count)
        self.now += back_s
        self.linked.add(node)
        self.witnesses.hear(node, clocks, asked_s, lambda: self.ask(node))

    def answer(self):
        while due := [each for each in self.asked if each[0] not in self.silent]:
            self.asked.remove(due[0])
            self.hear(*due[0], 0, 1e-6)

    def unlink(self, *nodes):
        for node in nodes:
            self.linked.remove(node)
            self.witnesses.unlink(node)

    def pass_time(self, seconds):
        self.now += seconds
        for node, asked_s in self.asked:
            if node in self.silent & self.linked and self.uptime() > asked_s + NODE_SILENCE_S:
                self.down.add(node)
                self.unlink(node)
        self.witnesses.tick()

    def confirm(self):
        """As a call that begins now."""
        readings, self.now = [], self.now + TRIP_S
        self.witnesses.confirm(self.witnesses.rounds, readings.append)
        self.answer()
        while not readings:
            self.pass_time(TICK_S)
            self.answer()
        return readings[0]

    def error_s(self, lead_s):
        return round(lead_s + self.uptime() - FIRST_S - self.now, 2)

    def errors_of(self, span):
        return tuple(map(self.error_s, span))


# The guess.


@pytest.mark.parametrize("seed", range(30))
def test_no_single_machine_moves_the_guess_where_there_are_three(seed):
    rng = Random(seed)
    machines = ["own", *names(rng.randint(2, 6))]
    nodes = [node for name in machines for node in nodes_on(name, each=rng.randint(1, 4))]
    error_s = rng.choice((-1, 1)) * rng.choice((2, HOUR_S))
    store = Store(rng.sample(nodes, len(nodes)), **{rng.choice(machines): error_s})
    assert store.errors_of(store.dates.guess()) == (0, 0)


@pytest.mark.parametrize("seed", range(10))
def test_no_delay_makes_right_clocks_disagree(seed):
    rng, store = Random(seed), Store(nodes := nodes_on("a", "b", "own"), linked=())
    for node in rng.choices(nodes, k=20):
        store.hear(node, store.uptime(), rng.choice((0, 0.4, 9)), rng.choice((0, 0.4, 9)))
        assert store.errors_of(store.dates.guess()) == (0, 0)
    assert not store.asked


@pytest.mark.parametrize("error_s", [-HOUR_S, HOUR_S])
def test_a_slow_greeting_gives_a_machine_no_more_votes(error_s):
    """K1160."""
    store = Store(nodes := nodes_on("a", "b", each=3), linked=nodes[1:], a=error_s)
    store.hear(nodes[0], store.uptime(), 0.5, 0.5)
    assert store.errors_of(store.dates.guess()) == store.errors_of(store.confirm().span) == (0, 0)


def test_a_node_mends_the_guess_of_an_executor_that_has_stood_still_but_only_once():
    store = Store(nodes := nodes_on("a", "b", "c"))
    store.stand_still(HOUR_S)
    for is_heard_again in False, True:
        if is_heard_again:
            store.hear(nodes[0], store.uptime())
            store.answer()
        for node in nodes:
            own = store.dates.filter_for(node, store.dates.guess())
            assert round(own.date_s + max(store.now - own.timer_s, 0) - FIRST_S - store.now, 2) == 0


def test_a_node_tells_its_executors_of_a_step_of_its_date_once():
    timer, client = Mock(with_date=lambda: (FIRST_S, 0.0)), Mock(level=LEVEL)
    dates = Dates(timer, b"a", Mock(), [client])
    dates.turn()
    timer.with_date = lambda: (FIRST_S + HOUR_S, 0.0)
    dates.turn(), dates.turn()
    sent = [msgpack.decode(call.args[0], type=ClockNews) for call in client.link.send.mock_calls]
    assert sent == [ClockNews(Clocks(b"a", FIRST_S + HOUR_S, 0.0))]


def test_an_old_vote_is_renewed_with_one_question():
    store = Store(nodes := nodes_on("a", "b", "c"))
    store.pass_time(FRESH_S + 1)
    store.pass_time(2)
    assert [node for node, _ in store.asked] == nodes


def test_a_node_without_a_link_votes_for_a_while():
    store = Store(nodes_on("a", "b"), a=HOUR_S)
    store.unlink("b:1")
    for seconds, is_sure in (UNLINKED_VOTE_S - 1, True), (2, False):
        store.pass_time(seconds)
        assert store.dates.guess().is_sure == is_sure


# How many must confirm it.


@pytest.mark.parametrize(("others", "quorum"), [(0, 1), (1, 2), (2, 2), (3, 2), (4, 3), (999, 500)])
@pytest.mark.parametrize("is_heard", [False, True])
def test_it_takes_half_of_the_machines(others, quorum, is_heard):
    nodes = nodes_on("own", *names(others), each=2)
    assert Store(nodes, linked=nodes[:: 2 if is_heard else len(nodes)]).dates.quorum == quorum


def test_a_lone_machine_with_a_dead_node_asks_nobody():
    store = Store(nodes := nodes_on("own", each=3), linked=nodes[:1])
    store.down = set(nodes[1:])
    assert store.errors_of(store.confirm().span) == (0, 0) and not store.questions


def test_a_host_that_has_named_two_machines_may_have_more():
    store = Store(nodes := nodes_on("proxy", each=8), linked=())
    store.hosts = dict(zip(nodes, names(8), strict=True))
    store.dial_ahead(nodes[:2])
    store.answer()
    assert store.dates.quorum == 5


@pytest.mark.parametrize(
    ("nodes", "machines", "quorum"),
    [
        (nodes_on(*names(3)), ["own"] * 3, 1),
        (nodes_on(*names(12)), [*"aaaabbbbcccc"], 2),
        (nodes_on("proxy", each=3), ["own", "a", "b"], 2),
    ],
)
def test_nodes_pass_on_how_many_machines_there_are(nodes, machines, quorum):
    """K1362. A new executor cannot tell that from the addresses of the members that are away."""
    earlier, new, other = (Store(each, linked=()) for each in (nodes, nodes, [*nodes, "x:1"]))
    for store, heard in (earlier, nodes), (new, nodes[:1]), (other, nodes[:1]):
        store.hosts = dict(zip(nodes, machines, strict=True))
        store.count = earlier.dates.filter_for(nodes[0], earlier.dates.guess()).machines
        store.dial_ahead(heard)
        store.answer()
        assert (store.dates.quorum == quorum) or store is other
    assert other.dates.filter_for(nodes[0], other.dates.guess()).machines is None


def test_a_node_that_has_left_has_no_say():
    store = Store(nodes_on("own", "a"), a=HOUR_S)
    store.members = frozenset(nodes_on("own"))
    assert store.errors_of(store.confirm().span) == (0, 0)


# Rounds.


@pytest.mark.parametrize("seed", range(300))
def test_while_most_dates_are_right_no_reading_is_behind(seed):
    """Whatever the executor has heard before, and whoever answers now."""
    rng = Random(seed)
    machines = ["own", *names(rng.choice((2, 3, 4, 7, 16, 47)))]
    nodes = [node for name in machines[1:] for node in nodes_on(name, each=rng.randint(1, 2))]
    store = Store(nodes, linked=rng.sample(nodes, rng.randint(0, len(nodes))))
    for _ in range(4):
        wrong = rng.sample(machines, (len(machines) - 1) // 2)
        error_s = rng.choice((0.3, 8, HOUR_S))
        store.errors_s.clear()
        if "own" in wrong and rng.random() < 0.7:
            store.stand_still(error_s, *set(wrong) - {"own"})
        else:
            store.errors_s.update(dict.fromkeys(wrong, rng.choice((-1, 1)) * error_s))
        store.unlink(*rng.sample(sorted(store.linked), rng.randint(0, len(store.linked))))
        store.silent = set(rng.sample(nodes, rng.choice((0, 0, 1, len(nodes) // 2))))
        reading = store.confirm()
        assert store.error_s(reading.most_s) >= 0
        earliest_s, latest_s = store.errors_of(reading.span)
        assert earliest_s <= 0 <= latest_s or not reading.span.is_sure
        assert reading.span.is_sure or store.silent
        store.silent, store.down, store.asked = set(), set(), []


@pytest.mark.parametrize("wrong", ["own", "a"])
@pytest.mark.parametrize("error_s", [9, -9, -0.9])
def test_of_two_dates_the_later_counts_for_a_read(wrong, error_s):
    reading = (store := Store(nodes_on("a"), **{wrong: error_s})).confirm()
    assert store.error_s(reading.most_s) == max(error_s, 0)
    assert reading.span.is_sure == (abs(error_s) < 1)


def test_an_answer_to_an_earlier_question_confirms_nothing():
    store = Store(nodes_on("a", "b"))
    store.witnesses.expect(store.witnesses.rounds)
    ((node, asked_s),), readings = store.asked, []
    store.asked, store.now = [], store.now + TRIP_S
    store.witnesses.confirm(store.witnesses.rounds, readings.append)
    store.hear(node, asked_s)
    assert not readings
    store.answer()
    assert readings


def test_calls_share_rounds():
    store, readings = Store(nodes_on(*names(47))), []
    for _ in range(100):
        store.now += 1e-5
        store.witnesses.confirm(store.witnesses.rounds, readings.append)
    store.answer()
    assert len(readings) == 100 and store.questions == 2 * 23


def test_a_silent_witness_delays_only_the_first_round():
    store = Store(nodes_on(*names(8)))
    store.witnesses.expect(0)
    store.silent, began_s = {store.asked[0][0]}, store.now
    store.answer()
    store.pass_time(LATE_S)
    for _ in range(5):
        assert store.confirm().span.is_sure
    assert store.now - began_s < LATE_S + TICK_S


def test_a_witness_whose_answer_is_behind_slices_is_awaited():
    store, readings = Store(nodes_on("a")), []
    store.witnesses.confirm(0, readings.append)
    for _ in range(100):
        store.pass_time(TICK_S)
    store.answer()
    assert readings[0].span.is_sure


@pytest.mark.parametrize("how", ["silent", "down"])
def test_with_too_few_witnesses_nothing_is_confirmed(how):
    store = Store(nodes := nodes_on("own", "a", "b"))
    store.silent, began_s = set(nodes[1:]), store.now
    if how == "down":
        store.down = store.silent
        store.unlink(*store.down)
    reading = store.confirm()
    assert reading.least_s == reading.most_s == inf and not reading.span.is_sure
    assert store.now - began_s < (CALLING_S if how == "silent" else 0) + 2 * TICK_S
