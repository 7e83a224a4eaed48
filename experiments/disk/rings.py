"""How a drive's ring should keep the blocks that are in use. It models one ring, and no memory.

    python -m experiments.disk.rings TRACE

`renew` writes a used block again if it is past an age. `carry` only marks it, and copies it forward
when the ring comes round. Each figure is the hits over an LRU's, and the writes for each new block.
"""

import sys
from collections import deque
from itertools import takewhile
from pathlib import Path

from benchmarks.chains.model import lru_hits
from benchmarks.disk.model import MEMORY_BLOCKS, NODES, WORKLOADS, draw, read_trace

USABLE = 0.97  # of a drive, after trailers, summaries and the region that is being filled


def replay(requests, size, way, least_age):
    ring, written_at, marked, hits, new, writes = deque(), {}, set(), 0, 0, 0
    for request in requests:
        hits += sum(1 for _ in takewhile(written_at.__contains__, request.chain))
        due = deque()
        for block in request.chain:
            if block not in written_at:
                due.append(block)
                new += 1
            elif writes - written_at[block] >= least_age * size:
                (due.append if way == "renew" else marked.add)(block)
        while due:
            written_at[due[0]] = writes = writes + 1
            ring.append((due.popleft(), writes))
            if len(ring) > size and written_at.get((old := ring.popleft())[0]) == old[1]:
                del written_at[old[0]]
                if old[0] in marked:
                    marked.remove(old[0])
                    due.append(old[0])
    return hits, writes / new


if __name__ == "__main__":
    loads = {"trace": read_trace(Path(sys.argv[1]))} | {name: draw(name) for name in WORKLOADS}
    for times in (5, 20):
        memory = NODES * MEMORY_BLOCKS
        lrus = {name: lru_hits(each, memory * (times + 1)) for name, each in loads.items()}
        print(f"{times} times memory:", *loads)
        ages = 0, 0.1, 0.25, 0.5, 0.75
        for way, age in [("renew", 1), *((w, a) for w in ("renew", "carry") for a in ages)]:
            rows = {n: replay(each, memory * times * USABLE, way, age) for n, each in loads.items()}
            cells = [f"{hits / lrus[n]:.3f} ({writes:.1f})" for n, (hits, writes) in rows.items()]
            print(f"{way} {age:4}", *cells)
