"""The shipped rounds, lease, editor, map and fence, against a stand-in for etcd's gateway."""

from simulation.membership.stories import simulate
from simulation.membership.world import World

__all__ = ["World", "simulate"]
