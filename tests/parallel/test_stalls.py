"""A stall excuses the failure of the call that it touched, and nothing else."""

import signal
import subprocess
import time
from types import SimpleNamespace

import psutil
import pytest
from cluster import eventually

from parallel.stalls import STALL_S, Call, Stalls


def stand_still(stalls):
    """As when the host takes one core away."""
    probe = psutil.Process(stalls.probes[-1].pid)
    probe.send_signal(signal.SIGSTOP)
    eventually(lambda: probe.status() == psutil.STATUS_STOPPED)
    time.sleep(1)
    probe.send_signal(signal.SIGCONT)


def test_a_call_that_fails_during_a_stall_is_skipped_with_the_figure(stalls):
    def offload():
        stand_still(stalls)
        return SimpleNamespace(ok=[True, False])

    with pytest.raises(pytest.skip.Exception, match=r"^stalled: .* for \d+\.\d\d s"):
        stalls.ok(offload)


def test_a_stall_excuses_no_exception_and_skips_no_success(stalls):
    with pytest.raises(AssertionError, match="the ranks differ"), stalls.watch():
        stand_still(stalls)
        raise AssertionError("the ranks differ")
    with stalls.watch() as call:
        stand_still(stalls)
    assert call.seconds >= 1
    try:
        call.expect(True)
    except pytest.skip.Exception:
        pytest.fail("a call that succeeded was skipped")


@pytest.mark.parametrize(
    ("seen", "outcome"),
    [
        ([], AssertionError),
        ([(8, 9.9), (12.1, 14)], AssertionError),  # before it and after it
        ([(10, 10.6), (10.7, 11.3), (11.4, 12)], AssertionError),  # short ones do not add up
        ([(10.5, 10.51 + STALL_S)], pytest.skip.Exception),
        ([(9, 10.1)], pytest.skip.Exception),
        ([(11.9, 13)], pytest.skip.Exception),
    ],
)
def test_only_a_long_stall_during_the_call_counts(stalls, monkeypatch, seen, outcome):
    monkeypatch.setattr(stalls, "_seen", lambda: seen)
    call = Call(stalls, 10)
    call.ended_s = 12
    with pytest.raises((AssertionError, pytest.skip.Exception)) as raised:
        call.expect(False)
    assert raised.type is outcome


def test_every_core_has_a_probe_which_ends_with_the_test():
    with Stalls() as stalls:
        cores = [psutil.Process(probe.pid).cpu_affinity() for probe in stalls.probes]
        other = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=stalls.probes[0].stdin)
    other.communicate()
    assert sorted(cores) == [[core] for core in sorted(psutil.Process().cpu_affinity())]
    assert all(probe.returncode is not None for probe in stalls.probes)
