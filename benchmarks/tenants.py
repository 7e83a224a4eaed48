"""What one flooding tenant costs all the others.

    python -m benchmarks.tenants            on real nodes, through `kvpact bench`
    python -m benchmarks.tenants --model    on one node's index, with no network: hits only

The others' chats run alone, and then beside each of three floods. A flood wants `--rate` times as
many blocks as all the others together. Arguments that are not listed here go to `kvpact bench`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from array import array
from itertools import accumulate, count
from pathlib import Path
from random import Random
from typing import NamedTuple

from xxhash import xxh3_128_digest

from kvpact.keys.identity import tenant_id
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.protocol.messages import HELD, Offload, Part
from kvpact.protocol.terms import Terms

FLOODS = ("unread", "repeats", "hot prefix")
FLOODER = "flooder"
RETURNING_SHARE = 0.6  # of turns are followed by another
LONGEST_CHAIN = 128
BLOCK_BYTES = 64 << 10
WARMUP_SHARE = 1 / 3


class Request(NamedTuple):
    at_s: float
    tenant: str
    chain: list[int]


def chats(seed, tenants, requests_per_s, seconds, think_s):
    """The tenants' popularity follows Zipf's law. Pauses are log-normal, with that median."""
    rng, numbers, requests, at_s = Random(seed), count(), [], 0.0
    weights = list(accumulate(1 / rank for rank in range(1, tenants + 1)))
    while (at_s := at_s + rng.expovariate(requests_per_s * (1 - RETURNING_SHARE))) < seconds:
        (tenant,), chain, turn_s = rng.choices(range(tenants), cum_weights=weights), [], at_s
        while turn_s < seconds and len(chain) <= LONGEST_CHAIN - 12:
            chain = chain + [next(numbers) for _ in range(rng.randint(2, 12))]
            requests.append(Request(turn_s, f"tenant {tenant}", chain))
            turn_s += think_s * rng.lognormvariate(0, 1)
            if rng.random() > RETURNING_SHARE:
                break
    return sorted(requests)


def flood(kind, others, rate, think_s):
    """`repeats` asks for each document three times, sooner than chats return. So by hits alone its
    blocks are worth more than the others'."""
    rng, numbers, requests, seconds = Random(kind), count(1 << 30), [], others[-1].at_s
    length = round(sum(len(each.chain) for each in others) / len(others))
    prefix = [next(numbers) for _ in range(length * 3 // 4)] if kind == "hot prefix" else []
    times = 3 if kind == "repeats" else 1
    for _ in range(round(len(others) * rate / times)):
        at_s = rng.uniform(0, seconds)
        chain = prefix + [next(numbers) for _ in range(length - len(prefix))]
        for _ in range(times):
            requests.append(Request(at_s, FLOODER, chain))
            at_s += think_s * rng.uniform(0.1, 0.9)
    return [each for each in requests if each.at_s < seconds]


def serve(index, request, tag):
    """Returns its hits. It matches, reloads and offloads the rest, as a replica would."""
    tenant = tenant_id(request.tenant)
    names = [xxh3_128_digest(b"%b%d" % (tenant, number)) for number in request.chain]
    blocks = [names[0][:4] + name[4:] for name in names]
    held, _ = index.holdings(blocks, index.order, (), SHOW_ALL)
    successors = b"".join(block[4:8] for block in blocks[1:]) + bytes(4)
    index.published.walk(blocks, held, successors, request.at_s, 0.0)
    hits = len(held) - len(held.lstrip(HELD))
    index.published.touch(blocks[:hits], 0.0)
    if rest := blocks[hits:]:
        offload = Offload(tag, bytes(16), len(rest), 1, BLOCK_BYTES, Terms(tenant))
        staging, part = index.begin(offload, request.at_s), Part((0,), (0,), BLOCK_BYTES)
        arrival = index.stage(staging, list(range(len(rest))), rest, part, request.at_s)
        index.settle(tag, index.staged(arrival, array("Q", [0] * len(rest))))
    return hits


def in_model(requests, capacity_blocks, with_tenants=True):
    """The hit ratios of the others, and of the flooder."""
    index, sums = Index(capacity_blocks * BLOCK_BYTES), [[0, 0], [0, 0]]
    for number, request in enumerate(requests):
        served = request if with_tenants else request._replace(tenant=None)
        hits = serve(index, served, xxh3_128_digest(b"%d" % number))
        if request.at_s > requests[-1].at_s * WARMUP_SHARE:
            own = sums[request.tenant == FLOODER]
            own[:] = own[0] + hits, own[1] + len(request.chain)
    others, flooder = (hits / (wanted or 1) for hits, wanted in sums)
    return {"hits": others, "flooder's hits": flooder}


def on_nodes(requests, capacity_blocks, nodes, options):
    with tempfile.TemporaryDirectory() as folder:
        lines = [{"timestamp": 1e3 * at_s, "tenant": t, "hash_ids": c} for at_s, t, c in requests]
        (trace := Path(folder, "trace.jsonl")).write_text("\n".join(map(json.dumps, lines)))
        command = [sys.executable, "-m", "kvpact", "bench", "--json", "--trace", trace]
        command += ["--replicas", 2, "--ranks", 2, "--slice-bytes", BLOCK_BYTES // 2]
        command += ["--store-nodes", nodes, "--capacity", capacity_blocks * BLOCK_BYTES // nodes]
        command += ["--warmup", requests[-1].at_s * WARMUP_SHARE, *options]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    report = json.loads(done.stdout or sys.exit(done.stderr))
    flooder = report["tenants"].pop(FLOODER, {"hit_ratio": 0.0})

    def mean(name):
        others = report["tenants"].values()
        wanted = sum(each["wanted_blocks"] for each in others)
        return sum(each[name] * each["wanted_blocks"] for each in others) / wanted

    return {
        "hits": mean("hit_ratio"),
        "hits on time": mean("hit_on_time_ratio"),
        "flooder's hits": flooder["hit_ratio"],
        "violations": report["violations"],
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--model", action="store_true")
    parser.add_argument("--tenants", type=int, default=5000)
    parser.add_argument("--rate", type=float, default=3)
    parser.add_argument("--requests-per-s", type=float, default=60, help="of the others")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--think", type=float, default=2, help="the median pause of a chat")
    parser.add_argument("--capacity-blocks", type=int, default=3000, help="of the whole store")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--seed", type=int, default=0)
    arguments, options = parser.parse_known_args()
    others = chats(
        arguments.seed,
        arguments.tenants,
        arguments.requests_per_s,
        arguments.seconds,
        arguments.think,
    )
    alone = {}
    for kind in ("none", *FLOODS):
        more = flood(kind, others, arguments.rate, arguments.think) if alone else []
        requests, capacity = sorted(others + more), arguments.capacity_blocks
        if arguments.model:
            figures = in_model(requests, capacity)
            figures["hits without tenant="] = in_model(requests, capacity, False)["hits"]
        else:
            figures = on_nodes(requests, capacity, arguments.nodes, options)
        alone = alone or figures
        cells = [
            f"{name} {value:.3g}" + (f" ({value / alone[name]:.1%})" if alone[name] else "")
            for name, value in figures.items()
        ]
        print(f"{kind:11} {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
