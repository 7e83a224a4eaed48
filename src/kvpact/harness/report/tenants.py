"""The figures of each tenant."""

import msgspec
import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.report.prefixes import count_prefixes
from kvpact.harness.report.waits import timely_requests


class TenantReport(msgspec.Struct):
    """As in `Report`."""

    requests: int
    wanted_blocks: int
    hit_ratio: float
    on_time_ratio: float
    hit_on_time_ratio: float
    offloaded_blocks: int
    stored_ratio: float


def by_tenant(history: History, outcomes: Outcomes) -> dict[str, TenantReport]:
    if not (names := history.plan.tenants):
        return {}
    prefixes, (counted, on_time) = count_prefixes(outcomes), timely_requests(history, outcomes)
    tenants = np.zeros(len(prefixes.due_us), np.int64)
    tenants[outcomes.requests()] = outcomes.operations["tenant"]
    measured = prefixes.due_us >= history.plan.warmup_s * 1e6

    def sums(values: Array) -> list[int]:
        return list(map(int, np.bincount(tenants, values * measured, 1 + len(names))[1:]))

    columns = measured, prefixes.wanted, prefixes.hits, prefixes.hits * on_time, counted, on_time
    offloads = outcomes.operations["kind"] == t.OFFLOAD
    sizes = outcomes.operations["size"], outcomes.count(outcomes.blocks["verdict"] >= t.STORED)
    writes = [np.bincount(outcomes.requests(), blocks * offloads) for blocks in sizes]
    return {
        name: TenantReport(
            *(requests, wanted, hits / (wanted or 1), timely / (reloads or 1)),
            *(quick / (wanted or 1), offloaded, stored / (offloaded or 1)),
        )
        for name, requests, wanted, hits, quick, reloads, timely, offloaded, stored in zip(
            names, *map(sums, (*columns, *writes)), strict=True
        )
    }
