"""Gets a server the hash slots that it owns and does not hold yet. `handover.lua` has the rules."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass

from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server, ServerError
from kvpact.backends.valkey.topology import Topology

PATIENT_S = 2.0  # for each member, while the server is of no use without its answer
BRIEF_S = 0.25

Locate = Callable[[Topology], Topology]
"""Puts in the addresses at which servers are known to answer."""


@dataclass(frozen=True)
class _Member:
    server: Server
    name: str
    knows_taker: bool  # one that the cluster has forgotten must not take slots from their owners


def take_slots(taker: Server, retirements: Retirements, locate: Locate = lambda seen: seen) -> None:
    """Raises only if the server is left with no slot at all."""
    holds_any, epoch, *wanted = taker.call("wanted")
    if not wanted:
        return
    topology, process = taker.topology(), taker.process()
    with ExitStack() as stack:
        members: list[_Member] = []
        silence = None
        timeout_s = BRIEF_S if holds_any else PATIENT_S
        for found in _meet(taker, topology, locate, timeout_s, stack):
            if isinstance(found, ServerError):
                silence = found
                continue
            try:
                found.server.load_library()
                found.server.call("witness", topology.myself, process)
                retirements.exchange(found.server)
                members.append(found)
            except ServerError as error:
                silence = error
        retirements.exchange(taker)
        for ticket, slots in wanted:
            try:
                legacies = _collect(members, epoch, ticket, slots, all_asked=silence is None)
                if not all(legacies.values()):
                    _pass_over(taker, topology, members)
                lines = [b"%d %b" % slot_and_legacy for slot_and_legacy in legacies.items()]
                while lines:
                    del lines[: taker.call("take", ticket, b"\n".join(lines))]
            except ServerError as error:
                silence = error
    if silence and not taker.call("wanted")[0]:
        raise ServerError(f"another server of its cluster may hold its hash slots: {silence}")


def _meet(
    taker: Server, topology: Topology, locate: Locate, timeout_s: float, stack: ExitStack
) -> Iterator[_Member | ServerError]:
    """Every primary that the taker or another knows, or why one that may be serving is silent."""
    met, views = {topology.myself}, [locate(topology)]
    for view in views:
        for name in view.addresses.keys() - met:
            met.add(name)
            if name in view.idle:
                continue
            try:
                server, seen = taker.meet(view, name, timeout_s, stack)
            except ServerError as error:
                if not view.has_stopped(name, error.vacant):
                    yield ServerError(f"{view.addresses[name]}: {error}")
                continue
            views.append(locate(seen))
            if name not in seen.idle:
                yield _Member(server, name, topology.myself in seen.addresses)


def _collect(
    members: list[_Member], epoch: int, ticket: bytes, slots: list[int], all_asked: bool
) -> dict[int, bytes]:
    """The slots that may be taken, with the legacies of those that have one.

    A slot that its holder has yielded can have no other, so it waits for no silent member.
    """
    legacies: dict[int, bytes] = {}
    refused: set[int] = set()
    words = " ".join(map(str, slots))
    for member in members:
        kept, left = member.server.call("yield", epoch if member.knows_taker else -1, ticket, words)
        refused.update(kept)
        for slot, legacy in left:  # of two labels, nothing says which is the later
            legacies[slot] = b"" if slot in legacies else legacy
    return {
        slot: legacies.get(slot, b"")
        for slot in slots
        if slot not in refused and (all_asked or slot in legacies)
    }


def _pass_over(taker: Server, topology: Topology, members: list[_Member]) -> None:
    """Nobody has handed some slots on, so a member that was taken for dead may still hold them."""
    heard = " ".join([topology.myself, *(member.name for member in members)])
    known = " ".join(topology.addresses.keys() - topology.idle)
    for server in (taker, *(member.server for member in members)):
        server.call("pass_over", heard, known)
