"""More load than a link or some cores can carry.

Three in ten requests want a chain that was stored at the start, and the others bring a new one.
"""

import itertools
from typing import Any

import numpy as np

from kvpact.harness.cluster.network import Link, enter_private_network
from kvpact.harness.drills.common import MAIN_JOB, Measure, Result, Setting
from kvpact.harness.drills.window import Window
from kvpact.harness.errors import HarnessError
from kvpact.harness.report.health import broken_epochs, times_sick
from kvpact.harness.workloads import Steps

USUAL = 0.8
# Seconds, and load over capacity. The first step stores the chains that are wanted later.
STEPS = [(4.0, 0.4), (12.0, USUAL), (8.0, 3.0), (5.0, USUAL), (8.0, 10.0), (5.0, USUAL)]
SETTLE_S = 1.0  # left out at the start of a step
GOODPUT_SHARE = 0.9
OFFLOAD_SHARE = 0.05  # of capacity, below which offloads count as starved
FAIR_SHARE = 0.8
NORMAL_LIMIT_S = 2.0
CHAIN_BLOCKS = 16
KEPT_CHAINS = 8
SLOTS = 512
NODE_BLOCKS = 1024

RUNG_S = 2.5
RUNG_FACTOR = 1.35
BYTES_A_CORE_S = (100 << 20, 2 << 30)  # what the search for capacity starts from, and ends at


def full_link(setting: Setting) -> list[Measure]:
    """All traffic, the ranks' own included, shares one loopback link in a private namespace."""
    enter_private_network()
    link = Link(setting.link_bytes_per_s)
    return _overload(setting, link.bytes_per_s / setting.block_bytes, loopback_link=link)


def starved_cores(setting: Setting) -> list[Measure]:
    """Nodes and executors share a few cores. A first run finds the most that those can do."""
    least, most = (setting.cores * rate / setting.block_bytes for rate in BYTES_A_CORE_S)
    rungs = [(RUNG_S, rate) for rate in np.exp(np.arange(*np.log([least, most, RUNG_FACTOR])))]
    ladder = _play(setting, [(2 * RUNG_S, least), *rungs], system_cores=setting.cores)
    begins_s = [(2 + rung) * RUNG_S for rung in range(len(rungs))]
    capacity = max(Window(ladder, at_s + 0.5, at_s + RUNG_S).goodput_per_s for at_s in begins_s)
    if not capacity:
        raise HarnessError("nothing was stored at any rate; give more --cores")
    return _overload(setting, capacity, system_cores=setting.cores)


def _play(setting: Setting, steps: list[tuple[float, float]], **more: Any) -> Result:
    """`steps` has rates for all replicas together."""
    each = [(seconds, float(rate) / setting.replicas) for seconds, rate in steps]
    return setting.play(
        Steps(1, each, CHAIN_BLOCKS, kept=KEPT_CHAINS),
        sum(seconds for seconds, _ in steps),
        "",
        slots=SLOTS,
        capacity_bytes=NODE_BLOCKS * setting.block_bytes,
        node_sample_s=0.5,
        **MAIN_JOB | more,
    )


def _overload(setting: Setting, capacity: float, **more: Any) -> list[Measure]:
    result = _play(setting, [(seconds, load * capacity) for seconds, load in STEPS], **more)
    edges_s = [0.0, *itertools.accumulate(seconds for seconds, _ in STEPS)]
    usual = Window(result, edges_s[1] + SETTLE_S, edges_s[2])
    carried = usual.goodput_per_s / (USUAL * capacity)
    measured = f"{carried:.0%} of {USUAL * capacity:,.0f} blocks/s"
    measures = [Measure(f"{USUAL}x: goodput", measured, ">= 95%", carried >= 0.95)]
    for step in (2, 4):
        begin_s, end_s, calm_end_s = edges_s[step : step + 3]
        own = _under_load(Window(result, begin_s + SETTLE_S, end_s), usual, capacity)
        trouble_s = Window(result, end_s, calm_end_s).last_trouble_s(2 * usual.reload_p99_ms)
        back_s = max(0.0, trouble_s - end_s)
        own.append(
            Measure("normal again after", f"{back_s:.1f} s", "<= 2 s", back_s <= NORMAL_LIMIT_S)
        )
        measures += [m._replace(name=f"{STEPS[step][1]:g}x: {m.name}") for m in own]
    return [*measures, *_steadiness(result), result.violations()]


def _under_load(loaded: Window, usual: Window, capacity: float) -> list[Measure]:
    def share(name: str, value: float, least: float, of: str = "") -> Measure:
        return Measure(name, f"{value:.0%}{of}", f">= {least:.0%}", value >= least)

    def wait(name: str, value_ms: float) -> Measure:
        limit_ms = 2 * usual.reload_p99_ms
        return Measure(name, f"{value_ms:.0f} ms", f"<= {limit_ms:.0f} ms", value_ms <= limit_ms)

    hits, usual_hits = loaded.prefix_hits_per_s, usual.prefix_hits_per_s
    return [
        share("goodput", loaded.goodput_per_s / capacity, GOODPUT_SHARE, " of capacity"),
        Measure("prefix hits", f"{hits:,.0f}/s", f">= {usual_hits:,.0f}/s", hits >= usual_hits),
        share("offloads", loaded.stored_per_s / capacity, OFFLOAD_SHARE, " of capacity"),
        wait("admitted reloads, p99", loaded.reload_p99_ms),
        wait("the rest turned away, p99", loaded.turned_away_p99_ms),
        share("  with a time to try again", loaded.signalled_share, 0.99),
        share("least replica's goodput", loaded.least_share, FAIR_SHARE, " of the mean"),
    ]


def _steadiness(result: Result) -> list[Measure]:
    history = result.history
    sick, breaks = times_sick(history), broken_epochs(history)
    causes = [
        history.causes.index(cause) for cause in ("node_unhealthy", "refused_store_unhealthy")
    ]
    blocks = int(np.isin(result.outcomes.blocks["cause"], causes).sum())
    return [
        Measure("nodes marked sick", f"{sick}, costing {blocks:,} blocks", "0", not sick + blocks),
        Measure("epochs broken", f"{breaks}", "0", not breaks),
    ]
