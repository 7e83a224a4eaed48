"""A node's client and its further connections, over links that the test plays the node on."""

from array import array
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from kvpact.agreement.messages import Vote
from kvpact.agreement.tally import combine
from kvpact.backends.base import Context
from kvpact.backends.native.backend import NativeBackend
from kvpact.backends.native.division import Division
from kvpact.backends.native.stripes import SILENCE_S
from kvpact.backends.placement import FixedList
from kvpact.backends.serials import Serials
from kvpact.backends.slices import Pools, Slices, Slots
from kvpact.backends.task import GET, LOOKUP, PUT, Batch, Task
from kvpact.health.pace import ONE_SILENT, TRICKLE, SlowFrames
from kvpact.net.links import REFUSED, ProtocolError
from kvpact.protocol import codes, messages
from kvpact.protocol.messages import Answer, Get, Job, NodeGreeting, Offload, Part, Ping, Shed
from kvpact.protocol.requests import decode_request
from kvpact.protocol.version import LEVEL
from kvpact.timing import HEARTBEAT_S, IDLE_STRIPE_S, MAX_STEP_S, OVERDUE_S, TICK_S, VERDICT_S

ID, RANKS, LARGE = b"i" * 16, 4, 2 << 20


def new_batch(step, slice_bytes, blocks=1):
    pools = [Slots(SimpleNamespace(view=None), [(0, slice_bytes, slice_bytes)])] * RANKS
    part = Part(tuple(range(RANKS)), tuple(range(0, RANKS * slice_bytes, slice_bytes)), slice_bytes)
    slices = Slices(Pools(part, pools, counts=True), [range(blocks)] * RANKS)
    offload = Offload(ID, ID, blocks, RANKS, part.size) if step is PUT else None
    task = Task(0, step, ID * blocks, offload=offload, slices=slices, job=Job(ID, part.size, 0))
    return Batch(task, "n", step, range(blocks))


class Link:
    sizes, written, is_challenged = array("I"), 0, False

    def __init__(self, opened, failed):
        self.opened, self.failed = opened, failed
        self.sent, self.received, self.closed, self.answers_pings = [], 0, False, True
        self.started_s, self.heard_s, self.discard_slices = 0, 1, Mock()

    def open(self, process=ID):
        self.opened(self, msgpack.encode(NodeGreeting(ID, process, level=LEVEL)))

    def send(self, message, payload=None):
        self.sent.append(decode_request(message))

    def say(self, reply, slices=0):
        self.received += 10
        return self.handler.on_frame(msgpack.encode(reply), array("Q", [0] * slices), LARGE)

    def progress(self):
        return self.received

    def got(self, kind):
        return [each for each in self.sent if isinstance(each, kind)]

    def abandon(self):
        self.closed = True


class Rig:
    date = clock = raw_clock = staticmethod(lambda: 0.0)
    machine = bytes

    def __init__(self, slice_bytes=LARGE):
        self.links, self.listener, self.slice_bytes = [], Mock(), slice_bytes
        self.loop, self.rng = SimpleNamespace(now=0.0), Random(0)
        serials = Serials(1, lambda: self.loop.now)
        context = Context(self, RANKS, slice_bytes, self.listener, serials, SlowFrames())
        self.backend = NativeBackend(FixedList(["n"]), context)
        self.client = self.backend.client("n")
        self.listener.failed.side_effect = lambda *_, **__: self.client.close()
        self.client.probe()
        self.first = self.links.pop()
        self.first.open()

    def dial(self, address, purpose, greeting, opened, failed):
        link = Link(opened, failed)
        self.links += [link] * bool(greeting)  # and not the check of the address
        return link

    def send(self, step, blocks=1, opens=True):
        known = len(self.links)
        self.client.send(batch := new_batch(step, self.slice_bytes, blocks))
        for link in self.links[known:] if opens else ():
            link.open()
        return batch

    def run(self, seconds, each_tick=lambda: None, gap_s=TICK_S):
        for _ in range(round(seconds / gap_s)):
            self.loop.now += gap_s
            each_tick()
            self.backend.tick()
            for link in (self.first, *self.links):
                for ping in link.got(Ping) if link.answers_pings and not link.closed else ():
                    link.sent.remove(ping)
                    link.say(Answer(ping.id))


def test_small_calls_are_one_request_on_one_link():
    rig = Rig(slice_bytes=4096)
    rig.send(GET, blocks=16)
    assert not rig.links and [get.part.ranks for get in rig.first.sent] == [(0, 1, 2, 3)]


def test_a_large_call_is_divided_and_leaves_the_first_link_to_questions():
    rig = Rig()
    rig.send(GET), rig.send(LOOKUP)
    gets = [get for link in rig.links for get in link.sent]
    assert [get.part for get in gets] == [Part((n,), (n * LARGE,), LARGE) for n in range(RANKS)]
    assert [get.counts for get in gets] == [True, False, False, False]
    assert all(get.job == gets[0].job for get in gets) and gets[0].job.size_bytes == RANKS * LARGE
    assert list(map(type, rig.first.sent)) == [messages.Lookup]


def test_stripes_are_used_again_and_close_when_idle():
    rig = Rig()
    for _ in range(3):
        rig.send(GET)
        for link in rig.links:
            link.say(Answer(link.sent.pop().id, codes.whole(codes.ABSENT)))
        rig.run(IDLE_STRIPE_S - 1)
    assert len(rig.links) == RANKS and not any(link.closed for link in rig.links)
    rig.run(2)
    assert all(link.closed for link in rig.links) and not rig.first.closed


@pytest.mark.parametrize("fate", ["refused", "silent", "another node"])
def test_work_whose_stripes_do_not_open_uses_the_first_link(fate):
    rig = Rig()
    rig.send(GET, opens=False)
    for link in rig.links if fate != "silent" else ():
        link.failed(REFUSED) if fate == "refused" else link.open(b"o" * 16)
    rig.run(OVERDUE_S + 2 * TICK_S)
    assert sorted(rank for get in rig.first.got(Get) for rank in get.part.ranks) == [0, 1, 2, 3]
    assert all(link.closed and not link.sent for link in rig.links)
    rig.send(GET)
    assert len(rig.links) == RANKS and not rig.listener.failed.called


@pytest.mark.parametrize("silent", ["none", "a stripe", "an abandoned stripe", "the first"])
def test_the_other_links_do_not_vouch_for_a_silent_one(silent):
    rig = Rig()
    batch, _ = rig.send(GET), rig.send(LOOKUP)
    if silent != "none":
        (rig.first if silent == "the first" else rig.links[2]).answers_pings = False
    if silent == "an abandoned stripe":
        rig.client.abandon(batch)
    rig.run(5 if silent == "none" else VERDICT_S - OVERDUE_S)
    assert rig.listener.failed.call_count == (silent != "none")


@pytest.mark.parametrize("gap_s", [TICK_S, 1.2 * TICK_S, 2 * TICK_S])
@pytest.mark.parametrize("step", [GET, PUT])
def test_a_stalled_stripe_is_given_up_in_time_despite_late_ticks_and_reports(step, gap_s):
    rig = Rig()
    rig.send(step)
    (stalled := rig.links[2]).answers_pings = False
    rig.run(HEARTBEAT_S, gap_s=gap_s)
    if step is PUT:  # only now does the node tell of the last bytes that it got
        stalled.say(messages.Working(1000))
    rig.run(SILENCE_S - HEARTBEAT_S - gap_s, gap_s=gap_s)
    assert not rig.listener.failed.called
    rig.run(3 * gap_s, gap_s=gap_s)
    rig.listener.failed.assert_called_once_with("n", ONE_SILENT, final=False)


def test_an_executor_that_waits_for_a_core_takes_no_stripe_for_silent():
    rig = Rig()
    rig.send(GET)
    rig.links[2].answers_pings = False
    rig.run(2 * SILENCE_S, gap_s=MAX_STEP_S)
    assert not rig.listener.failed.called


def test_a_node_may_say_on_any_link_that_it_is_busy():
    rig = Rig()
    rig.send(GET)
    rig.links[1].say(messages.Busy())
    assert rig.client.busy_s == rig.loop.now


def test_a_stripe_that_trickles_is_given_up():
    rig = Rig()
    rig.send(GET)
    slow = rig.links[1]
    slow.say(Answer(slow.sent[0].id, codes.whole(codes.HIT), bytes(8)), slices=1)
    rig.run(VERDICT_S - OVERDUE_S, lambda: setattr(slow, "received", slow.received + 100))
    rig.listener.failed.assert_called_once_with("n", TRICKLE, final=False)


def test_an_abandoned_batch_leaves_its_slots_on_every_stripe():
    rig = Rig()
    batch = rig.send(GET, opens=False)
    *opened, late = rig.links
    for link in opened:
        link.open()
        assert link.say(Answer(link.sent[0].id, codes.whole(codes.HIT), bytes(8)), slices=1)
    assert rig.client.abandon(batch)
    late.open()
    assert all(link.discard_slices.called for link in opened) and not late.sent


def test_a_part_that_is_shed_withdraws_the_others():
    rig = Rig()
    batch = rig.send(PUT)
    for link in rig.links:
        link.say(Shed(link.sent[0].id, False))
    rig.listener.shed.assert_called_once_with(batch, codes.OVERLOADED)
    assert [len(link.got(messages.Withdraw)) for link in rig.links] == [0, 1, 1, 1]


def test_no_batch_overtakes_a_revocation():
    rig = Rig()
    rig.client.revoke(b"", lambda: None)
    rig.send(GET)
    assert not rig.links and list(map(type, rig.first.sent)) == [messages.Revoke, Get]


@pytest.mark.parametrize("seed", range(40))
def test_parts_are_put_together_as_votes_are(seed):
    """In whatever order and pieces their answers come."""
    rng, blocks, told = Random(seed), 12, []
    receiver, ended = SimpleNamespace(finished=lambda _, *answer: told.append(answer)), []
    division = Division(new_batch(PUT, 1, blocks), rng.randint(2, RANKS), receiver, ended.append)
    usual = rng.choice([[codes.HIT], [codes.STAGED, codes.STORED]]) * 10
    choices, votes, pieces = [*usual, codes.HIT, codes.ABSENT, codes.CHECKSUM], [], []
    for part in division.parts:
        found = bytes(rng.choices(choices, k=blocks))
        stamps = array("Q", [rng.choice([7] * 9 + [8]) * (code == codes.HIT) for code in found])
        votes.append(Vote((0, 0), b"", found, stamps.tobytes()))
        cut = rng.randrange(1, blocks)
        pieces += [(part, found[:cut], stamps[:cut], 0), (part, found[cut:], stamps[cut:], cut)]
    for piece in rng.sample(pieces, len(pieces)):
        assert not ended
        division.finished(*piece)
    merged, named = b"", []
    for found, stamps, start in told:
        assert start == len(merged)
        merged, named = merged + found, [*named, *stamps]
    verdict, stamps = combine(votes)
    assert ended and combine([Vote((0, 0), b"", merged)])[0] == verdict
    hits = [at for at in range(blocks) if verdict[at] == codes.HIT]
    assert [named[at] for at in hits] == [array("Q", stamps)[at] for at in hits]


def test_two_answers_for_one_block_cost_the_link():
    division = Division(new_batch(GET, 1, 2), 2, Mock(), Mock())
    part = next(iter(division.parts))
    division.finished(part, codes.whole(codes.ABSENT), (), 0)
    with pytest.raises(ProtocolError):
        division.finished(part, codes.whole(codes.ABSENT), (), 0)


@pytest.mark.parametrize("refilling", range(RANKS))
def test_a_divided_reload_says_that_its_node_is_refilling(refilling):
    """K662. The refill may begin or end between the answers to two parts."""
    rig = Rig()
    batch = rig.send(GET)
    for n, link in enumerate(rig.links):
        link.say(Answer(link.sent[0].id, codes.whole(codes.ABSENT), is_refilling=n == refilling))
    assert len(rig.links) == RANKS and batch.is_refilling
