"""Whether memory, descriptors or threads grow while replicas, tenants and generations come and go.

One replica stays for the whole run, and others live for some seconds each. Every chat has a new
tenant, and some tenants get a quota or are erased. Each minute prints a line for each process that
stays. The exit status is 1 if a reload gave wrong bytes, or a replica raised.
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from random import Random

import psutil

from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import LocalStore, reserve_rank_ports

RANKS, SLOTS, SLICE_BYTES = 2, 32, 8192
GENERATION_S = 600
CHATS_PER_S = 8
REPORT_S = 60
TERMS = ({}, {"expire_s": 30}, {"retain_s": 10}, {"copies": 2}, {"expire_s": 3000, "copies": 2})


def generation(ago=0):
    return f"weights-{int(time.time() // GENERATION_S) - ago}"


def chat(ranks, rng, tenant, counts):
    def call(method, *args, **options):
        calls = [getattr(each, method)(None, *args, label=label, **options) for each, _ in ranks]
        return [each.result() for each in calls][0]  # noqa: RUF015 - every rank's is taken

    hashes, terms = [], rng.choice(TERMS)
    for _ in range(3):
        hashes += [rng.randbytes(16) for _ in range(rng.randint(1, 10))]
        label = hashes[-1].hex()
        found = call("match", hashes, tenant=tenant)
        if hits := found.leading_hits:
            hits = call("reload", found.keys[:hits], range(hits)).leading_hits
        for rank, (_, pool) in enumerate(ranks):
            for slot, name in enumerate(hashes):
                content = Random(name + bytes([rank])).randbytes(SLICE_BYTES)
                if slot < hits and bytes(pool[slot]) != content:
                    raise RuntimeError(f"wrong bytes for {tenant}")
                pool[slot][:] = content
        done = call("offload", found.keys[hits:], range(hits, len(hashes)), **terms)
        counts.update(hit=hits, stored=sum(done.ok), failed=len(done.ok) - sum(done.ok))
        for _, pool in ranks:
            for slot in range(len(hashes)):
                pool[slot][:] = bytes(SLICE_BYTES)


def replica(url, number, seconds):
    rng, counts, until = Random(number), Counter(), time.monotonic() + seconds
    with ExitStack() as stack:
        options = {"store": url, "ranks": reserve_rank_ports(stack, RANKS, machines=1)}
        options |= {"namespace": Namespace(f"model-{number}", "bfloat16")}
        current, ranks = generation(), []
        for rank in range(RANKS):
            pool = HostPool(SLOTS, SLICE_BYTES)
            executor = Executor(pool, rank=rank, generation=current, **options)
            ranks.append((stack.enter_context(executor), pool))
        for executor, _ in ranks:
            executor.wait_ready(60)
        for chats in count():
            if time.monotonic() > until:
                break
            if current != (current := generation()):
                for executor, _ in ranks:
                    executor.switch_generation(current)
            chat(ranks, rng, f"tenant-{number}-{chats}", counts)
            time.sleep(rng.expovariate(CHATS_PER_S))
    if number == 0:
        print(json.dumps(counts))


def report(minute, role, pid):
    with suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        memory = process.memory_info()
        figures = {"minute": minute, "role": role, "pid": pid}
        figures["private_mib"] = round((memory.rss - memory.shared) / (1 << 20), 1)
        figures |= {"descriptors": process.num_fds(), "threads": process.num_threads()}
        print(json.dumps(figures), flush=True)
        for child in process.children():
            report(minute, f"{role}'s child", child.pid)


def operate(url, number):
    commands = [["quota", f"tenant-{number}-1", "1MiB"], ["erase", f"tenant-{number}-2", "--yes"]]
    commands += [
        ["quota", f"tenant-{number - 5}-1", "unlimited"],
        ["retire", generation(ago=2), "--force"],
    ]
    for command in commands:
        run = [sys.executable, "-m", "kvpact", *command, "--store", url]
        if (done := subprocess.run(run, capture_output=True, text=True)).returncode:
            print(json.dumps({"command": command, "said": done.stderr}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    seconds = parser.parse_args().minutes * 60
    spawn, began, failed = multiprocessing.get_context("spawn"), time.monotonic(), False
    with tempfile.TemporaryDirectory() as folder, LocalStore() as store:
        store.add_etcd([store.address()])
        for rack in "abc":
            (drive := Path(folder, f"drive-{rack}")).mkdir()
            flags = ["--rack", rack, "--data-dir", Path(folder, rack), "--disk", drive]
            store.add_node("64MiB", *flags, "--disk-capacity=256MiB", "--disk-writes=unlimited")
        store.start()
        (
            staying := spawn.Process(target=replica, args=(store.url, 0, seconds), daemon=True)
        ).start()
        reported = -1
        for number in count(1):
            (passing := spawn.Process(target=replica, args=(store.url, number, 10))).start()
            if number % 3 == 0:
                time.sleep(8)
                passing.kill()
            passing.join()
            failed |= passing.exitcode > 0
            operate(store.url, number)
            if not staying.is_alive():
                break
            if reported < (reported := int((time.monotonic() - began) // REPORT_S)):
                report(reported, "ranks", staying.pid)
                for node in store.nodes:
                    report(reported, "node", node.process.pid)
    sys.exit(bool(failed or staying.exitcode))


if __name__ == "__main__":
    main()
