"""Each rank in turn crashes when the store holds every slice of a write but its own.

The rank's scheduler is paused just before an offload, so that its peers write their slices
without it, and is then killed. Both replicas reload that key from then on. A block offloaded just
before each crash must hit, which shows that the replica was whole and that reloads work.

An executor moves nothing before all its ranks have called. So only other machines write slices.
"""

import math

import numpy as np

from kvpact.harness.drills.common import Measure, Result, Setting
from kvpact.harness.history import tables as t
from kvpact.harness.plan import Fault
from kvpact.harness.workloads import Request, Script

STEP_S = 0.1
ROUND_STEPS = 80
CONTROL_STEP = 5
DOOMED_STEP = 15
PAUSE_BEFORE_S = 0.05
KILL_AFTER_S = 0.3
REPORT_LIMIT_S = 1.0
FIRST_CONTROL_KEY = 1000  # the doomed blocks' keys are the ranks' numbers


def rank_crash(setting: Setting) -> list[Measure]:
    ranks = range(setting.ranks)
    schedule = "; ".join(
        f"{_doomed_s(rank) - PAUSE_BEFORE_S:.2f} pause scheduler:0.{rank} for={2 * KILL_AFTER_S};"
        f"{_doomed_s(rank) + KILL_AFTER_S:.2f} kill rank:0.{rank} for=1.5"
        for rank in ranks
    )
    steps = range(ROUND_STEPS * setting.ranks)
    script = Script([_request(s, replica) for s in steps for replica in range(setting.replicas)])
    result = setting.play(script, len(steps) * STEP_S, schedule, slots=256)
    kills = [fault for fault in result.history.faults if fault.action == "kill"]
    return [*(m for kill in kills for m in _measures(result, kill)), result.violations()]


def _doomed_s(rank: int) -> float:
    return (rank * ROUND_STEPS + DOOMED_STEP) * STEP_S


def _request(step: int, replica: int) -> Request:
    rank, within = divmod(step, ROUND_STEPS)
    offloads = {CONTROL_STEP: [FIRST_CONTROL_KEY + rank], DOOMED_STEP: [rank]}
    reload = [*range(rank + 1), FIRST_CONTROL_KEY + rank] if within > DOOMED_STEP else []
    return Request(0, step * STEP_S, reload, offloads.get(within, []) if replica == 0 else [])


def _measures(result: Result, kill: Fault) -> list[Measure]:
    outcomes, ranks, rank = result.outcomes, result.history.plan.ranks, kill.rank
    blocks, kinds = outcomes.blocks, outcomes.of_blocks("kind")
    (doomed,) = np.flatnonzero((kinds == t.OFFLOAD) & (blocks["key"] == rank))
    reported_s = outcomes.of_blocks("last_report_us")[doomed] / 1e6 - kill.at_s
    verdict = t.VERDICTS[blocks["verdict"][doomed]]
    reloads, hit = kinds == t.RELOAD, blocks["verdict"] == t.HIT
    tries = reloads & (blocks["key"] == rank)
    hits = np.count_nonzero(tries & hit)
    controls = np.count_nonzero(reloads & hit & (blocks["key"] == FIRST_CONTROL_KEY + rank))
    written, freed_s = _slices_and_freeing(result, kill)
    elsewhere = ranks - len(result.history.plan.machine_ranks(0, rank))
    who = f"rank {rank}{' (leader)' if rank == 0 else ''}"
    return [
        Measure(f"{who}: slices written", f"{written}", f"{elsewhere}", written == elsewhere),
        Measure(
            "  survivors report",
            f"{verdict} after {reported_s * 1000:.0f} ms",
            "failed within 1 s",
            verdict == "failed" and reported_s < REPORT_LIMIT_S,
        ),
        Measure(
            "  hits of that write",
            f"{hits} in {np.count_nonzero(tries)} reloads ({controls} of the control)",
            "0",
            bool(hits == 0 < controls),
        ),
        Measure("  its space is freed", f"after {freed_s:.1f} s", "at all", freed_s < math.inf),
    ]


def _slices_and_freeing(result: Result, kill: Fault) -> tuple[int, float]:
    """The slices that the store took between the pause and the kill, and when none was staged."""
    written, freed_s = 0, 0.0
    for node in range(result.history.plan.store_nodes):
        rows = result.node(node)
        at_s = rows["at_us"] / 1e6
        before = rows[at_s < _doomed_s(kill.rank) - PAUSE_BEFORE_S]
        written += int(rows[at_s < kill.at_s]["slices_in"][-1] - before["slices_in"][-1])
        clear_s = at_s[(at_s > kill.at_s) & (rows["staged_bytes"] == 0)]
        freed_s = max(freed_s, clear_s.min(initial=math.inf) - kill.at_s)
    return written, freed_s
