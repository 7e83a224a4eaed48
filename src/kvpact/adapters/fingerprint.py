"""A fingerprint of the weights that an engine has loaded, for every rank of a replica.

A path or a version name does not prove what a model holds, so the adapters read it. Every byte is
hashed, since a sample would miss a sparse update. The fingerprint goes into each block's key, so
a key means one set of weights in whatever generation it is used.
"""

import logging
import os
from collections.abc import Iterable, Iterator

import torch
import xxhash
from torch.utils._python_dispatch import is_traceable_wrapper_subclass

from kvpact.adapters.tensors import weights_of
from kvpact.keys.identity import digest

__all__ = ["fingerprint_rank", "fingerprint_replica", "keys_under", "share_nothing", "weights_of"]

_LOGGER = logging.getLogger(__name__)

FINGERPRINT_BYTES = 16
_CHUNK_BYTES = 16 << 20  # copied from a device at a time

NamedTensors = Iterable[tuple[str, torch.Tensor]]


def fingerprint_rank(weights: NamedTensors, logger: logging.Logger = _LOGGER) -> bytes:
    """Hash one rank's weights. The caller sees to it that they are resident and not changing.

    If one of them cannot be read the result is random, so that nothing is shared.
    """
    hashes: list[bytes] = []
    for name, tensor in _unwrapped(weights):
        if not is_readable(tensor):
            return share_nothing(f"the weight {name}", logger)
        state = xxhash.xxh3_128()
        for chunk in _chunks(tensor.detach().as_subclass(torch.Tensor)):
            state.update(chunk.cpu().view(torch.uint8).numpy())
        hashes.append(digest(name, str(tensor.dtype), *tensor.shape, state.digest()))
        logger.debug("kvpact: the weight %s has digest %s", name, hashes[-1].hex())
    return digest("weights", *sorted(hashes), size=FINGERPRINT_BYTES)


def share_nothing(unreadable: str, logger: logging.Logger) -> bytes:
    """A fingerprint that no other weights have."""
    logger.warning("kvpact cannot read %s, so it shares no blocks", unreadable)
    return os.urandom(FINGERPRINT_BYTES)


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


def is_readable(tensor: torch.Tensor) -> bool:
    """Some kernels free a weight's memory once they have a copy, and leave it its shape."""
    if tensor.is_meta or tensor.layout != torch.strided or tensor.is_quantized:
        return False
    if not tensor.numel():
        return True
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    last = tensor.storage_offset() + sum((size - 1) * stride for size, stride in steps)
    return bool((last + 1) * tensor.itemsize <= tensor.untyped_storage().nbytes())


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
