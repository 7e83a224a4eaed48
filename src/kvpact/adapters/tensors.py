"""Finds every tensor that a loaded model computes with.

Engines rewrite weights for their kernels after loading them, and keep the results wherever suits
them: in plain attributes, in tuples, or in a quantization scheme. So the search does not stop at
the parameters. Every tensor that can be reached from a layer counts, unless it is known to be
scratch. A scratch tensor that is not known costs sharing, and never a right answer.

A kernel may also keep a weight where Python cannot reach it. That shows as a layer with fewer
bytes than its shape needs, and such a layer is reported as a tensor that cannot be read.
"""

import inspect
import math
import re
from collections.abc import Callable, Collection, Iterator, Mapping
from fnmatch import fnmatchcase, translate
from typing import Any

import torch

# Names of attributes that hold no weights, by what they hold. Parameters and persistent buffers
# count whatever their names are.
_SCRATCH = {
    "working memory": "*workspace* *scratch* *buffer* *_buf *cache *cached",
    "the batch being run": """
        hidden_states positions mrope_positions per_layer_embeddings per_layer_inputs
        deepstack_input_embeds *topk_indices *metadata
    """,
    "what exchanges tokens between experts": "prepare_finalize *dispatcher eplb_state",
    "adapters, which are swapped by request and are named in its hashes": """
        lora_* *_lora_* full_*_stacked full_module_enabled adapter_enabled embeddings_slice
        embeddings_weights embeddings_tensors punica_wrapper
    """,
}
_SCRATCH_NAME = re.compile("|".join(map(translate, " ".join(_SCRATCH.values()).split())))
# Objects from these packages lead out of the model, to the engine's own state.
_NOT_MODEL = (
    *("builtins", "functools", "logging", "threading", "tokenizers", "torch", "transformers"),
    *(f"vllm.{part}" for part in ("compilation", "config", "distributed", "v1")),
    *(f"sglang.srt.{part}" for part in ("compilation", "configs", "distributed", "eplb")),
    *(f"sglang.srt.{part}" for part in ("managers", "mem_cache", "model_executor")),
)
_MODULE_INTERNALS = frozenset(vars(torch.nn.Module()))
# A layer that has all attributes of one row has at least their product as its number of weights.
_SHAPES = (
    ("input_size_per_partition", "output_size_per_partition"),
    ("num_embeddings_per_partition", "embedding_dim"),
    ("local_num_experts", "hidden_size", "intermediate_size_per_partition"),
    ("num_local_experts", "hidden_size", "intermediate_size_per_partition"),
)
_MIN_BITS_PER_WEIGHT = 1  # fewer than any format has, and more than its scales alone

Found = Iterator[tuple[str, torch.Tensor]]
Unpack = Callable[[Any], torch.Tensor | None]


def weights_of(
    model: torch.nn.Module, harmless: Collection[str] = (), unpack: Unpack = lambda _: None
) -> Found:
    """The model's tensors, with their paths.

    `harmless` has further patterns of scratch, each as `weights.PATH`. `unpack` may give the
    weight of a layer whose kernel keeps it to itself.
    """
    search = _Search(model, harmless)
    own_bytes: dict[torch.nn.Module, int] = {}
    hashed: dict[int, torch.Tensor] = {}  # tied weights are given once
    for prefix, layer in model.named_modules():
        found = list(search.in_layer(prefix, layer))
        yield from ((path, tensor) for path, tensor in found if id(tensor) not in hashed)
        hashed |= {id(tensor): tensor for _, tensor in found}
        own_bytes[layer] = sum(tensor.numel() * tensor.itemsize for _, tensor in found)
        if not _is_unused(layer) and (packed := unpack(layer)) is not None:
            yield f"{prefix}.packed", packed
            own_bytes[layer] += packed.nbytes
    for prefix, layer in model.named_modules():
        needed = _fewest_bits(layer)
        if needed and needed > 8 * sum(own_bytes[part] for part in layer.modules()):
            yield f"that the kernel of {prefix} keeps", torch.empty(1, device="meta")


class _Search:
    def __init__(self, model: torch.nn.Module, harmless: Collection[str]) -> None:
        self._harmless = harmless
        self._visited: dict[int, object] = {id(layer): layer for layer in model.modules()}

    def in_layer(self, prefix: str, layer: torch.nn.Module) -> Found:
        if _is_unused(layer):
            return
        for name, value in (layer._parameters | layer._buffers).items():
            if name in layer._non_persistent_buffers_set:
                yield from self._in_attribute(prefix, name, value)
            elif value is not None:
                yield f"{prefix}.{name}", value
                yield from self._in_attributes(f"{prefix}.{name}", vars(value))
        others = vars(layer).keys() - _MODULE_INTERNALS
        yield from self._in_attributes(prefix, {name: vars(layer)[name] for name in others})

    def _in_attributes(self, path: str, attributes: Mapping[str, Any]) -> Found:
        for name in sorted(attributes):
            yield from self._in_attribute(path, name, attributes[name])

    def _in_attribute(self, path: str, name: str, value: Any) -> Found:
        if value is None or isinstance(value, int | float | str):
            return
        path = f"{path}.{name}"
        declared = any(fnmatchcase(f"weights.{path}", pattern) for pattern in self._harmless)
        if not declared and not _SCRATCH_NAME.match(name):
            yield from self._in_value(path, value)

    def _in_value(self, path: str, value: Any) -> Found:
        if isinstance(value, torch.Tensor) and not _is_index(value):
            yield path, value
        if id(value) in self._visited:
            return
        self._visited[id(value)] = value
        if isinstance(value, torch.nn.Module):  # one that the model has not registered
            for name, layer in value.named_modules(prefix=path):
                yield from self.in_layer(name, layer)
        elif isinstance(value, Mapping | list | tuple):
            items = value.items() if isinstance(value, Mapping) else enumerate(value)
            for position, (key, item) in enumerate(items):
                yield from self._in_attribute(
                    path, key if type(key) is str else str(position), item
                )
        elif isinstance(value, torch.Tensor) or not _leads_out(value):
            slots = getattr(type(value), "__slots__", ())
            attributes = {name: getattr(value, name, None) for name in slots if name[:2] != "__"}
            yield from self._in_attributes(path, attributes | getattr(value, "__dict__", {}))


def _is_unused(layer: torch.nn.Module) -> bool:
    """vLLM's stand-in for a part that it neither loads nor calls. It has that part's attributes."""
    return type(layer).__name__ == "StageMissingLayer"


def _is_index(tensor: torch.Tensor) -> bool:
    """Kernels keep offsets, counts and addresses in integer vectors, which differ by process."""
    return tensor.dim() <= 1 and tensor.dtype in (torch.int32, torch.int64, torch.uint64)


def _leads_out(value: object) -> bool:
    package = f"{type(value).__module__}."
    return inspect.isclass(value) or package.startswith(tuple(f"{name}." for name in _NOT_MODEL))


def _fewest_bits(layer: torch.nn.Module) -> int:
    """0 for a layer that no quantization method manages, since nothing moves its weights."""
    if _is_unused(layer) or getattr(layer, "quant_method", None) is None:
        return 0
    sizes = ([getattr(layer, name, 0) for name in shape] for shape in _SHAPES)
    weights = (math.prod(row) for row in sizes if all(type(size) is int for size in row))
    return _MIN_BITS_PER_WEIGHT * max(weights, default=0)
