"""What the kernel says of this process's use of cores."""

import time

from kvpact.net import cores
from kvpact.net.loop import Loop


def test_work_counts_for_its_thread_and_for_the_process():
    before, until_s = (cores.loop_use(), cores.process_use()), time.thread_time() + 0.1
    while time.thread_time() < until_s:
        pass
    for was, now in zip(before, (cores.loop_use(), cores.process_use()), strict=True):
        assert now.ran - was.ran > 0.08 and now.waited >= was.waited


def test_use_is_told_for_each_second_however_late_the_loop_looks():
    loop, told = Loop(), []
    cores.watch(loop, lambda: cores.CoreUse(time.monotonic() / 4, time.monotonic()), told.append)
    time.sleep(0.6)
    while not told:
        loop.run_once(0.1)
    loop.close()
    assert round(told[0].waited) == round(4 * told[0].ran) == 1
