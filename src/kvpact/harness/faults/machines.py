"""Which ranks a fault strikes, where those of a machine share their executor."""

from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.plan import EXECUTOR_TARGETS, Fault, Plan


def struck_ranks(plan: Plan, fault: Fault) -> list[int]:
    """The death of one rank strikes no other, whatever the executor then does."""
    if fault.target in (*EXECUTOR_TARGETS, "machine") or fault.action == "crash":
        return plan.machine_ranks(fault.index, fault.rank)
    return [fault.rank]


def killed_ranks(plan: Plan, fault: Fault) -> list[int]:
    """Those whose own processes it ends."""
    if fault.target in EXECUTOR_TARGETS or not ACTIONS[fault.action].fatal:
        return []
    return struck_ranks(plan, fault) if fault.target == "machine" else [fault.rank]


def loses_memory(fault: Fault) -> bool:
    """A frozen executor that was replaced has lost as much as a killed one."""
    return ACTIONS[fault.action].fatal or fault.options.get("replaced") == "yes"


def deaths_asked_for(plan: Plan, faults: list[Fault], replica: int, rank: int) -> int:
    """How often the faults may have cost this rank its executor. A machine that is frozen whole, or
    an executor that is short of CPU, must keep it, unless another fault woke a part of it."""
    machine = plan.machine_ranks(replica, rank)
    own = [f for f in faults if f.in_replica and f.index == replica and f.rank in machine]

    def is_deadly(fault: Fault) -> bool:
        if fault.action == "crash" or (fault.target in EXECUTOR_TARGETS and loses_memory(fault)):
            return True
        others = (f for f in own if f is not fault and not f.is_orderly)
        overlapped = any(f.at_s <= fault.until_s and fault.at_s <= f.until_s for f in others)
        return len(machine) > 1 and fault.action == "pause" and overlapped

    return sum(map(is_deadly, own))
