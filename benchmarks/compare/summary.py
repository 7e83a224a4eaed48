"""Turns the ranks' reports into the figures of one run."""

import dataclasses
import math
import operator
from collections import Counter
from functools import reduce
from typing import NamedTuple

from .config import Config
from .rank import Outcome, Report
from .schedule import OFFLOAD, RELOAD

SUBMIT_BOUND_S = 0.001
# A reload that is slower than this loses to recomputing its blocks.
RELOAD_BOUND_BASE_S = 0.05
RELOAD_BOUND_BYTES_PER_S = 6e9


class Usage(NamedTuple):
    """Running totals, in seconds."""

    clock: float
    ranks: float
    executors: float  # whatever the ranks started
    stores: float
    idle: float  # of the run's cores


def summarise(config: Config, reports: list[Report], before: Usage, after: Usage) -> dict:
    used = Usage(*map(operator.sub, after, before))

    def measured(at_s: float) -> bool:
        return before.clock <= at_s < after.clock

    counts, waits_s = tally(_operations(config, reports), measured)
    blocks = counts[OFFLOAD] + counts[RELOAD]
    gigabytes = blocks * config.block_bytes / 1e9
    cpu_s = used.ranks + used.executors + used.stores
    loaded_s = config.settle_seconds + config.seconds
    driver_s = sum(report.driver_cpu_s for report in reports) * used.clock / loaded_s
    submits = [submit for report in reports for submit in report.submits if measured(submit[0])]
    reload_bytes = config.reload_blocks * config.block_bytes
    bound_s = RELOAD_BOUND_BASE_S + reload_bytes / RELOAD_BOUND_BYTES_PER_S
    in_time, _ = tally(ended_within(bound_s, _operations(config, reports)), measured)
    cores = len({*config.cores, *config.store_cores})
    figures = {
        "blocks_per_s": blocks / used.clock,
        "stored_per_s": counts[OFFLOAD] / used.clock,
        "hit_per_s": counts[RELOAD] / used.clock,
        "hit_ratio": _ratio(counts[RELOAD], counts["asked"]),
        "hit_on_time_ratio": _ratio(in_time[RELOAD], counts["asked"]),
        "gb_per_s": gigabytes / used.clock,
        "cpu_s_per_gb": _ratio(cpu_s, gigabytes),
        "driver_cpu_share": _ratio(driver_s, cpu_s),
        "rank_cores": used.ranks / used.clock,
        "executor_cores": used.executors / used.clock,
        "store_cores": used.stores / used.clock,
        "idle_cores": used.idle / used.clock,
        "other_cores": cores - (cpu_s + used.idle) / used.clock,
        "reloads": len(waits_s),
        "reload_p50_ms": percentile_ms(waits_s, 0.5),
        "reload_p99_ms": percentile_ms(waits_s, 0.99),
        "reload_bound_ms": 1e3 * bound_s,
        **(_submit_figures(submits) if config.system == "kvpact" else {}),
        "refusals": sum(measured(at_s) for report in reports for at_s in report.refused_s),
        "shed": sum(
            measured(at_s) for report in reports[:: config.ranks] for at_s in report.shed_s
        ),
        "split_blocks": counts["split"],
        "wrong": sum(report.wrong for report in reports),
        "compared_in_full": sum(report.compared for report in reports),
    }
    rounded = {name: value and round(value, 3) for name, value in figures.items()}
    return {"system": config.system, **rounded, "config": dataclasses.asdict(config)}


def _operations(config: Config, reports: list[Report]):
    for first in range(0, len(reports), config.ranks):
        replica = reports[first : first + config.ranks]
        for index in replica[0].outcomes:
            yield [report.outcomes[index] for report in replica]


def _wait_s(outcomes: list[Outcome]) -> float:
    return max(outcome.end_s - outcome.start_s for outcome in outcomes)


def ended_within(bound_s: float, operations):
    return (outcomes for outcomes in operations if _wait_s(outcomes) <= bound_s)


def tally(operations, measured) -> tuple[Counter, list[float]]:
    """Counts the blocks that succeeded on every rank, and gives the waits for reloads.

    Ranks that need not agree drift apart, so each is credited with its share of an operation when
    it finishes, and a reload's wait is the longest that any rank had for it.
    """
    counts, waits_s = Counter(), []
    for outcomes in operations:
        first: Outcome = outcomes[0]
        masks = [int.from_bytes(outcome.ok) for outcome in outcomes]
        everywhere = reduce(operator.and_, masks).bit_count()
        share = sum(measured(outcome.end_s) for outcome in outcomes) / len(outcomes)
        counts[first.kind] += share * everywhere
        counts["split"] += reduce(operator.or_, masks).bit_count() - everywhere
        if first.kind == RELOAD:
            counts["asked"] += share * len(first.ok)
            if everywhere and measured(first.start_s):  # a quick miss is no quick reload
                waits_s.append(_wait_s(outcomes))
    return counts, waits_s


def _submit_figures(submits: list[tuple[float, float, float]]) -> dict:
    """Ranks share their cores here, so a submit's wall time includes waiting for one."""
    wall_s = [wall for _, wall, _ in submits]
    return {
        "submits": len(submits),
        "submit_p99_ms": percentile_ms(wall_s, 0.99),
        "submit_max_ms": percentile_ms(wall_s, 1),
        "submit_max_cpu_ms": percentile_ms([cpu for _, _, cpu in submits], 1),
        "submits_over_1ms": sum(wall > SUBMIT_BOUND_S for wall in wall_s),
    }


def percentile_ms(values_s: list[float], share: float) -> float | None:
    return 1e3 * sorted(values_s)[math.ceil(share * len(values_s)) - 1] if values_s else None


def _ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None
