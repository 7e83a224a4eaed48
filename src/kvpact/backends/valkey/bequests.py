"""Tells the heirs of a server's hash slots which blocks count. `bequests.lua` has the rules."""

from contextlib import ExitStack, suppress
from dataclasses import dataclass

from kvpact.backends.valkey.server import WITNESS_TIMEOUT_S, Server, ServerError

TIMEOUT_S = 0.5
VOUCH_MS = 2000  # for this long, a server that has vouched for a slot takes no write in it


@dataclass
class _Member:
    name: str
    server: Server
    clock_ms: int  # read before the giver's, and before any server has vouched


def carry_bequests(giver: Server, urgent: bool = False) -> bool:
    """Returns whether the server has more to hand over soon.

    An `urgent` caller does not leave the work to other executors, and waits only briefly.
    """
    unfinished, *bequests = giver.call("bequests", "urgent" if urgent else "")
    if bequests:
        with suppress(ServerError), ExitStack() as stack:  # one silent server stops them all
            *others, own = _meet(giver, stack, WITNESS_TIMEOUT_S if urgent else TIMEOUT_S)
            for heir, terms in bequests:
                _hand_over(own, others, heir.decode(), terms, urgent)
    return bool(unfinished)


def _meet(giver: Server, stack: ExitStack, timeout_s: float) -> list[_Member]:
    """Every server of the cluster, and the giver last."""
    topology, members = giver.topology(), []
    for name, address in topology.addresses.items():
        if name != topology.myself:
            server = stack.enter_context(Server(giver.location, address, timeout_s))
            server.load_library()
            members.append(_Member(name, server, server.call("clock")))
    return [*members, _Member(topology.myself, giver, giver.call("clock"))]


def _hand_over(giver: _Member, others: list[_Member], name: str, terms: bytes, once: bool) -> None:
    heir = next((member for member in others if member.name == name), None)
    if heir is None:
        return

    def ask(member: _Member, request: str, terms: bytes, *more: str | int) -> set[int]:
        shift_ms = member.clock_ms - giver.clock_ms
        return set(member.server.call(request, member.name, shift_ms, terms, *more))

    doubted: set[int] = set()
    for member in (*others, giver):
        if member is not heir:
            doubted |= ask(member, "vouch", terms, VOUCH_MS)
    words = terms.split()
    by_slot = {int(words[at]): words[at : at + 3] for at in range(0, len(words), 3)}
    offers = {s: (w[0], b"-", w[2]) if s in doubted else w for s, w in by_slot.items()}
    while offers:  # the heir relabels only so many keys in one call
        offer = b" ".join(word for term in offers.values() for word in term)
        later = ask(heir, "inherit", offer, giver.name, heir.clock_ms + VOUCH_MS)
        settled = offers.keys() - later
        giver.server.call("settled", b" ".join(w for slot in settled for w in by_slot[slot]))
        if once or not settled:
            return
        offers = {slot: offers[slot] for slot in later}
