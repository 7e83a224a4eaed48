"""A worker's model: the fingerprint of its weights, wherever vLLM's kernels have put them."""

import dataclasses
import logging
import os
import time
from collections.abc import Iterator
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.parallel_state import get_dp_group
from vllm.model_executor.parameter import SharedWeightParameter

from kvpact.adapters.fingerprint import (
    FINGERPRINT_BYTES,
    fingerprint_rank,
    fingerprint_replica,
    weights_of,
)
from kvpact.adapters.vllm.replica import gather

logger = logging.getLogger("vllm.kvpact")


class LoadedModel:
    """Made while every worker of every data-parallel engine shakes hands for the first time.

    Such engines divide a model's experts among themselves, so each one's blocks depend on the
    others' weights. They can compare fingerprints only now, since later they step apart.
    """

    def __init__(self, config: VllmConfig, vllm_worker: Any) -> None:
        self._config = config
        self._vllm_worker = vllm_worker
        parallel = config.parallel_config
        self._is_divided = parallel.data_parallel_size > 1 and config.model_config.is_moe
        self._at_launch: bytes | None = None
        if self._is_divided and not parallel.enable_elastic_ep:
            own = fingerprint_model(config, vllm_worker.get_model())
            self._at_launch = fingerprint_replica(gather(own, get_dp_group()))

    def fingerprint(self, untouched: bool) -> bytes:
        """`untouched` says that there has been no sign of an update since the launch."""
        if not self._is_divided:
            return fingerprint_model(self._config, self._vllm_worker.get_model())
        if untouched and self._at_launch:
            return self._at_launch
        logger.warning("kvpact cannot read other engines' experts now, so it shares no blocks")
        return os.urandom(FINGERPRINT_BYTES)

    def clear_encoder_cache(self) -> None:
        self._vllm_worker.reset_encoder_cache()


def fingerprint_model(config: VllmConfig, model: torch.nn.Module) -> bytes:
    if config.offload_config.prefetch.offload_group_size:
        logger.warning("kvpact cannot read weights that are prefetched, so it shares no blocks")
        return os.urandom(FINGERPRINT_BYTES)
    started_at = time.monotonic()
    digest = fingerprint_rank(_all_weights(model))
    taken_s = time.monotonic() - started_at
    logger.info("kvpact: this rank's weights have fingerprint %s (%.2f s)", digest.hex(), taken_s)
    return digest


def _all_weights(model: torch.nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    for name, weight in weights_of(model):
        yield from _tensors(name, weight)
    for prefix, module in model.named_modules():
        # Triton's MXFP4 kernels keep weights and scales in dataclasses, outside the parameters.
        for owner in (module, getattr(module, "quant_method", None)):
            for name, value in getattr(owner, "__dict__", {}).items():
                if ("weight" in name or "precision" in name) and dataclasses.is_dataclass(value):
                    yield from _tensors(f"{prefix}.{name}", value)
        if hasattr(module, "cpu_linear") and not module.weight.numel():
            yield f"{prefix}.packed", _packed_weight(module)


def _tensors(name: str, value: Any) -> Iterator[tuple[str, torch.Tensor]]:
    if isinstance(value, SharedWeightParameter):
        for index, partition in value.partitions.items():
            yield from _tensors(f"{name}.{index}", partition)
    elif isinstance(value, torch.Tensor):
        yield name, value
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        for field in dataclasses.fields(value):
            yield from _tensors(f"{name}.{field.name}", getattr(value, field.name, None))


def _packed_weight(layer: Any) -> torch.Tensor:
    """CPU kernels keep a layer's weight to themselves, but give it back for the identity matrix."""
    width = getattr(layer, "input_size_per_partition", None) or getattr(layer, "input_size", None)
    identity = torch.eye(width or layer.embedding_dim, dtype=layer.weight.dtype)
    return layer.cpu_linear(identity, layer.weight, None)
