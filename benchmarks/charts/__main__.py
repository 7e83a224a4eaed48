"""Draws the charts of docs/performance.md from the runs in this folder's CSV files.

python -m benchmarks.charts docs
"""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

COLOURS = ("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#777777")  # safe for the colour-blind
MARKERS = "osD^v"
TRACE_CEILING_PERCENT = 36.6  # what a store that never forgets would hit


def plot_runs(file: str, name: str, x: str, y: str) -> Axes:
    """A line for each name, through the medians of its runs, with bars for their range."""
    lines = defaultdict(lambda: defaultdict(list))
    with Path(__file__).with_name(file).open() as runs:
        for run in csv.DictReader(runs):
            lines[run[name]][float(run[x])].append(float(run[y]))
    # With a background of its own, a chart reads the same on light and dark pages.
    axes = Figure((7.5, 4.2), layout="constrained", facecolor="white").subplots()
    for (label, points), colour, marker in zip(lines.items(), COLOURS, MARKERS, strict=False):
        xs, ys = zip(*sorted(points.items()), strict=True)
        axes.plot(xs, [*map(median, ys)], color=colour, marker=marker, markersize=5, label=label)
        axes.vlines(xs, [*map(min, ys)], [*map(max, ys)], color=colour)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", color="#e5e5e5")
    return axes


def rates() -> Axes:
    axes = plot_runs("rates.csv", "system", "slice_kib", "blocks_per_s")
    axes.set(xscale="log", yscale="log", xlabel="Size of a slice; a block has eight")
    axes.set_title("Blocks stored or hit a second, on 16 cores", loc="left")
    axes.set_xticks([4, 64, 640, 2048], ["4 KiB", "64 KiB", "640 KiB", "2 MiB"])
    axes.set_yticks([500, 1000, 3000, 10_000, 30_000, 100_000, 300_000])
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.minorticks_off()
    axes.legend()
    return axes


def hits() -> Axes:
    axes = plot_runs("hits.csv", "disk_writes", "disk_over_memory", "hit_percent")
    axes.set(xlabel="Size of the disks, in times the memory", xticks=[0, 5, 20, 50], ylim=(0, 40))
    axes.set_title("Blocks hit on a public chat trace, late ones included", loc="left")
    axes.axhline(TRACE_CEILING_PERCENT, color=COLOURS[-1], linestyle=":")
    axes.text(0, TRACE_CEILING_PERCENT + 0.7, "A store that never forgets")
    axes.yaxis.set_major_formatter("{x:.0f}%")
    axes.legend(title="New bytes that disks may write", loc="lower right", ncols=3)
    return axes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--format", choices=("svg", "png"), default="svg")
    args = parser.parse_args()
    with rc_context({"svg.hashsalt": "kvpact"}):  # the same runs give the same file
        for name, axes in (("rate-by-slice-size", rates()), ("hits-by-disk-size", hits())):
            axes.figure.savefig(args.folder / f"{name}.{args.format}", metadata={"Date": None})


if __name__ == "__main__":
    main()
