"""Which node holds a block. This is all that the harness knows of placement."""

from typing import NamedTuple

import numpy as np

from kvpact.harness.history.tables import NO_NODE, Rows


class Owners(NamedTuple):
    """The store's table of owners, as it was seen throughout a stretch of the run."""

    begin_s: float
    end_s: float
    nodes: list[int]


def nodes_of(places: Rows, begin_us: Rows, end_us: Rows, tables: list[Owners]) -> Rows:
    """NO_NODE where the place is negative, or no one table held between those two times."""
    nodes = np.full(len(places), NO_NODE)
    for table in tables:
        known = (places >= 0) & (begin_us >= table.begin_s * 1e6) & (end_us <= table.end_s * 1e6)
        nodes[known] = np.array(table.nodes)[places[known] % len(table.nodes)]
    return nodes
