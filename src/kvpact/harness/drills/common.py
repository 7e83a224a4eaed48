"""What the drills share: their shape, their way of running, and the measures that they give."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from kvpact.harness.checks import check_history
from kvpact.harness.checks.findings import Findings
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.history.file import History, save
from kvpact.harness.history.outcomes import Outcomes
from kvpact.harness.history.tables import Rows
from kvpact.harness.options import default_slots, fresh_name, validate_machines
from kvpact.harness.plan import Plan
from kvpact.harness.report.prefixes import count_prefixes, ideal_hits
from kvpact.harness.run import Say, run
from kvpact.harness.workloads import Workload

NODE_CAPACITY_BLOCKS = 256
NODE_SAMPLE_S = 0.1
MAIN_JOB: dict[str, Any] = {"placed_keys": True, "ids": "matches"}


class Measure(NamedTuple):
    name: str
    measured: str
    target: str
    met: bool


class Result(NamedTuple):
    history: History
    outcomes: Outcomes
    findings: Findings

    def node(self, index: int) -> Rows:
        rows: Rows = self.history.nodes[self.history.nodes["node"] == index]
        return rows

    def slices_per_s(self, index: int, begin_s: float, end_s: float) -> float:
        """What a node took in and sent out, read off its samples."""
        rows = self.node(index)
        moved = rows["slices_in"] + rows["slices_out"]
        first, last = np.interp([begin_s, end_s], rows["at_us"] / 1e6, moved)
        return float(last - first) / (end_s - begin_s)

    def prefix_hits_kept(self, begin_s: float, end_s: float) -> float:
        """Of those that an ideal LRU gives the requests due in this time."""
        prefixes, ideal = count_prefixes(self.outcomes), ideal_hits(self.history, self.outcomes)
        assert ideal is not None
        due = (prefixes.due_us >= begin_s * 1e6) & (prefixes.due_us < end_s * 1e6)
        return float(prefixes.hits[due].sum() / max(1, ideal[due].sum()))

    def violations(self) -> Measure:
        broken = [rule for rule, tally in self.findings.rules.items() if tally.violations]
        measured = f"{self.findings.violations} {', '.join(broken)}".strip()
        return Measure("violations of the promises", measured, "0", not broken)


@dataclass(frozen=True)
class Setting:
    replicas: int
    ranks: int
    store_nodes: int
    slice_bytes: int
    own_cores: bool
    link_bytes_per_s: int  # for the drill of a full link
    cores: int  # for that of starved cores
    history_path: Path | None
    log_path: Path | None
    say: Say
    replica_machines: int = 1

    @property
    def block_bytes(self) -> int:
        return self.ranks * self.slice_bytes

    def play(self, workload: Workload, seconds: float, faults: str, **more: Any) -> Result:
        """`more` is for the plan. Of several runs, the last leaves its history."""
        plan = Plan(
            name=fresh_name(),
            workload=workload,
            replicas=self.replicas,
            ranks=self.ranks,
            slice_bytes=self.slice_bytes,
            slots=default_slots(workload, self.slice_bytes),
            seconds=seconds,
            store_nodes=self.store_nodes,
            capacity_bytes=max(
                NODE_CAPACITY_BLOCKS * self.block_bytes // self.store_nodes, 64 << 20
            ),
            replica_machines=self.replica_machines,
            own_cores=self.own_cores,
            node_sample_s=NODE_SAMPLE_S,
        )
        plan = msgspec.structs.replace(plan, **more)
        validate_machines(plan)
        if faults:
            plan = msgspec.structs.replace(plan, faults=read_schedule(faults, plan))
        history = run(plan, self.say, log_path=self.log_path)
        if self.history_path:
            save(history, self.history_path)
        findings, outcomes = check_history(history)
        return Result(history, outcomes, findings)
