"""What one run does: the options, their defaults and their checks."""

import argparse
import dataclasses
import os
from dataclasses import dataclass

from kvpact.harness.load.contents import DTYPES
from kvpact.sizes import parse_size

SYSTEMS = ("kvpact", "kvpact-valkey", "bare", "valkey", "valkey-gloo", "mooncake")
DEFAULT_CORES = 16
DEFAULT_CAPACITY_BYTES = 8 << 30
DEFAULT_CAPACITY_BLOCKS = 32_768  # small slices would take too long to fill 8 GiB
MIN_SPAN_BYTES = 16  # room for both stamps
# Reloads choose among the newest third of the store, which an LRU still holds.
WINDOWS_IN_STORE = 3


@dataclass(frozen=True)
class Config:
    system: str
    cores: tuple[int, ...]
    store_cores: tuple[int, ...]
    seconds: float
    settle_seconds: float
    slice_bytes: int
    contents: str
    spans: int
    ranks: int
    replica_machines: int
    replicas: int
    stores: int
    threads: int | None
    capacity: int
    blocks: int
    reload_blocks: int
    mix: tuple[float, float]
    skew: float
    depth: int
    rate: float | None
    backlog: int
    huge_pages: bool
    congestion: str
    send: str
    socket_bytes: int | None
    chunk_bytes: int
    client: str
    policy: str
    keys: str
    grouping: str
    staged: bool

    @property
    def block_bytes(self) -> int:
        return self.slice_bytes * self.ranks

    @property
    def replica_chains(self) -> int:
        """How many of one replica's offloads its share of the store holds."""
        return self.capacity // (self.block_bytes * self.blocks * self.replicas)

    @property
    def reload_chains(self) -> int:
        return self.reload_blocks // self.blocks

    @property
    def lanes(self) -> tuple[int, int]:
        """How many offloads and how many reloads a rank's pool has slots for."""
        if not self.rate:
            return self.depth, self.depth
        return max(self.backlog, self.depth), max(1, self.backlog // self.reload_chains)

    @property
    def slots(self) -> int:
        return self.lanes[0] * self.blocks + self.lanes[1] * self.reload_blocks


def positive(convert):
    def parse(text):
        value = convert(text)
        if not 0 < value < float("inf"):
            raise argparse.ArgumentTypeError(f"{text} is not above zero and finite")
        return value

    parse.__name__ = convert.__name__
    return parse


def core_list(text: str) -> tuple[int, ...]:
    """Reads a list as taskset does: `0-7,12`."""
    cores = set()
    for part in text.split(","):
        first, _, last = part.partition("-")
        cores.update(range(int(first), int(last or first) + 1))
    if not cores or not cores <= os.sched_getaffinity(0):
        raise argparse.ArgumentTypeError(f"{text} is not among the cores this process may use")
    return tuple(sorted(cores))


def mix(text: str) -> tuple[float, float]:
    offloads, reloads = map(float, text.split(":"))
    if not (offloads >= 0 and reloads >= 0 and 0 < offloads + reloads < float("inf")):
        raise ValueError(text)
    return offloads, reloads


def add_arguments(parser: argparse.ArgumentParser) -> None:
    count, size, number = positive(int), positive(parse_size), positive(float)
    add = parser.add_argument
    add("system", choices=SYSTEMS)
    add("--seconds", type=number, default=5.0, help="time measured (default 5)")
    add("--settle-seconds", type=number, default=1.0, help="load before that (default 1)")

    add = parser.add_argument_group("cluster").add_argument
    add("--cores", type=core_list, help="such as 0-15 (default: the first 16 allowed)")
    add("--store-cores", type=core_list, help="pin the store here (default: the same cores)")
    add("--ranks", type=count, default=8, help="ranks a replica (default 8)")
    add("--replica-machines", type=count, default=1, help="kvpact's executors a replica")
    add("--replicas", type=count, default=2, help="default 2")
    add("--stores", type=count, default=4, help="store processes (default 4)")
    add("--threads", type=count, help="a kvpact node's threads, or Valkey's io-threads")
    add("--capacity", type=size, help="of the whole store (default 8GiB or 32,768 blocks)")

    add = parser.add_argument_group("work").add_argument
    add("--slice-bytes", type=size, default=2 << 20, help="default 2MiB")
    add("--contents", choices=DTYPES, default="random", help="that slices compress like")
    add("--spans", type=count, default=1, help="spans a slice (default 1)")
    add("--blocks", type=count, default=16, help="blocks an operation (default 16)")
    add("--reload-blocks", type=count, help="blocks a reload, a multiple of --blocks")
    add("--mix", type=mix, default=(60.0, 25.0), help="blocks offloaded:reloaded (default 60:25)")
    add("--skew", type=number, default=0.0, help="Zipf exponent of reloads (default: uniform)")
    add(
        "--keys",
        choices=("placed", "plain"),
        default="placed",
        help="for kvpact: placed (the default) puts a match before every operation",
    )
    add("--depth", type=count, default=2, help="operations a rank has under way (default 2)")
    add("--rate", type=number, help="open loop: blocks a second offered by all replicas")
    add("--backlog", type=count, default=8, help="open loop: chains of each kind that a pool holds")

    add = parser.add_argument_group("tuning of the peers and of bare sockets").add_argument
    add("--huge-pages", action=argparse.BooleanOptionalAction, default=True)
    add("--congestion", default="reno", help="TCP congestion control (default reno)")
    add("--send", choices=("sendfile", "send"), default="sendfile", help="for bare")
    add("--socket-bytes", type=size, help="for bare: socket buffers (default: the kernel's)")
    add("--chunk-bytes", type=size, default=2 << 20, help="for bare: bytes moved in one call")
    add(
        "--grouping",
        choices=("chain", "chain-and-rank", "key"),
        default="chain-and-rank",
        help="what chooses a peer's server (default: %(default)s, which suits them best)",
    )
    add("--staged", action="store_true", help="for Valkey: copy spans through a buffer")
    add("--client", choices=("direct", "redis-py"), default="direct", help="for Valkey")
    add(
        "--policy", choices=("volatile-ttl", "allkeys-lru"), default="volatile-ttl", help="likewise"
    )


def from_arguments(arguments: argparse.Namespace) -> Config:
    """Fills in the defaults that depend on other options. Raises ValueError on a clash."""
    given = Config(**{f.name: getattr(arguments, f.name) for f in dataclasses.fields(Config)})
    free = sorted(os.sched_getaffinity(0) - set(given.store_cores or ()))
    cores = given.cores or tuple(free[:DEFAULT_CORES])
    reload_blocks = given.reload_blocks or given.blocks
    least_bytes = WINDOWS_IN_STORE * given.replicas * reload_blocks * given.block_bytes
    usual_bytes = min(DEFAULT_CAPACITY_BYTES, DEFAULT_CAPACITY_BLOCKS * given.block_bytes)
    config = dataclasses.replace(
        given,
        cores=cores,
        store_cores=given.store_cores or cores,
        reload_blocks=reload_blocks,
        capacity=given.capacity or max(usual_bytes, least_bytes),
    )
    if config.replica_machines > config.ranks:
        raise ValueError("--replica-machines is at most the number of ranks")
    if not cores:
        raise ValueError("--store-cores leaves no core for the ranks")
    if config.capacity < least_bytes:
        raise ValueError(f"reloads of this length need a --capacity of {least_bytes} or more")
    if reload_blocks % config.blocks:
        raise ValueError("--reload-blocks must be a multiple of --blocks")
    if config.spans > 1 and config.system == "bare":
        raise ValueError("bare sockets take no --spans")
    if config.slice_bytes % config.spans or config.slice_bytes < config.spans * MIN_SPAN_BYTES:
        raise ValueError(f"a slice must divide into spans of {MIN_SPAN_BYTES} bytes or more")
    return config
