"""A rank's process. Its argument is a descriptor with its config; its status is on stdout."""

import bisect
import dataclasses
import gc
import os
import sys
from collections.abc import Mapping

import msgspec

from kvpact import Executor, HostPool, Namespace, ReplicaError, Stats
from kvpact.harness.history.tables import Recorder
from kvpact.harness.load.contents import DTYPES
from kvpact.harness.load.driver import Driver, generation_name
from kvpact.harness.load.meter import Clock, Meter
from kvpact.harness.load.slices import Slices
from kvpact.harness.plan import Plan
from kvpact.lifetime import exit_with_parent
from kvpact.logs import log_to_stderr

READY_TIMEOUT_S = 60.0
NAMESPACE = Namespace(model="kvpact-bench", dtype="uint8")


class RankConfig(msgspec.Struct):
    plan: Plan
    replica: int
    rank: int
    store: str
    ranks: list[str]
    listen: str
    core: int | None  # the scheduler's own
    executor_cores: list[int] | None
    nodes: dict[str, int] = {}  # the number that the history gives to the node at each address
    record_fd: int = -1
    origin_ns: int | None = None  # None: wait for the replica to form, then read it from stdin


class RankStatus(msgspec.Struct):
    ready: bool = False
    executor_pid: int | None = None
    executor_restarts: int = 0
    leader: int | None = None
    blocks: dict[str, int] = {}


def _announce(stats: Stats, blocks: Mapping[str, int]) -> None:
    status = RankStatus(
        stats.ready, stats.executor_pid, stats.executor_restarts, stats.leader, dict(blocks)
    )
    os.write(sys.stdout.fileno(), msgspec.json.encode(status) + b"\n")


def _open(config: RankConfig, pool: HostPool) -> Executor:
    plan = config.plan
    now_s = 0.0 if config.origin_ns is None else Clock(config.origin_ns).now_s()
    return Executor(
        pool,
        store=config.store,
        ranks=config.ranks,
        rank=config.rank,
        listen=config.listen,
        namespace=dataclasses.replace(NAMESPACE, dtype=DTYPES[plan.contents]),
        generation=generation_name(plan, bisect.bisect(plan.switch_times(config.replica), now_s)),
        max_queued_blocks=plan.max_queued_blocks,
        cpus=config.executor_cores,
    )


def main() -> None:
    exit_with_parent()
    with open(int(sys.argv[1]), "rb") as file:
        config = msgspec.msgpack.decode(file.read(), type=RankConfig)
    plan, origin_ns = config.plan, config.origin_ns
    log_to_stderr(f"scheduler {config.replica}.{config.rank}", "INFO")
    pool = HostPool(2 * plan.slots, plan.slice_bytes)
    slices = Slices(pool.memory, pool.slots, plan.slice_bytes, config.rank, plan.contents)
    with _open(config, pool) as executor:
        if config.core is not None:
            os.sched_setaffinity(0, {config.core})
        gc.freeze()
        if origin_ns is None:
            try:
                executor.wait_ready(READY_TIMEOUT_S)
            except (TimeoutError, ReplicaError) as error:
                sys.exit(str(error))
            _announce(executor.stats(), {})
            origin_ns = int(sys.stdin.buffer.readline())
        clock = Clock(origin_ns)
        from_s = 0.0 if config.origin_ns is None else clock.now_s()
        recorder = Recorder(config.record_fd)
        meter = Meter(recorder, clock, config.nodes)
        driver = Driver(
            plan, config.replica, config.rank, executor, slices, recorder, meter, clock, from_s
        )
        driver.run(on_tick=lambda stats: _announce(stats, driver.blocks))


if __name__ == "__main__":
    main()
