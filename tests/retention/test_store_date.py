"""How an executor works out the store date from what nodes say."""

from random import Random

import pytest

from kvpact.backends.store_date import FRESH_S, UNLINKED_VOTE_S, StoreDate
from kvpact.protocol.clocks import Clocks

HOUR_S, FIRST_S = 3600, 1.8e9


class Store:
    """The executor's machine is `own`. A node's name begins with its machine's and a space."""

    def __init__(self, **errors_s):
        self.now, self.stood_s, self.errors_s, self.asked = 0.0, 0.0, errors_s, []
        self.dates = StoreDate(b"own", lambda: self.date_on("own"), self.uptime)

    def uptime(self):
        return self.now - self.stood_s + 77

    def date_on(self, machine):
        return FIRST_S + self.now + self.errors_s.get(machine, 0)

    def hear(self, *nodes, out_s=0.0, back_s=0.0, error_s=0, left_s=None):
        for node in nodes:
            asked_s, machine = left_s or self.uptime(), node.split()[0]
            self.now += out_s
            clocks = Clocks(machine.encode(), self.date_on(machine) + error_s, self.now)
            self.now += back_s
            self.dates.hear(node, b"process", clocks, asked_s, lambda n=node: self.asked.append(n))
            self.now += 0.001

    def answer_all(self):
        while self.asked:
            self.hear(self.asked.pop(0))

    def seen_by(self, node):
        """How wrong the date is that the node takes from a request, and whether it is sure."""
        own = self.dates.filter_for(node)
        unseen_s = 0 if own.timer_s is None else max(self.now - own.timer_s, 0)
        return round(own.date_s + unseen_s - FIRST_S - self.now, 2), own.is_sure


@pytest.mark.parametrize("seed", range(30))
def test_no_single_machine_moves_the_date_where_there_are_three(seed):
    rng = Random(seed)
    others = [f"m{n}" for n in range(rng.randint(2, 6))]
    nodes = [f"{name} {n}" for name in others for n in range(rng.randint(1, 4))]
    nodes += [f"own {n}" for n in range(rng.randint(0, 4))]
    store = Store(**{rng.choice(["own", *others]): rng.choice((-1, 1)) * rng.choice((2, HOUR_S))})
    store.hear(*rng.sample(nodes, len(nodes)))
    store.answer_all()
    assert {store.seen_by(node) for node in nodes} == {(0, True)}


@pytest.mark.parametrize("seed", range(10))
def test_no_delay_makes_right_clocks_disagree(seed):
    rng, store = Random(seed), Store()
    for node in rng.choices(("a", "b", "own 1"), k=20):
        store.hear(node, out_s=rng.choice((0, 0.4, 9)), back_s=rng.choice((0, 0.4, 9)))
        assert store.seen_by(node) == (0, True)
    assert not store.asked


@pytest.mark.parametrize("wrong", ["own", "a"])
@pytest.mark.parametrize(
    ("error_s", "seen"), [(9, (9, False)), (-9, (0, False)), (-0.9, (0, True))]
)
def test_of_two_dates_the_later_counts(wrong, error_s, seen):
    (store := Store(**{wrong: error_s})).hear("a")
    assert store.seen_by("a") == seen


def test_a_machine_with_a_rank_and_a_node_has_one_vote():
    (store := Store(own=-HOUR_S)).hear("own 1", "a")
    store.answer_all()
    assert store.seen_by("own 1") == (0, False)


def test_processes_that_name_one_machine_and_disagree_vote_one_by_one():
    (store := Store()).hear("own 1", error_s=HOUR_S)
    store.hear("own 2")
    assert store.seen_by("own 1") == (0, True)


@pytest.mark.parametrize("is_date_right", [False, True])
def test_an_executor_that_has_stood_still_is_never_behind(is_date_right):
    (store := Store()).hear(*(nodes := ("a", "b", "c")))
    store.now, store.stood_s = store.now + HOUR_S, HOUR_S
    store.errors_s["own"] = 0 if is_date_right else -HOUR_S
    for node in nodes:
        assert [store.seen_by(each)[0] for each in nodes] == [0, 0, 0]
        store.hear(node)
    store.answer_all()
    assert {store.seen_by(each) for each in nodes} == {(0, True)}


def test_a_new_node_shows_that_it_has_stood_still():
    (store := Store()).hear("a", "b", "c")
    store.now, store.stood_s, store.errors_s["own"] = store.now + HOUR_S, HOUR_S, -HOUR_S
    store.hear("new")
    assert store.seen_by("new") == (0, False) and store.asked == ["a", "b", "c"]


def test_so_it_does_if_the_executors_own_date_has_been_set_since():
    (store := Store()).hear("a")
    store.now, store.stood_s = store.now + HOUR_S, HOUR_S
    store.hear("new")
    assert store.seen_by("a") == (0, False)


def test_an_old_answer_is_renewed_with_one_question_to_each_node():
    (store := Store()).hear(*(nodes := ["a", "b", "c"]))
    store.now, store.stood_s = store.now + FRESH_S + 1, 0.02  # its uptime has drifted
    store.dates.tick()
    store.hear(*nodes, left_s=store.uptime())
    assert store.asked == nodes


def test_the_other_machines_are_asked_in_turn():
    (store := Store()).hear("a", "own 1", "b", "c")
    store.dates.unlink("b")
    for _ in range(3):
        store.dates.ask_another_machine()
    assert store.asked == ["a", "c", "a"]


def test_a_node_without_a_link_votes_for_a_while():
    (store := Store(a=HOUR_S)).hear("a", "b")
    store.dates.unlink("b")
    for seconds, is_sure in (UNLINKED_VOTE_S - 1, True), (2, False):
        store.now += seconds
        store.dates.tick()
        assert store.seen_by("a")[1] == is_sure
