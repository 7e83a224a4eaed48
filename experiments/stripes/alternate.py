"""Lets settings take turns in one run of the benchmark, so that a drifting machine favours none.

With switches.patch applied and the package built again:

    python experiments/stripes/alternate.py 40 '--depth 3' '' 'send_kib=512 turn_mib=32'

It prints each setting's GB/s on the loopback interface, with the standard error.
"""

import json
import mmap
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

USUAL = {  # in the order of the patch's indexes
    "send_kib": 128,
    "receive_kib": 128,
    "wake_kib": 1024,
    "unsent_kib": 0,
    "turn_mib": 0,
    "stripe_mib": 16,
    "stripes": 8,
    "block_mib": 2,
    "watch_mib": 1,
    "worker_kib": 2048,
    "worker_slice_kib": 32,
    "window_kib": 0,
    "follow_core": 0,  # a receiving thread moves to the core on which its packets arrive
}
SETTLE_S, MEASURE_S, WARM_UP_BYTES = 0.15, 0.35, 10e9


def moved() -> tuple[int, float]:
    [line] = [line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line]
    return int(line.split(":")[1].split()[0]), time.monotonic()


def main(seconds: str, options: str, *settings: str) -> None:
    with Path("/dev/shm/kvpact-switches").open("w+b") as file:
        file.truncate(mmap.PAGESIZE)
        switches = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def use(setting: str) -> None:
        for at, value in enumerate((USUAL | dict(x.split("=") for x in setting.split())).values()):
            switches[at] = int(value)

    use("")
    command = f"{sys.executable} -m benchmarks.compare run kvpact {options} --seconds {seconds}"
    warm_bytes, rates = moved()[0] + WARM_UP_BYTES, {setting: [] for setting in settings}
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE) as run:
        while moved()[0] < warm_bytes and run.poll() is None:
            time.sleep(0.1)
        last_s = time.monotonic() + float(seconds) - (SETTLE_S + MEASURE_S) * len(settings) - 1
        while time.monotonic() < last_s and run.poll() is None:
            for setting in random.sample(settings, len(settings)):
                use(setting)
                time.sleep(SETTLE_S)
                before_bytes, before_s = moved()
                time.sleep(MEASURE_S)
                after_bytes, after_s = moved()
                rates[setting].append((after_bytes - before_bytes) / (after_s - before_s) / 1e9)
        report = json.loads(run.communicate()[0])
    print(options, {k: v for k, v in report.items() if k.endswith(("_cores", "_gb", "d_p99_ms"))})
    for setting, each in rates.items():
        error = statistics.stdev(each) / len(each) ** 0.5
        print(f"{statistics.mean(each):6.2f} +-{error:.2f} {setting}")


if __name__ == "__main__":
    main(*sys.argv[1:])
