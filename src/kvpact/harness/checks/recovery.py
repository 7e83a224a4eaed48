"""The rules about the 10 s after a healing: offloads resume, and no node is swamped."""

import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.liveness import concerns, during, known_faults, whole_replicas
from kvpact.harness.checks.losses import retirements
from kvpact.harness.checks.moves import Move, possible_moves
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Outcomes
from kvpact.harness.history.tables import Rows
from kvpact.harness.plan import Fault

RECOVERY_LIMIT_S = 10.0
LOAD_LIMIT = 1.1
LOAD_WINDOW_S = 1.0
LOAD_NOISE_SIGMAS = 4  # hashing gives a node its share only on average
MIN_OFFLOADS_TO_JUDGE = 3
MIN_DRAWS_TO_JUDGE = 20  # a node's expected blocks or runs, below which it may get none by chance
LONGEST_RUN = 256


def check(history: History, outcomes: Outcomes, findings: Findings) -> None:
    faults = known_faults(history)
    outcomes = _without_retired(history, outcomes)
    _check_replicas_recover(history, outcomes, whole_replicas(history), faults, findings)
    if not history.missing_ranks:
        _check_nodes_recover(history, outcomes, faults, findings)


def _without_retired(history: History, outcomes: Outcomes) -> Outcomes:
    """Offloads under a retired generation must fail, so they show no recovery and are no load."""
    operations = outcomes.operations.copy()
    for generation, fault in retirements(history):
        refused = operations["last_report_us"] >= fault.at_s * 1e6
        operations["kind"][refused & (operations["generation"] == generation)] = t.LOOKUP
    return Outcomes(operations, outcomes.blocks)


def healings(faults: list[Fault], end_s: float) -> Iterator[Fault]:
    """The faults whose end is followed by RECOVERY_LIMIT_S without any fault."""
    last: Fault | None = None
    for fault in sorted(faults, key=lambda fault: fault.at_s):
        if last and fault.at_s > last.until_s + RECOVERY_LIMIT_S:
            yield last
        if not last or fault.until_s > last.until_s:
            last = fault
    if last and last.until_s + RECOVERY_LIMIT_S <= end_s:
        yield last


def _check_replicas_recover(
    history: History,
    outcomes: Outcomes,
    replicas: set[int],
    faults: list[Fault],
    findings: Findings,
) -> None:
    operations = outcomes.operations
    whole = outcomes.count(outcomes.blocks["verdict"] >= t.STORED) == operations["size"]
    offloads: dict[int, list[tuple[float, bool]]] = defaultdict(list)
    if faults:
        chosen = (operations["kind"] == t.OFFLOAD) & np.isin(operations["replica"], list(replicas))
        columns = operations["replica"][chosen], operations["due_us"][chosen] / 1e6, whole[chosen]
        for replica, due_s, stored in zip(*(column.tolist() for column in columns), strict=True):
            offloads[replica].append((due_s, stored))
    for replica, tries in offloads.items():
        felt = [fault for fault in faults if concerns(fault, replica)]
        for fault in healings(felt, history.plan.seconds):
            since = [stored for at, stored in tries if 0 <= at - fault.until_s < RECOVERY_LIMIT_S]
            if len(since) >= MIN_OFFLOADS_TO_JUDGE:
                description = f"replica {replica}, healed at {fault.until_s:.1f} s"
                findings.judge_one("replica_stuck", not any(since), description)


def _check_nodes_recover(
    history: History, outcomes: Outcomes, faults: list[Fault], findings: Findings
) -> None:
    plan, moves = history.plan, possible_moves(history)
    offloads = outcomes.operations[outcomes.operations["kind"] == t.OFFLOAD]
    # The blocks that go to a node together with any one block, on average.
    together = np.minimum(offloads["size"], LONGEST_RUN if plan.placed_keys else 1)
    lump = float(np.average(together, weights=offloads["size"])) if len(offloads) else 1.0
    for fault in healings([fault for fault in faults if fault.target == "node"], plan.seconds):
        healed_s = fault.until_s
        until_s = healed_s + RECOVERY_LIMIT_S
        sick = during(faults, healed_s - RECOVERY_LIMIT_S, healed_s)
        for node in sorted({fault.index for fault in sick if fault.target == "node"}):
            rows = history.nodes[history.nodes["node"] == node]
            if not len(rows):  # nobody sampled it, or its machine's history was lost
                continue
            rows = rows[(rows["at_us"] >= healed_s * 1e6) & (rows["at_us"] <= until_s * 1e6)]
            _check_node_load(history, node, rows, offloads, lump, moves, findings)
            if not any(f.target == "etcd" for f in during(faults, healed_s + 1e-6, until_s)):
                _check_node_used(history, outcomes, node, healed_s, rows, lump, findings)


def _check_node_used(
    history: History,
    outcomes: Outcomes,
    node: int,
    healed_s: float,
    rows: Rows,
    lump: float,
    findings: Findings,
) -> None:
    """The replicas that no fault touched must store on it: all together, and each by itself if it
    offloads enough. Placed keys can go around a node for ever without a failure, so theirs are
    asked which node they name. Otherwise the node's own count must do."""
    operations, blocks = outcomes.operations, outcomes.blocks
    until_s = healed_s + RECOVERY_LIMIT_S
    faults = during(known_faults(history), healed_s + 1e-6, until_s)
    touched = [fault.index for fault in faults if fault.target != "node"]
    offloads = (operations["kind"] == t.OFFLOAD) & ~np.isin(operations["replica"], touched)
    offloads &= (operations["due_us"] >= healed_s * 1e6) & (operations["due_us"] <= until_s * 1e6)
    stored = blocks["verdict"] == t.STORED
    used = outcomes.count(stored & (blocks["node"] == node)) > 0
    offloads = np.flatnonzero(offloads)
    groups = {"any replica": offloads}
    if outcomes.count(stored & (blocks["node"] == t.NO_NODE))[offloads].any() or not stored.any():
        used |= len(rows) > 1 and rows["published"][-1] != rows["published"][0]
    else:
        replicas = operations["replica"][offloads]
        groups |= {f"replica {r}": offloads[replicas == r] for r in np.unique(replicas).tolist()}
    for name, group in groups.items():
        share = _share_of_blocks(history, operations[group], healed_s, until_s, set())
        if share / lump >= MIN_DRAWS_TO_JUDGE:
            description = f"node {node}, healed at {healed_s:.1f} s, from {name}"
            findings.judge_one("node_unused", not used[group].any(), description)


def _share_of_blocks(
    history: History, offloads: Rows, begin_s: float, end_s: float, away: set[int]
) -> float:
    """One node's share of the blocks on offer in this time, and of what those `away` left."""
    live = (offloads["last_report_us"] >= begin_s * 1e6) & (offloads["due_us"] <= end_s * 1e6)
    offered, late = float(offloads["size"][live].sum()), history.plan.late_nodes(end_s)
    left = offered - sum(_blocks_taken(history, node, begin_s, end_s) for node in away)
    nodes = history.plan.store_nodes
    return max(offered / (nodes - len(late)), left / (nodes - len(late | away)))


def _blocks_taken(history: History, node: int, begin_s: float, end_s: float) -> float:
    rows = history.nodes[history.nodes["node"] == node]
    if not len(rows):
        return 0.0
    gains = np.diff(rows["slices_in"], prepend=0).clip(0)  # a restart resets the counter
    before, after = np.interp([begin_s, end_s], rows["at_us"] / 1e6, gains.cumsum())
    return float(after - before) / history.plan.ranks


def _check_node_load(
    history: History,
    node: int,
    rows: Rows,
    offloads: Rows,
    lump: float,
    moves: list[Move],
    findings: Findings,
) -> None:
    plan, step = history.plan, max(1, round(LOAD_WINDOW_S / history.plan.node_sample_s))
    for first, last in zip(rows[::step], rows[step::step], strict=False):
        begin_s, end_s = first["at_us"] / 1e6, last["at_us"] / 1e6
        away = {m.node for m in moves if m.begin_s <= end_s and m.end_s >= begin_s} - {node}
        usual = _share_of_blocks(history, offloads, begin_s, end_s, away)
        sent = (last["slices_in"] - first["slices_in"]) / plan.ranks
        findings.judge_one(
            "storm",
            sent > LOAD_LIMIT * usual + LOAD_NOISE_SIGMAS * math.sqrt(lump * (usual + lump)),
            f"node {node} from {begin_s:.1f} s to {end_s:.1f} s: {sent:.0f} blocks, "
            f"against a share of {usual:.0f}",
        )
