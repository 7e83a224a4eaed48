"""The last lines of .ci/run: what failed and why, and how many tests passed.

`summary.py LOGS SECONDS LIMIT_SECONDS STAGE...` reads each stage's log and status in LOGS.
It needs nothing but the standard library, since the install may be what failed.
"""

import os
import re
import shutil
import sys
from pathlib import Path

TAIL_LINES = 12  # shared by the stages that failed without a failing test
WIDTH = 300
TOTALS = re.compile(r"^\d+ [a-z]+.* in [\d.]+s.*$", re.M)  # pytest's last line
FAILURE = re.compile(r"^FAILING on \d+ cores: (.+)\nBECAUSE (.*)$", re.M)
UNCOLLECTED = re.compile(r"^ERROR (\S+\.py)(?: - (.*))?$", re.M)


class Stage:
    def __init__(self, logs, name):
        log, status = logs / f"{name}.log", logs / f"{name}.status"
        self.name, self.began = name, log.exists()
        self.log = log.read_text(errors="replace") if self.began else ""
        self.status = status.read_text().strip() if status.exists() else ""
        self.is_ok = self.status == "0"
        self.failures = dict(FAILURE.findall(self.log) + UNCOLLECTED.findall(self.log))
        self.stalled = re.findall(r"^STALLED (.+)$", self.log, re.M)

    def counts(self):
        """Passed and failed. A stage that passes or fails without a test counts as one."""
        totals = "".join(TOTALS.findall(self.log)[-1:])
        passed = sum(map(int, re.findall(r"(\d+) passed", totals)))
        return (max(passed, 1), 0) if self.is_ok else (passed, max(len(self.failures), 1))

    def last_lines(self, count):
        """Without what an engine prints as it exits, after pytest's last line."""
        end = max((totals.end() for totals in TOTALS.finditer(self.log)), default=None)
        return [line for line in self.log[:end].splitlines() if line.strip()][-count:]


def causes(broken):
    testless = [stage for stage in broken if not stage.failures]
    for stage in testless:
        how = f"ended with status {stage.status}" if stage.status else "was stopped"
        yield f"FAILED {stage.name} {how}. Its last lines:"
        for line in stage.last_lines(max(TAIL_LINES // len(testless), 3)):
            yield f"  {stage.name}: {line}"
    for stage in broken:
        for test, error in stage.failures.items():
            yield f"FAILED {stage.name}: {test}: {error}"


def stolen_s(stat):
    return int(Path(stat).read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def main():
    folder, seconds, limit_s, *names = sys.argv[1:]
    logs = Path(folder)
    stages = [Stage(logs, name) for name in names]
    broken = [stage for stage in stages if stage.began and not stage.is_ok]
    for stage in broken:
        print(f"=== {stage.name}\n{stage.log}")
    if broken and (logs / "times").exists():
        print((logs / "times").read_text(), end="")
    stalled = [f"SKIPPED {stage.name}: {test}" for stage in stages for test in stage.stalled]
    for line in (*stalled, *causes(broken)):
        print(line[:WIDTH])
    if any("No space left on device" in stage.log for stage in broken):
        print("The disk may be too full: a stage that failed says 'No space left on device'.")
    if int(seconds) >= int(limit_s):
        print(f"The run stopped itself at its limit of {limit_s} s.")
    if left_out := [stage.name for stage in stages if not stage.began]:
        print("stages that did not run, and count as failed:", *left_out)
    print(
        f"{seconds} s in all; the host stole {stolen_s('/proc/stat') - stolen_s(logs / 'stat'):.0f}"
        f" core-seconds; {shutil.disk_usage(logs).free >> 30} GB of disk are free;"
        f" {len(stalled)} tests were skipped for a stall"
    )
    print("stages that failed:", " ".join(stage.name for stage in broken) or "none")
    passed, failed = map(sum, zip(*(stage.counts() for stage in stages), strict=True))
    print(f"{passed} passed, {failed} failed")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
