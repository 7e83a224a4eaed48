"""What the executor tells its scheduler about the replica and the store."""

from kvpact.agreement.member import Member
from kvpact.agreement.messages import Phase
from kvpact.executor.replica.peers import Peers
from kvpact.executor.transfer.nodes import Nodes
from kvpact.ipc import records
from kvpact.ipc.records import Readiness
from kvpact.keys.identity import Shape

MAX_CAUSES = 4

_Cause = tuple[bool, str]  # whether waiting cannot help, and what is wrong


def assess(
    member: Member, peers: Peers, nodes: Nodes, shape: Shape | None
) -> tuple[int, Readiness]:
    """The executor's state, and the reasons for it."""
    troubles = nodes.troubles()
    shares = dict.fromkeys(nodes.backend.nodes, 1.0)
    shares |= {node: trouble.share for node, trouble in troubles.items() if node in shares}
    sick = {node: trouble for node, trouble in troubles.items() if not trouble.share}
    causes: list[_Cause]
    if not shares:
        state, causes = records.UNHEALTHY, [(False, nodes.backend.obstacle)]
    elif 2 * len(sick) > len(shares):
        # Work for the nodes that are left is still taken.
        state = records.UNHEALTHY if len(sick) == len(shares) else records.READY
        causes = [
            (t.final, f"store node {n}: {t.cause or 'not healthy yet'}") for n, t in sick.items()
        ]
    else:
        # Work is taken, but `wait_ready` is for callers who want their first operation to succeed.
        state = records.READY
        causes = [
            (False, f"store node {n} is coming up") for n, t in troubles.items() if not t.cause
        ]
    if member.phase is not Phase.RUNNING:
        state = records.INCOMPLETE
        causes += [_why_away(peers, peer) for peer in sorted(peers.missing)] or [
            (False, "the replica has not formed")
        ]
    causes.sort(key=lambda cause: not cause[0])
    obstacle = "; ".join(text for _, text in causes[:MAX_CAUSES])
    obstacle += "; and more" if causes[MAX_CAUSES:] else ""
    is_final = bool(causes) and causes[0][0]
    return state, Readiness(member.epoch, shares, obstacle, is_final, shape, nodes.backend.scope)


def _why_away(peers: Peers, peer: int) -> _Cause:
    if trouble := peers.troubles.get(peer):
        return trouble.final, f"rank {peer}: {trouble.reason}"
    return False, f"rank {peer} has not called"
