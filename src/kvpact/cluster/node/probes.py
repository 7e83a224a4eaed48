"""An editor's questions to other nodes: who is there, and what has it to report?

In a small store it asks only the members that have no record in etcd. In a large one it *polls*
all members, and each question also tells them of etcd's map and log.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from math import inf

from kvpact.cluster.errands import Errand, Errands, Question
from kvpact.cluster.map.silences import Finding
from kvpact.cluster.timing import ALIVE_TTL_S, CALL_TIMEOUT_S, POLL_S, ROUND_S, UNPOLLED_S
from kvpact.net.links import Network
from kvpact.protocol.messages import AskMap

AT_ONCE = 16  # more new questions than this are spread out, so that no turn of the loop is long


@dataclass
class _Probe:
    latest: Finding | None = None
    answer: Finding | None = None  # the last that had a record
    answered_s: float = -inf


class Probes:
    def __init__(
        self,
        network: Network,
        errands: Errands,
        question: Callable[[bool], AskMap],
        read: Callable[[object], Finding],
    ) -> None:
        """`question` is told whether it is a poll. `read` is given each reply, or refusal."""
        self._loop, self._rng, self._errands = network.loop, network.rng, errands
        self._question, self._read = question, read
        self._probes: dict[str, _Probe] = {}
        self._is_polling = False

    def keep(self, addresses: Collection[str], is_polling: bool) -> Mapping[str, Finding]:
        """Keeps asking exactly these. Returns what it has found so far.

        An answer to a poll stands for a record in etcd, so it counts for as long as one would.
        """
        known, self._is_polling = self._probes, is_polling
        self._probes = {address: known.get(address) or _Probe() for address in addresses}
        new = [address for address in self._probes if address not in known]
        for address in new:
            delay_s = self._rng.uniform(0, POLL_S) if len(new) > AT_ONCE else 0.0
            self._errands.start(self._ask(address, self._probes[address], delay_s))
        found = {address: self._finding(probe) for address, probe in self._probes.items()}
        return {address: finding for address, finding in found.items() if finding}

    def _finding(self, probe: _Probe) -> Finding | None:
        if not self._is_polling:
            return probe.latest
        if self._loop.now < probe.answered_s + ALIVE_TTL_S:
            return probe.answer
        return Finding() if probe.latest and probe.latest.record else probe.latest

    def _ask(self, address: str, probe: _Probe, delay_s: float) -> Errand[None]:
        yield delay_s
        while self._probes.get(address) is probe:
            asked_s, is_poll = self._loop.now, self._is_polling
            # A link that has worked is kept for longer, since new ones would add to an overload.
            has_worked = is_poll and probe.latest and probe.latest.record
            timeout_s = UNPOLLED_S if has_worked else CALL_TIMEOUT_S
            probe.latest = self._read((yield Question(address, self._question(is_poll), timeout_s)))
            if probe.latest.record:
                probe.answer, probe.answered_s = probe.latest, self._loop.now
            yield max(asked_s + (POLL_S if is_poll else ROUND_S) - self._loop.now, 0.0)
