"""The hosts of one run, and what every scenario does with them."""

import gc
import logging
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf
from random import Random
from unittest.mock import patch

from kvpact import Kind
from kvpact.executor.transfer.nodes import SMALL_STORE_NODES
from kvpact.node.memory.arena import GRAIN_BYTES, footprint
from kvpact.sizes import ENCRYPTION_BYTES
from simulation.audit import Audit
from simulation.checks import Checks
from simulation.deliveries import Deliveries
from simulation.drive import ROOMY_BYTES
from simulation.history import History
from simulation.network import Network
from simulation.node import NodeHost
from simulation.places import moved_to
from simulation.rank import Replica
from simulation.success import Success

WATCH_S = 0.1
DEFAULT_SHAPE = "apart"  # how a replica's ranks lie on machines
LARGE_STORE = SMALL_STORE_NODES + 4  # nodes. A rank then has links to only some
LEAST_CODED_BYTES = 1024
RECOVERY_BOUND_S = 10.0
PROBES_A_NODE = 3  # fresh keys fall where they will, so a node may take several
# Thresholds that a short run on a few nodes would never reach.
HASTY = {
    "kvpact.executor.transfer.transfers.WINS_BEFORE_OFFERS": 0,
    "kvpact.executor.transfer.nodes.SMALL_STORE_NODES": 0,
    "kvpact.executor.transfer.nodes.LOGS_AT_ONCE": 2,
    "kvpact.executor.transfer.nodes.IDLE_LINK_S": 0.5,
    "kvpact.keys.chains.PIECE_BLOCKS": 2,
    "kvpact.executor.matching.walk.PIECE_BLOCKS": 2,
    "kvpact.keys.chains.LANE_BLOCKS": 4,
    "kvpact.executor.matching.walk.LANE_BLOCKS": 4,
    "kvpact.executor.matching.placing.LANE_BLOCKS": 4,
    "kvpact.backends.native.stripes.SMALL_BLOCK_BYTES": 1000,
    "kvpact.backends.native.stripes.LONGEST_BLOCK_BYTES": 4000,
    "kvpact.node.link.gauges.LEAST_TURN_BYTES": 64,
}


@dataclass
class Setup:
    ranks: int = 2
    replicas: int = 1
    private_replicas: int = 0  # of those; only a lone rank may leave its weights unnamed
    from_checkpoint: bool = False  # a rank always opens with weights 0, and not with the latest
    nodes: int = 1
    durable: bool = False  # nodes keep their blocks across restarts
    capacity_blocks: int = 1000  # of each node
    drives: int = 0  # of each node
    drive_bytes: int = ROOMY_BYTES
    compressible: float = 0  # the share of slices that hold bfloat16 numbers, and not noise
    slice_sizes: tuple[int, ...] = (64,)  # by shard; the last is repeated
    ranks_a_shard: int = 1
    # Each replica's ranks, if they differ. A block then has `ranks` shards, all of one size.
    replica_sizes: tuple[int, ...] = ()
    split: bool = False  # a slice is two spans
    slots: int = 64
    max_queued_blocks: int | None = None
    poll_lags_s: tuple[float, ...] = (0.0005,)  # each rank draws one
    delay_s: float = 0.001  # the most that a message takes
    backs_off: bool = True
    node_bytes_per_s: float | None = None  # of each node's link, each way
    replica_bytes_per_s: float | None = None  # of the link that a replica's ranks share
    buffer_s: float = 0.02  # of the switch, in time on such a link
    encrypted: bool = False
    tenants: tuple[str | None, ...] = (None,)  # all use the same keys
    hasty: bool = False  # see HASTY

    def __post_init__(self):
        if self.replica_sizes:
            self.replicas, self.ranks_a_shard = len(self.replica_sizes), 1
            self.slice_sizes = self.slice_sizes[:1]
        shards = self.shard_of(self.ranks - 1) + 1
        self.slice_sizes = (*self.slice_sizes, *self.slice_sizes[-1:] * shards)[:shards]

    @property
    def block_bytes(self):
        """The most that a block takes of a node's capacity. Coded slices are rounded up apart."""
        rounding_bytes = self.is_coded * len(self.slice_sizes) * GRAIN_BYTES
        return footprint(sum(self.stored_sizes)) + rounding_bytes

    @property
    def stored_sizes(self):
        """Of slices that are not coded."""
        return [size + self.encrypted * ENCRYPTION_BYTES for size in self.slice_sizes]

    @property
    def is_coded(self):
        return self.compressible > 0 and max(self.slice_sizes) >= LEAST_CODED_BYTES

    @property
    def capped(self):
        return bool(self.node_bytes_per_s or self.replica_bytes_per_s)

    @property
    def has_three_votes(self):
        """On the store date, with no fault. A hasty executor may have called only one node."""
        return self.nodes > 1 and not self.hasty

    @property
    def reads_all_logs_first(self):
        """Whether a new link waits for the logs of all other nodes."""
        return self.nodes <= SMALL_STORE_NODES and not self.hasty

    def shard_of(self, rank):
        return rank // self.ranks_a_shard

    def shards_of(self, rank, replica_size):
        if not self.replica_sizes:
            return [self.shard_of(rank)]
        first, stop = (n * self.ranks // replica_size for n in (rank, rank + 1))
        return [first, *range(first + 1, stop)]


class World:
    def __init__(self, clock, setup):
        self.clock = clock
        self.setup = setup
        self.shape = clock.given("shape", DEFAULT_SHAPE)
        self.history = History(Deliveries(clock, setup.durable))
        self.checks = Checks(clock, self.history)
        self.network = Network(clock, self.history.deliveries, setup.delay_s, setup.backs_off)
        self.capacity_bytes = setup.capacity_blocks * setup.block_bytes
        drives = setup.drives, setup.drive_bytes
        self.nodes = [
            NodeHost(self.network, f"node{i}", self.capacity_bytes, setup.durable, *drives)
            for i in range(setup.nodes)
        ]
        self.replicas = [
            Replica(self, f"replica{i}", private=i < setup.private_replicas, size=size)
            for i, size in enumerate(setup.replica_sizes or [setup.ranks] * setup.replicas)
        ]
        self.ranks = [rank for replica in self.replicas for rank in replica.ranks]
        for node in self.nodes if setup.node_bytes_per_s else ():
            self.network.cap([node.name], setup.node_bytes_per_s, setup.buffer_s)
        for replica in self.replicas if setup.replica_bytes_per_s else ():
            hosts = [rank.name for rank in replica.ranks]
            self.network.cap(hosts, setup.replica_bytes_per_s, setup.buffer_s)
        self.add_terms = lambda operation: None  # to each of the traffic's
        self._fresh = count()
        self._judged_s = -1.0
        clock.note("world", setup, *(f"{r.name}@{r.host}" for r in self.ranks if r.name != r.host))
        self._watch()

    def processes(self):
        return [*(node.process for node in self.nodes), *(rank.executor for rank in self.ranks)]

    def wait(self, condition, until_s, promise, detail):
        while not condition():
            self.checks.require(self.clock.now < until_s, promise, detail)
            self.clock.run(self.clock.now + WATCH_S)

    def wait_healthy(self):
        self.wait(self.healthy, self.clock.now + RECOVERY_BOUND_S, "recovery", "it did not form")

    def healthy(self):
        for rank in self.ranks:
            if rank.scripted or rank.calls or not rank.up:
                return False
            stats = rank.api.stats()
            if not stats.ready or min(stats.nodes.values()) < 1:
                return False
        return True

    def fresh_keys(self, number):
        return [b"fresh-%d" % next(self._fresh) for _ in range(number)]

    def draw_tenant(self):
        first, *others = tenants = self.setup.tenants
        return self.clock.rng.choice(tenants) if others else first

    def keys_on(self, node, number):
        """Fresh keys that belong on this node, found by asking for them."""
        keys = []
        while len(keys) < number:
            before, key = node.stats().misses, self.fresh_keys(1)
            self.finish(self.run(self.replicas[0], Kind.RELOAD, key))
            keys += key * (node.stats().misses > before)
        return keys

    def start(self, replica, kind, keys, refuser=None, with_id=True, deadline_s=None, tenant=None):
        """Have every rank make a call at once."""
        op_id = next(replica.ids) if with_id else None
        operation = self.history.new(replica, kind, op_id, keys, tenant)
        operation.deadline_s = deadline_s
        for rank in replica.ranks:
            rank.submit(operation, refuse=rank is refuser)
        return operation

    def run(self, replica, kind, keys, refuser=None):
        """The same, until the first rank has reported, or with a `refuser` until all have."""
        operation = self.start(replica, kind, keys, refuser)
        while not (refuser or operation.first) and operation.ended_s > self.clock.now:
            self.clock.step()
        return self.finish(operation) if refuser else operation

    def stores_everywhere(self):
        """Whether every replica stores a block on every node now, by plain and by placed keys."""
        return self.healthy() and all(
            self._stores_everywhere(replica, store)
            for replica in self.replicas
            for store in (self.store_plain, self.store_chain)
        )

    def store_plain(self, replica, keys):
        return self.finish(self.start(replica, Kind.OFFLOAD, keys))

    def match(self, replica, chain, tenant=None):
        match = self.start(replica, Kind.MATCH, chain, tenant=tenant)
        match.chain = match.keys
        return self.finish(match)

    def store_chain(self, replica, chain, node=None):
        """Match it, and offload all of it, perhaps to a given node. Returns the offload."""
        match = self.match(replica, chain)
        keys = match.first.completion.keys
        keys = moved_to(node, keys, match) if node else keys
        offload = self.start(replica, Kind.OFFLOAD, keys)
        offload.chain, offload.match = match.chain, match
        return self.finish(offload)

    def _stores_everywhere(self, replica, store):
        waiting, until_s = {node.name for node in self.nodes}, self.clock.now + RECOVERY_BOUND_S
        # One probe after another would need longer than the promise allows to meet so many nodes.
        is_large = len(self.nodes) > SMALL_STORE_NODES
        blocks = len(self.nodes) if is_large and store == self.store_plain else 3
        for probes in count(1):
            if is_large and store != self.store_plain:
                first = next(node for node in self.nodes if node.name in waiting)
                store = partial(self.store_chain, node=first)
            offload = store(replica, self.fresh_keys(min(self.setup.capacity_blocks, blocks)))
            if not offload.ok or self.clock.now > until_s:
                return False
            waiting -= self.history.deliveries.hosts_of(offload)
            # Until its verdict arrives, this probe may fill a tiny node for the next.
            self.clock.run(self.clock.now + self.setup.delay_s)
            # New chains may all go past the busiest node, so one is aimed at it. They never go
            # past the idlest.
            is_last = len(waiting) == 1 and probes > PROBES_A_NODE * len(self.nodes)
            if is_last and store == self.store_chain and self._idlest().name not in waiting:
                (last,) = [node for node in self.nodes if node.name in waiting]
                store = partial(self.store_chain, node=last)
            if not waiting:
                return True

    def _idlest(self):
        return min(self.nodes, key=lambda node: node.stats().bytes_in + node.stats().bytes_out)

    def finish(self, operation):
        while operation.passed < operation.replica.size:
            self.clock.step()
        for call in operation.calls.values():
            while call.ended_s == inf:
                self.clock.step()
        return operation

    def judge_work(self):
        """Promise 7, for the operations that have ended since this was last called."""
        now = self.clock.now
        ended = [o for o in self.history.operations if self._judged_s < o.ended_s <= now]
        self._judged_s = now
        Success(self.history, self.setup).check(ended)

    def audit(self):
        self.history.evicting_hosts |= {node.name for node in self.nodes if node.stats().evicted}
        self.history.counts["bytes read from drives"] += sum(
            node.stats().disk_bytes_read for node in self.nodes
        )
        self.history.counts["coded slices"] += self.history.deliveries.coded_slices
        Audit(self.history, self.setup).run()
        self.judge_work()

    def _watch(self):
        for replica in self.replicas:
            self.checks.watch(replica)
        self.clock.after(WATCH_S, self._watch)


class _ToTrace(logging.Handler):
    def __init__(self, clock):
        super().__init__()
        self._clock = clock

    def emit(self, record):
        self._clock.note("LOG", record.getMessage())


@contextmanager
def running(clock, setup):
    """A world whose logs go to the trace, and whose ranks' memory is freed at the end."""
    with ExitStack() as stack:
        # The history keeps nearly all that a run allocates, so a collection frees nothing sooner.
        gc.disable()
        stack.callback(gc.enable)
        log = logging.getLogger("kvpact")
        stack.enter_context(patch.multiple(log, handlers=[_ToTrace(clock)], propagate=False))
        for name, value in HASTY.items() if setup.hasty else ():
            stack.enter_context(patch(name, value))
        if setup.encrypted:  # so that its salts replay too
            stack.enter_context(patch("os.urandom", Random(0).randbytes))
        world = World(clock, setup)
        for rank in world.ranks:
            stack.callback(rank.abandon)
        yield world
