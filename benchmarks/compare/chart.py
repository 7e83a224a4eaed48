"""Draws blocks a second by system, one panel for each slice size."""

import argparse
from pathlib import Path

from . import results
from .rows import SHAPES

OURS, LIMIT, PEER = "#1f6feb", "#d0d7de", "#8c959f"
BARS = {
    "bare": ("Bare sockets + checksum (limit)", LIMIT),
    "bare-small-chunks": ("The same, in 256 KiB chunks", LIMIT),
    "kvpact": ("kvpact (match, agreement, checksum)", OURS),
    "valkey": ("Valkey", PEER),
    "valkey-gloo": ("Valkey + gloo all-reduce", PEER),
    "mooncake": ("Mooncake Store", PEER),
}
TITLES = {
    "2MiB": "2 MiB slices",
    "160-spans": "512 KiB in 160 spans",
    "64KiB": "64 KiB slices",
    "4KiB": "4 KiB slices",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("results", type=Path, help="JSON lines written by `suite`")
    parser.add_argument("image", type=Path, help="the .svg or .png to write")


def draw(arguments: argparse.Namespace) -> int:
    from matplotlib import rc_context  # only this command needs it
    from matplotlib.figure import Figure

    cases = results.read(arguments.results)
    sizes = [size for size in SHAPES if any((size, name) in cases for name in BARS)]
    names = [name for name in BARS if any((size, name) in cases for size in sizes)]
    if not sizes:
        raise ValueError(f"{arguments.results} has none of the rows {', '.join(SHAPES)}")
    figure = Figure((2.6 + 2.2 * len(sizes), 1.2 + 0.34 * len(names)), layout="constrained")
    panels = figure.subplots(1, len(sizes), sharey=True, squeeze=False)[0]
    for panel, size in zip(panels, sizes, strict=True):
        for place, name in enumerate(names):
            if (size, name) in cases:
                _bar(panel, place, cases[size, name], BARS[name][1])
        panel.set_title(TITLES[size], loc="left")
        panel.set_xticks([])
        panel.margins(x=0.45)
        panel.spines[["top", "right", "bottom"]].set_visible(False)
        panel.tick_params(left=False)
    panels[0].set_yticks(range(len(names)), [BARS[name][0] for name in names])
    panels[0].invert_yaxis()
    figure.supxlabel("Blocks a second stored or hit on all ranks: median and range", size="medium")
    with rc_context({"svg.fonttype": "none"}):  # text stays text
        figure.savefig(arguments.image, dpi=150)
    return 0


def _bar(panel, place: int, runs: list[dict], colour: str) -> None:
    rates, median = results.values(runs, "blocks_per_s"), results.median(runs, "blocks_per_s")
    panel.barh(place, median, color=colour)
    panel.hlines(place, min(rates), max(rates), color="black", linewidth=1)
    panel.text(max(rates), place, f" {median:,.0f}", va="center")
