"""A node with little room to spare flaps seven times, and then heals.

Its link carries a little more than its usual load, and no more. The naive run is the same, but
its schedulers offload every failed block again until it is stored.
"""

import itertools
import math

import numpy as np

from kvpact.harness.checks.recovery import LOAD_LIMIT, LOAD_WINDOW_S
from kvpact.harness.drills.common import Measure, Result, Setting
from kvpact.harness.history import tables as t
from kvpact.harness.workloads import Chat
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

HEADROOM = 1.5
WARM_S = 2.0
FIRST_FLAP_S = 10.0
DOWN_S = 2.0
UP_S = (1.0, 2.0, 3.0, 5.0, 2.0, 1.0)  # between flaps: before, during and after a ramp
AFTER_S = 15.0
BACK_LIMIT_S = 5.0
# Offloads only: they are what a naive client retries, and misses would hide a rise in load.
# Plain keys, since placed ones would go to the other nodes.
WORKLOAD = Chat(1, PEAK_BLOCKS_PER_S * 60 / 85, reload_share=0, steady=True, fixed_load=True)


def flapping(setting: Setting) -> list[Measure]:
    result = _play(setting, naive_retries=False)
    peak, waking, back_s = _peak_load(result), _waking_load(result), _back_s(result)
    return [
        _baseline(result),
        Measure(
            "node's highest load over 1 s", f"{peak:.2f} x usual", "<= 1.1", peak <= LOAD_LIMIT
        ),
        Measure(
            "  in its first 1 s awake, with what its sockets held",
            f"{waking:.2f} x usual",
            "<= 1.1",
            waking <= LOAD_LIMIT,
        ),
        Measure(
            f"all {setting.replicas} replicas store every block again",
            f"{back_s:.2f} s after it heals",
            f"within {BACK_LIMIT_S:.0f} s",
            back_s <= BACK_LIMIT_S,
        ),
        result.violations(),
    ]


def naive(setting: Setting) -> list[Measure]:
    result = _play(setting, naive_retries=True)
    peak = _peak_load(result, until_s=result.history.plan.seconds)  # the link's cap ends there
    measured = f"{peak:.2f} x usual (its link carries {HEADROOM})"
    return [
        _baseline(result),
        Measure("node's highest load over 1 s", measured, "> 1.1: a storm", peak > LOAD_LIMIT),
        Measure("last failed offload", f"{_back_s(result):.2f} s after it heals", "none set", True),
    ]


def _play(setting: Setting, naive_retries: bool) -> Result:
    slices_per_s = WORKLOAD.blocks_per_s * setting.replicas * setting.ranks / setting.store_nodes
    link_bytes_per_s = round(HEADROOM * slices_per_s * setting.slice_bytes)
    flaps_s = list(itertools.accumulate((DOWN_S + up_s for up_s in UP_S), initial=FIRST_FLAP_S))
    lines = [f"0 slow node:0 delay=0 rate={link_bytes_per_s}"]
    lines += [f"{at_s} pause node:0 for={DOWN_S}" for at_s in flaps_s]
    seconds = flaps_s[-1] + DOWN_S + AFTER_S
    return setting.play(WORKLOAD, seconds, ";".join(lines), naive_retries=naive_retries)


def _baseline(result: Result) -> Measure:
    """If the machine cannot carry the load without faults, the other measures say little."""
    early = result.outcomes.of_blocks("due_us") < (FIRST_FLAP_S - 1) * 1e6
    share = float((result.outcomes.blocks["verdict"][early] == t.STORED).mean())
    return Measure("stored before the first flap", f"{share:.1%}", ">= 99%", share >= 0.99)


def _peak_load(result: Result, until_s: float = math.inf) -> float:
    """Over every window between two of the node's samples, against the time before the flaps."""
    rows = result.node(0)
    rows = rows[rows["at_us"] < until_s * 1e6]
    at_s, slices = rows["at_us"] / 1e6, rows["slices_in"]
    ends = np.searchsorted(at_s, at_s + LOAD_WINDOW_S)
    begins = np.flatnonzero((ends < len(rows)) & (at_s >= FIRST_FLAP_S - LOAD_WINDOW_S))
    ends = ends[begins]
    rates = (slices[ends] - slices[begins]) / (at_s[ends] - at_s[begins])
    return float(rates.max()) / result.slices_per_s(0, WARM_S, FIRST_FLAP_S)


def _waking_load(result: Result) -> float:
    """The highest after any pause. A paused node gives no sample, so `_peak_load` misses this."""
    rows, usual = result.node(0), result.slices_per_s(0, WARM_S, FIRST_FLAP_S)
    at_s, loads = rows["at_us"] / 1e6, []
    for pause in (fault for fault in result.history.faults if fault.action == "pause"):
        last = np.flatnonzero(at_s <= pause.at_s)[-1]
        before = rows["slices_in"][last] + usual * (pause.at_s - at_s[last])
        after = np.interp(pause.until_s + LOAD_WINDOW_S, at_s, rows["slices_in"])
        loads.append(float(after - before) / LOAD_WINDOW_S / usual)
    return max(0.0, *loads)


def _back_s(result: Result) -> float:
    healed_s = max(fault.until_s for fault in result.history.faults if fault.action == "pause")
    failed = result.outcomes.blocks["verdict"] == t.FAILED
    last_us = result.outcomes.of_blocks("due_us", failed).max(initial=0)
    return max(0.0, float(last_us) / 1e6 - healed_s)
