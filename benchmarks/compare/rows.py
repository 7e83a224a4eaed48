"""The rows of the comparison, with each system in the best shape found for it.

kvpact's queues are no deeper than keeps its reloads inside their budget.

A row is a function of `measure(row, {name: options})`, which runs the systems in turn and returns
their median blocks a second. journal/peers.md has the shapes that lost.
"""

import os
from functools import partial

WORK = {  # what all the systems of a row are given
    "2MiB": "--slice-bytes 2MiB --capacity 16GiB",
    "640KiB": "--slice-bytes 640KiB --capacity 16GiB",
    "160-spans": "--slice-bytes 524800 --spans 160",  # 512 KiB, rounded up to equal spans
    "64KiB": "--slice-bytes 64KiB",
    "4KiB": "--slice-bytes 4KiB",
}
SHAPES = {
    "2MiB": {
        "kvpact": "kvpact --depth 2",
        "bare": "bare --stores 16",
        "bare-small-chunks": "bare --stores 16 --chunk-bytes 256KiB --socket-bytes 256KiB",
        "valkey": "valkey --stores 16 --depth 1",
        "valkey-gloo": "valkey-gloo --stores 16 --replicas 4",
        "mooncake": "mooncake --stores 16 --replicas 1",
    },
    "640KiB": {
        "kvpact": "kvpact --depth 3",
        "bare": "bare --stores 16",
        "valkey": "valkey --stores 16 --depth 1",
    },
    "160-spans": {
        "kvpact": "kvpact --depth 4",
        "valkey": "valkey --stores 16 --depth 1",
        "mooncake": "mooncake --stores 16 --replicas 1",
    },
    "64KiB": {
        "kvpact": "kvpact --depth 20 --stores 6",
        "bare": "bare --stores 16",
        "valkey": "valkey --stores 8 --depth 4",
        "valkey-gloo": "valkey-gloo --replicas 4 --depth 4",
        "mooncake": "mooncake --replicas 1",
    },
    "4KiB": {
        "kvpact": "kvpact --depth 24",
        "bare": "bare --stores 16",
        "valkey": "valkey --stores 8 --depth 48",
        "valkey-gloo": "valkey-gloo --replicas 4 --depth 4",
        "mooncake": "mooncake --replicas 1",
    },
}
RUNS = {
    size: {name: f"{shape} {WORK[size]}" for name, shape in shapes.items()}
    for size, shapes in SHAPES.items()
}
LARGE = RUNS["2MiB"]
LONG_OPERATIONS = {
    "4KiB": {"kvpact": "kvpact --depth 64 --stores 12 --slice-bytes 4KiB"},
    "2MiB": {
        "kvpact": "kvpact --depth 2 --capacity 32GiB",
        "bare": "bare --stores 16 --depth 1 --capacity 32GiB",
    },
}
PAIR = ("kvpact", "valkey")
RANK_CORES = 24


def throughput(size: str, measure) -> None:
    measure(size, RUNS[size])


def long_operations(size: str, measure) -> None:
    """128 blocks an operation. `kvpact-plain` is the same work with plain keys and no match."""
    runs = {name: f"{shape} --blocks 128" for name, shape in LONG_OPERATIONS[size].items()}
    measure(f"128x{size}", runs | {"kvpact-plain": f"{runs['kvpact']} --keys plain"})


def capacity(measure) -> float:
    return measure("capacity", {"kvpact": LARGE["kvpact"]}, needed=True)["kvpact"]


def latency(measure) -> None:
    """Valkey saturated by one operation a rank, then the others offered what it carried."""
    rate = measure("latency", {"valkey": LARGE["valkey"]}, needed=True)["valkey"]
    offered = {name: f"{LARGE[name]} --rate {rate:.0f}" for name in ("kvpact", "bare")}
    others = {
        "valkey-at-90%": f"{LARGE['valkey']} --rate {0.9 * rate:.0f}",
        "valkey-by-key": f"{LARGE['valkey']} --grouping key",
    }
    measure("latency", offered | others)


def long_reloads(blocks: int, seconds: int, measure) -> None:
    """Offloads at half of capacity, and reloads at a fifth. 1,024 blocks need 70 GiB of memory."""
    work = f"--replicas 1 --backlog 16 --mix 5:2 --rate {0.7 * capacity(measure):.0f}"
    work += f" --reload-blocks {blocks} --seconds {seconds}"
    work += f" --capacity {max(16, blocks * 3 // 64)}GiB"
    measure(f"reload-{blocks}", {"kvpact": f"{LARGE['kvpact']} {work}"})


def overload(measure) -> None:
    work = f"--rate {3 * capacity(measure):.0f} --capacity 32GiB"
    measure("overload", {"kvpact": f"{LARGE['kvpact']} {work}"})


def one_node(cores: int, measure) -> None:
    """The node has the last cores to itself; the ranks have up to 24 others."""
    allowed = [str(core) for core in sorted(os.sched_getaffinity(0))]
    work = f"--stores 1 --store-cores {','.join(allowed[-cores:])}"
    work += f" --cores {','.join(allowed[:-cores][:RANK_CORES])}"
    shapes = {"kvpact": f"{LARGE['kvpact']} --replicas 3", "bare": LARGE["bare"]}
    measure(f"node-{cores}", {name: f"{shape} {work}" for name, shape in shapes.items()})


def variant(row: str, size: str, work: str, names: tuple[str, ...], measure) -> None:
    measure(row, {name: f"{RUNS[size][name]} {work}" for name in names})


VARIANTS = {
    "mix-5:95": ("2MiB", "--mix 5:95", PAIR),
    "skew": ("2MiB", "--mix 5:95 --skew 1.2", PAIR),
    "odd-large": ("2MiB", "--slice-bytes 1500001", PAIR),
    "odd-small": ("64KiB", "--slice-bytes 70001", PAIR),
    "plain-keys": ("2MiB", "--keys plain", ("kvpact",)),
    "spans-2MiB": ("2MiB", "--spans 128", ("kvpact",)),
    "spans-64KiB": ("64KiB", "--spans 64", ("kvpact",)),
    "ranks-1": ("2MiB", "--ranks 1 --replicas 16", PAIR),
    "ranks-4": ("2MiB", "--ranks 4 --replicas 4", PAIR),
    "ranks-16": ("2MiB", "--ranks 16 --replicas 1", PAIR),
}
PARTS = {  # each is sized to take under 13 minutes
    "throughput": {size: partial(throughput, size) for size in SHAPES},
    "long-operations": {f"128x{size}": partial(long_operations, size) for size in LONG_OPERATIONS},
    "waits": {
        "latency": latency,
        "reload-128": partial(long_reloads, 128, 10),
        "reload-1024": partial(long_reloads, 1024, 20),
        "overload": overload,
    },
    "node": {f"node-{cores}": partial(one_node, cores) for cores in (1, 2, 4, 8, 16)},
    "variants": {row: partial(variant, row, *spec) for row, spec in VARIANTS.items()},
}
ROWS = {row: function for part in PARTS.values() for row, function in part.items()}
