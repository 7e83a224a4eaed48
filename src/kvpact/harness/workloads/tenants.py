"""Chats or agents that belong to many tenants, beside one that floods."""

import heapq
import itertools
from collections.abc import Iterator
from operator import attrgetter

import msgspec

from kvpact.harness.workloads.chat import Chat
from kvpact.harness.workloads.patterns import Agents
from kvpact.harness.workloads.requests import POSITION_BITS, Request, draw, turn_keys

FLOOD = "flood"  # that tenant's name
DOCUMENT_BLOCKS = 256
_TENANT_BITS = 32  # a tenant's own copy of a prompt has the tenant's number above these
_FIRST_DOCUMENT = 1 << 49 - POSITION_BITS  # above all turns, and below the prompts


class Tenants(msgspec.Struct, frozen=True, tag=True):
    """Each conversation has one tenant, of Zipf popularity. The flood stores documents that nobody
    reads, through all replicas, on top of the others' load."""

    traffic: Chat | Agents
    count: int  # the flood included
    flood: float = 0.0  # its blocks a second, over those of all the others

    @property
    def tenants(self) -> list[str]:
        return [*map(_name, range(self._calm_count)), *([FLOOD] if self.flood else [])]

    @property
    def _calm_count(self) -> int:
        return self.count - bool(self.flood)

    @property
    def blocks_per_s(self) -> float:
        return self.traffic.blocks_per_s * (1 + self.flood)

    @property
    def longest_request(self) -> int:
        return self.traffic.longest_request

    @property
    def least_slots(self) -> int:
        return self.traffic.least_slots

    def requests(self, replica: int, replicas: int, from_s: float) -> Iterator[Request]:
        calm = map(self._with_tenant, self.traffic.requests(replica, replicas, 0))
        merged = heapq.merge(calm, self._documents(replica, replicas), key=attrgetter("due_s"))
        for number, request in enumerate(merged):
            if request.due_s >= from_s:
                yield request._replace(number=number)

    def tenant_numbers(self, replica: int, replicas: int) -> Iterator[int]:
        """For each of a replica's requests, counted from 1."""
        for request in self.requests(replica, replicas, 0):
            yield self.count if request.tenant == FLOOD else 1 + self._number_of(request)

    def _number_of(self, request: Request) -> int:
        """All turns of a conversation have the same first block after the prompt."""
        chance = draw(self.traffic.seed, -1 - request.chain[request.shared])[0]
        return int((self._calm_count + 1) ** chance) - 1

    def _with_tenant(self, request: Request) -> Request:
        number, chain = self._number_of(request), list(request.chain)
        chain[: request.shared] = [k + (number << _TENANT_BITS) for k in chain[: request.shared]]
        return request._replace(tenant=_name(number), chain=chain, hashes=request.chain)

    def _documents(self, replica: int, replicas: int) -> Iterator[Request]:
        blocks = min(DOCUMENT_BLOCKS, self.least_slots)
        for nth in itertools.count() if self.flood else ():
            document = _FIRST_DOCUMENT + nth * replicas + replica
            gap_s = blocks / (self.flood * self.traffic.blocks_per_s)
            due_s = (nth + draw(self.traffic.seed, document)[0]) * gap_s
            yield Request(0, due_s, chain=turn_keys(document, blocks), fresh=blocks, tenant=FLOOD)


def _name(number: int) -> str:
    return f"tenant-{number}"
