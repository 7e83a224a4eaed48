"""Makes up the histories of a run of benchmarks/fleet_runs.py, to learn what checking it takes.

    python -m benchmarks.fleet_synthetic target chats power-cut FOLDER [--plant] [OPTIONS OF BENCH]
    /usr/bin/time python -m benchmarks.fleet FOLDER

The requests are the run's own. The store never fails, and waits are random. But the faults are on
record, with the maps and the ranks' alarms that they bring, so the checker has to weigh them. With
`--plant`, one offload's exact keys are not those under which another machine reloads its bytes.
"""

import argparse
import heapq
import itertools
import os
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace

from benchmarks.fleet_runs import add_run_arguments, bench_options, plan_of
from kvpact.harness.checks.shrink import shrink
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life, save
from kvpact.harness.history.places import Owners
from kvpact.harness.history.tables import DTYPES, Table
from kvpact.harness.load.recording import CAUSES

PIECE_BLOCKS, LANES, PLACES = 16, 4, 1 << 16
MAPS_A_FAULT = 6


class Part(NamedTuple):
    """Blocks of a chain that one offload stored."""

    key: int
    count: int
    write: int
    stamp: int
    group: int


def served(plan, random):
    """Each replica's requests, each with the parts that it found and those that it stored."""

    def arrivals(replica):
        requests = plan.workload.requests(replica, plan.replicas, 0)
        return ((r.due_s, replica, r) for r in requests)

    store, found = {}, defaultdict(list)
    switches = [plan.switch_times(replica) for replica in range(plan.replicas)]
    for due_s, replica, request in heapq.merge(*map(arrivals, range(plan.replicas))):
        if due_s >= plan.seconds:
            return found
        chain, old, new = np.array(request.chain), [], []
        generation = sum(at_s < due_s for at_s in switches[replica])
        write, stamp = plan.first_write(replica, request.number), int(random.integers(1 << 61))
        for keys in np.split(chain, np.flatnonzero(np.diff(chain) != 1) + 1):
            key, end = int(keys[0]), int(keys[-1]) + 1
            while key < end and not new and (part := store.get((generation, key))):
                old.append(part._replace(count=min(part.count, end - key)))
                key += old[-1].count
            if key < end:
                new.append(Part(key, end - key, write, stamp, int(random.integers(1 << 30))))
                store[generation, key] = new[-1]
                write, stamp = write + end - key, stamp + end - key
        wanted = len(chain) - request.fresh
        found[replica].append((request.number, due_s, generation, wanted, old, new))


def shared_rows(requests):
    """Those of rank 0, without its own delays."""
    rows = defaultdict(list)
    for number, due_s, generation, wanted, old, new in requests:
        hits = sum(part.count for part in old)
        for kind, parts in (t.OFFLOAD, new), (t.RELOAD, old), (t.MATCH, old + new):
            op, at = t.op_number(kind, number), hits * (kind == t.OFFLOAD)
            if parts:
                lag_us, wanted_to = (0, wanted) if kind == t.MATCH else (30_000, 0)
                due_us, digest = int(due_s * 1e3) * 1000, parts[-1].stamp % (1 << 32) + 1
                rows[Table.SUBMITS] += [(op, due_us, lag_us, generation, number, at, 0, wanted_to)]
                rows[Table.REPORTS] += [(op, 5000 + digest % 20_000, 0, generation, digest, 0)]
            for nth, (key, count, write, stamp, group) in enumerate(parts):
                absent = kind == t.MATCH and nth >= len(old)
                verdict = t.STORED if kind == t.OFFLOAD else t.MISS if absent else t.HIT
                rows[Table.KEYS] += [(op, key, count)]
                rows[Table.VERDICTS] += [(op, count, verdict, CAUSES.index("absent") * absent, 0)]
                rows[Table.NAMED] += [(op, count, 0 if absent else stamp)]
                if kind == t.RELOAD:
                    rows[Table.ASKED] += [(op, count, stamp)]
                    rows[Table.READS] += [(op, at, count, write - key, generation)]
                for first in range(0, count, PIECE_BLOCKS):
                    home = group * LANES + first // PIECE_BLOCKS % LANES
                    place = xxhash.xxh32_intdigest(home.to_bytes(8)) >> 1 | 1
                    rows[Table.PLACES] += [(op, min(PIECE_BLOCKS, count - first), place, home + 1)]
                at += count
    return {x: np.array(sorted(rows[x], key=lambda row: row[0]), DTYPES[x]) for x in Table}


def samples(table, plan, gap_s, random, **gains):
    """Each of those columns rises by up to so much a sample."""
    rows = np.zeros(round((plan.seconds + 2) / gap_s), DTYPES[table])
    rows["at_us"] = np.arange(len(rows)) * gap_s * 1e6 + random.integers(8000, size=len(rows))
    for column, most in gains.items():
        rows[column] = random.integers(most, size=len(rows)).cumsum()
    return rows


def life_of(plan, replica, rank, shared, random):
    tables = {table: rows.copy() for table, rows in shared.items()}
    for table, column in (Table.SUBMITS, "lag_us"), (Table.REPORTS, "wait_us"):
        tables[table][column] += random.integers(4000, size=len(tables[table]))
    if rank:
        tables[Table.PLACES] = tables[Table.PLACES][:0]
    used = dict.fromkeys(["driver_cpu_ms", "api_cpu_ms", "rank_kib", "executor_cpu_ms"], 16)
    rows = tables[Table.SAMPLES] = samples(Table.SAMPLES, plan, 1, random, **used)
    rows["executor_pid"], rows["submit_max_us"] = 1000, random.integers(1000, size=len(rows))
    tables[Table.SUBMIT_TIMES] = np.array(
        [(0, 64, len(shared[Table.SUBMITS]))], DTYPES[Table.SUBMIT_TIMES]
    )
    alarms = [((f.at_s + random.random()) * 1e6, f.index) for f in plan.faults if not f.in_replica]
    tables[Table.SICK] = np.array(sorted(alarms), DTYPES[Table.SICK])
    return Life(replica, rank, True, tables)


def maps(plan):
    """Each has moved one more range."""
    changes_s = sorted({fault.at_s for fault in plan.faults if fault.target == "node"})
    edges_s = [-1, *(at_s + 5 + n for at_s in changes_s for n in range(MAPS_A_FAULT)), 1e4]
    nodes = [place // LANES % plan.store_nodes for place in range(PLACES)]
    spans = enumerate(itertools.pairwise(edges_s))
    return [
        Owners(begin_s, end_s - 0.5, [0] * 8 * n + nodes[8 * n :]) for n, (begin_s, end_s) in spans
    ]


def write_machine(plan, machine, requests, nodes, path):
    """Returns the bytes of its history, whole and shrunk, and the seconds that shrinking took."""
    number = plan.machines.index(machine)
    random, history = np.random.default_rng(number), History(plan, [machine], CAUSES)
    for replica, own in requests.items():
        shared = shared_rows(own)
        history.lives += [life_of(plan, replica, r, shared, random) for r in range(plan.ranks)]
    counters = "cpu_ms kib published evicted requests bytes_out stored_bytes disk_bytes_written"
    for node in nodes:
        gains = dict.fromkeys(counters.split(), 400)
        (rows := samples(Table.NODES, plan, plan.node_sample_s, random, **gains))["node"] = node
        history.nodes = np.append(history.nodes, rows)
    history.cores = samples(Table.CORES, plan, 0.25, random)
    history.cores["machine"], history.cores["for_us"] = number, 250_000
    history.cores["busy_permille"] = random.integers(500, 1000, len(history.cores))
    history.faults = [
        replace(fault, for_s=min(fault.until_s, plan.seconds) - fault.at_s + random.random())
        for fault in plan.faults
        if fault.index in (requests if fault.in_replica else nodes)
    ]
    history.owners = maps(plan) if 0 in requests else []
    save(history, path)
    whole_bytes, began_s = path.stat().st_size, time.monotonic()
    save(shrink(history), path)
    return whole_bytes, path.stat().st_size, time.monotonic() - began_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_run_arguments(parser)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--store-hosts", type=int, default=192)
    parser.add_argument("--rank-hosts", type=int, default=60)
    parser.add_argument("--plant", action="store_true")
    args, more = parser.parse_known_args()
    counts = {"etcd": 3, "store": args.store_hosts, "rank": args.rank_hosts}
    plan = plan_of([*bench_options(args.size, args.load, args.event), *more], counts)
    args.folder.mkdir(parents=True)
    requests, spread = served(plan, np.random.default_rng(0)), plan.spread
    if args.plant:
        read = {part.write for *_, old, _ in requests[plan.replicas - 1] for part in old}
        own = (new for replica in range(plan.replicas // 2) for *_, new in requests[replica])
        new = next(new for new in own if new and new[-1].write in read)
        new[-1] = new[-1]._replace(stamp=new[-1].stamp + (1 << 20))

    def dealt(machine, count, machines):
        return [n for n in range(count) if machines[n * len(machines) // count] == machine]

    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = []
        for name in plan.machines:
            own = {r: requests[r] for r in dealt(name, plan.replicas, spread.rank_machines)}
            nodes = dealt(name, plan.store_nodes, spread.store_machines)
            jobs.append(pool.submit(write_machine, plan, name, own, nodes, args.folder / name))
        whole, shrunk, took_s = np.array([job.result() for job in jobs]).T
    for name, sizes in ("whole", whole), ("shrunk", shrunk):
        print(
            f"{name}: {sizes.sum() / 2**20:.1f} MiB, at most {sizes.max() / 1024:.0f} KiB a machine"
        )
    print(f"shrinking took at most {took_s.max():.1f} s")


if __name__ == "__main__":
    main()
