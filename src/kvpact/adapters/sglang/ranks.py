"""Swapping values among a server's ranks. Only the scheduler's thread may, and on every rank."""

from typing import Any, TypeVar

import torch
from sglang.srt.runtime_context import get_parallel

Value = TypeVar("Value")


def gather(value: Value, group: Any = None) -> list[Value]:
    """Every rank's value. By default the ranks are those that hold slices of the same pages."""
    group = group or get_parallel().attn_tp_group
    gathered = [value] * group.world_size
    torch.distributed.all_gather_object(gathered, value, group=group.cpu_group)
    return gathered
