"""Lets a server write again after an export has ended without success. `cancels.lua` says why."""

import time
from collections.abc import Callable
from contextlib import ExitStack

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology, slot_mask

TARGET_S = 0.25  # to answer, and to notice that its import has ended
POLL_S = 0.01


def ask_targets(source: Server, locate: Callable[[Topology], Topology]) -> None:
    for export, target, ranges in source.call("cancelled"):
        topology, slots = locate(source.topology()), slot_mask(ranges.decode().split())
        try:
            with ExitStack() as stack:
                member, _ = source.meet(topology, target.decode(), TARGET_S, stack)
                may_win = _may_win(member, export, topology.myself, slots)
        except (ServerError, KeyError):  # it is silent or forgotten, which may be why it ended
            may_win = False
        if not may_win:
            source.call("cancelled", export)


def _may_win(target: Server, export: bytes, source: str, slots: int) -> bool:
    """Whether the target has taken the slots and not given them back, or may still take them."""
    until_s = time.monotonic() + TARGET_S
    while time.monotonic() < until_s:
        jobs = target.ask("CLUSTER", "GETSLOTMIGRATIONS")
        state = next((job[job.index(b"state") + 1] for job in jobs if export in job), None)
        if state == b"success":
            return bool(slots & ~target.topology().slots.get(source, 0))
        if state in (b"failed", b"cancelled", None):
            return False
        time.sleep(POLL_S)
    return True
