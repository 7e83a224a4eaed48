"""Makes this machine's part of a run, and returns its history."""

import asyncio
import contextlib
import resource
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from kvpact.harness.cluster import Context, LocalStore
from kvpact.harness.cluster.process import start_all
from kvpact.harness.errors import HarnessError
from kvpact.harness.faults.active import Scene, wait_until
from kvpact.harness.faults.injector import Injector
from kvpact.harness.faults.machines import deaths_asked_for
from kvpact.harness.history.file import History
from kvpact.harness.history.tables import DTYPES, Table
from kvpact.harness.layout import Layout, spread_addresses
from kvpact.harness.load.driver import DRAIN_TIMEOUT_S
from kvpact.harness.load.meter import Clock, usage_of
from kvpact.harness.load.recording import CAUSES
from kvpact.harness.plan import STORE_LINGER_S, Plan
from kvpact.harness.storage import staged_bytes
from kvpact.harness.watchers import watch_cores, watch_owners
from kvpact.net.query import node_stats
from kvpact.store_option.locator import FixedStore

START_DELAY_NS = 200_000_000  # for every rank to learn the origin before it has passed
CLOSE_TIMEOUT_S = DRAIN_TIMEOUT_S + 20
NODES_STARTING_S = 3.0
NODE_QUERY_TIMEOUT_S = 0.5
MAX_SAMPLERS = 64  # threads; a silent node holds one until its timeout
POLL_GAP_S = 0.05
POLLS_PER_S = 2000
PROCESS_BYTES = 60 << 20  # a rough allowance for a rank with its executor, beside the pool

Say = Callable[[str], None]


def run(plan: Plan, say: Say, machine: str = "", log_path: Path | None = None) -> History:
    """`say` gets lines of progress. The children's logs go to `log_path`."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        log_path.open("a+b") if log_path else tempfile.TemporaryFile("a+b") as log,
        contextlib.ExitStack() as stack,
        signals_as_interrupts(),
    ):
        history = History(plan.without_password(), [machine], CAUSES)
        context = Context(log, history.crashes.append)
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kvpact-")))
        # What an earlier run left in the cache folder would hide the cost of a new store.
        context.environment["XDG_CACHE_HOME"] = str(scratch / "cache")
        if any(fault.action == "crash" for fault in plan.faults):
            context.environment["KVPACT_CRASH_DIR"] = str(scratch)
        if isinstance(named := plan.named_store, FixedStore) and not plan.spread:
            _require_a_node(named.nodes)
        _require_memory(plan, machine)  # before a port is reserved for each process
        with LocalStore(context) as store:
            layout = Layout(plan, machine, store)
            _Run(layout, history, scratch, say).make()
        history.lives = [life for rank in layout.ranks.values() for life in rank.lives]
        if history.crashes:
            say(f"the end of the log:\n{context.log_tail()}")
        return history


@contextlib.contextmanager
def signals_as_interrupts() -> Iterator[None]:
    """SIGTERM and SIGHUP raise KeyboardInterrupt, as Ctrl-C does, so that the work cleans up."""
    numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

    def interrupt(*_: object) -> None:
        for number in numbers:  # a second one must not cut the cleaning up short
            signal.signal(number, signal.SIG_IGN)
        raise KeyboardInterrupt

    before = [signal.signal(number, interrupt) for number in numbers]
    try:
        yield
    finally:
        for number, handler in zip(numbers, before, strict=True):
            signal.signal(number, handler)


def _require_a_node(addresses: Sequence[str]) -> None:
    """Or the ranks would wait for a minute. Nodes that are still starting get a moment."""
    deadline_s = time.monotonic() + NODES_STARTING_S
    while True:
        for address in addresses:
            try:
                node_stats(address, timeout_s=NODE_QUERY_TIMEOUT_S)
                return
            except OSError as error:
                cause = error
        if time.monotonic() > deadline_s:
            raise HarnessError(f"no node of --store answers: {cause}")
        time.sleep(POLL_GAP_S)


def _require_memory(plan: Plan, machine: str) -> None:
    nodes, ranks = 0 if plan.store else plan.store_nodes, plan.replicas * plan.ranks
    if plan.spread:
        nodes, ranks = (
            sum(address.rpartition(":")[0] == machine for address in addresses)
            for addresses in spread_addresses(plan, plan.spread)
        )
    pools = ranks * (2 * plan.slots * plan.slice_bytes + PROCESS_BYTES)
    store, available = nodes * plan.capacity_bytes, psutil.virtual_memory().available
    staged = sorted(staged_bytes(plan, node) for node in range(plan.store_nodes))
    store += sum(staged[len(staged) - nodes :])
    if pools + store > available:
        raise HarnessError(
            f"the run needs {pools / 2**30:.1f} GiB for ranks and {store / 2**30:.1f} GiB for "
            f"nodes, but {available / 2**30:.1f} GiB is available; lower --slice-bytes, --slots, "
            "--replicas or --capacity"
        )


class _Run:
    def __init__(self, layout: Layout, history: History, scratch: Path, say: Say) -> None:
        self._layout, self._plan, self._history = layout, layout.plan, history
        self._scratch, self._say = scratch, say
        self._node_rows: list[tuple[int, ...]] = []
        self._core_rows: list[tuple[int, ...]] = []

    def make(self) -> None:
        asyncio.run(self._play(self._start()))
        self._history.nodes = np.array(self._node_rows, DTYPES[Table.NODES])
        self._history.cores = np.array(self._core_rows, DTYPES[Table.CORES])
        self._note_executor_deaths()

    def _start(self) -> Clock:
        ranks, spread = list(self._layout.ranks.values()), self._plan.spread
        self._say(f"starting {len(self._layout.nodes)} store nodes and {len(ranks)} ranks")
        self._layout.start_store()
        if spread:  # the start is fixed; a replica that has not formed by then shows as refusals
            origin_ns = time.monotonic_ns() + int(spread.start_unix_s * 1e9) - time.time_ns()
            for rank in ranks:
                rank.config.origin_ns = origin_ns
        start_all(ranks)
        if not spread:
            origin_ns = time.monotonic_ns() + START_DELAY_NS
            for rank in ranks:
                rank.begin(origin_ns)
        return Clock(origin_ns)

    async def _play(self, clock: Clock) -> None:
        injector = Injector(Scene(self._layout, clock, self._scratch, self._say))
        nodes = self._watched_nodes()
        with ThreadPoolExecutor(min(max(1, len(nodes)), MAX_SAMPLERS)) as threads:
            async with asyncio.TaskGroup() as group:
                watchers = [group.create_task(watcher) for watcher in self._watchers(clock)]
                for index, address in nodes.items():
                    watchers.append(group.create_task(self._watch(index, address, clock, threads)))
                await injector.run()
                await self._wait_for_ranks(clock)
                for watcher in watchers:
                    watcher.cancel()
            for index, address in nodes.items():  # so that the counts are whole
                threads.submit(self._sample_node, index, address, clock)
        self._history.faults = sorted(injector.done, key=lambda fault: fault.at_s)

    def _watchers(self, clock: Clock) -> Iterator[Coroutine[None, None, None]]:
        yield self._show_progress(clock)
        yield self._poll_processes()
        machine = self._plan.machines.index(self._history.machines[0])
        yield watch_cores(self._layout, clock, machine, self._core_rows)
        if (0, 0) in self._layout.ranks:
            yield watch_owners(self._layout, clock, self._history.owners)

    async def _wait_for_ranks(self, clock: Clock) -> None:
        end_s = self._plan.seconds
        ranks = self._layout.ranks.values()
        timeout_s = max(0, end_s - clock.now_s()) + CLOSE_TIMEOUT_S
        await wait_until(lambda: not any(rank.alive for rank in ranks), timeout_s)
        self._history.crashes += [f"{rank.name} never closed" for rank in ranks if rank.alive]
        for rank in ranks:
            rank.poll()
        if self._plan.spread and (self._layout.nodes or self._layout.etcd):
            await asyncio.sleep(end_s + STORE_LINGER_S - clock.now_s())

    async def _poll_processes(self) -> None:
        processes = self._layout.processes
        while True:
            for process in processes:
                process.poll()
            await asyncio.sleep(max(POLL_GAP_S, len(processes) / POLLS_PER_S))

    def _watched_nodes(self) -> dict[int, str]:
        """This machine's own, or a fixed list that the run did not start, from one machine."""
        store = self._plan.named_store
        if isinstance(store, FixedStore) and (0, 0) in self._layout.ranks:
            return dict(enumerate(store.nodes))
        return {index: node.address for index, node in self._layout.nodes.items()}

    async def _watch(
        self, index: int, address: str, clock: Clock, threads: ThreadPoolExecutor
    ) -> None:
        gap_s, loop = self._plan.node_sample_s, asyncio.get_running_loop()
        phase_s = gap_s * index / self._plan.store_nodes  # so that the nodes are asked in turn
        await asyncio.sleep(phase_s - gap_s - clock.now_s())
        while True:
            await loop.run_in_executor(threads, self._sample_node, index, address, clock)
            await asyncio.sleep(gap_s - (clock.now_s() - phase_s) % gap_s)

    def _sample_node(self, index: int, address: str, clock: Clock) -> None:
        own = self._layout.nodes.get(index)
        pid = own.process.pid if own and own.alive else 0
        try:
            if own:
                stats = own.stats(NODE_QUERY_TIMEOUT_S)
            else:
                stats = node_stats(address, timeout_s=NODE_QUERY_TIMEOUT_S)
        except OSError:
            return  # down or paused, which the gap in its samples shows
        counts = stats.staged_bytes, stats.slices_in, stats.slices_out, stats.published
        more = stats.evicted, stats.requests, stats.capacity_bytes
        sizes = stats.bytes_in, stats.bytes_out, stats.stored_bytes, stats.disk_bytes_written
        copies = stats.copied_in_bytes, stats.short_blocks
        self._node_rows.append(
            (clock.now_us(), index, pid, *usage_of(pid), *counts, *more, *sizes, *copies)
        )

    async def _show_progress(self, clock: Clock) -> None:
        ranks, gap_s = self._layout.ranks.values(), max(1, round(self._plan.seconds / 60))
        before: Counter[str] = Counter()
        for at_s in range(gap_s, int(self._plan.seconds) + 1, gap_s) if ranks else ():
            await asyncio.sleep(at_s - clock.now_s())
            total = sum((rank.blocks for rank in ranks), Counter[str]())
            scale = min(self._plan.ranks, len(ranks)) * gap_s
            rates = "  ".join(
                f"{(total[name] - before[name]) / scale:6.0f} {name}"
                for name in ("stored", "hit", "failed", "miss", "refused")
            )
            self._say(f"{at_s:6.1f} s  {rates}  blocks/s")
            before = total

    def _note_executor_deaths(self) -> None:
        for place, rank in self._layout.ranks.items():
            asked = deaths_asked_for(self._plan, self._history.faults, *place)
            if (unasked := rank.executor_deaths - asked) > 0:
                self._history.crashes.append(f"the executor of {rank.name} died {unasked} times")
