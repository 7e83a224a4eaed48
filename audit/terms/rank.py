"""One rank that holds one or more shards. It gets whole keys from the traffic, and keeps none."""

import contextlib
import os
import re
import select
import struct
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from msgspec import json

import kvpact
from audit.rank import DAMAGED, NOISE, hashes_of, names_of, places_of

SHARDS = 4
GATEWAY = "127.0.0.1:7480"  # on the machine of the replica of one rank
REPORTING = threading.Lock()
MAGIC = b"\xf1audit\x1f\x7f"
MARK = struct.Struct("<8sIQBH")  # the magic, the write, the block, the shard and the stretch
STRETCH = 512  # each has a mark, so that a scan finds a part of a slice too
MARKED = re.compile(re.escape(MAGIC) + b"(....)", re.DOTALL)


def shard_of(write, block, shard, size):
    start = (write * 7919 + block * 31 + shard) * 2 % (1 << 20)
    data = bytearray(NOISE[start : start + size])
    for stretch, at in enumerate(range(0, size - MARK.size, STRETCH)):
        MARK.pack_into(data, at, MAGIC, write, block, shard, stretch)
    return data


def write_in(data, block, shard):
    write = MARK.unpack_from(data)[1]
    return write if data == shard_of(write, block, shard, len(data)) else DAMAGED


def writes_in_file(path):
    return {int.from_bytes(write, "little") for write in set(MARKED.findall(path.read_bytes()))}


def report(event, **fields):
    with REPORTING:
        sys.stdout.buffer.write(json.encode({"e": event, "t": time.monotonic(), **fields}) + b"\n")
        sys.stdout.buffer.flush()


class Rank:
    def __init__(self, slots, shard_bytes, **options):
        each = SHARDS // len(options["ranks"])
        shards = range(options["rank"] * each, (options["rank"] + 1) * each)
        if each > 1:
            options["shards"] = list(shards)
        self.parts = {
            s: slice(i * shard_bytes, (i + 1) * shard_bytes) for i, s in enumerate(shards)
        }
        self.pool = kvpact.HostPool(slots=slots, slice_bytes=each * shard_bytes)
        namespace = kvpact.Namespace(model="audit", dtype="bfloat16")
        self.executor = kvpact.Executor(self.pool, namespace=namespace, **options)
        self.shard_bytes, self.store, self.catalog = shard_bytes, options["store"], None
        self.free, self.open, self.routers = deque(range(slots)), {}, ThreadPoolExecutor(4)

    def call(self, call):
        op, kind, blocks = call["op"], call["kind"], call["blocks"]
        needed = len(blocks) if kind in ("offload", "reload") else 0
        if needed > len(self.free) or (kind in ("peek", "prefetch") and not self.catalog):
            return report("skipped", op=op)
        if kind in ("peek", "prefetch"):
            return self.routers.submit(self.peek, call)
        arguments, options = self.prepare(call, [self.free.popleft() for _ in range(needed)])
        submission = getattr(self.executor, kind)(None, *arguments, **options)
        self.open[submission] = call
        if not submission.accepted:
            self.finish(submission.result())

    def prepare(self, call, slots):
        """Fills the slots, and gives the call's arguments and keywords."""
        op, kind, blocks = call["op"], call["kind"], call["blocks"]
        keys = list(map(bytes.fromhex, call["keys"])) if call["keys"] else hashes_of(blocks)
        options = {"label": op, **call["terms"]}
        for block, slot in zip(blocks, slots, strict=False):
            for shard, part in self.parts.items():
                is_write = kind == "offload"
                size = self.shard_bytes
                self.pool[slot][part] = (
                    shard_of(op, block, shard, size) if is_write else bytes(size)
                )
        if kind == "offload":
            options["if_absent"] = True
        report("sent", op=op)
        return [keys, slots] if slots else [keys], options

    def ask(self, call):
        """The hits and the reason, from the catalog or from the gateway."""
        hashes = hashes_of(call["blocks"])
        if call["op"] % 2:
            found = getattr(self.catalog, call["kind"])(hashes, **call["terms"])
            return found.leading_hits, found.reason
        query = {"identity": self.identity, "hashes": [each.hex() for each in hashes]}
        with contextlib.closing(HTTPConnection(GATEWAY, timeout=10)) as gateway:
            gateway.request("POST", f"/{call['kind']}", json.encode(query | call["terms"]))
            found = json.decode(gateway.getresponse().read())
        return found["leading_hits"], found["reason"]

    def peek(self, call):
        report("sent", op=call["op"])
        try:
            hits, reason = self.ask(call)
        except Exception as error:  # noqa: BLE001 (a thread of a pool would hide it)
            return report("raised", error=repr(error))
        verdicts = ("h" * hits).ljust(len(call["blocks"]), "m")
        unknown = {"names": [None] * len(verdicts), "retained": [False] * len(verdicts)}
        reasons = [reason] if reason else []
        report("done", op=call["op"], verdicts=verdicts, reasons=reasons, **unknown)

    def finish(self, done):
        self.describe(self.open.pop(done.submission), done)
        self.free.extend(done.slots)

    def describe(self, call, done):
        extra = {"t": time.monotonic()}
        if done.kind == "reload":
            extra["writes"] = [
                {write_in(bytes(self.pool[slot][p]), block, s) for s, p in self.parts.items() if ok}
                for block, slot, ok in zip(call["blocks"], done.slots, done.ok, strict=True)
            ]
        if done.kind == "match" and done.end.placed:
            extra["keys"] = [key.hex() for key in done.keys]
        report(
            "done",
            op=call["op"],
            verdicts="".join(verdict[0] for verdict in done.verdicts),
            reasons=sorted(filter(None, set(done.reasons))),
            names=names_of(done.exact_keys),
            places=places_of(done.keys),
            exact_keys=[key and key.hex() for key in done.exact_keys],
            retained=list(map(bool, getattr(done, "retained", [False] * len(done.verdicts)))),
            cause=getattr(done, "miss_cause", None),
            **extra,
        )

    def report_stats(self):
        stats = self.executor.stats()
        sick = [node for node, share in stats.nodes.items() if share < 1]
        report("stats", ready=stats.ready, pid=stats.executor_pid, sick=sick)
        if stats.ready and len(self.parts) == SHARDS and not self.catalog:
            self.identity = self.executor.identity
            self.catalog = kvpact.Catalog(self.store, self.identity)

    def run(self):
        unread, stats_due = b"", 0
        while True:
            if 0 in select.select([0, self.executor], [], [], 0.1)[0]:
                if not (data := os.read(0, 1 << 16)):
                    break
                *lines, unread = (unread + data).split(b"\n")
                for line in lines:
                    self.call(json.decode(line))
            for done in self.executor.poll():
                self.finish(done)
            if time.monotonic() > stats_due:
                stats_due = time.monotonic() + 0.5
                self.report_stats()
        for done in self.executor.close():
            self.finish(done)


if __name__ == "__main__":
    Rank(**json.decode(sys.argv[1])).run()
