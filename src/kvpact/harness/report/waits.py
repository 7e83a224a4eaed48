"""How long operations took."""

import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.history.tables import NO_MATCH

TURNED_AWAY = ("refused_", "overloaded", NO_MATCH)


def percentile(values: Array, percent: float) -> float | None:
    values = values[~np.isnan(values)]
    return float(np.percentile(values, percent, method="higher")) if len(values) else None


def refused_blocks(history: History, outcomes: Outcomes) -> Array:
    """Those of operations that were refused, shed under overload, or left without keys."""
    codes = [code for code, name in enumerate(history.causes) if name.startswith(TURNED_AWAY)]
    return np.isin(outcomes.blocks["cause"], codes)


def waits_ms(history: History, outcomes: Outcomes) -> Array:
    """From when an operation was due until its last rank had reported. NaN if refused.

    One that the driver gave up counts with the time that it had waited by then.
    """
    operations = outcomes.operations
    waited = (operations["first_report_us"] < NEVER_US) & (
        outcomes.count(refused_blocks(history, outcomes)) == 0
    )
    return np.where(waited, (operations["last_report_us"] - operations["due_us"]) / 1000, np.nan)
