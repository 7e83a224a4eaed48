"""Executors die at any write to shared memory, while ranks stay away, come back or close."""

import mmap
from contextlib import suppress
from random import Random
from unittest.mock import Mock, patch

import pytest
from msgspec import msgpack

from kvpact.executor.recovery import Recovery
from kvpact.executor.scheduler import Schedulers
from kvpact.ipc import ring
from kvpact.ipc.channel import EPOCH, REQUESTS_READ, Channel, channel_bytes
from kvpact.ipc.outcomes import Epoch, Outcome, Outcomes, last_results
from kvpact.ipc.records import Config, Done, Result
from kvpact.ipc.shared import SHARED_BYTES, Shared
from kvpact.protocol import codes

RANKS, IDS, STORED = (1, 4, 6), range(1, 6), codes.whole(codes.STORED)


class KilledError(Exception):
    pass


class Machine:
    """Its ranks have each made a call for every id, and the executor has taken them."""

    def __init__(self):
        self.shared, self.channels = Shared(memoryview(mmap.mmap(-1, SHARED_BYTES))), {}
        Outcomes(self.shared).begin(Epoch(77, RANKS, RANKS))
        for rank in RANKS:
            channel = Channel(memoryview(mmap.mmap(-1, channel_bytes(1))), None, None, 1)
            config = Config(rank, [], "", ("",) * 4, b"", 1.0, 1, [], rank, 1, rank)
            channel.config.put(msgpack.encode(config))
            channel.words[EPOCH], channel.words[REQUESTS_READ] = 77, 100
            self.channels[rank] = channel

    def successor(self, ranks, nodes):
        schedulers = Schedulers({rank: self.channels[rank] for rank in sorted(ranks)})
        return Recovery(Outcomes(self.shared), nodes, schedulers)

    def ring(self, rank):
        results, position = [], 0
        while found := self.channels[rank].results.read(position):
            results.append(msgpack.decode(found[0], type=Result))
            position = found[1]
        return results

    def close(self, rank):
        return reported(rank, self.ring(rank) + last_results(self.shared, self.channels[rank]))


def outcome(op_id, verdict=b""):
    return Outcome((0, op_id), [10 * op_id + rank for rank in RANKS], verdict)


def reported(rank, results):
    """By id, as a scheduler reads them: a call's first result counts."""
    said = {}
    for result in results:
        if isinstance(result, Done):
            assert result.handle % 10 == rank
            said.setdefault(result.handle // 10, result.codes[0])
        else:
            said = dict.fromkeys(IDS, result.code) | said
    return said


@pytest.mark.parametrize("has_all_ranks", [True, False])
def test_all_ranks_and_the_nodes_get_one_verdict(has_all_ranks, monkeypatch):
    rng, write, seen = Random(0), ring.write_record, set()

    def write_or_die(*arguments):
        if rng.random() < risk:
            raise KilledError
        return write(*arguments)

    monkeypatch.setattr(ring, "write_record", write_or_die)
    for _ in range(300):
        risk, nodes, said = 0, Mock(), {}
        machine, in_log = Machine(), set()
        outcomes, schedulers, risk = Outcomes(machine.shared), Schedulers(machine.channels), 0.1
        with suppress(KilledError):
            for op_id in IDS:
                if not has_all_ranks:
                    outcomes.put(op_id, outcome(op_id))
                if rng.random() < 0.7:
                    in_log.add(op_id)
                    outcomes.put(op_id, outcome(op_id, STORED))
                    nodes.learn((77, 0, op_id), STORED)
                    schedulers.deliver(outcome(op_id).handles, STORED, None, b"")
                    outcomes.remove(op_id)
        for risk in (0.2, 0.2, 0.2, 0):
            left = [rank for rank in RANKS if rank not in said]
            if risk and left and rng.random() < 0.3:
                closer = left.pop(rng.randrange(len(left)))
                said[closer] = machine.close(closer)
            with suppress(KilledError):
                recovery = machine.successor([r for r in left if rng.random() >= risk], nodes)
                recovery.pass_on()
                for op_id in () if has_all_ranks else in_log:
                    recovery.learn((0, op_id), STORED, None, b"")
                recovery.end(codes.REPLICA_INCOMPLETE)
        said |= {rank: reported(rank, machine.ring(rank)) for rank in left}
        told = {call.args[0][2] for call in nodes.learn.call_args_list if call.args[1] == STORED}
        assert has_all_ranks or told == in_log
        for rank, verdicts in said.items():
            for op_id in IDS:
                seen.add(code := verdicts[op_id])
                if code == codes.UNDECIDED:
                    assert not has_all_ranks and rank not in left
                else:
                    assert (code == codes.STORED) == (op_id in told)
    assert {codes.STORED, codes.EXECUTOR_DOWN} <= seen


def test_further_successors_add_nothing_to_the_ring_of_a_rank_that_does_not_poll():
    machine = Machine()
    outcomes = Outcomes(machine.shared)
    outcomes.put(1, outcome(1, STORED)), outcomes.put(2, outcome(2))
    for _ in range(5):
        machine.successor(RANKS, Mock()).pass_on()
    assert machine.ring(4) == [Done(14, STORED)]


def test_a_rank_that_has_missed_a_whole_epoch_cannot_know_its_verdicts():
    machine = Machine()
    Outcomes(machine.shared).put(1, outcome(1, STORED))
    Outcomes(machine.shared).begin(Epoch(78, RANKS, (1, 5, 6)))
    assert set(machine.close(4).values()) == {codes.UNDECIDED}


@pytest.mark.parametrize("writes", range(3))
def test_nor_does_it_take_a_verdict_for_failed_that_the_next_epoch_had_begun_to_clear(writes):
    machine, write, left = Machine(), ring.write_record, iter(range(writes))
    Outcomes(machine.shared).put(1, outcome(1, STORED))

    def write_or_die(*arguments):
        if next(left, None) is None:
            raise KilledError
        return write(*arguments)

    with patch.object(ring, "write_record", write_or_die), pytest.raises(KilledError):
        Outcomes(machine.shared).begin(Epoch(78, RANKS, (1, 5, 6)))
    assert machine.close(4)[1] in (codes.STORED, codes.UNDECIDED)
