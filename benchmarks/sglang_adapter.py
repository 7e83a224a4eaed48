"""The SGLang backend against the bare API: blocks a second, and the rank's CPU for one call.

    scripts/test-sglang --collect-only -q      # installs .venv-sglang
    . .venv-sglang/bin/activate && python benchmarks/sglang_adapter.py

Eight ranks make one call at a time from a storage thread, as SGLang does. A call is a match
and then an offload or a reload. The paths are:
"bare", with operation ids, a HostPool of its own and ready-made lists; "direct", the same lists
with op_id=None and SGLang's pool; and "adapter". With "busy", the scheduler's thread spins in
Python. A call's CPU time bounds how long it can keep the GIL from a scheduler step.
"""

import argparse
import itertools
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean, median

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import torch
from engines.sglang_rig import PAGE_TOKENS, Rank, Replica, store_node
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageExtraInfo

from kvpact import Executor, HostPool, Namespace

# Slice bytes, pages a call, calls a run.
CASES = [(4 << 10, 1, 100), (4 << 10, 128, 40), (64 << 10, 128, 10), (2 << 20, 16, 3)]
PATHS = ("bare", "direct", "adapter")
KINDS = ("offload", "reload")


class TimedRank(Rank):
    def open_bare(self, store, pages):
        def all_gather(address):
            addresses = [None] * torch.distributed.get_world_size()
            torch.distributed.all_gather_object(addresses, address)
            return addresses

        self.op_ids = itertools.count(1)
        self.bare = Executor(
            HostPool(pages, self.host.size_per_token * PAGE_TOKENS),
            store=store,
            rank=self.rank,
            exchange=all_gather,
            namespace=Namespace("bare", "uint8"),
            generation="bench",
        )
        self.bare.wait_ready(30)

    def measure(self, path, kind, prompts, pages, busy):
        """Return seconds, the calling thread's CPU seconds, and the blocks that went well."""
        make = getattr(self, f"{path}_call")
        calls = [make(kind, self.keys(p, pages), f"{path} {kind} {p}") for p in prompts]

        def run():
            start, cpu = time.perf_counter(), time.thread_time()
            good = sum(call() for call in calls)
            return time.perf_counter() - start, time.thread_time() - cpu, good

        torch.distributed.barrier()
        with ThreadPoolExecutor(1) as storage_thread:
            result = storage_thread.submit(run)
            while busy and not result.done():
                sum(range(1000))
        return result.result()

    def bare_call(self, kind, keys, _):
        return api_call(self.bare, self.op_ids, kind, keys)

    def direct_call(self, kind, keys, request):
        executor = self.controller.storage_backend.executor
        return api_call(executor, itertools.repeat(None), kind, keys, request)

    def adapter_call(self, kind, keys, request):
        backend, indices = self.controller.storage_backend, torch.arange(len(keys) * PAGE_TOKENS)
        info = HiCacheStorageExtraInfo(extra_info={"attempt": request})

        def reload():
            hits = backend.batch_exists(keys, info)
            return sum(backend.batch_get_v1(keys[:hits], indices, info))

        def offload():
            return sum(backend.batch_set_v1(keys, indices, info))

        return reload if kind == "reload" else offload


def api_call(executor, op_ids, kind, keys, label=None):
    """A match, and then the offload or the reload of its keys."""
    hashes, slots = [bytes.fromhex(key) for key in keys], list(range(len(keys)))
    move = getattr(executor, kind)

    def call():
        found = executor.match(next(op_ids), hashes, label=label).result()
        return sum(move(next(op_ids), found.keys, slots, label=label).result().ok)

    return call


def run_case(replica, pages, calls, busy, repeats, new_prompts):
    """Take the paths in turn. Give medians, and the share of all blocks that went well."""
    rates, cpu_us, good = defaultdict(list), defaultdict(list), Counter()
    for _, path in itertools.product(range(repeats), PATHS):
        prompts = list(itertools.islice(new_prompts, calls))
        for kind in KINDS:
            results = replica.measure(path, kind, prompts, pages, busy)
            seconds, cpu, blocks = zip(*results, strict=True)
            rates[kind, path].append(blocks[0] / max(seconds))
            cpu_us[kind, path].append(mean(cpu) / calls * 1e6)
            good[kind] += blocks[0] / (len(PATHS) * repeats * calls * pages)
    for kind in KINDS:
        bare, direct, ours = (median(rates[kind, path]) for path in PATHS)
        bare_us, _, our_us = (median(cpu_us[kind, path]) for path in PATHS)
        yield (
            f"{kind:8} {bare:8.0f} {direct / bare:7.2f} {ours / bare:7.2f} "
            f"{bare_us:8.0f} {our_us:10.0f} {good[kind]:6.1%}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--repeats", type=int, default=5)
    repeats = parser.parse_args().repeats
    print("   slice pages scheduler call       bare/s  direct adapter  bare us adapter us   good")
    for slice_bytes, pages, calls in CASES:
        model = {"pages": pages + 1, "layers": slice_bytes // (PAGE_TOKENS * 256), "dim": 64}
        with (
            store_node("3GiB") as node,
            Replica(node.address, rank_class=TimedRank, model=model) as replica,
        ):
            replica.open_bare(node.address, pages)
            new_prompts = itertools.count(1)
            for state in ("idle", "busy"):
                for row in run_case(replica, pages, calls, state == "busy", repeats, new_prompts):
                    print(f"{slice_bytes >> 10:4} KiB {pages:5} {state:9} {row}", flush=True)


if __name__ == "__main__":
    main()
