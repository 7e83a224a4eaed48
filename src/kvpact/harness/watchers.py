"""What a run notes about its surroundings, so that the checks know what was the system's fault."""

import asyncio
import contextlib
import math
import os
from collections.abc import Iterable

import psutil

from kvpact.harness.history.places import Owners
from kvpact.harness.history.tables import NO_NODE
from kvpact.harness.layout import Layout
from kvpact.harness.load.meter import Clock, usage_of
from kvpact.store_option.locator import FixedStore, parse_store

CORES_GAP_S = 0.25
MAP_GAP_S = 0.5


async def watch_cores(
    layout: Layout, clock: Clock, machine: int, rows: list[tuple[int, ...]]
) -> None:
    """Adds rows of the table CORES. Other programs' use counts, since it leaves the run less."""
    groups = [group for group in (os.sched_getaffinity(0), layout.system_cores) if group]

    def read() -> tuple[int, list[float]]:
        """The time, then the seconds that a core of each group has idled, and each relay."""
        now_us, idle_s = clock.now_us(), _idle_s()
        relays = [usage_of(relay.process.pid).cpu_ms / 1000 for relay in layout.relays.values()]
        means = [_mean(idle_s[core] for core in group) for group in groups]
        return now_us, [*means, *(now_us / 1e6 - busy_s for busy_s in relays)]

    before_us, before = read()
    while True:
        await asyncio.sleep(CORES_GAP_S)
        now_us, now = read()
        idle_us = min(after - first for first, after in zip(before, now, strict=True)) * 1e6
        busy = round(1000 * (1 - idle_us / (now_us - before_us)))
        rows.append((now_us, machine, now_us - before_us, busy))
        before_us, before = now_us, now


def _idle_s() -> list[float]:
    return [times.idle + times.iowait for times in psutil.cpu_times(percpu=True)]


def _mean(values: Iterable[float]) -> float:
    listed = list(values)
    return sum(listed) / len(listed)


async def watch_owners(layout: Layout, clock: Clock, tables: list[Owners]) -> None:
    """Valkey's owners, and those in an etcd that the run did not start, stay unknown."""
    numbers = layout.node_numbers
    if numbers and not (layout.plan.has_map or layout.plan.on_valkey):
        store = parse_store(layout.node_addresses)
        assert isinstance(store, FixedStore)
        tables.append(Owners(-math.inf, math.inf, [numbers.get(n, NO_NODE) for n in store.nodes]))
    while layout.etcd:
        with contextlib.suppress(ConnectionError):
            asked_s = clock.now_s()
            seen = (await asyncio.to_thread(layout.etcd.admin().snapshot)).map
            nodes = [numbers.get(seen.nodes[n], NO_NODE) for n in seen.owners] if seen else []
            if tables and tables[-1].nodes == nodes:
                tables[-1] = tables[-1]._replace(end_s=clock.now_s())
            elif nodes:
                tables.append(Owners(asked_s, clock.now_s(), nodes))
        await asyncio.sleep(MAP_GAP_S)
