"""What matches that wait cost, and how soon they end: `python -m benchmarks.waiting`.

One rank keeps so many matches waiting for chains that never come. Meanwhile it makes plain matches,
and waits for chains that another rank stores.
"""

import itertools
import os
import statistics
import time
from contextlib import ExitStack

import psutil

from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import local_store, reserve_port

BLOCKS, ROUNDS, STORE_AFTER_S = 32, 20, 0.2

_ids = itertools.count()


def new_chain() -> list[bytes]:
    return [os.urandom(32) for _ in range(BLOCKS)]


def open_rank(stack: ExitStack, store: str) -> Executor:
    executor = Executor(
        HostPool(BLOCKS, 4096),
        store=store,
        rank=0,
        ranks=[reserve_port(stack)],
        namespace=Namespace("waiting", "bfloat16"),
        generation="first",
    )
    stack.enter_context(executor).wait_ready()
    return executor


def one_round(writer: Executor, reader: Executor) -> tuple[float, float]:
    """The time of a plain match, and that from `stored` to the end of a match that waits."""
    waiting = reader.match(next(_ids), chain := new_chain(), wait_s=60)
    time.sleep(STORE_AFTER_S * (1 + os.urandom(1)[0] / 512))
    began = time.monotonic()
    reader.match(next(_ids), new_chain()).result()
    plain_s = time.monotonic() - began
    keys = writer.match(next(_ids), chain).result().keys
    writer.offload(next(_ids), keys, range(BLOCKS)).result()
    stored = time.monotonic()
    assert waiting.result().leading_hits == BLOCKS
    return plain_s, time.monotonic() - stored


def main() -> None:
    with ExitStack() as stack:
        store = stack.enter_context(local_store(2, "256MiB")).url
        writer, reader = open_rank(stack, store), open_rank(stack, store)
        process = psutil.Process(reader.stats().executor_pid)
        print("waiting  executor's core %  plain match ms  ends after ms (median, longest)")
        for count in (0, 10, 100, 1000):
            others = [reader.match(next(_ids), new_chain(), wait_s=600) for _ in range(count)]
            process.cpu_percent()
            plain, ends = zip(*(one_round(writer, reader) for _ in range(ROUNDS)), strict=True)
            times_s = statistics.median(plain), statistics.median(ends), max(ends)
            print(
                f"{count:7} {process.cpu_percent():18.0f}", *(f"{1e3 * s:15.1f}" for s in times_s)
            )
            for other in others:
                other.cancel()
                other.result()


if __name__ == "__main__":
    main()
