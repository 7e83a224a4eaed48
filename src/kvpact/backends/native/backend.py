"""Which nodes a store has, and a client for each."""

from collections.abc import Sequence

from kvpact.backends.base import Context, Task
from kvpact.backends.native.addresses import AddressCheck, Occupants
from kvpact.backends.native.client import NativeClient
from kvpact.backends.placement import FixedList, Maps, Placement
from kvpact.keys.chains import WIDTH, Groups
from kvpact.protocol.messages import ExecutorGreeting
from kvpact.protocol.revocations import store_id
from kvpact.sizes import MIN_RANGES
from kvpact.timing import HEARTBEAT_S


class NativeBackend:
    grants_turns = True
    settles_by_id = can_reshard = False

    def __init__(self, placement: Placement, context: Context) -> None:
        self._placement = placement
        self._context = context
        entries = len(placement.nodes) if isinstance(placement, FixedList) else MIN_RANGES
        self.groups = Groups(entries, min(WIDTH, entries))
        self._store_id = store_id(placement.scope)
        self._occupants = Occupants()
        # A map says where its nodes are. Only a fixed list needs these.
        self._checks: dict[str, AddressCheck] | None = None if placement.maps else {}
        self._check_s = 0.0

    @property
    def nodes(self) -> Sequence[str]:
        return self._placement.nodes

    @property
    def owners(self) -> Sequence[str]:
        return self._placement.owners

    @property
    def maps(self) -> Maps | None:
        return self._placement.maps

    @property
    def obstacle(self) -> str:
        return self._placement.obstacle

    @property
    def scope(self) -> str:
        return self._placement.scope

    def places(self, task: Task) -> Sequence[int]:
        return task.hashes

    def client(self, node: str) -> NativeClient:
        origin = self.maps.origin if self.maps else 0
        greeting = ExecutorGreeting(self._context.serials.draw(node), self._store_id, origin)
        return NativeClient(node, greeting.encode(), self._context, self._occupants, self._checks)

    def tick(self) -> None:
        if self.maps:
            self.maps.tick()
        if self._checks and (now := self._context.network.loop.now) >= self._check_s:
            self._check_s = now + HEARTBEAT_S
            for check in self._checks.values():
                check.tick()
