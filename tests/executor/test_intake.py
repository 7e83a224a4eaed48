"""Calls are paired alike, whether the executor finds them in the rings together or one by one."""

import mmap
from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from kvpact.agreement.messages import RUNNING
from kvpact.executor.intake import Intake
from kvpact.executor.scheduler import Schedulers
from kvpact.ipc.channel import Channel, channel_bytes
from kvpact.ipc.records import RELOAD, Cancel, Done, Refused, Submit
from kvpact.protocol import codes


class Machine:
    def __init__(self, size):
        memories = [memoryview(mmap.mmap(-1, channel_bytes(1))) for _ in range(size)]
        self.channels = [Channel(memory, Mock(), Mock(), 1) for memory in memories]
        self.taken, self._written = [], [0] * size
        parts = Mock(phase=RUNNING), Mock(take=self.taken.append), 1.0, lambda: 0, Mock()
        self.intake = Intake(Schedulers(dict(enumerate(self.channels))), *parts)

    def send(self, rank, request):
        write = self.channels[rank].requests.write
        self._written[rank] = write(self._written[rank], msgpack.encode(request), 0)
        return self._written[rank]

    def results(self, rank):
        results, position = [], 0
        while found := self.channels[rank].results.read(position):
            results.append(msgpack.decode(found[0], type=Done))
            position = found[1]
        return results


def reload(op_id, name=b"", generation=b"g", slots=b"", **own):
    return Submit(RELOAD, op_id, name, generation, b"\1", b"k", b"", slots, **own)


@pytest.mark.parametrize("seed", range(30))
def test_exactly_the_calls_that_all_made_alike_become_operations(seed):
    rng = Random(seed)
    size, count, flaws = rng.choice([1, 2, 8]), 150, rng.choice([0.01, 0.3])
    machine, ranks = Machine(size), range(size)
    keys = [rng.choice([(n, b""), (None, b"%16d" % n)]) for n in range(count)]
    usual = rng.choices(["makes", "is turned away"], [4, 1], k=count)
    numbers, made = [0] * size, [{} for _ in range(count)]
    for rank in rng.sample(ranks, size * count, counts=[count] * size):
        number, numbers[rank] = numbers[rank], numbers[rank] + 1
        odd = rng.choice(["makes", "differs", "refuses", "is turned away", "skips"])
        way = odd if rng.random() < flaws / size else usual[number]
        if way in ("makes", "differs"):
            own = {"draw": 1 << rank, "deadline_ns": rank * 10**10}
            call = reload(*keys[number], way.encode(), b"%d" % rank, **own)
            made[number][rank] = way, machine.send(rank, call)
        elif way != "skips":
            machine.send(rank, Refused(RELOAD, *keys[number], by_all=way != "refuses"))
        if rng.random() < 0.3:
            machine.intake.read(0.0, ticks=rng.random() < 0.1)
    machine.intake.read(0.0, ticks=True), machine.intake.tick(2.0)
    alike = [each for each in made if len(each) == size and len(dict(each.values())) == 1]
    handles = [[each[rank][1] for rank in ranks] for each in alike]
    assert sorted(call.handles for call in machine.taken) == handles and handles
    for call in machine.taken:
        assert call.slots == [b"%d" % rank for rank in ranks] and call.draw == 2**size - 1
        assert call.deadline_s == (10 if size > 1 else float("inf"))
    for rank in ranks:
        ended = [done.handle for done in machine.results(rank)] + [each[rank] for each in handles]
        assert sorted(ended) == [each[rank][1] for each in made if rank in each]
    assert machine.intake.idle


def test_a_call_is_taken_at_once_though_an_earlier_one_waits_for_a_rank():
    machine, names = Machine(3), [b"%16d" % n for n in range(2)]
    for rank in range(3):
        for name in names[rank == 1 :]:
            machine.send(rank, reload(None, name))
        machine.intake.read(0.0, ticks=False)
    assert [call.key[1] for call in machine.taken] == names[1:]


def test_a_cancel_behind_many_calls_that_no_other_rank_has_made_is_read_after_one_tick():
    machine = Machine(2)
    handles = [machine.send(0, reload(op_id)) for op_id in range(1000)]
    machine.send(0, Cancel(handles[0]))
    for turn in range(5):
        machine.intake.read(0.0, ticks=not turn)
    assert machine.results(0) == [Done(handles[0], codes.whole(codes.CANCELLED))]


@pytest.mark.parametrize("key", [(7, b""), (None, b"n" * 16)])
@pytest.mark.parametrize("by_all", [False, True])
def test_a_rank_that_comes_to_a_failed_call_does_not_wait_for_a_tick(key, by_all):
    machine = Machine(3)
    machine.send(0, Refused(RELOAD, *key, by_all)), machine.intake.read(0.0, ticks=True)
    handle = machine.send(1, reload(*key))
    machine.intake.read(0.0, ticks=False)
    assert [done.handle for done in machine.results(1)] == [handle]
