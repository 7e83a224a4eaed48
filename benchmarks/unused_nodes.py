"""What an executor spends on store nodes that it is not using, and on its first use of one.

One node process stands behind all the addresses of the list, through a relay in this process.
"""

import argparse
import asyncio
import resource
import statistics
import threading
import time
from contextlib import suppress

import psutil

from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import local_store

SETTLE_S = 30  # longer than a link that was only greeted stays open
IDLE_S = 10
LOOKUPS = 8


def start_relay(target, count, dial_s=0):
    async def copy(reader, writer):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)
        writer.close()

    async def join(reader, writer):
        await asyncio.sleep(dial_s)
        far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

    loop = asyncio.new_event_loop()
    servers = [
        loop.run_until_complete(asyncio.start_server(join, "127.0.0.1", 0)) for _ in range(count)
    ]
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]


def lookup_ms(executor, key):
    began_s = time.perf_counter()
    done = executor.lookup(None, [key]).result(10)
    if done.reasons[0] != "absent":
        raise RuntimeError(f"a lookup failed: {done}")
    return 1000 * (time.perf_counter() - began_s)


def cpu_s(process):
    return sum(process.cpu_times()[:2])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store-nodes", type=int, nargs="+", default=[8, 48, 1000])
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with local_store() as store:
        measure(start_relay(store.nodes[0].address, max(args.store_nodes)), args.store_nodes)


def measure(addresses, counts):
    options = {"rank": 0, "exchange": lambda own: [own], "namespace": Namespace("idle", "uint8")}
    executors = {
        count: Executor(HostPool(1, 2 << 20), store=addresses[:count], generation="g", **options)
        for count in counts
    }
    processes = {}
    for count, executor in executors.items():
        executor.wait_ready()
        processes[count] = psutil.Process(executor.stats().executor_pid)
    time.sleep(SETTLE_S)
    before_s = {count: cpu_s(process) for count, process in processes.items()}
    time.sleep(IDLE_S)
    for count, process in processes.items():
        share = (cpu_s(process) - before_s[count]) / IDLE_S
        usage = f"{process.num_fds()} descriptors, {process.memory_info().rss / 2**20:.1f} MiB"
        first_ms, again_ms = (
            statistics.median(lookup_ms(executors[count], b"%d" % n) for n in range(LOOKUPS))
            for _ in range(2)
        )
        print(
            f"{count} nodes: {usage}, {share:.1%} of a core while idle; "
            f"a lookup {first_ms:.1f} ms at first, {again_ms:.1f} ms again"
        )
        executors[count].close()


if __name__ == "__main__":
    main()
