"""The transformers example, with the real model."""

import re
import runpy
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import torch

from kvpact import derive_key

EXAMPLE = Path(__file__).parents[2] / "examples" / "transformers_prefix.py"


def test_it_runs_as_documented():
    output = subprocess.check_output([sys.executable, EXAMPLE], text=True)
    assert "stored 30 of 30 blocks" in output
    assert "reloaded 1920 of 1920 tokens" in output
    assert "logits are bit-identical" in output
    assert re.search(r"-?\d+ ms saved", output)


@torch.inference_mode()
def test_the_logits_depend_on_every_ranks_slice():
    example = SimpleNamespace(**runpy.run_path(str(EXAMPLE)))
    model = example.AutoModelForCausalLM.from_pretrained(example.MODEL, dtype=torch.float32)
    prompt, question = torch.arange(2 * example.BLOCK_TOKENS)[None], torch.arange(8)[None]
    expected = example.logits_after(model, prompt, question, example.prefill(model, prompt))
    with (
        example.local_store(nodes=1, capacity="256MiB") as store,
        example.Replica(store.url, model, "test", 2) as replica,
    ):
        for zeroed in [None, *range(example.RANKS)]:
            # A placed block is written once, so each case has a chain of its own.
            hashes = [derive_key(block, str(zeroed)) for block in example.block_hashes(prompt)]
            cache = example.prefill(model, prompt)
            if zeroed is not None:
                for layer in cache.layers:
                    layer.values[:, zeroed, : example.BLOCK_TOKENS] = 0
            assert replica.offload(hashes, cache) == 2
            for slices in replica.slices:
                slices.zero_()
            logits = example.logits_after(model, prompt, question, replica.reload(hashes))
            assert logits.equal(expected) == (zeroed is None)
