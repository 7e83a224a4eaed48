"""Moved to `kvpact.harness.cluster.valkey`."""

from kvpact.harness.cluster.valkey import Servers, server_stats

__all__ = ["Servers", "server_stats"]
