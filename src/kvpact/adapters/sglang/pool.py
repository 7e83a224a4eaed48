"""SGLang's host pool as a HostPool: the same memory, with one slot a page."""

from typing import Any

import torch
from sglang.srt.mem_cache.pool_host.common import ShmHostTensorAllocator

from kvpact import HostPool, Span


def wrap(host: Any, *, by_head: bool = False) -> HostPool:
    """Ask the pool where its pages lie, so that no layout is spelled out here. With `by_head`, a
    slot is all of one head, and then all of the next."""
    if not isinstance(host.allocator, ShmHostTensorAllocator):
        raise ValueError(
            'kvpact needs the host pool in shared memory: put "allocator": "shm" in '
            "--hicache-storage-backend-extra-config, as inline JSON (SGLang ignores it in a @file)"
        )
    if len(host.allocator.fds) != 1:
        raise _unsupported(host, f"has {len(host.allocator.fds)} shared mappings, not one")
    pages = host.size // host.page_size
    base = torch.frombuffer(host.allocator.mm, dtype=torch.uint8).data_ptr()
    first, second, last = (_locate(host, page, by_head) for page in (0, 1, pages - 1))
    spans = [
        Span(start - base, length, following - start)
        for (start, length), (following, _) in zip(first, second, strict=True)
    ]
    if last != [(base + s.offset + (pages - 1) * s.stride, s.length) for s in spans]:
        raise _unsupported(host, "does not space its pages evenly")
    return HostPool.wrap(host.allocator.fd, pages, spans)


def slots(host_indices: torch.Tensor, page_size: int) -> list[int]:
    """SGLang passes one index a token, in whole pages. Indexing a tensor would drop the GIL."""
    return [index // page_size for index in host_indices.numpy()[::page_size].tolist()]


def _locate(host: Any, page: int, by_head: bool) -> list[tuple[int, int]]:
    tokens = torch.arange(page * host.page_size, (page + 1) * host.page_size)
    if by_head:
        addresses, lengths = host.get_split_heads_page_buffer_meta(tokens, host.head_num)
    else:
        addresses, lengths = host.get_page_buffer_meta(tokens)
    return list(zip(addresses, lengths, strict=True))


def _unsupported(host: Any, why: str) -> ValueError:
    return ValueError(
        f"kvpact cannot use this model's host pool: {type(host).__name__} {why}. "
        "Use another --hicache-storage-backend for it."
    )
