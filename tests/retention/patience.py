"""Calls that are repeated while a starved machine fails them."""

from cluster import eventually
from retention.prompts import Prompt

from kvpact import Reason

FAULTS = {
    Reason.NODE_UNHEALTHY,
    Reason.OVERLOADED,
    Reason.REFUSED,
    Reason.INCOMPLETE_WRITE,
    Reason.RIVAL_WRITE,
    Reason.NO_SECOND_COPY,
    Reason.PEER_LATE,
    Reason.PEER_REFUSED,
    Reason.REPLICA_INCOMPLETE,
    Reason.EXECUTOR_DOWN,
}


def without_fault(call, faults=FAULTS):
    """The first completion that none of these has touched."""
    return eventually(lambda: faults.isdisjoint((done := call()).reasons) and [done], 60)[0]


class PatientPrompt(Prompt):
    faults = FAULTS

    def match(self, **terms):
        return without_fault(lambda: Prompt.match(self, **terms))

    def offload(self, keys=None, **terms):
        return without_fault(lambda: Prompt.offload(self, keys, **terms), self.faults)
