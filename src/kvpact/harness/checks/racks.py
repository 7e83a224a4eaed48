"""What racks add to promise 6: a run stays in one rack, and new chains go round a lost one.

Both hold for nearly all runs, and not for each. A lane goes to its other home if that is far
quicker, and a map splits a few groups between small racks. So these rules judge shares.
"""

from collections.abc import Iterator

import numpy as np

from kvpact.harness.checks import capacity
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.footprints import Footprints, overlaps
from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array
from kvpact.harness.plan import Fault

DETOUR_S = 2.0  # after a rack is lost, until new chains avoid it
MOST_CROSSINGS = 1 / 3  # of the steps from one piece to the next. Without racks, half or more cross
MOST_FAILURES = 0.02  # of the offloads
FEWEST_CASES = 100  # of which a share is judged


def check(history: History, reach: Footprints, findings: Findings) -> None:
    plan, operations = history.plan, reach.outcomes.operations
    if plan.racks < 2 or not plan.placed_keys or plan.deadline_s or not capacity.is_known(history):
        return
    offloads = (operations["kind"] == t.OFFLOAD) & ~capacity.overloaded(history, reach)
    nodes = reach.outcomes.blocks["node"]
    racks = np.array([*map(plan.rack_of, range(plan.store_nodes)), t.NO_NODE])[nodes]

    def untouched_by(faults: list[Fault]) -> Array:
        spans = [(f.at_s, f.until_s + RECOVERY_LIMIT_S) for f in faults if not f.only_concerns_map]
        calm: Array = ~overlaps(spans, operations["due_us"], operations["last_report_us"])
        return calm

    _check_runs(reach, racks, offloads & untouched_by(history.faults), findings)
    for rack, faults in lost_racks(history):
        cases = offloads & untouched_by([f for f in history.faults if f not in faults])
        cases &= operations["due_us"] > (max(f.at_s for f in faults) + DETOUR_S) * 1e6
        cases &= operations["last_report_us"] < min(f.until_s for f in faults) * 1e6
        failed = (reach.outcomes.blocks["verdict"] == t.FAILED) & (racks == rack)
        count, total = (cases & (reach.outcomes.count(failed) > 0)).sum(), cases.sum()
        if total >= FEWEST_CASES:
            example = f"{count:,} of {total:,} offloads went to rack {rack}"
            findings.judge_one("rack_needed", count > MOST_FAILURES * total, example)


def lost_racks(history: History) -> Iterator[tuple[int, list[Fault]]]:
    """Each time that all nodes of a rack were dead or paused, with a fault for each node."""
    plan = history.plan
    stops = [f for f in history.faults if f.target == "node" and f.action in ("kill", "pause")]
    for last in stops:
        mates = plan.nodes_in(rack := plan.rack_of(last.index))
        down = {f.index: f for f in stops if f.index in mates and f.at_s <= last.at_s < f.until_s}
        if len(down) == len(mates) and last is max(down.values(), key=lambda fault: fault.at_s):
            yield rack, list(down.values())


def _check_runs(reach: Footprints, racks: Array, offloads: Array, findings: Findings) -> None:
    """`racks` has that of each block."""
    operation, place = reach.outcomes.blocks["operation"], reach.outcomes.blocks["place"]
    known = offloads[operation] & (racks != t.NO_NODE)
    steps = known[1:] & known[:-1] & (operation[1:] == operation[:-1]) & (place[1:] != place[:-1])
    count, total = (steps & (racks[1:] != racks[:-1])).sum(), steps.sum()
    if total >= FEWEST_CASES:
        example = f"{count:,} of {total:,} pieces are in another rack than the one before"
        findings.judge_one("scattered", count > MOST_CROSSINGS * total, example)
