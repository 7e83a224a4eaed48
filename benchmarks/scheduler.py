"""What kvpact costs a scheduler: submits beside a spinning interpreter, the longest submit, one
small block's wait on an idle system, and an executor's memory and idle CPU.

    python benchmarks/scheduler.py --cores 0-15

The first eight cores are the ranks' own. Executors and nodes get the rest.
"""

import argparse
import gc
import json
import multiprocessing
import os
import signal
import time
from collections import Counter
from functools import partial
from statistics import median, quantiles

import psutil

from kvpact import Executor, HostPool, Kind, Namespace
from kvpact.harness.cluster import local_store

RANKS = 8
OFFLOADS_PER_S, RELOADS_PER_S = 250, 104  # one replica's share of 60,000 and 25,000
SLOTS = 128


def open_rank(rank, store, cores, team, slots, slice_bytes):
    addresses, barrier = team

    def exchange(own):
        addresses[rank] = own
        barrier.wait()
        return list(addresses)

    executor = Executor(
        HostPool(slots, slice_bytes),
        store=store,
        rank=rank,
        exchange=exchange,
        namespace=Namespace("scheduler-benchmark", "uint8"),
        generation="only",
        cpus=cores[RANKS:],
    )
    os.sched_setaffinity(0, [cores[rank]])
    executor.wait_ready()
    barrier.wait()
    return executor


# Calls that took over a millisecond of CPU, by whether Python collected garbage during them.
slow_calls = Counter(over_1ms_cpu=0, over_1ms_cpu_with_collection=0)
collections = []
gc.callbacks.append(lambda *_: collections.append(None))


def timed(waits_s, call, *arguments):
    collected, cpu_s, started_s = len(collections), time.thread_time(), time.perf_counter()
    result = call(*arguments)
    waits_s.append(time.perf_counter() - started_s)
    if time.thread_time() - cpu_s > 0.001:
        slow_calls["over_1ms_cpu" + "_with_collection" * (len(collections) > collected)] += 1
    return result


def killed(executor, barrier, seconds):
    """Rank 0's executor and its keeper are killed every two seconds."""
    submits_s, polls_s, start_s, kills = [], [], time.monotonic(), 0
    while (now_s := time.monotonic() - start_s) < seconds:
        if not executor.rank and now_s > 2 * kills + 0.5 and executor.stats().ready:
            os.killpg(os.getpgid(executor.stats().executor_pid), signal.SIGKILL)
            kills += 1
        timed(submits_s, executor.lookup, len(submits_s), [b"key"])
        timed(polls_s, executor.poll)
        time.sleep(0.002)
    return {
        "kills": kills,
        "submit_max_us": max(submits_s) * 1e6,
        "poll_max_us": max(polls_s) * 1e6,
    }


def spinning(executor, barrier, seconds):
    """One block an operation. Between calls the scheduler holds the GIL and never sleeps."""
    pool, free, submits_s, polls_s = executor.pool, list(range(SLOTS)), [], []
    offload = partial(executor.offload, if_absent=True)
    counts = dict.fromkeys(("offloads", "reloads", "stored", "hit", "refused", "wrong"), 0)
    start_s = time.monotonic()
    while (now_s := time.monotonic() - start_s) < seconds or len(free) < SLOTS:
        sum(i * i for i in range(2000))
        for done in timed(polls_s, executor.poll):
            counts["stored" if done.kind is Kind.OFFLOAD else "hit"] += done.ok[0]
            counts["wrong"] += done.ok[0] and pool[done.slots[0]][:8] != done.keys[0]
            free += done.slots
        if not free:  # the system is behind, which the counts will show
            continue
        if now_s < seconds and counts["offloads"] < now_s * OFFLOADS_PER_S:
            kind, call, block = "offloads", offload, counts["offloads"]
        elif now_s < seconds and counts["reloads"] < (now_s - 0.5) * RELOADS_PER_S:
            kind, call = "reloads", executor.reload
            block = counts["reloads"] * OFFLOADS_PER_S // RELOADS_PER_S
        else:
            continue
        slot, key = free.pop(), block.to_bytes(8)
        pool[slot][:8] = key if kind == "offloads" else bytes(8 * [255])
        counts[kind] += 1
        if not timed(submits_s, call, counts[kind], [key], [slot]).accepted:
            counts["refused"] += 1
            free.append(slot)
    return counts | {
        "submit_median_us": median(submits_s) * 1e6,
        "submit_p999_us": quantiles(submits_s, n=1000)[-1] * 1e6,
        "submit_max_us": max(submits_s) * 1e6,
        "poll_p999_us": quantiles(polls_s, n=1000)[-1] * 1e6,
        "poll_max_us": max(polls_s) * 1e6,
        "executor_rss_mb_under_load": private_mb(psutil.Process(executor.stats().executor_pid)),
    }


def private_mb(process):
    """Resident memory, less the shared pool and rings."""
    with open(f"/proc/{process.pid}/status") as status:
        fields = dict(line.split(":", 1) for line in status)
    return sum(int(fields[name].split()[0]) for name in ("RssAnon", "RssFile")) / 1000


def longest(executor, barrier, seconds):
    waits_s, polls_s, failures = [], [], 0
    for op_id in range(20):
        keys = [b"%32d%32d" % (op_id, i) for i in range(4096)]
        barrier.wait()
        keys = timed(waits_s, executor.match, op_id, keys).result().keys
        for call in (executor.offload, executor.reload):
            barrier.wait()
            timed(waits_s, call, op_id, keys, list(range(4096)))
            while not (done := timed(polls_s, executor.poll)):
                time.sleep(0.001)
            failures += not all(done[0].ok)
    return {
        "submit_median_us": median(waits_s) * 1e6,
        "submit_max_us": max(waits_s) * 1e6,
        "poll_max_us": max(polls_s) * 1e6,
        "failures": failures,
    }


def idle(executor, barrier, seconds):
    waits_s, failures = {"offload": [], "reload": []}, 0
    calls = {"offload": partial(executor.offload, if_absent=True), "reload": executor.reload}
    start_s = time.monotonic() // 0.5 * 0.5 + 1
    for op_id in range(400):
        for turn, kind in enumerate(waits_s):
            due_s = start_s + (2 * op_id + turn) * 0.005
            while time.monotonic() < due_s:
                pass
            failures += not calls[kind](op_id, [b"%d" % op_id], [0]).result().ok[0]
            waits_s[kind].append(time.monotonic() - due_s)
    process = psutil.Process(executor.stats().executor_pid)
    before_s = sum(process.cpu_times()[:2])
    time.sleep(seconds)
    return {f"{kind}_median_ms": median(waits) * 1e3 for kind, waits in waits_s.items()} | {
        "failures": failures,
        "idle_cpu_percent": (sum(process.cpu_times()[:2]) - before_s) / seconds * 100,
        "executor_rss_mb": private_mb(process),
        "keeper_rss_mb": private_mb(process.parent()),
    }


CASES = {spinning: (SLOTS, 2 << 20), longest: (4096, 1024), idle: (1, 4096), killed: (1, 4096)}


def run_rank(case, rank, store, cores, team, seconds, results):
    with open_rank(rank, store, cores, team, *CASES[case]) as executor:
        results.put(case(executor, team[1], seconds) | slow_calls)
        team[1].wait()


def run_case(case, store, cores, seconds):
    """Each figure's highest value over the ranks, and for successes the lowest."""
    with multiprocessing.Manager() as manager:
        team = (manager.list([""] * RANKS), multiprocessing.Barrier(RANKS, timeout=120))
        results = multiprocessing.Queue()
        for rank in range(RANKS):
            arguments = (case, rank, store, cores, team, seconds, results)
            multiprocessing.Process(target=run_rank, args=arguments).start()
        rows = [results.get(timeout=seconds + 120) for _ in range(RANKS)]
    return {
        name: round((min if name in ("stored", "hit") else max)(row[name] for row in rows), 2)
        for name in rows[0]
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.split("\n\n")[0])
    parser.add_argument("--cores", default="0-15", help="a range of at least 10")
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    first, last = map(int, arguments.cores.split("-"))
    cores = list(range(first, last + 1))
    os.sched_setaffinity(0, cores[RANKS:])
    with local_store(nodes=4, capacity="2GiB") as store:
        for case in CASES:
            print(case.__name__, json.dumps(run_case(case, store.url, cores, arguments.seconds)))


if __name__ == "__main__":
    main()
