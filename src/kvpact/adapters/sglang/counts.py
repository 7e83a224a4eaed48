"""The adapter's metrics. SGLang serves those of each of its processes with its own."""

import functools

from prometheus_client import Counter


@functools.cache
def _misses() -> Counter:
    return Counter("sglang:kvpact_misses", "Requests, by why the store gave no more.", ["cause"])


def count_miss(cause: str) -> None:
    _misses().labels(cause).inc()
