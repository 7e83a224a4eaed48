"""How often the ranks lost faith in a node or in each other, while the load ran."""

from collections import defaultdict

from kvpact.harness.history import History
from kvpact.harness.history.tables import Table


def times_sick(history: History) -> int:
    """Each time that a rank took a node for sick."""
    return int((history.rows(Table.SICK)["at_us"] < history.plan.seconds * 1e6).sum())


def broken_epochs(history: History) -> int:
    """The epochs that followed each replica's first."""
    epochs: dict[int, set[int]] = defaultdict(set)
    for life in history.lives:
        rows = life.tables[Table.EPOCHS]
        epochs[life.replica].update(rows["epoch"][rows["at_us"] < history.plan.seconds * 1e6])
    return sum(max(0, len(seen) - 1) for seen in epochs.values())
