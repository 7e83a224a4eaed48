"""By default an executor codes all that shrinks, unless that makes it short of cores."""

import pytest

from kvpact.net.compression import LEAST_BYTES_PER_S, Allowance, compression_mode

CORES, STEP_S = 8, 0.001


class Process:
    def __init__(self):
        self.now_s = self.ran_s = self.waited_s = 0.0
        self.allowance = Allowance(lambda: (self.ran_s, self.waited_s), CORES, 0.0)

    def coded_share(self, seconds, bytes_per_s, running, waiting):
        coded = 0
        for _ in range(steps := round(seconds / STEP_S)):
            self.now_s += STEP_S
            self.ran_s += running * STEP_S
            self.waited_s += waiting * STEP_S
            coded += self.allowance.take(bytes_per_s * STEP_S, self.now_s)
        return coded / steps


def test_with_cores_to_spare_everything_is_coded():
    assert Process().coded_share(5, 10e9, running=4, waiting=0.2) == 1


def test_little_traffic_is_coded_however_short_cores_are():
    assert Process().coded_share(5, LEAST_BYTES_PER_S / 2, running=1, waiting=9) == 1


@pytest.mark.parametrize(("running", "waiting"), [(4, 8), (CORES, 0)])
def test_coding_gives_way_to_a_shortage_of_cores_and_returns_after_it(running, waiting):
    process = Process()
    process.coded_share(2, 10e9, running, waiting)
    assert process.coded_share(5, 10e9, running, waiting) < 0.15
    process.coded_share(2, 10e9, running=4, waiting=0)
    assert process.coded_share(1, 10e9, running=4, waiting=0) == 1


def test_a_wrong_setting_is_refused(monkeypatch):
    monkeypatch.setenv("KVPACT_COMPRESSION", "zstd")
    with pytest.raises(ValueError, match="auto, on or off, not 'zstd'"):
        compression_mode()
