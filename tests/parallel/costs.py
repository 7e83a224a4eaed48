"""How long each test takes, and how many cores it gets.

Every run leaves its measurements in build/durations/. As a program, this turns them into
durations.txt. A stale table costs time, and nothing else: no test is ever left out.
"""

import json
from collections import defaultdict
from fnmatch import fnmatch
from pathlib import Path
from statistics import mean
from typing import NamedTuple

ROOT = Path(__file__).parents[2]
TABLE = Path(__file__).with_name("durations.txt")
MEASUREMENTS = ROOT / "build/durations"
LISTED_S = 3  # shorter tests share their file's line
BATCH_S = 3  # a batch pays once for a fork and for its file's fixtures
BUSY_SHARE = 0.5  # a test whose other processes use this much of a core gets a second one
AHEAD_S = 1000  # longer than any test

# The cores of tests that run many busy processes. The first pattern that matches an id counts.
WIDE = {
    "tests/engines/test_adapters.py::*": 1,  # its processes run in turn
    "tests/engines/test_vllm_generation.py::TestEightRanks*": 8,
    "tests/engines/test_vllm_generation.py::*key_value_head*": 4,
    "tests/engines/test_vllm_generation.py::*pipeline*": 4,
    "tests/engines/test_vllm_generation.py::TestWeightUpdates*": 4,
    "tests/engines/test_vllm_generation.py::*": 2,
    "tests/engines/test_vllm_split_generation.py::*": 3,
    "tests/engines/test_*_endpoints*.py::*": 2,
    "tests/known_bugs/test_under_load.py::*": 2,  # these may fail, and would disturb those below
}
# These tests judge load or time, and the plugin gives them the mark `cores(N)`. All with that mark
# run ahead of the others, since a virtual machine that is fully busy loses time to its host.
JUDGING = {
    "tests/harness/test_commands.py::*": 4,
    "tests/harness/test_drills.py::*": 4,
    "tests/harness/test_links.py::*": 4,
    "tests/membership/test_commands.py::*schedule*": 4,
    "tests/valkey/test_bench.py::*": 4,
    "tests/test_main_job.py::*": 4,
    "tests/benchmarks/*": 2,
    "tests/client/test_submit_time.py::*": 2,
}


class Cost(NamedTuple):
    seconds: float
    cores: int
    judges: bool = False

    @property
    def priority(self):
        return self.seconds + AHEAD_S * self.judges


class Batch(NamedTuple):
    """Tests of one file that one process runs in turn."""

    items: list
    cost: Cost


def read_table():
    lines = (line.split(maxsplit=2) for line in TABLE.read_text().splitlines())
    return {name: Cost(float(seconds), int(cores)) for seconds, cores, name in lines}


def _names(test_id):
    """Those of its function, whatever the parameters, and of its file."""
    return test_id.partition("[")[0], test_id.partition("::")[0]


def cost_of(item, table):
    function, file = _names(item.nodeid)
    if function in table:
        cost = table[function]
    elif item.get_closest_marker("slow"):  # new, so it starts early and has room
        cost = Cost(30, 1 if "simulat" in file else 2)
    else:
        cost = table.get(file, Cost(1, 1))
    if marker := item.get_closest_marker("cores"):
        return Cost(cost.seconds, *marker.args, judges=True)
    for pattern, cores in WIDE.items():
        if fnmatch(item.nodeid, pattern):
            return Cost(cost.seconds, cores)
    return cost


def batches_of(items, table):
    """Longest first. Tests of one `xdist_group` share a fixture, and so stay together."""
    batches, filling = [], {}
    for item in items:
        cost, group = cost_of(item, table), item.get_closest_marker("xdist_group")
        key = group.args if group else (item.path, cost.cores, cost.judges)
        at = filling.get(key)
        if at is None or (not group and batches[at].cost.seconds + cost.seconds > BATCH_S):
            filling[key] = len(batches)
            batches.append(Batch([item], cost))
        else:
            earlier, (seconds, cores, judges) = batches[at]
            total = Cost(seconds + cost.seconds, max(cores, cost.cores), judges or cost.judges)
            batches[at] = Batch([*earlier, item], total)
    return sorted(batches, key=lambda batch: -batch.cost.priority)


def table_of(measurements):
    """Each is a test's id, whether it is marked slow, its seconds, and its children's CPU time."""
    functions, rest, table = defaultdict(list), defaultdict(list), {}
    for test_id, *figures in measurements:
        functions[_names(test_id)].append(figures)
    for (function, file), runs in functions.items():
        slow, seconds, children_s = zip(*runs, strict=True)
        if max(seconds) >= LISTED_S or any(slow):
            busy = max(seconds) >= 2 * LISTED_S and sum(children_s) > BUSY_SHARE * sum(seconds)
            table[function] = Cost(max(seconds), 2 if busy else 1)
        else:
            rest[file] += seconds
    return table | {file: Cost(mean(seconds), 1) for file, seconds in rest.items()}


def main():
    """Keeps the lines of files that still exist and were not measured."""
    runs = [json.loads(path.read_text()) for path in MEASUREMENTS.glob("*.json")]
    new = table_of(measurement for run in runs for measurement in run)
    measured = {_names(name)[1] for name in new}
    table = {name: cost for name, cost in read_table().items() if _names(name)[1] not in measured}
    TABLE.write_text(
        "".join(
            f"{round(cost.seconds) if cost.seconds >= LISTED_S else round(cost.seconds, 2)} "
            f"{cost.cores} {name}\n"
            for name, cost in sorted((table | new).items())
            if (ROOT / _names(name)[1]).exists()
        )
    )


if __name__ == "__main__":
    main()
