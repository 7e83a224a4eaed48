"""The small rig's requests on Valkey or Mooncake, with the clients of `benchmarks.compare`.

The shape favours them. Slices are spread over all nodes. Each request has a thread and links of its
own, so none waits behind another in the client. Ranks do not agree and no byte is checked.
Mooncake's master has no cap. A wait lasts from when the request was due until its last rank ends.
"""

import argparse
import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from kvpact.harness.cluster import LocalStore, Process
from kvpact.harness.cluster.network import SWITCH_ADDRESS, Host
from kvpact.harness.report.waits import percentile
from kvpact.lifetime import exit_with_parent

from ..compare.isolation import VALKEY_SERVER
from ..compare.processes import START_TIMEOUT_S, Processes
from ..compare.schedule import OFFLOAD, RELOAD
from ..compare.systems.base import Operation
from . import rig

THREADS = 8  # of a rank, which has under two requests a second
DRAIN_TIMEOUT_S = 60
MOONCAKE_LEASE_MS = 3000  # a read that outlasts its lease fails


def _config(args: argparse.Namespace) -> SimpleNamespace:
    slots = rig.chat(args, args.rate).longest_request
    shape = {"slots": slots, "slice_bytes": args.slice_bytes, "spans": 1, "huge_pages": True}
    tuning = {"grouping": "key", "client": "direct", "policy": "allkeys-lru", "staged": False}
    return SimpleNamespace(**shape, **tuning, depth=1)


class Valkey:
    spins = False

    def __init__(self, args: argparse.Namespace, store: LocalStore, hosts: list[Host]) -> None:
        self._args, self._addresses = args, [(host.address, rig.PORT) for host in hosts]
        flags = ["--protected-mode", "no", "--io-threads", args.threads, "--disable-thp", "no"]
        store.context.environment |= {"MALLOC_CONF": "thp:always", "JE_MALLOC_CONF": "thp:always"}
        for host in hosts:
            address = f"{host.address}:{rig.PORT}"
            own = store.enter_context(LocalStore(store.context))  # so they form no cluster
            own.add_valkey(str(VALKEY_SERVER), [address])
            own.add_node(args.capacity, *flags, address=address).inside = host.entrance
            own.start()

    def clients(self, rank: int) -> list:
        """One for each thread, on the same pool."""
        from ..compare.systems.valkey import DirectClient

        first = DirectClient(_config(self._args), self._addresses, rank)
        return [first, *(first.with_own_links() for _ in range(THREADS - 1))]


class Mooncake:
    spins = True  # a call polls its transfers without rest

    def __init__(self, args: argparse.Namespace, store: LocalStore, hosts: list[Host]) -> None:
        from ..compare.systems import mooncake

        self._args = args
        master = store.enter_context(Processes(sorted(os.sched_getaffinity(0))))
        port, _ = mooncake.start_master(master, default_kv_lease_ttl=MOONCAKE_LEASE_MS)
        self._master = f"{SWITCH_ADDRESS}:{port}"
        for host in hosts:
            command = [sys.executable, "-m", __name__, host.address, self._master]
            lender = Process("a Mooncake store", [*command, str(args.capacity)], store.context)
            lender.inside = host.entrance
            store.callback(lender.kill)
            lender.start()

    def clients(self, rank: int) -> list:
        from ..compare.systems.mooncake import MooncakeClient, join

        joined = join(SWITCH_ADDRESS, self._master, segment_bytes=0)
        return [MooncakeClient(_config(self._args), joined, rank, [])] * THREADS


SYSTEMS = {"valkey": Valkey, "mooncake": Mooncake}


def _serve(client, request, origin_s: float) -> list[float]:
    """The blocks wanted, hit, offloaded and stored, and when each of the three steps ended."""
    keys, ends_s = [b"%x" % block for block in request.chain], []

    def move(kind: int, part: list[bytes]) -> bytes:
        operation = Operation(0, kind, range(0), part, range(len(part)), 0)
        if part:
            client.send(operation)
        ok = client.receive(operation) if part else b""
        ends_s.append(time.monotonic() - origin_s - request.due_s if part else np.nan)
        return ok

    found = [*client.holds(keys), False].index(False)
    ends_s.append(time.monotonic() - origin_s - request.due_s)
    hits = (move(RELOAD, keys[:found]) + b"\0").index(0)
    stored = sum(move(OFFLOAD, keys[found:]))
    wanted = len(keys) - request.fresh
    return [wanted, min(hits, wanted), len(keys) - found, stored, *ends_s]


def _run_rank(args, system, replica: int, rank: int, ready, origin_s, results) -> None:
    idle, own = deque(system.clients(rank)), threading.local()
    requests = rig.chat(args, args.rate).requests(replica, args.replicas, 0)
    ready.wait(START_TIMEOUT_S)
    ready.wait(START_TIMEOUT_S)  # the origin is set

    def begin_thread() -> None:
        own.client = idle.pop()
        if system.spins:  # it must not take the cores from the threads that move its slices
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))

    with ThreadPoolExecutor(THREADS, initializer=begin_thread) as pool:
        served = []
        for request in itertools.takewhile(
            lambda r: r.due_s < args.warmup + args.seconds, requests
        ):
            time.sleep(max(0, origin_s.value + request.due_s - time.monotonic()))
            future = pool.submit(lambda r=request: _serve(own.client, r, origin_s.value))
            served += [future] if request.due_s >= args.warmup else []
    results.put((replica, [future.result() for future in served]))


def _set_congestion(name: str, hosts: list[Host]) -> None:
    for inside in ([], *(host.entrance for host in hosts)):
        script = 'echo "$0" > /proc/sys/net/ipv4/tcp_congestion_control'
        subprocess.run([*inside, "sh", "-c", script, name], check=True)


def measure(args: argparse.Namespace) -> dict:
    ranks = args.replicas * args.ranks
    ready, results = multiprocessing.Barrier(ranks + 1), multiprocessing.Queue()
    origin_s, replicas = multiprocessing.Value("d"), [[] for _ in range(args.replicas)]
    with LocalStore() as store, Processes(sorted(os.sched_getaffinity(0))) as processes:
        hosts = rig.capped_hosts(args, store)
        if args.congestion:
            _set_congestion(args.congestion, hosts)
        system = SYSTEMS[args.measure](args, store, hosts)
        for place in itertools.product(range(args.replicas), range(args.ranks)):
            processes.fork(_run_rank, args, system, *place, ready, origin_s, results)
        ready.wait(START_TIMEOUT_S)
        origin_s.value = time.monotonic() + 0.5
        ready.wait(START_TIMEOUT_S)
        for _ in range(ranks):
            replica, rows = results.get(timeout=args.warmup + args.seconds + DRAIN_TIMEOUT_S)
            replicas[replica].append(rows)
    rows = np.concatenate([np.reshape(own, (args.ranks, -1, 7)) for own in replicas], axis=1)
    wanted, hits, offloaded, stored = rows[:, :, :4].transpose(2, 0, 1)
    waits_ms = 1000 * np.fmax.reduce(rows[:, :, 4:]).T
    waits = [percentile(of_kind, p) for of_kind in waits_ms for p in (50, 99)]
    return dict(zip(rig.WAITS, waits, strict=True)) | {
        "stored_ratio": stored.sum() / offloaded.sum(),
        "hit_ratio": hits.min(axis=0).sum() / wanted[0].sum(),
        "congestion": Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip(),
    }


if __name__ == "__main__":  # lends memory to Mooncake
    from ..compare.systems.mooncake import join

    exit_with_parent()
    segment = join(sys.argv[1], sys.argv[2], int(sys.argv[3]))
    print("lending", flush=True)
    signal.pause()
