"""Copies between vLLM's paged cache and the host pool. A block is opaque bytes."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Protocol

import torch

from kvpact import HostPool
from kvpact.adapters.vllm.messages import DROPPED, Page
from kvpact.adapters.vllm.settings import refusal

# torch indexes element by element, so a copy uses the widest word that a layer's rows allow.
_WORDS = {16: torch.complex128, 8: torch.int64, 4: torch.int32, 2: torch.int16, 1: torch.uint8}
_WIDEST = max(_WORDS)

# A match stops at a chain's first gap, so a block that has left its window and is in no cache is
# stored as this, followed by zeros. A real slice that began so would only be recomputed.
_FILLER = b"kvpact: dropped."

POLL_S = 0.001  # between looks at an event, since waiting on one would hold up other transfers


class Event(Protocol):
    def query(self) -> bool: ...
    def synchronize(self) -> None: ...


class Placement:
    """Slots for an operation's blocks. Those of one group are adjacent, so one copy moves them."""

    def __init__(self, pages: Sequence[Page], first_slot: int) -> None:
        by_group: dict[int, list[int]] = defaultdict(list)
        for position, (group, _) in enumerate(pages):
            by_group[group].append(position)
        self.slots = [0] * len(pages)  # in the order of the operation's keys
        self._groups = []
        for group, positions in by_group.items():
            self._groups.append((group, first_slot, positions))
            for slot, position in enumerate(positions, first_slot):
                self.slots[position] = slot
            first_slot += len(positions)
        self._pages = pages

    def by_group(self, count: int) -> Iterator[tuple[int, slice, list[int]]]:
        """The first `count` blocks, as each group with its slots and its block ids."""
        for group, first_slot, positions in self._groups:
            if blocks := [self._pages[at][1] for at in positions if at < count]:
                yield group, slice(first_slot, first_slot + len(blocks)), blocks


class Pages:
    """A rank's cache, and a host pool of up to `pool_bytes` with one slot for each block's slice.

    `groups` gives each layer's group, if there are several. A slice is one block of every layer
    in a group, padded with zeros to the size of the largest group's. With `by_head` a slot has
    one such *part* for each head, and otherwise one for all.

    Copies to the pool are queued on the model's own stream, so they are ordered with the steps that
    fill and reuse a block, and no block has to be held back from vLLM. Copies to the cache have a
    stream of their own, so they run beside the steps.
    """

    def __init__(
        self,
        layers: Sequence[torch.Tensor],
        blocks: int,
        pool_bytes: int,
        groups: Sequence[int] = (),
        *,
        by_head: bool = False,
    ) -> None:
        by_group: dict[int, list[torch.Tensor]] = defaultdict(list)
        for layer, group in zip(layers, groups or [0] * len(layers), strict=True):
            by_group[group].append(_by_block(layer, blocks, by_head))
        # Wider words come first, so that every stack's part of a slice is aligned.
        self._stacks = {
            group: sorted(_stack(members), key=lambda stack: -stack.itemsize)
            for group, members in by_group.items()
        }
        self._device = layers[0].device
        self._devices = torch.get_device_module(self._device)
        self._reload_stream = self._devices.Stream()
        self._parts = layers[0].shape[1] if by_head else 1
        largest = max(sum(each[0, 0].nbytes for each in stacks) for stacks in self._stacks.values())
        slice_bytes = self._parts * math.ceil(max(largest, len(_FILLER)) / _WIDEST) * _WIDEST
        if pool_bytes < 2 * slice_bytes:
            raise refusal(f'Raise "pool_size" to at least two slices, {2 * slice_bytes} bytes.')
        self.pool = HostPool(pool_bytes // slice_bytes, slice_bytes)
        memory = torch.frombuffer(self.pool.memory, dtype=torch.uint8)
        self._slots = memory[: self.pool.slots * slice_bytes].view(self.pool.slots, self._parts, -1)
        self._filler = torch.tensor(list(_FILLER), dtype=torch.uint8)
        if self._device.type == "cuda":
            pin = torch.cuda.cudart().cudaHostRegister
            torch.cuda.check_error(pin(self._slots.data_ptr(), self._slots.nbytes, 0))

    def describe(self) -> list[Any]:
        return [
            [group, stack.itemsize, *stack.shape[2:]]
            for group, stacks in self._stacks.items()
            for stack in stacks
        ]

    def to_pool(self, placement: Placement) -> Event:
        """Returns the event of the copy's end."""
        for group, slots, blocks in placement.by_group(len(placement.slots)):
            host = self._slots[slots]
            if group == DROPPED[0]:
                host.zero_()[..., : len(_FILLER)] = self._filler
                continue
            on_host = host.device == self._device
            rows = host if on_host else torch.empty_like(host, device=self._device)
            index, used = self._index(blocks), 0
            for stack, columns in self._columns(group, rows):
                torch.index_select(stack, 0, index, out=columns)
                used += columns.nbytes // len(blocks)
            if used < self.pool.slice_bytes:
                rows[..., used // self._parts :] = 0
            if not on_host:
                host.copy_(rows, non_blocking=True)
        return self.mark()

    def find_fillers(self, placement: Placement, hits: int) -> list[int]:
        """Which of the leading `hits` are only fillers."""
        starts = self._slots.numpy()[placement.slots[:hits], 0, : len(_FILLER)]
        return [int(at) for at in (starts == self._filler.numpy()).all(axis=1).nonzero()[0]]

    def to_cache(self, placement: Placement, count: int) -> None:
        """Returns once the first `count` blocks are there."""
        with self._devices.stream(self._reload_stream):
            for group, slots, blocks in placement.by_group(count):
                rows = self._slots[slots].to(self._device, non_blocking=True)
                index = self._index(blocks)
                for stack, columns in self._columns(group, rows):
                    stack[index] = columns
            self.mark().synchronize()

    def mark(self) -> Event:
        """The event of the end of all that this thread has queued on the device."""
        event = self._devices.Event()
        event.record()
        recorded: Event = event
        return recorded

    def close(self) -> None:
        self.mark().synchronize()
        if self._device.type == "cuda":
            torch.cuda.cudart().cudaHostUnregister(self._slots.data_ptr())
        del self._slots
        self.pool.close()

    def _columns(
        self, group: int, rows: torch.Tensor
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Each stack of a group's layers, and its part of `rows` in the same shape."""
        start = 0
        for stack in self._stacks.get(group, ()):  # a pipeline stage may have none of them
            stop = start + stack.nbytes // len(stack) // self._parts
            yield stack, rows[..., start:stop].view(stack.dtype).unflatten(2, stack.shape[2:])
            start = stop

    def _index(self, blocks: list[int]) -> torch.Tensor:
        return torch.tensor(blocks, dtype=torch.int64).to(self._device, non_blocking=True)


def _by_block(layer: torch.Tensor, blocks: int, by_head: bool) -> torch.Tensor:
    """A layer's words as (block, part, ...), the rest in memory order. Kernels may split blocks."""
    if layer.dim() != 4 or layer.shape[0] % blocks or layer.stride(3) != 1:
        raise refusal(
            f"A layer's cache has shape {tuple(layer.shape)}, not ({blocks} blocks, heads, tokens, "
            "row). Choose another --attention-backend."
        )
    pages = layer.view(torch.uint8).unflatten(0, (blocks, -1))
    if by_head:  # in a shape that does not depend on how many heads the rank has
        pages = pages.transpose(1, 2)
    else:
        pages = pages.squeeze((1, 2, 3))
        pages = pages.permute(0, *sorted(range(1, pages.dim()), key=pages.stride, reverse=True))
        while pages.dim() > 2 and pages.stride(-2) == pages.shape[-1]:
            pages = pages.flatten(-2)  # adjacent rows are one, so 16 of 132 bytes are whole words
    word = math.gcd(_WIDEST, pages.shape[-1], pages.storage_offset(), *pages.stride()[:-1])
    return pages.view(_WORDS[word]) if by_head else pages.view(_WORDS[word]).unsqueeze(1)


def _stack(layers: Iterable[torch.Tensor]) -> Iterator[torch.Tensor]:
    """View evenly spaced layers as one (block, part, layer, ...) tensor, which one call copies."""
    alike: dict[object, dict[int, torch.Tensor]] = defaultdict(dict)
    for layer in layers:  # layers that share a cache fall together here
        kind = layer.untyped_storage().data_ptr(), layer.dtype, layer.shape, layer.stride()
        alike[kind][layer.storage_offset()] = layer
    for group in alike.values():
        offsets = list(group)
        first = group[offsets[0]]
        gap = offsets[1] - offsets[0] if len(offsets) > 1 else 0
        if gap > 0 and offsets == list(range(offsets[0], offsets[-1] + 1, gap)):
            shape = (*first.shape[:2], len(offsets), *first.shape[2:])
            yield first.as_strided(shape, (*first.stride()[:2], gap, *first.stride()[2:]))
        else:
            yield from group.values()
