"""The real walk and real indexes, with no network and no ranks. It is quick, and free of noise.

    python -m benchmarks.chains.model eviction --trace TRACE [--nodes 24] [--capacity-s 31]
    python -m benchmarks.chains.model balance --workload forks
    python -m benchmarks.chains.model cost
    python -m benchmarks.chains.model viral --nodes 1000 --replicas 2000 [--racks 25]

Requests that are due at one instant all match before any of them writes, and all their blocks are
staged before any is published.
"""

import heapq
import json
import random
import sys
from array import array
from collections import Counter, OrderedDict, defaultdict
from itertools import count, groupby, islice, takewhile
from operator import attrgetter

from msgspec.structs import replace

from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.executor.matching.past_homes import HomesInRacks, PastHomes
from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.matching.spares import first_entries
from kvpact.executor.matching.walk import Walk
from kvpact.harness.workloads.trace_file import read_trace
from kvpact.keys.chains import WIDTH, Groups, owner
from kvpact.keys.identity import digest, split_ids
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.protocol import codes
from kvpact.protocol.messages import SUCCESSOR_BYTES, Offload, Part
from kvpact.sizes import MIN_RANGES

from .traffic import SPLIT, new_parser, workload_for

BLOCK_BYTES = 512
TRACE_SPEED = 12
MIXER = 0x9E3779B97F4A7C15F39CC061  # so that every byte of a hash varies

_tags = count()
_due_s = attrgetter("due_s")


class Nodes:
    """As a walk sees the store. A block's hash is also its name."""

    away, stops_at_gaps, past_homes = (), False, None

    def __init__(self, count, capacity_blocks):
        self.owners, self.node_count = range(count), count
        self.groups = Groups(count, min(WIDTH, count))
        self.indexes = [Index(capacity_blocks * BLOCK_BYTES) for _ in self.owners]
        self.now = 0.0
        self.moved, self.counts = Counter(), Counter()
        self.asked, self.first_entries = Counter(), self.owners
        self.executor = 0  # that makes the next match
        self._prompts, self._questions = defaultdict(Prompts), []
        self._watchers, self._names, self._forks = (defaultdict(set) for _ in range(3))  # by place

    def follow(self, store_map):
        """In place of a fixed list. Call it first."""
        self.owners, self.groups = store_map.owners, Groups(MIN_RANGES, WIDTH)
        self.first_entries = first_entries(self.owners)
        table = self.owners, store_map.since, self.groups
        self.past_homes = PastHomes(*table)
        if store_map.racks:
            racks = {n: store_map.racks[member.name] for n, member in enumerate(store_map.members)}
            self.past_homes = HomesInRacks(*table, racks, store_map.racks_since)

    def node_of(self, place):
        return owner(self.owners, place)

    def forks_without(self, place, names):
        """To begin a watch counts as a question, and so does the echo of each addition."""
        if self.executor not in self._watchers[place]:
            self._watchers[place].add(self.executor)
            self.asked[self.node_of(place)] += 1
            return None
        return self._forks[place] if names.isdisjoint(self._names[place]) else None

    def _tell(self, known, blocks):
        for place, own in groupby(sorted(blocks), lambda b: int.from_bytes(b[:4], "little")):
            if new := {block[4 : 4 + SUCCESSOR_BYTES] for block in own} - known[place]:
                known[place] |= new
                self.asked[self.node_of(place)] += len(self._watchers.get(place, ()))

    def usable(self, place):
        return True

    def walk(self, place, ids, successors, answered, terms):
        self._questions.append((place, split_ids(ids), successors, answered))

    def note_head(self, place, heads):
        pass

    def mark_fork(self, place, block):
        self.indexes[self.node_of(place)].published.marks.add(block)
        self._tell(self._forks, [block])

    def withdraw(self, answered):
        pass

    def match(self, hashes):
        """The count of hits, and where each block is read or stored."""
        results = []
        Walk(self, self._prompts[self.executor], hashes, hashes, None, results.append).start()
        self.counts["matches"] += 1
        while not results:
            questions, self._questions = self._questions, []
            self.counts.update(rounds=1, questions=len(questions))
            for question in questions:
                self._answer(*question)
        self._questions.clear()
        (result,) = results
        if copies := result.copies:
            self.counts["copies"] += len(copies)
            copied = [hashes[copy.position] for copy in copies]
            self.reload(copied, [copy.source for copy in copies])
            self.offload(
                [(copied, [copy.target for copy in copies])], [copy.stamp for copy in copies]
            )
        places = [place for place, size in result.plan.pieces for _ in range(size)]
        for place, start, stop in result.shortcuts:
            places[start:stop] = [place] * (stop - start)
        return result.plan.hits, places

    def reload(self, hashes, places):
        for node, ids, _ in self._by_node(hashes, places):
            self.indexes[node].published.touch(ids, 0)
            self.moved[node] += len(ids)

    def offload(self, writes, stamps=None):
        """A copy has `stamps`."""
        staged = []
        for hashes, places in writes:
            for node, ids, positions in self._by_node(hashes, places):
                index = self.indexes[node]
                offload = Offload(digest(next(_tags)), bytes(16), len(hashes), 1, BLOCK_BYTES)
                own = stamps and array("Q", [stamps[at] for at in positions])
                arrival = index.stage(
                    index.begin(offload, 0), positions, ids, Part((0,), (0,), 1), 0, own
                )
                index.staged(arrival, array("Q", [0] * len(ids)))
                staged.append((index, offload))
                self._tell(self._names, ids)
                self.moved[node] += len(arrival.starts)
        for index, offload in staged:
            index.settle(offload.tag, bytes([codes.STORED]) * offload.count)

    def _answer(self, place, blocks, successors, answered):
        index = self.indexes[node := self.node_of(place)]
        self.asked[node] += 1
        held, _ = index.holdings(blocks, index.order, (), SHOW_ALL)
        answered(index.published.walk(blocks, held, successors, self.now, 0.0))

    def _by_node(self, hashes, places):
        batches = defaultdict(lambda: ([], []))
        for at, place in enumerate(places):
            ids, positions = batches[self.node_of(place)]
            ids.append(place.to_bytes(4, "little") + hashes[at])
            positions.append(at)
        return [(node, *batch) for node, batch in batches.items()]


def grown_map(count, founders, racks):
    """The store is founded by so many nodes, and grows by as many at a time."""
    rng, volumes = random.Random(1), [Volume(f"{n:04}", f"{n:04}:1", 1) for n in range(count)]
    named = {v.name: f"rack {n * racks // count}" * bool(racks) for n, v in enumerate(volumes)}
    current = first_map(volumes[:founders], rng, dict(islice(named.items(), founders)))
    for size in range(founders, count + founders, founders):
        clean = Report(clean_at=1 << 30)
        up = {v.name: Record(v, "", report=clean, rack=named[v.name]) for v in volumes[:size]}
        while new := next_map(current, up, (), True, rng):
            current = new
    return current


def roomy_nodes(args):
    nodes = Nodes(args.nodes, 1 << 17)
    if args.racks or args.founders:
        nodes.follow(grown_map(args.nodes, args.founders or args.nodes, args.racks))
    return nodes


def play(nodes, requests, seed):
    """Yields each request's length, and the nodes of its hits."""
    for nodes.now, together in groupby(requests, _due_s):
        writes = []
        for request in together:
            hashes = [((key + (seed << 80)) * MIXER % 2**96).to_bytes(12) for key in request.chain]
            hits, places = nodes.match(hashes)
            yield len(hashes), list(map(nodes.node_of, places[:hits]))
            nodes.reload(hashes[:hits], places[:hits])
            writes.append((hashes[hits:], places[hits:]))
        nodes.offload(writes)


def lru_hits(requests, capacity_blocks):
    held, hits = OrderedDict(), 0
    for request in requests:
        hits += sum(1 for _ in takewhile(held.__contains__, request.chain))
        for key in reversed(request.chain):
            held[key] = None
            held.move_to_end(key)
        while len(held) > capacity_blocks:
            held.popitem(last=False)
    return hits


def costs(nodes):
    """For each match."""
    counts, names = nodes.counts, ("rounds", "questions", "walker_calls", "node_calls")
    return {name: round(counts[name] / counts["matches"], 2) for name in names if counts[name]}


def eviction(args):
    trace = replace(read_trace(args.trace), split=SPLIT, copies=args.copies, speed=TRACE_SPEED)
    requests = list(trace.requests(0, 1, 0))
    distinct = len({key for request in requests for key in request.chain})
    blocks = round(distinct * args.capacity_s / trace.recorded[-1].at_s / args.nodes)
    first, last = (round(len(requests) * share) for share in args.part)
    requests, nodes = requests[first:last], Nodes(args.nodes, blocks)
    played = [(size, len(read)) for size, read in play(nodes, requests, args.seed)]
    wanted, hits = map(sum, zip(*played, strict=True))
    over_lru = hits / lru_hits(requests, blocks * args.nodes)
    return {"blocks_a_node": blocks, "hits": hits / wanted, "over_lru": over_lru} | costs(nodes)


def balance(args):
    """`kept` is the share of hits that come before a node's first. Copies would keep more."""
    workload, nodes = workload_for(args), roomy_nodes(args)
    each = [workload.requests(replica, args.replicas, 0) for replica in range(args.replicas)]
    end_s = args.warmup + args.seconds
    due = takewhile(lambda request: request.due_s < end_s, heapq.merge(*each, key=_due_s))
    warmup, lost, hits = None, Counter(), 0
    for _, read in play(nodes, due, args.seed):
        if nodes.now >= args.warmup:
            warmup, hits = warmup or nodes.moved.copy(), hits + len(read)
            lost.update({node: len(read) - read.index(node) for node in set(read)})
    moved = nodes.moved - warmup
    return {
        "busiest_over_mean": max(moved.values()) * args.nodes / moved.total(),
        "kept_mean": 1 - lost.total() / args.nodes / hits,
        "kept_worst": 1 - max(lost.values()) / hits,
        "copies": nodes.counts["copies"],
    } | costs(nodes)


def cost(args):
    """Of one match of each kind, with the Python calls of the walker and of all nodes' indexes."""
    nodes, rng, figures = roomy_nodes(args), random.Random(args.seed), {}

    def fresh(count):
        return [rng.randbytes(12) for _ in range(count)]

    def serve(chain):
        nodes.now += 0.05
        hits, places = nodes.match(chain)
        nodes.offload([(chain[hits:], places[hits:])])
        return chain

    def count_call(frame, event, _):
        module = frame.f_globals.get("__name__", "")
        if event == "call" and module.startswith("kvpact."):
            nodes.counts["node_calls" if module.startswith("kvpact.node.") else "walker_calls"] += 1

    prompts = {"": [], "short prompt, ": fresh(10), "long prompt, ": fresh(200)}
    for prompt in list(prompts.values()) * 200:
        serve(prompt + fresh(20))
    kinds = {"16 new": ([], 0, 16), "8 stored, 8 new": ([], 8, 8)}
    for name, prompt in prompts.items():
        kinds[f"{name}300 new"] = prompt, 0, 300
        kinds[f"{name}200 stored, 100 new"] = prompt, 200, 100
    for kind, (prompt, stored, new) in kinds.items():
        chains = [
            serve(prompt + fresh(stored + rng.randrange(4))) if stored else prompt
            for _ in range(50)
        ]
        nodes.counts.clear()
        for chain in [chain + fresh(new) for chain in chains]:
            sys.setprofile(count_call)
            nodes.match(chain)
            sys.setprofile(None)
        figures[kind] = costs(nodes)
    return figures


def viral(args):
    """Half of all requests begin with one prompt, and each then has new blocks of its own. The
    figures are of the last third."""
    nodes, rng, (shared, own) = roomy_nodes(args), random.Random(args.seed), args.blocks
    prompt, total = [rng.randbytes(12) for _ in range(shared)], args.requests * args.nodes
    for number in range(total):
        nodes.now = number / (args.node_rate * args.nodes)
        nodes.executor = rng.randrange(args.replicas)
        if number == 2 * total // 3:
            copied = nodes.counts["copies"]
            nodes.moved.clear(), nodes.asked.clear(), nodes.counts.clear()
        chain = prompt * (number % 2) + [rng.randbytes(12) for _ in range(own)]
        hits, places = nodes.match(chain)
        assert hits == len(chain) - own or number == 1
        nodes.reload(chain[:hits], places[:hits])
        nodes.offload([(chain[hits:], places[hits:])])
    return {
        f"{name}_over_mean": round(max(each.values()) * args.nodes / each.total(), 2)
        for name, each in (("questions", nodes.asked), ("bytes", nodes.moved))
    } | {"copies_of_prompt": round(copied / shared), **costs(nodes)}


MEASURES = {"eviction": eviction, "balance": balance, "cost": cost, "viral": viral}


def parse(arguments=None):
    parser = new_parser(__doc__, MEASURES)
    add = parser.add_argument
    add("--copies", type=int, default=1, help="of the trace")
    add("--part", type=float, nargs=2, default=(0, 1), help="of the trace, such as 0.5 1")
    add("--capacity-s", type=float, default=31, help="of the trace's new blocks")
    add("--rate", type=float, default=30_000, help="blocks a second in all")
    add("--seed", type=int, default=0, help="of the hashes")
    add("--racks", type=int, default=0, help="of a store in etcd, in place of a fixed list")
    add("--founders", type=int, help="likewise; the store has grown from so many nodes")
    add("--blocks", type=int, nargs=2, default=(16, 20), help="of the viral prompt, and after it")
    add("--requests", type=int, default=300, help="for each node")
    add("--node-rate", type=float, default=2.56, help="requests a second for each node")
    return parser.parse_args(arguments)


def measure(args):
    return MEASURES[args.measure](args)


if __name__ == "__main__":
    print(json.dumps(measure(parse())))
