"""A fingerprint of the weights that an engine has loaded, for every rank of a replica.

A path or a version name does not prove what a model holds, so the adapters read it. Every byte is
hashed, since a sample would miss a sparse update. The fingerprint goes into each block's key and
not into the generation's name: weights may come back (A, B, then A), and a name once left may not.
"""

import logging
import os
from collections.abc import Iterable, Iterator

import torch
import xxhash
from torch.utils._python_dispatch import is_traceable_wrapper_subclass

from kvpact.identity import digest

logger = logging.getLogger(__name__)

FINGERPRINT_BYTES = 16
_CHUNK_BYTES = 16 << 20  # copied from a device at a time

NamedTensors = Iterable[tuple[str, torch.Tensor]]


def weights_of(model: torch.nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    """Parameters and persistent buffers. Other buffers are scratch or follow from the settings."""
    yield from model.named_parameters()
    for prefix, module in model.named_modules():
        for name, buffer in module.named_buffers(recurse=False):
            if name not in module._non_persistent_buffers_set:
                yield f"{prefix}.{name}", buffer


def fingerprint_rank(weights: NamedTensors) -> bytes:
    """Hash one rank's weights. The caller sees to it that they are resident and not changing.

    If one of them cannot be read the result is random, so that nothing is shared.
    """
    hashes: list[bytes] = []
    for name, tensor in _unwrapped(weights):
        if tensor.is_meta or tensor.layout != torch.strided:
            logger.warning("kvpact cannot read the weight %s, so it shares no blocks", name)
            return os.urandom(FINGERPRINT_BYTES)
        state = xxhash.xxh3_128()
        for chunk in _chunks(tensor.detach().as_subclass(torch.Tensor)):
            state.update(chunk.cpu().view(torch.uint8).numpy())
        hashes.append(digest(name, str(tensor.dtype), *tensor.shape, state.digest()))
    return digest("weights", *sorted(hashes), size=FINGERPRINT_BYTES)


def fingerprint_replica(ranks: Iterable[bytes]) -> bytes:
    """Combine the ranks' fingerprints, given in rank order."""
    return digest("replica", *ranks, size=FINGERPRINT_BYTES)


def keys_under(fingerprint: bytes, hashes: Iterable[bytes]) -> list[bytes]:
    """The keys of blocks computed with these weights. A hash may have up to 48 bytes."""
    return [fingerprint + block_hash for block_hash in hashes]


def _unwrapped(weights: NamedTensors) -> Iterator[tuple[str, torch.Tensor]]:
    """Quantized tensors, such as TorchAO's, keep their bytes in inner tensors."""
    for name, tensor in weights:
        if is_traceable_wrapper_subclass(tensor):
            inner, _ = tensor.__tensor_flatten__()
            yield from _unwrapped((f"{name}.{part}", getattr(tensor, part)) for part in inner)
        else:
            yield name, tensor


def _chunks(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    """The elements in index order, as flat pieces. No piece needs much memory on the device."""
    if not tensor.numel():
        return
    if tensor.nbytes <= _CHUNK_BYTES:
        yield tensor.contiguous().as_strided((tensor.numel(),), (1,))
    elif len(tensor) == 1:
        yield from _chunks(tensor[0])
    else:
        for rows in tensor.split(max(_CHUNK_BYTES // tensor[0].nbytes, 1)):
            yield from _chunks(rows)
