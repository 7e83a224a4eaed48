"""Moved to `kvpact.harness.cluster`."""

from kvpact.harness.cluster import reserve_port

__all__ = ["reserve_port"]
