"""The loops of the executor and the courier on Linux: when they sleep, and what wakes them."""

import mmap
import os
import signal
import socket
import time
from collections.abc import Sequence
from select import EPOLLET, EPOLLIN

from msgspec import msgpack

from kvpact.client.descriptors import Descriptors
from kvpact.executor.courier import Courier
from kvpact.executor.service import Rank, Service
from kvpact.executor.transfer.log_file import LogFile
from kvpact.inherited import start_afresh
from kvpact.ipc.channel import EXECUTOR_PID, WATCHING_NS, Channel
from kvpact.ipc.records import Config
from kvpact.ipc.shared import Shared
from kvpact.lifetime import STORE_OWNER
from kvpact.memory import Region, keep_few_mapped, memory_file, own_bytes
from kvpact.net import cores
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.timing import SUBMIT_S, TICK_S

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
THREADS_A_RANK = 2
# Waking an idle core can stall the scheduler for a millisecond on a virtual machine. So after a
# call that is slow anyway, the executor looks for requests by itself for one tick, and submits
# need not ring. A starved executor does not: its core is not idle, and each look costs a wake-up.
WATCH_BYTES = 1 << 20
# The loop is starved if it has wanted a core, running or waiting for one, this much of the time.
STARVED_SHARE = 0.5
# Calls end only once a dead executor has exited, which takes 0.05 s for each GiB of small pages.
MOST_MAPPED_BYTES = 6 << 30


def serve(shared: Shared, served: Sequence[tuple[Config, Channel, Descriptors]]) -> None:
    """Until one of the ranks, which are in order, asks it to stop or has ended."""
    loop, first = Loop(), served[0][0]
    threads = max(min(THREADS_A_RANK * len(served), len(os.sched_getaffinity(0))), THREADS_A_RANK)
    network = TcpNetwork(loop, Pump(loop, threads, sends_offloads=True), first.secret)
    log_file = LogFile(first.store, loop.call_from_thread)
    ranks = [
        Rank(config, channel, Region(fds.pool), socket.socket(fileno=fds.listener))
        for config, channel, fds in served
    ]
    if sum(len(rank.pool.view) for rank in ranks) > MOST_MAPPED_BYTES:
        keep_few_mapped([rank.pool for rank in ranks], MOST_MAPPED_BYTES, _in_small_pages)
    service = Service(network, shared, ranks, time.monotonic_ns, _new_region, log_file)
    for config, channel, fds in served:
        _attend(loop, service, config, channel, fds)
    for link, (config, channel, fds) in zip(service.schedulers.links, served, strict=True):
        if fds.metrics is not None:
            from kvpact.metrics.executor import ExecutorMetrics
            from kvpact.metrics.server import serve_scrapes

            metrics = ExecutorMetrics(config, channel, lambda: service.schedulers.readiness)
            service.schedulers.observers[link.index] = metrics
            serve_scrapes(socket.socket(fileno=fds.metrics), metrics)

    def note(use: cores.CoreUse) -> None:
        service.starved = use.wanted > STARVED_SHARE

    cores.watch(loop, cores.loop_use, note)
    service.core_use = cores.loop_use
    service.on_heartbeat = [fds.put_off_alarm for *_, fds in served]
    operations = service.operations
    watching_ns = max(rank.channel.words[WATCHING_NS] for rank in ranks)  # a predecessor's
    while (sleep_s := service.turn()) is not None:
        if operations.longest_bytes >= WATCH_BYTES and not service.starved:
            watching_ns = time.monotonic_ns() + int(TICK_S * 1e9)
            for rank in ranks:
                rank.channel.words[WATCHING_NS] = watching_ns
        operations.longest_bytes = 0
        if not watching_ns:
            loop.run_once(sleep_s)
        elif not _watch(loop, service, watching_ns, loop.now + sleep_s):
            watching_ns = 0
    log_file.drain()


def _in_small_pages() -> int:
    """At most. Huge pages need next to no page table, and a small one needs 8 bytes of it."""
    return min(
        own_bytes("RssShmem") + own_bytes("RssFile"), own_bytes("VmPTE") // 8 * mmap.PAGESIZE
    )


def _new_region(size: int) -> Region:
    """Its pages come as they are used. Making them all now would stop the loop for 0.1 s."""
    return Region(memory_file("kvpact-copies", size))


def _attend(
    loop: Loop, service: Service, config: Config, channel: Channel, fds: Descriptors
) -> None:
    channel.touch_pages()
    loop.watch(fds.rank_alive, EPOLLIN | EPOLLET, lambda _: service.rank_ended(config.rank))
    # Each ring is an event of its own, which saves the system call that would clear the bell.
    loop.watch(fds.request_bell, EPOLLIN | EPOLLET, lambda _: None)
    channel.words[EXECUTOR_PID] = os.getpid()


def serve_as_courier(shared_fd: int) -> None:
    for number in STOP_SIGNALS:  # which its keeper ignores, and its rank may
        signal.signal(number, signal.SIG_DFL)
    start_afresh()
    shared = Shared(memoryview(mmap.mmap(shared_fd, 0)))
    config, loop = msgpack.decode(shared.config.get() or b"", type=Config), Loop()
    network = TcpNetwork(loop, Pump(loop, 1), config.secret)
    spare = Region.create("kvpact-spare", mmap.PAGESIZE)
    log_file = LogFile(config.store, loop.call_from_thread)
    courier = Courier(network, shared, spare, log_file)
    # A program that runs a store of its own names itself, since its nodes will never return.
    owner = os.environ.get(STORE_OWNER, str(os.getpid()))
    while (sleep_s := courier.turn()) is not None and os.path.exists(f"/proc/{owner}"):
        loop.run_once(sleep_s)
    log_file.drain()
    os._exit(0)


def _watch(loop: Loop, service: Service, watching_ns: int, until_s: float) -> bool:
    """Run the loop until something has happened. Returns whether submits still need not ring.

    The clock is read before the ring, never after. So a request that was written without a ring,
    just before that time ran out, is still seen.
    """
    while True:
        watching = time.monotonic_ns() < watching_ns
        sleep_s = 0 if service.has_requests else until_s - loop.now
        if loop.run_once(min(sleep_s, SUBMIT_S) if watching else sleep_s):
            return watching
        if not watching or sleep_s <= SUBMIT_S:
            return watching
