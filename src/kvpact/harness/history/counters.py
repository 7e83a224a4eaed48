"""Reads the counters that a run has sampled."""

import numpy as np

from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Array


def compression_ratio(history: History) -> float:
    """The plain bytes of the slices that the nodes took in, over the bytes that came."""
    nodes = [history.nodes[history.nodes["node"] == n] for n in np.unique(history.nodes["node"])]
    slices, sent = (
        sum(int(gains(rows[column]).sum()) for rows in nodes)
        for column in ("slices_in", "bytes_in")
    )
    return slices * history.plan.slice_bytes / sent if sent else 1.0


def gains(counter: Array) -> Array:
    """What a counter rose by before each sample. A restart begins again from 0."""
    steps = np.diff(counter, prepend=counter[:1])
    return np.where(steps < 0, counter, steps)
