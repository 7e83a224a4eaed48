"""One replica computes a prompt's KV cache and offloads it. Another reloads it and carries on.

    pip install torch transformers
    python examples/transformers_prefix.py

The cache is split by attention head over 8 ranks, as tensor parallelism splits it. A server gives
each rank a process. Here all sit beside one copy of the model, each with its own pool and executor.
"""

import argparse
import contextlib
import hashlib
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import torch
from transformers import AutoModelForCausalLM, DynamicCache

from kvpact import Executor, HostPool, Namespace
from kvpact.adapters.fingerprint import fingerprint_rank, weights_of
from kvpact.harness.cluster import local_store

MODEL = "EleutherAI/pythia-70m"
RANKS = 8
BLOCK_TOKENS = 64
QUESTION_TOKENS = 8


class Replica(contextlib.ExitStack):
    """`slices[rank]` is that rank's pool, seen as (block, layer, K or V, head, token, width)."""

    def __init__(self, store, model, generation, blocks):
        super().__init__()
        config = model.config
        heads, width = config.num_attention_heads, config.hidden_size // config.num_attention_heads
        shape = torch.Size([config.num_hidden_layers, 2, heads // RANKS, BLOCK_TOKENS, width])
        pools = [HostPool(blocks, shape.numel() * model.dtype.itemsize) for _ in range(RANKS)]
        self.slices = [
            torch.frombuffer(pool.memory, dtype=model.dtype, count=blocks * shape.numel()).view(
                blocks, *shape
            )
            for pool in pools
        ]
        addresses, everyone = [""] * RANKS, threading.Barrier(RANKS, timeout=30)

        def start(rank):
            def all_gather(address):
                addresses[rank] = address
                everyone.wait()
                return addresses

            return Executor(
                pools[rank],
                store=store,
                rank=rank,
                exchange=all_gather,
                namespace=Namespace(MODEL, str(model.dtype), layout=f"heads {list(shape)}"),
                generation=generation,
            )

        self.op_ids = itertools.count()  # one scheduler numbers the calls for all ranks
        with ThreadPoolExecutor(RANKS) as threads:
            self.executors = [self.enter_context(e) for e in threads.map(start, range(RANKS))]
        for executor in self.executors:
            executor.wait_ready(timeout_s=30)

    def match(self, hashes):
        """Return how many leading blocks the store has, and the key of every block."""
        op_id = next(self.op_ids)
        done = agreed([e.match(op_id, hashes) for e in self.executors])
        return done.leading_hits, done.keys

    def offload(self, hashes, cache):
        """Send the blocks that the store lacks. Return how many the ranks agree it now has."""
        hits, keys = self.match(hashes)
        if hits == len(keys):
            return hits
        kv = torch.stack([torch.cat([layer.keys, layer.values]) for layer in cache.layers])
        blocks = kv.unflatten(3, (-1, BLOCK_TOKENS)).movedim(3, 0)
        for slices, heads in zip(self.slices, blocks.chunk(RANKS, dim=3), strict=True):
            slices.copy_(heads)
        op_id, slots = next(self.op_ids), range(hits, len(keys))
        submissions = [e.offload(op_id, keys[hits:], slots) for e in self.executors]
        return hits + sum(agreed(submissions).ok)

    def reload(self, hashes):
        """Return a cache of the leading blocks that hit. The caller computes the rest."""
        hits, keys = self.match(hashes)
        if hits:  # A block may have been evicted since the match.
            op_id = next(self.op_ids)
            submissions = [e.reload(op_id, keys[:hits], range(hits)) for e in self.executors]
            hits = agreed(submissions).leading_hits
        cache = DynamicCache()
        if hits:
            kv = torch.cat([slices[:hits].movedim(0, 3) for slices in self.slices], dim=2)
            for layer, (k, v) in enumerate(kv.flatten(3, 4)):
                cache.update(k[None], v[None], layer)
        return cache


def agreed(submissions):
    """Wait for every rank. A scheduler would poll instead: see scheduler_loop.py."""
    completions = [submission.result(timeout_s=30) for submission in submissions]
    return completions[0]  # All ranks report the same verdicts.


def block_hashes(tokens):
    """A hash covers its block and everything before it, as the block's bytes do."""
    chain, hashes = hashlib.sha256(), []
    for block in tokens[0].split(BLOCK_TOKENS):
        chain.update(block.numpy().tobytes())
        hashes.append(chain.digest())
    return hashes


def logits_after(model, prompt, question, cache):
    tokens = torch.cat([prompt, question], dim=1)[:, cache.get_seq_length() :]
    return model(tokens, past_key_values=cache, logits_to_keep=QUESTION_TOKENS).logits


def prefill(model, prompt):
    return model(prompt, past_key_values=DynamicCache(), logits_to_keep=1).past_key_values


def timed(function, *args):
    start = time.perf_counter()
    return function(*args), (time.perf_counter() - start) * 1000


@torch.inference_mode()
def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--blocks", type=int, default=30, choices=range(1, 32), metavar="1..31")
    blocks = parser.parse_args().blocks
    model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32).eval()
    torch.manual_seed(0)
    prompt = torch.randint(model.config.vocab_size, (1, blocks * BLOCK_TOKENS))
    question = torch.randint(model.config.vocab_size, (1, QUESTION_TOKENS))
    hashes, generation = block_hashes(prompt), fingerprint_rank(weights_of(model)).hex()

    prefill(model, prompt)  # The first pass is slower, and would flatter the saving.
    computed, compute_ms = timed(prefill, model, prompt)
    with local_store(nodes=2, capacity="256MiB") as store:
        with Replica(store.url, model, generation, blocks) as first:
            print(f"replica 1 stored {first.offload(hashes, computed)} of {blocks} blocks")
        with Replica(store.url, model, generation, blocks) as second:
            reloaded, reload_ms = timed(second.reload, hashes)
    print(f"replica 2 reloaded {reloaded.get_seq_length()} of {prompt.numel()} tokens")

    ours, theirs = (logits_after(model, prompt, question, c) for c in (computed, reloaded))
    identical = ours.view(torch.int32).equal(theirs.view(torch.int32))
    print("logits are bit-identical" if identical else "logits differ")
    print(
        f"computing took {compute_ms:.0f} ms and reloading {reload_ms:.0f} ms: "
        f"{compute_ms - reload_ms:.0f} ms saved"
    )
    return 0 if identical else 1


if __name__ == "__main__":
    sys.exit(main())
