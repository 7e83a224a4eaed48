"""Draws a run: goodput, prefix hits, refusals, reload wait and memory, with its faults marked."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch

from kvpact.harness.history.file import History
from kvpact.harness.report.series import Series

LABELLED_FAULTS = 12  # with more, the marks go without text
_BLUE, _GREEN, _ORANGE, _RED, _GREY = "#0072b2", "#009e73", "#e69f00", "#d55e00", "#888888"


def draw(history: History, series: Series, step_s: float, path: Path) -> None:
    figure = Figure(figsize=(12, 12), layout="constrained")
    rows = figure.subplots(7, sharex=True, height_ratios=(2, 3, 2, 2, 2, 2, 1.5))
    faults, goodput, prefixes, negatives, wait, memory, descriptors = rows
    edges_s = np.arange(len(series.offered) + 1) * step_s

    def plot(axes: Axes, values: Sequence[float | None], label: str, colour: str) -> None:
        known = np.array(values, float)
        axes.plot(edges_s[:-1] + step_s / 2, known, label=label, color=colour, lw=1.2, marker=".",
                  markersize=2)  # fmt: skip

    def rate(counts: Sequence[int]) -> list[float]:
        return [count / step_s for count in counts]

    plot(goodput, rate(series.offered), "offered", _GREY)
    plot(goodput, rate(np.add(series.stored, series.hit).tolist()), "stored + hit", _BLUE)
    plot(goodput, rate(series.hit), "hit", _GREEN)
    counts = zip(series.prefix_hits, series.wanted, strict=True)
    plot(prefixes, [100 * hits / n if n else None for hits, n in counts], "reloaded", _GREEN)
    plot(negatives, rate(series.refused), "refused", _RED)
    plot(negatives, rate(series.failed), "failed", _ORANGE)
    plot(negatives, rate(series.miss), "miss", _GREY)
    plot(wait, series.reload_p99_ms, "p99", _BLUE)
    for process, colour in (("executor", _BLUE), ("rank", _GREEN), ("node", _ORANGE)):
        plot(memory, getattr(series, f"{process}_mib"), process, colour)
        plot(descriptors, getattr(series, f"{process}_fds"), process, colour)

    if any(series.reload_p99_ms):
        wait.set_yscale("log")
    titles = [
        "goodput\nblocks/s",
        "prefix hits\n% of wanted",
        "negatives\nblocks/s",
        "reload wait\nms",
    ]
    titles += ["private memory\nMiB, largest", "descriptors\nmost"]
    for axes, title in zip(rows[1:], titles, strict=True):
        axes.set_ylabel(title)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
        axes.grid(alpha=0.25)
        if axes is not wait:
            axes.set_ylim(0, axes.get_ylim()[1] * 1.1)
    descriptors.set(xlabel="seconds", xlim=(0, history.plan.seconds))
    _mark_faults(history, faults, rows[1:])
    plan = history.plan
    figure.suptitle(
        f"{plan.replicas} x {plan.ranks} ranks, {plan.store_nodes} nodes, "
        f"{plan.slice_bytes:,}-byte slices, {len(history.faults)} faults"
    )
    figure.savefig(path, dpi=110)


def _mark_faults(history: History, lanes: Axes, others: Sequence[Axes]) -> None:
    actions = sorted({fault.action for fault in history.faults})
    end_s, few = history.plan.seconds, len(history.faults) <= LABELLED_FAULTS
    labelled_until_s = dict.fromkeys(actions, -1.0)
    for fault in history.faults:
        lane = actions.index(fault.action)
        width_s = max(min(fault.until_s, end_s) - fault.at_s, end_s / 1000)
        colour = _RED if fault.in_replica else _ORANGE
        lanes.broken_barh([(fault.at_s, width_s)], (lane - 0.15, 0.3), color=colour)
        if few and fault.at_s > labelled_until_s[fault.action]:
            lanes.text(fault.at_s, lane + 0.2, fault.subject, fontsize=8)
            labelled_until_s[fault.action] = fault.at_s + end_s / 20
        for axes in others if few else ():
            axes.axvspan(fault.at_s, fault.at_s + width_s, color=colour, alpha=0.1, lw=0)
    marks = [Patch(color=_ORANGE, label="in the store"), Patch(color=_RED, label="in a replica")]
    lanes.legend(handles=marks, loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    lanes.set_yticks(range(len(actions)), actions)
    lanes.set(ylabel="faults", ylim=(-0.5, max(1, len(actions)) - 0.2))
