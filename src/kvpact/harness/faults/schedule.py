"""Fault schedules: read from text, or drawn from a seed.

A line is `SECONDS ACTION TARGET [NAME=VALUE ...]`, as in `5 pause node:2 for=3`. The target
`rack:2` stands for all the nodes of that rack, at the same moment.
"""

import math
import random
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from kvpact.crashpoints import EXECUTOR_POINTS, NODE_POINTS
from kvpact.harness.errors import HarnessError
from kvpact.harness.faults import drives, membership, volumes
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.plan import EXECUTOR_TARGETS, RELAYED_ACTIONS, SHARING_TARGETS, Fault, Plan
from kvpact.harness.textfile import numbered_lines
from kvpact.sizes import parse_size

MAX_FAULTS = 100_000
MAX_ETCD_MEMBERS = 9
EXAMPLE = "5 pause node:2 for=3"

# A drawn schedule alternates storms with calms, in which recovery and readability can be judged.
STORM_S = 25.0
CALM_S = 17.0
MEAN_GAP_S = 1.5
LONGEST_FAULT_S = 4.0
_DRAWN_ACTIONS = {
    "kill": 3,
    "restart": 2,
    "crash": 4,
    "pause": 4,
    "partition": 4,
    "slow": 1,
    "throttle": 1,
    "switch": 1,
}
_INSTANT_ACTIONS = ("switch", "retire", "erase", "join", "backup")
_RESTARTS = ("restart", "stop", "reboot", "readdress", "restore")  # at once, without `for=`
_TARGET = re.compile(r"([a-z]+):(\*|[0-9]{1,9}(?:-[0-9]{1,9})?)(?:\.(\*|[0-9]{1,9}))?")


def read_schedule(source: str, plan: Plan, seed: int = 0) -> list[Fault]:
    """`source` is `random`, `random:SEED`, a file, or lines with `;` between them."""
    if drawn := re.fullmatch(r"(?:random:)?([0-9]{1,18})|random", source.strip().lower()):
        return draw_schedule(plan, int(drawn[1] or seed))
    lines: Iterable[tuple[int, str]]
    if re.match(r"\s*[-0-9.]+s?\s+[A-Za-z]+(\s|$)", source):
        origin, lines = "--faults", enumerate(re.split("[;\n]", source), 1)
    else:
        origin, lines = source, numbered_lines(Path(source))
    faults: list[Fault] = []
    for number, line in lines:
        try:
            faults += _parse_line(line, plan)
            if len(faults) > MAX_FAULTS:
                raise ValueError(f"over {MAX_FAULTS} faults")
        except ValueError as error:
            raise HarnessError(f"{origin}, line {number}: {error}") from None
    if not faults:
        raise HarnessError(f"{origin} holds no fault; a line reads like `{EXAMPLE}`")
    return sorted(faults, key=lambda fault: fault.at_s)


def _parse_line(line: str, plan: Plan) -> Iterator[Fault]:
    words = line.partition("#")[0].lower().split()
    if not words:
        return
    if len(words) < 3:
        raise ValueError(f"expected a time, an action and a target, as in `{EXAMPLE}`")
    at_s, action = _seconds(words[0]), words[1]
    if action not in ACTIONS:
        raise ValueError(f"unknown action {action!r}; there are {', '.join(ACTIONS)}")
    target, places = _parse_target(words[2], action, plan)
    is_rack, target = target == "rack", "node" if target == "rack" else target
    options = _parse_options(words[3:], action, target)
    if action == "erase" and options.get("tenant", "0") not in map(str, range(len(plan.tenants))):
        raise ValueError(
            f"tenant= numbers the trace's tenants from 0, and it has {len(plan.tenants)}"
        )
    over_s = _seconds(options.pop("over", "0"))
    for_s = _seconds(options.pop("for")) if "for" in options else _default_for_s(action, target)
    for nth, (index, rank) in enumerate(places):
        begin_s = at_s + over_s * nth / len(places)
        if begin_s >= plan.seconds:
            raise ValueError(f"{begin_s:g} s is past the end of the run, at {plan.seconds:g} s")
        fault = Fault(begin_s, action, target, index, rank, for_s, options)
        if _has_no_link(fault, plan):
            raise ValueError(
                f"the ranks of replica {index} share one machine, and have no link between them; "
                "use from=store or --replica-machines"
            )
        for each in plan.nodes_in(index) if is_rack else [index]:
            yield msgspec.structs.replace(fault, index=each)


def _has_no_link(fault: Fault, plan: Plan) -> bool:
    between_ranks = fault.action in RELAYED_ACTIONS and not fault.touches_store
    return between_ranks and plan.is_on_one_machine(fault.index)


def _default_for_s(action: str, target: str) -> float | None:
    replaced_at_once = ACTIONS[action].fatal and target in EXECUTOR_TARGETS
    return 0.0 if action in (*_RESTARTS, *_INSTANT_ACTIONS) or replaced_at_once else None


def _parse_target(word: str, action: str, plan: Plan) -> tuple[str, list[tuple[int, int]]]:
    match, targets = _TARGET.fullmatch(word), ACTIONS[action].targets
    targets += ("rack",) if "node" in targets else ()
    if not match or match[1] not in targets:
        forms = ", ".join(f"{target}:{_form(target)}" for target in targets)
        raise ValueError(f"{word!r} is no target for {action}; there are {forms}")
    target, indexes, ranks = match.groups()
    if (ranks is not None) != ("." in _form(target)):
        raise ValueError(f"write {word!r} as {target}:{_form(target)}")
    group, count = "replica", plan.replicas
    if target in ("node", "disk"):
        group, count = "node", plan.store_nodes
    if target == "rack":
        if not plan.racks:
            raise ValueError(f"{word!r} needs --racks")
        group, count = "rack", plan.racks
    if target == "etcd":
        group, count = "etcd member", plan.etcd_members or MAX_ETCD_MEMBERS
    once_a_machine = ranks == "*" and target in ("executor", *SHARING_TARGETS)
    return target, [
        (index, rank)
        for index in _choose(indexes, count, group)
        for rank in _choose(ranks or "0", plan.ranks, "rank")
        if not once_a_machine or rank == plan.machine_ranks(index, rank)[0]
    ]


def _form(target: str) -> str:
    forms = {"node": "NODE", "etcd": "MEMBER", "leader": "REPLICA", "replica": "REPLICA"}
    return (forms | {"disk": "NODE", "rack": "RACK"}).get(target, "REPLICA.RANK")


def _choose(text: str, count: int, noun: str) -> range:
    first, _, last = text.partition("-")
    chosen = range(count) if text == "*" else range(int(first), int(last or first) + 1)
    if not chosen or chosen[-1] >= count:
        raise ValueError(f"there is no {noun} {text}; the run has {count}, numbered from 0")
    return chosen


def _parse_options(words: list[str], action: str, target: str) -> dict[str, str]:
    known = [*ACTIONS[action].options, "over", *([] if action in _INSTANT_ACTIONS else ["for"])]
    options: dict[str, str] = {}
    for word in words:
        name, _, value = word.partition("=")
        if name not in known or not value or name in options:
            raise ValueError(f"unexpected {word!r}; {action} takes {'=, '.join(known)}=, once each")
        options[name] = value
    if "with" in options and (target, options["with"]) != ("executor", "keeper"):
        raise ValueError("with= is for an executor, as in `kill executor:0.0 with=keeper`")
    if target in ("node", "disk") and "from" in options:
        raise ValueError("from= is for a rank; a node is cut off from every rank")
    points = NODE_POINTS if target == "node" else EXECUTOR_POINTS
    if action == "crash" and options.get("point") not in points:
        raise ValueError(f"crash needs point=, one of {', '.join(points)}")
    for name, (valid, meaning) in _OPTION_RULES.items():
        if name in options and not valid(options[name]):
            raise ValueError(f"{name}= is {meaning}, not {options[name]!r}")
    return options


def _number(text: str) -> float:
    return float(text) if re.fullmatch(r"[0-9]{1,9}\.?[0-9]*|\.[0-9]+", text) else math.nan


def _seconds(text: str) -> float:
    if math.isnan(seconds := _number(text.removesuffix("s"))):
        raise ValueError(f"{text!r} is not a number of seconds, such as 2 or 0.5")
    return seconds


_OPTION_RULES: dict[str, tuple[Callable[[str], bool], str]] = {
    "way": (lambda text: text in ("both", "in", "out"), "both, in or out"),
    "from": (lambda text: text in ("peers", "store", "all"), "peers, store or all"),
    "generation": (lambda text: text in ("left", "current"), "left or current"),
    "share": (lambda text: 0 < _number(text) < 1, "a share between 0 and 1"),
    "loss": (lambda text: 0 < _number(text) < 1, "a share between 0 and 1"),
    "period": (lambda text: 0.01 <= _number(text) <= 60, "between 0.01 and 60 seconds"),
    "delay": (lambda text: _number(text) >= 0, "a number of seconds"),
    "rate": (lambda text: parse_size(text) > 0, "a size for each second"),
}


def draw_schedule(plan: Plan, seed: int) -> list[Fault]:
    """Storms of overlapping faults. The same seed and shape of run give the same schedule."""
    draw, faults, at_s = random.Random(seed), [], 1.0
    calm_s = min(CALM_S, plan.seconds / 3)
    while at_s < plan.seconds - calm_s:
        faults += _draw_fault(draw, plan, round(at_s, 2))
        at_s += draw.expovariate(1 / MEAN_GAP_S)
        if at_s % (STORM_S + CALM_S) > STORM_S:
            at_s += STORM_S + CALM_S - at_s % (STORM_S + CALM_S)
    groups = {
        membership.draw_storm: plan.etcd_members,
        volumes.draw_storm: plan.has_data_dirs,
        drives.draw_storm: plan.disk_capacity_bytes,
        _draw_lossy_node: plan.node_link and plan.makes_links,
        _draw_erasure: plan.tenants,
    }
    for draw_storm, wanted in groups.items():
        last_s = plan.seconds - calm_s
        for begin_s in range(1, math.ceil(last_s), int(STORM_S + CALM_S)):
            if wanted and not plan.spread:
                faults += draw_storm(draw, plan, begin_s, min(begin_s + STORM_S, last_s))
    return sorted(faults, key=lambda fault: fault.at_s)


def _draw_lossy_node(draw: random.Random, plan: Plan, begin_s: float, end_s: float) -> list[Fault]:
    at_s, node = round(draw.uniform(begin_s, end_s), 2), draw.randrange(plan.store_nodes)
    options = {"loss": draw.choice(["0.1", "0.5"])}
    return [Fault(at_s, "degrade", "node", node, 0, round(end_s - at_s + 0.05, 2), options)]


def _draw_erasure(draw: random.Random, plan: Plan, begin_s: float, end_s: float) -> list[Fault]:
    at_s, replica = round(draw.uniform(begin_s, end_s), 2), draw.randrange(plan.replicas)
    options = {"tenant": str(draw.randrange(len(plan.tenants)))}
    return [Fault(at_s, "erase", "replica", replica, 0, 0.0, options)]


def _draw_fault(draw: random.Random, plan: Plan, at_s: float) -> list[Fault]:
    weights = dict(_DRAWN_ACTIONS)
    if not plan.can_relay:
        weights.update(dict.fromkeys(RELAYED_ACTIONS, 0))
    (action,) = draw.choices(list(weights), list(weights.values()))
    if action == "switch":
        gap_s = draw.choice([0, 2 / plan.replicas])  # all at once, or rolling
        return [Fault(at_s + r * gap_s, action, "replica", r, 0, 0.0) for r in range(plan.replicas)]
    undrawn = ("etcd", "disk", *(() if plan.shares_executor(0, 0) else SHARING_TARGETS))
    target = draw.choice([*(t for t in ACTIONS[action].targets if t not in undrawn), "node"])
    if target == "node" and plan.store:
        target = "rank"
    index = draw.randrange(plan.store_nodes if target == "node" else plan.replicas)
    rank = draw.randrange(plan.ranks) if "." in _form(target) else 0
    options = {}
    if action == "partition":
        options["way"] = draw.choice(["both", "in", "out"])
    if action in RELAYED_ACTIONS and target != "node" and not plan.store:
        options["from"] = draw.choice(["peers", "peers", "store", "all"])
    if action == "crash":
        points = NODE_POINTS if target == "node" else EXECUTOR_POINTS
        options["point"] = draw.choice([p for p in points if p != "proposed" or rank == 0])
    if target == "executor" and "with" in ACTIONS[action].options and "keeper" not in undrawn:
        options |= draw.choice([{}, {"with": "keeper"}])
    fault = Fault(at_s, action, target, index, rank, _default_for_s(action, target), options)
    if _has_no_link(fault, plan):
        if plan.store:
            return []
        fault = msgspec.structs.replace(fault, options=options | {"from": "store"})
    if fault.for_s is None:
        for_s = round(LONGEST_FAULT_S * draw.random() ** 2 + 0.05, 2)
        fault = msgspec.structs.replace(fault, for_s=for_s)
    return [fault]
