"""A date that was held up on its way is no lost time, and hides none."""

from types import SimpleNamespace

import pytest
from store.test_shelf import Side

from kvpact.store.caller_dates import LEAD_KEPT_S, CallerDates
from kvpact.store.rewinds import Leads, Rewinds
from kvpact.wire.store_messages import Clocks


class Node:
    def __init__(self):
        self.now, self.lost_s, self.clients = 100.0, 0.0, []
        self.rewinds, self.index = Rewinds(Leads()), SimpleNamespace()

    def clock(self):
        return self.now

    def hear_date(self, _):
        pass


class Caller:
    """It stands for its session, and answers echoes only when told to."""

    use = True

    def __init__(self, node, wrong_s=0.0):
        node.now += 10
        self.node, self._wrong_s, self._echoes = node, wrong_s, []
        self.dates = CallerDates(self)

    def echo(self, came_back, wants_clocks):
        self._echoes.append(came_back)

    def tell_clocks(self):
        own_s = self.node.now + self.node.lost_s
        self.dates.hear_clocks(Clocks(own_s + self._wrong_s, own_s, id(self).to_bytes(16)))

    def request(self, held_s=0.0):
        self.dates.hear(self.node.now + self.node.lost_s + self._wrong_s - held_s)

    def answer(self):
        while self._echoes:
            self.tell_clocks()
            self._echoes.pop(0)()


@pytest.mark.parametrize("link", ["is new", "stays open"])
def test_no_order_of_delays_raises_a_suspicion(link):
    (caller := Caller(node := Node())).tell_clocks()
    for held_s in (9, 2.5, 40, 20, 0, 14):
        node.now += LEAD_KEPT_S + 1
        caller = Caller(node) if link == "is new" else caller
        caller.request(held_s)
        assert not node.rewinds.suspected_s
        caller.answer()


def test_a_delay_on_an_open_link_raises_none_though_another_date_is_behind():
    (caller := Caller(node := Node())).tell_clocks()
    Caller(node, wrong_s=-60).tell_clocks()
    node.now += LEAD_KEPT_S
    caller.request(held_s=9)
    assert not node.rewinds.suspected_s


def test_a_date_that_is_truly_behind_still_shows_a_snapshot():
    Caller(node := Node()).tell_clocks()
    (caller := Caller(node, wrong_s=-60)).request()
    caller.answer()
    node.lost_s = 7
    Caller(node, wrong_s=-60).request()
    assert node.rewinds.suspected_s == node.now


def test_a_handover_waits_for_a_suspicion_that_has_been_dated_back():
    rewinds = (side := Side()).rewinds
    assert not rewinds.note(1000, 1) and not rewinds.note(940, 2) and rewinds.note(1060, 500)
    rewinds.confirm(rewinds.since_s(940), read_after_s=500, now=500)
    side.clock = lambda: 501
    assert rewinds.suspected_s == 2 and side.shelf.is_unsure
