"""Offload KV-cache blocks to a shared store, with one agreed verdict across a replica's ranks."""

from kvpact.catalog.catalog import Catalog
from kvpact.catalog.peeks import Peek
from kvpact.client.allocator import SlotAllocator
from kvpact.client.executor import Executor
from kvpact.client.pool import HostPool, Span
from kvpact.client.results import (
    ChainEnd,
    Completion,
    GenerationError,
    Kind,
    MissCause,
    Pressure,
    Reason,
    ReplicaError,
    Submission,
    Verdict,
)
from kvpact.client.stats import Stats
from kvpact.keys.identity import Namespace, block_hashes, derive_key

__all__ = [
    "Catalog",
    "ChainEnd",
    "Completion",
    "Executor",
    "GenerationError",
    "HostPool",
    "Kind",
    "MissCause",
    "Namespace",
    "Peek",
    "Pressure",
    "Reason",
    "ReplicaError",
    "SlotAllocator",
    "Span",
    "Stats",
    "Submission",
    "Verdict",
    "block_hashes",
    "derive_key",
]
