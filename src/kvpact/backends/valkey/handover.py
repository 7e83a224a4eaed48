"""Gets a server the hash slots that it owns and does not hold yet. `handover.lua` has the rules."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from math import inf

from kvpact.backends.valkey.cancels import ask_targets
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.backends.valkey.upgrade import present_function
from kvpact.timing import RECOVERY_S
from kvpact.wire.address import join_address

PATIENT_S = 2.0  # for each member, while the server is of no use without its answer
BRIEF_S = 0.25
GONE_S = 0.5  # for one that is failed or removed; under Valkey's shortest `timeout` for the others
DIALS_AT_ONCE = 64

Locate = Callable[[Topology], Topology]
"""Puts in the addresses at which servers are known to answer."""


@dataclass(frozen=True)
class _Member:
    server: Server
    name: str
    knows_taker: bool  # one that the cluster has forgotten must not take slots from their owners
    function: bytes = FUNCTION  # one that has been removed cannot be upgraded


def take_slots(taker: Server, retirements: Retirements, locate: Locate = lambda seen: seen) -> None:
    """Raises only if the server is left with no slot at all."""
    holds_any, epoch, *wanted = taker.call("wanted")
    ask_targets(taker, locate)
    if not wanted:
        return
    topology, process = taker.topology(), taker.process()
    with ExitStack() as stack:
        members: list[_Member] = []
        silence, displaced_s = None, -inf
        timeout_s = BRIEF_S if holds_any else PATIENT_S
        for found in _meet(taker, topology, locate, timeout_s, stack):
            if isinstance(found, ServerError):
                silence = found
                continue
            try:
                found.server.load_library()
                if (ago_ms := found.server.call("witness", topology.myself, process)) >= 0:
                    displaced_s = max(displaced_s, time.monotonic() - ago_ms / 1000)
                retirements.exchange(found.server)
                members.append(found)
            except ServerError as error:
                silence = error
        retirements.exchange(taker)
        # If it is to be emptied, that must come before it is given any labels.
        if displaced_s > -inf and taker.call("check", int(1000 * (time.monotonic() - displaced_s))):
            _, epoch, *wanted = taker.call("wanted")
        for ticket, slots in wanted:
            try:
                handover = _Handover(taker, topology, members, epoch, ticket)
                handover.run(slots, stack, all_asked=silence is None)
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
        names = view.addresses.keys() - met
        met |= names
        waits_s = {
            name: min(timeout_s, GONE_S) if name in view.failed else timeout_s
            for name in names - view.idle
        }
        for name, found in _dial(taker, view, waits_s, stack).items():
            if isinstance(found, ServerError):
                if not view.has_stopped(name, found.vacant):
                    yield ServerError(f"{view.addresses[name]}: {found}")
                continue
            server, seen = found
            views.append(locate(seen))
            if name not in seen.idle:
                yield _Member(server, name, topology.myself in seen.addresses)


def _dial(
    taker: Server, view: Topology, waits_s: dict[str, float], stack: ExitStack
) -> dict[str, tuple[Server, Topology] | ServerError]:
    """All at once, since a machine that dies silences many."""

    def dial(name: str) -> tuple[Server, Topology] | ServerError:
        try:
            return taker.meet(view, name, waits_s[name], stack)
        except ServerError as error:
            return error

    with ThreadPoolExecutor(DIALS_AT_ONCE) as threads:
        return dict(zip(waits_s, threads.map(dial, waits_s), strict=True))


class _Handover:
    """Of the slots that one ticket is for."""

    def __init__(
        self, taker: Server, topology: Topology, members: list[_Member], epoch: int, ticket: bytes
    ) -> None:
        self._taker, self._topology, self._members = taker, topology, members
        self._epoch, self._ticket = epoch, ticket
        self._witnesses = [taker, *(member.server for member in members)]
        self._heard = {topology.myself}
        self._legacies: dict[int, bytes] = {}
        self._displaced_s: dict[str, float] = {}  # by name
        for witness in self._witnesses:
            for name, ago_ms in witness.call("displaced"):
                at_s, name = time.monotonic() - ago_ms / 1000, name.decode()
                self._displaced_s[name] = max(at_s, self._displaced_s.get(name, at_s))

    def run(self, slots: list[int], stack: ExitStack, all_asked: bool) -> None:
        """A slot that its holder has yielded can have no other, and waits for no silent member."""
        refused = {slot for member in self._members for slot in self._ask(member, slots)}
        slots = [slot for slot in slots if slot not in refused]
        if all_asked and (unclaimed := self._unclaimed(slots)):
            all_asked = self._ask_removed(unclaimed, stack) or not self._has_keys(slots)
        if not all_asked:
            slots = [slot for slot in slots if slot in self._legacies]
        elif self._unclaimed(slots):
            self._pass_over()
        lines = [b"%d %b" % (slot, self._legacies.get(slot, b"")) for slot in slots]
        while lines:
            del lines[: self._taker.call("take", self._ticket, b"\n".join(lines))]

    def _unclaimed(self, slots: list[int]) -> list[int]:
        return [slot for slot in slots if slot not in self._legacies]

    def _has_keys(self, slots: list[int]) -> bool:
        """Whether the taker has any that a label could save. A dead server's slots come empty."""
        return any(
            self._taker.ask_all(
                [("CLUSTER", "GETKEYSINSLOT", s, 1) for s in self._unclaimed(slots)]
            )
        )

    def _ask(self, member: _Member, slots: list[int]) -> list[int]:
        """Has it yield the slots. Returns those that it keeps."""
        words: list[bytes | str | int] = [
            self._epoch if member.knows_taker else -1,
            self._ticket,
            " ".join(map(str, slots)),
        ]
        if member.name in self._displaced_s:
            words.append(int(1000 * (time.monotonic() - self._displaced_s[member.name])))
        kept, left = member.server.ask("FCALL", member.function, 0, "yield", *words)
        for slot, legacy in left:  # of two labels, nothing says which is the later
            self._legacies[slot] = b"" if slot in self._legacies else legacy
        if member in self._members or not kept:
            self._heard.add(member.name)
        return list(kept)

    def _ask_removed(self, slots: list[int], stack: ExitStack) -> bool:
        """A server may be removed as soon as its slots have moved, and before it is asked for their
        labels. `valkey-cli --cluster del-node` leaves it running. False if one is silent, and may
        be only behind a short break."""
        addresses, removed_s = {}, defaultdict[str, float](lambda: inf)
        for witness in self._witnesses:
            for name, address, removed_ms in witness.call("holders", "with times"):
                name, (host, _, port) = name.decode(), address.decode().rpartition(":")
                addresses[name] = join_address(host, int(port))
                removed_s[name] = min(removed_s[name], removed_ms / 1000)
        names = addresses.keys() - self._topology.addresses.keys() - self._heard
        view = replace(self._topology, addresses=addresses)
        silent = set(names)
        for name, met in _dial(self._taker, view, dict.fromkeys(names, GONE_S), stack).items():
            if not isinstance(met, ServerError):
                with suppress(ServerError):
                    if function := present_function(met[0]):
                        self._ask(_Member(met[0], name, False, function), slots)
                    silent.remove(name)
            elif met.vacant:
                silent.remove(name)
        return all(removed_s[name] > RECOVERY_S for name in silent)

    def _pass_over(self) -> None:
        """Nobody has handed some slots on, so a member that was taken for dead may hold them."""
        known = self._topology.addresses.keys() - self._topology.idle
        for witness in self._witnesses:
            witness.call("pass_over", " ".join(self._heard), " ".join(known))
