"""A store in etcd under faults. Nodes and ranks run the shipped code; only etcd is a stand-in."""

from simulation.membership.stories import simulate
from simulation.membership.world import World

__all__ = ["World", "simulate"]
