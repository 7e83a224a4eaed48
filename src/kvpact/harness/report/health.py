"""How often the ranks lost faith in a node or in each other, while the load ran."""

from collections import defaultdict

import numpy as np

from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.history import History
from kvpact.harness.history.tables import NO_NODE, Rows, Table


def times_sick(history: History) -> int:
    """Each time that a rank took a node for sick."""
    return int((history.rows(Table.SICK)["at_us"] < history.plan.seconds * 1e6).sum())


def false_alarms(history: History, skew_us: int) -> Rows:
    """The node of each of those times at which neither it nor the rank's replica had lately had a
    fault. The checker excuses more: the warm-up, a stalled machine, a map that is changing."""
    rows = history.rows(Table.SICK)
    replicas = np.array([life.replica for life in history.lives])[history.life_of_rows(Table.SICK)]
    false = rows["at_us"] < history.plan.seconds * 1e6
    for fault in history.faults:
        if fault.is_orderly or fault.action == "isolate" or fault.target in ("disk", "etcd"):
            continue
        of_node = (rows["node"] == fault.index) | (rows["node"] == NO_NODE)
        own = replicas == fault.index if fault.in_replica else of_node
        own &= rows["at_us"] + skew_us >= fault.at_s * 1e6
        false &= ~(own & (rows["at_us"] - skew_us <= (fault.until_s + RECOVERY_LIMIT_S) * 1e6))
    nodes: Rows = rows["node"][false]
    return nodes


def broken_epochs(history: History) -> int:
    """The epochs that followed each replica's first."""
    epochs: dict[int, set[int]] = defaultdict(set)
    for life in history.lives:
        rows = life.tables[Table.EPOCHS]
        epochs[life.replica].update(rows["epoch"][rows["at_us"] < history.plan.seconds * 1e6])
    return sum(max(0, len(seen) - 1) for seen in epochs.values())
