"""Ends the operations that a predecessor left open, for the ranks and for the nodes alike.

`ipc/outcomes.py` has what is known of them. A verdict is saved there before it is passed on, so
this too may be cut short at any step.
"""

from kvpact.executor.scheduler import Schedulers
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.ipc.channel import EPOCH
from kvpact.ipc.outcomes import Outcomes
from kvpact.ipc.records import Recovered
from kvpact.keys.chains import Plan
from kvpact.protocol import codes


class Recovery:
    def __init__(self, outcomes: Outcomes, verdicts: Verdicts, schedulers: Schedulers) -> None:
        self._outcomes = outcomes
        self._verdicts = verdicts
        self._schedulers = schedulers
        # The last call that a predecessor took, for each rank until all those have ended.
        self._taken = dict(zip(schedulers.links, schedulers.read_to, strict=True))
        inherited = outcomes.inherited.items()
        self._in_doubt = {each.operation: handle for handle, each in inherited if not each.codes}

    def learn(
        self,
        operation: tuple[int, int],
        verdict: bytes,
        plan: Plan | None,
        stamps: bytes,
        details: bytes = b"",
    ) -> None:
        """From the sealed log. `end` must follow."""
        if handle := self._in_doubt.pop(operation, None):
            outcome = self._outcomes.inherited[handle]
            outcome.codes, outcome.plan, outcome.stamps = verdict, plan, stamps
            outcome.details = details
            self._outcomes.put(handle, outcome)

    def end(self, code: int) -> None:
        """The verdict of all that are still in doubt."""
        for operation in list(self._in_doubt):
            self.learn(operation, codes.whole(code), None, b"", b"")
        self.pass_on()

    def pass_on(self) -> None:
        """Give out the verdicts that are known."""
        outcomes = self._outcomes
        decided = {handle: each for handle, each in outcomes.inherited.items() if each.codes}
        for outcome in decided.values():
            self._verdicts.learn((outcomes.epoch.id, *outcome.operation), outcome.codes)
        if not self._in_doubt:
            self._verdicts.end_inherited(codes.EXECUTOR_DOWN)
        told = {link.rank for link in self._taken if link.words[EPOCH] == outcomes.epoch.id}
        for link, taken in list(self._taken.items()):
            for result in outcomes.results(link.channel, link.rank, taken, final=False):
                if result.handle:
                    self._schedulers.write(link.index, result)
                if isinstance(result, Recovered):
                    link.words[EPOCH] = 0
                    del self._taken[link]
        # Or each further successor would add to the ring of a rank that does not poll.
        for handle, outcome in decided.items() if told else ():
            by_rank = zip(outcomes.epoch.ranks, outcome.handles, strict=False)
            outcome.handles = [0 if rank in told else own for rank, own in by_rank]
            outcomes.put(handle, outcome)
