"""Save a real model's KV cache in each number type, for `benchmarks/codec.py` to read.

    python -m benchmarks.real_caches HuggingFaceTB/SmolLM2-135M-Instruct /tmp/caches

It needs torch and transformers. The texts are this repository's prose, code and licence. A file is
blocks of 16 tokens, laid out as vLLM does: layer, keys or values, token, head, channel.
"""

import sys
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

ROOT = Path(__file__).parent.parent
TEXTS = ("docs/architecture.md", "src/kvpact/net/connection.py", "docs/api.md", "LICENSE")
TOKENS, BLOCK_TOKENS = 1024, 16
TYPES = {
    "bfloat16": torch.bfloat16,
    "float16": torch.float16,
    "fp8_e4m3": torch.float8_e4m3fn,
    "fp8_e5m2": torch.float8_e5m2,
}


def blocks_of(model, tokens):
    tokens = tokens[:, : min(tokens.shape[1], TOKENS) // BLOCK_TOKENS * BLOCK_TOKENS]
    layers = model(tokens, use_cache=True).past_key_values.layers
    cache = torch.stack([torch.cat([layer.keys, layer.values]) for layer in layers])
    return cache.unflatten(3, (-1, BLOCK_TOKENS)).permute(3, 0, 1, 4, 2, 5)


def main(name, folder):
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(name)
    prompts = [tokenizer((ROOT / text).read_text(), return_tensors="pt") for text in TEXTS]
    with torch.no_grad():
        blocks = torch.cat([blocks_of(model, prompt.input_ids) for prompt in prompts])
    Path(folder).mkdir(exist_ok=True)
    for label, dtype in TYPES.items():
        data = blocks.to(dtype).contiguous().view(torch.uint8).numpy()
        data.tofile(Path(folder) / f"{name.split('/')[-1]}.{label}")


if __name__ == "__main__":
    main(*sys.argv[1:])
