"""Everything that defines a run. Every machine and process of the run holds the same plan."""

import bisect
import re
from typing import Literal

import msgspec

from kvpact.harness.cluster.network import Link
from kvpact.harness.cluster.process import machine_of
from kvpact.harness.workloads import Tenants, Trace, Workload
from kvpact.harness.workloads.requests import POSITION_BITS, is_chosen
from kvpact.store_option.locator import EtcdStore, FixedStore, ValkeyStore, parse_store

RELAYED_ACTIONS = ("partition", "slow")
RANK_TARGETS = ("rank", "scheduler", "executor", "leader")
SHARING_TARGETS = ("machine", "keeper", "starter")  # these matter where ranks share an executor
EXECUTOR_TARGETS = ("executor", "keeper")  # which kvpact replaces by itself
STORE_TARGETS = ("node", "disk", "etcd")
STORE_LINGER_S = 5.0  # after the load, for which a machine's nodes serve the others' last work
RECOMPUTE_BYTES_PER_S = 6 * 10**9


class Fault(msgspec.Struct, frozen=True, omit_defaults=True):
    """One action on one target: planned in a schedule, or recorded as it happened."""

    at_s: float
    action: str
    target: str  # one of the targets above, or "replica"
    index: int  # the node's, the etcd member's or the replica's
    rank: int = 0
    for_s: float | None = None  # None: to the end of the run
    options: dict[str, str] = {}

    @property
    def until_s(self) -> float:
        return float("inf") if self.for_s is None else self.at_s + self.for_s

    @property
    def in_replica(self) -> bool:
        return self.target not in STORE_TARGETS

    @property
    def touches_store(self) -> bool:
        return self.spares_ranks or self.options.get("from") == "all"

    @property
    def spares_ranks(self) -> bool:
        """Whether the ranks still run and reach each other."""
        return not self.in_replica or self.needs_etcd or self.options.get("from") == "store"

    @property
    def is_orderly(self) -> bool:
        """Such a step is planned like a fault, but breaks nothing."""
        return self.action in ("switch", "retire", "erase")

    @property
    def only_concerns_map(self) -> bool:
        """Such a step leaves every block within the ranks' reach, so it excuses nothing."""
        return self.target == "etcd" or self.action in ("join", "drain", "isolate")

    @property
    def needs_etcd(self) -> bool:
        return self.only_concerns_map or self.action == "readdress"

    @property
    def subject(self) -> str:
        if self.target in ("rank", "scheduler", "executor", *SHARING_TARGETS):
            return f"{self.target}:{self.index}.{self.rank}"
        return f"{self.target}:{self.index}"

    def __str__(self) -> str:
        options = {"for": f"{self.for_s:.3g}"} if self.for_s else {}
        words = [f"{name}={value}" for name, value in (options | self.options).items()]
        return " ".join([self.action, self.subject, *words])


class Spread(msgspec.Struct, frozen=True):
    """How a run lies over several machines."""

    rank_machines: list[str]
    store_machines: list[str]
    first_port: int
    start_unix_s: float
    etcd_machines: list[str] = []


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    name: str  # keeps this run's blocks apart from an earlier run's in the same store
    workload: Workload
    replicas: int
    ranks: int
    slice_bytes: int
    slots: int  # for each rank: this many to offload from, and as many to reload into
    seconds: float  # of load, the warm-up included
    warmup_s: float = 0.0
    patience_s: float = 1.0  # an operation that cannot be submitted this long after it is due
    store_nodes: int
    capacity_bytes: int  # of one node
    store: str | None = None  # a store that the run does not start
    store_options: list[str] = []
    etcd_members: int = 0  # of an etcd that the run starts, for its nodes' map
    max_queued_blocks: int | None = None
    placed_keys: bool = False  # chains are matched; otherwise looked up, under plain keys
    # The calls that have an id. With "matches", lookups have one too, and the others a label.
    ids: Literal["all", "matches", "none"] = "all"
    prompt_cache: bool = False  # replicas hold the shared prompts, and never reload them
    deadline_s: float | None = None  # of matches, lookups and reloads
    naive_retries: bool = False
    own_cores: bool = False
    system_cores: int = 0  # that the nodes and the executors are confined to; 0: not confined
    valkey: str | None = None  # the program that the run starts as its nodes
    node_sample_s: float = 0.5
    faults: list[Fault] = []
    spread: Spread | None = None
    node_link: Link | None = None  # of each node
    replica_link: Link | None = None  # of each replica, between all its ranks and the store
    loopback_link: Link | None = None  # one that all traffic shares, the ranks' own included
    cap_device: str | None = None  # on each store machine, the device to cap to its nodes' links
    recompute_bytes_per_s: int = RECOMPUTE_BYTES_PER_S  # sets the time that a reload may take
    # Staged ones, to which each replica's ranks are dealt. None in histories up to 0.8, where each
    # rank had its own executor, and a frozen one was not replaced.
    replica_machines: int | None = None
    contents: str = "random"  # of the slices
    disk_capacity_bytes: int = 0  # of one node
    disk_write_share: float = 1.0  # of a node's new bytes, that its disk may take
    disk_dir: str | None = None  # in which the run makes a folder for its disks
    retain_s: float | None = None
    retain_share: float = 1.0  # of the requests ask for that
    expire_s: float | None = None  # of every offload
    copies: int = 1  # likewise
    copies_share: float = 1.0  # of the tenants ask for that many, and the others for one
    racks: int = 0  # each has a stretch of the nodes; 0 if they name none

    @property
    def machines(self) -> list[str]:
        if not (spread := self.spread):
            return [""]
        return sorted({*spread.rank_machines, *spread.store_machines, *spread.etcd_machines})

    @property
    def makes_links(self) -> bool:
        """Whether the run needs a private network. Otherwise any links are real ones."""
        return bool(self.node_link or self.replica_link) and not (self.spread or self.store)

    @property
    def can_relay(self) -> bool:
        """A relay must share a network with the ranks, to tell whose connections it carries."""
        return not (self.spread or self.replica_link)

    @property
    def named_store(self) -> FixedStore | EtcdStore | ValkeyStore | None:
        return parse_store(self.store) if self.store else None

    @property
    def has_map(self) -> bool:
        return bool(self.etcd_members) or isinstance(self.named_store, EtcdStore)

    @property
    def has_data_dirs(self) -> bool:
        return any(word.partition("=")[0] == "--data-dir" for word in self.store_options)

    @property
    def disks_take_all(self) -> bool:
        return bool(self.disk_capacity_bytes) and self.disk_write_share == 1

    @property
    def on_valkey(self) -> bool:
        return bool(self.valkey) or isinstance(self.named_store, ValkeyStore)

    def rack_of(self, node: int) -> int:
        return node * self.racks // self.store_nodes

    def nodes_in(self, rack: int) -> list[int]:
        return [node for node in range(self.store_nodes) if self.rack_of(node) == rack]

    def machine_ranks(self, replica: int, rank: int) -> list[int]:
        """The ranks that share this one's machine, and so its executor."""
        if self.replica_machines is None:
            return [rank]
        homes: list[object]
        if self.spread:
            names, first = self.spread.rank_machines, replica * self.ranks
            dealing = self.replicas * self.ranks, len(names)
            homes = [names[machine_of(first + each, *dealing)] for each in range(self.ranks)]
        else:
            dealing = self.ranks, self.replica_machines
            homes = [machine_of(each, *dealing) for each in range(self.ranks)]
        return [each for each, home in enumerate(homes) if home == homes[rank]]

    def is_on_one_machine(self, replica: int) -> bool:
        return bool(self.replica_machines) and len(self.machine_ranks(replica, 0)) == self.ranks

    def shares_executor(self, replica: int, rank: int) -> bool:
        return len(self.machine_ranks(replica, rank)) > 1

    def must_replace(self, fault: Fault) -> bool:
        """Whether it freezes an executor or a keeper, and not the ranks that can replace it."""
        freezes = fault.action == "pause" and fault.target in EXECUTOR_TARGETS
        return freezes and self.replica_machines is not None

    def without_password(self) -> "Plan":
        store = self.store and re.sub(r"(?s)://.*@", "://", self.store)
        return msgspec.structs.replace(self, store=store)

    def late_nodes(self, after_s: float = -1) -> set[int]:
        """The nodes that join after this time."""
        return {f.index for f in self.faults if f.action == "join" and f.at_s > after_s}

    def switch_times(self, replica: int) -> list[float]:
        """When the replica moves to generation 1, 2 and so on."""
        return sorted(f.at_s for f in self.faults if f.action == "switch" and f.index == replica)

    @property
    def tenants(self) -> list[str]:
        return self.workload.tenants if isinstance(self.workload, Tenants | Trace) else []

    @property
    def copies_by_tenant(self) -> list[int]:
        """First for calls without a tenant, then for each of `tenants`."""
        numbers = range(1 + len(self.tenants))
        return [self.copies if is_chosen(number, self.copies_share) else 1 for number in numbers]

    def retired_by(self, retire: Fault) -> int:
        """The generation that the replica has at the time, or else the one that it left last."""
        if "number" in retire.options:  # it has happened, and perhaps later than planned
            return int(retire.options["number"])
        current = bisect.bisect(self.switch_times(retire.index), retire.at_s)
        return current if retire.options.get("generation") == "current" else current - 1

    def first_write(self, replica: int, op_id: int) -> int:
        """The number of an offload's first write; the others follow it. Unique in the run."""
        return (op_id * self.replicas + replica) << POSITION_BITS
