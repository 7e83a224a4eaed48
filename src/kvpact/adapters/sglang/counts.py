"""The adapter's metrics. SGLang serves those of each of its processes with its own."""

import functools

from prometheus_client import Counter


@functools.cache
def _misses() -> Counter:
    return Counter("sglang:kvpact_misses", "Requests, by why the store gave no more.", ["cause"])


@functools.cache
def _requests() -> Counter:
    return Counter("sglang:kvpact_requests", "Requests with a kvpact_error.", ["outcome"])


def count_request(outcome: str) -> None:
    _requests().labels(outcome).inc()


def count_miss(cause: str) -> None:
    _misses().labels(cause).inc()
