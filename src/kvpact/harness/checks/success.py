"""Promise 7: work succeeds, and a busy node is not taken for a sick one.

A fault excuses only the operations of its own replica, or those that need its node, from its start
until the 10 s that recovery may take are over. While blocks change hands, an operation may need any
node. A join, a drain and an outage of etcd excuse nothing by themselves. A sick disk excuses only
reloads of blocks that may have left its node's memory.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from kvpact.harness.checks import capacity, readable
from kvpact.harness.checks.events import Blocks, Timeline
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.footprints import Footprints, Span, overlaps
from kvpact.harness.checks.held import FLOOR_SHARE, sick_disks
from kvpact.harness.checks.losses import (
    SETTLE_S,
    VERDICT_WAIT_S,
    erasures,
    retirements,
)
from kvpact.harness.checks.moves import possible_moves
from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array
from kvpact.harness.history.tables import Table
from kvpact.harness.plan import STORE_LINGER_S, Fault

IN_TIME_S = 0.9  # of the ranks' peer_timeout_s of 1; the rest is for the call to reach the others


class _Trouble:
    """When each node and each replica could not be relied on."""

    def __init__(self, history: History) -> None:
        plan = history.plan
        self.nodes: dict[int, list[Span]] = defaultdict(list)
        self.replicas: dict[int, list[Span]] = defaultdict(list)
        self.drained: dict[int, list[Span]] = defaultdict(list)  # its process ends once it is empty
        self.all = capacity.stalls(history)
        if plan.spread:  # the start is fixed, whether or not everything has formed
            self.all.append((-math.inf, plan.warmup_s))
        for fault in history.faults:
            span = fault.at_s, _recovered_s(fault, history.faults)
            if fault.action == "drain":
                self.drained[fault.index].append(span)
            elif (
                fault.action not in ("retire", "erase")
                and fault.target != "disk"
                and not fault.only_concerns_map
            ):
                (self.nodes if fault.target == "node" else self.replicas)[fault.index].append(span)
        for move in possible_moves(history):
            for begin_s, end_s in self.of_any_node():
                if begin_s <= move.end_s and move.begin_s <= end_s:
                    self.all.append((max(begin_s, move.begin_s), min(end_s, move.end_s)))

    def of_any_node(self) -> list[Span]:
        return [span for spans in self.nodes.values() for span in spans]


def _recovered_s(fault: Fault, faults: list[Fault]) -> float:
    if fault.action == "switch":
        return fault.at_s + SETTLE_S
    healed_s = fault.until_s
    if fault.action == "readdress":  # which ranks learn from the map
        for outage in sorted(faults, key=lambda outage: outage.at_s):
            own = outage.action == "isolate" or outage.target == "etcd"
            if own and outage.at_s < healed_s + SETTLE_S:
                healed_s = max(healed_s, outage.until_s)
    return healed_s + RECOVERY_LIMIT_S


def check(history: History, reach: Footprints, lost_prefix: Array, findings: Findings) -> None:
    """`lost_prefix` marks the matches that ended before a block that the store had to hold."""
    if len(history.cores) and not history.plan.store:  # or not all faults and stalls are known
        rules = _Rules(history, reach, findings)
        excused = rules.touched(lost_prefix) | rules.out_of_step()
        rules.check_health(excused)
        if capacity.is_known(history):
            rules.check_work(excused)


class _Rules:
    def __init__(self, history: History, reach: Footprints, findings: Findings) -> None:
        self._history, self._outcomes, self._keys = history, reach.outcomes, reach.keys
        self._reach, self._findings, self._trouble = reach, findings, _Trouble(history)
        self._operations = reach.outcomes.operations
        self._begin_us = self._operations["first_submit_us"] - findings.clock_skew_us
        ended = self._operations["first_report_us"] < NEVER_US
        ended_us = self._operations["last_report_us"] + findings.clock_skew_us
        self._end_us = np.where(ended, ended_us, NEVER_US)

    def _during(self, spans: Iterable[Span]) -> Array:
        return overlaps(spans, self._begin_us, self._end_us)

    def _with_cause(self, *causes: str) -> Array:
        known = [n for n, name in enumerate(self._history.causes) if name in causes]
        return np.isin(self._outcomes.blocks["cause"], known)

    def touched(self, lost_prefix: Array) -> Array:
        outcomes, blocks, reach = self._outcomes, self._outcomes.blocks, self._reach
        touched = self._during(self._trouble.all)
        for generation, fault in retirements(self._history):
            retired = self._during([(fault.at_s, math.inf)])
            touched |= (self._operations["generation"] == generation) & retired
        for tenant, fault in erasures(self._history):
            meanwhile = self._during([(fault.at_s, fault.until_s)])
            touched |= (self._operations["tenant"] == tenant) & meanwhile
        for replica, spans in self._trouble.replicas.items():
            touched |= (self._operations["replica"] == replica) & self._during(spans)
        uncopied = outcomes.count(self._with_cause("no_second_copy")) > 0  # to any node
        touched |= uncopied & self._during(self._trouble.of_any_node())
        matches = self._operations["kind"] == t.MATCH
        failed = outcomes.count(~self._with_cause("", "absent")) > 0
        for node, spans in self._trouble.nodes.items():
            # To learn that a block is absent, a match may have to ask any node. To find a stored
            # one, it needs only those that hold its chain.
            here = reach.on_node(node)
            holds = here & (blocks["verdict"] == t.HIT)
            holds |= reach.offloaded_before(here & (blocks["verdict"] == t.STORED))
            asks = (outcomes.count(holds) > 0) | failed & ~lost_prefix
            touched |= np.where(matches, asks, reach.uses(node)) & self._during(spans)
        return touched

    def out_of_step(self) -> Array:
        """Not made by all ranks in time, or still open when the run began to close."""
        plan, operations = self._history.plan, self._operations
        apart_us = operations["last_submit_us"] - self._begin_us
        out: Array = (operations["submitters"] < plan.ranks) | (apart_us > IN_TIME_S * 1e6)
        return out | self._during([(plan.seconds + STORE_LINGER_S, math.inf)])

    def check_health(self, excused: Array) -> None:
        """These hold under any load."""
        unhealthy = self._with_cause("node_unhealthy", "refused_store_unhealthy")
        self._findings.judge(
            "taken_for_sick", ~excused, self._outcomes.count(unhealthy) > 0, self._outcomes.name
        )
        trouble, skew_us = self._trouble, self._findings.clock_skew_us
        lives, rows = self._history.lives, self._history.rows(Table.SICK)
        of_life = self._history.life_of_rows(Table.SICK)
        replicas = np.array([life.replica for life in lives])[of_life]
        begin_us, end_us = rows["at_us"] - skew_us, rows["at_us"] + skew_us
        spans = [(begin_s, end_s + SETTLE_S) for begin_s, end_s in trouble.all]
        spans.append((self._history.plan.seconds + STORE_LINGER_S, math.inf))
        justified = overlaps(spans, begin_us, end_us)
        for node in np.unique(rows["node"]).tolist():
            spans = trouble.of_any_node() if node == t.NO_NODE else trouble.nodes.get(node, [])
            own = rows["node"] == node
            justified[own] |= overlaps(spans + trouble.drained[node], begin_us[own], end_us[own])
        for replica, spans in trouble.replicas.items():
            own = replicas == replica
            justified[own] |= overlaps(spans, begin_us[own], end_us[own])

        def describe(row: int) -> str:
            life, (at_us, node) = lives[of_life[row]], rows[row]
            return f"node {node}, by rank {life.replica}.{life.rank} at {at_us / 1e6:.3f} s"

        self._findings.judge("taken_for_sick", ~justified, ~justified, describe)

    def check_work(self, excused: Array) -> None:
        history, outcomes = self._history, self._outcomes
        offloaded, rival = outcomes.of_blocks("kind") == t.OFFLOAD, self._with_cause("rival_write")
        failed = ~self._with_cause("", "absent") & ~(rival & ~offloaded)  # a miss is an answer
        failed[rival & offloaded] = ~self._behind_held_rival(rival & offloaded, excused)
        failed &= ~(self._with_cause("store_full") & self._overfull()[outcomes.blocks["operation"]])
        if history.plan.max_queued_blocks:  # the run asked for these refusals
            failed &= ~self._with_cause("refused_queue_full", "peer_refused")
        cases = ~excused & ~self._from_sick_disk() & ~capacity.overloaded(history, self._reach)
        if history.plan.deadline_s:
            cases &= self._operations["kind"] == t.OFFLOAD

        def describe(operation: int) -> str:
            rows = outcomes.rows_of(operation)
            cause = history.causes[outcomes.blocks["cause"][rows][failed[rows]][0]]
            return f"{outcomes.name(operation)}: {cause}"

        self._findings.judge("failed", cases, outcomes.count(failed) > 0, describe)

    def _from_sick_disk(self) -> Array:
        """For each operation, whether it is a reload that may have needed one."""
        needs = np.zeros(len(self._operations), bool)
        if disks := list(sick_disks(self._history)):
            cold = self._outcomes.of_blocks("kind") == t.RELOAD
            cold &= ~readable.needs_no_disk(self._history, self._reach, self._findings)
            for node, span in disks:
                there = self._outcomes.count(cold & self._reach.ever_on(node)) > 0
                needs |= there & self._during([span])
        return needs

    def _behind_held_rival(self, mask: Array, excused: Array) -> Array:
        """Whether a fault or a late rank had lately held up another offload of the same block."""
        outcomes = self._outcomes
        held = excused[outcomes.blocks["operation"]] & (outcomes.of_blocks("kind") == t.OFFLOAD)
        rivals, own = Blocks(outcomes, self._keys, held), Blocks(outcomes, self._keys, mask)
        # Promise 2's 10 s count from the rival's last slice, which came before it ended.
        ended = rivals["first_report_us"] < NEVER_US
        slices_us = rivals["last_submit_us"] + round(SETTLE_S * 1e6)
        since_us = np.where(ended, np.minimum(rivals["first_report_us"], slices_us), slices_us)
        waits = Timeline(rivals.key, rivals["first_submit_us"], since_us)
        latest_us = waits.highest_before(own.key, self._end_us[own.rows["operation"]])
        held_up: Array = latest_us + VERDICT_WAIT_S * 1e6 >= self._begin_us[own.rows["operation"]]
        return held_up

    def _overfull(self) -> Array:
        """Whether the blocks that moved along with an operation's are more than a node can hold."""
        plan, operations = self._history.plan, self._operations
        sizes = operations["size"] * np.isin(operations["kind"], (t.OFFLOAD, t.RELOAD))

        def total_before(times_us: Array, limits_us: Array) -> Array:
            order = np.argsort(times_us)
            totals: Array = np.append(0, np.cumsum(sizes[order]))
            return totals[np.searchsorted(times_us[order], limits_us)]

        moving = total_before(self._begin_us, self._end_us) - total_before(
            self._end_us, self._begin_us
        )
        over: Array = (
            moving * plan.ranks * plan.slice_bytes > (1 - FLOOR_SHARE) * plan.capacity_bytes
        )
        return over
