"""K15: how many new blocks, and how much of a long chain's head, a full Valkey server keeps.

python experiments/valkey/evictions.py vendor/valkey/bin/valkey-server
"""

import sys
import time
from contextlib import contextmanager
from itertools import count

from valkey import Valkey

from kvpact import Executor, HostPool, Namespace
from kvpact.backends.valkey.library import LIBRARY
from kvpact.harness.cluster import local_store

CAPACITY, SLICE, BATCH = 32 << 20, 64 << 10, 16

# The library deletes the writes that it published first, before Valkey would choose any.
EVICTOR = b"""
local published, first, last = {}, 1, 0
local function make_room(block)
  last = last + 1
  published[last] = block
  local used, most = string.match(call('INFO', 'memory'), 'used_memory:(%d+).-maxmemory:(%d+)')
  for _ = 1, tonumber(used) > 0.85 * tonumber(most) and 2 or 0 do
    if first == last then return end
    call('DEL', published[first])
    published[first], first = nil, first + 1
  end
end
function steps.publish(block, ticket)
  make_room(block)
"""
WAYS = {
    "as it is": ((), LIBRARY),
    "64 samples": (("--maxmemory-samples", 64), LIBRARY),
    "an evictor": ((), LIBRARY.replace(b"function steps.publish(block, ticket)\n", EVICTOR)),
}


@contextmanager
def replica(way):
    flags, library = WAYS[way]
    with local_store(1, CAPACITY, flags, valkey=sys.argv[1]) as store:
        with Valkey.from_url(store.url) as client:
            client.function_load(library)
        options = {"namespace": Namespace("model", "bfloat16"), "generation": "g"}
        options |= {"store": store.url, "rank": 0, "ranks": [store.address()]}
        with Executor(HostPool(BATCH, SLICE), **options) as executor:
            executor.wait_ready(30)
            ids = count(1)
            yield lambda kind, *words, **more: getattr(executor, kind)(
                next(ids), *words, **more
            ).result()


def new_blocks_lost(way, gap_s):
    """Of 800, each looked up once one more batch has been stored."""
    lost = 0
    with replica(way) as run:
        for turn in range(50):
            batches = [[b"%d %d %d" % (turn, n, at) for at in range(BATCH)] for n in range(2)]
            for keys in batches:
                run("offload", keys, range(BATCH), if_absent=True)
                time.sleep(gap_s)
            lost += BATCH - sum(run("lookup", batches[0]).ok)
    return lost


def head_kept(way, gap_s, renews):
    """Of a chain that is twice the server's size. A match before each batch renews its head."""
    hashes = [b"%d" % n for n in range(2 * CAPACITY // SLICE)]
    with replica(way) as run:
        keys = run("match", hashes).keys
        for at in range(0, len(keys), BATCH):
            if renews:
                run("match", hashes)
            run("offload", keys[at : at + BATCH], range(BATCH))
            time.sleep(gap_s)
        return run("match", hashes).leading_hits


if __name__ == "__main__":
    for way in WAYS:
        for gap_s in 0, 0.15:
            heads = [head_kept(way, gap_s, renews) for renews in (False, True)]
            print(f"{way}, {gap_s} s a batch: lost {new_blocks_lost(way, gap_s)}, heads {heads}")
