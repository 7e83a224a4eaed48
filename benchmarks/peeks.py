"""How long a router waits for a peek on an idle store: through `Catalog`, and through the gateway.

python -m benchmarks.peeks
"""

import argparse
import json
import os
import sys
import time
from functools import partial
from http.client import HTTPConnection
from statistics import quantiles

from kvpact import Catalog, Executor, HostPool, Namespace
from kvpact.harness.cluster import local_store
from kvpact.harness.cluster.process import Process

CHAINS, PEEKS, GAP_S = 20, 1000, 0.002


def store_chain(executor, blocks):
    """Returns it with a new turn, which is not stored."""
    hashes = [os.urandom(32) for _ in range(blocks)]
    keys = executor.match(None, hashes).result().keys[: blocks * 3 // 4]
    assert all(executor.offload(None, keys, range(len(keys))).result().ok)
    return hashes


def time_peeks(peek, chains, hits):
    times_ms = []
    for number in range(PEEKS):
        time.sleep(GAP_S)
        began_s = time.perf_counter()
        assert peek(chains[number % CHAINS]) == hits
        times_ms.append(1000 * (time.perf_counter() - began_s))
    cuts = quantiles(times_ms[CHAINS:], n=100)
    return {"p50_ms": round(cuts[49], 3), "p99_ms": round(cuts[98], 3)}


def over_http(connection, body):
    connection.request("POST", "/peek", body)
    return json.load(connection.getresponse())["leading_hits"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    with local_store(parser.parse_args().nodes, "256MiB") as store:
        names = {"namespace": Namespace("peeks", "bfloat16"), "generation": "weights"}
        pool, ranks = HostPool(2048, 4096), [store.address()]
        executor = Executor(pool, store=store.url, rank=0, ranks=ranks, **names)
        store.enter_context(executor).wait_ready()
        catalog = store.enter_context(Catalog(store.url, executor.identity))
        words = ["gateway", "--store", store.url, "--listen", address := store.address()]
        gateway = Process("gateway", [sys.executable, "-m", "kvpact", *words], store.context)
        store.callback(gateway.kill)
        gateway.start()
        for blocks in (16, 64, 256, 2048):
            chains, hits = [store_chain(executor, blocks) for _ in range(CHAINS)], blocks * 3 // 4
            query = {"identity": executor.identity}
            bodies = [json.dumps(query | {"hashes": [*map(bytes.hex, c)]}).encode() for c in chains]
            direct = time_peeks(lambda chain: catalog.peek(chain).leading_hits, chains, hits)
            by_http = time_peeks(partial(over_http, HTTPConnection(address)), bodies, hits)
            print(json.dumps({"blocks": blocks, "catalog": direct, "gateway": by_http}))


if __name__ == "__main__":
    main()
