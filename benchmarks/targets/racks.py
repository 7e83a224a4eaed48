"""The loss of a rack, and a prompt that is in half of all requests."""

import argparse
import contextlib
import json
import os
import statistics
import sys
import time
from collections.abc import Iterator
from itertools import count

from kvpact import Completion, Executor, HostPool
from kvpact.harness.cluster import Context, LocalStore, Node
from kvpact.harness.load.rank import NAMESPACE

from .runs import report_of

NODES, CHAINS, BLOCKS, AT_ONCE = 48, 4000, 100, 20
WATCH_S, GAP_S = 4.0, 0.02  # for so long after the loss, a new chain comes this often
PROMPTS = ("4 20", "16 20", "200 100")


@contextlib.contextmanager
def _store(racks: int, etcd: bool) -> Iterator[LocalStore]:
    with open(os.devnull, "a+b") as log, LocalStore(Context(log)) as store:
        if etcd:
            store.add_etcd([store.address()])
        for number, address in enumerate(sorted(store.address() for _ in range(NODES))):
            flags = ["--rack", f"rack-{number * racks // NODES}"] if racks else []
            store.add_node("32MiB", "--threads", 1, *flags, address=address)
        store.start()
        yield store


def _replica(store: LocalStore) -> Executor:
    options = {"ranks": [store.address()], "namespace": NAMESPACE, "generation": "weights"}
    executor = Executor(HostPool(AT_ONCE * BLOCKS, 256), store=store.url, rank=0, **options)
    store.enter_context(executor).wait_ready(60)
    return executor


def _chain(name: object, blocks: int = BLOCKS) -> list[bytes]:
    return [f"{name} {position}".encode() for position in range(blocks)]


def _serve(executor: Executor, kind: str) -> int:
    """Offloads all chains, or reloads their hits. Returns how many blocks that moved."""
    moved = 0
    for first in range(0, CHAINS, AT_ONCE):
        matches = [executor.match(None, _chain(first + n)) for n in range(AT_ONCE)]
        calls = []
        for number, found in enumerate([match.result(30) for match in matches]):
            if keys := found.keys[: found.leading_hits] if kind == "reload" else found.keys:
                slots = range(number * BLOCKS, number * BLOCKS + len(keys))
                calls.append(getattr(executor, kind)(None, keys, slots))
        moved += sum([*call.result(30).ok, False].index(False) for call in calls)
    return moved


def _store_new_chains(executor: Executor, name: str) -> tuple[float, float]:
    """Returns when the last came that was not stored whole, and the longest that any took."""
    slowest_s = 0.0
    began_s, numbers, failed_s, due_s = time.monotonic(), count(), 0.0, 0.0
    came_s: dict[int, float] = {}  # by the id of the chain's open call
    ids = count(time.monotonic_ns())

    def go_on(done: Completion, at_s: float) -> float:
        if done.kind == "match" and done.end.placed:
            came_s[op_id := next(ids)] = at_s
            if executor.offload(op_id, done.keys, range(BLOCKS)).accepted:
                return 0.0
            return came_s.pop(op_id)
        return 0.0 if all(done.ok) else at_s

    while came_s or due_s < WATCH_S:
        if time.monotonic() - began_s >= due_s < WATCH_S:
            came_s[op_id := next(ids)], due_s = due_s, due_s + GAP_S
            if not executor.match(op_id, _chain((name, next(numbers)))).accepted:
                failed_s = came_s.pop(op_id)
        for done in executor.poll():
            slowest_s = max(slowest_s, time.monotonic() - began_s - came_s[done.op_id])
            failed_s = max(failed_s, go_on(done, came_s.pop(done.op_id)))
        time.sleep(0.001)
    return failed_s, slowest_s


def _lose(executor: Executor, rack: list[Node], action: str) -> tuple[float, ...]:
    for node in rack:
        getattr(node, action)()
    times_s = _store_new_chains(executor, action + rack[0].address)
    return _serve(executor, "reload") / (CHAINS * BLOCKS), *times_s


def _losses(racks: int, etcd: bool, named: bool) -> dict:
    with _store(racks * named, etcd) as store:
        executor, size, results = _replica(store), NODES // racks, []
        assert _serve(executor, "offload") == CHAINS * BLOCKS
        for number, action in enumerate(("pause", "pause", "kill")):
            rack = store.nodes[number * size : (number + 1) * size]
            results.append(_lose(executor, rack, action))
            for node in rack if action == "pause" else ():
                node.resume()
            while action == "pause" and sum(executor.stats().nodes.values()) < NODES:
                time.sleep(0.1)
    kept, failed_s, slowest_s = zip(*results, strict=True)
    print(json.dumps([racks, etcd, named, kept, failed_s, slowest_s]), file=sys.stderr, flush=True)
    figures = {"kept": statistics.mean(kept), "kept_worst": min(kept)}
    figures |= {"last_failure_s": max(failed_s), "slowest_s": max(slowest_s)}
    return {name: round(value, 3) for name, value in figures.items()}


def lost_rack(args: argparse.Namespace) -> dict:
    """The hits that remain without one rack of 48 nodes, and when new chains are stored whole.
    Two racks are paused in turn, and then a third is killed."""
    os.environ.setdefault("KVPACT_LOG", "error")
    return {
        f"{racks} racks, {'etcd' if etcd else 'fixed list'}": _losses(racks, etcd, named=True)
        for racks in (6, 12)
        for etcd in (False, True)
    } | {"6 racks, fixed list, no --rack": _losses(6, etcd=False, named=False)}


def viral_questions(args: argparse.Namespace) -> dict:
    """The busiest of 48 real nodes over the mean, when half of all matches have one prompt."""
    os.environ.setdefault("KVPACT_LOG", "error")
    with _store(6, etcd=False) as store:
        replicas, prompt, chats = [_replica(store) for _ in range(4)], _chain("prompt", 16), count()
        keys = replicas[0].match(None, prompt + _chain("first", 20)).result(30).keys
        assert all(replicas[0].offload(None, keys, range(len(keys))).result(30).ok)
        for _ in range(2):  # the first lot warms it up
            before = [node.stats().requests for node in store.nodes]
            for number in range(3000):
                chains = [prompt * (number % 2) + _chain(next(chats), 20) for _ in replicas]
                for match in list(map(Executor.match, replicas, [None] * len(chains), chains)):
                    assert match.result(30).leading_hits == len(prompt) * (number % 2)
        asked = [n.stats().requests - then for n, then in zip(store.nodes, before, strict=True)]
    return {"over_mean": round(max(asked) / statistics.mean(asked), 2)}


def viral_bytes(args: argparse.Namespace) -> dict:
    """The same for questions and bytes, in the model of 400 and 1,000 nodes. It takes minutes."""
    return {
        f"{nodes} nodes, blocks {blocks}": report_of(
            sys.executable,
            f"benchmarks.chains.model viral --nodes {nodes} --replicas {2 * nodes} "
            f"--racks {nodes // 40} --blocks {blocks}",
        )
        for nodes in (400, 1000)
        for blocks in PROMPTS
    }
