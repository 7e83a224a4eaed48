"""A sick drive costs only its own calls. The clock is the test's, and a hang is an event."""

import errno
import random
import threading
from queue import SimpleQueue

import pytest
from disk.devices import FakeDevice, Mounted, block

from kvpact.node.disk.worker import (
    MOST_FAILURES,
    MOST_WAITING,
    PATIENCE_S,
    READS_A_WRITE,
    REST_S,
    Worker,
)

NEVER_S = 60  # only a failing test waits for so long


class Rig:
    def __init__(self):
        self.now, self.posted, self.outcomes = 0.0, SimpleQueue(), []
        self.done, self.release = self.outcomes.append, threading.Event()
        self.worker = Worker("the drive", self.posted.put, lambda: self.now)

    def take(self, count):
        for _ in range(count):
            self.posted.get(timeout=NEVER_S)()
        taken = self.outcomes[:]
        self.outcomes.clear()
        return taken

    def hang(self):
        begun = threading.Event()
        assert self.worker.write(lambda: begun.set() or self.release.wait(NEVER_S), self.done)
        assert begun.wait(NEVER_S)


@pytest.fixture
def make_rig():
    rigs, before = [], set(threading.enumerate())
    yield lambda: rigs.append(Rig()) or rigs[-1]
    for rig in rigs:
        rig.release.set()
        if not rig.worker._last:
            rig.worker.close(list, rig.done)
    for thread in set(threading.enumerate()) - before:
        if thread.name == "drive the drive":
            thread.join(NEVER_S)
            assert not thread.is_alive()


def fail():
    raise OSError(errno.ENOSPC, "full")


def test_a_drive_works_through_it_on_another_thread(make_rig):
    rig, device, threads = make_rig(), FakeDevice(), set()
    device.before = lambda *_: threads.add(threading.current_thread())
    rig.worker.write(lambda: Mounted(device, 1 << 20), rig.done)
    (mounted,) = rig.take(1)
    rig.worker.write(lambda: mounted.append(block(1, 100)), rig.done)
    rig.worker.write(mounted.drive.commit, rig.done)
    assert rig.take(2) == [True, None]
    rig.worker.read(lambda: mounted.has(block(1, 100)), rig.done)
    assert rig.take(1) == [True]
    assert len(threads - {threading.current_thread()}) == len(threads) == 1


def test_a_hung_drive_takes_a_bounded_number_of_calls_and_gives_them_back(make_rig):
    rig, other, ran = make_rig(), make_rig(), []
    rig.hang()
    for submit in (rig.worker.write, rig.worker.read):
        accepted = [submit(lambda: ran.append(1), rig.done) for _ in range(MOST_WAITING + 1)]
        assert accepted == [True] * MOST_WAITING + [False]
    rig.worker.expire()
    assert rig.posted.empty()
    rig.now = other.now = PATIENCE_S
    rig.worker.expire()
    assert {type(each) for each in rig.take(2 * MOST_WAITING)} == {TimeoutError}
    assert rig.posted.empty()  # the call that hangs still has its buffers
    assert not rig.worker.is_readable
    assert not rig.worker.write(list, rig.done)
    assert other.worker.read(lambda: "well", other.done)
    assert other.take(1) == ["well"]
    rig.release.set()
    assert rig.take(1) == [True]
    assert rig.worker.is_readable
    assert not ran


def test_reads_go_first_but_do_not_starve_writes(make_rig):
    rig = make_rig()
    rig.hang()
    for _ in range(2):
        rig.worker.write(lambda: "w", rig.done)
    for _ in range(READS_A_WRITE + 1):
        rig.worker.read(lambda: "r", rig.done)
    rig.release.set()
    assert "".join(rig.take(READS_A_WRITE + 4)[1:]) == "r" * READS_A_WRITE + "wrw"


@pytest.mark.parametrize(("failing", "other"), [("write", "read"), ("read", "write")])
def test_a_kind_of_call_that_keeps_failing_rests_and_is_tried_again(make_rig, failing, other):
    rig = make_rig()
    submit = getattr(rig.worker, failing)
    for tries in (MOST_FAILURES, 1):
        for _ in range(tries):
            assert submit(fail, rig.done)
            assert rig.take(1)[0].errno == errno.ENOSPC
        assert not submit(list, rig.done)
        assert rig.worker.is_readable == (failing == "write")
        assert getattr(rig.worker, other)(list, rig.done)
        assert rig.take(1) == [[]]
        rig.now += REST_S
    for call in (list, fail, list):
        assert submit(call, rig.done)
        rig.take(1)


def test_a_bug_is_logged_and_does_not_end_the_thread(make_rig, caplog):
    rig = make_rig()
    rig.worker.read(lambda: 1 / 0, rig.done)
    rig.worker.read(list, rig.done)
    assert list(map(type, rig.take(2))) == [ZeroDivisionError, list]
    assert "has a bug" in caplog.text


def test_closing_does_not_wait_for_a_hung_call(make_rig):
    rig = make_rig()
    rig.hang()
    rig.worker.read(list, rig.done)
    rig.worker.close(lambda: "closed", rig.done)
    assert isinstance(rig.take(1)[0], TimeoutError)
    assert not rig.worker.read(list, rig.done)
    rig.release.set()
    assert rig.take(2) == [True, "closed"]


@pytest.mark.parametrize("seed", range(5))
def test_each_accepted_call_has_one_outcome_and_one_that_expired_never_ran(make_rig, seed):
    rng, rig, accepted, ran = random.Random(seed), make_rig(), [], []
    for number in range(1000):
        submit = rng.choice([rig.worker.read, rig.worker.write])
        if submit(lambda n=number: ran.append(n), lambda got, n=number: rig.done((n, got))):
            accepted.append(number)
        if rng.random() < 0.05:
            rig.now += PATIENCE_S * rng.random()
            rig.worker.expire()
    outcomes = rig.take(len(accepted))
    assert sorted(number for number, _ in outcomes) == accepted
    assert [number for number, got in outcomes if got is None] == ran
