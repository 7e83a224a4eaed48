"""A full Valkey server's CPU and memory for one slice, by how the slice is laid out.

python experiments/valkey/layouts.py vendor/valkey/bin/valkey-server 2MiB
"""

import sys
from pathlib import Path

from valkey import Valkey

from kvpact.harness.cluster import Context, local_store
from kvpact.sizes import parse_size

RANKS, HEADER, SPARE, CHUNK = 8, 16, 32, (256 << 10) - 32


def layouts(size):
    value = memoryview(bytes(HEADER + size))
    head, body = value[: HEADER + SPARE], value[HEADER + SPARE :]
    chunks = [value[at : at + CHUNK] for at in range(0, len(value), CHUNK)]
    return {
        "a key for each slice": lambda key, rank: ["SET", f"{key}.{rank}", value],
        "one field": lambda key, rank: ["HSET", key, rank, value],
        "head and body": lambda key, rank: ["HSET", key, f"h{rank}", head, rank, body],
        "256 KiB fields": lambda key, rank: [
            *("HSET", key),
            *(word for i, chunk in enumerate(chunks) for word in (f"{rank}.{i}", chunk)),
        ],
    }


def measure(program, size, command):
    capacity = min(size * RANKS * 2000, 512 << 20)
    blocks = capacity // (size * RANKS)
    context = Context(environment={"JE_MALLOC_CONF": "thp:always", "MALLOC_CONF": "thp:always"})
    flags = ["--disable-thp", "no"]
    with local_store(1, capacity, flags, valkey=program, context=context) as store:
        server, client, spent_ns = store.nodes[0].process, Valkey.from_url(store.url), []
        for keys in (range(2 * blocks), range(2 * blocks, 5 * blocks)):
            for key in keys:
                pipeline = client.pipeline(transaction=False)
                for rank in range(RANKS):
                    pipeline.execute_command(*command(key, rank))
                pipeline.execute()
            spent_ns.append(int(Path(f"/proc/{server.pid}/schedstat").read_text().split()[0]))
        held = client.dbsize() / (RANKS if command(0, 0)[0] == "SET" else 1)
    return (spent_ns[1] - spent_ns[0]) / (3 * blocks * RANKS) / 1000, held / blocks


if __name__ == "__main__":
    size = parse_size(sys.argv[2])
    for name, command in layouts(size).items():
        cpu_us, held = measure(sys.argv[1], size, command)
        print(f"{name:22} {cpu_us:7.1f} us a slice, {held:.0%} of maxmemory holds slices")
