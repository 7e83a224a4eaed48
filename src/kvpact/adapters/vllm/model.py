"""A worker's model: the fingerprint of its weights, wherever vLLM's kernels have put them."""

import logging
import time
from collections.abc import Collection
from functools import partial
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.parallel_state import get_dp_group, get_tp_group

from kvpact.adapters.code import digest_code
from kvpact.adapters.fingerprint import (
    fingerprint_rank,
    fingerprint_replica,
    share_nothing,
    weights_of,
)
from kvpact.adapters.heads import Heads
from kvpact.adapters.samples import WeightSamples
from kvpact.adapters.vllm.replica import gather
from kvpact.adapters.vllm.settings import has_divided_experts, has_draft_model
from kvpact.adapters.vllm.sizes import cannot_map

logger = logging.getLogger("vllm.kvpact")


class LoadedModel:
    """Made while every worker of every data-parallel engine shakes hands for the first time.

    Such engines divide a model's experts among themselves, so each one's blocks depend on the
    others' weights. They can compare fingerprints only now, since later they step apart. From then
    on they only count their updates, in `shared_store`.
    """

    def __init__(
        self,
        config: VllmConfig,
        vllm_worker: Any,
        harmless: Collection[str] = (),
        heads: Heads | None = None,
    ) -> None:
        self._heads = heads
        self._harmless = harmless
        self._config = config
        self._vllm_worker = vllm_worker
        self._code = [digest_code(model) for model in self._models()]
        logger.info("kvpact: the model's code has fingerprint %s", b"".join(self._code).hex())
        self._is_divided = has_divided_experts(config)
        self.shared_store: torch.distributed.Store | None = None
        self._at_launch: bytes | None = None
        self.samples = WeightSamples([])  # as of the last fingerprint
        if self._is_divided and not config.parallel_config.enable_elastic_ep:
            self.shared_store = get_dp_group().cpu_group.get_group_store()
            self._at_launch = fingerprint_replica(gather(self._read(), get_dp_group()))
        if heads:
            model, swap = vllm_worker.get_model(), partial(gather, group=get_tp_group())
            if names := heads.find_unmapped(
                model, weights_of(model, harmless, _packed_weight), swap
            ):
                raise cannot_map(f"the weight {names[0]}, which ranks divide in an unknown way")

    def fingerprint(self, untouched: bool) -> bytes:
        """`untouched` says that there has been no sign of an update since the launch."""
        self.samples = WeightSamples(self._models())  # first, so that no write falls between
        if not self._is_divided:
            return self._read()
        if untouched and self._at_launch:
            return self._at_launch
        return share_nothing("other engines' experts now", logger)

    def draft(self) -> torch.nn.Module | None:
        return self._vllm_worker.get_draft_model() if has_draft_model(self._config) else None

    def _models(self) -> list[torch.nn.Module]:
        models = (self._vllm_worker.get_model(), self.draft())
        return [model for model in models if model is not None]

    def _read(self) -> bytes:
        if self._heads:
            (model,), (code,) = self._models(), self._code
            tensors = weights_of(model, self._harmless, _packed_weight)
            return self._heads.fingerprint(model, tensors, code, logger)
        weights = [fingerprint_model(self._config, each, self._harmless) for each in self._models()]
        return fingerprint_replica(self._code + weights)

    def clear_encoder_cache(self) -> None:
        self._vllm_worker.reset_encoder_cache()


def fingerprint_model(
    config: VllmConfig, model: torch.nn.Module, harmless: Collection[str] = ()
) -> bytes:
    if config.offload_config.prefetch.offload_group_size:
        return share_nothing("weights that are prefetched", logger)
    started_at = time.monotonic()
    digest = fingerprint_rank(weights_of(model, harmless, _packed_weight), logger)
    taken_s = time.monotonic() - started_at
    logger.info("kvpact: this rank's weights have fingerprint %s (%.2f s)", digest.hex(), taken_s)
    return digest


def _packed_weight(layer: Any) -> torch.Tensor | None:
    """CPU kernels keep a layer's weight to themselves, but give it back for the identity matrix."""
    if not hasattr(layer, "cpu_linear") or layer.weight.numel():
        return None
    width = getattr(layer, "input_size_per_partition", None) or getattr(layer, "input_size", None)
    identity = torch.eye(width or layer.embedding_dim, dtype=layer.weight.dtype)
    return layer.cpu_linear(identity, layer.weight, None)
