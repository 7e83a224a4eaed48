"""The one way to start a store on this machine, for commands, tests and scripts alike.

with local_store(nodes=4, capacity="1GiB") as store:
    Executor(pool, store=store.url, ...)
    store.nodes[0].pause()
"""

from kvpact.harness.cluster.node import Node
from kvpact.harness.cluster.process import Context, Process, reserve_port, reserve_rank_ports
from kvpact.harness.cluster.store import LocalStore, local_store

__all__ = [
    "Context",
    "LocalStore",
    "Node",
    "Process",
    "local_store",
    "reserve_port",
    "reserve_rank_ports",
]
