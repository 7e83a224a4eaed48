"""What the vLLM connector adds to a step, and its throughput beside the bare API.

Run scripts/test-vllm once, then:

    PYTHONPATH=tests .venv-vllm-0.36.0/bin/python benchmarks/vllm_adapter.py

The scheduler, the cache tensors, the executors and the store node are real. The model takes no
time, so everything here is overhead.
"""

import argparse
import itertools
import os
import statistics
import time
from collections import defaultdict

from cluster import Cluster
from engines.vllm_rig import BLOCK, HEADS, SAMPLED, Engine

from kvpact import Executor, HostPool, Namespace

LAYERS = 32
POOL_BYTES = 1 << 30  # the connector's default
SHAPES = (  # a slice's bytes, the prefixes in flight, and the blocks of each
    (2 << 20, 1, 256),
    (512 << 10, 1, 1024),
    (64 << 10, 1, 1024),
    (64 << 10, 8, 1024),
)
SCHEDULER_CALLS = (
    "on_new_request",
    "get_num_new_matched_tokens",
    "update_state_after_alloc",
    "build_connector_meta",
    "update_connector_output",
    "request_finished_all_groups",
)
WORKER_CALLS = ("bind_connector_metadata", "wait_for_save", "build_connector_worker_meta")

_first_tokens = itertools.count()


class InstantEngine(Engine):
    def __init__(self, cluster, slice_bytes, blocks, tokens, ranks=1):
        cache = {"layers": LAYERS, "head_size": slice_bytes // (LAYERS * HEADS * BLOCK * 4)}
        engine = {"max_tokens": tokens, "step_tokens": 8192}
        super().__init__(
            cluster, ranks=ranks, blocks=blocks, cache=cache, engine=engine, pool_size=POOL_BYTES
        )

    def forward(self, request_id, tokens):
        request = self.scheduler.requests[request_id]
        self.reused.setdefault(request_id, request.num_computed_tokens - tokens)
        return [SAMPLED] if request.num_computed_tokens >= request.num_tokens else []


class Stopwatch:
    """Adds up the thread's CPU time in some objects' methods, step by step."""

    def __init__(self):
        self.steps = defaultdict(list)
        self._spent = defaultdict(float)

    def watch_engine(self, engine):
        self.watch(
            "scheduler step, all of it", engine.scheduler, ("schedule", "update_from_output")
        )
        self.watch("connector in the scheduler", engine.connector, SCHEDULER_CALLS)
        self.watch("connector in a worker", engine.ranks[0].connector, WORKER_CALLS)

    def print_steps(self, skipped):
        for label, times_us in self.steps.items():
            cuts = statistics.quantiles(times_us[skipped:], n=100)
            print(f"  {label:28} p50 {cuts[49]:7.0f} us   p99 {cuts[98]:7.0f} us")

    def watch(self, label, owner, names):
        for name in names:
            setattr(owner, name, self._timed(label, getattr(owner, name)))

    def end_step(self):
        for label, spent_s in self._spent.items():
            self.steps[label].append(spent_s * 1e6)
            self._spent[label] = 0.0

    def _timed(self, label, method):
        def timed(*args):
            started_at = time.thread_time()
            result = method(*args)
            self._spent[label] += time.thread_time() - started_at
            return result

        return timed


def new_prompt(tokens):
    return [next(_first_tokens), *[1] * (tokens - 1)]


def step_cost(cluster, slice_bytes, running, steps):
    """Chat-like load: `running` requests decode; each new one finds half of its prompt stored."""
    engine = InstantEngine(cluster, slice_bytes, blocks=running * 50, tokens=2048)
    stopwatch, requests = Stopwatch(), []
    stems = [new_prompt(256) for _ in range(running + steps)]
    for stem in stems:
        engine.add([*stem, 0])
    engine.run()
    engine.evict_local_blocks()
    stopwatch.watch_engine(engine)
    for _ in range(running + steps):
        requests.append(engine.add(stems.pop() + new_prompt(256 + len(stems) % BLOCK), running))
        engine.step()
        stopwatch.end_step()
        time.sleep(0.01)  # a forward pass
    engine.run()
    engine.close()
    reloaded = sum(engine.reused[request.request_id] == 256 for request in requests)
    print(f"{slice_bytes >> 10} KiB slices, {running} running, {reloaded}/{len(requests)} reloaded")
    stopwatch.print_steps(skipped=running)


def idle_step_cost(cluster, slice_bytes, running, steps):
    """No request arrives. All decode in step, so that most steps fill no block."""
    engine = InstantEngine(cluster, slice_bytes, blocks=running * 16 + 128, tokens=2048)
    stopwatch = Stopwatch()
    for _ in range(running):
        engine.add(new_prompt(BLOCK + 1), steps + 10)
    stopwatch.watch_engine(engine)
    for _ in range(steps):
        engine.step()
        stopwatch.end_step()
        time.sleep(0.01)
    engine.run()
    engine.close()
    print(f"{running} running, with nothing to move")
    stopwatch.print_steps(skipped=10)


def timed(action, *arguments):
    started_at = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - started_at


def connector_round(engine, prefixes, blocks):
    prompts, times_s = [new_prompt(blocks * BLOCK + 1) for _ in range(prefixes)], []
    for _ in ("offload", "reload"):
        engine.evict_local_blocks()
        requests = [engine.add(prompt) for prompt in prompts]
        times_s.append(timed(engine.run))
    assert all(engine.reused[request.request_id] == blocks * BLOCK for request in requests)
    return times_s


def bare_round(executor, op_ids, prefixes, blocks):
    chains = [[os.urandom(32) for _ in range(blocks)] for _ in range(prefixes)]

    def after_a_match(move):
        matches = [executor.match(next(op_ids), hashes) for hashes in chains]
        moves = [
            move(next(op_ids), match.result(60).keys, range(n * blocks, (n + 1) * blocks))
            for n, match in enumerate(matches)
        ]
        assert all(all(submission.result(60).ok) for submission in moves)

    return [timed(after_a_match, move) for move in (executor.offload, executor.reload)]


def throughput(cluster, slice_bytes, prefixes, blocks, rounds):
    """Some prefixes at once on one rank. Both match; the connector also schedules and copies."""
    engine = InstantEngine(cluster, slice_bytes, prefixes * (blocks + 8), (blocks + 1) * BLOCK)
    pool, bare, ours = HostPool(prefixes * blocks, slice_bytes), [], []
    identity = {"namespace": Namespace("bare", "uint8"), "generation": "first"}
    with Executor(
        pool, store=cluster.store, rank=0, exchange=lambda mine: [mine], **identity
    ) as executor:
        executor.wait_ready(30)
        op_ids = itertools.count(1)
        for _ in range(rounds + 1):  # the first round warms up
            bare.append(bare_round(executor, op_ids, prefixes, blocks))
            ours.append(connector_round(engine, prefixes, blocks))
    engine.close()
    pool.close()
    for index, kind in enumerate(("offload", "reload")):
        theirs, mine = (
            prefixes * blocks / statistics.median(times_s[index] for times_s in side[1:])
            for side in (bare, ours)
        )
        print(
            f"{prefixes} x {blocks:4} x {slice_bytes >> 10:4} KiB {kind:7} blocks/s: "
            f"bare {theirs:6.0f}, connector {mine:6.0f}, ratio {mine / theirs:.2f}"
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--rounds", type=int, default=11)
    parser.add_argument("--steps", type=int, default=500)
    args = parser.parse_args()
    os.environ["VLLM_ALLOW_LONG_MAX_MODEL_LEN"] = "1"
    with Cluster() as cluster:
        cluster.node("4GiB")
        if args.steps:
            step_cost(cluster, 64 << 10, 256, args.steps)
            for running in (1, 256):
                idle_step_cost(cluster, 64 << 10, running, 100)
        for shape in SHAPES:
            throughput(cluster, *shape, args.rounds)


if __name__ == "__main__":
    main()
