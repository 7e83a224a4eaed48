"""The time to the first token of real vLLM servers on CPUs, with and without the connector.

Run `scripts/test-vllm install` and `scripts/test-vllm --version` once, then:

    PYTHONPATH=tests .venv-vllm-0.31.0/bin/python benchmarks/vllm_first_token.py

Each round takes a new prompt through five cases, one request at a time. An answer has one token, so
its time is the time to the first token. The last line of the output is JSON.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from cluster import Cluster
from engines.vllm_rig import transfer_config
from engines.vllm_server import BLOCK, Server


def first_token_ms(server, prompt, reused):
    started_at = time.perf_counter()
    reply = server.post("/v1/completions", model="model", prompt=prompt, max_tokens=1).json()
    taken_ms = (time.perf_counter() - started_at) * 1000
    cached = (reply["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0)
    assert cached == reused, f"{cached} tokens were reused, not {reused}"
    return taken_ms


def one_round(plain, writer, reader, prompt):
    prefix = len(prompt) - 1
    times_ms = {
        "without the connector": first_token_ms(plain, prompt, 0),
        "from its own cache, without the connector": first_token_ms(plain, prompt, prefix),
        "after a miss": first_token_ms(writer, prompt, 0),
    }
    writer.wait_for_offloads()
    times_ms["from its own cache"] = first_token_ms(writer, prompt, prefix)
    times_ms["from the store"] = first_token_ms(reader, prompt, prefix)
    return times_ms


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--ranks", default="1")
    parser.add_argument("--blocks", type=int, default=32, help=f"of {BLOCK} tokens, in a prompt")
    parser.add_argument("--rounds", type=int, default=7)
    args = parser.parse_args()
    tokens = args.blocks * BLOCK + 1
    options = ["-tp", args.ranks, "--max-model-len", str(tokens + BLOCK)]
    options += ["--kv-cache-memory-bytes", str(1 << 30)]
    with Cluster() as cluster, tempfile.TemporaryDirectory() as logs:
        settings = {"store": cluster.node("4GiB").address, "generation": "first"}
        transfer = transfer_config({}, kv_connector_extra_config=settings)  # the defaults
        servers = [
            Server(cluster, args.model, config, Path(logs, str(number)), *options)
            for number, config in enumerate((None, transfer, transfer))
        ]
        for server in servers:
            server.wait_ready()
        rng, times_ms = random.Random(0), defaultdict(list)
        for _ in range(args.rounds + 1):
            prompt = [rng.randrange(100, 20000) for _ in range(tokens)]
            for case, taken_ms in one_round(*servers, prompt).items():
                times_ms[case].append(taken_ms)
        # `cached_tokens` would count a reload that failed, too.
        assert "KV load failure" not in servers[2].log
    medians = {}
    for case, (_warming_up, *taken_ms) in times_ms.items():
        medians[case] = round(statistics.median(taken_ms), 1)
        print(f"{case:42} {medians[case]:8.1f} ms  ({min(taken_ms):.1f} to {max(taken_ms):.1f})")
    print(json.dumps({"tokens": tokens, "median_ms": medians}))


if __name__ == "__main__":
    main()
