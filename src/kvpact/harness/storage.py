"""Where a run's node keeps its files: in plain folders, or on staged drives if a fault needs it."""

import contextlib
import tempfile
from collections.abc import Sequence
from pathlib import Path

from kvpact.harness.cluster.drive import Drive
from kvpact.harness.cluster.process import Context
from kvpact.harness.plan import Plan

DATA_DIR_ROOM = 2  # times the node's capacity, for its arena and its ledger


def data_dir_in(flags: Sequence[str]) -> Path | None:
    words = [part for word in flags for part in word.split("=", 1)]
    return Path(words[words.index("--data-dir") + 1]) if "--data-dir" in words else None


def staged_bytes(plan: Plan, node: int) -> int:
    """The memory that the node's staged drives may come to take."""
    in_data_dir = plan.capacity_bytes * (_reboots(plan, node) and plan.has_data_dirs)
    return in_data_dir + plan.disk_capacity_bytes * _has_staged_disk(plan, node)


def _reboots(plan: Plan, node: int) -> bool:
    return any((fault.action, fault.index) == ("reboot", node) for fault in plan.faults)


def _has_staged_disk(plan: Plan, node: int) -> bool:
    return _reboots(plan, node) or any((f.target, f.index) == ("disk", node) for f in plan.faults)


class Storage(contextlib.ExitStack):
    def __init__(self, plan: Plan, node: int, flags: Sequence[str], context: Context) -> None:
        """The node has these `flags` so far. Give it this object's too, and its `environment`."""
        super().__init__()
        self.flags: list[str] = []
        self.environment: dict[str, str] = {}
        self.drives: list[Drive] = []
        self.disk: Drive | None = None
        self._context = context
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.close)
            if plan.disk_capacity_bytes:
                self._add_disk(plan, node)
            if _reboots(plan, node):
                self.environment["XDG_CACHE_HOME"] = str(self._stage(self._folder(), 0).folder)
                if data_dir := data_dir_in(flags):
                    self._stage(data_dir, DATA_DIR_ROOM * plan.capacity_bytes)
            on_failure.pop_all()

    def _add_disk(self, plan: Plan, node: int) -> None:
        folder, share = self._folder(plan.disk_dir), plan.disk_write_share
        if _has_staged_disk(plan, node):
            self.disk = self._stage(folder, plan.disk_capacity_bytes)
        self.flags += ["--disk", str(folder), "--disk-capacity", str(plan.disk_capacity_bytes)]
        self.flags += ["--disk-writes", "unlimited" if share == 1 else f"{100 * share:g}%"]

    def _folder(self, parent: str | None = None) -> Path:
        return Path(self.enter_context(tempfile.TemporaryDirectory(prefix="kvpact-", dir=parent)))

    def _stage(self, folder: Path, room_bytes: int) -> Drive:
        self.drives.append(self.enter_context(Drive(folder, room_bytes, self._context)))
        return self.drives[-1]
