"""Recorded traffic, replayed."""

import heapq
import itertools
from collections.abc import Iterator

import msgspec

from kvpact.harness.workloads.requests import Request, is_chosen
from kvpact.sizes import MAX_KEYS

ECHO_S = 0.15
COPY_BITS = 36  # a copy's own keys have its number above these


class Recorded(msgspec.Struct, frozen=True, array_like=True):
    at_s: float  # from the first request
    stretches: list[tuple[int, int]]  # the chain: a first block and a count, of rising numbers
    shared: int  # blocks
    tenant: int = 0  # among the trace's, counted from 1
    hashes: list[tuple[int, int]] = []  # as in `Request`, in the form of `stretches`

    @property
    def blocks(self) -> int:
        return sum(count for _, count in self.stretches)


# When it is due, its copy, its place among the recorded requests, and whether it is an echo. A
# plain tuple, since each rank goes through the arrivals of all replicas.
_Arrival = tuple[float, int, int, bool]


class Trace(msgspec.Struct, frozen=True, tag=True):
    """Requests in time order, dealt to the replicas in turn.

    Each of the `copies` starts further into the trace and wraps around at its end. Copies have
    the shared prompts in common, and no other block.
    """

    recorded: list[Recorded]
    speed: float = 1.0
    split: int = 1  # blocks for each recorded one
    copies: int = 1
    # The share of requests that are made again ECHO_S later. People take minutes to return, so
    # without these nothing shows whether a full node keeps a new block.
    echo: float = 0.0
    tenants: list[str] = []

    @property
    def seconds(self) -> float:
        return self.recorded[-1].at_s / self.speed

    @property
    def blocks(self) -> int:
        return sum(request.blocks for request in self.recorded) * self.split * self.copies

    @property
    def longest_request(self) -> int:
        return max(request.blocks for request in self.recorded) * self.split

    @property
    def least_slots(self) -> int:
        return min(self.longest_request, MAX_KEYS)

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        for number, (due_s, copy, index, is_echo) in enumerate(self._dealt(replica, replicas)):
            if due_s >= from_s:
                request = self._request(number, due_s, copy, self.recorded[index])
                yield request._replace(fresh=len(request.chain)) if is_echo else request

    def tenant_numbers(self, replica: int, replicas: int) -> list[int]:
        """`Recorded.tenant` for each of a replica's requests."""
        return [self.recorded[index].tenant for _, _, index, _ in self._dealt(replica, replicas)]

    def _dealt(self, replica: int, replicas: int) -> Iterator[_Arrival]:
        firsts = [self._arrivals(copy) for copy in range(self.copies)]
        echoes = [self._echoes(copy) for copy in range(self.copies) if self.echo]
        return itertools.islice(heapq.merge(*firsts, *echoes), replica, None, replicas)

    def _echoes(self, copy: int) -> Iterator[_Arrival]:
        for due_s, of_copy, place, _ in self._arrivals(copy):
            if is_chosen(place, self.echo):
                yield due_s + ECHO_S, of_copy, place, True

    def _arrivals(self, copy: int) -> Iterator[_Arrival]:
        """What wraps around counts as a copy of its own."""
        whole_s = self.recorded[-1].at_s
        shift_s = whole_s * copy / self.copies
        for wrapped in (False, True):
            for index, request in enumerate(self.recorded):
                if (request.at_s < shift_s) == wrapped:
                    at_s = request.at_s - shift_s + wrapped * whole_s
                    yield at_s / self.speed, 2 * copy + wrapped, index, False

    def _request(self, number: int, due_s: float, copy: int, recorded: Recorded) -> Request:
        shared = recorded.shared * self.split
        chain = self._chain(recorded.stretches, shared, copy)
        request = Request(number, due_s, chain=chain, shared=shared)
        if not recorded.tenant:
            return request
        hashes = self._chain(recorded.hashes, shared, copy)
        return request._replace(tenant=self.tenants[recorded.tenant - 1], hashes=hashes)

    def _chain(self, stretches: list[tuple[int, int]], shared: int, copy: int) -> list[int]:
        chain: list[int] = []
        for first, count in stretches:
            chain += range(first * self.split, (first + count) * self.split)
        if copy:
            chain[shared:] = [key + (copy << COPY_BITS) for key in chain[shared:]]
        return chain
