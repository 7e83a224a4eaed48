"""Prefix hits: the blocks that requests wanted and reloaded, up to their first miss."""

from collections import OrderedDict
from typing import NamedTuple

import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array, Outcomes


class Prefixes(NamedTuple):
    """One entry for each request, numbered as by `Outcomes.requests`."""

    due_us: Array
    wanted: Array
    hits: Array


def count_prefixes(outcomes: Outcomes) -> Prefixes:
    operations, requests = outcomes.operations, outcomes.requests()
    hit = outcomes.blocks["verdict"] == t.HIT
    counted = (operations["kind"] == t.RELOAD) & outcomes.after_whole_parts(hit)
    wanted = np.bincount(requests, _wanted(outcomes)).astype(np.int64)
    hits = np.bincount(requests, outcomes.leading(hit) * counted).astype(np.int64)
    due_us = np.zeros(len(wanted), np.int64)
    due_us[requests] = operations["due_us"]
    return Prefixes(due_us, wanted, np.minimum(hits, wanted))


def _wanted(outcomes: Outcomes) -> Array:
    operations = outcomes.operations
    wanted: Array = (
        np.minimum(operations["wanted_to"], operations["size"]) - operations["wanted_from"]
    )
    return wanted.clip(0)


def ideal_hits(history: History, outcomes: Outcomes) -> Array | None:
    """Each request's prefix hits in one LRU as large as the store, where a write takes no time."""
    plan, operations = history.plan, outcomes.operations
    if history.missing_ranks or not plan.capacity_bytes:
        return None
    node_bytes = plan.capacity_bytes + plan.disk_capacity_bytes
    capacity = plan.store_nodes * (node_bytes // (plan.ranks * plan.slice_bytes))
    requests, wanted, kinds = outcomes.requests(), _wanted(outcomes), operations["kind"]
    # Where a request is a chain, its reloads and offloads follow from the real store's hits.
    chains = (kinds == t.MATCH) | (kinds == t.LOOKUP)
    chosen = np.flatnonzero(chains | ~np.isin(requests, requests[chains]))
    chosen = chosen[np.lexsort((-kinds[chosen], operations["due_us"][chosen]))]
    hits, missed = np.zeros(requests.max(initial=-1) + 1, np.int64), set[int]()
    cache, held = OrderedDict[int, int](), 0  # the blocks that each key stands for, and all
    columns = operations[chosen][["kind", "generation", "wanted_from"]].tolist()
    for at, (kind, generation, first) in zip(chosen.tolist(), columns, strict=True):
        rows = outcomes.blocks[outcomes.rows_of(at)]
        keys, counts = (rows["key"] ^ generation << 52).tolist(), rows["count"].tolist()
        if kind != t.OFFLOAD and requests[at] not in missed:
            leading = next((n for n, key in enumerate(keys) if key not in cache), len(keys))
            hits[requests[at]] += min(max(sum(counts[:leading]) - first, 0), wanted[at])
            if leading < len(keys):
                missed.add(requests[at])
        for key, count in zip(keys, counts, strict=True):
            if key in cache:
                cache.move_to_end(key)
            elif kind != t.RELOAD:
                cache[key], held = count, held + count
        while held > capacity:
            held -= cache.popitem(last=False)[1]
    return hits
