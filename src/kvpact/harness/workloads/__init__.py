"""What each replica is asked to do, and when.

A workload is a pure function of its fields. So the ranks of a replica submit the same operations
without talking to each other, and a restarted rank finds its place from the clock alone. Each has
`requests(replica, replicas, from_s)`; `longest_request`, in blocks; and `least_slots`, which all
but rare requests fit.
"""

from kvpact.harness.workloads.chat import Chat
from kvpact.harness.workloads.patterns import Agents, Race, Steps
from kvpact.harness.workloads.requests import Request, Script
from kvpact.harness.workloads.tenants import Tenants
from kvpact.harness.workloads.trace import Trace

Workload = Chat | Agents | Race | Steps | Script | Tenants | Trace

__all__ = ["Agents", "Chat", "Race", "Request", "Script", "Steps", "Tenants", "Trace", "Workload"]
