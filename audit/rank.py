"""One rank: makes the calls that arrive on stdin, and reports on stdout what it sent and got."""

import gc
import os
import resource
import select
import struct
import sys
import time
import zlib
from collections import deque
from hashlib import blake2b

import numpy
from msgspec import json

from kvpact import Executor, HostPool, Namespace

HEADER = struct.Struct("<QQB")  # the write, the block and the shard
# Values of bfloat16. A slice compresses only if they lie at even bytes of it.
NOISE = numpy.random.default_rng(0).standard_normal(1 << 20, "f4").view("u2")[1::2].tobytes()
DAMAGED = -1
STALL_S = 0.1
KEPT_MATCHES = 4000
KEPT_KEYS = 20  # the last of a completion, which the traffic may reload later


def slice_of(write, block, shard, size, shrinks=False):
    """The header chooses the rest, so a slice made of two writes equals neither.

    Unless it `shrinks` for certain, half of all slices do, so that a block has both kinds.
    """
    header = HEADER.pack(write, block, shard)
    start = zlib.crc32(header) % (1 << 20) | shrinks  # the header's size is odd
    return header + NOISE[start : start + size - HEADER.size]


def write_in(data, block, shard, shrinks=False):
    """The write that these bytes are from, if they are a whole slice of this block and shard."""
    write = HEADER.unpack_from(data)[0]
    return write if data == slice_of(write, block, shard, len(data), shrinks) else DAMAGED


def hashes_of(blocks):
    return [blake2b(b"%d" % block, digest_size=16).digest() for block in blocks]


def places_of(keys):
    """Bytes 60-63 of a placed key choose its node."""
    return [int.from_bytes(key[60:64], "little") for key in keys]


def names_of(keys):
    """Bytes 20-27 of an exact key name its write. Any other key gives None."""
    return [int.from_bytes((key or b"")[20:28], "little") or None for key in keys]


def digest_of(keys):
    return blake2b(b"".join(keys), digest_size=8).hexdigest()


def control():
    """About as long as a submit. Whatever makes this take 1 ms is the machine's doing."""
    return [sum(range(3000))]


class Rank:
    def __init__(self, slots, slice_bytes, shrinks, **options):
        self.shrinks = shrinks
        self.pool = HostPool(slots=slots, slice_bytes=slice_bytes)
        namespace = Namespace(model="audit", dtype="bfloat16")
        self.executor = Executor(self.pool, namespace=namespace, **options)
        self.shard, self.generation = options["shard"], options["generation"]
        self.poison = b"\xa5" * slice_bytes
        self.free, self.open, self.matches, self.submissions = deque(), {}, {}, {}
        self.repeatable = {}
        self.give_back(range(slots), at_once=False)

    def report(self, event, **fields):
        sys.stdout.buffer.write(json.encode({"e": event, "t": time.monotonic(), **fields}) + b"\n")
        sys.stdout.buffer.flush()

    def timed(self, call, *arguments, **options):
        """A busy machine takes cores away, so what counts is time spent running or asleep."""
        sleeps = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        began, began_cpu = time.monotonic(), time.thread_time()
        result = call(*arguments, **options)
        cpu, wall = time.thread_time() - began_cpu, time.monotonic() - began
        slept = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw > sleeps
        if (wall if slept else cpu) > 0.001:
            size = len(arguments[1] if arguments else result)
            self.report("slow", call=call.__name__, size=size, cpu=cpu, wall=wall, slept=slept)
        return result

    def give_back(self, slots, at_once):
        """Slots that are used again at once show a late read; those that rest, a late write."""
        for slot in slots:
            self.pool[slot][:] = self.poison
        (self.free.extendleft if at_once else self.free.extend)(slots)

    def take(self, count):
        slots = [self.free.popleft() for _ in range(count)]
        for slot in slots:
            if bytes(self.pool[slot]) != self.poison:
                self.report("touched", slot=slot)
        return slots

    def call(self, call):
        op, kind, blocks, source = call["op"], call["kind"], call["blocks"], call["source"]
        needed = len(blocks) if kind in ("offload", "reload") else 0
        if needed > len(self.free) or (source and source not in self.matches):
            return self.report("skipped", op=op)
        options = {"deadline_s": call["deadline_s"], "label": None if call["by_id"] else op}
        keys, places = hashes_of(blocks), None
        if kind == "match":
            options["after"] = self.matches.get(source)
        elif call["keys"]:
            keys = list(map(bytes.fromhex, call["keys"]))
            places = places_of(keys) if call["placed"] else None
        elif source:
            match = self.matches[source]
            keys = match.extend(keys) if call["start"] is None else match.keys[call["start"] :]
            keys = keys[: len(blocks)]
            places = places_of(keys)
        slots = self.take(needed)
        if kind == "offload":
            options |= {"if_absent": True, "generation": self.executor.generation}
            for block, slot in zip(blocks, slots, strict=True):
                self.pool[slot][:] = slice_of(op, block, self.shard, len(self.poison), self.shrinks)
        arguments = (op if call["by_id"] else None, keys, *([slots] if slots else []))
        asked = names_of(keys) if kind == "reload" else None
        self.report("sent", op=op, generation=self.generation, places=places, asked=asked)
        submission = self.timed(getattr(self.executor, kind), *arguments, **options)
        self.open[submission], self.submissions[op] = call, submission
        if call["twist"] == "repeat":
            self.repeatable[op] = call
        if not submission.accepted:
            self.finish(submission.result())

    def finish(self, done):
        call = self.open.pop(done.submission, None)
        if call is None:
            return self.report("raised", error=f"a second completion: {done!r}")
        del self.submissions[call["op"]]
        t, extra = time.monotonic(), {"names": names_of(done.exact_keys)}
        extra["exact"] = digest_of(filter(None, done.exact_keys))
        if call["keep"]:
            extra["exact_keys"] = [key and key.hex() for key in done.exact_keys[-KEPT_KEYS:]]
        if done.kind == "reload":
            extra["writes"] = [
                write_in(bytes(self.pool[slot]), block, self.shard, self.shrinks) if ok else None
                for block, slot, ok in zip(call["blocks"], done.slots, done.ok, strict=True)
            ]
        if done.kind == "match":
            extra["keys"] = digest_of(done.keys)
            extra["hit_names"] = names_of(done.keys[: done.leading_hits])
            extra["places"] = places_of(done.keys) if done.end.placed else None
            self.matches[call["op"]] = done
            if len(self.matches) > KEPT_MATCHES:
                del self.matches[next(iter(self.matches))]
        self.report(
            "done",
            t=t,
            op=call["op"],
            verdicts="".join(verdict[0] for verdict in done.verdicts),
            reasons=sorted(filter(None, set(done.reasons))),
            pressure=done.pressure,
            **extra,
        )
        self.give_back(done.slots, at_once=call["op"] % 2)

    def switch(self, name, same_weights):
        began = time.monotonic()
        try:
            earlier = self.executor.switch_generation(name, 30, same_weights=same_weights)
        except TimeoutError as error:
            self.report("raised", error=repr(error))
            return self.switch(name, same_weights)
        for done in earlier:
            self.finish(done)
        self.generation = name
        self.report("switched", began=began, generation=name, left_open=len(self.open))

    def repeat(self, call):
        """Offloads under a name that is used up, which withdraws the first attempt."""
        keys, slots = hashes_of(call["blocks"]), self.take(len(call["blocks"]))
        try:
            self.executor.offload(None, keys, slots, label=call["op"], if_absent=True)
        except ValueError:
            self.report("repeated", op=call["op"])
        else:
            self.report("raised", error=f"the repeat of offload {call['op']} was taken")
        self.give_back(slots, at_once=False)

    def obey(self, order):
        if order["e"] == "call":
            self.call(order)
        elif order["e"] == "switch":
            self.switch(order["name"], order["same_weights"])
        elif order["e"] == "repeat" and order["op"] in self.repeatable:
            self.repeat(self.repeatable.pop(order["op"]))
        elif order["e"] == "cancel" and order["op"] in self.submissions:
            self.submissions[order["op"]].cancel()

    def run(self):
        unread, stats_due, last = b"", 0, time.monotonic()
        while True:
            if 0 in select.select([0, self.executor], [], [], 0.02)[0]:
                if not (data := os.read(0, 1 << 16)):
                    break
                *lines, unread = (unread + data).split(b"\n")
                for line in lines:
                    self.obey(json.decode(line))
            for done in self.timed(self.executor.poll):
                self.finish(done)
            self.timed(control)
            now = time.monotonic()
            if now - last > STALL_S:
                self.report("stall", start=last, of="rank")
            if now > stats_due:
                stats, stats_due = self.executor.stats(), now + 0.25
                sick = [node for node, share in stats.nodes.items() if share < 1]
                state = {"ready": stats.ready, "pid": stats.executor_pid, "sick": sick}
                self.report("stats", generation=self.generation, **state)
            last = now
        for done in self.executor.close():
            self.finish(done)
        self.take(len(self.free))


if __name__ == "__main__":
    gc.disable()  # a collection would be a stall of the audit's own making
    Rank(**json.decode(sys.argv[1])).run()
