"""An executor's nodes, as `health/exams.py` sees them."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from heapq import nlargest
from itertools import chain, islice

from kvpact.backends.base import TrialRunner
from kvpact.executor.transfer.node_state import NodeState
from kvpact.health.exams import SLOW
from kvpact.health.tracker import Trouble
from kvpact.protocol.messages import Finding, Trial

MAX_YARDSTICKS = 32  # those last heard from, since only their work can have been late too


@dataclass(frozen=True)
class ExaminedNodes:
    in_use: Mapping[str, NodeState]
    lately_used: Collection[str]  # some may be in use no more
    troubled: Collection[str]
    count: Callable[[], int]  # of the store's nodes
    report: Callable[[Trouble], None]

    def start_trial(self, address: str, trial: Trial, done: Callable[[Finding], None]) -> None:
        client = self.in_use[address].client
        assert isinstance(client, TrialRunner)
        client.start_trial(trial, done)

    def is_linked(self, address: str) -> bool:
        return self.in_use[address].linked

    def yardsticks(self, address: str) -> list[str]:
        out_of_use = len(self.troubled) + (address not in self.troubled)
        if 2 * out_of_use > self.count() or not _runs_trials(self.in_use[address]):
            return []
        # Going through all of a large store would take most of an executor's time.
        some = dict.fromkeys(chain(islice(self.in_use, MAX_YARDSTICKS + 1), self.lately_used))
        healthy = (other for other in some if other != address and other not in self.troubled)
        others = (n for n in healthy if n in self.in_use and _runs_trials(self.in_use[n]))
        return nlargest(MAX_YARDSTICKS, others, key=lambda other: self.in_use[other].heard_s)

    def found_unfit(self, address: str) -> None:
        if not self.in_use[address].contact.is_sick:
            self.report(Trouble(address, SLOW, is_proven=True))


def _runs_trials(node: NodeState) -> bool:
    return node.linked and isinstance(node.client, TrialRunner)
